package sim

import (
	"context"
	"crypto/rand"
	"net/http"
	"sync/atomic"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/lab/sim/mapping"
	"github.com/grouplog/grouplog/internal/server/office"
)

// resolveConflicts has the office keep the current values of every open conflict, which would otherwise stay for ever.
// It returns how many there were.
func (p *part) resolveConflicts(ctx context.Context) (int, error) {
	profile, err := p.operator.officeProfile("resolver")
	if err != nil {
		return 0, err
	}
	var resolved atomic.Int64
	options := sender.For(profile).Options
	options.Dial = p.routes.Dial
	err = forEach(ctx, p.shareOf(preparationRequests), p.regions, func(ctx context.Context, number int) error {
		client, region := office.NewClient(options), mapping.Region(number)
		defer client.Close()
		for {
			var page office.Conflicts
			if err := client.Do(ctx, office.Call{Path: []string{"conflicts"}, Query: map[string]string{"region": region}}, &page); err != nil || len(page.Conflicts) == 0 {
				return err
			}
			err := forEach(ctx, preparationRequests, page.Conflicts, func(ctx context.Context, c office.Conflict) error {
				path := []string{"conflicts", region, c.ID, "resolve"}
				return client.Do(ctx, office.Call{Method: http.MethodPost, Path: path, Key: rand.Text(), Body: office.Resolution{Keep: office.KeepCurrent}}, new(struct{}))
			})
			if err != nil {
				return err
			}
			resolved.Add(int64(len(page.Conflicts)))
		}
	})
	return int(resolved.Load()), err
}
