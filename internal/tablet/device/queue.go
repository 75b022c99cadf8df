package device

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Queue is the device's side of exactly-once uploads, as a store keeps it.
type Queue struct {
	Writer   uint64          // each chain's first writer follows from it
	Sequence record.Sequence // the last number given to an upload
	Chains   []Chain         `json:"-"`
	Pending  []*Upload       `json:"-"` // sealed and not acknowledged
}

// ChainID names uploads that the server applies strictly in order. Uploads of different chains never wait for each other there.
type ChainID struct {
	Author string
	Region string
	Moves  bool // a move also waits for its target region, so moves have a chain of their own
}

// Chain is where a chain's next upload attaches.
type Chain struct {
	ChainID
	Writer     uint64
	Former     uint64 `json:",omitempty"` // the writer that it has last left to another copy
	Last       Link
	Forked     bool  // another copy of this store has used the chain
	Shared     int64 // edits up to this number may have been sent by another copy, under a writer that the chain has left
	SharedLate int64 `json:",omitempty"` // so may the late calls up to this number
}

// shares reports whether another copy of the store may have sent a call under a writer that the chain has left.
func (c Chain) shares(call Call) bool {
	return call.Edits[0] <= c.Shared || call.Late && call.Edits[0] <= c.SharedLate
}

// Link names an upload within its chain.
type Link struct {
	Sequence record.Sequence
	Sum      uint64
}

// Upload describes a sealed upload. Its content is made from the store's edits whenever it is needed.
type Upload struct {
	ChainID
	ID           record.Sequence // its first sequence number, which names it in the store even after it is numbered again; random for a guard
	Types        []string
	Edits        []int64 // the store's numbers of its edits, in order
	Nonce        uint64
	Size         int          // of the content as sent
	Large        bool         `json:",omitempty"` // its content travels ahead of it; see large.go
	MovesTo      []string     `json:",omitempty"` // the regions that it takes records to
	Late         bool         `json:",omitempty"` // it has such a call
	Separate     bool         `json:",omitempty"` // it has no calls: each edit applies or fails by itself
	Claimless    bool         `json:",omitempty"` // it has puts or deletes of release 0.1.0, which do not say what their writer saw
	StandIn      bool         `json:",omitempty"` // its Edits are the first of calls that were aborted unsent; see standins.go
	Followed     bool         `json:",omitempty"` // of a stand-in: one of those had followed its records into the chain
	Claim        bool         `json:",omitempty"` // of a guard; see copies.go
	Covers       Cover        `json:",omitzero"`  // of a guard
	Reoffered    bool         `json:",omitempty"` // it was acknowledged in an earlier epoch
	SavedIn      []uint64     `json:",omitempty"` // with Reoffered: the cluster's epochs in which it was. Earlier formats noted none
	Lost         bool         `json:",omitempty"` // with Reoffered: a probe has found that the cluster lacks it; see lost.go
	Unoffered    bool         `json:",omitempty"` // with Lost: it has not been sent since. Earlier formats did not note that
	Unanswered   bool         `json:",omitempty"` // it was pending when an epoch ended, and may have applied in that
	Refused      bool         `json:",omitempty"` // a restored cluster has refused it whole, so a store that keeps problems retains it, only to probe for it; see lost.go
	FormerHolder string       `json:",omitempty"` // its author, whose login has passed to another since it was saved, or the store's word for none. It is then treated as Refused
	FailedFirst  []int64      `json:",omitempty"` // with Reoffered: the calls that failed in its first receipt, or followed their records from it, and that no copy saved in it in an earlier epoch
	Dependencies []Dependency `json:",omitempty"` // see pipeline.go
	Writer       uint64
	Link         Link
	After        *Link // nil once a restored cluster has lost the predecessor

	frame   *pb.Upload // the content, while the upload is on its way
	remade  bool       // its frame has just been made again, so it has been sent before
	probes  *Upload    // set if it is only a probe for that one
	inquiry bool       // see forks.go
	handIn  *HandIn    // see handins.go
	values  lostValues
}

// regions returns the upload's region, and those that it takes records to.
func (u *Upload) regions() []string { return append([]string{u.Region}, u.MovesTo...) }

// NewWriter returns a writer number that no other installation has.
func NewWriter() uint64 { return rand.Uint64() | 1<<63 }

// writerFor derives a writer, so that every copy of the store picks the same one.
func (q Queue) writerFor(author, purpose string) uint64 {
	return xxhash.Sum64(append(record.AppendBytes(binary.LittleEndian.AppendUint64(nil, q.Writer), author), purpose...)) | 1<<63
}

// NewChain returns a chain that has sent nothing yet.
func (q Queue) NewChain(id ChainID) Chain {
	switch {
	case id.Moves:
		return Chain{ChainID: id, Writer: q.writerFor(id.Author, "moves")}
	case id.Author == "":
		return Chain{ChainID: id, Writer: q.Writer}
	}
	return Chain{ChainID: id, Writer: q.writerFor(id.Author, "edits")}
}

// queue is the engine's copy of the store's Queue. It is changed first and saved afterwards, and loaded again if saving fails.
type queue struct {
	Queue   // without its lists
	chains  map[ChainID]Chain
	pending map[ChainID][]*Upload // oldest first, and never empty
	guarded map[guarded]bool      // since it was loaded. To send a guard again does no harm
	change  QueueChange           // what is still to be saved
	stale   bool
}

func newQueue(stored Queue) queue {
	q := queue{Queue: Queue{Writer: cmp.Or(stored.Writer, NewWriter()), Sequence: stored.Sequence}, chains: map[ChainID]Chain{}, pending: map[ChainID][]*Upload{}}
	q.guarded = map[guarded]bool{}
	for _, c := range stored.Chains {
		q.chains[c.ChainID] = c
	}
	q.addPending(stored.Pending)
	return q
}

func (q *queue) addPending(uploads []*Upload) {
	for _, u := range uploads {
		q.pending[u.ChainID] = append(q.pending[u.ChainID], u)
	}
	for _, chain := range q.pending {
		slices.SortFunc(chain, func(a, b *Upload) int { return cmp.Compare(a.ID, b.ID) })
	}
}

func (q *queue) chain(id ChainID) Chain {
	if chain, started := q.chains[id]; started {
		return chain
	}
	return q.NewChain(id)
}

func (q *queue) setChain(c Chain) {
	q.chains[c.ChainID] = c
	q.change.Chains = append(q.change.Chains, c)
}

// number puts an upload at the end of its chain.
func (q *queue) number(u *Upload) {
	chain := q.chain(u.ChainID)
	q.Sequence++
	u.Writer, u.After, u.Link.Sequence = chain.Writer, new(chain.Last), q.Sequence
	chain.Last = u.Link
	q.setChain(chain)
}

// add makes a new upload pending.
func (q *queue) add(u *Upload) {
	q.pending[u.ChainID] = append(q.pending[u.ChainID], u)
	q.change.Sealed = append(q.change.Sealed, u)
}

// renumber replaces a pending upload by a changed copy. The request in flight still describes the original.
func (q *queue) renumber(id ChainID, at int, change func(*Upload)) {
	u := *q.pending[id][at]
	change(&u)
	q.pending[id][at] = &u
	q.change.Renumbered = append(q.change.Renumbered, &u)
}

// answer ends a pending upload.
func (q *queue) answer(a *Answer) {
	id := a.Upload.ChainID
	chain := q.pending[id]
	switch at := slices.Index(chain, a.Upload); {
	case len(chain) == 1:
		delete(q.pending, id)
	case at == 0:
		q.pending[id] = chain[1:]
	default:
		q.pending[id] = slices.Delete(chain, at, at+1)
	}
	q.change.Answered = append(q.change.Answered, a)
}

func (d *Device) saveQueue() error {
	change := d.queue.change
	change.Sequence = d.queue.Sequence
	d.queue.change = QueueChange{}
	err := d.store.SaveQueue(&change)
	d.queue.stale = err != nil
	return err
}

func (d *Device) reloadQueue() error {
	d.queue.stale = true
	state, err := d.store.Load()
	if err == nil {
		d.queue = newQueue(state.Queue)
	}
	return err
}
