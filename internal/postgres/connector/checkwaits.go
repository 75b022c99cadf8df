package connector

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/postgres/source"
)

// catchUp waits until the connector has published all that is committed now. If that takes too long, it skips the types that wait,
// and sets Behind if they do not explain it.
func (k *checking) catchUp(ctx context.Context) error {
	var now string
	if err := k.conn.QueryRow(ctx, markStream).Scan(&now); err != nil {
		return err
	}
	deadline := time.Now().Add(k.patience)
	return k.poll(ctx, "", func() (bool, error) {
		var reached bool
		const query = `SELECT coalesce(bool_or(active), false), coalesce(bool_or(confirmed_flush_lsn >= $1::text::pg_lsn), false),
  coalesce(max(pg_current_wal_lsn() - confirmed_flush_lsn), 0)::int8 FROM pg_replication_slots WHERE slot_name = ` + slotName
		if err := k.conn.QueryRow(ctx, query, now).Scan(&k.Running, &reached, &k.PendingBytes); err != nil {
			return false, err
		}
		late := time.Now().After(deadline)
		if !reached && !late {
			return false, nil
		}
		owed, err := k.owedTypes(ctx)
		if err == nil && late {
			owed, err = k.skipWaiting(ctx, owed)
		}
		k.Behind = !reached || len(owed) > 0
		return !k.Behind || late, err
	})
}

// owedTypes lists those that the connector has more to publish of, wherever its stream is. It leaves out the skipped ones.
func (k *checking) owedTypes(ctx context.Context) ([]string, error) {
	// In this order, since deferred rows may give way to a copy, and a copy may defer rows.
	before, err := k.deferredNames(ctx)
	if err != nil {
		return nil, err
	}
	if err := k.loadState(ctx); err != nil {
		return nil, err
	}
	if err := k.loadPlan(ctx); err != nil {
		return nil, err
	}
	after, err := k.deferredNames(ctx)
	owed := k.outdated()
	for _, name := range slices.Concat(before, after) {
		owed = append(owed, k.typeOfDeferred(name))
	}
	return slices.DeleteFunc(owed, func(name string) bool { return k.skipped[name] }), err
}

// skipWaiting returns those of these types that have no cause to wait.
func (k *checking) skipWaiting(ctx context.Context, owed []string) ([]string, error) {
	for _, t := range k.plan.Types {
		if !slices.Contains(owed, t.Name) {
			continue
		}
		var rows []source.Ref
		const some = "SELECT id FROM grouplog.deferred WHERE type = ($1::text[])[1] LIMIT 1000"
		err := source.EachID(ctx, k.conn, t.Name, some, func(refs []source.Ref) error { rows = refs; return nil })
		if err == nil {
			err = k.plan.Probe(ctx, k.conn, t, rows)
		}
		if errors.As(err, new(*source.Stall)) {
			k.skip(t.Name, err.Error())
		} else if err != nil && !errors.Is(err, source.ErrOutdated) {
			return nil, err
		} else if cause := k.whyUnstreamed(t.Name); cause != "" && slices.Contains(k.outdated(), t.Name) {
			k.skip(t.Name, cause)
		}
	}
	return slices.DeleteFunc(owed, func(name string) bool { return k.skipped[name] }), nil
}

func (k *checking) skip(name, cause string) {
	k.skipped[name], k.skipped[request.VerdictType] = true, true // verdicts wait with the rows that they name
	if label := k.label(name); !slices.ContainsFunc(k.Waiting, func(w Wait) bool { return w.Type == label }) {
		k.Waiting = append(k.Waiting, Wait{label, cause})
	}
}

// compareOrSkip is compare that begins again after a migration, and skips a type that stays unreadable.
func (k *checking) compareOrSkip(ctx context.Context, name string) error {
	for deadline := time.Now().Add(k.patience); !k.skipped[name] && k.plan.Type(name) != nil; {
		records, lagging, drift := k.Records, k.Lagging, k.Drift
		err := k.compare(ctx, name)
		if !errors.As(err, new(*source.Stall)) && !errors.Is(err, source.ErrOutdated) {
			return err
		}
		k.Records, k.Lagging, k.Drift = records, lagging, drift
		if time.Now().After(deadline) {
			k.skip(name, err.Error())
		} else if !loops.Sleep(ctx, lockPeriod) {
			return ctx.Err()
		} else if err := k.catchUp(ctx); err != nil {
			return err
		}
	}
	return nil
}
