// Package synclog remembers each device's last syncs on this node, so that an operator can see why one fails.
//
// The record is in memory and of fixed size. Nothing is replicated or written to disk: a look-up asks every node.
package synclog

import (
	"cmp"
	"hash/maphash"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// How an attempt ended, unless with the code of a refusal.
const (
	Done = "done" // the whole reply was sent, though it may hold refusals
	Live = "live" // the same, and it is still open for changes
	Cut  = "cut"  // the connection ended first
)

const (
	maxRefusals = 4
	maxText     = 160
)

// Figures describe a sync. They hold no pointer, so that the garbage collector skips those that are kept.
type Figures struct {
	Took     time.Duration `json:"took_ns"`
	Waited   time.Duration `json:"waited_ns"` // on the server, not on the link
	BytesIn  int64         `json:"bytes_in"`
	BytesOut int64         `json:"bytes_out"`
	Uploads  int32         `json:"uploads"`
	Tables   int32         `json:"tables"`
}

// Refusal is one thing that a device was told it could not have.
type Refusal struct {
	Of      string `json:"of"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

// Attempt is one sync request.
type Attempt struct {
	Time   time.Time  `json:"time"`
	Node   string     `json:"node"`
	From   netip.Addr `json:"from"`
	Result string     `json:"result"`
	// Unverified means that the token was not accepted or not checked, so anyone may have claimed the name.
	Unverified bool `json:"unverified"`
	Figures
	// Refusals are the first of each code, and Refused counts all.
	Refusals []Refusal `json:"refusals,omitempty"`
	Refused  int       `json:"refused"`
	// UserRevoked means that its token's user is revoked by now. Only a look-up sets it.
	UserRevoked bool `json:"user_revoked,omitempty"`

	user user
}

// user stands for a token's user, by the keys of their lasting id and of their name.
type user [2]uint64

// SetUser notes whose token an attempt had.
func (r *Record) SetUser(a *Attempt, grant *auth.Grant) {
	a.user = user{r.key(grant.UserID), r.key(grant.User)}
}

// markRevoked sets UserRevoked. The node that has refused the user since may have forgotten that.
func (r *Record) markRevoked(attempts []Attempt, revoked auth.Bars) []Attempt {
	for name := range revoked {
		for i, key := 0, r.key(name); i < len(attempts); i++ {
			attempts[i].UserRevoked = attempts[i].UserRevoked || slices.Contains(attempts[i].user[:], key)
		}
	}
	return attempts
}

// Refusals collects those of a sync under way. Several goroutines may add to it.
type Refusals struct {
	Counts *prometheus.CounterVec // by code; may be nil

	mu    sync.Mutex
	first []Refusal
	count int
}

// Add notes that err refused something.
func (r *Refusals) Add(of string, err error) {
	refusal := wire.RefusalFor(err)
	if r.Counts != nil {
		r.Counts.WithLabelValues(refusal.Code).Inc()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.count++
	if !slices.ContainsFunc(r.first, func(known Refusal) bool { return known.Code == refusal.Code }) {
		// The last place goes to the latest, which may be what ended the sync.
		r.first = append(r.first[:min(len(r.first), maxRefusals-1)], Refusal{clip(of), refusal.Code, clip(refusal.Message)})
	}
}

// List returns the refusals kept, and how many there were.
func (r *Refusals) List() ([]Refusal, int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.first), r.count
}

func clip(text string) string {
	if len(text) <= maxText {
		return text
	}
	return strings.ToValidUTF8(text[:maxText], "") + "…"
}

// plain is an attempt in which nothing was refused, as nearly all are.
type plain struct {
	Figures
	unixNano int64
	from     [16]byte
	user     user
	result   uint8 // in plainResults
}

var plainResults = []string{Done, Live, Cut}

// Record is one node's memory of attempts. Each kind has its own table, so that successes push out no refusal, and
// callers without a token push out nothing that is known to be true.
type Record struct {
	seed                maphash.Seed
	since               time.Time
	plain               table[plain]
	refused, unverified table[*Attempt]
}

// New returns an empty record for a node with this much memory, of which it takes under 1% until syncs are refused, and about 3% at most.
func New(memory int64) *Record {
	return &Record{
		seed: maphash.MakeSeed(), since: clock.Now(),
		plain: newTable[plain](memory >> 14), refused: newTable[*Attempt](memory >> 17), unverified: newTable[*Attempt](memory >> 17),
	}
}

// Add keeps an attempt. A live one is added again when it ends, with the same Time.
func (r *Record) Add(device string, a Attempt) {
	key, result := r.key(device), slices.Index(plainResults, a.Result)
	switch {
	case a.Unverified:
		r.unverified.add(key, new(a))
	case a.Refused > 0 || result < 0:
		r.refused.add(key, new(a))
	default:
		r.plain.add(key, plain{a.Figures, a.Time.UnixNano(), a.From.As16(), a.user, uint8(result)})
	}
}

// key stands for a name, in any letter case as a revocation does. The seed is secret, so nobody can choose a name that shares another's key or bucket.
func (r *Record) key(device string) uint64 { return max(maphash.String(r.seed, auth.Fold(device)), 1) }

// Of returns what is left of a device's attempts, newest first.
func (r *Record) Of(device string) []Attempt {
	key := r.key(device)
	var found []Attempt
	for _, p := range r.plain.find(key) {
		found = append(found, Attempt{Time: time.Unix(0, p.unixNano), From: netip.AddrFrom16(p.from).Unmap(), Result: plainResults[p.result], Figures: p.Figures, user: p.user})
	}
	for _, a := range append(r.refused.find(key), r.unverified.find(key)...) {
		found = append(found, *a)
	}
	slices.SortFunc(found, newestFirst)
	// The end of a live reply replaces its start.
	return slices.CompactFunc(found, func(a, b Attempt) bool { return a.Time.Equal(b.Time) && (a.Result == Live || b.Result == Live) })
}

func newestFirst(a, b Attempt) int {
	return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(b.Took, a.Took))
}
