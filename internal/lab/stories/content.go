package stories

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// A story has three regions and three ids, of one type.
const (
	regions    = 3
	ids        = 3
	recordType = "order"
)

// region and id count from 0, and are written A, B, C and x, y, z.
type (
	region int
	id     int
)

// anywhere is a region that a script leaves open.
const anywhere region = -1

func (r region) String() string { return string(rune('A' + r)) }
func (i id) String() string     { return string(rune('x' + i)) }

type ref struct {
	region region
	id     id
}

func (r ref) String() string {
	if r.region == anywhere {
		return r.id.String()
	}
	return r.region.String() + "/" + r.id.String()
}

// slot is a record's place or one of its fields.
type slot int

const (
	place      slot = iota
	fieldA          // text
	fieldB          // text
	serverWins      // text, for which the operator's policy keeps the server's value
	number
	list
	bad    // a rule refuses any record that has it
	pinned // a rule refuses to move a record that has it
	slots
)

var slotNames = [slots]string{"@", "a", "b", "s", "n", "log", "bad", "pin"}

// values hold a text for each slot, a list's items joined by commas. The empty text is no value.
type values [slots]string

// removed is the value that removes a field.
const removed = "-"

func (v values) String() string {
	var words []string
	for s, value := range v.each() {
		switch {
		case s == place:
			words = append(words, "@"+value)
		case value == removed:
			words = append(words, "-"+slotNames[s])
		default:
			words = append(words, slotNames[s]+"="+value)
		}
	}
	return strings.Join(words, " ")
}

// each yields the slots that have a value.
func (v *values) each() iter.Seq2[slot, string] {
	return func(yield func(slot, string) bool) {
		for s, value := range v {
			if value != "" && !yield(slot(s), value) {
				return
			}
		}
	}
}

func (v *values) slots() (filled set) {
	for s := range v.each() {
		filled |= one(int(s))
	}
	return filled
}

// content is a record. Every record has a place, so the zero value is no record.
type content = values

func (v values) exists() bool { return v[place] != "" }

// show is String for a record.
func (v values) show() string {
	if !v.exists() {
		return "nothing"
	}
	return "{" + v.String() + "}"
}

// stored returns what a field holds once it has been set to a value.
func stored(value string) string {
	if value == removed {
		return ""
	}
	return value
}

// grown returns a number or a list after an add or an append.
func grown(s slot, old, more string) string {
	if s == number {
		a, _ := strconv.Atoi(old) // a missing field counts as 0
		b, _ := strconv.Atoi(more)
		return strconv.Itoa(a + b)
	}
	return strings.TrimPrefix(old+","+more, ",")
}

// shrunk undoes grown.
func shrunk(s slot, value, less string, wasMissing bool) string {
	if s == list {
		return strings.Join(slices.DeleteFunc(strings.Split(value, ","), func(item string) bool { return item == less }), ",")
	}
	if wasMissing && value == less {
		return ""
	}
	return grown(s, value, "-"+less)
}

// encode returns a field's value as an app would give it.
func encode(s slot, value string, item bool) any {
	switch {
	case s == number:
		return json.Number(value)
	case s == list && !item:
		return strings.Split(value, ",")
	case strings.HasPrefix(value, large):
		return value + padding()
	}
	return value
}

// decode reads a field's JSON. It can do without a parser, since a story's texts are letters and digits.
func (v *values) decode(name string, value []byte) error {
	s := slices.Index(slotNames[:], name)
	if s <= 0 {
		return fmt.Errorf("no story has the field %q", name)
	}
	v[s] = strings.Replace(punctuation.Replace(string(value)), padding(), "", 1)
	return nil
}

// A text that begins with large is padded, so that its call is one of those that resume at the byte.
const large = "large"

var padding = sync.OnceValue(func() string {
	noise := make([]byte, 70_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // it never fails
	return hex.EncodeToString(noise)
})

var punctuation = strings.NewReplacer(`"`, "", "[", "", "]", "")

// set holds numbers below 64: of calls, or of versions.
type set uint64

func one(n int) set          { return 1 << n }
func (s set) has(n int) bool { return s&one(n) != 0 }

// each yields the members in rising order.
func (s set) each() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := s; rest != 0 && yield(bits.TrailingZeros64(uint64(rest))); rest &= rest - 1 {
		}
	}
}

func addNew[T comparable](to []T, item T) []T {
	if slices.Contains(to, item) {
		return to
	}
	return append(to, item)
}
