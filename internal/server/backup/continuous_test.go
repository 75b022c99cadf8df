package backup_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
	"github.com/grouplog/grouplog/internal/server/backup/shipper"
	"github.com/grouplog/grouplog/internal/server/files"
	"github.com/grouplog/grouplog/internal/server/retention"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
	"github.com/grouplog/grouplog/proto/pb"
)

// backups is a site that backs itself up every second.
type backups struct {
	*devicetest.Site
	*backup.Continuous
	t *testing.T
}

func startBackups(t *testing.T, site *devicetest.Site, options shipper.Options) *backups {
	t.Helper()
	if options.Target == nil {
		options.Target = &chain.Target{Path: filepath.Join(site.Dir(), "backups")}
	}
	options.Every = time.Second
	authority, err := pki.LoadAuthority(site.Dir())
	must(t, err)
	_, err = shipper.Start(site.Ctx, site.Admin(), authority, options)
	must(t, err)
	_, place, err := backup.OpenAny(site.Ctx, *options.Target)
	must(t, err)
	must(t, place.FindKeys(nil, site.Dir()))
	b := &backups{site, place, t}
	b.await()
	return b
}

func (b *backups) status() (backups cluster.BackupStatus) {
	ctx, cancel := context.WithTimeout(b.Ctx, 10*time.Second)
	defer cancel()
	if status, err := b.Status(ctx); err == nil && status.Backups != nil {
		backups = *status.Backups
	}
	return backups
}

// await returns once there is a point with all that has been written, and its files.
func (b *backups) await() {
	b.t.Helper()
	now := time.Now()
	b.Eventually("there is a new point", func() bool {
		time.Sleep(100 * time.Millisecond)
		status := b.status()
		return status.Newest.After(now) && status.FilesToCopy == 0
	})
}

// ids counts the records with each id in the point for a moment.
func (b *backups) ids(at time.Time) (map[string]int, error) {
	dir := filepath.Join(b.t.TempDir(), "point")
	assembled, err := b.Assemble(b.Ctx, at, dir)
	if err != nil {
		if _, left := os.Stat(dir); left == nil {
			b.t.Errorf("part of a point is left after %v", err)
		}
		return nil, err
	}
	return copies(b.t, assembled, dir), nil
}

// objects reads every file of a folder's backups.
func (b *backups) objects() map[string][]byte {
	all := map[string][]byte{}
	must(b.t, fs.WalkDir(os.DirFS(b.Target.Path), ".", func(name string, _ fs.DirEntry, _ error) error {
		if data, err := os.ReadFile(filepath.Join(b.Target.Path, name)); err == nil && !strings.Contains(name, "unfinished") { // it is no folder, and was not pruned just now
			all[name] = data
		}
		return nil
	}))
	return all
}

func TestAMomentHasItsOwnRecordsAndEveryLaterRevocation(t *testing.T) {
	t.Parallel()
	site := smallSite(t)
	ana := officeOf(t, site)
	photos := map[string]transfer.File{"in the base": uploadPhoto(t, ana)}
	must(t, attach(t, ana, "in the base", photos["in the base"]))
	tooEarly := time.Now()
	b := startBackups(t, site, shipper.Options{})
	photos["in the log"] = uploadPhoto(t, ana)
	must(t, attach(t, ana, "in the log", photos["in the log"]))
	b.await()
	moment := time.Now()
	site.Write("north", put("orders", "a mistake", "p"))
	b.await()
	must(t, site.Admin().Revoke(site.Ctx, "stolen"))
	must(t, site.Kill(0))

	if ids, err := b.ids(time.Time{}); len(ids) != 3 {
		t.Errorf("the latest point has %v: %v", ids, err)
	}
	if _, err := b.ids(tooEarly); err == nil || !strings.Contains(err.Error(), "reaches back only to") {
		t.Errorf("a moment before the first point: %v", err)
	}
	if ids, err := b.ids(moment); !maps.Equal(ids, map[string]int{"in the base": 1, "in the log": 1}) {
		t.Errorf("the earlier point has %v: %v", ids, err)
	}
	point, err := b.Assemble(site.Ctx, moment, t.TempDir())
	must(t, err)
	restored := restore(t, point, 1)
	for id, photo := range photos {
		source := transfer.Source{Table: record.Table{Region: "north", Type: "orders"}, ID: id, Hash: photo.Hash}
		must(t, officeOf(t, restored).Files().Download(site.Ctx, source, 0, io.Discard, nil))
	}
	var revoked []cluster.Revocation
	must(t, restored.Admin().Call(site.Ctx, http.MethodGet, "/admin/v1/devices/revoked", nil, &revoked))
	if len(revoked) != 1 {
		t.Errorf("the revoked are %v", revoked)
	}

	// It may be a rehearsal, so it writes nothing until it is told to. Then its revocations count for the old epoch's points too.
	if err := restored.Admin().Revoke(site.Ctx, "lost"); err == nil || !strings.Contains(err.Error(), "not in the backup") {
		t.Errorf("a revocation while backups are paused: %v", err)
	}
	if chains, err := b.Chains(site.Ctx); len(chains) != 1 {
		t.Errorf("there are %d chains: %v", len(chains), err)
	}
	again := startBackups(t, restored, shipper.Options{Target: &b.Target})
	again.Keys = append(again.Keys, b.Keys...)
	carry := func() (barred, doubts []string) {
		point, err := again.Assemble(site.Ctx, moment, t.TempDir())
		must(t, err)
		return carryAccess(t, point, restored.Member(0))
	}
	if barred, doubts := carry(); fmt.Sprint(barred) != "[lost stolen]" || doubts != nil {
		t.Errorf("%v are barred, with the doubts %q", barred, doubts)
	}
	_, err = shipper.Stop(site.Ctx, restored.Admin(), shipper.Leaving{})
	must(t, err)
	if _, doubts := carry(); doubts == nil {
		t.Error("a chain that was stopped is trusted to have every revocation")
	}
}

func TestEachDamagedOrMissingObjectIsNamedOrNotNeeded(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site := smallSite(t)
	ana := officeOf(t, site)
	must(t, attach(t, ana, "first", uploadPhoto(t, ana)))
	b := startBackups(t, site, shipper.Options{})
	for i := range 3 {
		must(t, attach(t, ana, fmt.Sprint(i), uploadPhoto(t, ana)))
		b.await()
	}
	_, err := shipper.Stop(site.Ctx, site.Admin(), shipper.Leaving{})
	must(t, errors.Join(err, site.Stop(0)))
	last, point, err := b.Latest(site.Ctx, time.Time{})
	must(t, errors.Join(err, last.SetHead(site.Ctx, point.Name))) // which the stop may have cut off
	for name, data := range b.objects() {
		path, flipped := filepath.Join(b.Target.Path, name), bytes.Clone(data)
		flipped[len(data)/2] ^= 1
		// The first point is from before the bases, and the others are only hints.
		spare := strings.Contains(name, "/0000000001-") || !strings.Contains(name, "/") || strings.HasSuffix(name, ".begun") || strings.HasSuffix(name, "/ended") ||
			strings.HasSuffix(name, "/access-sum")
		for fault, cause := range map[string]func() error{
			"damaged": func() error { return os.WriteFile(path, flipped, 0o600) },
			"missing": func() error { return os.Remove(path) },
		} {
			must(t, cause())
			names := func(err error) bool {
				return err != nil && strings.Contains(err.Error(), "is "+fault) &&
					(strings.Contains(err.Error(), strings.TrimSuffix(name, ".0")) || strings.Contains(name, "/access/") && strings.Contains(err.Error(), "/access/"))
			}
			secondCopy := strings.Contains(name, "/access/") && fault == "missing" // as it is between their writes
			if _, err := b.Check(site.Ctx); !names(err) && (err != nil || !spare && !secondCopy) {
				t.Errorf("with %s %s, the check says: %v", name, fault, err)
			}
			if ids, err := b.ids(time.Time{}); len(ids) != 4 && !names(err) {
				t.Errorf("with %s %s, a restore has %v: %v", name, fault, ids, err)
			}
			must(t, os.WriteFile(path, data, 0o600))
		}
	}
}

func TestNoSecretIsStoredInClear(t *testing.T) {
	t.Parallel()
	site := smallSite(t)
	site.Write("north", put("orders", "17", "p"))
	b := startBackups(t, site, shipper.Options{})
	authority, err := pki.LoadAuthority(site.Dir())
	must(t, err)
	dir := t.TempDir()
	_, err = b.Assemble(site.Ctx, time.Time{}, dir)
	must(t, err)
	var saved struct{ Values map[string][]byte }
	must(t, jsonfile.Read(filepath.Join(dir, "settings.json"), 1, &saved))
	secrets := []string{authority.Operator.Current, "PRIVATE KEY", string(saved.Values["cluster/access"]), string(saved.Values["backup/config"])}
	for name, data := range b.objects() {
		for _, secret := range secrets {
			if bytes.Contains(data, []byte(secret)) || bytes.Contains(data, []byte(base64.RawStdEncoding.EncodeToString([]byte(secret)))) {
				t.Errorf("%s holds %.20q", name, secret)
			}
		}
	}
	other, err := chain.NewKey()
	must(t, err)
	b.Keys = chain.Keys{other}
	if _, err := b.ids(time.Time{}); !errors.Is(err, chain.ErrNoKey) {
		t.Errorf("with another key: %v", err)
	}
	b.RecordsSuffice = true
	if ids, err := b.ids(time.Time{}); ids["17"] != 1 {
		t.Errorf("without the key, the records are %v: %v", ids, err)
	}
}

func TestBytesFollowTheWrites(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site := smallSite(t)
	const size = 1 << 20
	for i := range 8 {
		site.Write("north", devicetest.Noise("asset", fmt.Sprint(i), "p", size))
	}
	b := startBackups(t, site, shipper.Options{})
	stored := func(kind string) (total int) {
		for name, data := range b.objects() {
			if strings.Contains(name, kind) {
				total += len(data)
			}
		}
		return total
	}
	bases := stored(".base.")
	for range 3 {
		site.Write("north", devicetest.Noise("asset", "small", "p", 1000))
		b.await()
	}
	if stored(".base.") != bases || stored(".log.") > 3*2000 {
		t.Errorf("3 kB of writes took %d bytes of bases, and %d of log", stored(".base.")-bases, stored(".log."))
	}
	for range bases/size + 1 {
		site.Write("north", devicetest.Noise("asset", "0", "p", size))
	}
	site.Eventually("a log that has outgrown its base has that renewed", func() bool { return stored(".base.") > bases+8*size })
}

func TestErasedValuesAndFilesLeaveTheChain(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site := smallSite(t)
	ana := officeOf(t, site)
	plant := func(id string) []byte {
		secret := []byte(rand.Text())
		site.Write("north", &pb.Edit{Op: pb.Edit_PUT, Type: "orders", Id: id, Fields: []*pb.Field{{Name: "secret", Value: secret, Kind: pb.Field_BYTES}}})
		return secret
	}
	kept, dropped := uploadPhoto(t, ana), uploadPhoto(t, ana)
	must(t, errors.Join(attach(t, ana, "kept", kept), attach(t, ana, "with a file", dropped)))
	secrets := [][]byte{plant("in the base")}
	first := startBackups(t, site, shipper.Options{Keep: time.Hour})
	b := startBackups(t, site, shipper.Options{Target: &first.Target, Afresh: true})
	secrets = append(secrets, plant("in the log"))
	b.await()
	left := func() (found int) {
		objects := b.objects()
		all := bytes.Join(slices.Collect(maps.Values(objects)), nil)
		for _, secret := range secrets {
			found += min(bytes.Count(all, secret), 1)
		}
		return found + min(len(objects[chain.FileName(dropped.Hash)]), 1)
	}
	if left() != 3 {
		t.Fatalf("only %d of what was planted is found", left())
	}
	for _, id := range []string{"in the base", "in the log", "with a file"} {
		site.Write("north", &pb.Edit{Op: pb.Edit_DELETE, Type: "orders", Id: id})
	}
	must(t, site.Admin().Call(site.Ctx, http.MethodPut, files.SettingsPath, files.Settings{Grace: time.Second}, nil))
	must(t, site.Admin().Call(site.Ctx, http.MethodPut, retention.PolicyPath, retention.Policy{MaxAge: time.Second, ShardBytes: 1 << 30, EraseWithin: 20 * time.Second}, nil))
	startBackups(t, site, shipper.Options{Target: &b.Target, Keep: 10 * time.Second})
	for left() > 0 {
		if !loops.Sleep(site.Ctx, 500*time.Millisecond) {
			t.Fatalf("%d of what was erased is still there", left())
		}
	}
	// What is left still restores any moment that is to be kept.
	checked, _, found, err := b.Verify(site.Ctx, time.Time{})
	if err != nil || found.Records != 1 || !checked.Files[kept.Hash] || time.Since(checked.First) < 10*time.Second {
		t.Errorf("%+v and %+v are left: %v", checked, found, err)
	}
}

// The command of an earlier release changes the keys without telling the backup.
func TestKeysThatTheChainLacksAreADoubt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site := smallSite(t)
	b := startBackups(t, site, shipper.Options{})
	old, err := pki.LoadAuthority(site.Dir())
	must(t, err)
	old.RotateOperator()
	must(t, old.Save())
	site.Eventually("the node has them", func() bool { return b.status().OldKeys })
	b.await()
	point, err := b.Assemble(site.Ctx, time.Time{}, t.TempDir())
	must(t, err)
	if _, doubts := carryAccess(t, point, site.Member(0)); !strings.Contains(fmt.Sprint(doubts), "changed after these keys were copied") {
		t.Errorf("the doubts are %q", doubts)
	}
}

// carryAccess returns whom a restore with no other evidence would bar, and its doubts.
func carryAccess(t *testing.T, point *backup.Backup, node pki.Member) (barred, doubts []string) {
	authority, err := point.NewAuthority(t.TempDir(), time.Now())
	must(t, err)
	_, err = authority.Enrol(node)
	must(t, err)
	genesis, err := point.Genesis(authority)
	must(t, err)
	carried, err := point.CarryAccess(genesis, authority, new(backup.Remains))
	must(t, err)
	return cluster.Barred(genesis.Settings), carried.Doubts
}

func TestTheStatusTellsOfABackupWhoseBasesAreDeleted(t *testing.T) {
	t.Parallel()
	b := startBackups(t, smallSite(t), shipper.Options{})
	b.await()
	if failure := b.status().Failure; failure != "" {
		t.Fatal(failure)
	}
	for name := range b.objects() {
		if strings.Contains(name, "."+chain.KindBase+".") {
			must(t, os.Remove(filepath.Join(b.Target.Path, name)))
		}
	}
	b.Eventually("the status names one", func() bool { return strings.Contains(b.status().Failure, "."+chain.KindBase+".") })
	startBackups(t, b.Site, shipper.Options{Afresh: true})
	b.Eventually("the status says no more", func() bool { return b.status().Failure == "" })
}
