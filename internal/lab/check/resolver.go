package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/proto/pb"
)

const disputeType = "dispute"

// DistantResolutions counts those that edited a record outside its conflict's region.
const DistantResolutions = "resolutions that edited a moved record"

// The status of a disputed record: the value that lost, the one that replaced it, a resolution's own, and that of a new record with its id.
const lostStatus, wonStatus, ownStatus, strangerStatus = `"lost"`, `"won"`, `"own"`, `"stranger"`

// resolver makes a conflict on a new record, may move the record or give its id to another, and then sends rival resolutions.
// Exactly one of those may count. The model and the feed's followers judge what that one did.
type resolver struct {
	*clerk
	disputes int
	// breaches wait for the end of the run. A violation ends the faults, and the model may need more of them to name the cause.
	breaches []string
	steps    []func(context.Context) error // what is left of the current dispute; each is repeated until it succeeds
}

// dispute is a record with a conflict.
type dispute struct {
	id, origin, at string
	met            uploadID // the upload that met the conflict
}

// resolution is one request to end a dispute.
type resolution struct {
	*clerkUpload
	status  string // of the record once it has counted
	may     bool   // whether it is allowed to count
	ended   bool
	refusal string // its code, unless it has counted
}

func (d dispute) put(status string) *pb.Edit {
	return &pb.Edit{Type: disputeType, Id: d.id, Place: new(placeName(0)), Fields: []*pb.Field{jsonField(statusField, status), jsonField(countField, "1")}}
}

func (d dispute) patch(status string) *pb.Edit {
	return &pb.Edit{Op: pb.Edit_PATCH, Type: disputeType, Id: d.id, Fields: []*pb.Field{jsonField(statusField, status)}}
}

// plan lays out the next dispute.
func (r *resolver) plan() {
	r.disputes++
	origin := r.who.regions[r.random.IntN(len(r.who.regions))]
	d := dispute{id: fmt.Sprint(disputeType, r.disputes), origin: origin, at: origin}
	send := func(u *clerkUpload) uploadID {
		r.steps = append(r.steps, func(ctx context.Context) error { return r.submit(ctx, r.pagingAddress(r.random), u) })
		return u.uploadID
	}
	send(r.seal(d.at, false, d.put(lostStatus)))
	const staleStatus = `"stale"`
	seen := newRow(keyOf(placeName(0), d.id), map[string]value{statusField: {pb.Field_JSON, staleStatus}})
	r.reader.copyOf(table{d.at, disputeType}).rows = map[string]row{seen.key: seen}
	stale := d.patch(wonStatus)
	stale.Fields[0].Seen = new(seen.fields[statusField].fingerprint())
	d.met = send(r.seal(d.at, false, stale))
	for range r.random.IntN(3) {
		to := otherRegion(r.random, r.who.regions, d.at)
		send(r.seal(d.at, false, &pb.Edit{Op: pb.Edit_MOVE, Type: disputeType, Id: d.id, MovedTo: to}))
		d.at = to
	}
	current, reused := wonStatus, d.at != d.origin && r.random.IntN(3) == 0
	if reused {
		send(r.seal(d.at, false, &pb.Edit{Op: pb.Edit_DELETE, Type: disputeType, Id: d.id}))
		send(r.seal(d.at, false, d.put(strangerStatus)))
		current = strangerStatus
	}
	prepare := func(region, status string, body map[string]any, edits ...*pb.Edit) *resolution {
		u := r.seal(region, false, edits...)
		u.key, u.body = fmt.Sprint("key-", u.sequence), body
		return &resolution{clerkUpload: u, status: status, may: !reused || edits == nil}
	}
	rivals := []*resolution{
		prepare(d.at, lostStatus, map[string]any{"keep": "lost"}, d.patch(lostStatus)),
		prepare(d.at, ownStatus, map[string]any{"fields": contentOf(jsonField(statusField, ownStatus)).Fields}, d.patch(ownStatus)),
		prepare(d.origin, current, map[string]any{"keep": "current"}),
	}
	if reused { // the edits must be refused while the conflict is still open
		r.steps = append(r.steps, func(ctx context.Context) error { return r.race(ctx, d, rivals[:2]) })
	} else if r.random.IntN(2) == 0 {
		rivals = rivals[:2]
	}
	r.steps = append(r.steps, func(ctx context.Context) error { return r.race(ctx, d, rivals) }, func(ctx context.Context) error { return r.judge(ctx, d, rivals) })
}

// conflictOf returns the id of a dispute's conflict. The model reports it if there is none.
func (r *resolver) conflictOf(d dispute) (id string) {
	r.history.locked(func() { id = r.history.uploads[d.met].outcome(0).GetConflict().GetId() })
	return id
}

// race sends at once the resolutions that have had no final answer, to any nodes, and hangs up on some.
func (r *resolver) race(ctx context.Context, d dispute, rivals []*resolution) error {
	if r.conflictOf(d) == "" {
		return nil
	}
	var all errgroup.Group
	for _, rival := range rivals {
		address, timeout := r.pagingAddress(r.random), patience(r.random)
		if !rival.ended {
			all.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				return r.resolve(ctx, address, d, rival)
			})
		}
	}
	return all.Wait()
}

// patience is at times so short that the connection breaks about when the request commits.
func patience(random *rand.Rand) time.Duration {
	if random.IntN(3) == 0 {
		return between(random, 0, 30*time.Millisecond)
	}
	return time.Hour
}

func (r *resolver) resolve(ctx context.Context, address string, d dispute, rival *resolution) error {
	conflict, sent := r.conflictOf(d), r.history.sending(rival.uploadID, new(pb.Upload), rival.content)
	var receipt jsonReceipt
	call := officeCall{
		who: r.who, method: http.MethodPost, path: "conflicts/" + d.origin + "/" + conflict + "/resolve", key: rival.key, in: rival.body, out: &receipt,
		final: "not_found impossible",
	}
	err := r.office(ctx, address, call)
	rival.refusal = finalCode(err)
	switch {
	case err == nil:
		r.history.answered(sent, receipt.proto())
		r.history.locked(func() { r.history.resolved[conflictName(d.origin, conflict)] = true })
	case rival.refusal != "":
		r.history.locked(func() { delete(r.history.uploads, rival.uploadID) }) // so the model gives it no effect
	default:
		return err
	}
	rival.ended = true
	return nil
}

func (r *resolver) note(format string, args ...any) {
	r.breaches = append(r.breaches, fmt.Sprintf(format, args...))
}

// judge checks that one resolution has counted, and that the record shows it.
func (r *resolver) judge(ctx context.Context, d dispute, rivals []*resolution) error {
	var record jsonRecord
	call := officeCall{who: r.who, method: http.MethodGet, path: fmt.Sprint("tables/", table{d.at, disputeType}, "/records/", d.id), out: &record, final: "not_found"}
	if err := r.office(ctx, r.pagingAddress(r.random), call); err != nil && finalCode(err) == "" {
		return err
	}
	won, got := 0, string(record.Fields[statusField])
	for _, rival := range rivals {
		switch {
		case !rival.may && rival.refusal != "impossible":
			r.note("an edit of %s, which is another record than its conflict's, was refused as %q", d.id, rival.refusal)
		case rival.may && rival.refusal != "" && rival.refusal != "not_found":
			r.note("a resolution for %s was refused as %q", d.id, rival.refusal)
		case rival.refusal == "" && got != rival.status:
			r.note("%s has the status %s after a resolution that leaves it %s", d.id, got, rival.status)
		}
		if rival.refusal != "" {
			continue
		}
		won++
		if rival.region != d.origin {
			r.Count(DistantResolutions)
		}
	}
	if won != 1 {
		r.note("%d resolutions of the %s were accepted", won, conflictName(d.origin, r.conflictOf(d)))
	}
	r.Count("conflicts resolved")
	return nil
}

// advance takes the dispute to its end, or to a step that fails.
func (r *resolver) advance(ctx context.Context) error {
	for ; len(r.steps) > 0; r.steps = r.steps[1:] {
		if err := r.steps[0](ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *resolver) work(ctx context.Context) {
	for sleep(ctx, between(r.random, 0, 4*r.Pause)) {
		if len(r.steps) == 0 {
			r.plan()
		}
		_ = r.advance(ctx) // the next is the retry
	}
}

func (r *resolver) finish(ctx context.Context) error {
	return failed(r.who.device, retry(ctx, func() error { return r.advance(ctx) }))
}

func (r *resolver) verify(model, []*upload) {
	for _, breach := range r.breaches {
		r.Violate(Resolutions, "%s", breach)
	}
}
