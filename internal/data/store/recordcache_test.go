package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
)

func TestTheRecordCacheReturnsWhatWasLastSetOrNothing(t *testing.T) {
	const limit = 2 << 20
	c, random, set := newRecordCache(limit), rand.New(rand.NewPCG(1, 2)), map[recordKey]recordAt{}
	hits := 0
	for version := record.Version(1); version < 100_000; version++ {
		at := recordKey{logKey{random.Uint64N(2), record.GroupID(random.IntN(2))}, fmt.Sprint(random.IntN(1000))}
		key, want := record.MakeKey(fmt.Sprint("place", random.IntN(2)), at.id), set[at]
		got, _ := c.getSmall(nil, at, key, want.version, want.version)
		if got.Exists() {
			hits++
			if got.Key != want.Key || !bytes.Equal(got.Body, want.Body) || got.version != want.version {
				t.Fatalf("got %v, want %v", got, want)
			}
			early, _ := c.getSmall(nil, at, key, 0, want.version-1)
			late, _ := c.getSmall(nil, at, key, want.version+1, version)
			if early.Exists() || late.Exists() {
				t.Fatalf("version %d is given to a reader of others", want.version)
			}
		}
		r := record.Record{Key: key, Body: bytes.Repeat([]byte{byte(version)}, random.IntN(largestInBlock-len(key)+1)>>random.IntN(6))}
		c.setSmall(at, r, version)
		set[at] = recordAt{r, version}
		if version%10_000 == 0 {
			c.scale(random.Float64())
		}
	}
	held, indexed := 0, 0
	for i := range c.parts {
		held, indexed = held+len(c.parts[i].blocks)*recordBlockBytes, indexed+len(c.parts[i].places)
	}
	if hits < 10_000 || held > limit || indexed >= len(set) {
		t.Errorf("%d hits, with %d bytes for %d of %d records", hits, held, indexed, len(set))
	}
}
