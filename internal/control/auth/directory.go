package auth

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"hash/maphash"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
)

// Sighting says that a node has seen a name in a valid token.
type Sighting struct {
	Name string `json:"name"`         // folded
	ID   string `json:"id,omitempty"` // the lasting id of the user who had it, unless it is a device's name or that id itself
	Time int64  `json:"time"`         // when, in Unix milliseconds
	// Issued is when the latest such token was, if it has an ID. Releases up to 0.5.0 did not note it.
	Issued int64 `json:"issued,omitempty"`
	// On is set, and ID is not, if Name is the lasting id of a user who has had a token for this device.
	On string `json:"on,omitempty"`
}

// Directory is the names that one node has seen, by which a revocation finds the user behind a name.
//
// It is a file of JSON lines that only grows, by a line for each new pair of name and id, and for each return to one.
// Memory holds only their hashes, so a token that is not new costs a few lookups, and the rare search reads the file.
type Directory struct {
	path  string
	seed  maphash.Seed
	added chan struct{}

	file sync.Mutex // held while the file is read or written

	mu      sync.RWMutex
	pairs   map[uint64]int64    // when each was last in use
	newest  map[uint64]int64    // the latest of those, by ID
	named   map[uint64]struct{} // the names that have an ID
	unsaved []Sighting
}

// OpenDirectory reads a directory's file, which need not exist yet.
func OpenDirectory(path string) (*Directory, error) {
	d := &Directory{path: path, seed: maphash.MakeSeed(), added: make(chan struct{}, 1), pairs: map[uint64]int64{}, newest: map[uint64]int64{}, named: map[uint64]struct{}{}}
	return d, d.read(d.remember)
}

func (d *Directory) read(each func(Sighting)) error {
	file, err := os.Open(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	lines := bufio.NewScanner(file)
	lines.Buffer(nil, 1<<30) // a power cut can leave a long run of zeros
	for lines.Scan() {
		var s Sighting
		if json.Unmarshal(lines.Bytes(), &s) == nil { // or tear a line
			s.Name = Fold(s.Name) // earlier releases folded less
			each(s)
		}
	}
	return errors.Join(lines.Err(), file.Close())
}

func (d *Directory) hash(s Sighting) uint64 {
	return maphash.Comparable(d.seed, [3]string{s.Name, s.ID, s.On})
}

// undated stands in pairs for a sighting that has no Issued.
const undated = 1

func (d *Directory) remember(s Sighting) {
	pair, used := d.hash(s), max(s.Issued, undated)
	d.pairs[pair] = max(d.pairs[pair], used)
	if s.ID != "" {
		id := maphash.String(d.seed, s.ID)
		d.named[maphash.String(d.seed, s.Name)], d.newest[id] = struct{}{}, max(d.newest[id], used)
	}
}

// isNews reports whether a sighting has to be saved: it is the first, the first with a date, or its user has had another name in between.
func (d *Directory) isNews(s Sighting) bool {
	used := d.pairs[d.hash(s)]
	return used == 0 || s.Issued > used && (used == undated || used < d.newest[maphash.String(d.seed, s.ID)])
}

// sightingsIn returns the names in a token. Without a provider, nobody is renamed, and only a user's devices matter.
func sightingsIn(g *Grant, withProvider bool, now time.Time) []Sighting {
	sightings := make([]Sighting, 0, 5)
	if g.Device != g.Subject {
		sightings = append(sightings, Sighting{Name: Fold(g.UserID), On: g.Device})
	}
	if !withProvider {
		return sightings
	}
	issued, names := now.Truncate(undatedStep), len(sightings)
	if g.issued != nil && g.issued.Before(now) {
		issued = g.issued.Time
	}
	for _, name := range g.userNames() {
		if name != g.UserID {
			sightings = append(sightings, Sighting{Name: Fold(name), ID: g.UserID, Issued: issued.UnixMilli()})
		}
	}
	if len(sightings) == names {
		sightings = append(sightings, Sighting{Name: Fold(g.UserID)})
	}
	if g.Device != g.Subject {
		sightings = append(sightings, Sighting{Name: Fold(g.Device)})
	}
	return sightings
}

// undatedStep is the precision with which a token that has no date counts as issued when it is seen.
const undatedStep = 10 * time.Millisecond

// note takes in the names of a token whose signature is good, even if it is refused.
func (d *Directory) note(g *Grant, withProvider bool) {
	_, now := g.time()
	sightings := sightingsIn(g, withProvider, now)
	d.mu.RLock()
	sightings = slices.DeleteFunc(sightings, func(s Sighting) bool { return d.pairs[d.hash(s)] >= max(s.Issued, undated) })
	d.mu.RUnlock()
	if len(sightings) == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	before := len(d.unsaved)
	for _, s := range sightings {
		if d.isNews(s) {
			s.Time = now.UnixMilli()
			d.unsaved = append(d.unsaved, s)
		}
	}
	for _, s := range sightings {
		d.remember(s)
	}
	if len(d.unsaved) == before {
		return
	}
	select {
	case d.added <- struct{}{}:
	default:
	}
}

// Added delivers a value once there is something to Save.
func (d *Directory) Added() <-chan struct{} { return d.added }

// Save writes the new sightings to the file, durably. After a failure it can be called again.
func (d *Directory) Save() error {
	d.file.Lock()
	defer d.file.Unlock()
	d.mu.RLock()
	batch := d.unsaved
	d.mu.RUnlock()
	if len(batch) == 0 {
		return nil
	}
	lines := bytes.NewBufferString("\n") // ends a torn line
	for _, s := range batch {
		_ = json.NewEncoder(lines).Encode(s) // strings and numbers always encode
	}
	file, err := os.OpenFile(d.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = lines.WriteTo(file)
	if err := errors.Join(err, file.Sync(), file.Close(), jsonfile.SyncDir(filepath.Dir(d.path))); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unsaved = slices.Clone(d.unsaved[len(batch):])
	return nil
}

// HasID reports, without reading the file, whether Find would give an ID for a folded name.
func (d *Directory) HasID(name string) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	_, has := d.named[maphash.String(d.seed, name)]
	return has
}

// Find returns the sightings whose name or ID is one of these.
func (d *Directory) Find(names []string) (found []Sighting, _ error) {
	wanted := NewBars(names...)
	keep := func(s Sighting) {
		if !wanted.Has(s.Name, s.ID) {
			return
		}
		d.mu.RLock()
		defer d.mu.RUnlock()
		if used := d.pairs[d.hash(s)]; used > undated {
			s.Issued = used
		}
		found = append(found, s)
	}
	d.file.Lock()
	defer d.file.Unlock()
	d.mu.RLock()
	unsaved := d.unsaved
	d.mu.RUnlock()
	for _, s := range unsaved {
		keep(s)
	}
	err := d.read(keep)
	return found, err
}

// Holders returns, by folded name, the lasting ids of the users who are meant by it: those who are not known to have been
// renamed since, or else all who have had it. The sightings must include all of those ids'.
func Holders(sightings []Sighting) map[string][]string {
	// A name is as recent as its latest token, over all nodes, or failing that as its first sighting.
	used, issued := map[Sighting]int64{}, map[Sighting]int64{}
	for _, s := range sightings {
		if pair := (Sighting{Name: s.Name, ID: s.ID}); s.Issued != 0 {
			issued[pair] = max(issued[pair], s.Issued)
		} else if s.ID != "" {
			used[pair] = min(s.Time, cmp.Or(used[pair], s.Time))
		}
	}
	maps.Copy(used, issued)
	newest := map[string]int64{}
	for pair, at := range used {
		newest[pair.ID] = max(newest[pair.ID], at)
	}
	present, former := map[string][]string{}, map[string][]string{}
	for pair, at := range used {
		if at == newest[pair.ID] {
			present[pair.Name] = append(present[pair.Name], pair.ID)
		} else {
			former[pair.Name] = append(former[pair.Name], pair.ID)
		}
	}
	maps.Copy(former, present)
	return former
}
