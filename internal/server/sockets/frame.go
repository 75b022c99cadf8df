package sockets

import "encoding/binary"

// A frame is its kind in one byte, and then a connection's number and a count in four each. Both ends are the same build.
type frame struct {
	kind  kind
	conn  uint32
	count int
}

const headerSize = 9

type kind byte

const (
	// In either direction:
	data   kind = iota // count bytes follow
	credit             // count more bytes may be sent
	closed             // the node has closed the connection, and in answer, the worker has

	// From the node:
	adopt   // the connection is the oldest descriptor that has not been adopted
	aborted // as closed, with a reset

	// From the worker:
	ready  // it has started
	ended  // the device will send no more
	broken // a read or a write has failed
)

const (
	// sendWindow is what a connection may have on its way to the kernel. A worker keeps that only while the kernel's own buffer is full.
	sendWindow = 64 << 10
	// receiveWindow is what may have left the kernel and not been read.
	receiveWindow = 8 << 10
	// creditStep saves answering each small frame.
	creditStep = 4 << 10
	// filesPerMessage is the most that Linux passes at once.
	filesPerMessage = 253
)

func (f frame) appendTo(b []byte) []byte {
	b = binary.LittleEndian.AppendUint32(append(b, byte(f.kind)), f.conn)
	return binary.LittleEndian.AppendUint32(b, uint32(f.count))
}

func appendData(b []byte, conn uint32, p []byte) []byte {
	return append(frame{data, conn, len(p)}.appendTo(b), p...)
}

// A frameBuffer cuts a stream into frames.
type frameBuffer struct {
	bytes []byte
	used  int
}

func newFrameBuffer() *frameBuffer { return &frameBuffer{bytes: make([]byte, 4*sendWindow)} }

// space is where the stream's next bytes go.
func (b *frameBuffer) space() []byte { return b.bytes[b.used:] }

// take hands out the frames that n more bytes complete. A payload is good only during the call.
func (b *frameBuffer) take(n int, handle func(f frame, payload []byte)) {
	rest := b.bytes[:b.used+n]
	for len(rest) >= headerSize {
		f := frame{kind(rest[0]), binary.LittleEndian.Uint32(rest[1:]), int(binary.LittleEndian.Uint32(rest[5:]))}
		end := headerSize
		if f.kind == data {
			end += f.count
		}
		if end > len(rest) {
			break
		}
		handle(f, rest[headerSize:end])
		rest = rest[end:]
	}
	b.used = copy(b.bytes, rest)
}
