package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

const pageSize = 4096

// damage changes the closed store's page that holds the last copy of this text.
func (a *app) damage(text string, change func(page []byte)) {
	must(a.t, a.Close())
	image, err := os.ReadFile(a.path)
	must(a.t, err)
	at := bytes.LastIndex(image, []byte(text))
	if at < 0 {
		a.t.Fatalf("%q is not in the file", text)
	}
	change(image[at/pageSize*pageSize:][:pageSize])
	must(a.t, os.WriteFile(a.path, image, 0o600))
}

func markedSite(t *testing.T, records int) *devicetest.Site {
	site := devicetest.NewSite(t, 1)
	var edits []*pb.Edit
	for i := range records {
		edits = append(edits, devicetest.Edit(pb.Edit_PUT, "order", fmt.Sprint(i), fmt.Sprint("p", i%2), "note", fmt.Sprintf(`"marker-%05d-%100s"`, i, "")))
	}
	site.Write("north", edits...)
	site.Split(record.Table{Region: "north", Type: "order"}, "p0")
	return site
}

func TestDamagedStoreIsRepairedWithItsQueue(t *testing.T) {
	t.Parallel()
	const records = 1000
	site := markedSite(t, records)
	for name, change := range map[string]func([]byte){"zeroed": func(page []byte) { clear(page) }, "one bit": func(page []byte) { page[pageSize-20] ^= 1 }} {
		for _, readFirst := range []bool{false, true} {
			a := newApp(t, configFor(site, "ana"), north).sync()
			must(t, a.Index("note"))
			field := fmt.Sprint(name, readFirst)
			a = a.apply(client.Add(order("north", 1), client.Fields{field: 1})).loseReceipts(site, "ana").apply(client.Add(order("north", 1), client.Fields{field: 10}))
			must(t, a.DropIndex("note"))
			a.damage("marker-00500", change)
			a = reopen(t, a.path, configFor(site, "ana"))
			if readFirst {
				var err error
				for _, err = range a.List(t.Context(), "north", "order") {
				}
				if !errors.Is(err, client.ErrDamaged) || a.Ready(north) || a.count("SELECT count(*) FROM records") < records-100 {
					t.Errorf("%s: %v, and then %+v", name, err, a.status())
				}
			}
			a.sync().wantProblems()
			if !a.Ready(north) || a.count("SELECT count(*) FROM records WHERE field(fields, 'note') LIKE 'marker-%'") != records ||
				a.count("SELECT count(*) FROM records WHERE field(fields, ?) = 11", field) != 1 {
				t.Errorf("%s: %+v", field, a.status())
			}
		}
	}
}

// Whichever page is lost, each queued edit is saved once or is a problem, or else opening the store says that it cannot be.
func TestDamageToAnyPageLosesNoEditInSilence(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	const edits = 40
	refused, pages := 0, 1
	for page := 0; page < pages; page++ {
		need := client.Need{Region: fmt.Sprintf("page %03d", page+1), Type: "order"}
		a := newApp(t, client.Config{User: "ana"}, need)
		for i := 0; i < edits; i += 2 {
			a.apply(client.Put(order(need.Region, i), client.Fields{"text": fmt.Sprintf("%300d", i)}), client.Put(order(need.Region, i+1), client.Fields{}))
		}
		must(t, a.Close())
		image, err := os.ReadFile(a.path)
		must(t, err)
		pages = len(image) / pageSize
		clear(image[page*pageSize:][:pageSize])
		must(t, os.WriteFile(a.path, image, 0o600))
		a.Client, err = client.Open(a.path, configFor(site, "ana"))
		if err != nil {
			refused++
			continue
		}
		problems, err := a.sync().Problems()
		must(t, err)
		if saved := a.sync().count("SELECT count(*) FROM records"); saved+len(problems) != edits {
			t.Errorf("%s: of %d edits, %d are saved and %d are problems", need.Region, edits, saved, len(problems))
		}
		must(t, a.Close())
	}
	if refused > 4 { // the pages that list the tables
		t.Errorf("%d of %d damaged stores did not open", refused, pages)
	}
}

func (a *app) size() (size int64) {
	for _, suffix := range []string{"", "-wal"} {
		if info, err := os.Stat(a.path + suffix); err == nil {
			size += info.Size()
		}
	}
	return size
}

func TestFileStaysNearItsDataAndShrinks(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	const photos, data = 10, 10_000_000
	writer := newApp(t, configFor(site, "ana"), north)
	for i := range photos {
		writer.apply(client.Put(order("north", i), client.Fields{"jpeg": noise(data / photos)}))
	}
	// The writer also keeps its edits for a restore.
	if size := writer.sync().size(); size > data*23/10 {
		t.Errorf("the writer's file is %d bytes", size)
	}
	config := configFor(site, "ana")
	config.Retain = -1
	writer = writer.as(config).sync()
	for _, a := range []*app{writer, newApp(t, configFor(site, "ben"), north).sync()} {
		full := a.size()
		must(t, a.SetNeeds(south))
		if emptied := a.sync().size(); full > data*13/10 || emptied > data/10 {
			t.Errorf("the file is %d bytes, and then %d", full, emptied)
		}
	}
}

func TestEncryption(t *testing.T) {
	t.Parallel()
	const records = 300
	site := markedSite(t, records)
	config := configFor(site, "ana")
	a := newApp(t, config, north).sync().apply(client.Put(order("north", "own"), client.Fields{"note": "marker-own"}))
	must(t, a.Index("note"))
	config.Key = noise(32)
	a = a.as(config)
	for _, tablet := range []*app{a, newApp(t, config, north)} {
		if tablet.sync().count("SELECT count(*) FROM records") != records+1 || tablet.filesHold("marker-") || tablet.filesHold("north") {
			t.Errorf("%s is not all there, or not all encrypted", tablet.path)
		}
	}
	must(t, a.Close())
	before, err := os.ReadFile(a.path)
	must(t, err)
	for _, key := range [][]byte{nil, noise(32)} {
		_, err := client.Open(a.path, client.Config{Key: key})
		if after, _ := os.ReadFile(a.path); !errors.Is(err, client.ErrWrongKey) || !bytes.Equal(before, after) {
			t.Errorf("with a wrong key: %v", err)
		}
	}
	if _, err := client.Open(a.path, client.Config{Key: []byte("password")}); err == nil {
		t.Error("a short key was taken")
	}

	before[len(before)/2] ^= 1
	must(t, os.WriteFile(a.path, before, 0o600))
	a = reopen(t, a.path, config).sync()
	if a.count("SELECT count(*) FROM records WHERE field(fields, 'note') > ''") != records+1 || a.filesHold("marker-") {
		t.Error("damage was not repaired, or the repair is not encrypted")
	}
}

func TestSuspendLetsGoOfTheStore(t *testing.T) {
	t.Parallel()
	site, ana, ben := pair(t, north)
	defer ana.live()() //nolint:errcheck // it ends with its context
	rows, err := ana.Query(t.Context(), "SELECT id FROM records UNION ALL SELECT id FROM records")
	must(t, err)
	defer rows.Close()
	rows.Next()
	must(t, errors.Join(ana.Suspend(), ana.Suspend()))
	if _, err := os.Stat(ana.path + "-shm"); err == nil || rows.Next() || rows.Err() == nil {
		t.Error("a connection is still open")
	}
	if err := ana.Apply(client.Delete(seventeen)); !errors.Is(err, client.ErrSuspended) {
		t.Errorf("an edit meanwhile: %v", err)
	}

	extension := reopen(t, ana.path, client.Config{}).apply(client.Add(seventeen, client.Fields{"n": 1}))
	if err := ana.Resume(); !errors.Is(err, client.ErrInUse) {
		t.Errorf("resuming beside another user of the store: %v", err)
	}
	ben.apply(client.Add(seventeen, client.Fields{"n": 10})).sync()
	must(t, errors.Join(extension.Close(), ana.Resume()))
	site.Eventually("Live has carried on", func() bool { return ana.sees(seventeen) == `synced p {"n":11,"status":"open"}` })
}
