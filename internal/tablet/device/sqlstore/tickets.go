package sqlstore

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"
)

// A Ticket names a write whose caller may miss the answer and ask later, as a browser's tab does. It is stored in the write's
// own transaction. The zero value stores nothing.
type Ticket struct {
	Caller string `json:"caller"`
	Number int64  `json:"number"` // a caller counts its writes
	Oldest int64  `json:"oldest"` // it will ask after none before this one
	Result string `json:"-"`      // as JSON, if the write has one
}

// ticketLife is how long a caller's tickets are kept after its last write. sdk/typescript/src/browser/tickets.ts relies on it.
const ticketLife = 31 * 24 * time.Hour

const ticketsSetting = "tickets of "

// tickets are those of one caller's writes that have taken effect.
type tickets struct {
	Spans  [][2]int64                // of numbers, with both ends
	Values map[int64]json.RawMessage `json:",omitempty"`
	TimeMs int64
}

func (t *tx) keepTicket(ticket Ticket) {
	if ticket.Caller == "" {
		return
	}
	kept := tickets{Values: map[int64]json.RawMessage{}}
	t.setting(ticketsSetting+ticket.Caller, &kept)
	if kept.TimeMs == 0 {
		t.exec("DELETE FROM settings WHERE name GLOB ? AND value ->> 'TimeMs' < ?", ticketsSetting+"*", time.Now().Add(-ticketLife).UnixMilli())
	}
	kept.Spans = slices.DeleteFunc(kept.Spans, func(span [2]int64) bool { return span[1] < ticket.Oldest })
	for number := range kept.Values {
		if number < ticket.Oldest {
			delete(kept.Values, number)
		}
	}
	if last := len(kept.Spans) - 1; last >= 0 && kept.Spans[last][1] == ticket.Number-1 {
		kept.Spans[last][1]++
	} else {
		kept.Spans = append(kept.Spans, [2]int64{ticket.Number, ticket.Number})
	}
	if ticket.Result != "" {
		kept.Values[ticket.Number] = json.RawMessage(ticket.Result)
	}
	kept.TimeMs = time.Now().UnixMilli()
	t.saveSetting(ticketsSetting+ticket.Caller, kept)
}

// ForgetResults drops the attachments that tickets still have once the edits that named them are gone, as deleted values must be.
func (s *Store) ForgetResults() error {
	const withResults = "SELECT name, value FROM settings WHERE name GLOB '" + ticketsSetting + `*' AND instr(value, '"$file"')`
	var old []json.RawMessage
	err := s.read(func(t *tx) {
		for r := range t.rows(withResults) {
			var kept tickets
			r.json(1, &kept)
			old = slices.AppendSeq(old, maps.Values(kept.Values))
		}
	})
	if len(old) == 0 || err != nil {
		return err
	}
	uses, err := s.FileUses()
	old = slices.DeleteFunc(old, func(value json.RawMessage) bool {
		return slices.ContainsFunc(uses, func(use FileUse) bool { return bytes.Contains(value, []byte(use.Hash)) })
	})
	if len(old) == 0 || err != nil {
		return err
	}
	defer s.forgetDeleted()
	return s.write(lazy, func(t *tx) {
		for _, value := range old {
			t.exec("UPDATE settings SET value = replace(value, ?, ?) WHERE name GLOB ?", string(value), forgotten, ticketsSetting+"*")
		}
	})
}

const forgotten = "null"

// Outcome reports whether a write has taken effect, and returns its result.
func (s *Store) Outcome(ticket Ticket) (done bool, value json.RawMessage, err error) {
	var kept tickets
	err = s.read(func(t *tx) { t.setting(ticketsSetting+ticket.Caller, &kept) })
	done = slices.ContainsFunc(kept.Spans, func(span [2]int64) bool { return span[0] <= ticket.Number && ticket.Number <= span[1] })
	if string(kept.Values[ticket.Number]) == forgotten {
		return done, nil, errors.New("the file was attached, but the store no longer has that edit")
	}
	return done, kept.Values[ticket.Number], err
}
