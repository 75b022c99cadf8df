package files

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	readMethod = "files.read"
	// askTimeout is for a question that takes a node no work. One that is slower is left out.
	askTimeout = time.Second
	// pullsAtOnce, from one node, is few enough for the streams that peers keep open, so that a burst costs no handshakes.
	pullsAtOnce = 8
	// A node that has not copied a file in this time and at this rate is slow.
	pullTimeout, slowestPull = 5 * time.Second, 4 << 20
)

// nodeCall is a call about one node's disk.
type nodeCall[Q, R proto.Message] func(context.Context, peer.NodeID, Q) (R, error)

type nodeCalls struct {
	received, pull, drop nodeCall[*pb.FilePart, *pb.FilePart]
	check                nodeCall[*pb.FileCheck, *pb.FileFlags]
}

func (s *Service) registerNodeCalls() {
	t := s.transport
	s.nodes = nodeCalls{
		received: register(t, "files.received", func(_ context.Context, p *pb.FilePart) (*pb.FilePart, error) {
			return &pb.FilePart{Offset: s.disk.received(p)}, nil
		}),
		pull: register(t, "files.pull", func(ctx context.Context, p *pb.FilePart) (*pb.FilePart, error) { return nil, s.pull(ctx, p) }),
		drop: register(t, "files.drop", func(_ context.Context, p *pb.FilePart) (*pb.FilePart, error) {
			s.disk.dropPartial(p)
			return nil, nil
		}),
		check: register(t, "files.check", s.check),
	}
	t.HandleStream(readMethod, s.serveRead)
}

func register[Q, R proto.Message](t *peer.Transport, method string, handle func(context.Context, Q) (R, error)) nodeCall[Q, R] {
	t.Handle(method, rpc.Handler(rpc.Proto, func(ctx context.Context, _ peer.NodeID, request Q) (R, error) { return handle(ctx, request) }))
	remote := rpc.Stub[Q, R](rpc.Proto, func(ctx context.Context, node peer.NodeID, data []byte) ([]byte, error) {
		return t.Call(ctx, node, method, data)
	})
	return func(ctx context.Context, node peer.NodeID, request Q) (R, error) {
		if node == t.Self() {
			return handle(ctx, request) // whose errors keep their types
		}
		return remote(ctx, node, request)
	}
}

func (s *Service) serveRead(_ context.Context, _ peer.NodeID, request []byte, w io.Writer) error {
	p := new(pb.FilePart)
	if err := proto.Unmarshal(request, p); err != nil {
		return err
	}
	from, err := s.disk.open(p)
	if err != nil {
		return err
	}
	defer func() { _ = from.Close() }()
	if p.Size == 0 { // it is for a download, which goes at its client's pace
		_, err = io.CopyBuffer(w, from, make([]byte, bufferBytes))
		return err
	}
	buffer := copyBuffers.Get().(*[copyBytes]byte)
	defer copyBuffers.Put(buffer)
	_, err = io.CopyBuffer(w, from, buffer[:])
	return err
}

// open reads a partial or a stored file on any node, from an offset.
func (s *Service) open(ctx context.Context, node peer.NodeID, p *pb.FilePart, offset int64) (io.ReadCloser, error) {
	p = &pb.FilePart{Hash: p.Hash, Size: p.Size, Uploader: p.Uploader, Offset: offset, Lineage: p.Lineage}
	if node == s.self() {
		return s.disk.open(p)
	}
	request, err := proto.Marshal(p)
	if err != nil {
		return nil, err
	}
	return s.transport.Stream(ctx, node, readMethod, request)
}

// pullTo has a node pull a file. What it gets before it is given up on stays for the next attempt.
func (s *Service) pullTo(ctx context.Context, node peer.NodeID, p *pb.FilePart, needed bool) error {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	watching.Go(func() {
		defer cancel()
		s.awaitStall(ctx, node, p, needed)
	})
	_, err := s.nodes.pull(ctx, node, p)
	return err
}

// awaitStall returns once a node's pull is slow, or if no other node would do, once it stands still. A thin link is no reason to give up on the only other site.
func (s *Service) awaitStall(ctx context.Context, node peer.NodeID, p *pb.FilePart, needed bool) {
	for reached := int64(0); pause(ctx, pullTimeout+time.Duration(p.Size)*time.Second/slowestPull) && needed; {
		asking, cancel := context.WithTimeout(ctx, askTimeout)
		reply, _ := s.nodes.received(asking, node, p) // a node that does not answer has got nowhere
		cancel()
		if reply.GetOffset() <= reached {
			return
		}
		reached = reply.Offset
	}
}

// pull brings this node's partial up to the source's.
func (s *Service) pull(ctx context.Context, p *pb.FilePart) error {
	if p.Uploader == "" { // repairs share a partial, which the first to end would drop under the others
		unlock, err := s.repairPulls.lock(ctx, []string{p.Hash})
		if err != nil {
			return err
		}
		defer unlock()
	}
	err := s.pullOnce(ctx, p)
	if errors.Is(err, errWrongHash) { // the start may have come from an attempt that was wrong
		err = s.pullOnce(ctx, p)
	}
	if err == nil && p.Uploader == "" {
		s.disk.dropPartial(p)
	}
	return err
}

func (s *Service) pullOnce(ctx context.Context, p *pb.FilePart) error {
	if err := s.copyPartial(ctx, p); err != nil || !p.Keep {
		return err
	}
	return s.disk.keep(ctx, p)
}

func (s *Service) copyPartial(ctx context.Context, p *pb.FilePart) error {
	entry, _ := s.pulls.LoadOrStore(p.Source, semaphore.NewWeighted(pullsAtOnce))
	slots := entry.(*semaphore.Weighted)
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	buffer := copyBuffers.Get().(*[copyBytes]byte)
	defer copyBuffers.Put(buffer)
	offset := s.disk.received(p)
	from, err := s.open(ctx, peer.NodeID(p.Source), p, offset)
	if err != nil {
		return err
	}
	defer func() { _ = from.Close() }()
	to, err := s.disk.appendTo(p, offset)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(to, io.LimitReader(readerFunc(func(buffer []byte) (int, error) {
		n, err := fill(from, buffer)
		s.copiedBytes.Add(float64(n))
		return n, err
	}), p.Size-offset), buffer[:])
	if err := errors.Join(err, to.Close()); err != nil {
		return err
	}
	_, _ = from.Read(make([]byte, 1)) // a stream's connection is used again only if its end was read
	return nil
}

// fill reads a whole buffer if it can, so that a fast source costs few writes.
func fill(from io.Reader, buffer []byte) (n int, err error) {
	for got := 0; n < len(buffer) && err == nil; n += got {
		got, err = from.Read(buffer[n:])
	}
	return n, err
}

func (s *Service) check(ctx context.Context, c *pb.FileCheck) (_ *pb.FileFlags, err error) {
	reply := &pb.FileFlags{Flags: make([]bool, len(c.Hashes)), Unreadable: make([]bool, len(c.Hashes))}
	for i := 0; i < len(c.Hashes) && err == nil; i++ {
		reply.Flags[i], err = s.checkCopy(ctx, c, c.Hashes[i])
		reply.Unreadable[i] = s.disk.doubts(c.Hashes[i])
	}
	return reply, err
}

func (s *Service) checkCopy(ctx context.Context, c *pb.FileCheck, hash string) (bool, error) {
	return s.disk.stuck.run(ctx, hash, func(moved func()) (bool, error) {
		if c.Pin {
			s.disk.touch(hash)
		}
		if !c.Verify && !s.disk.doubts(hash) {
			return s.disk.has(hash), nil
		}
		return s.disk.verify(ctx, hash, func(file io.Reader) io.Reader {
			return readerFunc(func(p []byte) (int, error) {
				moved()
				return file.Read(p)
			})
		})
	})
}

func (s *Service) self() peer.NodeID { return s.transport.Self() }

func (s *Service) alive(node peer.NodeID) bool {
	return node == s.self() || s.transport.Alive(node)
}

// onEach runs do for these nodes at once, and returns those for which it succeeded, with the others' errors.
func onEach(nodes []peer.NodeID, do func(peer.NodeID) error) (succeeded []peer.NodeID, _ error) {
	done, failures := rpc.Broadcast(context.Background(), nodes, func(_ context.Context, node peer.NodeID, _ any) (any, error) { return nil, do(node) }, nil)
	return slices.Sorted(maps.Keys(done)), errors.Join(slices.Collect(maps.Values(failures))...)
}

var errNoCopy = errors.New("the node has no copy")

func convert[To, From ~uint64](ids []From) []To {
	converted := make([]To, len(ids))
	for i, id := range ids {
		converted[i] = To(id)
	}
	return converted
}
