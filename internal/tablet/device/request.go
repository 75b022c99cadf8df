package device

import (
	"bufio"
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/scopes"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// plan is one request.
type plan struct {
	message *pb.SyncRequest
	needs   []Need // one for each of the message's tables, but for the last ones that an amendment drops
	uploads []*Upload
	frames  []*pb.Upload      // their content
	unsent  int               // about how many bytes the user has yet to upload, these included
	backlog bool              // it is a request for uploads alone
	beside  bool              // its uploads go while a reply is open that has not asked about them
	oldest  []record.Sequence // for each upload, the first number whose receipt its writer still needs

	ahead    *ahead                      // see changed.go
	holdings map[record.Table][]*holding // that its summaries describe

	writers   map[int][]Chain // for each table, those that it is asked about; see reached.go
	onTrails  []Chain         // likewise for the regions that strays have left
	adds      []Add           // that those are for
	sums      []Sum           // see counted.go
	lastEdit  int64           // at that time
	forked    bool            // one of its uploads has met another copy's
	forScopes bool            // see unneeded.go
	behind    map[int64]bool  // see namesakes.go
	met       []MetEpoch
}

func (r *run) newPlan() *plan {
	p := &plan{message: &pb.SyncRequest{
		Cluster: r.device.cluster.ID, Epoch: r.device.cluster.clusterEpoch(), Roster: r.device.cluster.Roster, HeadsOnly: r.headsOnly,
		Surrender: r.surrender && !r.confirming, Capability: wire.Capability, ScopeRules: new(scopes.Sum(r.device.cluster.ScopeRules)),
	}}
	if !r.device.config.StandardCodec && r.device.cutModels < maxCutModels {
		p.message.Codecs = []pb.Codec{pb.Codec_MODEL}
	}
	return p
}

// plan decides what the next request carries.
func (r *run) plan() (*plan, error) {
	r.device.sealing.Lock()
	defer r.device.sealing.Unlock()
	p := r.newPlan()
	if r.confirming {
		return p, nil
	}
	if due, err := r.planScopes(p); due || err != nil {
		return p, err
	}
	o, err := r.outbox()
	if err != nil {
		return nil, err
	}
	left, err := r.addUploads(p, o, func() bool { return slices.ContainsFunc(r.wanted, func(n Need) bool { return r.due(n, o) }) })
	if err != nil {
		return nil, err
	}
	uploading := map[string]bool{}
	for _, u := range p.uploads {
		uploading[u.Region] = uploading[u.Region] || u.writes()
	}
	var sending map[record.Table]*raised
	if !p.backlog {
		sending, err = r.raiseByUploads(p.uploads)
		if err != nil {
			return nil, err
		}
	}
	asking, err := r.askAfterStrays(p)
	if err != nil {
		return nil, err
	}
	first, later := r.nextStep(func(n Need) bool { return r.due(n, o) })
	// A live reply sends nothing for what the request leaves out or calls settled, so only a run's first request can stay open.
	p.message.Live = r.live && later == nil && !p.backlog && !asking && !left && len(o.reoffering) == 0 && len(r.targets) == 0
	for _, n := range r.wanted {
		region := n.Table.Region
		if p.backlog || asking || later[n.Table] || !r.due(n, o) && (!uploading[region] || o.reoffering[region] || r.refused[n.Table] != nil) {
			continue
		}
		table, err := r.addTable(p, r.firstPart(n, first), r.freshFor(n.Table, sending[n.Table]))
		if err != nil {
			return nil, err
		}
		_, table.Levels = r.targets[n.Table]
		table.First = Need{Ranges: r.urgent[n.Table]}.ranges()
	}
	r.nameHome(p)
	return p, cmp.Or(r.summarize(p), r.askReached(p))
}

// planTables plans a request that brings these tables to their heads, and does nothing else.
func (r *run) planTables(needs []Need, live bool) (*plan, error) {
	p := r.newPlan()
	p.message.Live = live
	for _, n := range needs {
		if _, err := r.addTable(p, n, func(Group) bool { return false }); err != nil {
			return nil, err
		}
	}
	r.nameHome(p)
	return p, r.askReached(p)
}

func (r *run) addTable(p *plan, n Need, fresh func(Group) bool) (_ *pb.TableRequest, err error) {
	if err := r.device.unstageOverlaid(n.Table); err != nil {
		return nil, err
	}
	table := r.describe(n, fresh)
	if r.isDownloading(n.Table) {
		r.askAhead(p, table)
	}
	if !r.wholeValues[n.Table] {
		table.Own, err = r.device.store.OwnValues(n.Table)
	}
	p.needs, p.message.Tables = append(p.needs, n), append(p.message.Tables, table)
	return table, err
}

// writes is false for an upload that releases no receipt, and changes no table.
func (u *Upload) writes() bool { return !u.inquiry && u.handIn == nil }

// addUploads seals the edits that go in a request. They are durable before any of them is sent. It reports whether it has left out any that could be.
func (r *run) addUploads(p *plan, o *outbox, tablesDue func() bool) (left bool, err error) {
	left, err = r.chooseUploads(p, o, tablesDue)
	if err != nil {
		r.device.queue.stale = true
		return false, err
	}
	if len(p.uploads)+len(o.parked) > 0 {
		r.device.queue.noteResent(p.uploads)
		r.device.queue.change.Parked, r.device.queue.change.Sending = o.parked, true
		if err := r.device.saveQueue(); err != nil {
			return false, err
		}
	}
	p.unsent, p.behind, p.met = o.unsent(p.uploads), o.behind, r.device.cluster.Met
	for _, u := range p.uploads {
		if !slices.Contains(p.message.UploadsTo, u.Region) {
			p.message.UploadsTo = append(p.message.UploadsTo, u.Region)
		}
		u.frame.Author = r.claimedAuthor(u)
		p.frames = append(p.frames, u.frame)
		oldest := record.Sequence(1)
		if u.writes() {
			oldest = u.oldestNeeded(r.device.queue.pending[u.ChainID])
		}
		p.oldest = append(p.oldest, min(oldest, cmp.Or(o.kept, oldest)))
	}
	return left, nil
}

func (r *run) nameHome(p *plan) {
	if home := r.home(); len(p.needs) == 0 || home != p.needs[0].Table.Region {
		p.message.Home = home
	}
}

// due reports whether a table has to be asked for. After a restore, a region first gets its uploads again:
// the device's saved edits would otherwise vanish from its copy meanwhile.
func (r *run) due(n Need, o *outbox) bool {
	return !r.settled(n.Table) && !o.reoffering[n.Table.Region]
}

func (r *run) chooseUploads(p *plan, o *outbox, tablesDue func() bool) (left bool, err error) {
	p.backlog = r.backlogNext && !o.empty()
	p.uploads, left, err = r.fill(o, p.backlog)
	if err == nil && left && len(p.uploads) == 0 && !tablesDue() {
		p.backlog = true
		p.uploads, left, err = r.fill(o, true)
	}
	r.backlogNext = left && (!p.backlog || r.editsFirst && len(p.uploads) > 0 && len(r.faults) == 0)
	return left, err
}

// home is the region whose leader the device should try first, to spare the cluster forwarding its uploads:
// the one that it has last written to, or else the first that it needs.
func (r *run) home() (home string) {
	var latest record.Sequence
	for _, n := range r.wanted {
		region := n.Table.Region
		if sequence := r.device.queue.chains[ChainID{Author: r.device.user.ID, Region: region}].Last.Sequence; sequence > latest || home == "" && region != record.FleetRegion {
			home, latest = region, sequence
		}
	}
	return home
}

// describe says what the device needs and holds of a table. fresh tells the groups that this sync need not advance.
func (r *run) describe(n Need, fresh func(Group) bool) *pb.TableRequest {
	request := &pb.TableRequest{Region: n.Table.Region, Type: n.Table.Type, Needs: n.ranges()}
	t := r.device.tables[n.Table]
	if t == nil {
		return request
	}
	request.SuccessorsAfter = t.LastSuccessor
	for _, m := range t.Models {
		request.Models = append(request.Models, m.Id)
	}
	for _, g := range t.Groups {
		switch {
		case g.Epoch == r.device.cluster.Epoch:
			request.Cursors = append(request.Cursors, &pb.Cursor{Group: uint64(g.ID), Version: uint64(g.Version), Repair: g.Repair, Settled: fresh(r.atGoal(t.Name, g)) && !g.Repair})
		case g.Repair:
			request.Cursors = append(request.Cursors, &pb.Cursor{ForeignRange: g.Range.Proto(), ForeignDigest: ^g.Digest})
		default:
			request.Cursors = append(request.Cursors, &pb.Cursor{ForeignRange: g.Range.Proto(), ForeignDigest: g.Digest})
		}
	}
	for _, s := range t.Stages {
		if s.Size == 0 {
			continue
		}
		staged := &pb.Staged{Group: uint64(s.Goal.ID), LogThrough: uint64(s.LogThrough), Snapshot: s.run()}
		if len(s.Partial) > 0 {
			staged.PartialSize, staged.PartialSum = uint64(len(s.Partial)), xxhash.Sum64(s.Partial)
		}
		if fresh(s.Goal) {
			setGoal(staged, s.Goal)
		}
		request.Staged = append(request.Staged, staged)
	}
	r.nameGoals(t, request, fresh)
	return request
}

func (n Need) ranges() (ranges []*pb.Range) {
	for _, keys := range n.Ranges {
		ranges = append(ranges, keys.Proto())
	}
	return ranges
}

// encode returns the request's frames.
func (p *plan) encode() (request exchange.Request, err error) {
	request.Body, err = wire.AppendFrame(nil, wire.SyncRequest, p.message)
	if err != nil {
		return request, err
	}
	type chain struct {
		region string
		writer uint64
	}
	storedThrough := map[chain]uint64{}
	for i, u := range p.uploads {
		frame := p.frames[i]
		frame.Writer, frame.Sequence, frame.After = u.Writer, uint64(u.Link.Sequence), nil
		frame.FirstVersion, frame.Behind, frame.Dependencies = u.Separate || u.Claimless, u.indexesOf(p.behind), u.dependencies()
		frame.ValuesFrom, frame.MadeSince = cmp.Or(u.probes, u).values.end, u.madeSince(p.met)
		frame.Surrender = p.message.Surrender // a 0.3.0 node that has no order goes by this alone, and would otherwise apply it
		if u.After != nil {
			frame.After = &pb.Upload_Predecessor{Sequence: uint64(u.After.Sequence), Sum: u.After.Sum}
		}
		// All before a chain's oldest pending upload is answered. That holds after a restore too, when retained uploads are pending again.
		key := chain{u.Region, u.Writer}
		if _, seen := storedThrough[key]; !seen {
			storedThrough[key] = min(frame.After.GetSequence(), uint64(p.oldest[i])-1)
		}
		frame.StoredThrough = storedThrough[key]
		request.MoreSize += int64(1 + protowire.SizeBytes(proto.Size(frame)))
	}
	frames := p.frames // More runs on another goroutine, and a live reply's next turn clears the plan's
	request.More = func(w *bufio.Writer) error {
		for _, frame := range frames {
			// The server cannot use a TLS record before it is whole, so no frame may end inside its successor's.
			if err := w.Flush(); err != nil {
				return err
			}
			if err := wire.WriteFrame(w, wire.Upload, frame); err != nil {
				return err
			}
		}
		return nil
	}
	return request, nil
}
