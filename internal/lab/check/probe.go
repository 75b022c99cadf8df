package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/proto/pb"
)

const (
	// silence is how long a probe waits for a frame. Servers send a heartbeat every second while it waits,
	// and every 15 seconds in a live reply that is up to date.
	silence     = 2500 * time.Millisecond
	liveSilence = 20 * time.Second
	// maxQueue stops a probe from editing during a long outage.
	maxQueue = 12
)

var errIncomplete = errors.New("the reply left an upload or a table unanswered")

// HandOvers counts the live replies that were referred to another node, and were answered there from where they had got to.
const HandOvers = "live replies handed over"

// referred ends a reply at the end of the round that has named another node, or at the refusal that follows the name.
type referred struct {
	address string
	counted string // in the report, once that node has answered
}

func (r referred) Error() string { return "referred to " + r.address }

// probe is a device that speaks the protocol itself, so it sees every version.
type probe struct {
	*Workload
	identity
	random *rand.Rand
	copies []*tableCopy

	referredTo referred // until a round from there is complete
	epoch      uint64
	writer     uint64
	sequence   uint64
	last       map[string]*pb.Upload_Predecessor // by region
	stored     map[string]uint64                 // by region, the receipts that it has
	queue      []*pb.Upload
	downloaded int           // bytes of snapshots and logs
	digest     atomic.Uint64 // of all its copies, as of the last End
}

func (w *Workload) newProbe(who identity, random *rand.Rand) *probe {
	p := &probe{Workload: w, identity: who, random: random, writer: random.Uint64(), last: map[string]*pb.Upload_Predecessor{}, stored: map[string]uint64{}}
	for _, region := range who.regions {
		for _, typ := range types {
			p.follow(table{region, typ})
		}
	}
	return p
}

func (p *probe) follow(name table) {
	t := &tableCopy{table: name, history: p.history, device: p.device}
	t.forget()
	p.copies = append(p.copies, t)
}

// enqueue seals an upload.
func (p *probe) enqueue(region string, edits []*pb.Edit, calls ...*pb.Call) {
	content, _ := proto.Marshal(&pb.EditList{Nonce: p.random.Uint64(), Edits: edits, Calls: calls}) // all its text is UTF-8
	p.sequence++
	after := p.last[region]
	if after == nil {
		after = new(pb.Upload_Predecessor)
	}
	p.queue = append(p.queue, &pb.Upload{Region: region, Types: typesOf(edits), Writer: p.writer, Sequence: p.sequence, After: after, Content: content})
	p.last[region] = &pb.Upload_Predecessor{Sequence: p.sequence, Sum: xxhash.Sum64(content)}
}

func typesOf(edits []*pb.Edit) (named []string) {
	for _, edit := range edits {
		if !slices.Contains(named, edit.Type) {
			named = append(named, edit.Type)
		}
	}
	return named
}

// edit queues an upload that spans groups, and often both of a region's tables. It may be divided into calls.
func (p *probe) edit() {
	first := p.random.IntN(len(p.regions)) * len(types)
	inCalls := p.makesCalls
	var edits []*pb.Edit
	var calls []*pb.Call
	for i := range 1 + p.random.IntN(6) {
		t, id := p.copies[first+p.random.IntN(len(types))], hotName(p.random)
		if i > 0 && p.random.IntN(4) == 0 { // it may depend on an earlier one
			earlier := edits[p.random.IntN(i)]
			t, id = p.copies[first+slices.Index(types, earlier.Type)], cmp.Or(unlessAnchor(earlier.Id), id)
		}
		tag := fmt.Sprintf("%s.%d.%d", p.device[len(p.prefix):], p.sequence+1, i)
		edit := randomEdit(p.random, t, id, tag)
		edits = append(edits, edit)
		if !inCalls {
			continue
		}
		guardEdit(p.random, edit, t.find(edit.Id))
		if i == 0 || p.random.IntN(2) == 0 {
			calls = append(calls, &pb.Call{TimeMs: 1 + p.random.Int64N(1e12)})
		}
		calls[len(calls)-1].Edits++
	}
	p.enqueue(p.copies[first].region, edits, calls...)
}

func encodeRequest(request *pb.SyncRequest, uploads ...*pb.Upload) []byte {
	body := appendFrame(nil, kindRequest, request)
	for _, u := range uploads {
		body = appendFrame(body, kindUpload, u)
	}
	return body
}

func (p *probe) request() *pb.SyncRequest {
	request := &pb.SyncRequest{Epoch: p.epoch}
	for _, t := range p.copies {
		request.Tables = append(request.Tables, t.request())
	}
	for i := 0; i < len(request.Tables) && p.sequence%3 == 1; i++ {
		request.Tables[i].Writers = []uint64{p.writer}
	}
	announces := p.sequence%2 == 0 // naming the uploads' regions is optional
	for _, u := range p.queue {
		u.StoredThrough = p.stored[u.Region]
		if announces && !slices.Contains(request.UploadsTo, u.Region) {
			request.UploadsTo = append(request.UploadsTo, u.Region)
		}
	}
	return request
}

// sync sends the queue and brings the copies up to date. Each frame is offered to keepReading first.
func (p *probe) sync(ctx context.Context, address string, request *pb.SyncRequest, keepReading func() bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := silence
	watchdog := time.AfterFunc(timeout, cancel)
	defer watchdog.Stop()
	sent := slices.Clone(p.queue)
	c, err := p.send(ctx, p.identity, address, encodeRequest(request, sent...))
	if err != nil {
		return err
	}
	defer c.close()
	var open *tableCopy
	var elsewhere referred
	for owed := len(p.copies); ; watchdog.Reset(timeout) {
		f, err := c.next()
		if err != nil {
			return err
		}
		if keepReading != nil && !keepReading() {
			return errIncomplete
		}
		switch m := f.message.(type) {
		case *pb.Hello:
			p.epoch = m.Epoch
		case *pb.Receipt:
			if u := sent[m.Upload]; m.Error == nil {
				p.acknowledged(u)
			}
		case *pb.TableStart:
			if int(m.Table) < len(p.copies) {
				open = p.copies[m.Table]
			}
		case *pb.Referral:
			if open != nil {
				p.history.violate(Whole, "%s referred %s in the middle of %v", address, p.device, open.table)
			}
			elsewhere = referred{m.Addresses[0], HandOvers}
		case *pb.Error:
			if elsewhere.address != "" && m.Code == "overloaded" {
				return referred{elsewhere.address, SentOn}
			}
			return errors.New(m.Code)
		}
		if open != nil {
			p.downloaded += len(f.snapshot) + len(f.log)
			if bad := open.receive(f); bad != nil {
				p.history.violate(bad.promise, "%s sent %s %v at position %d: %v", address, p.device, open.table, open.position, bad)
				open.forget()
				return bad
			}
		}
		if end, ok := f.message.(*pb.TableEnd); ok {
			if open != nil && end.Error == nil {
				owed--
			}
			open = nil
		}
		if f.kind != kindEnd {
			continue
		}
		if owed > 0 || len(p.queue) > 0 {
			return errIncomplete
		}
		p.completed()
		if address == p.referredTo.address {
			p.history.count(p.referredTo.counted, 1)
			p.referredTo = referred{}
		}
		if !request.Live {
			_, _ = c.frames.Peek(1) // reading to the end keeps the connection
			return nil
		}
		if elsewhere.address != "" {
			return elsewhere
		}
		timeout = liveSilence
	}
}

func (p *probe) acknowledged(u *pb.Upload) {
	p.queue = slices.DeleteFunc(p.queue, func(queued *pb.Upload) bool { return queued == u })
	if !slices.ContainsFunc(p.queue, func(queued *pb.Upload) bool { return queued.Region == u.Region && queued.Sequence < u.Sequence }) {
		p.stored[u.Region] = max(p.stored[u.Region], u.Sequence)
	}
}

func (p *probe) completed() {
	var digest uint64
	for _, t := range p.copies {
		digest += t.digest()
	}
	p.digest.Store(digest)
	p.history.count("syncs completed", 1)
}

// work edits and syncs until ctx ends, on a link that loses, delays and duplicates.
func (p *probe) work(ctx context.Context) {
	var strays sync.WaitGroup
	defer strays.Wait()
	for sleep(ctx, between(p.random, 0, 2*p.Pause)) {
		for range min(p.random.IntN(4), maxQueue-len(p.queue)) {
			p.edit()
		}
		switch t := p.copies[p.random.IntN(len(p.copies))]; p.random.IntN(200) {
		case 0, 1:
			t.forget()
		case 2, 3, 4, 5:
			t.need = randomNeed(p.random)
		case 6:
			sleep(ctx, between(p.random, time.Second, 6*time.Second)) // away, while its groups change and its log is trimmed
		}
		request := p.request()
		var keepReading func() bool
		stray := func(after time.Duration, uploads ...*pb.Upload) {
			body, address := encodeRequest(&pb.SyncRequest{Epoch: p.epoch}, uploads...), p.anyAddress(p.random)
			strays.Go(func() {
				if sleep(ctx, after) {
					_, _ = p.deliver(ctx, p.identity, address, body) // the history has what came of it
				}
			})
		}
		switch roll := p.random.IntN(100); {
		case roll < 8: // a duplicate races the request
			stray(0, p.queue...)
		case roll < 14: // a duplicate turns up late
			stray(between(p.random, 0, 3*time.Second), p.queue...)
		case roll < 18: // the request is held up, and the device gives up on it
			stray(between(p.random, 0, 4*p.Pause), p.queue...)
			continue
		case roll < 21 && len(p.queue) > 1: // the last upload overtakes the others
			stray(0, p.queue[len(p.queue)-1])
		case roll < 24 && len(p.queue) > 0 && p.queue[0].After.Sequence > 0: // a clone uses an acknowledged number
			clone := proto.CloneOf(p.queue[0])
			clone.Sequence, clone.After, clone.StoredThrough = clone.After.Sequence, nil, 0
			stray(0, clone)
		case roll < 34: // the link drops, perhaps with an acknowledgement on it
			frames := p.random.IntN(12)
			keepReading = func() bool { frames--; return frames >= 0 }
		case roll < 37:
			if region := p.allRegions[p.random.IntN(len(p.allRegions))]; !slices.Contains(p.regions, region) {
				request.Tables = append(request.Tables, &pb.TableRequest{Region: region, Type: types[0]})
			}
		}
		// A node that is cut off may send heartbeats for a long time.
		attempt, cancel := context.WithTimeout(ctx, between(p.random, silence/4, 2*silence))
		err := p.sync(attempt, p.anyAddress(p.random), request, keepReading) // the next round is the retry
		cancel()
		if refused, ok := errors.AsType[*refusal](err); ok && refused.Code == "overloaded" {
			sleep(ctx, time.Duration(refused.RetryAfterMS)*time.Millisecond)
		}
	}
}

// watch follows its tables live until ctx ends. It reconnects only when the reply fails or refers it, so a lost wake-up leaves it behind.
// It begins at the first address, or anywhere if that is empty.
func (p *probe) watch(ctx context.Context, first string) {
	for ; p.referredTo.address != "" || sleep(ctx, retryPause); first = "" {
		request := p.request()
		request.Live = true
		to, _ := errors.AsType[referred](p.sync(ctx, cmp.Or(p.referredTo.address, first, p.anyAddress(p.random)), request, nil)) // it always ends in an error
		p.referredTo = referred{}
		if slices.Contains(p.Addresses(), to.address) { // it may have been given only some of the nodes
			p.referredTo = to
		}
	}
}

// finish syncs until one sync is complete. An empty address means any node.
func (p *probe) finish(ctx context.Context, address string) error {
	return retry(ctx, func() error {
		if address != "" {
			return p.sync(ctx, address, p.request(), nil)
		}
		return p.sync(ctx, p.anyAddress(p.random), p.request(), nil)
	})
}

// deliver sends a request only for its receipts, and reports whether each is final.
func (w *Workload) deliver(ctx context.Context, who identity, address string, body []byte) (final bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 4*silence)
	defer cancel()
	c, err := w.send(ctx, who, address, body)
	if err != nil {
		return false, err
	}
	defer c.close()
	for owed := len(c.uploads); ; {
		f, err := c.next()
		if receipt, ok := f.message.(*pb.Receipt); ok && !retryable(receipt.Error.GetCode()) {
			owed--
		}
		if err != nil {
			return owed == 0, err
		}
	}
}
