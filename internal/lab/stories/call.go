package stories

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/client"
)

// maxCalls bounds a story's calls, so that a world has a fixed size.
const maxCalls = 24

// call is one Apply's edits to one region.
type call struct {
	number  int
	author  string
	made    time.Time
	region  region
	edits   []*edit
	after   set      // the calls in its store, as it was made, that were not known to have failed
	retries set      // the failed calls that it makes again
	since   [ids]int // how many versions each id had at least, as it was made

	restoresHeard int // by its store, as its records were read
}

// edit is an edit as the app has made it, with what its author saw.
type edit struct {
	call *call
	op   client.Op
	ref
	values      values // for a put, all of the record, but for a place that it keeps
	to          region
	require     values
	mustBeNew   bool
	overwriting bool

	stale   *values // what the app gives for a put that it retries, and that the library has to merge into values
	open    set     // the slots of that put for which the manual allows the stale value too
	repeats set     // the failed calls whose edit it makes again, back to the last that was told "repeated"

	failedPut *edit // the put that it makes again, if any
	lost      set   // the slots that a conflict has listed as not applied
	parkedFor set   // the calls that were unsaved in a store as that parked it
	repeated  bool  // it has been told so itself, and not only aborted with another edit that has

	seen  content
	bases []base // the ways in which the tablet may have come to show that

	form      *form   // that it was made from, if that was not read just before
	backdated bool    // its record has come or gone since, so seen and bases are the form's
	arrived   content // if it has come, the record. A put may be listed with its other fields
	unseen    set     // the slots of seen that a download has changed behind the form
	unnamed   bool
	calm      bool // no download or change of needs can have changed its record
}

// unclear reports whether the library may be unable to tell what an edit was made from. It then keeps both values, as a conflict.
func (e *edit) unclear() bool { return e.unnamed && !e.calm }

// base is a record of the copy, and the calls that reads have laid over it.
type base struct {
	content content
	who     identity
	holds   set // the calls that are in the content already
	laid    set
}

func (c *call) String() string {
	var edits []string
	for _, e := range c.edits {
		edits = append(edits, e.String())
	}
	return fmt.Sprintf("call %d (%s)", c.number+1, strings.Join(edits, "; "))
}

func (e *edit) String() string {
	o := order{op: string(e.op), ref: e.ref, values: e.values, to: e.to, mustBeNew: e.mustBeNew, overwriting: e.overwriting}
	for s := range e.require.each() {
		o.require = s
	}
	return o.String()
}

func (c *call) touches(i id) bool {
	return slices.ContainsFunc(c.edits, func(e *edit) bool { return e.id == i })
}

// liesOn reports whether reads have surely shown an earlier call beneath this one.
func (c *call) liesOn(earlier int) bool {
	return slices.ContainsFunc(c.edits, func(e *edit) bool {
		return !slices.ContainsFunc(e.bases, func(b base) bool { return !b.laid.has(earlier) })
	})
}

// recreates reports whether the call would take an id that an earlier one frees.
func (c *call) recreates(earlier *call) bool {
	return slices.ContainsFunc(earlier.edits, func(d *edit) bool {
		return (d.op == client.OpDelete || d.op == client.OpMove && c.edits[0].op == client.OpMove) && slices.ContainsFunc(c.edits, func(e *edit) bool {
			return e.id == d.id && (e.creates() || e.op == client.OpPut && e.overwriting || e.op == client.OpMove && e.to == d.region)
		})
	})
}

func (e *edit) creates() bool { return e.op == client.OpPut && !e.seen.exists() }

// mayCreate reports whether the edit is a put of a record that the copy may have lacked, though reads showed it.
func (e *edit) mayCreate() bool {
	return e.op == client.OpPut && (e.unclear() || e.unseen.has(int(place)) && !e.form.seen.exists() || slices.ContainsFunc(e.bases, func(b base) bool { return !b.content.exists() }))
}

// sharesID reports whether the call has the id of one of an earlier call's edits, of those that counts accepts.
func (c *call) sharesID(earlier *call, counts func(*edit) bool) bool {
	return slices.ContainsFunc(earlier.edits, func(e *edit) bool { return counts(e) && c.touches(e.id) })
}

func (e *edit) grows() bool { return e.op == client.OpAdd || e.op == client.OpAppend }

func (e *edit) growsIn(s slot) bool { return e.grows() && s != place && e.values[s] != "" }

// guards reports whether later calls to the record depend on the edit: it creates, moves or has a condition.
func (e *edit) guards() bool {
	return e.op == client.OpMove || e.creates() || e.mustBeNew || e.require != values{}
}

// sets returns the slots that the edit gives a value, whatever they held.
func (e *edit) sets() (changed set) {
	after := e.alone(e.seen)
	for s := range slots {
		if after[s] != e.seen[s] && (s == place || !e.grows()) || (e.op == client.OpPatch || s == place) && e.values[s] != "" || e.overwriting {
			changed |= one(int(s))
		}
	}
	return changed
}

// meets reports whether a record meets the edit's condition.
func (e *edit) meets(record content) bool {
	for s, value := range e.require.each() {
		if record[s] != stored(value) {
			return false
		}
	}
	return !e.mustBeNew || !record.exists()
}

// alone returns the record after an edit that meets no rival.
func (e *edit) alone(record content) content {
	switch e.op {
	case client.OpDelete:
		return content{}
	case client.OpPut:
		record = content{place: record[place]}
	}
	for s, value := range e.values.each() {
		if e.grows() && s != place {
			value = grown(s, record[s], value)
		}
		record[s] = stored(value)
	}
	return record
}
