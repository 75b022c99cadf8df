package connector

import (
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/postgres/source"
)

func TestAsManyVerdictsMayWaitAsArePublishedInAMoment(t *testing.T) {
	var owed owedVerdicts
	now, hundred := time.Now(), slices.Repeat([]source.Ref{{Type: request.VerdictType}}, 100)
	give := func(count int) {
		for range count {
			owed.add()
		}
	}
	want := func(tooMany bool) {
		t.Helper()
		if owed.tooMany(now) != tooMany {
			t.Fatalf("%d wait, after %.0f have been published", owed.count, owed.lately(now))
		}
	}
	give(5000)
	want(true)
	for range 300 { // 10,000 a second
		now = now.Add(10 * time.Millisecond)
		give(100)
		owed.settle(hundred, now)
	}
	want(false)
	now = now.Add(time.Second) // the cluster stalls
	want(true)
}
