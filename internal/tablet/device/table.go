package device

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// arrival is the table whose parts are being read.
type arrival struct {
	*Table
	index     uint32
	need      Need
	position  record.Position
	model     uint32                  // the table's newest
	behind    map[record.GroupID]bool // groups that the reply does not bring to the table's position
	stage     *Stage                  // the latest part's
	ignored   bool                    // the table is older than a receipt
	follows   bool                    // the node leaves no group behind that a record has since entered or left
	digest    *uint32                 // see TableStart.digest
	allGoals  bool                    // the run's goals have every group that the reply is to bring
	overtaken bool                    // the side reply has taken some of its groups further; see changed.go
}

func (a *arrival) inSnapshot() bool { return a.stage != nil && a.stage.Size < a.stage.SnapshotSize }

func (t *Table) staged(group record.GroupID) *Stage {
	if i := slices.IndexFunc(t.Stages, func(s *Stage) bool { return s.Goal.ID == group }); i >= 0 {
		return t.Stages[i]
	}
	return nil
}

func (x *reading) asked(number uint32) bool {
	return int(number) < len(x.tables) && x.tables[number].request != nil
}

func (x *reading) tableStart(start *pb.TableStart) error {
	if !x.asked(start.Table) {
		return fmt.Errorf("the reply has table %d, which was not asked for", start.Table)
	}
	need := x.tables[start.Table].Need
	if x.forScopes {
		return cmp.Or(x.noteScope(need.Table, nil), x.skipTable())
	}
	if x.handedOver[need.Table] {
		return x.skipTable()
	}
	if x.tables[start.Table].ahead != nil {
		return x.readAhead(start)
	}
	if x.serves != nil {
		if err := x.serves.handOver(need.Table, int64(start.EstimatedBytes)); err != nil {
			x.noteGlimpse(start)
			return err
		}
	}
	if x.outgrewGlimpse(need.Table, start) {
		return errOutdated
	}
	t := x.run.device.tables[need.Table]
	if t == nil {
		t = &Table{Name: need.Table}
	}
	if err := x.takeStart(t, start); err != nil {
		return err
	}
	x.table = &arrival{Table: t, index: start.Table, need: need, position: record.Position(start.Position), model: start.Model, follows: start.FollowsRecords, digest: start.Digest}
	x.table.allGoals = start.AllGoals
	for _, c := range x.tables[start.Table].request.Cursors {
		if c.Settled {
			x.table.leaveBehind(record.GroupID(c.Group))
		}
	}
	x.table.ignored = x.table.position < x.run.floor(t.Name)
	if _, known := x.run.targets[t.Name]; !known || x.run.levelling[t.Name] {
		x.run.targets[t.Name] = max(x.table.position, x.run.floor(t.Name))
	}
	if x.run.levelling[t.Name] {
		x.run.levelling[t.Name] = false
	}
	x.run.goals[t.Name] = x.goalsAfter(x.table, start)
	delete(x.glimpses, t.Name)
	delete(x.run.done, t.Name)
	if x.run.awaits(t.Name) {
		delete(x.run.refused, t.Name)
	}
	x.run.device.report(func(s *Status) {
		t.download.begin(int64(start.EstimatedBytes))
		s.Phase, s.PartEstimate = Downloading, s.PartBytes+int64(start.EstimatedBytes)+x.run.bulkLeft
	})
	return nil
}

// takeStart stores what a table's parts need, unless they must not be taken yet.
func (x *reading) takeStart(t *Table, start *pb.TableStart) error {
	if err := x.checkReached(start); err != nil {
		return err
	}
	if x.run.device.tables[t.Name] == nil {
		x.run.device.mu.Lock()
		x.run.device.tables[t.Name] = t
		x.run.device.mu.Unlock()
	}
	if n := len(start.Successors); n > 0 {
		if err := x.run.device.store.NoteSuccessors(t.Name, start.Successors); err != nil {
			return err
		}
		t.LastSuccessor = start.Successors[n-1].Position
	}
	if len(start.Models) == 0 {
		return nil
	}
	x.run.device.cutModels = 0
	replaced := func(held *pb.Model) bool {
		return slices.ContainsFunc(start.Models, func(m *pb.Model) bool { return m.Id == held.Id })
	}
	return x.saveModels(t, append(slices.DeleteFunc(slices.Clone(t.Models), replaced), start.Models...))
}

func (x *reading) saveModels(t *Table, models []*pb.Model) error {
	kept, err := x.run.device.store.SaveModels(t.Name, models)
	if err == nil {
		t.Models = kept
	}
	return err
}

func (a *arrival) leaveBehind(group record.GroupID) {
	if a.behind == nil {
		a.behind = map[record.GroupID]bool{}
	}
	a.behind[group] = true
}

// part stages one group's bytes as they arrive, and commits them unless they wait for others.
func (x *reading) part(part *pb.Part) error {
	t := x.table
	if observe := x.run.device.config.Observer.Part; observe != nil {
		observe(t.Name, part)
	}
	if part.Position != 0 {
		t.leaveBehind(record.GroupID(part.Group))
	}
	stage, err := x.stageFor(part)
	if err != nil {
		return x.repair([]*Stage{stage}, err)
	}
	if len(part.Snapshot.GetThinning()) > 0 && !part.Resumes {
		if err := x.stageKept(stage, part.Snapshot); err != nil {
			return err
		}
	}
	t.stage = stage
	t.Stages = append(slices.DeleteFunc(t.Stages, func(s *Stage) bool { return s.Goal.ID == record.GroupID(part.Group) }), stage)
	if !x.run.headsOnly {
		if err := x.receive(stage, part); err != nil {
			return err
		}
		if len(stage.Partial) > 0 || stage.LogThrough != record.Version(part.Version) {
			return x.repair([]*Stage{stage}, fmt.Errorf("group %d: its log reaches version %d, not %d: %w", part.Group, stage.LogThrough, part.Version, ErrMismatch))
		}
	}
	if part.Waits {
		return nil
	}
	return x.replaceOrFork([]*Stage{stage}, []record.GroupID{record.GroupID(part.Group)}, nil)
}

// stageFor describes what will be staged for a part before its first byte, and checks that the part continues what the device has.
func (x *reading) stageFor(part *pb.Part) (*Stage, error) {
	t := x.table
	stage := &Stage{Goal: Group{
		ID: record.GroupID(part.Group), Epoch: x.run.device.cluster.Epoch, Version: record.Version(part.Version), Digest: part.Digest, Position: cmp.Or(record.Position(part.Position), t.position),
	}}
	wrong := func(what string) (*Stage, error) {
		return stage, fmt.Errorf("group %d: the part %s: %w", part.Group, what, ErrMismatch)
	}
	held, isHeld := t.Groups.find(record.GroupID(part.Group), x.run.device.cluster.Epoch)
	stage.Goal.Range = held.Range
	if !isHeld {
		if part.Range == nil {
			return wrong("has no range")
		}
		stage.Goal.Range = record.RangeOf(part.Range)
	}
	old := t.staged(record.GroupID(part.Group))
	switch snapshot := part.Snapshot; {
	case x.run.headsOnly:
		return stage, nil
	case part.Resumes && snapshot == nil && isHeld && (old == nil || old.Size == 0): // the request named only its goal
		stage.LogThrough = held.Version
	case part.Resumes:
		if old == nil || !proto.Equal(snapshot, old.run()) {
			return wrong("does not continue what is staged")
		}
		goal := stage.Goal
		*stage = *old
		stage.Goal = goal
		if !part.KeepsPartial {
			stage.Size, stage.Partial = stage.Size-uint64(len(stage.Partial)), nil
		}
	case snapshot != nil:
		if snapshot.Offset != 0 && len(snapshot.Thinning) == 0 {
			return wrong("starts inside its snapshot")
		}
		stage.HasSnapshot, stage.SnapshotVersion, stage.SnapshotSum, stage.SnapshotSize = true, record.Version(snapshot.Version), snapshot.Sum, snapshot.Size
		stage.LogThrough = record.Version(snapshot.Version)
	case isHeld:
		stage.LogThrough = held.Version
	case part.LogSize > 0:
		stage.LogThrough = record.Version(part.LogFrom)
	default:
		stage.LogThrough = record.Version(part.Version)
	}
	if part.LogSize > 0 && record.Version(part.LogFrom) != stage.LogThrough {
		return wrong(fmt.Sprintf("has a log from version %d, where %d is due", part.LogFrom, stage.LogThrough))
	}
	return stage, nil
}

func bytesAfter(part *pb.Part) uint64 {
	return part.Snapshot.GetSize() - part.Snapshot.GetOffset() + part.LogSize
}

// receive stores the bytes that follow a part. The stage always describes exactly what the store holds.
func (x *reading) receive(stage *Stage, part *pb.Part) error {
	left := bytesAfter(part)
	if left == 0 && part.Resumes {
		return x.run.device.store.Stage(x.table.Name, stage, stage.Size, nil)
	}
	for left > 0 {
		data, err := x.reply.Some(left)
		if err != nil {
			return err
		}
		next := *stage
		next.Size += uint64(len(data))
		if next.Size > next.SnapshotSize {
			log := data[max(stage.Size, next.SnapshotSize)-stage.Size:]
			if len(next.Partial) > 0 {
				log = append(next.Partial, log...)
			}
			whole, versions := wire.WholeBlocks(log)
			next.LogThrough += record.Version(versions)
			if whole > 0 || len(next.Partial) == 0 {
				log = append([]byte(nil), log[whole:]...)
			}
			next.Partial = log
		}
		if err := x.run.device.store.Stage(x.table.Name, &next, stage.Size, data); err != nil {
			return err
		}
		*stage, left, x.run.progressed = next, left-uint64(len(data)), true
		x.run.device.report(func(s *Status) {
			s.Phase, s.PartBytes = Downloading, s.PartBytes+int64(len(data))
			s.PartEstimate = max(s.PartEstimate, s.PartBytes+int64(left))
			x.table.download.add(int64(len(data)), int64(left))
		})
		if err := x.giveWay(len(data)); err != nil {
			return err
		}
	}
	return nil
}

func (x *reading) commitParts(commit *pb.Commit) error {
	apply := make([]*Stage, len(commit.Apply))
	for i, group := range commit.Apply {
		apply[i] = x.table.staged(record.GroupID(group))
		if apply[i] == nil {
			return x.repair(apply[:i], fmt.Errorf("group %d is to be committed but has no part: %w", group, ErrMismatch))
		}
	}
	return x.replaceOrFork(apply, record.Numbers[record.GroupID](commit.Keep), commit.Clear)
}

func (x *reading) tableEnd(end *pb.TableEnd) error {
	t := x.table
	if !x.asked(end.Table) || t == nil && end.Error == nil || t != nil && t.index != end.Table {
		return fmt.Errorf("the reply closes table %d, which is not open", end.Table)
	}
	name := x.tables[end.Table].Table
	if x.forScopes {
		return x.noteScope(name, end.Error)
	}
	x.table, x.tables[end.Table].arrived = nil, false
	if t != nil {
		t.toSummarize = end.Summarize
	}
	followed := x.followsOwn()
	if followed != nil {
		x.bulk.closeSide()
	}
	if end.Error == nil && t.ignored {
		x.fault(wire.Refuse(wire.CodeUnavailable, "%s is out of step with the receipts", name))
		return nil
	}
	if end.Error == nil && t.overtaken {
		return x.endOvertaken(t, followed)
	}
	if end.Error == nil {
		return x.complete(t)
	}
	refusal := wire.RefusalFor(wire.ErrorOf(end.Error))
	switch {
	case len(end.Summarize) > 0:
		x.run.done[name], x.run.progressed = 0, true // answered, and still due
		return nil
	case end.Follows && x.message.Live:
		x.await(name, refusal)
		return nil
	case refusal.Retryable():
		delete(x.run.done, name)
		x.run.noteOutage(name, refusal)
		x.fault(refusal)
		return nil
	case endsRequest(refusal):
		return refusal
	case refusal.Code == wire.CodeCursorAhead:
		return errForked
	}
	delete(x.run.outages, name)
	x.run.refused[name], x.run.progressed = refusal, true
	if refusal.Code != wire.CodeForbidden {
		return nil
	}
	err := x.run.device.purge(x.ctx, name, true, end.Error.EscrowKey)
	if err != nil {
		x.run.refused[name] = errors.Join(refusal, err)
	}
	return err
}

// endsRequest reports whether a refusal of one upload or table is really about the whole request.
func endsRequest(refusal *wire.Refusal) bool {
	return slices.Contains([]string{wire.CodeTokenExpired, wire.CodeUnauthorized, wire.CodeRevoked, wire.CodeEpochChanged, wire.CodeEraseOrdered}, refusal.Code)
}

// positionOf returns where a needed group stands, once the reply has closed its table.
func (x *reading) positionOf(t *arrival, g Group) record.Position {
	if t.behind[g.ID] {
		return x.run.atGoal(t.Name, g).Position
	}
	return max(g.Position, t.position)
}

// extremes returns the lowest position among the needed groups and the table's own, and the highest among the groups.
func (x *reading) extremes(t *arrival) (lowest, highest record.Position) {
	lowest = t.position
	for _, g := range t.Groups {
		if g.Epoch == x.run.device.cluster.Epoch && t.need.Overlaps(g.Range) {
			position := x.positionOf(t, g)
			lowest, highest = min(lowest, position), max(highest, position)
		}
	}
	return lowest, highest
}

// complete moves the groups that had no part to the table's position, and drops the groups and staging that have no more use.
func (x *reading) complete(t *arrival) error {
	if t.diverges(x.run.device.cluster.Epoch) {
		return errForked
	}
	lowest, highest := x.extremes(t)
	if lowest < min(highest, t.position) && !t.follows {
		// A record may lie between two groups. Only a table at one position is sure to have none there.
		x.run.levelling[t.Name], x.run.targets[t.Name], x.run.done[t.Name], x.run.progressed = true, t.position, lowest, true
		return nil
	}
	delete(x.run.levelling, t.Name)
	change := &Commit{Table: t.Table}
	for _, g := range t.Groups {
		if g.Epoch != x.run.device.cluster.Epoch || !t.need.Overlaps(g.Range) {
			change.Remove, change.Drop = append(change.Remove, g), append(change.Drop, g.Range)
			continue
		}
		next := g
		next.Early, next.New, next.Position = false, false, x.positionOf(t, g)
		if next != g {
			change.Remove, change.Add = append(change.Remove, g), append(change.Add, next)
		}
	}
	for _, s := range t.Stages {
		change.Unstage = append(change.Unstage, s.Goal.ID)
	}
	if len(change.Remove)+len(change.Unstage) > 0 {
		if err := x.commit(t.need, change); err != nil {
			return err
		}
	}
	delete(x.run.goals, t.Name)
	delete(x.run.large, t.Name)
	delete(x.run.urgent, t.Name)
	if err := x.run.raiseFound(t.Name, lowest); err != nil {
		return err
	}
	// An old model may hold text that has since been deleted.
	if old := func(m *pb.Model) bool { return m.Id < t.model }; slices.ContainsFunc(t.Models, old) {
		if err := x.saveModels(t.Table, slices.DeleteFunc(slices.Clone(t.Models), old)); err != nil {
			return err
		}
	}
	if !t.Groups.Cover(t.need) {
		x.run.refused[t.Name] = errors.New("the server closed the table without covering the need")
		return nil
	}
	delete(x.run.outages, t.Name)
	delete(x.run.refusedBefore, t.Name)
	x.run.done[t.Name], x.run.progressed, x.tables[t.index].arrived = lowest, true, true
	x.run.device.report(func(s *Status) { s.Tables, t.download.Total = len(x.run.done), t.download.Bytes })
	if observe := x.run.device.config.Observer.Table; observe != nil {
		observe(t.Name, lowest, t.Groups)
	}
	x.run.endFirstPart(t.Name)
	if x.run.tell != nil {
		x.run.tell(t.need)
	}
	return x.run.noteMoved()
}
