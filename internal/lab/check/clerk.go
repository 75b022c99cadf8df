package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/grouplog/grouplog/proto/pb"
)

// clerk is an office program that writes through the JSON interface, one upload at a time, and retries until it has a receipt.
type clerk struct {
	*Workload
	who    identity
	random *rand.Rand
	reader *officeReader       // whose lists are what the clerk has seen
	script func() *clerkUpload // if set, it replaces the random edits

	sequence uint64
	pending  *clerkUpload
}

type clerkUpload struct {
	uploadID
	content
	key    string
	body   map[string]any
	single *singleWrite // if set, it is sent in place of the body
}

// seal makes the next upload. Odd ones have an idempotency key, and even ones a number.
func (c *clerk) seal(region string, atomic bool, edits ...*pb.Edit) *clerkUpload {
	c.sequence++
	var encoded []jsonEdit
	for _, edit := range edits {
		edit.SeenPlace = nil // JSON has no way to say it
		encoded = append(encoded, jsonEditOf(edit, c.reader.copyOf(table{region, edit.Type}).find(edit.Id)))
	}
	u := &clerkUpload{uploadID: uploadID{stream: stream{device: c.who.device, region: region}, sequence: c.sequence}}
	u.edits, u.author = edits, c.who.user
	u.body = map[string]any{"region": region, "edits": encoded}
	if c.sequence%2 == 1 {
		u.key = fmt.Sprint("key-", c.sequence)
	} else {
		u.body["sequence"] = c.sequence
	}
	if atomic {
		u.body["atomic"], u.calls = true, []*pb.Call{{Edits: uint32(len(edits))}}
	}
	return u
}

func (c *clerk) edit() *clerkUpload {
	if c.script != nil {
		return c.script()
	}
	region := c.who.regions[c.random.IntN(len(c.who.regions))]
	if c.random.IntN(10) == 0 {
		return c.seal(region, false, moveEdit(c.random, c.who.regions, region, anyParcel(c.random)))
	}
	var edits []*pb.Edit
	for i := range 1 + c.random.IntN(4) {
		tag := fmt.Sprintf("%s.%d.%d", c.who.device[len(c.prefix):], c.sequence+1, i)
		edit := randomEdit(c.random, c.reader.copyOf(table{region, types[c.random.IntN(len(types))]}), hotName(c.random), tag)
		if c.random.IntN(3) == 0 { // the parcel may be here, elsewhere or on its way
			edit = parcelEdit(parcelName(c.random.IntN(parcels)), tag)
			if region == c.who.regions[0] && c.random.IntN(8) == 0 { // all began here, so a put must find it or be told where it is
				edit = parcelPut(edit.Id)
			}
		}
		edits = append(edits, edit)
	}
	return c.seal(region, c.random.IntN(2) == 0, edits...)
}

func (c *clerk) submit(ctx context.Context, address string, u *clerkUpload) error {
	sent := c.history.sending(u.uploadID, new(pb.Upload), u.content)
	send := c.sendUpload
	if u.single != nil {
		send = c.sendSingle
	}
	receipt, err := send(ctx, address, u)
	if err == nil {
		c.history.count("office receipts", 1)
		c.history.answered(sent, receipt.proto())
	}
	return err
}

func (c *clerk) sendUpload(ctx context.Context, address string, u *clerkUpload) (receipt jsonReceipt, err error) {
	err = c.office(ctx, address, officeCall{who: c.who, method: http.MethodPost, path: "uploads", key: u.key, in: u.body, out: &receipt})
	return receipt, err
}

// reuse sends other content under an acknowledged upload's key or number.
func (c *clerk) reuse(ctx context.Context, u *clerkUpload) {
	body := map[string]any{"region": u.region, "edits": []jsonEdit{}}
	if u.key == "" {
		body["sequence"] = u.sequence
	}
	call := officeCall{who: c.who, method: http.MethodPost, path: "uploads", key: u.key, in: body, final: "sequence_reused"}
	if c.office(ctx, c.anyAddress(c.random), call) == nil {
		c.Violate(Once, "%v was acknowledged, and so was other content in its name", u.uploadID)
	}
}

func (c *clerk) work(ctx context.Context) {
	var strays sync.WaitGroup
	defer strays.Wait()
	for sleep(ctx, between(c.random, 0, 2*c.Pause)) {
		if c.pending == nil {
			c.reader.read(ctx)
			c.pending = c.edit()
		}
		u, timeout := c.pending, time.Hour
		switch roll := c.random.IntN(10); {
		case roll < 2: // a duplicate races the request, or turns up late
			address, delay := c.anyAddress(c.random), time.Duration(roll)*between(c.random, 0, 3*time.Second)
			strays.Go(func() {
				if sleep(ctx, delay) {
					_ = c.submit(ctx, address, u) // the history has what came of it
				}
			})
		case roll < 4: // the connection breaks, perhaps after the commit
			timeout = between(c.random, 0, 10*time.Millisecond)
		}
		attempt, cancel := context.WithTimeout(ctx, timeout)
		if c.submit(attempt, c.anyAddress(c.random), u) == nil {
			c.pending = nil
			if c.random.IntN(10) == 0 {
				c.reuse(ctx, u)
			}
		}
		cancel()
	}
}

func (c *clerk) finish(ctx context.Context) error {
	if c.pending == nil {
		return nil
	}
	err := retry(ctx, func() error { return c.submit(ctx, c.anyAddress(c.random), c.pending) })
	if err == nil {
		c.pending = nil
	}
	return failed(c.who.device, err)
}

func (c *clerk) verify(m model, _ []*upload) { c.reader.verify(m) }
