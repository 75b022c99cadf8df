package files

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

// survey is a count of the copies of a shard's files. It copies nothing, so it does not wait for a repair, which can take days.
type survey struct {
	situation    string
	began, ended time.Time
	short        int      // files that have a copy within reach, and need another
	fewest       int      // copies within reach, of any file on the disks that has one, or 0
	vital        []string // the sites and zones that have all such copies of some file
}

// surveyRest is how many times as long as a survey took passes before the next, while files are short.
const surveyRest = 20

// surveySituation changes whenever a file of a shard may have come to be worse off than its last survey says.
func (s *Service) surveySituation(id replica.ShardID) (counted []peer.NodeID, text string) {
	counted, now := s.situation()
	_, astray := s.repairs.counts(id)
	return counted, fmt.Sprint(now, s.liveNodes(), astray)
}

func (s *Service) lastSurvey(id replica.ShardID) survey {
	s.repairs.mu.Lock()
	defer s.repairs.mu.Unlock()
	return s.repairs.surveys[id]
}

func (s *Service) surveyLoop(ctx context.Context) {
	for pause(ctx, time.Second) {
		for _, local := range s.led() {
			id := replica.ShardID(local.ID())
			counted, now := s.surveySituation(id)
			last := s.lastSurvey(id)
			outdated := s.lastPass(local).ended.After(last.began) || last.short > 0 && clock.Since(last.ended) > surveyRest*last.ended.Sub(last.began)
			if last.situation == now && !outdated {
				continue
			}
			next := survey{situation: now, began: clock.Now()}
			err := s.eachPage(ctx, id, func(page []*pb.FileAnswer) error {
				files, err := s.inspect(ctx, page, counted)
				for _, f := range files {
					next.add(s.cluster.View(), f)
				}
				return err
			})
			if err != nil {
				continue // status counts no spare failure meanwhile
			}
			next.ended = clock.Now()
			s.repairs.mu.Lock()
			s.repairs.surveys[id] = next
			s.repairs.mu.Unlock()
		}
	}
}

func (v *survey) add(view *placement.View, f fileState) {
	if len(f.reachable) == 0 {
		return
	}
	if f.short {
		v.short++
	}
	v.fewest = leastSet(v.fewest, len(f.reachable))
	first, _ := view.Node(f.reachable[0])
	for _, domain := range first.FailureDomains() {
		elsewhere := slices.ContainsFunc(f.reachable, func(id peer.NodeID) bool {
			n, _ := view.Node(id)
			return !slices.Contains(n.FailureDomains(), domain)
		})
		if !elsewhere && !slices.Contains(v.vital, domain) {
			v.vital = append(v.vital, domain)
		}
	}
}

// leastSet returns the lesser of two counts, where 0 stands for none.
func leastSet(a, b int) int { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// Health says how the files stand in the shards of which a node's report calls it the leader. No other node speaks for them,
// so they include those that it has only just been elected in, or is handing over.
func (s *Service) Health(replicas replica.Status) (h cluster.FileHealth) {
	_, now := s.situation()
	for _, shard := range replicas.Shards {
		if shard.State != "leader" || shard.Shard < placement.FirstRegionShard {
			continue
		}
		local := s.withFiles(shard.Shard)
		if local == nil {
			continue
		}
		last, surveyed := s.lastPass(local), s.lastSurvey(shard.Shard)
		_, astray := s.repairs.counts(shard.Shard)
		_, toSurvey := s.surveySituation(shard.Shard)
		h.Uncounted = h.Uncounted || surveyed.situation != toSurvey
		h.Checking = h.Checking || h.Uncounted || last.situation != now || last.astray != astray
		h.Due, h.Lost = h.Due+max(last.due, surveyed.short), h.Lost+last.lost
		h.FewestCopies, h.CannotLose = leastSet(h.FewestCopies, surveyed.fewest), append(h.CannotLose, surveyed.vital...)
		for bucket, files := range last.unmoved {
			h.Await(bucket, files)
		}
		for node, files := range last.stranded {
			if n, member := s.cluster.View().Node(node); member {
				h.Strand(n.Name, files)
			}
		}
	}
	slices.Sort(h.CannotLose)
	h.CannotLose = slices.Compact(h.CannotLose)
	return h
}

// fileState is how a file stands.
type fileState struct {
	*pb.FileAnswer
	reachable []peer.NodeID // the nodes that are up and have it, leaving or not
	short     bool          // it is on the disks, and needs another copy
	misplaced bool          // it has yet to get to the present bucket
}

// inspect asks each node once about a page of files.
func (s *Service) inspect(ctx context.Context, page []*pb.FileAnswer, counted []peer.NodeID) ([]fileState, error) {
	bucket, err := s.bucket()
	if err != nil {
		return nil, err
	}
	view := s.cluster.View()
	reachable := map[string][]peer.NodeID{}
	alive := s.liveNodes()
	for _, node := range slices.Clone(alive) {
		var hashes []string
		for _, a := range page {
			if slices.Contains(a.File.Holders, uint64(node)) {
				hashes = append(hashes, a.Hash)
			}
		}
		if len(hashes) == 0 {
			continue
		}
		has, err := s.nodes.check(ctx, node, &pb.FileCheck{Hashes: hashes})
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if err != nil && slices.Contains(counted, node) { // one that is leaving may be doing so for its disk
			s.repairs.noteUnanswered()
			alive = slices.DeleteFunc(alive, func(id peer.NodeID) bool { return id == node }) // as if it were down, so that it holds up no other's files
		}
		for i, is := range has.GetFlags() {
			if is {
				reachable[hashes[i]] = append(reachable[hashes[i]], node)
			}
		}
	}
	files := make([]fileState, len(page))
	for i, a := range page {
		holders, reachable := convert[peer.NodeID](a.File.Holders), reachable[a.Hash]
		leaving := slices.ContainsFunc(holders, func(id peer.NodeID) bool {
			n, member := view.Node(id)
			return member && !s.takesFiles(view, n)
		})
		// A copy is never given up for one on a node that may not return.
		staying := placement.Count(holders, func(id peer.NodeID) bool {
			return slices.Contains(counted, id) && (slices.Contains(reachable, id) || !leaving && !slices.Contains(alive, id))
		})
		onDisks := bucket == nil || a.File.Object == ""
		files[i] = fileState{a, reachable, onDisks && (staying < quorum(view) || s.confined(view, holders)), bucket != nil && !bucket.has(a.File)}
	}
	return files, nil
}
