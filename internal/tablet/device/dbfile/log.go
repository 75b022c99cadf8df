package dbfile

import (
	"encoding/binary"
	"maps"
)

// The layout of SQLite's write-ahead log: a header, and then frames of a header and a page each.
const (
	logMagic        = 0x377f0682 // with little-endian checksums
	logHeaderSize   = 32
	frameHeaderSize = 24
)

type frameHeader [frameHeaderSize]byte

func (h *frameHeader) page() uint32 { return binary.BigEndian.Uint32(h[:]) }

// commitSize is the database's size in pages if the frame ends a transaction, or else 0.
func (h *frameHeader) commitSize() uint32 { return binary.BigEndian.Uint32(h[4:]) }
func (h *frameHeader) salt() uint64       { return binary.BigEndian.Uint64(h[8:]) }

func storedChecksum(at []byte) checksum {
	return checksum{binary.BigEndian.Uint32(at), binary.BigEndian.Uint32(at[4:])}
}

// A logView is the database as of one commit.
type logView struct {
	pages map[uint32]int64 // where each page's newest copy lies in the log; -1 if that is damaged
	size  uint32           // in pages; 0 if the log adds nothing to the file
}

// logIndex is what a log holds.
type logIndex struct {
	damaged bool    // a frame that had reached the disk is gone, or cannot be read
	whole   logView // up to the last commit before any damage: a state that the database has had
	last    logView // with the frames behind the damage too. A page may be older than its neighbours
}

// indexLog reads a log as SQLite's recovery would, and then on past any damage.
//
// A power cut also leaves bad frames before good ones, but only where nothing had been synced, and so nothing confirmed.
// The note tells the two apart. Each frame holds the running checksum, so it can be checked from the frame before it.
func indexLog(log *blocks, note syncNote, pageSize int) logIndex {
	index := logIndex{whole: logView{pages: map[uint32]int64{}}, last: logView{pages: map[uint32]int64{}}}
	frame := make([]byte, frameHeaderSize+pageSize)
	frames := max(log.size-logHeaderSize, 0) / int64(len(frame))
	var header [logHeaderSize]byte
	broken := !log.read(header[:], 0) || binary.BigEndian.Uint32(header[:]) != logMagic || (checksum{}).add(header[:24]) != storedChecksum(header[24:])
	salt, sum := binary.BigEndian.Uint64(header[16:]), storedChecksum(header[24:])
	if broken {
		salt = note.Salt
	}
	if note.Salt != salt {
		note.Frames = 0
	}
	// Without a header, only a binding note is known to be of this log.
	certain := !broken || note.Binding
	index.damaged = certain && frames < note.Frames
	open := map[uint32]int64{} // the frames of the transaction that is being read
	for n := range frames {
		at := logHeaderSize + n*int64(len(frame))
		readable, h := log.read(frame, at), (*frameHeader)(frame)
		follows := sum.add(frame[:8]).add(frame[frameHeaderSize:]) == storedChecksum(frame[16:])
		ours, sound := readable && (h.salt() == salt || follows && !broken), readable && h.salt() == salt && follows
		sum = storedChecksum(frame[16:])
		if !sound && readable && n >= note.Frames {
			break
		}
		// A frame with another salt is left from an earlier log, unless one of ours follows it.
		broken = broken || !sound
		index.damaged = index.damaged || broken && (ours || !readable || certain && n < note.Frames)
		if sound {
			open[h.page()] = at + frameHeaderSize
		} else if ours {
			open[h.page()] = -1
		}
		if sound && h.commitSize() != 0 {
			index.last.commit(open, h.commitSize())
			if !broken {
				index.whole.commit(open, h.commitSize())
			}
			clear(open)
		}
	}
	return index
}

func (v *logView) commit(pages map[uint32]int64, size uint32) {
	maps.Copy(v.pages, pages)
	v.size = size
}
