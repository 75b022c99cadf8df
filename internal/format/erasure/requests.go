package erasure

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

// Op replaces the operation of a request's edit that an erasure has left with nothing to do. The edit keeps its index.
const Op = "erased"

// object is an edit or a fallback as PostgreSQL's jsonb reads it. Other clients may give it members that request.Edit lacks.
type object map[string]json.RawMessage

func (o object) text(name string) (text string) {
	_ = json.Unmarshal(o[name], &text) // anything else names nothing
	return text
}

// without takes values out of a member that is an object, or blanks them. It also returns how many that has left.
func (o object) without(member string, scope Scope, blanks bool) (left int, found bool) {
	var values object
	_ = json.Unmarshal(o[member], &values) // anything else has no fields
	for name, value := range values {
		if !scope.Takes(name, pb.Field_JSON, value) || blanks && string(value) == blank {
			continue
		}
		values[name], found = []byte(blank), true
		if !blanks {
			delete(values, name)
		}
	}
	if found {
		o[member], _ = json.Marshal(values) // they have just been decoded
	}
	return len(values), found
}

func (o object) erase(scope Scope) bool {
	fields, inFields := o.without("fields", scope, false)
	_, inSeen := o.without("seen", scope, false)
	_, inRequire := o.without("require", scope, true)
	op := o.text("op")
	emptied := inFields && fields == 0 && op != "put" && o["place"] == nil
	if op == "" || op == Op || !scope.Whole && !emptied { // a fallback has no operation
		return inFields || inSeen || inRequire
	}
	maps.DeleteFunc(o, func(name string, _ json.RawMessage) bool {
		return !slices.Contains([]string{"region", "type", "id", "require"}, name)
	})
	o["op"], o["fields"] = []byte(`"`+Op+`"`), []byte("{}")
	return true
}

// RequestList returns a request's edits or fallbacks without the values of the erasures that pass a test, or nil if it has none.
func (s *Set) RequestList(list []byte, counts func(*pb.Erasure) bool) []byte {
	var objects []object
	if !s.NamedBy(list) || json.Unmarshal(list, &objects) != nil {
		return nil
	}
	found := false
	for _, o := range objects {
		scope := s.Where(o.text("type"), o.text("id"), func(e *pb.Erasure) bool { return e.Published && counts(e) })
		found = !scope.Empty() && o.erase(scope) || found
	}
	if !found {
		return nil
	}
	list, _ = json.Marshal(objects) // they have just been decoded
	return list
}

// NamedBy reports whether any of a request's edits is of a record with an erasure.
func (s *Set) NamedBy(edits []byte) bool {
	var names []struct{ Type, ID string }
	_ = json.Unmarshal(edits, &names) // it reads each member that fits
	return slices.ContainsFunc(names, func(n struct{ Type, ID string }) bool {
		return slices.ContainsFunc(s.Of(n.Type, n.ID), (*pb.Erasure).GetPublished)
	})
}

// Message replaces PostgreSQL's in the refusal of such a request.
const Message = "the reason has been erased"

// QuotesValues reports whether a verdict's message may. It does if its code is an SQLSTATE: the connector's own are words.
func QuotesValues(code string) bool {
	return len(code) == len("23505") && code == strings.ToUpper(code)
}

// Every is the test that all erasures pass.
func Every(*pb.Erasure) bool { return true }

// Request is RequestList for the fields of a request's record.
func (s *Set) Request(body record.Body, counts func(*pb.Erasure) bool) (_ record.Body, found bool) {
	var changed record.Body
	for f := range body.Fields() {
		// request.Parse takes a name in any case.
		if name := string(f.Name); strings.EqualFold(name, request.EditsField) || strings.EqualFold(name, request.FallbacksField) {
			if list := s.RequestList(f.Value, counts); list != nil {
				changed = changed.With(record.Field{Name: f.Name, Kind: f.Kind, Value: list})
			}
		}
	}
	if len(changed) == 0 {
		return body, false
	}
	return body.Patched(changed), true
}

// HoldsRequests reports whether a table's records may hold values of the erased ones.
func (s *Set) HoldsRequests(t record.Table) bool {
	return s.Published() && t.Type == request.Type && request.InRegion(t.Region)
}

// Fields returns the body of any record or patch in a table without what the erasures take.
func (s *Set) Fields(t record.Table, id string, body record.Body) (_ record.Body, found bool) {
	if s.HoldsRequests(t) {
		return s.Request(body, Every)
	}
	return s.In(t, id).Body(body)
}

// Update is Fields for an update of a table's log.
func (s *Set) Update(t record.Table, u record.Update) (_ record.Update, found bool) {
	u.Body, found = s.Fields(t, u.ID, u.Body)
	if u.Op == record.Put && u.Key.Place() != "" && s.In(t, u.ID).Whole {
		u.Key, found = record.MakeKey("", u.ID), true
	}
	return u, found
}
