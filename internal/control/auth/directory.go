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

	"github.com/grouplog/grouplog/internal/base/jsonfile"
)

// Sighting says that a node has seen a name in a valid token.
type Sighting struct {
	Name string `json:"name"`         // folded
	ID   string `json:"id,omitempty"` // the lasting id of the user who had it, unless it is a device's name or that id itself
	Time int64  `json:"time"`         // of the first such token, in Unix milliseconds
}

// Directory is the names that one node has seen, by which a revocation finds the user behind a name.
//
// It is a file of JSON lines that only grows, by a line for each new pair of name and id. Memory holds only their hashes,
// so a token that is not new costs a few lookups, and the rare search reads the file.
type Directory struct {
	path  string
	seed  maphash.Seed
	added chan struct{}

	file sync.Mutex // held while the file is read or written

	mu      sync.RWMutex
	pairs   map[uint64]struct{}
	named   map[uint64]struct{} // the names that have an ID
	unsaved []Sighting
}

// OpenDirectory reads a directory's file, which need not exist yet.
func OpenDirectory(path string) (*Directory, error) {
	d := &Directory{path: path, seed: maphash.MakeSeed(), added: make(chan struct{}, 1), pairs: map[uint64]struct{}{}, named: map[uint64]struct{}{}}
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
			each(s)
		}
	}
	return errors.Join(lines.Err(), file.Close())
}

func (d *Directory) hash(s Sighting) uint64 {
	return maphash.Comparable(d.seed, [2]string{s.Name, s.ID})
}

func (d *Directory) remember(s Sighting) {
	d.pairs[d.hash(s)] = struct{}{}
	if s.ID != "" {
		d.named[maphash.String(d.seed, s.Name)] = struct{}{}
	}
}

// note takes in the names of a token whose signature is good, even if it is refused.
func (d *Directory) note(g *Grant) {
	sightings := make([]Sighting, 0, 4)
	for _, name := range g.userNames() {
		if name != g.UserID {
			sightings = append(sightings, Sighting{Name: Fold(name), ID: g.UserID})
		}
	}
	if len(sightings) == 0 {
		sightings = append(sightings, Sighting{Name: Fold(g.UserID)})
	}
	if g.Device != g.Subject {
		sightings = append(sightings, Sighting{Name: Fold(g.Device)})
	}
	d.mu.RLock()
	sightings = slices.DeleteFunc(sightings, func(s Sighting) bool {
		_, known := d.pairs[d.hash(s)]
		return known
	})
	d.mu.RUnlock()
	if len(sightings) == 0 {
		return
	}
	_, now := g.time()
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range sightings {
		s.Time = now.UnixMilli()
		d.remember(s)
		d.unsaved = append(d.unsaved, s)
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
		if wanted.Has(s.Name, s.ID) {
			found = append(found, s)
		}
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
	first := map[Sighting]int64{} // over all nodes
	for _, s := range sightings {
		if pair := (Sighting{Name: s.Name, ID: s.ID}); s.ID != "" {
			first[pair] = min(s.Time, cmp.Or(first[pair], s.Time))
		}
	}
	newest := map[string]int64{} // when each user last got a new name
	for pair, time := range first {
		newest[pair.ID] = max(newest[pair.ID], time)
	}
	present, former := map[string][]string{}, map[string][]string{}
	for pair, time := range first {
		if time == newest[pair.ID] {
			present[pair.Name] = append(present[pair.Name], pair.ID)
		} else {
			former[pair.Name] = append(former[pair.Name], pair.ID)
		}
	}
	maps.Copy(former, present)
	return former
}
