package admission

import (
	"cmp"
	"slices"
	"time"
)

const (
	checkPeriod = time.Second
	// A link is slow if it keeps its request waiting at slowChecks in a row, and moves under slowBytes between two.
	// That is a twelfth of the slowest links that the node is sized for.
	slowBytes, slowChecks = 4 << 10, 2
	// stalledChecks without a byte end any request.
	stalledChecks = 45
)

// Link is the connection that a request came on.
type Link interface {
	// Progress returns the bytes that it has moved either way, and whether the request is waiting for it to move more.
	Progress() (bytes int64, waiting bool)
	// Abort fails all of its reads and writes.
	Abort()
}

type watchedLink struct {
	Link
	checked      bool
	bytes        int64 // at the last check
	slowFrom     int64 // bytes when it became slow
	slow, silent int64 // checks in a row
}

// Watch has the request cut off if its link stalls, or is among the slowest when slow links hold too much of the node.
func (t *Ticket) Watch(link Link) {
	c := t.control
	c.mu.Lock()
	defer c.mu.Unlock()
	t.link, c.watched[t] = watchedLink{Link: link}, struct{}{}
	if !c.watching {
		c.watching = true
		time.AfterFunc(checkPeriod, c.checkLinks)
	}
}

// Unwatch undoes Watch, for a request that has no use for its link for now.
func (t *Ticket) Unwatch() {
	t.control.mu.Lock()
	defer t.control.mu.Unlock()
	delete(t.control.watched, t)
}

func (l *watchedLink) check() {
	bytes, waiting := l.Progress()
	moved := bytes - l.bytes
	l.slow++
	l.silent++
	if !l.checked || !waiting || moved >= slowBytes {
		l.slow, l.slowFrom = 0, bytes
	}
	if !waiting || moved > 0 {
		l.silent = 0
	}
	l.checked, l.bytes = true, bytes
}

// fastestFirst orders slow links by their speed while slow, and then by how lately they have moved a byte.
func fastestFirst(a, b *Ticket) int {
	x, y := &a.link, &b.link
	return cmp.Or(cmp.Compare((y.bytes-y.slowFrom)*x.slow, (x.bytes-x.slowFrom)*y.slow), cmp.Compare(x.silent, y.silent))
}

func (c *Control) checkLinks() {
	for _, link := range c.linksToAbort() {
		link.Abort()
	}
}

func (c *Control) linksToAbort() (links []Link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	abort := func(t *Ticket) {
		links = append(links, t.link.Link)
		delete(c.watched, t)
		c.cutOff++
	}
	var slow []*Ticket
	for t := range c.watched {
		t.link.check()
		if t.link.silent >= stalledChecks {
			abort(t)
		} else if t.link.slow >= slowChecks {
			slow = append(slow, t)
		}
	}
	slices.SortFunc(slow, fastestFirst)
	var kept, bodies int64
	buffers := map[bool]int64{} // of live replies, and of the others
	most := map[bool]int64{true: c.rounds.size / 2, false: c.maxBuffers / 4}
	for _, t := range slow {
		// One download of a large record can pass the limit by itself. It may while that keeps nobody out.
		blocks := t.share != nil && buffers[t.live]+t.buffers > most[t.live] && t.share.used >= t.share.tableSize()
		if kept >= c.Connections.size/4 || buffers[t.live] >= most[t.live] || blocks || bodies >= c.maxBodies/2 && t.body > smallBody {
			abort(t)
			continue
		}
		kept, bodies = kept+1, bodies+t.body
		buffers[t.live] += t.buffers
	}
	c.watching = len(c.watched) > 0
	if c.watching {
		time.AfterFunc(checkPeriod, c.checkLinks)
	}
	return links
}
