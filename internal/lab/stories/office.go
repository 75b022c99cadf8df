package stories

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/server/regroup"
)

// ask makes a request of the office's.
func (p *player) ask(method, path string, in, out any) error {
	var body []byte
	if in != nil {
		body, _ = json.Marshal(in) // maps of texts and numbers
	}
	response, answer, err := p.stage.request(method, "/v1/"+path, http.Header{"Authorization": {"Bearer " + p.stage.tokens["office"]}}, body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: %s: %s", method, path, response.Status, answer)
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(answer, out)
}

// officeContent is fields and a place in the JSON interface.
type officeContent struct {
	Place  *string                    `json:"place"`
	Fields map[string]json.RawMessage `json:"fields"`
	Absent []string                   `json:"absent"`
}

func (c officeContent) values() (v values, err error) {
	fields := client.Fields{}
	for name, value := range c.Fields {
		fields[name] = value
	}
	for _, name := range c.Absent {
		fields[name] = client.Absent
	}
	return valuesOf(fields, c.Place)
}

func (p *player) readServer() (records table, err error) {
	for r, name := range p.regions {
		var page struct {
			Records []struct {
				ID string
				officeContent
			}
		}
		if err := p.ask(http.MethodGet, "tables/"+name+"/"+recordType+"/records", nil, &page); err != nil {
			return records, err
		}
		for _, record := range page.Records {
			if i := idOf(record.ID); i >= 0 {
				records[i][r], err = record.values()
			}
			if err != nil {
				return records, err
			}
		}
	}
	return records, nil
}

// officeEdits makes an edit of the office's, unless it could not apply.
func (p *player) officeEdits(o order) error {
	v := p.model.worlds[0].now[o.id]
	if o.region == anywhere {
		o.region = max(0, region(slices.IndexFunc(v.cells[:], func(c cell) bool { return c.content.exists() })))
	}
	e := o.edit(v.cells[o.region].content)
	possible := e != nil && (e.seen.exists() || e.op == client.OpPut) && e.alone(e.seen)[bad] == ""
	for _, w := range p.model.worlds {
		v := w.now[o.id]
		possible = possible && v.leadsTo(o.region) == o.region && (e.op != client.OpMove || refusesMove(v, o.region, o.to) == "")
	}
	if !possible {
		p.skip()
		return nil
	}
	p.note("%v", e)
	p.count("office " + string(e.op))
	if p.next >= 0 {
		p.officeEdited |= one(int(e.id))
	}
	p.model.edit(e, identity(maxCalls+1+p.next))
	return p.upload(o.region, p.officeEdit(e))
}

func (p *player) officeEdit(e *edit) map[string]any {
	made := p.clientEdit(e)
	edit := map[string]any{"op": e.op, "type": recordType, "id": made.ID}
	var absent []string
	for name, value := range made.Fields {
		if value == any(client.Absent) {
			absent = append(absent, name)
			delete(made.Fields, name)
		}
	}
	if made.Fields != nil {
		edit["fields"] = made.Fields
	}
	if absent != nil {
		edit["absent"] = absent
	}
	if made.Place != nil {
		edit["place"] = made.Place
	}
	if made.To != "" {
		edit["moved_to"] = made.To
	}
	return edit
}

func (p *player) upload(r region, edits ...map[string]any) error {
	var receipt struct{ Outcomes []json.RawMessage }
	if err := p.ask(http.MethodPost, "uploads", map[string]any{"region": p.regions[r], "edits": edits}, &receipt); err != nil {
		return err
	}
	if len(receipt.Outcomes) > 0 {
		return failf("office-refused", "the office's edit should apply, and has the outcome %s", receipt.Outcomes)
	}
	return nil
}

// split gives each place of a region a group of its own. A boundary needs records on both sides, which are otherwise ignored.
func (p *player) split(r region) error {
	var fillers []map[string]any
	for _, at := range strings.Split(placeNames, "") {
		fillers = append(fillers, map[string]any{"op": "put", "type": recordType, "id": "filler-" + at, "place": at, "fields": client.Fields{}})
	}
	if err := p.upload(r, fillers...); err != nil {
		return err
	}
	groups := regroup.Client{Admin: p.stage.operator}
	for range len(placeNames) - 1 {
		listing, err := groups.List(context.Background(), regroup.ListRequest{Scope: regroup.Scope{Region: p.regions[r], Type: recordType}})
		if err != nil || len(listing.Groups) >= len(placeNames) {
			return err
		}
		at := "q" // of one group, or of two, the one that holds the middle place has several
		if _, err := groups.Split(context.Background(), p.regrouping(r, at, len(listing.Groups))); err != nil {
			return err
		}
		p.count("splits")
	}
	return nil
}

// merge joins the group of a place to a neighbour, if it has one.
func (p *player) merge(r region, at string) {
	if _, err := (regroup.Client{Admin: p.stage.operator}).Merge(context.Background(), p.regrouping(r, at, 0)); err == nil {
		p.count("merges")
	}
}

func (p *player) regrouping(r region, at string, n int) regroup.Order {
	return regroup.Order{Target: regroup.Target{Region: p.regions[r], Type: recordType, Place: at}, Request: fmt.Sprint(p.next, "-", n)}
}
