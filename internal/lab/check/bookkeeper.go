package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/client"
)

const postingType = "posting"

// bookkeeper is an office program that writes each of its records once, and sends none again after a restore. So only a backup
// can bring them back, and they show which moment it has.
type bookkeeper struct {
	*Workload
	who    identity
	random *rand.Rand

	mu       sync.Mutex
	postings []posting
	setbacks []Setback
}

type posting struct {
	ref          client.Ref
	sent, ended  time.Time
	acknowledged bool
}

// Setback is a restore, by the checker's own clock. Its point was fixed between From and Until, and the cluster was gone at Destroyed.
type Setback struct{ From, Until, Destroyed time.Time }

// Restored tells a load with Options.Postings of a restore.
func (w *Workload) Restored(s Setback) {
	w.bookkeeper.mu.Lock()
	defer w.bookkeeper.mu.Unlock()
	w.bookkeeper.setbacks = append(w.bookkeeper.setbacks, s)
}

func (b *bookkeeper) work(ctx context.Context) {
	for n := 0; sleep(ctx, between(b.random, 0, 2*b.Pause)); n++ {
		p := posting{ref: client.Ref{Region: b.who.regions[n%len(b.who.regions)], Type: postingType, ID: fmt.Sprint("posting", n)}, sent: time.Now()}
		call := officeCall{
			who: b.who, method: http.MethodPut, path: fmt.Sprint("tables/", table{p.ref.Region, postingType}, "/records/", p.ref.ID), key: p.ref.ID,
			in: map[string]any{"fields": map[string]string{statusField: "posted"}},
		}
		p.acknowledged = b.office(ctx, b.anyAddress(b.random), call) == nil
		p.ended = time.Now()
		b.mu.Lock()
		b.postings = append(b.postings, p)
		b.mu.Unlock()
	}
}

func (b *bookkeeper) verify(final map[client.Ref]contents) {
	for _, p := range b.postings {
		mayBeLost := slices.ContainsFunc(b.setbacks, func(s Setback) bool { return !p.ended.Before(s.From) && !p.sent.After(s.Destroyed) })
		mustBeLost := slices.ContainsFunc(b.setbacks, func(s Setback) bool { return p.sent.After(s.Until) && p.ended.Before(s.Destroyed) })
		switch _, kept := final[p.ref]; {
		case p.acknowledged && !mayBeLost && !kept:
			b.Violate(Saved, "the office's %v was acknowledged before the point that was restored, or after the restore, and is gone", p.ref)
		case mustBeLost && kept:
			b.Violate(Points, "the office's %v was sent after the point that was restored, and is in it", p.ref)
		case p.acknowledged && !mayBeLost:
			b.Count("office writes looked for")
		}
	}
}
