package main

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

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/server/backup"
)

func restoreCommand() *cobra.Command {
	var dir string
	var copies int
	var epoch uint64
	var options restoreOptions
	var keysOnly, asNew bool
	cmd := &cobra.Command{
		Use:   "restore BACKUP NODE...",
		Short: "Form a new cluster from a backup, under a new epoch",
		Long: `Form a new cluster from a backup, under a new epoch. Stop the old cluster first.

It works like init: each NODE is ` + pki.MemberSyntax + `, and starts with an
empty data folder. If restore is interrupted, run the same command again: it keeps the keys and the shards already sent.`,
		Example: "  grouplog restore backups/monday sync1.example.com sync2.example.com sync3.example.com --dir restored",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			b, err := backup.Open(args[0])
			if err != nil {
				return err
			}
			if err := b.CheckRecords(cmd.Context()); err != nil {
				return err
			}
			earlier, err := readRestoreOptions(dir)
			if err != nil {
				return err
			}
			authority, err := pki.LoadAuthority(dir)
			if err == nil && authority.Backup == b.ID {
				err = cluster.ResolveFounding(cmd.Context(), authority, sayWaiting(cmd))
			}
			if err == nil && authority.Formed {
				if authority.Backup != b.ID || earlier.Finished {
					return fmt.Errorf("%s holds the keys of a cluster that has been formed: name a new folder with --dir", dir)
				}
				if asNew && authority.Cluster.ID == b.Cluster.ID || cmp.Or(epoch, authority.Cluster.Epoch) != authority.Cluster.Epoch || cmp.Or(copies, authority.Copies) != authority.Copies {
					return otherKeys(dir)
				}
				if err := cmp.Or(enrolFounders(authority, args[1:], nil, dir), options.refuseLate(earlier)); err != nil {
					return err
				}
				return earlier.finish(cmd, b, authority)
			}
			fresh := errors.Is(err, pki.ErrNoAuthority)
			if err != nil && !fresh {
				return err
			}
			options.carryOver(earlier)
			oldFolders, err := options.oldFolders(b)
			if err != nil {
				return err
			}
			chosen, err := options.chosenEpoch(authority, fresh)
			if err != nil {
				return err
			}
			if fresh {
				if err := b.CheckClock(time.Now()); err != nil && epoch == 0 {
					return err
				}
				authority, err = b.NewAuthorityOf(chosen, dir, time.Now(), oldFolders...)
			}
			if err != nil {
				return err
			}
			if asNew && fresh {
				authority, err = authority.Unrelated()
				if err != nil {
					return err
				}
			}
			unrelated := authority.Cluster.ID != b.Cluster.ID
			if asNew && !unrelated {
				return otherKeys(dir)
			}
			if epoch != 0 && (epoch < authority.Cluster.Epoch || !fresh && epoch != authority.Cluster.Epoch) {
				return fmt.Errorf("the epoch is %d: --epoch can only raise it, and only in a new folder", authority.Cluster.Epoch)
			}
			authority.Cluster.Epoch, authority.Copies = cmp.Or(epoch, authority.Cluster.Epoch), cmp.Or(copies, authority.Copies)
			if err := enrolFounders(authority, args[1:], nil, dir); err != nil {
				return err
			}
			genesis, err := b.Genesis(authority)
			if err != nil {
				return err
			}
			var carried backup.Carried
			if unrelated {
				genesis.ForgetAccess()
			} else {
				carried, err = options.applyAccess(cmd, b, authority, genesis, oldFolders)
			}
			if err != nil {
				return err
			}
			if options.HoldTablets {
				genesis.HoldTablets(officeDevice)
			}
			if err := authority.Save(); err != nil {
				return err
			}
			if err := options.save(dir); err != nil {
				return err
			}
			say(cmd, "Restoring %s under epoch %d.", describeBackup(b), authority.Cluster.Epoch)
			if fresh {
				sayHowToStart(cmd, authority, authority.Members...)
			}
			if keysOnly {
				say(cmd, "Then run this command again without --keys-only.")
				return nil
			}
			if err := b.Load(cmd.Context(), authority, genesis, sayWaiting(cmd)); err != nil {
				return err
			}
			// The logs come first, since nothing would tell a later run that they were skipped.
			if !unrelated {
				warnUnlogged(cmd, backup.AccessLogIn(dir).NoteInherited(genesis, carried))
				for _, folder := range oldFolders {
					warnUnlogged(cmd, backup.AccessLogIn(folder).NoteRestore(dir, authority.Cluster.Epoch))
				}
			}
			if err := form(cmd, authority, genesis); err != nil {
				return err
			}
			return options.finish(cmd, b, authority)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", defaultDir, "new `folder` for the cluster's keys")
	flags.StringArrayVar(&options.OldFolders, "old-dir", nil, "an operator's `folder` of the old cluster, for its access log and any later CA and operator credential; may be repeated, and adds to "+defaultDir+" and the folder that the backup was taken from")
	flags.StringVar(&options.KeysFrom, "keys-from", "", "like --old-dir, for the `folder` whose CA and operator credential count if an earlier restore's have diverged from the others")
	flags.IntVar(&copies, "copies", 0, "most copies of each shard (default: the backup's, or as many as the nodes allow)")
	flags.Uint64Var(&epoch, "epoch", 0, "the new epoch, if an earlier restore had a clock that ran ahead (default: the time in milliseconds)")
	flags.StringArrayVar(&options.Audits, "audit", nil, "an old node's data `folder` or audit.log, for the keys and revocations since the backup; may be repeated")
	flags.BoolVar(&options.AcceptDoubt, "accept-outdated-access", false, "go on although revocations may be missing, or keys may have been rotated since")
	flags.BoolVar(&options.HoldTablets, "hold-tablets", false, "refuse tablets' syncs until \"grouplog tablets release\", so that the office can send its writes again first")
	flags.BoolVar(&asNew, "as-new-cluster", false, "make an unrelated cluster with the same records, for practice: no tablet, token or key of the old one works on it")
	flags.StringVar(&options.Revoked, "revoked", "", "`file` of further devices to revoke, one on each line")
	cmd.MarkFlagsMutuallyExclusive("as-new-cluster", "audit")
	cmd.MarkFlagsMutuallyExclusive("as-new-cluster", "keys-from")
	cmd.MarkFlagsMutuallyExclusive("as-new-cluster", "revoked")
	flags.BoolVar(&keysOnly, "keys-only", false, "make the keys and stop; run restore again to form the cluster")
	return cmd
}

const (
	restoreFile   = "restore.json"
	restoreFormat = 1
)

// restoreOptions are the flags that shape a restored cluster's first state.
type restoreOptions struct {
	Audits      []string `json:"audits"`
	OldFolders  []string `json:"old_dirs"`
	KeysFrom    string   `json:"keys_from,omitempty"`
	Revoked     string   `json:"revoked"`
	AcceptDoubt bool     `json:"accept_outdated_access"`
	HoldTablets bool     `json:"hold_tablets"`
	// RevokedSum is the namesSum of the list as it was applied.
	RevokedSum string `json:"revoked_sum,omitempty"`
	// Finished is set once a second run has nothing left to do.
	Finished bool `json:"finished,omitempty"`
}

func (s *restoreOptions) save(dir string) error {
	return jsonfile.Write(filepath.Join(dir, restoreFile), restoreFormat, s)
}

// readRestoreOptions returns the options of an earlier run into a folder, if there was one.
func readRestoreOptions(dir string) (restoreOptions, error) {
	var saved struct {
		restoreOptions
		OldFolder *string `json:"old_dir"` // as releases up to 0.3.0 wrote it
	}
	if err := jsonfile.Read(filepath.Join(dir, restoreFile), restoreFormat, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return restoreOptions{}, err
	}
	if saved.OldFolder != nil {
		saved.Finished = true // those could not go on once the cluster was formed
		if _, err := os.Stat(*saved.OldFolder); err == nil {
			saved.OldFolders = append(saved.OldFolders, *saved.OldFolder)
		}
	}
	return saved.restoreOptions, nil
}

// carryOver adds the options of an earlier run, so that a second run which leaves one out re-admits nobody.
func (s *restoreOptions) carryOver(earlier restoreOptions) {
	if len(s.Audits) == 0 {
		s.Audits = earlier.Audits
	}
	if len(s.OldFolders) == 0 {
		s.OldFolders = earlier.OldFolders
	}
	s.Revoked, s.KeysFrom = cmp.Or(s.Revoked, earlier.Revoked), cmp.Or(s.KeysFrom, earlier.KeysFrom)
	s.AcceptDoubt, s.HoldTablets = s.AcceptDoubt || earlier.AcceptDoubt, s.HoldTablets || earlier.HoldTablets
}

// refuseLate refuses an option that the run which formed the cluster lacked, since it would have no effect.
func (s *restoreOptions) refuseLate(earlier restoreOptions) error {
	late := func(what, remedy string) error {
		return fmt.Errorf("the cluster has been formed, so it is too late for %s: finish this restore without it, and %s", what, remedy)
	}
	if s.Revoked != "" {
		names, err := readNames(s.Revoked)
		if err != nil {
			return err
		}
		if namesSum(names) != earlier.RevokedSum {
			return late("this list of --revoked", "revoke those devices with `grouplog device revoke`")
		}
	}
	for _, path := range slices.Concat(s.Audits, s.namedFolders()) {
		if !slices.Contains(slices.Concat(earlier.Audits, earlier.namedFolders()), path) {
			return late(path, "repeat its changes of access, or restore into a new folder")
		}
	}
	if s.HoldTablets && !earlier.HoldTablets {
		return late("--hold-tablets", "have the office send its writes at once")
	}
	return nil
}

func (s *restoreOptions) applyAccess(cmd *cobra.Command, b *backup.Backup, authority *pki.Authority, genesis *cluster.Genesis, oldFolders []string) (carried backup.Carried, err error) {
	remains := backup.Remains{KeysChosen: s.KeysFrom != ""}
	for _, path := range s.Audits {
		if err := remains.Read(path); err != nil {
			return carried, err
		}
	}
	for _, folder := range oldFolders {
		if err := remains.ReadFolder(folder); err != nil {
			return carried, err
		}
	}
	carried, err = b.CarryAccess(genesis, authority, &remains)
	if err != nil {
		return carried, err
	}
	if len(carried.Doubts) > 0 && !s.AcceptDoubt {
		return carried, fmt.Errorf("the new cluster could accept what the old one had stopped accepting:\n  %s\nPass --accept-outdated-access to go on all the same", strings.Join(carried.Doubts, "\n  "))
	}
	if n := len(authority.Former); n > 0 && authority.Former[n-1].Epoch != b.Cluster.Epoch {
		say(cmd, "The CA and operator credential are those of epoch %d. If that was only a trial, restore into a new folder with --keys-from.", authority.Former[n-1].Epoch)
	}
	if !carried.AsOf.IsZero() {
		say(cmd, "Token keys and revocations are those of %s, from an old node's %s.", carried.AsOf.Format(time.RFC3339), cluster.AccessFile)
	}
	switch {
	case len(s.Audits) > 0:
		say(cmd, "Devices revoked or reinstated from the logs: %d", carried.Devices)
	case len(carried.Doubts) == 0:
		say(cmd, "Token keys and revocations are the backup's, with the later changes in %s. If other operators made any, name their folders with --old-dir, or the old nodes' with --audit.",
			strings.Join(carried.Logs, " and "))
	}
	for _, e := range carried.Others {
		say(cmd, "Done after the backup, and not applied: %s %s %s", e.Time.Format(time.RFC3339), e.Action, oneLine(e.Request))
	}
	if s.Revoked == "" {
		return carried, nil
	}
	names, err := readNames(s.Revoked)
	for _, name := range names {
		genesis.Revoke(name, time.Now())
	}
	s.RevokedSum = namesSum(names)
	return carried, err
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

func (s *restoreOptions) namedFolders() []string {
	if s.KeysFrom == "" {
		return s.OldFolders
	}
	return append(slices.Clone(s.OldFolders), s.KeysFrom)
}

// chosenEpoch returns the epoch whose keys the operator has chosen, or 0. Keys that an earlier run has made must be of that one.
func (s *restoreOptions) chosenEpoch(made *pki.Authority, fresh bool) (uint64, error) {
	if s.KeysFrom == "" {
		return 0, nil
	}
	keys, err := pki.LoadAuthority(s.KeysFrom)
	if err != nil {
		return 0, err
	}
	if n := len(made.Former); !fresh && (n == 0 || made.Former[n-1].Epoch != keys.Cluster.Epoch) {
		return 0, fmt.Errorf("%s already holds other keys than those of %s: name a new folder with --dir", made.Dir(), s.KeysFrom)
	}
	return keys.Cluster.Epoch, nil
}

// oldFolders returns those that were named, and the usual places unless they are another cluster's.
func (s *restoreOptions) oldFolders(b *backup.Backup) (folders []string, _ error) {
	var seen []os.FileInfo
	for i, folder := range slices.Concat(s.namedFolders(), []string{defaultDir, b.Folder, b.KeysFolder}) {
		named := i < len(s.namedFolders())
		info, err := os.Stat(folder)
		if err != nil && named {
			return nil, err
		}
		if err != nil || slices.ContainsFunc(seen, func(other os.FileInfo) bool { return os.SameFile(info, other) }) {
			continue
		}
		keys, err := pki.LoadAuthority(folder)
		other := err == nil && keys.Cluster.ID != b.Cluster.ID
		if other && named {
			return nil, fmt.Errorf("%s holds the keys of cluster %s, and the backup is of cluster %s", folder, keys.Cluster.ID, b.Cluster.ID)
		}
		// Nothing says whose a default folder without keys is.
		if !other && (named || folder != defaultDir || !errors.Is(err, pki.ErrNoAuthority)) {
			folders, seen = append(folders, folder), append(seen, info)
		}
	}
	return folders, nil
}

// finish does what is left once the cluster has been formed. It may be repeated.
func (s *restoreOptions) finish(cmd *cobra.Command, b *backup.Backup, authority *pki.Authority) error {
	client, err := cluster.ClientOf(authority)
	if err != nil {
		return err
	}
	err = awaitWithProgress(cmd, client, func(status *cluster.Status) string {
		if slices.ContainsFunc(status.Shards, func(s cluster.ShardStatus) bool { return s.Leader == "" }) {
			return cluster.Unsettled(status)
		}
		return ""
	})
	if err != nil {
		return err
	}
	lost := restoreFiles(cmd, b, client)
	if lost != nil && !errors.Is(lost, errFilesLost) {
		return lost
	}
	if status, err := cluster.ReadStatus(cmd.Context(), client); s.HoldTablets && (err != nil || status.TabletsHeld) {
		say(cmd, "Tablets are held off. Once the office has sent its writes again:\n  grouplog tablets release --profile %s", authority.ProfilePath())
	}
	s.Finished = true
	return errors.Join(s.save(authority.Dir()), lost)
}

func restoreFiles(cmd *cobra.Command, b *backup.Backup, client *admin.Client) error {
	var lost error
	if b.Files != nil {
		lost = loadFiles(cmd, b, client, b.Files.Missing) // the backup failed for those, so the operator knows
	} else if has, err := backup.HasFiles(cmd.Context(), client, b.Cluster); err != nil {
		return err
	} else if has {
		lost = loadFiles(cmd, b, client, 0)
	}
	if lost != nil && !errors.Is(lost, errFilesLost) {
		return lost
	}
	mended, others, err := b.MendReferences(cmd.Context(), client)
	if mended > 0 {
		say(cmd, "References to attachments that the backup lacked, and that are mended: %d.", mended)
	}
	for _, r := range others {
		say(cmd, "The record %q of %s/%s cannot read its attachment %s until a writer who may read that names it again.", r.ID, r.Region, r.Type, r.Hash)
	}
	return cmp.Or(err, lost)
}
