package files

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// collectedRow holds when a shard's files were last collected, so that restarts and elections do not put that off.
const collectedRow = "files/collected"

// collectLoop tells of each sweep, if that is awaited.
func (s *Service) collectLoop(ctx context.Context, sweeps chan<- Settings) {
	defer close(sweeps)
	var swept, looked time.Time
	for pause(ctx, time.Second) {
		settings, err := s.settings()
		if err != nil || !s.current() || clock.Since(looked) < min(s.collectPeriod(settings.Settings), time.Hour) {
			continue
		}
		for _, id := range s.router.Shards() {
			if s.host.Leading(id) {
				err = errors.Join(err, s.collectIfDue(ctx, id, settings.Settings))
			}
		}
		sweeping := clock.Since(swept) >= min(settings.period(), time.Hour)
		if sweeping {
			err = errors.Join(err, s.sweep(ctx))
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("could not collect unused attachments, and will try again", "cause", err)
		}
		looked = clock.Now()
		if !sweeping {
			continue
		}
		swept = looked
		select {
		case sweeps <- settings.Settings:
		default:
		}
	}
}

// collectPeriod is shorter than the settings' own if the log is kept so briefly that deleted records' ids could not leave with it.
func (s *Service) collectPeriod(settings Settings) time.Duration {
	const shortest = 3 * time.Second
	return min(settings.period(), max(s.Retention()/4, shortest))
}

func (s *Service) collectIfDue(ctx context.Context, id replica.ShardID, settings Settings) error {
	local, err := s.router.Local(id)
	if err != nil {
		return err
	}
	now, _ := s.cluster.Time()
	if now.IsZero() {
		return nil
	}
	var last pb.FileTime
	if _, err := local.Row(collectedRow, &last); err != nil || now.Sub(time.UnixMilli(last.TimeMs)).Abs() < s.collectPeriod(settings) {
		return err
	}
	if used, err := rowsUnder(local.Shard, "files/", "collected", 1); len(used) == 0 {
		return err
	}
	// Each step frees the rows of the next.
	old, older := s.cluster.Ago(settings.Grace).UnixMilli(), s.cluster.Ago(settings.Grace+3*settings.period()).UnixMilli()
	expired := func(ms int64) bool { return ms < old }
	unreferenced := func(hash, table string) (bool, error) { return noRows(local.Shard, referenceRows+hash+table) }
	claimed := map[string]bool{}
	if _, err := s.collectErased(ctx, local, s.cluster.Erasures().Through(), s.collectPeriod(settings)/2); err != nil { // late edits bring more
		return err
	}
	if err := s.collectReferences(ctx, local, expired, claimed); err != nil {
		return err
	}
	if err := noteUnprovenClaims(local.Shard, claimed); err != nil {
		return err
	}
	err = errors.Join(
		prune(ctx, local, claimRows, func(key string) (bool, error) {
			var claim pb.FileClaim
			found, err := local.Row(claimRows+key, &claim)
			return found && !claimed[key] && expired(claim.TimeMs), err
		}, nil),
		prune(ctx, local, tableRows, func(name string) (bool, error) { return unreferenced(name[:hashSize], name[hashSize:]) }, nil),
		prune(ctx, local, promiseRows, func(name string) (bool, error) { return unreferenced(name[:hashSize], name[hashSize+writerKeySize:]) }, nil),
		prune(ctx, local, fileRows, func(hash string) (bool, error) {
			if file, err := fileRow(local.Shard, hash); file == nil || !expired(file.UploadedMs) {
				return false, err
			}
			return unreferenced(hash, "") // a reference that gives no right to read may be honest work all the same
		}, forgetUploaders),
		// A file that only such references keep is otherwise as good as deleted: having once uploaded it gives nothing.
		prune(ctx, local, uploaderRows, func(name string) (bool, error) {
			var upload pb.FileTime
			if found, err := local.Row(uploaderRows+name, &upload); !found || upload.TimeMs == 0 || !expired(upload.TimeMs) {
				return false, err
			}
			return noRows(local.Shard, tableRows+name[:hashSize])
		}, nil),
		prune(ctx, local, unprovenRows, func(name string) (bool, error) { return isForgotten(local.Shard, name[:hashSize]) }, nil),
		prune(ctx, local, senderRows, func(name string) (bool, error) { return isForgotten(local.Shard, name[:hashSize]) }, nil),
		prune(ctx, local, verdictRows, func(name string) (bool, error) { return isForgotten(local.Shard, name[:hashSize]) }, nil),
		prune(ctx, local, columnRows, func(name string) (bool, error) { return isForgotten(local.Shard, name[:hashSize]) }, nil),
		prune(ctx, local, erasedRows, func(hash string) (bool, error) {
			var erased pb.FileTime
			found, err := local.Row(erasedRows+hash, &erased)
			return found && expired(erased.TimeMs), err
		}, nil),
		prune(ctx, local, decide.DroppedRows, func(name string) (bool, error) {
			var dropped pb.DroppedFiles
			found, err := local.Row(decide.DroppedRows+name, &dropped)
			return found && dropped.TimeMs < older, err // its references are gone by then
		}, nil),
	)
	if err == nil {
		err = hashDroppedRows(ctx, local)
	}
	if err != nil {
		return err
	}
	return local.Do(ctx, decide.Job{Alone: true, Decide: func(b *decide.Batch) error {
		b.Entry.SetRow(collectedRow, &pb.FileTime{TimeMs: now.UnixMilli()})
		return nil
	}})
}

func noRows(rows *store.Shard, prefix string) (bool, error) {
	found, err := rowsUnder(rows, prefix, "", 1)
	return len(found) == 0 && err == nil, err
}

func forgetUploaders(b *decide.Batch, hash string) error {
	uploaders, err := rowsUnder(b.Shard, uploaderRows+hash, "", allRows)
	for _, writer := range uploaders {
		b.Entry.DeleteRow(uploaderRows + hash + writer)
	}
	return err
}

// eachRows passes the names under a prefix to visit, a page at a time.
func eachRows(rows *store.Shard, prefix string, visit func(names []string) error) error {
	for after := ""; ; {
		names, err := rowsUnder(rows, prefix, after, pageRows)
		if err != nil || len(names) == 0 {
			return err
		}
		after = names[len(names)-1]
		if err := visit(names); err != nil {
			return err
		}
	}
}

// prune deletes the rows under a prefix that are unused. It asks first without holding up the shard, and again when it decides.
func prune(ctx context.Context, local *route.Local, prefix string, unused func(name string) (bool, error), also func(*decide.Batch, string) error) error {
	sift := func(names []string) (left []string, _ error) {
		for _, name := range names {
			if is, err := unused(name); err != nil {
				return nil, err
			} else if is {
				left = append(left, name)
			}
		}
		return left, nil
	}
	return eachRows(local.Shard, prefix, func(names []string) error {
		names, err := sift(names)
		if len(names) == 0 {
			return err
		}
		return local.Do(ctx, decide.Job{Alone: true, Decide: func(b *decide.Batch) error {
			names, err := sift(names)
			for i := 0; i < len(names) && err == nil; i++ {
				b.Entry.DeleteRow(prefix + names[i])
				if also != nil {
					err = also(b, names[i])
				}
			}
			return err
		}})
	})
}

// reference is a row under referenceRows, as a collection found it.
type reference struct {
	name      string
	use       *pb.FileUse
	goneMS    int64
	pending   bool // its row does not say that it counts
	isNamed   bool
	droppedMS int64
	expired   bool
	hashID    bool // it has been found gone before, and so is its record now
}

// due reports whether the row has to change.
func (r reference) due() bool {
	return r.isNamed == (r.goneMS != 0) || !r.isNamed && (r.expired || r.hashID)
}

// settleNamed gives the pending references that are still in their records their chance to count, before the rows that they rest on go.
func (s *Service) settleNamed(ctx context.Context, local *route.Local, references []reference) error {
	uses := new(pb.FileUses)
	for _, r := range references {
		if r.isNamed && r.pending {
			uses.Uses = append(uses.Uses, r.use)
		}
	}
	_, err := s.settle(ctx, local, uses)
	return err
}

// collectReferences notes when a record is first found to name its file no longer, and deletes the row if that is still so after the grace.
// It adds the keys of the claims that are in use to claimed.
func (s *Service) collectReferences(ctx context.Context, local *route.Local, expired func(ms int64) bool, claimed map[string]bool) error {
	// An edit that was long under way may have brought a record back after its id was hashed, so no such row is given up without a search.
	// That reads whole tables, so these rows are gathered first.
	var sought []reference
	err := eachRows(local.Shard, referenceRows, func(names []string) error {
		references, err := readReferences(local.Shard, names, expired, claimed)
		if err != nil {
			return err
		}
		var others []reference
		for _, r := range references {
			if decide.IsHashedID(r.use.Id) && (r.expired || r.goneMS == 0) {
				sought = append(sought, r)
			} else {
				others = append(others, r)
			}
		}
		return s.review(ctx, local, others, false)
	})
	for page := range slices.Chunk(sought, pageRows) {
		if err == nil {
			err = s.review(ctx, local, page, true)
		}
	}
	return err
}

// review asks the records' shards about references, and brings their rows up to date.
func (s *Service) review(ctx context.Context, local *route.Local, references []reference, search bool) error {
	uses := make([]*pb.FileUse, len(references))
	for i, r := range references {
		uses[i] = r.use
	}
	found, err := s.histories(ctx, uses, search)
	if err != nil {
		return err
	}
	for i, r := range references {
		references[i].isNamed, references[i].droppedMS = found[i].named, found[i].droppedMS
		references[i].hashID = found[i].absent && r.goneMS != 0 && !decide.IsHashedID(r.use.Id)
	}
	err = s.settleNamed(ctx, local, references)
	changed := slices.DeleteFunc(references, func(r reference) bool { return !r.due() })
	if err != nil || len(changed) == 0 {
		return err
	}
	return local.Do(ctx, decide.Job{Alone: true, Decide: func(b *decide.Batch) error {
		awaited := map[string]bool{}
		for _, r := range changed {
			var row pb.FileTime
			switch found, err := b.Shard.Row(r.name, &row); {
			case err != nil:
				return err
			case !found || row.TimeMs != r.goneMS: // it has been written again meanwhile
			case r.isNamed:
				row.TimeMs = 0
				b.Entry.SetRow(r.name, &row)
			case r.goneMS == 0:
				if err := r.markGone(b, &row); err != nil {
					return err
				}
			case r.expired:
				if err := r.expire(b, &row, awaited); err != nil {
					return err
				}
			default:
				b.Entry.DeleteRow(r.name)
				b.Entry.SetRow(hashedName(r.use), &row)
			}
		}
		return nil
	}})
}

// markGone starts a reference's grace. It notes until when the reference counted, since the row may outlast the record's own note of that.
func (r reference) markGone(b *decide.Batch, row *pb.FileTime) error {
	s, _, err := entitlementOf(b.Shard, r.use.Hash, tableKey(r.use.Region, r.use.Type), r.use.Id)
	if s.counts {
		row.CountedUntilMs = max(row.CountedUntilMs, r.droppedMS)
	}
	row.TimeMs = b.Now.UnixMilli()
	b.Entry.SetRow(r.name, row)
	return err
}

// expire deletes a reference's row, or keeps it for another grace if it did count and a copy may rest on it. awaited remembers that by hash.
func (r reference) expire(b *decide.Batch, row *pb.FileTime, awaited map[string]bool) error {
	s, _, err := entitlementOf(b.Shard, r.use.Hash, tableKey(r.use.Region, r.use.Type), r.use.Id)
	if _, known := awaited[r.use.Hash]; s.counts && !known && err == nil {
		awaited[r.use.Hash], err = hasWaitingCopy(b.Shard, r.use.Hash)
	}
	if !s.counts || !awaited[r.use.Hash] {
		b.Entry.DeleteRow(r.name)
	} else {
		b.Entry.SetRow(r.name, &pb.FileTime{TimeMs: b.Now.UnixMilli(), CountedUntilMs: max(row.CountedUntilMs, r.droppedMS)})
	}
	return err
}

func readReferences(rows *store.Shard, names []string, expired func(ms int64) bool, claimed map[string]bool) ([]reference, error) {
	references := make([]reference, len(names))
	for i, name := range names {
		var row pb.FileTime
		if _, err := rows.Row(referenceRows+name, &row); err != nil {
			return nil, err
		}
		references[i] = reference{
			name: referenceRows + name, use: parseReference(name), goneMS: row.TimeMs, expired: row.TimeMs != 0 && expired(row.TimeMs),
			pending: len(row.Sponsors) > 0,
		}
		for _, key := range row.Claims {
			claimed[key] = true
		}
	}
	return references, nil
}
