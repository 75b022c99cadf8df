package check

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/grouplog/grouplog/proto/pb"
)

// singleWrite is an upload's one edit, as a request to its record's own path.
type singleWrite struct {
	method, path string
	header       http.Header
	body         any
}

// singleRefusals are the codes with which such a request says that its edit had no effect.
const singleRefusals = "not_found precondition_failed id_taken"

// sealSingle makes the next upload of a put, a patch, a delete or a move, to be sent to its record's path.
func (c *clerk) sealSingle(region string, edit *pb.Edit) *clerkUpload {
	u := c.seal(region, edit.Op == pb.Edit_PUT, edit)
	u.key = fmt.Sprint("key-", c.sequence)
	delete(u.body, "sequence")
	e := u.body["edits"].([]jsonEdit)[0]
	single := &singleWrite{method: strings.ToUpper(e.Op), path: fmt.Sprint("tables/", table{region, edit.Type}, "/records/", edit.Id), body: e.jsonChange}
	switch {
	case edit.Op == pb.Edit_MOVE:
		single.method, single.path = http.MethodPost, single.path+"/move"
		single.body = struct {
			To    string  `json:"to"`
			Place *string `json:"place,omitempty"`
		}{edit.MovedTo, edit.Place}
	case edit.RequireHash != nil:
		single.header = http.Header{"If-Match": {e.RequireHash}}
		if *edit.RequireHash == 0 {
			single.header = http.Header{"If-None-Match": {"*"}}
		}
		e.RequireHash = ""
		single.body = e.jsonChange
	}
	u.single = single
	return u
}

// sendSingle sends a write to its record's path. A refusal has no position, so the same edit then goes as an upload under
// the same key, which gets the first receipt. The answer must agree with that, and the model judges the receipt.
func (c *clerk) sendSingle(ctx context.Context, address string, u *clerkUpload) (receipt jsonReceipt, err error) {
	err = c.office(ctx, address, officeCall{
		who: c.who, method: u.single.method, path: u.single.path, header: u.single.header, key: u.key, in: u.single.body, out: &receipt, final: singleRefusals,
	})
	told := finalCode(err)
	if told != "" {
		receipt, err = c.sendUpload(ctx, address, u)
	}
	if err != nil {
		return receipt, err
	}
	c.Count("single-record writes")
	if want := receipt.refusal(); told != want {
		c.Violate(NothingVanishes, "%s %s by %s was refused as %q, and its receipt says %q", u.single.method, u.single.path, c.who.device, told, want)
	}
	return receipt, nil
}

// refusal returns the code that says why a receipt's only edit had no effect, if it had none.
func (r jsonReceipt) refusal() string {
	for _, o := range r.Outcomes {
		if o.Rejection != nil {
			return o.Rejection.Code
		} else if o.Conflict.Code == "deleted" || o.Conflict.Code == "moved" {
			return "not_found"
		}
	}
	return ""
}

// singleEdit scripts a clerk that writes one record at a time, where other writers are busy too.
func (c *clerk) singleEdit() *clerkUpload {
	region := c.who.regions[c.random.IntN(len(c.who.regions))]
	if c.random.IntN(10) == 0 {
		return c.sealSingle(region, moveEdit(c.random, c.who.regions, region, anyParcel(c.random)))
	}
	seen, tag := c.reader.copyOf(table{region, types[c.random.IntN(len(types))]}), fmt.Sprint(c.who.device[len(c.prefix):], ".", c.sequence+1)
	for {
		edit := randomEdit(c.random, seen, hotName(c.random), tag)
		if edit.Op == pb.Edit_ADD || edit.Op == pb.Edit_APPEND {
			continue // only an upload can hold those
		}
		if c.random.IntN(3) == 0 {
			edit.RequireHash = new(seen.find(edit.Id).hash)
		}
		return c.sealSingle(region, edit)
	}
}
