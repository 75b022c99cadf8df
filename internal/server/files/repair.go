package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	recheckEvery = time.Hour
	retryEvery   = 5 * time.Second
	// repairsAtOnce bounds what one node's repairs take from the tablets.
	repairsAtOnce = 4
)

var errLost = errors.New("no copy of the file is within reach")

// secure returns nil once a file is where it should be, on nodes that are up now or in the bucket. It copies it if need be.
func (s *Service) secure(ctx context.Context, hash string, file *pb.StoredFile) error {
	bucket, err := s.bucket()
	if err != nil {
		return err
	}
	if bucket != nil && bucket.owns(file.Object) {
		return s.secureObject(ctx, hash, file, false)
	}
	if bucket != nil && file.Object != "" && s.cluster.Identity().Succession.First != 0 {
		return s.inherit(ctx, hash, file)
	}
	view, moved := s.cluster.View(), &pb.StoredFile{Size: file.Size}
	sources := s.holding(ctx, file, &pb.FileCheck{Hashes: []string{hash}, Pin: true})
	staying := slices.DeleteFunc(slices.Clone(sources), func(id peer.NodeID) bool {
		n, _ := view.Node(id)
		return !s.takesFiles(view, n)
	})
	if len(staying) >= quorum(view) && s.confined(view, staying) {
		staying = staying[:quorum(view)-1]
	}
	if bucket == nil && len(staying) >= quorum(view) {
		return nil
	}
	var bucketErr error
	err = errLost
	for i := 0; i < len(sources) && err != nil; i++ {
		// Each holder checks its own copy first, so that a damaged one is not copied.
		source := &pb.StoredFile{Size: file.Size, Holders: []uint64{uint64(sources[i])}}
		if len(s.holding(ctx, source, &pb.FileCheck{Hashes: []string{hash}, Verify: true})) == 0 {
			staying = slices.DeleteFunc(staying, func(id peer.NodeID) bool { return id == sources[i] })
			continue
		}
		if bucket != nil {
			source.Sums, moved.Bucket, moved.Object = file.Sums, bucket.number, bucket.newObject(hash)
			bucketErr = bucket.put(ctx, moved.Object, hash, file.Size, s.sender(hash, source))
			err = bucketErr
		}
		if bucket == nil || err != nil && len(staying) < quorum(view) { // a bucket that fails must not leave it short meanwhile
			moved = &pb.StoredFile{Size: file.Size}
			staying, err = s.spread(ctx, &pb.FilePart{Hash: hash, Size: file.Size}, sources[i], nil, staying)
			moved.Holders = convert[uint64](staying)
		}
	}
	if err != nil {
		return err
	}
	if err := s.change(ctx, &pb.FileChange{Hash: hash, File: moved, Was: file}); err != nil {
		return err
	}
	if len(s.holding(ctx, moved, &pb.FileCheck{Hashes: []string{hash}, Pin: true})) < len(moved.Holders) {
		return errors.New("a node was lost while the file was being copied")
	}
	if s.confined(view, convert[peer.NodeID](moved.Holders)) {
		return errConfined
	}
	return bucketErr
}

// sender sends a file that is on the nodes.
func (s *Service) sender(hash string, file *pb.StoredFile) sender {
	return func(ctx context.Context, to io.Writer) error {
		from, err := s.content(ctx, hash, file)
		if err != nil {
			return err
		}
		defer from.close()
		_, err = io.Copy(to, from)
		return err
	}
}

// secureSound is secure, but first reads every copy through, so that a damaged one counts as none.
func (s *Service) secureSound(ctx context.Context, hash string, file *pb.StoredFile) error {
	bucket, err := s.bucket()
	if err != nil {
		return err
	}
	if bucket != nil && bucket.owns(file.Object) {
		return s.secureObject(ctx, hash, file, true)
	}
	s.holding(ctx, file, &pb.FileCheck{Hashes: []string{hash}, Verify: true})
	return s.secure(ctx, hash, file)
}

// mendSoon has a file's copies checked and replaced, after a reader has met a bad one.
func (s *Service) mendSoon(hash string) {
	s.mending.start(hash, func(ctx context.Context) error {
		found, err := s.find(ctx, hash, new(pb.FileQuery))
		if err != nil || found.File == nil || found.File.Lost && found.File.Object != "" {
			return err
		}
		err = s.secureSound(ctx, hash, found.File)
		slog.Warn("a copy of an attachment was missing or damaged", "file", hash, "repair_error", err)
		if err != nil && found.File.Object == "" { // the shard's leader is to count it, and to try again
			return s.change(ctx, &pb.FileChange{Hash: hash, File: markedLost(found.File), Was: found.File})
		}
		return err
	})
}

// repairs is what a node knows of the files in the shards that it leads.
type repairs struct {
	mu        sync.Mutex
	returns   int       // of any node, each of which may have come back with an empty disk
	askAgain  time.Time // when a node that has failed to answer counts as having returned, or zero
	downSince map[peer.NodeID]time.Time
	placed    map[replica.ShardID]int // how often a file that the catalog had has been stored again
	astray    map[replica.ShardID]int // how often a file has been given a row that calls for a pass
	passes    map[replica.ShardID]pass
	surveys   map[replica.ShardID]survey
}

// pass is one look at all of a shard's files.
type pass struct {
	situation string
	ended     time.Time
	due       int
	lost      int
	placed    int                 // the shard's count when the pass began
	astray    int                 // likewise
	stranded  map[peer.NodeID]int // the lost files that each node may yet have
	unmoved   map[string]int      // the files that wait for each former bucket which cannot be read
	hasFiles  bool
}

func (r *repairs) notePlaced(id replica.ShardID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.placed[id]++
}

// noteUnanswered calls for another pass after a while, since no connection shows when a disk works again.
func (r *repairs) noteUnanswered() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.askAgain = clock.Now().Add(retryEvery)
}

// noteIfAstray calls for a pass if a file is lost, has been uploaded to one site or zone only, or has been stored by a node that had not heard of the bucket yet.
func (s *Service) noteIfAstray(id replica.ShardID, c *pb.FileChange) {
	file := c.File
	bucket, _ := s.bucket() // a pass reports the error
	if file.Lost || bucket != nil && !bucket.has(file) || c.Uploader != "" && s.confined(s.cluster.View(), convert[peer.NodeID](file.Holders)) {
		s.repairs.mu.Lock()
		defer s.repairs.mu.Unlock()
		s.repairs.astray[id]++
	}
}

func (r *repairs) counts(id replica.ShardID) (placed, astray int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.placed[id], r.astray[id]
}

func (s *Service) watchNodes() {
	s.repairs.placed, s.repairs.astray = map[replica.ShardID]int{}, map[replica.ShardID]int{}
	s.repairs.downSince, s.repairs.passes = map[peer.NodeID]time.Time{}, map[replica.ShardID]pass{}
	s.repairs.surveys = map[replica.ShardID]survey{}
	s.transport.Watch(func(node peer.NodeID, up bool) {
		s.repairs.mu.Lock()
		defer s.repairs.mu.Unlock()
		if up {
			s.repairs.returns++
			delete(s.repairs.downSince, node) // or its next absence would count from the last
		}
	})
}

// situation returns the nodes whose copies count, and a text that changes whenever a file may have come to need repair.
// A node that is down counts until the cluster would move its replicas, so that a restart copies nothing.
func (s *Service) situation() (counted []peer.NodeID, text string) {
	view, r := s.cluster.View(), &s.repairs
	settings, _ := s.settings() // a pass reports the error
	alive := s.liveNodes()
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.askAgain.IsZero() && clock.Until(r.askAgain) <= 0 {
		r.returns, r.askAgain = r.returns+1, time.Time{}
	}
	for _, n := range view.Nodes {
		since, down := r.downSince[n.ID]
		switch {
		case slices.Contains(alive, n.ID):
			delete(r.downSince, n.ID)
		case !down:
			r.downSince[n.ID] = clock.Now()
		case clock.Since(since) > view.DeadAfter && !s.needsTieBreaker(view): // which has no room for every file
			continue
		}
		if s.takesFiles(view, n) {
			counted = append(counted, n.ID)
		}
	}
	return counted, fmt.Sprint(counted, quorum(view), r.returns, settings.Bucket != nil, len(settings.Former), placement.Count(settings.Former, Bucket.abandoned))
}

// led returns the shards that this node leads and that have files.
func (s *Service) led() (shards []*route.Local) {
	for _, id := range s.router.Shards() {
		if !s.host.Leading(id) {
			s.repairs.mu.Lock()
			delete(s.repairs.passes, id)
			delete(s.repairs.surveys, id)
			s.repairs.mu.Unlock()
			continue
		}
		if local := s.withFiles(id); local != nil {
			shards = append(shards, local)
		}
	}
	return shards
}

// withFiles returns this node's replica of a shard if it has files, and otherwise nil.
func (s *Service) withFiles(id replica.ShardID) *route.Local {
	local, err := s.router.Local(id)
	if err != nil || s.lastPass(local).hasFiles {
		return local
	}
	if none, _ := noRows(local.Shard, fileRows); none { // a store that cannot be read stops the node
		return nil
	}
	return local
}

func (s *Service) lastPass(local *route.Local) pass {
	s.repairs.mu.Lock()
	defer s.repairs.mu.Unlock()
	return s.repairs.passes[replica.ShardID(local.ID())]
}

func (s *Service) repairLoop(ctx context.Context) {
	rescued := "" // in this situation
	for pause(ctx, time.Second) {
		if _, now := s.situation(); now != rescued && s.current() {
			rescued = now
			s.rescue(ctx)
		}
		for _, local := range s.led() {
			counted, now := s.situation()
			last, every := s.lastPass(local), recheckEvery
			placed, astray := s.repairs.counts(replica.ShardID(local.ID()))
			if last.due > 0 || len(last.unmoved) > 0 || last.lost > 0 && placed != last.placed || slices.ContainsFunc(slices.Collect(maps.Keys(last.stranded)), s.alive) {
				every = retryEvery
			}
			if last.situation == now && last.astray == astray && clock.Since(last.ended) < every || !s.current() {
				continue
			}
			overtaken := false
			done, err := s.repairShard(ctx, replica.ShardID(local.ID()), counted, func(f fileState) bool {
				_, latest := s.situation()
				overtaken = overtaken || !f.short && latest != rescued
				return !overtaken
			})
			if err != nil || overtaken {
				continue // the shard has lost its quorum, which status shows, or there may be files to rescue
			}
			done.situation, done.ended, done.placed, done.astray = now, clock.Now(), placed, astray
			s.repairs.mu.Lock()
			s.repairs.passes[replica.ShardID(local.ID())] = done
			s.repairs.mu.Unlock()
		}
	}
}

// rescue repairs the files that are short of copies before a move to a bucket goes on, which can take days.
func (s *Service) rescue(ctx context.Context) {
	if bucket, _ := s.bucket(); bucket == nil { // a pass reports the error
		return
	}
	counted, _ := s.situation()
	for _, local := range s.led() {
		_, _ = s.repairShard(ctx, replica.ShardID(local.ID()), counted, func(f fileState) bool { return f.short }) // the pass that follows tries again
	}
}

// current reports whether this node's settings and view may be acted on.
func (s *Service) current() bool {
	return s.cluster.Verifier().Current()
}

// eachPage passes all of a shard's files to visit.
func (s *Service) eachPage(ctx context.Context, id replica.ShardID, visit func([]*pb.FileAnswer) error) error {
	for after := ""; ; {
		page, err := s.catalog.query.Call(ctx, id, &pb.FileQuery{After: after})
		if err != nil || len(page.Answers) == 0 {
			return err
		}
		after = page.Answers[len(page.Answers)-1].Hash
		if err := visit(slices.DeleteFunc(page.Answers, func(a *pb.FileAnswer) bool { return a.File == nil })); err != nil {
			return err
		}
	}
}

// repairShard secures the wanted ones among the files that need it.
func (s *Service) repairShard(ctx context.Context, id replica.ShardID, counted []peer.NodeID, wanted func(fileState) bool) (done pass, err error) {
	var mu sync.Mutex
	var first error
	done.stranded, done.unmoved = map[peer.NodeID]int{}, map[string]int{}
	err = s.eachPage(ctx, id, func(page []*pb.FileAnswer) error {
		done.hasFiles = true
		files, err := s.inspect(ctx, page, counted)
		var copying errgroup.Group
		copying.SetLimit(repairsAtOnce)
		for _, f := range files {
			if !f.short && !f.misplaced || !wanted(f) {
				continue
			}
			copying.Go(func() error {
				err := s.secure(ctx, f.Hash, f.File)
				var hopes []peer.NodeID
				if errors.Is(err, errLost) {
					hopes = s.mayHold(ctx, f.Hash, convert[peer.NodeID](f.File.Holders), true)
				}
				mu.Lock()
				defer mu.Unlock()
				for _, node := range hopes {
					done.stranded[node]++
				}
				if away, waits := errors.AsType[formerAway](err); waits && !f.File.Lost {
					done.unmoved[away.bucket]++
				} else if errors.Is(err, errLost) {
					done.lost++
				} else if err != nil {
					done.due++
				}
				if err != nil && first == nil {
					first = fmt.Errorf("file %s: %w", f.Hash, err)
				}
				return nil
			})
		}
		return errors.Join(err, copying.Wait(), ctx.Err())
	})
	if first != nil && err == nil {
		slog.Warn("could not repair every attachment", "shard", id, "short_of_copies", done.due, "without_a_copy", done.lost, "first", first)
	}
	return done, err
}
