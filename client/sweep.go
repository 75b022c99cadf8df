package client

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/attach"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

// A sweep deletes the files that no record on the device names any longer, so that they leave with their records.
// The device's own stay while an edit or a problem names them. It looks only at what has changed since the last one that ended.
type sweep struct {
	Records sqlstore.FileMark
	Files   attach.Swept
	Spared  []string // no record names them, but they had to stay
}

// beginSweep chooses the files to look at, and returns the rest of the work.
func (o *opening) beginSweep(ctx context.Context) (finish func() error, err error) {
	if err := o.dropErasedFiles(ctx); err != nil {
		return nil, err
	}
	var last, next sweep
	if ended := o.swept.Load(); ended != nil {
		last = *ended
	} else if !o.files.LoadNote(attach.SweepNote, &last) {
		last = sweep{}
	}
	changed, now, known := o.store.FileChanges(last.Records)
	if !known {
		last = sweep{}
	}
	held, files, err := o.files.Evictable(last.Files, changed)
	if err != nil {
		return nil, err
	}
	next.Records, next.Files = now, files
	spared, err := o.files.StillEvictable(last.Spared)
	return func() error {
		strays, err := o.notNamedBy(held)
		for _, hash := range spared {
			strays[hash] = true
		}
		if err == nil && len(strays) > 0 {
			next.Spared, err = o.dropUnnamed(ctx, strays)
		}
		if err == nil {
			o.swept.Store(&next)
			if len(held) > 0 || next.Records != last.Records || len(next.Spared) != len(last.Spared) || next.Files.LastFile != last.Files.LastFile {
				o.files.SaveNote(attach.SweepNote, next)
			}
		}
		return err
	}, err
}

// notNamedBy returns the files that their sources no longer name.
func (o *opening) notNamedBy(sources []transfer.Source) (map[string]bool, error) {
	hashes, noted := map[string]bool{}, map[transfer.Source]bool{}
	for _, source := range sources {
		hashes[source.Hash], noted[source] = true, true
	}
	return hashes, o.store.RecordsNamed(withRecordsOf(nil, sources), func(table record.Table, r record.Record) {
		for hash := range r.Body.Files() {
			if noted[transfer.Source{Table: table, ID: r.Key.ID(), Hash: hash}] {
				delete(hashes, hash)
			}
		}
	})
}

// withRecordsOf adds the records of sources to a list, so that it has each once.
func withRecordsOf(names []device.RecordName, sources []transfer.Source) []device.RecordName {
	listed := map[device.RecordName]bool{}
	for _, name := range names {
		listed[name] = true
	}
	for _, source := range sources {
		if name := (device.RecordName{Table: source.Table, ID: source.ID}); !listed[name] {
			listed[name], names = true, append(names, name)
		}
	}
	return names
}

// dropUnnamed finds another record for each file, or else deletes it. It returns those that have had to stay without one.
func (o *opening) dropUnnamed(ctx context.Context, strays map[string]bool) (spared []string, err error) {
	unnamed := maps.Clone(strays)
	if err := o.files.Spare(unnamed); err != nil || len(unnamed) == 0 {
		return slices.Collect(maps.Keys(strays)), err
	}
	var found []transfer.Source
	err = o.store.RecordsWithFiles(ctx, func(table record.Table, r record.Record) {
		for hash := range r.Body.Files() {
			if strays[hash] {
				delete(strays, hash)
				delete(unnamed, hash)
				found = append(found, transfer.Source{Table: table, ID: r.Key.ID(), Hash: hash})
			}
		}
	})
	if err := errors.Join(err, o.files.NamedBy(found)); err != nil {
		return nil, err
	}
	for hash := range unnamed {
		err = errors.Join(err, o.files.Evict(hash))
	}
	if err := errors.Join(err, o.files.Scrub()); err != nil {
		return nil, err
	}
	return o.files.StillEvictable(slices.Collect(maps.Keys(strays)))
}
