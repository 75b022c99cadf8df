package replica

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/replica/wal"
)

const (
	parallelSnapshots = 4
	snapshotChunk     = 256 << 10
	chunkHeaderSize   = 8
	// A source that sends nothing is given up after sourceTimeout, or after formerSourceTimeout if it no longer leads or is slow.
	sourceTimeout       = 20 * time.Second
	formerSourceTimeout = time.Second
)

// A snapshot is a stream of chunks, each with its length and checksum. The first holds the snapshot's last entry,
// the members and the lineage. The follower pulls it, so it sets the pace.

var errSourceStalled = errors.New("its source has stalled")

// download is a snapshot that is being fetched.
type download struct {
	source  NodeID
	ownSite bool // the source was chosen for being near, and need not lead
	cancel  context.CancelCauseFunc
	// waitingSince is when it began to wait for its next bytes, or nil while the source is not what it waits for.
	waitingSince atomic.Pointer[time.Time]
}

// tickDownload ends a download whose source has stalled, so that the leader's next offer starts another.
func (g *raftGroup) tickDownload() {
	d, timeout := g.download, sourceTimeout
	if d.source != g.leader.node() && (!d.ownSite || g.h.remote(d.source).eligibility == ineligible) {
		timeout = formerSourceTimeout + g.ifStarved(starvedElection)
	}
	if since := d.waitingSince.Load(); since != nil && g.h.now.Sub(*since) > timeout {
		d.cancel(errSourceStalled)
	}
}

// receiveOffer takes the leader's word that its log starts after the entry in m.
func (g *raftGroup) receiveOffer(m *pb.Message) {
	leader, start := replicaID(m.GetFrom()), entryID{m.GetLogTerm(), m.GetIndex()}
	g.advance()
	g.receiveHeartbeat(heartbeat{g.shard, leader, m.GetTerm(), start})
	g.advance()
	switch {
	case g.term != m.GetTerm() || g.download != nil || g.dropping:
	case g.commit >= start.index:
		g.reportCommit(leader)
	default:
		g.startDownload(leader.node())
	}
}

func (g *raftGroup) startDownload(leader NodeID) {
	ctx, cancel := context.WithCancelCause(g.h.ctx)
	source := g.snapshotSource(leader)
	d := &download{source: source, ownSite: source != leader, cancel: cancel}
	g.download, g.caughtUp, g.goal = d, false, 0
	g.triedOwnSite = g.triedOwnSite || d.ownSite
	g.h.routingStale = true
	g.restartReads()
	g.h.wg.Go(func() { g.fetch(ctx, d) })
}

// reportCommit tells the leader how far the log is committed, which is Raft's reply to an append from before that.
func (g *raftGroup) reportCommit(leader replicaID) {
	g.step(staleAppendMessage(leader, g.id, g.term))
}

func (g *raftGroup) fetch(ctx context.Context, d *download) {
	defer d.cancel(nil)
	h := g.h
	var restored entryID
	var err error
	select {
	case h.snapshotSlots <- struct{}{}:
		restored, err = g.restore(ctx, d)
		<-h.snapshotSlots
	case <-h.ctx.Done():
		return
	}
	if err != nil && h.ctx.Err() == nil {
		h.logger.Info("a snapshot failed, and will be fetched again", "shard", g.shard, "peer", d.source, "error", cmp.Or(context.Cause(ctx), err))
	}
	_ = h.locked(func() {
		g.download, g.replacing, g.restoring = nil, false, entryID{}
		defer func() { g.restoringLineage = nil }()
		h.routingStale = true
		if g.raft == nil {
			return
		}
		if err != nil {
			g.queueApply()
			return
		}
		h.snapshots++
		current := g.leader
		g.abandonProposals(0)
		g.adoptSnapshot(restored)
		g.applied, g.preapplied = restored, 0
		g.restart()
		g.checkVerified()
		g.setApplied(restored)
		if current != 0 && current != g.id {
			g.reportCommit(current)
		}
	})
}

// restore streams a snapshot into the state machine.
func (g *raftGroup) restore(ctx context.Context, from *download) (entryID, error) {
	h := g.h
	var req []byte
	err := h.until(h.ctx, func() (bool, error) {
		if g.dropping {
			return false, ErrNotHeld
		}
		g.replacing, req = true, newPayload(uint64(g.shard), uint64(g.id))
		return !g.applying, nil
	})
	if err != nil {
		return entryID{}, err
	}
	room := func() error { return h.checkRoom(g.shard) }
	end, err := h.beginDownload(g.shard)
	if err != nil {
		return entryID{}, err
	}
	defer end()
	stream, err := h.cfg.Transport.Stream(ctx, from.source, methodSnapshot, req)
	if err != nil {
		return entryID{}, err
	}
	defer func() { _ = stream.Close() }()
	r := &chunkReader{ctx: ctx, from: checkedReader{stream, room}, rate: h.snapshotRate, waitingSince: &from.waitingSince}
	if err := r.next(); err != nil {
		return entryID{}, err
	}
	d := openPayload(r.rest)
	last, current := d.entryID(), d.members()
	past, left := d.lineage(), d.departures()
	r.rest = nil
	if d.Err() != nil {
		return last, d.Err()
	}
	if err := g.intendRestore(from.source, last, current, past, left); err != nil {
		return last, err
	}
	g.machine.Lock()
	defer g.machine.Unlock()
	err = g.machine.Restore(last.index, r)
	if err != nil && (r.err == nil || errors.Is(r.err, io.EOF)) {
		h.fail(fmt.Errorf("restore shard %d from a snapshot: %w", g.shard, err))
	}
	return last, err
}

// intendRestore records the snapshot durably first, so that a start after a crash can tell why the state machine
// is ahead of the log.
func (g *raftGroup) intendRestore(source NodeID, last entryID, current members, past lineage, left departures) error {
	h := g.h
	var synced <-chan struct{}
	err := h.try(func() error {
		if g.snapshotShowsFork(past) {
			g.setAside(source)
		}
		if last.index <= g.commit || g.lead != nil || g.forked {
			return errors.New("it is no longer needed")
		}
		g.checkForgotten(last, past)
		g.departures = nil // they are of the lineage that goes
		g.addDepartures(left)
		g.restoring, g.restoringLineage, g.lineageUnsaved = last, past, true
		g.save()
		g.adoptMembers(current)
		synced = h.writer.synced(g.batch)
		return nil
	})
	if err == nil {
		_, err = wait(h.ctx, h, synced)
	}
	return err
}

// adoptMembers takes on a committed configuration ahead of the entries that lead to it.
func (g *raftGroup) adoptMembers(m members) {
	if m.index <= g.members.index {
		return
	}
	removed := g.members.has(g.id) && !m.has(g.id)
	g.members = m
	if removed {
		g.rejoin() // an id is never a member twice
	} else {
		g.restart()
	}
}

// adoptSnapshot makes the log continue from a restored snapshot. Entries that follow it are kept, since they
// may have been acknowledged.
func (g *raftGroup) adoptSnapshot(last entryID) {
	if !g.contains(last) {
		g.clearLog(last)
	}
	if last.term > g.term {
		g.term, g.vote = last.term, 0
	}
	g.commit, g.scanned = max(g.commit, last.index), max(g.scanned, last.index)
}

func (h *Host) serveSnapshot(ctx context.Context, from NodeID, req []byte, w io.Writer) error {
	d := openPayload(req)
	shard, to := d.shard(), d.replica()
	if d.Err() != nil {
		return d.Err()
	}
	ctx, leave, err := h.enter(ctx)
	if err != nil {
		return err
	}
	defer leave()
	if h.elsewhere(from) {
		yielding, err := h.cfg.Transport.Yielding(ctx, from, w)
		if err != nil {
			return err
		}
		defer func() { _ = yielding.Close() }() // it holds no bytes
		w = yielding
	}
	snapshot, header, err := h.takeSnapshot(ctx, shard, to)
	if err != nil {
		return err
	}
	chunks := &chunkWriter{ctx: ctx, to: w}
	buffered := bufio.NewWriterSize(chunks, snapshotChunk)
	_, err = chunks.Write(header)
	if err == nil {
		_, err = snapshot.WriteTo(buffered)
	}
	if err == nil {
		err = buffered.Flush()
	}
	if err != nil && chunks.err == nil {
		h.fail(fmt.Errorf("read a snapshot of shard %d: %w", shard, err))
	}
	return errors.Join(err, snapshot.Close())
}

func (h *Host) takeSnapshot(ctx context.Context, shard ShardID, to replicaID) (RaftSnapshot, []byte, error) {
	var g *raftGroup
	err := h.try(func() error {
		g = h.raftGroups[shard]
		if g == nil || g.replacing || g.dropping || g.lead == nil && (!g.mayAnswer() || !g.caughtUp) {
			return ErrNotHeld
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	select {
	case g.machine.chanLock <- struct{}{}:
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	defer g.machine.Unlock()
	snapshot, err := g.machine.RaftSnapshot()
	if err != nil {
		return nil, nil, err
	}
	var header []byte
	err = h.try(func() error {
		index := snapshot.Index()
		term, ok := g.termAt(index)
		if index > g.commit && g.lead != nil {
			// The store is ahead since the start; see reconcile. Winning an election has shown the log to be complete, so its
			// entries up to there are committed too. Raft takes such news only as it starts.
			g.commit = index
			g.restart()
			return ErrNotLeader
		}
		if !ok || index > g.commit || g.replacing || g.dropping {
			return ErrNotHeld
		}
		if g.lead != nil {
			g.lead.follower(to).snapshot = index
		}
		left := g.awaited()
		header = left.append(g.log.lineageThrough(index).bounded(true, left.indexes()...).append(g.members.append(newPayload(term, index))))
		return nil
	})
	if err != nil {
		return nil, nil, errors.Join(err, snapshot.Close())
	}
	return snapshot, header, nil
}

type chunkWriter struct {
	ctx context.Context
	to  io.Writer
	buf []byte
	err error
}

func (w *chunkWriter) Write(p []byte) (n int, err error) {
	for chunk := range slices.Chunk(p, snapshotChunk) {
		w.buf = binary.LittleEndian.AppendUint32(w.buf[:0], uint32(len(chunk)))
		w.buf = append(binary.LittleEndian.AppendUint32(w.buf, wal.Checksum(chunk)), chunk...)
		w.err = w.ctx.Err()
		if w.err == nil {
			_, w.err = w.to.Write(w.buf)
		}
		if w.err != nil {
			break
		}
		n += len(chunk)
	}
	return n, w.err
}

// chunkReader passes on only bytes that match their checksum.
type chunkReader struct {
	ctx          context.Context
	from         io.Reader
	rate         *rate.Limiter
	waitingSince *atomic.Pointer[time.Time]
	buf, rest    []byte
	err          error
}

func (r *chunkReader) Read(p []byte) (int, error) {
	for len(r.rest) == 0 && r.err == nil {
		r.err = r.next()
	}
	if r.err != nil {
		return 0, r.err
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}

// watchedReader notes when each read begins. A paced source may need seconds for a chunk, and has not stalled.
type watchedReader struct {
	io.Reader
	since *atomic.Pointer[time.Time]
}

func (r watchedReader) Read(p []byte) (int, error) {
	r.since.Store(new(clock.Now()))
	return r.Reader.Read(p)
}

func (r *chunkReader) next() error {
	from := watchedReader{r.from, r.waitingSince}
	var header [chunkHeaderSize]byte
	if _, err := io.ReadFull(from, header[:]); err != nil {
		return err
	}
	size := int(binary.LittleEndian.Uint32(header[:]))
	if size > snapshotChunk {
		return record.ErrMalformed
	}
	r.buf = slices.Grow(r.buf[:0], size)[:size]
	if _, err := io.ReadFull(from, r.buf); err != nil {
		return fmt.Errorf("the snapshot ends inside a chunk: %s", err.Error())
	}
	if wal.Checksum(r.buf) != binary.LittleEndian.Uint32(header[4:]) {
		return errors.New("a snapshot chunk fails its checksum")
	}
	r.rest = r.buf
	r.waitingSince.Store(nil)
	return r.rate.WaitN(r.ctx, size)
}
