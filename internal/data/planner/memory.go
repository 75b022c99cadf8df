package planner

import (
	"cmp"
	"context"
)

const (
	// mostHeldBytes of recoded logs are kept by the plans that share a Memory. Snapshots go in place of any more.
	mostHeldBytes = 48 << 20
	// partBytes is the memory of a planned part.
	partBytes = 384
)

// Account is where plans set memory aside, before they use it.
type Account interface {
	Take(bytes int64) error
	Give(bytes int64)
	// Share is Take for an allocation that others may keep too. at is its first byte.
	Share(at *byte, bytes int64) error
}

// Memory is that of some plans, which are then written one after another. With a nil one, nothing is counted.
type Memory struct {
	Account Account
	// Reads bounds the plans that read a long log from the disk. A crowd would else read the same pages at once, before any is cached.
	Reads interface {
		Take(ctx context.Context, share int64) (release func(), err error)
	}
	taken int64
}

type memoryKey struct{}

// Counting returns a context whose plans count in m.
func (m *Memory) Counting(ctx context.Context) context.Context {
	return context.WithValue(ctx, memoryKey{}, m)
}

func (p *Plan) memory() *Memory {
	m, _ := p.ctx.Value(memoryKey{}).(*Memory)
	return m
}

func (m *Memory) take(bytes int64) error {
	if m == nil {
		return nil
	}
	err := m.Account.Take(bytes)
	if err == nil {
		m.taken += bytes
	}
	return err
}

func (m *Memory) give(bytes int64) {
	if m != nil {
		m.Account.Give(bytes)
		m.taken -= bytes
	}
}

// Full reports whether further tables should wait until these have been sent.
func (m *Memory) Full() bool { return m != nil && m.taken >= mostHeldBytes }

// Hold sets aside all that the plans need until they have been written, in place of what planning took. It passes over nil ones.
func (m *Memory) Hold(plans []*Plan) (err error) {
	shared := func(at *byte, bytes int64) {
		if err == nil {
			err = m.Account.Share(at, bytes)
		}
	}
	var kept, buffer int64
	for _, p := range plans {
		if p == nil || p.Empty() {
			continue
		}
		var models int64 // are copied into one frame
		for _, model := range p.newModels() {
			models += int64(len(model.Content))
		}
		buffer = max(buffer, models)
		for _, u := range p.units {
			for _, part := range u.parts {
				log, logBuffer := part.log.stored.Memory(shared)
				kept, buffer = kept+partBytes+log+int64(cap(part.log.recoded)+cap(part.thinned)), max(buffer, logBuffer)
				if part.snapshot != nil {
					buffer = max(buffer, part.snapshot.Memory())
				}
			}
		}
	}
	m.give(m.taken)
	return cmp.Or(err, m.take(kept+buffer))
}
