package files

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/grouplog/grouplog/internal/base/longlock"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	// readerRows go on with a writerKey, and hold a Reader. They are all in one shard, so that a node's news takes one call.
	readerRows  = "readers/"
	readerShard = placement.FirstRegionShard

	saveReadersEvery = 2 * time.Second
	// A node that remembers more tokens than this, or has more to save, forgets them. They are noted again at their next request.
	mostKnownReaders, mostUnsavedReaders = 1 << 18, 1 << 15
	mostScopes                           = 2048 // in a row, beyond which those that the subject no longer has are dropped
)

// readers notes when each subject was first served with each read scope. That tells a tablet which has been offline,
// and names a file that has since been removed, from a newcomer who has only its hash.
type readers struct {
	save  *route.Op[*pb.Readers, *emptypb.Empty]
	find  *route.Op[*pb.FileUses, *pb.Reader]
	flush nodeCall[*emptypb.Empty, *emptypb.Empty]

	seed   maphash.Seed
	saving longlock.Mutex

	mu      sync.Mutex
	known   map[uint64]struct{} // hashes of a subject with its scopes
	unsaved []sighting
}

type sighting struct {
	subject string
	scopes  []string
	atMS    int64
}

func (s *Service) registerReaders() {
	r := &s.readers
	r.seed, r.known = maphash.MakeSeed(), map[uint64]struct{}{}
	r.save = route.OnLeader(s.router, "files.readers.save", saveReaders)
	r.find = route.OnReplica(s.router, "files.readers.find", func(_ context.Context, local *route.Local, of *pb.FileUses) (*pb.Reader, error) {
		reader := new(pb.Reader)
		_, err := local.Row(readerRows+writerKey(of.Writer), reader)
		return reader, err
	})
	r.flush = register(s.transport, "files.readers.flush", func(ctx context.Context, _ *emptypb.Empty) (*emptypb.Empty, error) { return nil, r.saveAll(ctx) })
}

// Reading notes that a token is being served. It does not wait.
func (s *Service) Reading(grant *auth.Grant) {
	r := &s.readers
	key := maphash.String(r.seed, grant.Subject)
	for _, scope := range grant.ReadScopes {
		key = key*31 + maphash.String(r.seed, scope)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, known := r.known[key]; known || grant.Surrender || len(r.unsaved) >= mostUnsavedReaders {
		return
	}
	if len(r.known) >= mostKnownReaders {
		clear(r.known)
	}
	r.known[key] = struct{}{}
	r.unsaved = append(r.unsaved, sighting{grant.Subject, grant.ReadScopes, s.cluster.Now().UnixMilli()})
}

func (s *Service) readersLoop(ctx context.Context) {
	for pause(ctx, saveReadersEvery) {
		if s.current() {
			_ = s.readers.saveAll(ctx) // what is left is tried again
		}
	}
}

func (r *readers) saveAll(ctx context.Context) error {
	r.saving.Lock()
	defer r.saving.Unlock()
	ctx, cancel := context.WithTimeout(ctx, pullTimeout)
	defer cancel()
	r.mu.Lock()
	sightings := r.unsaved
	r.mu.Unlock()
	for len(sightings) > 0 {
		page, n := &pb.Readers{Subjects: map[string]*pb.Reader{}}, 0
		for scopes := 0; n < len(sightings) && scopes < 8*pageRows; n++ {
			seen := sightings[n]
			if page.Subjects[seen.subject] == nil {
				page.Subjects[seen.subject] = &pb.Reader{SinceMs: map[string]int64{}}
			}
			for _, scope := range append(slices.Clip(seen.scopes), record.FleetRegion+"/*") {
				keepEarliest(page.Subjects[seen.subject].SinceMs, scope, seen.atMS)
				scopes++
			}
		}
		if _, err := r.save.Call(ctx, readerShard, page); err != nil {
			return err
		}
		r.mu.Lock()
		sightings, r.unsaved = sightings[n:], slices.Clone(r.unsaved[n:])
		r.mu.Unlock()
	}
	return nil
}

func keepEarliest(since map[string]int64, scope string, ms int64) {
	if old, has := since[scope]; !has || ms < old {
		since[scope] = ms
	}
}

// saveReaders commits nothing if the rows have it all already, as they do after a node's restart.
func saveReaders(ctx context.Context, local *route.Local, seen *pb.Readers) (*emptypb.Empty, error) {
	merge := func(subject string) (changed *pb.Reader, _ error) {
		old := new(pb.Reader)
		if _, err := local.Row(readerRows+writerKey(subject), old); err != nil {
			return nil, err
		}
		merged := &pb.Reader{SinceMs: maps.Clone(seen.Subjects[subject].SinceMs)}
		for scope, ms := range old.SinceMs {
			if _, kept := merged.SinceMs[scope]; kept || len(old.SinceMs) < mostScopes {
				keepEarliest(merged.SinceMs, scope, ms)
			}
		}
		if proto.Equal(old, merged) {
			return nil, nil
		}
		return merged, nil
	}
	var news []string
	for subject := range seen.Subjects {
		if changed, err := merge(subject); err != nil {
			return nil, err
		} else if changed != nil {
			news = append(news, subject)
		}
	}
	if len(news) == 0 {
		return new(emptypb.Empty), nil
	}
	return new(emptypb.Empty), local.Do(ctx, decide.Job{Alone: true, Decide: func(b *decide.Batch) error {
		for _, subject := range news {
			if changed, err := merge(subject); err != nil {
				return err
			} else if changed != nil {
				b.Entry.SetRow(readerRows+writerKey(subject), changed)
			}
		}
		return nil
	}})
}

// reader returns a subject's row, with what the nodes within reach have seen so far.
func (s *Service) reader(ctx context.Context, subject string) (*pb.Reader, error) {
	asking, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	_, _ = onEach(s.liveNodes(), func(node peer.NodeID) error { // only a subject's very first seconds can be missing
		_, err := s.readers.flush(asking, node, new(emptypb.Empty))
		return err
	})
	return s.readers.find.Call(ctx, readerShard, &pb.FileUses{Writer: subject})
}
