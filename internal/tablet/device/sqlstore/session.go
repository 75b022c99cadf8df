package sqlstore

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/grouplog/grouplog/internal/tablet/device"
)

// session is one opening of the store.
type session struct{ ID uint64 }

// beginSession guards against the last session if that never ended: this store may be a copy, and the original still open.
func (s *Store) beginSession() error {
	id := rand.Uint64() | 1
	err := s.write(lazy, func(t *tx) {
		var last session
		t.setting("session", &last)
		t.setting("user", &t.user)
		t.loadFileMark()
		t.loadReads(last.ID == 0)
		t.saveSetting("session", session{id})
		s.inherited = t.lastEdit()
		var unended []device.Unended
		t.setting("unended", &unended)
		if first := t.number("SELECT min(number) FROM edits INDEXED BY edits_unanswered WHERE " + isUnanswered); last.ID != 0 && first != 0 {
			t.guard(last.ID)
			unended = append(unended, device.Unended{Session: last.ID, First: first, Last: s.inherited})
		}
		t.saveSetting("unended", slices.DeleteFunc(unended, func(u device.Unended) bool {
			return t.number("SELECT 1 FROM edits WHERE number BETWEEN ? AND ?", u.First, u.Last) == 0
		}))
	})
	if err == nil {
		s.session = id
	}
	return err
}

// guard queues a guard in each chain that has edits to send.
func (t *tx) guard(session uint64) {
	types, first := map[device.ChainID][]string{}, map[device.ChainID]int64{}
	for _, call := range t.calls(math.MaxInt64) {
		call.Author = t.likeliest(call.Author)
		first[call.ChainID] = cmp.Or(first[call.ChainID], call.Edits[0])
		if typ := call.Records[0].Type; len(types[call.ChainID]) < 16 && !slices.Contains(types[call.ChainID], typ) {
			types[call.ChainID] = append(types[call.ChainID], typ)
		}
	}
	q, chains := t.loadQueue(), map[device.ChainID]device.Chain{}
	for _, chain := range q.Chains {
		chains[chain.ChainID] = chain
	}
	change := new(device.QueueChange)
	for id := range types {
		chain, started := chains[id]
		if !started {
			chain = q.NewChain(id)
		}
		covers := device.Cover{Writer: chain.Writer, First: first[id], Last: t.inherited}
		change.Sealed = append(change.Sealed, q.Guard(session, chain, types[id], covers))
	}
	t.saveQueue(change)
}

func (s *Store) endSession() {
	if s.session != 0 {
		_ = s.write(lazy, func(t *tx) { // a failure costs no more than a crash does
			t.saveSetting("session", session{})
			t.saveReads(true)
		})
	}
}
