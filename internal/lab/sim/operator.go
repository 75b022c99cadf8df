package sim

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/server/regroup"
	"github.com/grouplog/grouplog/internal/server/retention"
	"github.com/grouplog/grouplog/internal/server/rulebook"
	"github.com/grouplog/grouplog/internal/tablet/profile"
)

// operator reaches a cluster through its ordinary operator interface.
type operator struct {
	profile   *profile.Profile
	admin     *admin.Client
	groups    regroup.Client
	key       auth.Key
	addresses []string // the nodes, as devices know them
}

func newOperator(ctx context.Context, p *profile.Profile) (*operator, error) {
	client, err := admin.NewClient(p)
	if err != nil {
		return nil, err
	}
	o := &operator{profile: p, admin: client, groups: regroup.Client{Admin: client}, addresses: slices.Clone(p.Addresses)}
	err = persist(ctx, "fetch the token key", func(ctx context.Context) (err error) {
		o.key, err = client.SigningKey(ctx)
		return err
	})
	return o, err
}

// profileFor returns the profile of a device.
func (o *operator) profileFor(claims auth.Claims) (*profile.Profile, error) {
	token, err := o.key.Issue(claims)
	p := o.profile.ForDevice(token)
	// Some clients go to the first address, and hundreds of parts should not all go to the same one.
	p.Addresses = rotated(o.addresses, xxhash.Sum64String(claims.Device))
	return p, err
}

func rotated(addresses []string, by uint64) []string {
	first := by % uint64(len(addresses))
	return slices.Concat(addresses[first:], addresses[:first])
}

// officeProfile returns the profile of a back-office program, which may read and write everything.
func (o *operator) officeProfile(name string) (*profile.Profile, error) {
	return o.profileFor(auth.Claims{Device: name, Read: []string{auth.Everything}, Write: []string{auth.Everything}})
}

// trim discards the log entries from before a moment.
func (o *operator) trim(ctx context.Context, before time.Time) error {
	return persist(ctx, "trim the logs", func(ctx context.Context) error {
		return o.admin.Call(ctx, http.MethodPost, retention.TrimPath, retention.TrimRequest{Before: before}, nil)
	})
}

func (o *operator) addRules(ctx context.Context, all []rules.Rule) error {
	return forEach(ctx, 1, all, func(ctx context.Context, rule rules.Rule) error {
		return persist(ctx, "add the rule "+rule.Name, func(ctx context.Context) error {
			return o.admin.Call(ctx, http.MethodPost, rulebook.Path, rule, nil)
		})
	})
}

// applyAdvice has the servers regroup by the needs that they have seen so far.
func (o *operator) applyAdvice(ctx context.Context) error {
	return persist(ctx, "apply the advice", func(ctx context.Context) error {
		_, err := o.groups.Advise(ctx, regroup.AdviceRequest{Apply: true, TrustSample: true})
		return err
	})
}

func (o *operator) regroupings(ctx context.Context) (totals regroup.Totals, err error) {
	err = persist(ctx, "count the splits and merges", func(ctx context.Context) (err error) {
		totals, err = o.groups.Totals(ctx)
		return err
	})
	return totals, err
}

const (
	operatorTimeout = 5 * time.Minute
	operatorPause   = 100 * time.Millisecond
)

// persist repeats an operator's call until it is answered. The time limit runs from the first failure, since a trim of a
// large cluster can take longer than that by itself.
func persist(ctx context.Context, what string, call func(context.Context) error) error {
	for deadline := (time.Time{}); ; {
		err := call(ctx)
		if err == nil {
			return nil
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(operatorTimeout)
		}
		if admin.Refused(err) || time.Now().After(deadline) || !link.SleepUntil(ctx, time.Now().Add(operatorPause)) {
			return fmt.Errorf("%s: %w", what, err)
		}
	}
}
