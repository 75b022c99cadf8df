package device

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// An erasure reaches the copy as any change does. The device's own work may hold its values too, so a sync's first request asks for
// the erasures in the tables that have work, and the sync's end carries them out. Each upload says how far that has got in its tables,
// and the server takes later erasures' values out of it.

// Erased is the number up to which a store has carried out the cluster's erasures.
type Erased struct {
	Through uint64
	// Behind has the tables with work that stand at a lower number: no token has covered them since, or edits there had no answer yet.
	Behind []ErasedIn `json:",omitempty"`
}

// ErasedIn is that number for one table.
type ErasedIn struct {
	record.Table
	Through uint64
}

func (e Erased) in(table record.Table) uint64 {
	if at := slices.IndexFunc(e.Behind, func(b ErasedIn) bool { return b.Table == table }); at >= 0 {
		return e.Behind[at].Through
	}
	return e.Through
}

// erasures is what a run has asked and heard.
type erasures struct {
	asked    map[record.Table]bool
	listed   []record.Table // those of them that the request named apart
	heard    bool
	told     *pb.Erasures
	again    bool   // it has only just heard that the cluster has erasures, and has to ask which
	atMost   uint64 // then, the number that its copy is known to have
	finished bool
}

// askErasures completes a request. Until the device has heard of an erasure it adds nothing.
func (r *run) askErasures(p *plan) error {
	erased := r.device.cluster.Erased
	if erased.Through == 0 {
		return nil
	}
	for i, frame := range p.frames {
		frame.ErasedThrough = erased.Through
		for _, typ := range frame.Types {
			frame.ErasedThrough = min(frame.ErasedThrough, erased.in(record.Table{Region: p.uploads[i].Region, Type: typ}))
		}
	}
	p.message.Erasures = &pb.ErasuresWanted{After: erased.Through}
	if r.erasures.heard {
		return nil
	}
	work, err := r.device.store.TablesWithWork()
	r.erasures.asked, r.erasures.listed = map[record.Table]bool{}, nil
	for _, n := range p.needs {
		r.erasures.asked[n.Table] = true
	}
	for table := range work {
		if after := erased.in(table); !r.erasures.asked[table] || after < erased.Through {
			p.message.Erasures.Tables = append(p.message.Erasures.Tables, &pb.ErasuresWanted_Table{Region: table.Region, Type: table.Type, After: after})
			r.erasures.asked[table], r.erasures.listed = true, append(r.erasures.listed, table)
		}
	}
	return err
}

// hearErasures keeps the answer of a run's first Hello. All of its tables are read after that, and so are without those values.
func (r *run) hearErasures(told *pb.Erasures) {
	if r.erasures.heard {
		return
	}
	r.erasures.heard, r.erasures.told = true, told
	for _, i := range told.GetUncovered() {
		if int(i) < len(r.erasures.listed) {
			delete(r.erasures.asked, r.erasures.listed[i])
		}
	}
}

// endErasures is for the end of a sync.
func (r *run) endErasures() error {
	x, cluster := &r.erasures, r.device.cluster
	if x.told == nil || x.finished {
		return nil
	}
	work, err := r.device.store.TablesWithWork()
	if err != nil {
		return err
	}
	before, through := cluster.Erased, min(x.told.Through, cmp.Or(x.atMost, x.told.Through))
	cluster.Erased = Erased{Through: max(through, before.Through)}
	for table, unanswered := range work {
		reached := max(before.in(table), through)
		if unanswered || !x.asked[table] || r.refused[table] != nil {
			reached = before.in(table)
		}
		if reached < cluster.Erased.Through {
			cluster.Erased.Behind = append(cluster.Erased.Behind, ErasedIn{table, reached})
		}
	}
	if err := r.device.store.CarryOut(erasure.NewSet(x.told.Erasures...), cluster); err != nil {
		return err
	}
	r.device.cluster, x.finished = cluster, true
	x.again = before.Through == 0 && len(work) > 0
	if x.again && r.live {
		r.device.Renew()
	}
	return nil
}

// asksAgain reports whether a run that is otherwise over needs one more request, and readies it.
func (r *run) asksAgain() bool {
	if !r.erasures.again || r.live {
		return false
	}
	r.erasures = erasures{atMost: r.device.cluster.Erased.Through}
	return true
}

// TablesWithWork implements Store. A light one is not kept.
func (*Light) TablesWithWork() (map[record.Table]bool, error) { return nil, nil }

// CarryOut implements Store.
func (l *Light) CarryOut(_ *erasure.Set, cluster Cluster) error { return l.SaveCluster(cluster) }
