package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// The machines of a run keep in step through counters in ordinary records of the cluster under test. They exchange
// nothing else.
const (
	stepRegion, stepType, stepRecord = "sim", "step", "counters"
	// A saved preparation holds the counters of the run that made it, so that run has a region of its own.
	savingRegion = "sim-saving"
	// Meetings take turns among so many further tables, since a read costs as much as its table's log is long.
	meetingTables = 64

	loadersMet       = "loaded" // arrivals at the loaders' meetings
	partsMet         = "met"    // the same of all parts
	partsPrepared    = "prepared"
	serversRestarted = "restarted"
	serversQuiet     = "quiet"
	timeZero         = "start" // in Unix milliseconds
	partsPlayed      = "played"
	faultsOver       = "kept" // by the servers and the network machines
	networksReady    = "carrying"
	dayStart         = "day"  // like timeZero
	serversStop      = "stop" // likewise, to save a preparation
	dayMeasured      = "measured"
	failures         = "failed"
	runName          = "run"
)

const (
	// All the machines together ask for the counters at most pollsPerSecond times a second, and less as a wait grows.
	pollsPerSecond            = 4000
	shortestPoll, longestPoll = 2 * time.Millisecond, 2 * time.Second
	// absence is how long the cluster may be out of reach before a machine gives up.
	absence = 10 * time.Minute
	// farewell is how long a machine tries to tell of its failure. The servers may have stopped on another's.
	farewell = 30 * time.Second
)

var errOtherFailed = errors.New("another machine of the run has failed; see its output")

// rendezvous is one machine's view of the counters.
type rendezvous struct {
	region string
	sender *sender.Sender
	reader *office.Client
	poll   time.Duration
	closed bool
	giveUp context.CancelFunc // stops the sender
}

// join enters a run under a name that nobody has used on this cluster. All who join must describe the run alike.
func join(ctx context.Context, o *operator, region, name string, run uint32, machines int) (*rendezvous, error) {
	profile, err := o.officeProfile(name)
	if err != nil {
		return nil, err
	}
	options := sender.For(profile)
	options.InFlight, options.Patience, options.Stall = 1, absence, exchange.DefaultStall
	ctx, giveUp := context.WithCancel(ctx)
	r := &rendezvous{
		region: region, giveUp: giveUp,
		sender: sender.New(ctx, options), reader: office.NewClient(options.Options),
		poll: max(shortestPoll, time.Duration(machines)*time.Second/pollsPerSecond),
	}
	described := []*pb.Field{{Name: runName, Value: fmt.Append(nil, run)}}
	edits := []*pb.Edit{
		{Type: stepType, Id: stepRecord, Fields: described, RequireHash: new(uint64)}, // only the first to join gets this
		{Type: stepType, Id: stepRecord, Op: pb.Edit_PATCH, Fields: described, Require: described},
		{Type: stepType, Id: name, Fields: described, RequireHash: new(uint64)},
	}
	for meeting := range meetingTables {
		edits = append(edits, &pb.Edit{Type: meetingTable(meeting), Id: stepRecord, Fields: described, RequireHash: new(uint64)})
	}
	receipt, err := r.sender.Do(r.region, edits)
	for _, outcome := range receipt.GetOutcomes() {
		switch outcome.Edit {
		case 1:
			err = errors.New("another machine has joined with another scenario, scale, or number of parts, loaders, servers or network machines")
		case 2:
			err = cmp.Or(err, fmt.Errorf("%s has joined a run on this cluster before; each run needs a new cluster", name))
		}
	}
	if err != nil {
		r.close(nil)
		return nil, err
	}
	return r, nil
}

// close tells the others if this machine has failed, so that they do not wait for it.
// Further calls do nothing.
func (r *rendezvous) close(failure error) {
	if r.closed {
		return
	}
	r.closed = true
	defer r.giveUp()
	defer time.AfterFunc(farewell, r.giveUp).Stop()
	if failure != nil && !errors.Is(failure, errOtherFailed) {
		tables := []string{stepType}
		for meeting := range meetingTables {
			tables = append(tables, meetingTable(meeting))
		}
		_ = r.addIn(tables, failures, 1) // the failure itself is the news
	}
	_ = r.sender.Close() // every upload has been waited for
	r.reader.Close()
}

func (r *rendezvous) add(counter string, n int64) error {
	return r.addIn([]string{stepType}, counter, n)
}

func (r *rendezvous) addIn(tables []string, counter string, n int64) error {
	var edits []*pb.Edit
	for _, table := range tables {
		edits = append(edits, &pb.Edit{Type: table, Id: stepRecord, Op: pb.Edit_ADD, Fields: []*pb.Field{{Name: counter, Value: strconv.AppendInt(nil, n, 10)}}})
	}
	receipt, err := r.sender.Do(r.region, edits)
	if err == nil && len(receipt.Outcomes) > 0 {
		err = wire.ErrorOf(receipt.Outcomes[0].Rejection)
	}
	return err
}

// await waits for a counter to reach a value, and returns it.
func (r *rendezvous) await(ctx context.Context, counter string, atLeast int) (int64, error) {
	return r.awaitIn(ctx, stepType, counter, atLeast)
}

func (r *rendezvous) awaitIn(ctx context.Context, table, counter string, atLeast int) (int64, error) {
	backoff := exchange.Backoff{Patience: absence}
	for began := time.Now(); ; {
		counters, err := r.read(ctx, table)
		switch {
		case err != nil:
			if err := backoff.Wait(ctx, err); err != nil {
				return 0, fmt.Errorf("wait for the other machines: %w", err)
			}
			continue
		case counters[failures] > 0:
			return 0, errOtherFailed
		case counters[counter] >= int64(atLeast):
			return counters[counter], nil
		}
		backoff.Reset()
		if !link.SleepUntil(ctx, time.Now().Add(min(max(r.poll, time.Since(began)/8), longestPoll))) {
			return 0, ctx.Err()
		}
	}
}

// meet counts this machine in, and waits for the counter to reach a value.
func (r *rendezvous) meet(ctx context.Context, counter string, atLeast int) error {
	if err := r.add(counter, 1); err != nil {
		return err
	}
	_, err := r.await(ctx, counter, atLeast)
	return err
}

func meetingTable(meeting int) string { return fmt.Sprint("meeting", meeting%meetingTables) }

// meetings returns a function that returns when each of so many machines has called its own as often.
func (r *rendezvous) meetings(counter string, machines int) func(context.Context) error {
	held := 0
	return func(ctx context.Context) error {
		table, visits := meetingTable(held), 1+held/meetingTables
		held++
		if err := r.addIn([]string{table}, counter, 1); err != nil {
			return err
		}
		_, err := r.awaitIn(ctx, table, counter, visits*machines)
		return err
	}
}

// announce sets a counter to a moment that every machine will hear of well before it.
func (r *rendezvous) announce(counter string) error {
	return r.add(counter, time.Now().Add(startNotice).UnixMilli())
}

// awaitStart returns the moment that is announced in a counter.
func (r *rendezvous) awaitStart(ctx context.Context, counter string) (time.Time, error) {
	millis, err := r.await(ctx, counter, 1)
	if err != nil {
		return time.Time{}, err
	}
	wait := time.Until(time.UnixMilli(millis))
	if wait < 0 {
		return time.Time{}, fmt.Errorf("the start was %v ago when this machine learned of it; check its clock", -wait)
	}
	return time.Now().Add(wait), nil
}

func (r *rendezvous) read(ctx context.Context, table string) (map[string]int64, error) {
	var record struct {
		Counters map[string]int64 `json:"fields"`
	}
	err := r.reader.Do(ctx, office.Call{Path: []string{"tables", r.region, table, "records", stepRecord}}, &record)
	return record.Counters, err
}
