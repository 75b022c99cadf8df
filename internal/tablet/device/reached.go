package device

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A store lays an edit over its copy until the copy has reached the position in the edit's receipt. So it must not take a download that
// holds an upload whose receipt it lacks, as when a reply was lost and another user has signed in. A request therefore asks how far the
// store's writers have got, wherever that could be so. If a table holds such an upload, the request ends there, and the next fetches the
// receipt with a probe, which any user may send. If it holds one that the store has never made, another copy of the store has sent it.
// The server then says which adds that copy has saved. Those of which it no longer knows are parked.

// Add says that an author has adds or appends to a table that have no answer.
type Add struct {
	record.Table
	Author string
	Unsent bool
}

// Contest says which of an author's adds and appends without an answer a download may hold.
type Contest struct {
	Author  string
	Added   *pb.Added
	Through int64 // of the others up to this edit nothing is known
	Park    bool  // since another copy of the store may have sent them
}

// askReached names in each of a request's tables the writers that it may hold edits of, without their receipts coming first.
func (r *run) askReached(p *plan) (err error) {
	p.lastEdit, err = r.device.store.LastEdit()
	if err != nil {
		return err
	}
	adds, err := r.device.store.Adds()
	adds = append(adds, r.unasked...)
	q, sent, asked := &r.device.queue, map[*Upload]bool{}, 0
	for _, u := range p.uploads {
		sent[u] = true
	}
	waiting := map[record.Table][]Chain{}
	for id, pending := range q.pending {
		for _, u := range pending {
			for _, typ := range u.Types {
				if table := (record.Table{Region: id.Region, Type: typ}); !sent[u] && !u.isGuard() {
					waiting[table] = append(waiting[table], Chain{ChainID: id, Writer: u.Writer})
				}
			}
		}
	}
	ask := func(request *pb.TableRequest, chains []Chain) (named []Chain) {
		for _, c := range chains {
			for _, c.Writer = range []uint64{c.Writer, c.Former} {
				if c.Writer != 0 && !slices.Contains(request.Writers, c.Writer) && asked < wire.MaxWriters {
					request.Writers, named, asked = append(request.Writers, c.Writer), append(named, c), asked+1
					request.GuardWriter, request.Guards = q.guardWriter(), append(request.Guards, guardSequence(guardNonce(r.device.session, c)))
				}
			}
		}
		return named
	}
	p.adds, p.writers = adds, map[int][]Chain{}
	for i, n := range p.needs {
		chains := waiting[n.Table]
		for _, add := range adds {
			// A copy of the store may have sent it, also to a region that its record has moved to.
			if add.Type == n.Table.Type && (add.Unsent || add.Region != n.Table.Region) {
				chains = append(chains, q.chain(ChainID{Author: add.Author, Region: n.Table.Region}))
			}
		}
		if len(chains) > 0 {
			p.writers[i] = ask(p.message.Tables[i], chains)
		}
	}
	for _, add := range adds { // it may also have applied before its record moved
		if len(p.message.Locate) > 0 {
			p.message.OnTrails = cmp.Or(p.message.OnTrails, new(pb.TableRequest))
			p.onTrails = append(p.onTrails, ask(p.message.OnTrails, []Chain{q.chain(ChainID{Author: add.Author, Region: add.Region})})...)
		}
	}
	return cmp.Or(err, r.askCounted(p))
}

// checkReached returns an error if a table must not be taken yet.
func (x *reading) checkReached(start *pb.TableStart) error {
	r, chains, table := x.run, x.tables[start.Table].writers, x.tables[start.Table].Table
	if len(start.Reached) != len(chains) {
		return wire.Refuse(wire.CodeUnavailable, "the node does not say which edits a table holds: the cluster has to be upgraded before its tablets")
	}
	if x.forked && len(x.adds) > 0 { // it has not asked about the adds that it sent
		return errOutdated
	}
	if err := x.checkNewAdds(x.tables[start.Table]); err != nil {
		return err
	}
	for i, reached := range start.Reached {
		if r.lacksReceipts(table, chains[i], record.Sequence(reached.Sequence)) {
			return errOutdated
		}
	}
	if err := x.noteReached(table.Region, chains, start.Reached); err != nil {
		return err
	}
	return x.checkCounted(x.tables[start.Table], start)
}

func (x *reading) noteReached(region string, chains []Chain, reached []*pb.Reached) error {
	for i, c := range chains[:min(len(chains), len(reached))] {
		c.Region = region
		// The guard may be the store's own claim.
		for _, u := range x.run.device.queue.pending[c.ChainID] {
			if reached[i].Guarded && u.Claim && x.run.lacksReceipts(record.Table{}, Chain{ChainID: c.ChainID, Writer: u.Writer}, u.Link.Sequence) {
				return errOutdated
			}
		}
		x.contest(c, reached[i])
	}
	if len(x.run.device.queue.change.Contested) == 0 {
		return nil
	}
	return x.run.device.saveQueue()
}

// newAdds is the store's adds as of its last edit and upload.
type newAdds struct {
	all      []Add
	lastEdit int64
	sequence record.Sequence
}

// checkNewAdds ends a request that did not ask about an add because that was made later. A copy of the open store may have sent it.
// The run asks about such adds from then on, so that an app which keeps making them ends only one request.
func (x *reading) checkNewAdds(t askedTable) error {
	last, err := x.run.device.store.LastEdit()
	if err != nil || last == t.lastEdit {
		return err
	}
	if sequence := x.run.device.queue.Sequence; x.newAdds.lastEdit != last || x.newAdds.sequence != sequence {
		x.lastEdit, x.newAdds = last, newAdds{lastEdit: last, sequence: sequence}
		x.newAdds.all, err = x.run.device.store.Adds()
	}
	for _, add := range x.newAdds.all {
		if add.Unsent && add.Type == t.Table.Type && !slices.Contains(t.adds, add) {
			x.run.unasked, x.run.progressed = append(x.run.unasked, add), true
			return errOutdated
		}
	}
	return err
}

// lacksReceipts reports whether a chain has pending uploads up to a number that are worth a probe, and notes them for one.
func (r *run) lacksReceipts(table record.Table, c Chain, through record.Sequence) (lacks bool) {
	for _, u := range r.device.queue.pending[c.ChainID] {
		// A token that may not read one of its tables would get the receipt without the conflicts there.
		unread := func(typ string) bool {
			return typ != table.Type && r.device.tables[record.Table{Region: u.Region, Type: typ}] == nil
		}
		if u.Writer == c.Writer && u.Link.Sequence <= through && r.sought[u.ID].through < through && (r.sendsFor(u.Author) || !slices.ContainsFunc(u.Types, unread)) {
			r.sought[u.ID], lacks, r.progressed = sought{through: through, due: true}, true, true
		}
	}
	return lacks
}

// sought is a run's search for the receipt of an upload that a table may hold.
type sought struct {
	through record.Sequence // how far its writer had got by then
	due     bool            // the probe has had no answer
}

// stopSeeking lets the tables come. If the upload still has no receipt, its edits count as those of another copy.
func (r *run) stopSeeking(u *Upload) {
	if s := r.sought[u.ID]; s.due {
		r.sought[u.ID] = sought{through: s.through}
	}
}

// contest is for a writer that may have got further than the last upload that the store has a receipt for.
func (x *reading) contest(c Chain, reached *pb.Reached) {
	d, q, sequence := x.run.device, &x.run.device.queue, record.Sequence(reached.Sequence)
	pending := slices.DeleteFunc(slices.Clone(q.pending[c.ChainID]), func(u *Upload) bool { return u.Writer != c.Writer })
	chain, shared := q.chain(c.ChainID), d.inherited
	last := chain.Last
	if len(pending) > 0 {
		last = *cmp.Or(pending[0].After, &Link{Sequence: pending[0].Link.Sequence - 1})
	} else if c.Writer == chain.Former {
		last, shared = Link{}, chain.Shared
	}
	endsAt := func(l Link) bool { return sequence == l.Sequence && (l.Sum == 0 || reached.Sum == uint32(l.Sum)) }
	if reached.Begun == 0 && (sequence < last.Sequence || endsAt(last)) {
		return
	}
	// Under the former writer, the guard is the store's own claim once that has been accepted.
	unaccepted := func(u *Upload) bool { return u.Claim && !x.run.sought[u.ID].due }
	if reached.Guarded && (c.Writer == chain.Writer || slices.ContainsFunc(q.pending[c.ChainID], unaccepted)) {
		shared = x.lastEdit
	}
	contest := Contest{Author: c.Author, Added: reached.Added}
	switch own := func(u *Upload) bool { return endsAt(u.Link) || u.Link.Sequence == record.Sequence(reached.Begun) }; {
	case reached.Begun == 0 && reached.Added.GetAfter() <= uint64(last.Sequence):
	case slices.ContainsFunc(pending, func(u *Upload) bool { return u.unprobed() || slices.Contains(x.uploads, u) }): // its answer will tell
	case slices.ContainsFunc(pending, own): // its probe has had no answer
		contest.Through = x.lastEdit
	default:
		contest.Through, contest.Park = shared, true
		if slices.ContainsFunc(x.adds, func(a Add) bool { return !a.Unsent && a.Author == c.Author && a.Region == c.Region }) {
			d.disown(c.ChainID, Cover{Writer: c.Writer, Last: shared}, SentByCopy(wire.CodeBelowWatermark))
		}
	}
	q.change.Contested = append(q.change.Contested, contest)
}
