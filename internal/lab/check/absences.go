package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/grouplog/grouplog/client"
)

// errLeft is a violation unless Live runs, which may take a parcel away at any moment.
var errLeft = errors.New("a parcel has left since it was shown")

// absence is a parcel that a mover's app showed, and then did not find.
type absence struct {
	parcel client.Ref
	// The app knew of all that had been answered at since, so the cause lies between these.
	since, until time.Time
}

// settle syncs, and notes if the app then has no news left to get.
func (m *mover) settle(ctx context.Context, app *client.Client) error {
	began := time.Now()
	if err := app.Sync(ctx); err != nil {
		return err
	}
	if status, err := app.Status(); err == nil && status.Unsaved == 0 {
		m.settled = began
	}
	return nil
}

// checkGone returns errLeft for an edit's ErrNotFound, if reads agree.
func (m *mover) checkGone(app *client.Client, parcel client.Ref, err error) error {
	if !errors.Is(err, client.ErrNotFound) {
		return err
	}
	if _, read := app.Get(context.Background(), parcel); errors.Is(read, client.ErrNotFound) {
		m.absences = append(m.absences, absence{parcel, m.settled, time.Now()})
		return fmt.Errorf("%w: %w", errLeft, err)
	}
	return err
}

func (m *mover) verifyAbsences(acked []*upload) {
	for _, a := range m.absences {
		if !slices.ContainsFunc(acked, func(u *upload) bool { return m.explains(u, a) }) {
			m.Violate(NothingVanishes, "%v left the view of %s, though nobody else had moved it, and no edit of it had failed", a.parcel, m.who.device)
		}
	}
}

// explains reports whether an upload is another writer's move of a parcel, or has an edit of it by this app that failed.
// The app's own moves are no news to it.
func (m *mover) explains(u *upload, a absence) bool {
	name := recordName{a.parcel.Type, a.parcel.ID}
	switch {
	case u.answered.Before(a.since) || u.sent.After(a.until):
		return false
	case u.device != m.who.device:
		return u.isMove() && nameOf(u.edits[0]) == name && u.receipt.TargetPosition > 0
	}
	for i, edit := range u.edits {
		if nameOf(edit) == name && hasFailed(u.outcome(i)) {
			return true
		}
	}
	return false
}
