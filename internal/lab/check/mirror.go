package check

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/grouplog/grouplog/proto/pb"
)

// ledgerType has one record, whose list is so long that the feed gives only the items that are added to it.
const ledgerType = "ledger"

// WholeMirrors counts the copies of every type that were complete.
const WholeMirrors = "mirrors of every type"

var mirroredTypes = slices.Concat(types, []string{parcelType, crateType, disputeType, ledgerType})

// mirror keeps a copy as docs/office.md says: it takes the cursor "now", lists the records in pages, and applies the feed on top.
// It starts afresh every few seconds, and whenever its cursor has expired.
type mirror struct {
	*clerk
	steps []func(context.Context) error // what is left of building the copy; each is repeated until it succeeds

	only     string // the type that it follows, if not all
	cursor   string
	rows     map[table]map[string]row // by id
	listedAt map[string]uint64        // by region, the highest position of a page
	fedTo    map[string]uint64        // by region, the position of the last change
	views    []tabletView
}

func (m *mirror) types() []string {
	if m.only != "" {
		return []string{m.only}
	}
	return mirroredTypes
}

// startAfresh appends to the ledger between the cursor and the lists, so that both have the item.
func (m *mirror) startAfresh() {
	m.only, m.cursor = "", "now"
	if m.random.IntN(4) == 0 {
		m.only = mirroredTypes[m.random.IntN(len(mirroredTypes))]
	}
	m.rows, m.listedAt, m.fedTo = map[table]map[string]row{}, map[string]uint64{}, map[string]uint64{}
	write := func(op pb.Edit_Op, text string) func(context.Context) error {
		u := m.seal(m.who.regions[0], false, &pb.Edit{Op: op, Type: ledgerType, Id: ledgerType, Fields: []*pb.Field{jsonField(trailField, text)}})
		return func(ctx context.Context) error { return m.submit(ctx, m.pagingAddress(m.random), u) }
	}
	m.steps = []func(context.Context) error{
		write(pb.Edit_PUT, `["`+strings.Repeat("long ", 300)+`"]`),
		func(ctx context.Context) error { _, err := m.follow(ctx); return err },
		write(pb.Edit_APPEND, strconv.Quote(fmt.Sprint(m.who.device, ".", m.sequence))),
	}
	for _, region := range m.who.regions {
		for _, typ := range m.types() {
			m.rows[table{region, typ}] = map[string]row{}
			m.steps = append(m.steps, m.lister(table{region, typ}))
		}
	}
}

// lister returns the step that lists a table. It goes on at the page that failed.
func (m *mirror) lister(t table) func(context.Context) error {
	query := url.Values{"limit": {fmt.Sprint(20 + m.random.IntN(100))}}
	return func(ctx context.Context) error {
		for {
			var page struct {
				Position uint64
				Records  []jsonRecord
				Next     string
			}
			call := officeCall{who: m.who, method: http.MethodGet, path: fmt.Sprint("tables/", t, "/records?", query.Encode()), out: &page}
			if err := m.office(ctx, m.pagingAddress(m.random), call); err != nil {
				return err
			}
			for _, record := range page.Records {
				m.rows[t][record.ID] = m.reader.rowOf(record)
			}
			m.listedAt[t.region] = max(m.listedAt[t.region], page.Position)
			if page.Next == "" {
				return nil
			}
			query.Set("after", page.Next)
		}
	}
}

// follow applies one page of the feed.
func (m *mirror) follow(ctx context.Context) (more bool, _ error) {
	query := url.Values{"cursor": {m.cursor}}
	if m.only != "" {
		query.Set("type", m.only)
	}
	var page feedPage
	call := officeCall{who: m.who, method: http.MethodGet, path: "feed?" + query.Encode(), out: &page, final: "cursor_expired"}
	if err := m.office(ctx, m.pagingAddress(m.random), call); err != nil {
		return false, err
	}
	for _, c := range page.Changes {
		m.fedTo[c.Region] = c.Position
		if rows := m.rows[table{c.Region, c.Type}]; rows != nil {
			rows[c.ID] = c.apply(m.cutLists(rows[c.ID], c))
		}
	}
	m.cursor = page.Cursor
	return page.More, nil
}

// cutLists takes off the items that a change adds, if the row has them already.
func (m *mirror) cutLists(old row, c feedChange) row {
	cut := map[string]value{}
	for name, length := range c.AppendedAt {
		var items []json.RawMessage
		if json.Unmarshal([]byte(old.fields[name].text), &items) != nil || len(items) <= length {
			continue
		}
		m.Count("mirrored lists cut")
		var kept []string
		for _, item := range items[:length] {
			kept = append(kept, string(item))
		}
		cut[name] = value{pb.Field_JSON, "[" + strings.Join(kept, ",") + "]"}
	}
	return old.with(old.key, cut)
}

// catchUp builds what is left of the copy, and follows the feed to its end. It returns the positions that had been acknowledged before its last page.
func (m *mirror) catchUp(ctx context.Context) (acked map[string]uint64, err error) {
	if m.cursor == "" {
		m.startAfresh()
	}
	for ; len(m.steps) > 0; m.steps = m.steps[1:] {
		if err := m.steps[0](ctx); err != nil {
			return nil, err
		}
	}
	for more := true; more && err == nil; {
		m.history.locked(func() { acked = maps.Clone(m.history.acked) })
		more, err = m.follow(ctx)
	}
	if refusedWith(err, "cursor_expired") {
		m.cursor = ""
	}
	return acked, err
}

// noteCopy is called once the feed has no more. Each region must then be as it was at the latest position that the mirror knows of.
func (m *mirror) noteCopy(acked map[string]uint64) {
	if m.only == "" {
		m.Count(WholeMirrors)
	}
	for t, rows := range m.rows {
		view := tabletView{table: t, hashes: map[string]uint64{}, positions: []uint64{max(m.listedAt[t.region], m.fedTo[t.region], acked[t.region])}}
		for _, r := range rows {
			if r.key != "" {
				view.hashes[r.key] = r.hash
			}
		}
		m.views = append(m.views, view)
	}
}

func (m *mirror) work(ctx context.Context) {
	for until := time.Now(); sleep(ctx, between(m.random, 0, 4*m.Pause)); {
		acked, err := m.catchUp(ctx)
		if err == nil && time.Now().After(until) {
			m.noteCopy(acked)
			m.cursor, until = "", time.Now().Add(between(m.random, 0, 4*time.Second))
		}
	}
}

func (m *mirror) finish(ctx context.Context) error {
	return failed(m.who.device, retry(ctx, func() error {
		acked, err := m.catchUp(ctx)
		if err == nil {
			m.noteCopy(acked)
		}
		return err
	}))
}

func (m *mirror) verify(model model, _ []*upload) {
	m.Add("mirrored tables compared", len(m.views))
	for _, view := range m.views {
		t := model.table(view.table)
		for _, key := range view.keys(t) {
			if t.keys[key].at(view.positions[0]) != view.hashes[key] {
				m.Violate(Mirror, "at position %d, the mirror of %v has %q wrong (hash %x)", view.positions[0], view.table, key, view.hashes[key])
				break
			}
		}
	}
}
