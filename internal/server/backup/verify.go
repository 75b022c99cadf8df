package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/cores"
	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/data/store"
)

// Contents counts what a backup holds.
type Contents struct {
	Tables, Groups, Records uint64
}

// Check compares every file with the manifest.
func (b *Backup) Check(ctx context.Context) error {
	_, err := b.check(ctx)
	return err
}

// check is Check, and returns the attachments' hashes.
func (b *Backup) check(ctx context.Context) (map[string]bool, error) {
	if err := b.CheckRecords(ctx); err != nil {
		return nil, err
	}
	held, err := b.checkAttachments(ctx)
	if err == nil && b.Files != nil && b.Files.Missing > 0 {
		err = fmt.Errorf("it lacks %d attachments of which no copy could be reached", b.Files.Missing)
	}
	return held, notWhole(err)
}

// notWhole describes a fault in the attachments, which does not stop a restore.
func notWhole(err error) error {
	if err == nil || errors.Is(err, context.Canceled) {
		return err
	}
	return fmt.Errorf("the backup's records can be restored, but it is not whole: %w", err)
}

// CheckRecords is Check without the attachments, which LoadFiles checks one by one.
func (b *Backup) CheckRecords(ctx context.Context) error {
	wanted := map[string]File{settingsFile: b.Settings}
	if b.Authority != nil {
		wanted[authorityFile] = *b.Authority
	}
	for _, shard := range b.Shards {
		wanted[shard.name()] = shard.File
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelFiles())
	for name, want := range wanted {
		group.Go(func() error {
			return b.read(name, func(r io.Reader) error {
				_, err := io.Copy(io.Discard, checked(ctx, r, want))
				return err
			})
		})
	}
	return group.Wait()
}

func parallelFiles() int { return min(cores.All, 8) }

// Verify does Check and Examine, and compares the files that records name with the catalog and with those that the backup holds.
func (b *Backup) Verify(ctx context.Context) (all Contents, err error) {
	held, err := b.check(ctx)
	if err != nil {
		return all, err
	}
	return b.verifyWith(ctx, held)
}

// verifyWith goes on from a check that has found these attachments.
func (b *Backup) verifyWith(ctx context.Context, held map[string]bool) (all Contents, err error) {
	if _, err := b.settings(); err != nil {
		return all, err
	}
	if b.Authority != nil {
		if _, err := pki.LoadAuthority(b.dir); err != nil {
			return all, err
		}
	}
	b.findings = nil
	found, err := b.Examine(ctx)
	if err != nil {
		return all, err
	}
	if found.Faults != nil {
		return all, fmt.Errorf("its records are not sound:%s", Indented(found.Faults))
	}
	all, census := found.Contents, found.census
	if lacking := slices.DeleteFunc(census.InUse(), func(hash string) bool { return held[hash] }); len(lacking) > 0 {
		err = fmt.Errorf("it lacks %d attachments that are in use, such as %s", len(lacking), lacking[0])
	}
	if torn := slices.Concat(census.Torn()); len(torn) > 0 {
		err = errors.Join(err, fmt.Errorf("its catalog lacks %d references to attachments, such as that of the record %q of %s/%s",
			len(torn), torn[0].ID, torn[0].Region, torn[0].Type))
	}
	return all, notWhole(err)
}

// maxSettingsBytes leaves a mebibyte for the rest of a restored cluster's genesis. A test lowers it.
var maxSettingsBytes int64 = cluster.MaxGenesisBytes - 1<<20

func (b *Backup) settings() (saved settings, err error) {
	if b.Settings.Size > maxSettingsBytes {
		return saved, fmt.Errorf("%s is %d bytes, and a restore takes at most %d: reinstate the revoked devices whose tokens have expired, and back up again",
			settingsFile, b.Settings.Size, maxSettingsBytes)
	}
	err = jsonfile.Read(b.path(settingsFile), settingsFormat, &saved)
	return saved, err
}

// withScratchStore lends use an empty store under a folder, or under the temporary one if that is "".
func withScratchStore(under string, use func(*store.Store) error) (err error) {
	dir, err := os.MkdirTemp(under, "grouplog-shard-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	scratch, err := store.Open(store.Options{Dir: dir, Memory: 64 << 20})
	if err != nil {
		return err
	}
	return errors.Join(use(scratch), scratch.Close())
}

// install puts a shard's file into a store, wholly or not at all.
func install(ctx context.Context, into *store.Store, shard Shard, r io.Reader) (*store.Shard, error) {
	loaded, err := into.Shard(uint16(shard.ID))
	if err != nil {
		return nil, err
	}
	restore := func(snapshot io.Reader) error { return loaded.Restore(shard.Index, snapshot) }
	if err := shard.decompress(checked(ctx, r, shard.File), restore); err != nil {
		return nil, err
	}
	if loaded.Applied() != shard.Index {
		return nil, fmt.Errorf("it is at entry %d, and the manifest says %d", loaded.Applied(), shard.Index)
	}
	return loaded, nil
}
