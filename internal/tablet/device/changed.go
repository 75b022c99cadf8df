package device

import (
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// The side reply of bulk.go also follows the very table that is downloading. It asks as if that had come, with the goals for cursors,
// so it brings only what changes meanwhile. A change to a group that has come is committed at once. For one that has not, the device
// asks again with that group first, which costs the download little, since the others keep their goals.

// ahead is what a side reply knows of the table that the first reply is bringing.
type ahead struct {
	ranges map[record.GroupID]record.Range // of the groups that the node takes the device to hold
	missed []record.Range                  // where that is ahead of the copy, since the device has skipped a part
	at     record.Position                 // of the latest round
}

func (a *ahead) misses(r record.Range) bool { return slices.ContainsFunc(a.missed, r.Overlaps) }

// mayFollowOwn reports whether the side reply should follow the table that is downloading.
func (x *reading) mayFollowOwn() bool {
	r, t := x.run, x.table
	_, levelling := r.levelling[t.Name] // it has to end at one position
	return t.allGoals && !t.ignored && !levelling && !r.headsOnly && !r.busy[t.Name] && t.download.left() > 2*x.bulk.perRound()
}

// hasCome reports whether the copy has reached every goal in a range, so that the first reply has no more to bring there.
func (r *run) hasCome(t *Table, keys record.Range) bool {
	return !slices.ContainsFunc(r.goals[t.Name].overlapping(keys), func(goal Group) bool { return !t.hasReached(goal) })
}

// destined returns the groups that the device will hold once the table has come.
func (r *run) destined(t *arrival) Groups {
	coming := slices.DeleteFunc(slices.Clone(r.goals[t.Name]), t.hasReached)
	return coming.over(slices.DeleteFunc(slices.Clone(t.Groups), func(g Group) bool {
		return g.Epoch != r.device.cluster.Epoch || !t.need.Overlaps(g.Range)
	}))
}

// askAhead makes a side reply's request for the table that is downloading one from its goals on.
func (r *run) askAhead(p *plan, request *pb.TableRequest) {
	p.ahead = &ahead{ranges: map[record.GroupID]record.Range{}}
	request.Cursors, request.Staged = nil, nil
	for _, g := range r.destined(r.downloading) {
		p.ahead.ranges[g.ID] = g.Range
		request.Cursors = append(request.Cursors, &pb.Cursor{Group: uint64(g.ID), Version: uint64(g.Version)})
	}
}

// isDownloading reports whether the first reply has stopped inside a table, to let the side reply be served.
func (r *run) isDownloading(table record.Table) bool {
	return r.downloading != nil && r.downloading.Name == table
}

// readAhead reads a side reply's round of the table that is downloading.
func (x *reading) readAhead(start *pb.TableStart) error {
	first, asked := x.serves, x.tables[start.Table]
	b, size := &first.bulk, int64(start.EstimatedBytes)
	if x.bulk.bytes+size > b.perRound() || b.spent+size > first.sideAllowance() {
		x.run.busy[asked.Table] = true
		return errBulkOnSide
	}
	b.spent += size
	if err := x.takeStart(first.table.Table, start); err != nil {
		return err
	}
	x.table = &arrival{Table: first.table.Table, index: start.Table, need: asked.Need, position: record.Position(start.Position)}
	x.table.ignored, asked.ahead.at = x.table.position < x.run.floor(asked.Table), x.table.position
	for {
		kind, payload, err := x.reply.Next()
		switch {
		case err != nil:
		case kind == wire.Part:
			err = handle(payload, x.partAhead)
		case kind == wire.Commit:
			err = handle(payload, x.commitAhead)
		case kind == wire.TableEnd:
			return handle(payload, x.endAhead)
		default:
			err = errOutOfPlace(kind)
		}
		if err != nil {
			return err
		}
	}
}

func (x *reading) partAhead(part *pb.Part) error {
	a, id := x.tables[x.table.index].ahead, record.GroupID(part.Group)
	if part.Range != nil {
		a.ranges[id] = record.RangeOf(part.Range)
	}
	if keys := a.ranges[id]; x.table.ignored || a.misses(keys) || !x.run.hasCome(x.table.Table, keys) {
		if !slices.Contains(a.missed, keys) {
			a.missed = append(a.missed, keys)
		}
		return x.skipPart(part)
	}
	x.serves.overtake()
	return x.part(part)
}

func (x *reading) commitAhead(commit *pb.Commit) error {
	a := x.tables[x.table.index].ahead
	if !slices.ContainsFunc(commit.Apply, func(id uint64) bool { return a.misses(a.ranges[record.GroupID(id)]) }) {
		return x.commitParts(commit)
	}
	for _, keys := range commit.Clear {
		a.missed = append(a.missed, record.RangeOf(keys))
	}
	return nil
}

// endAhead moves the new groups that had no part to the round's position. A need among them is ready only while they stand at one.
func (x *reading) endAhead(end *pb.TableEnd) error {
	t, a := x.table, x.tables[x.table.index].ahead
	x.table = nil
	if end.Error != nil {
		x.run.busy[t.Name] = true // the first reply will meet the same, if it lasts
		return errBulkOnSide
	}
	if !x.serves.table.overtaken || t.ignored {
		return nil
	}
	change := &Commit{Table: t.Table}
	for _, g := range t.Groups {
		if _, named := a.ranges[g.ID]; named && g.New && g.Position < t.position && !a.misses(g.Range) && x.run.hasCome(t.Table, g.Range) {
			next := g
			next.Position = t.position
			change.Remove, change.Add = append(change.Remove, g), append(change.Add, next)
		}
	}
	if len(change.Add) == 0 {
		return nil
	}
	return x.commit(t.need, change)
}

// overtake notes that some of the table is getting further than this reply takes it.
func (x *reading) overtake() {
	x.table.overtaken = true
	x.skipLater(x.table.Name)
}

// endOvertaken is complete for a table that the side reply has changed. a is what that one knew, if it was still open.
func (x *reading) endOvertaken(t *arrival, a *ahead) error {
	r := x.run
	if a != nil && a.at >= t.position && len(a.missed) == 0 { // so every group is as it was at the side's last round
		t.position, t.behind, t.digest = a.at, nil, nil
		return x.complete(t)
	}
	r.done[t.Name], r.progressed = 0, true // answered, and still due
	if !slices.ContainsFunc(x.plan.needs, x.overlooked) || r.tell == nil && t.Groups.Ready(t.need) {
		return nil
	}
	// The app would otherwise wait for the reply's other tables too.
	apart := &reading{run: r, makePlan: func() (*plan, error) {
		p := r.newPlan()
		table, err := r.addTable(p, t.need, r.freshFor(t.Name, nil))
		if err != nil {
			return nil, err
		}
		table.Levels = true
		r.nameHome(p)
		return p, r.askReached(p)
	}}
	if err := apart.request(x.ctx); !exchange.Retryable(err) {
		return err
	}
	r.done[t.Name] = 0
	return nil
}

// followsOwn returns what the side reply knows of the table that is downloading, or nil.
func (x *reading) followsOwn() *ahead {
	if side := x.bulk.side; side != nil {
		for _, t := range side.tables {
			if t.ahead != nil {
				return t.ahead
			}
		}
	}
	return nil
}

// fetchChanged goes after the changes that the side reply has had to skip.
func (x *reading) fetchChanged() error {
	r, t, b, a := x.run, x.table, &x.bulk, x.followsOwn()
	if a == nil || len(a.missed) == 0 {
		return nil
	}
	var later []record.Range
	for _, keys := range a.missed {
		if r.hasCome(t.Table, keys) { // another side reply brings them from there
			b.closeSide()
			b.chosen = time.Time{}
			return nil
		}
		if t.stage == nil || !t.stage.Goal.Range.Overlaps(keys) {
			later = append(later, keys)
		}
	}
	if len(later) == 0 || !x.paysToAskAgain(len(later)) {
		return nil
	}
	r.askedAgain += b.perRound()/2 + 2*handshakeBytes
	for _, keys := range later {
		raise(r.raised, t.Name, []record.Key{keys.Low}, a.at)
	}
	r.urgent[t.Name] = later
	return errOutdated
}

// paysToAskAgain reports whether so many changed groups are worth the end of both replies, and what is in flight on them.
func (x *reading) paysToAskAgain(changed int) bool {
	r, t := x.run, x.table
	coming := len(slices.DeleteFunc(slices.Clone(r.goals[t.Name]), t.hasReached))
	// If many groups change, none stands out. And a busy node would have the new request queue again.
	return changed <= min(max(coming/4, 1), wire.MaxFirst) && x.bulk.waited < sidePatience && t.download.left() > 2*x.bulk.perRound() &&
		r.askedAgain <= t.download.Total/bulkPerSideByte
}
