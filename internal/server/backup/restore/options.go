package restore

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
)

const (
	optionsFile   = "restore.json"
	optionsFormat = 1
)

// Options are the flags that shape a restored cluster's first state.
type Options struct {
	Audits      []string `json:"audits"`
	OldFolders  []string `json:"old_dirs"`
	KeysFrom    string   `json:"keys_from,omitempty"`
	Revoked     string   `json:"revoked"`
	AcceptDoubt bool     `json:"accept_outdated_access"`
	HoldTablets bool     `json:"hold_tablets"`
	// Rehearsal keeps the new cluster from stopping the old one, and out of its backup.
	Rehearsal bool `json:"rehearsal,omitempty"`
	// AcceptCopies is for backup.Remains.CopiesCurrent.
	AcceptCopies bool `json:"accept_copies,omitempty"`
	// At, unless it is zero, picks the point of a continuous backup, and Keys are the files of that backup's keys.
	At   time.Time `json:"at,omitzero"`
	Keys []string  `json:"keys,omitempty"`
	// FromEpoch is for chain.Repository.ChooseEpoch.
	FromEpoch uint64 `json:"from_epoch,omitempty"`

	// The rest is what a run notes for the next. Point is the one that it has picked.
	Point string `json:"point,omitempty"`
	// Attachments is the continuous backup that a recovery has read, if any.
	Attachments chain.Target `json:"attachments,omitzero"`
	// RecordsOnly is set if it has gone on without the key.
	RecordsOnly bool `json:"records_only,omitempty"`
	// RevokedSum is the namesSum of the list as it was applied.
	RevokedSum string `json:"revoked_sum,omitempty"`
	// Evidence is for CheckNoLaterWithdrawal.
	Evidence Evidence `json:"evidence,omitzero"`
	// Finished is set once a second run has nothing left to do.
	Finished bool `json:"finished,omitempty"`
}

func (o *Options) save(dir string) error {
	return jsonfile.Write(filepath.Join(dir, optionsFile), optionsFormat, o)
}

// readOptions returns the options of an earlier run into a folder, if there was one.
func readOptions(dir string) (Options, error) {
	var saved struct {
		Options
		OldFolder *string `json:"old_dir"` // as releases up to 0.3.0 wrote it
	}
	if err := jsonfile.Read(filepath.Join(dir, optionsFile), optionsFormat, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Options{}, err
	}
	if saved.OldFolder != nil {
		saved.Finished = true // those could not go on once the cluster was formed
		if _, err := os.Stat(*saved.OldFolder); err == nil {
			saved.OldFolders = append(saved.OldFolders, *saved.OldFolder)
		}
	}
	return saved.Options, nil
}

// carryOver adds the options of an earlier run, so that a second run which leaves one out re-admits nobody.
func (o *Options) carryOver(earlier Options) {
	if len(o.Audits) == 0 {
		o.Audits = earlier.Audits
	}
	o.OldFolders = withEarlier(o.OldFolders, earlier.OldFolders)
	o.FromEpoch = cmp.Or(o.FromEpoch, earlier.FromEpoch)
	if len(o.Keys) == 0 {
		o.Keys = earlier.Keys
	}
	o.Revoked, o.KeysFrom = cmp.Or(o.Revoked, earlier.Revoked), cmp.Or(o.KeysFrom, earlier.KeysFrom)
	o.Rehearsal = o.Rehearsal || earlier.Rehearsal
	o.AcceptDoubt, o.AcceptCopies = o.AcceptDoubt || earlier.AcceptDoubt, o.AcceptCopies || earlier.AcceptCopies
}

// withEarlier adds an earlier run's paths. One that is gone is left out only if a new one is named, to which it may have moved.
func withEarlier(named, earlier []string) []string {
	namesNew := slices.ContainsFunc(named, func(path string) bool { return !slices.Contains(earlier, path) })
	all := slices.Clone(named)
	for _, path := range earlier {
		if _, err := os.Stat(path); !slices.Contains(all, path) && (err == nil || !namesNew) {
			all = append(all, path)
		}
	}
	return all
}

// refuseLate refuses an option that the run which formed the cluster lacked, since it would have no effect.
func (o *Options) refuseLate(earlier Options) error {
	late := func(what, remedy string) error {
		return fmt.Errorf("the cluster has been formed, so it is too late for %s: finish this restore without it, and %s", what, remedy)
	}
	if o.Revoked != "" {
		names, err := readNames(o.Revoked)
		if err != nil {
			return err
		}
		if namesSum(names) != earlier.RevokedSum {
			return late("this list of --revoked", "revoke those devices with `grouplog device revoke`")
		}
	}
	for _, path := range slices.Concat(o.Audits, o.namedFolders()) {
		if !slices.Contains(slices.Concat(earlier.Audits, earlier.namedFolders()), path) {
			return late(path, "repeat its changes of access, or restore into a new folder")
		}
	}
	if o.Rehearsal && !earlier.Rehearsal {
		return late("--rehearsal", "give that to `grouplog tablets release`")
	}
	if o.HoldTablets && !earlier.HoldTablets {
		return late("--hold-tablets", "have the office send its writes at once")
	}
	return nil
}

func namesSum(names []string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Join(names, "\n"))))
}

// readNames reads one name from each line, in UTF-8 or, as Windows saves a command's output, in UTF-16 with a byte order mark.
func readNames(path string) (names []string, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.String(unicode.BOMOverride(encoding.UTF8Validator), string(data))
	if err != nil {
		return nil, fmt.Errorf("%s is not in UTF-8: %w", path, err)
	}
	return strings.FieldsFunc(text, func(r rune) bool { return r == '\r' || r == '\n' }), nil
}

func (o *Options) namedFolders() []string {
	if o.KeysFrom == "" {
		return o.OldFolders
	}
	return append(slices.Clone(o.OldFolders), o.KeysFrom)
}
