package device

import "github.com/grouplog/grouplog/internal/format/record"

// Coverage has each table's needed keys in a form that can be searched: as groups of which only the ranges are set.
type Coverage map[record.Table]Groups

// CoverageOf takes one need for each table.
func CoverageOf(needs []Need) Coverage {
	c := make(Coverage, len(needs))
	for _, n := range needs {
		for _, keys := range n.Disjoint() {
			c[n.Table] = append(c[n.Table], Group{Range: keys})
		}
	}
	return c
}

// Wants reports whether the device's needs include all of this one.
func (d *Device) Wants(n Need) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.coverage == nil {
		d.coverage = CoverageOf(d.needs)
	}
	return d.coverage[n.Table].Cover(n)
}
