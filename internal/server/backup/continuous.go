package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
)

// Continuous is a place with continuous backups. It makes an ordinary Backup of any point there, so there is only one way to restore.
type Continuous struct {
	*chain.Repository
	Keys chain.Keys
	// RecordsSuffice lets a point be assembled without its key. It then has no authority, and default settings.
	RecordsSuffice bool
}

// Origin is what a Backup that was assembled from a point has besides its folder.
type Origin struct {
	// Point is its chain.Chain.Address.
	Point string
	// Key has opened the latest keys and revocations. If they could not be read it may be nil, and Unread says why.
	Key    *chain.Key
	Unread error
	// RecordsOnly means that the settings could not be read either.
	RecordsOnly bool
	// AccessAsOf is when the token keys and revocations last changed. They are the latest in the repository, whatever the point.
	AccessAsOf time.Time
	// LaterEpoch is set if the cluster has been restored since the point, and has gone on backing up. The authority is that epoch's.
	LaterEpoch uint64

	repository *chain.Repository      // has the attachments
	states     []*cluster.AccessState // the latest of the point's epoch, and of each later one
	// abandoned are the last of the chains that a cluster has left unasked. If its disks went back, they have withdrawals that it has lost.
	abandoned     []*cluster.AccessState
	abandonedKeys []pki.Mark
	// complete means that every withdrawal of access which was reported done is in one of them.
	complete bool
}

// ListEpochs is that of the point's repository.
func (o *Origin) ListEpochs(ctx context.Context) (string, error) { return o.repository.ListEpochs(ctx) }

// OpenAny returns what a place holds: a backup that was taken by hand, or else continuous ones.
func OpenAny(ctx context.Context, place chain.Target) (*Backup, *Continuous, error) {
	repository, err := chain.Open(place)
	if err != nil {
		return nil, nil, err
	}
	_, err = repository.Owner(ctx)
	if _, damaged := errors.AsType[*chain.Fault](err); damaged || errors.Is(err, chain.ErrNone) {
		if chains, _ := repository.Chains(ctx); len(chains) > 0 { // no restore needs the label
			err = nil
		}
	}
	if errors.Is(err, chain.ErrNone) && place.Bucket == nil {
		b, err := Open(place.Path)
		return b, nil, err
	}
	return nil, &Continuous{Repository: repository}, err
}

// FindKeys reads the keys in the files named, and any in these folders.
func (c *Continuous) FindKeys(named []string, folders ...string) error {
	paths := slices.Clone(named)
	for _, folder := range folders {
		paths = append(paths, filepath.Join(folder, chain.KeyFile))
	}
	for i, path := range paths {
		key, err := chain.ReadKey(path)
		if err == nil {
			c.Keys = append(c.Keys, key)
		} else if i < len(named) || len(named) == 0 && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Attachments returns a Backup that is good only for LoadFiles.
func (c *Continuous) Attachments() *Backup { return &Backup{Origin: &Origin{repository: c.Repository}} }

// Assemble makes a Backup in dir of the latest point with nothing from after a moment, or of the latest of all if that is zero.
// The attachments stay where they are.
func (c *Continuous) Assemble(ctx context.Context, at time.Time, dir string) (*Backup, error) {
	from, point, err := c.Latest(ctx, at)
	if err == nil {
		err = from.CheckDates(ctx, point, at, clock.Now())
	}
	if err != nil {
		return nil, withAdvice(err)
	}
	return c.assemble(ctx, from, point, dir)
}

// AssembleAgain is Assemble for an Origin's Point. It keeps the shards that dir has of that point, and reads the access anew.
func (c *Continuous) AssembleAgain(ctx context.Context, address, dir string) (*Backup, error) {
	from, point, err := c.At(ctx, address)
	if err != nil {
		return nil, err
	}
	return c.assemble(ctx, from, point, dir)
}

func withAdvice(err error) error {
	if _, faulty := errors.AsType[*chain.Fault](err); faulty {
		return fmt.Errorf("%w\nNothing was restored. Points from before that increment do not need it: pick one with --at", err)
	}
	return err
}

func (c *Continuous) assemble(ctx context.Context, from *chain.Chain, point *chain.Point, dir string) (*Backup, error) {
	b := &Backup{dir: dir, Origin: &Origin{Point: from.Address(point), repository: c.Repository}}
	b.ID, b.Cluster, b.Time = strings.ToUpper(point.Name[len(point.Name)-12:]), point.Cluster, point.Time
	plan, err := from.Plan(ctx, point)
	if err != nil {
		return nil, withAdvice(err)
	}
	var saved settings
	saved.Values, err = from.Settings(ctx, plan.Settings.Blob, c.Keys)
	b.Origin.RecordsOnly = errors.Is(err, chain.ErrNoKey)
	if b.Origin.RecordsOnly && !c.RecordsSuffice {
		return nil, fmt.Errorf("%s: %w", c.Target, err)
	}
	if err != nil && !b.Origin.RecordsOnly {
		return nil, withAdvice(plan.Settings.Explain(err))
	}
	authority, err := c.readAccess(ctx, b.Origin, point.Cluster.Epoch, &saved)
	if err != nil {
		return nil, err
	}
	if err := jsonfile.MakeDir(dir); err != nil {
		return nil, err
	}
	if earlier, err := Open(dir); err == nil && earlier.ID == b.ID && earlier.CheckRecords(ctx) == nil {
		b.Shards = earlier.Shards
	} else if err := b.assembleShards(ctx, from, plan); err != nil {
		return nil, errors.Join(withAdvice(err), os.RemoveAll(dir))
	}
	return b, b.finish(saved, authority, point.Format)
}

// readAccess adds an epoch's latest token keys and revocations to its settings, notes those of later epochs, and returns the latest authority.
// What it cannot open leaves the origin incomplete, so that the restore asks for other evidence.
func (c *Continuous) readAccess(ctx context.Context, origin *Origin, epoch uint64, saved *settings) (*pki.Authority, error) {
	chains, err := c.Chains(ctx)
	if err != nil {
		return nil, err
	}
	var authority *pki.Authority
	left := false // a restored cluster has gone on without this place. Nothing here tells whether that was a rehearsal
	read := map[uint64]bool{}
	for _, each := range slices.Backward(chains) {
		ended, err := each.Ended(ctx)
		if err != nil {
			return nil, err
		}
		if each.Epoch() < epoch || read[each.Epoch()] && ended {
			continue
		}
		access, err := each.Access(ctx, c.Keys)
		if _, faulty := errors.AsType[*chain.Fault](err); faulty || errors.Is(err, chain.ErrNoKey) {
			if read[each.Epoch()] {
				origin.complete = false
			} else {
				origin.Unread = cmp.Or(origin.Unread, err)
			}
			continue
		}
		if err != nil {
			return nil, err
		}
		if access == nil {
			left = left || ended
			continue
		}
		var keys *pki.Authority
		if err := json.Unmarshal(access.Authority, &keys); err != nil {
			return nil, err
		}
		if read[each.Epoch()] {
			origin.abandoned, origin.abandonedKeys = append(origin.abandoned, &access.AccessState), append(origin.abandonedKeys, keys.Mark())
			if slices.Contains(keys.Former, authority.Mark()) {
				authority = keys
			}
			continue
		}
		read[each.Epoch()] = true
		if authority == nil {
			authority, origin.Key, origin.AccessAsOf = keys, access.Key, access.Time
			origin.complete = !ended && origin.Unread == nil && !left
		}
		origin.states = append(origin.states, &access.AccessState)
		if each.Epoch() > epoch {
			origin.LaterEpoch = max(origin.LaterEpoch, each.Epoch())
			continue
		}
		maps.Copy(saved.Values, access.Settings)
		saved.Index = access.Index
	}
	return authority, nil
}

// Verify checks all that the place keeps against its checksums, and then one point as Backup.Verify does.
func (c *Continuous) Verify(ctx context.Context, at time.Time) (checked chain.Checked, b *Backup, found Contents, err error) {
	dir, err := os.MkdirTemp("", "grouplog-verify-")
	if err != nil {
		return checked, nil, found, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	// The point comes first. A running cluster may add another meanwhile, with attachments that the check has not seen.
	b, unusable := c.Assemble(ctx, at, dir)
	if unusable == nil {
		unusable = b.Origin.Unread
	}
	checked, err = c.Check(ctx)
	if _, faulty := errors.AsType[*chain.Fault](err); faulty && unusable == nil {
		err = fmt.Errorf("%w\nThe records as of %s can be restored all the same", err, b.Time.Format(time.RFC3339))
	}
	if err != nil {
		return checked, nil, found, err
	}
	if unusable != nil {
		return checked, nil, found, unusable
	}
	found, err = b.verifyWith(ctx, checked.Files)
	from, point, wrong := c.At(ctx, b.Origin.Point)
	if wrong == nil {
		wrong = checkStretches(ctx, from, point)
	}
	return checked, b, found, errors.Join(err, unlessPruned(wrong))
}
