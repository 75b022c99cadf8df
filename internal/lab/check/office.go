package check

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/grouplog/grouplog/proto/pb"
)

// officeCall is one request to the JSON interface.
type officeCall struct {
	who          identity
	method, path string
	key          string // for idempotency
	header       http.Header
	in, out      any
	final        string // the codes of refusals that the caller can explain, with spaces between
}

// office makes a call at one node. Any other refusal than a transient one, or the call's final one, is a violation.
func (w *Workload) office(ctx context.Context, address string, call officeCall) error {
	ctx, cancel := context.WithTimeout(ctx, 2*silence)
	defer cancel()
	var body bytes.Buffer
	if call.in != nil {
		encoder := json.NewEncoder(&body)
		encoder.SetEscapeHTML(false) // the server stores a value's text as it is sent
		if err := encoder.Encode(call.in); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, call.method, "https://"+address+"/v1/"+call.path, &body)
	if err != nil {
		return err
	}
	maps.Copy(request.Header, call.header)
	request.Header.Set("Authorization", "Bearer "+call.who.token)
	if call.key != "" {
		request.Header.Set("Idempotency-Key", call.key)
	}
	response, err := w.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return w.history.refusal(address, call.who, response.StatusCode, text, call.final)
	}
	if call.out != nil {
		err = json.Unmarshal(text, call.out)
		if err != nil {
			w.Violate(Whole, "%s answered %s %s with JSON that makes no sense: %v", address, call.method, call.path, err)
		}
	}
	return err
}

// finalCode returns the code of a refusal that no retry would change, or else "".
func finalCode(err error) string {
	if refused, ok := errors.AsType[*refusal](err); ok && !retryable(refused.Code) {
		return refused.Code
	}
	return ""
}

// jsonContent is the JSON interface's form of some fields.
type jsonContent struct {
	Fields   map[string]json.RawMessage `json:"fields,omitempty"`
	Bytes    map[string][]byte          `json:"bytes,omitempty"`
	Absent   []string                   `json:"absent,omitempty"`
	Appended map[string]json.RawMessage `json:"appended,omitempty"`
}

func contentOf(fields ...*pb.Field) jsonContent {
	c := jsonContent{Fields: map[string]json.RawMessage{}, Bytes: map[string][]byte{}}
	for _, f := range fields {
		if f.Kind == pb.Field_BYTES {
			c.Bytes[f.Name] = f.Value
		} else {
			c.Fields[f.Name] = f.Value
		}
	}
	return c
}

func (c jsonContent) values() map[string]value {
	values := map[string]value{}
	for name, text := range c.Fields {
		values[name] = value{pb.Field_JSON, string(text)}
	}
	for name, raw := range c.Bytes {
		values[name] = value{pb.Field_BYTES, string(raw)}
	}
	for name, list := range c.Appended {
		values[name] = value{pb.Field_APPENDED, string(list)}
	}
	for _, name := range c.Absent {
		values[name] = value{kind: pb.Field_ABSENT}
	}
	return values
}

type jsonHash uint64

func (h *jsonHash) UnmarshalText(text []byte) error {
	number, err := strconv.ParseUint(string(text), 16, 64)
	*h = jsonHash(number)
	return err
}

type jsonRecord struct {
	jsonContent
	ID, Place string
	Hash      jsonHash
}

func (r jsonRecord) row() row { return newRow(keyOf(r.Place, r.ID), r.values()) }

// jsonUpdate is an edit's effect, in a group's log or in the feed.
type jsonUpdate struct {
	jsonRecord
	Op string
}

func (u jsonUpdate) apply(old row) row {
	switch u.Op {
	case "put":
		return u.row()
	case "patch":
		return old.with(old.key, u.values())
	}
	return row{}
}

type jsonEdit struct {
	jsonChange
	Op   string `json:"op"`
	Type string `json:"type"`
	ID   string `json:"id"`
}

// jsonChange is an edit without its record's name.
type jsonChange struct {
	jsonContent
	Place       *string      `json:"place,omitempty"`
	MovedTo     string       `json:"moved_to,omitempty"`
	Seen        *jsonContent `json:"seen,omitempty"`
	Require     *jsonContent `json:"require,omitempty"`
	RequireHash string       `json:"require_hash,omitempty"`
}

// jsonEditOf needs the record that the writer saw, since JSON names values where the protocol has fingerprints.
func jsonEditOf(edit *pb.Edit, seen row) jsonEdit {
	e := jsonEdit{jsonChange{jsonContent: contentOf(edit.Fields...), Place: edit.Place, MovedTo: edit.MovedTo}, strings.ToLower(edit.Op.String()), edit.Type, edit.Id}
	if edit.RequireHash != nil {
		e.RequireHash = strconv.FormatUint(*edit.RequireHash, 16)
	}
	if edit.Require != nil {
		e.Require = new(contentOf(edit.Require...))
	}
	for _, f := range edit.Fields {
		if f.Seen != nil {
			e.Seen = new(contentOf(jsonField(f.Name, seen.fields[f.Name].text)))
		}
	}
	return e
}

type jsonReceipt struct {
	Position       uint64
	TargetPosition uint64 `json:"target_position"`
	Changed        uint32
	Outcomes       []struct {
		Edit      uint32
		Rejection *struct{ Code string }
		Conflict  struct {
			ID, Code  string
			LostPlace *string `json:"lost_place"`
			Lost      jsonContent
			MovedTo   string `json:"moved_to"`
		}
	}
}

func (r jsonReceipt) proto() *pb.Receipt {
	receipt := &pb.Receipt{Position: r.Position, TargetPosition: r.TargetPosition, Changed: r.Changed}
	for _, o := range r.Outcomes {
		outcome := &pb.Outcome{Edit: o.Edit}
		if o.Rejection != nil {
			outcome.Rejection = &pb.Error{Code: o.Rejection.Code}
		} else {
			outcome.Conflict = &pb.Conflict{Id: o.Conflict.ID, Code: o.Conflict.Code, LostPlace: o.Conflict.LostPlace, MovedTo: o.Conflict.MovedTo}
			lost := o.Conflict.Lost.values()
			for _, name := range slices.Sorted(maps.Keys(lost)) {
				outcome.Conflict.Lost = append(outcome.Conflict.Lost, jsonField(name, lost[name].text))
			}
		}
		receipt.Outcomes = append(receipt.Outcomes, outcome)
	}
	return receipt
}
