package audit

import (
	"encoding/binary"
	"slices"
	"time"
)

// Commits are all the groups of one table that a live tablet has committed, in that order. A large run has hundreds of millions,
// so each takes a few bytes, and they are unpacked for one region at a time.
type Commits struct {
	// Copy has each group once, as it was last committed. Its Digest covers every commit.
	Copy
	// Steps has four varints for each commit: the group's index in Groups, and what has been added to its version, to its position
	// and to the time in milliseconds.
	Steps []byte

	millis int64 // of the last commit
}

// add rounds the time up, so that no wait seems shorter than it was.
func (c *Commits) add(g Group, at time.Duration) {
	i := slices.IndexFunc(c.Groups, func(known Group) bool { return known.ID == g.ID && known.Range == g.Range })
	if i < 0 {
		i, c.Groups = len(c.Groups), append(c.Groups, Group{Range: g.Range, ID: g.ID})
	}
	last, millis := c.Groups[i], (at + time.Millisecond - 1).Milliseconds()
	for _, step := range []int64{int64(i), int64(g.Version - last.Version), int64(g.Position - last.Position), millis - c.millis} {
		c.Steps = binary.AppendVarint(c.Steps, step)
	}
	c.Groups[i], c.millis = g, millis
}

// timeline is Commits unpacked.
type timeline struct {
	Copy
	at []time.Duration // of each group, counted from time 0
}

func (c *Commits) unpack() timeline {
	t, latest := timeline{Copy: Copy{Region: c.Region, Type: c.Type, Digest: c.Digest}}, slices.Clone(c.Groups)
	for i := range latest {
		latest[i].Version, latest[i].Position = 0, 0
	}
	steps, at := c.Steps, time.Duration(0)
	next := func() int64 {
		step, size := binary.Varint(steps)
		steps = steps[size:]
		return step
	}
	for len(steps) > 0 {
		g := &latest[next()]
		g.Version += uint64(next())
		g.Position += uint64(next())
		at += time.Duration(next()) * time.Millisecond
		t.Groups, t.at = append(t.Groups, *g), append(t.at, at)
	}
	return t
}
