package chain

import (
	"context"
	"maps"
	"path"
	"slices"
)

// Inventory notices objects that have gone from a chain. It reads each point once, and after that only lists the chain.
// Unlike Check, it finds no damage inside an object. The zero value is ready to use.
type Inventory struct {
	through uint64          // the last point that has been read
	wanted  map[string]bool // by path
}

// Take fails if anything is missing that the points from oldest through newest name. Neither number may fall between calls.
func (v *Inventory) Take(ctx context.Context, c *Chain, oldest uint64, newest string) error {
	points, err := c.readPoints(ctx, max(oldest, v.through+1), numberOf(newest))
	if err != nil {
		return err
	}
	if v.wanted == nil {
		v.wanted = map[string]bool{}
	}
	v.wanted[c.path(pointsFolder, newest)] = true
	for _, p := range points {
		if p.err != nil {
			return p.err
		}
		v.want(c, p.Point)
	}
	v.through = numberOf(newest)
	maps.DeleteFunc(v.wanted, func(name string, _ bool) bool { return numberOf(path.Base(name)) < max(oldest, 1) })

	missing := maps.Clone(v.wanted)
	for _, folder := range []string{pointsFolder, dataFolder} {
		names, err := c.names(ctx, c.path(folder))
		if err != nil {
			return err
		}
		for _, name := range names {
			delete(missing, c.path(folder, name))
		}
	}
	if len(missing) > 0 {
		return &Fault{Name: slices.Min(slices.Collect(maps.Keys(missing))), Missing: true}
	}
	return nil
}

func (v *Inventory) want(c *Chain, p *Point) {
	v.wanted[c.path(pointsFolder, p.Previous)] = true
	blobs := []Blob{p.Log, p.Settings, p.Files, p.Lacking}
	for _, base := range p.Bases {
		blobs = append(blobs, base.Blob, base.Files)
	}
	for _, b := range blobs {
		for offset := int64(0); offset < b.Size; offset += partBytes {
			v.wanted[c.partName(b.Name, offset)] = true
		}
	}
}
