package replica

import (
	"testing"
	"time"
)

func TestOnlyAHotShardSkipsTheBeat(t *testing.T) {
	h, now := new(Host), time.Now()
	hot, quiet := &group{h: h}, &group{h: h}
	skips := func(g *group, bytes int) bool {
		h.pacer.beat(now, &h.writer)
		h.pacer.countEntries(g, bytes, now)
		return h.pacer.hot
	}
	for range 10 {
		if now = now.Add(loadWindow / 2); skips(hot, hotBytes/4) {
			t.Fatal("a shard at half the rate is hot")
		}
	}
	if !skips(hot, hotBytes) || skips(quiet, 100) {
		t.Error("the wrong shard is hot")
	}
	if now = now.Add(loadWindow * 3 / 2); !skips(hot, 100) {
		t.Error("a hot shard's small entry waits, just after a new window has begun")
	}
	if now = now.Add(loadWindow); skips(hot, 100) {
		t.Error("the shard has not cooled")
	}
}
