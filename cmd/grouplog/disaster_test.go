//go:build long

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/lab/doctest"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// disaster is a cluster under load from an office and from tablets, and the page that says how to bring it back.
type disaster struct {
	*doctest.Shell
	t       *testing.T
	site    *devicetest.Site
	tablets []*client.Client
	edits   []int // by tablet

	stopOffice, stopTablets func()
	acknowledged            []time.Time // the office's records, by their number
}

const disasterRegions = 5

func regionOf(n int) string { return fmt.Sprint("region-", n%disasterRegions) }

func newDisaster(t *testing.T, options localcluster.Options) *disaster {
	d := &disaster{Shell: doctest.New(t, options), t: t, edits: make([]int, disasterRegions)}
	d.site = devicetest.SiteOf(t, d.Cluster)
	for i := range disasterRegions {
		d.tablets = append(d.tablets, d.openTablet(fmt.Sprint("tablet-", i), client.Need{Region: regionOf(i), Type: "jobs"}))
	}
	d.stopOffice, d.stopTablets = d.keepDoing(1, d.writeAsOffice), d.keepDoing(len(d.tablets), d.workOnTablet)
	return d
}

func (d *disaster) openTablet(name string, needs ...client.Need) *client.Client {
	c, err := client.Open(filepath.Join(d.t.TempDir(), "tablet.db"), client.Config{Servers: d.Addrs(), TLS: d.TLS(), Token: client.FixedToken(d.site.Token(name))})
	devicetest.Must(d.t, err)
	d.t.Cleanup(func() { devicetest.Must(d.t, c.Close()) })
	devicetest.Must(d.t, c.SetNeeds(needs...))
	return c
}

func (d *disaster) keepDoing(count int, work func(ctx context.Context, i int)) (stop func()) {
	ctx, cancel := context.WithCancel(d.t.Context())
	var working sync.WaitGroup
	for i := range count {
		working.Go(func() { work(ctx, i) })
	}
	d.t.Cleanup(working.Wait)
	return func() {
		cancel()
		working.Wait()
	}
}

func (d *disaster) writeAsOffice(ctx context.Context, _ int) {
	config := d.site.Config("clerk")
	office := sender.New(ctx, sender.Options{Options: exchange.Options{Addresses: config.Addresses, TLS: config.TLS, Token: config.Token}})
	defer func() { _ = office.Close() }() // its last write fails with the cluster
	for n := 0; loops.Sleep(ctx, 10*time.Millisecond); n++ {
		if _, err := office.Do(regionOf(n), []*pb.Edit{devicetest.Edit(pb.Edit_PUT, "postings", fmt.Sprint(n), "")}); err != nil {
			return
		}
		d.acknowledged = append(d.acknowledged, time.Now())
	}
}

// workOnTablet makes jobs, a few with a photo, and counts them in a record.
func (d *disaster) workOnTablet(ctx context.Context, i int) {
	tablet, total := d.tablets[i], client.Ref{Region: regionOf(i), Type: "jobs", ID: "total"}
	err := tablet.Apply(client.Put(total, client.Fields{"count": 0}))
	for ; err == nil && loops.Sleep(ctx, 200*time.Millisecond); d.edits[i]++ {
		job, fields := client.Ref{Region: total.Region, Type: total.Type, ID: fmt.Sprint(d.edits[i])}, client.Fields{}
		if d.edits[i]%10 == 0 {
			fields["photo"], err = tablet.AddFile("photo", strings.NewReader(job.String()))
		}
		err = errors.Join(err, tablet.Apply(client.Put(job, fields), client.Add(total, client.Fields{"count": 1})))
		syncing, cancel := context.WithTimeout(ctx, time.Second)
		_ = tablet.Sync(syncing) // it fails while there is no cluster
		cancel()
	}
	if err != nil {
		d.t.Error(err)
	}
}

// page returns the page's first command that begins so, with the examples in it replaced.
func (d *disaster) page(beginning string, examples ...string) string {
	text, err := os.ReadFile("../../docs/backup.md")
	devicetest.Must(d.t, err)
	found := regexp.MustCompile(`(?m)^ *(` + beginning + `.*)$`).FindSubmatch(text)
	if found == nil {
		d.t.Fatalf("the page has no command %q", beginning)
	}
	examples = append(examples, "/mnt/backups", filepath.Join(filepath.Dir(d.Dir()), "backups"))
	return "$ " + strings.NewReplacer(examples...).Replace(string(found[1])) + "\n"
}

func (d *disaster) node(i int) string { return d.Member(i).Address + "/" + d.Member(i).PeerAddress }

// verify looks for every edit of a tablet, and for all that the office had saved by a time.
func (d *disaster) verify(saved time.Time) {
	d.stopTablets()
	t, ctx := d.t, d.t.Context()
	var needs []client.Need
	for i, tablet := range d.tablets {
		devicetest.Must(t, tablet.Sync(ctx))
		needs = append(needs, client.Need{Region: regionOf(i), Type: "jobs"}, client.Need{Region: regionOf(i), Type: "postings"})
	}
	witness := d.openTablet("witness", needs...)
	devicetest.Must(t, witness.Sync(ctx))
	for n, at := range d.acknowledged {
		if _, err := witness.Get(ctx, client.Ref{Region: regionOf(n), Type: "postings", ID: fmt.Sprint(n)}); err != nil {
			t.Logf("the office has lost its writes from number %d of %d, which are those of %v", n, len(d.acknowledged), d.acknowledged[len(d.acknowledged)-1].Sub(at))
			if at.Before(saved) {
				t.Error(err)
			}
			break
		}
	}
	if len(d.acknowledged) == 0 || !d.acknowledged[0].Before(saved) {
		t.Error("the office had saved nothing")
	}
	for i, made := range d.edits {
		jobs := 0
		for r, err := range witness.List(ctx, regionOf(i), "jobs") {
			devicetest.Must(t, err)
			if count, _ := json.Marshal(r.Fields["count"]); r.ID != "total" {
				jobs++
			} else if string(count) != fmt.Sprint(made) {
				t.Errorf("tablet %d has counted to %d, and the record says %s", i, made, count)
			}
			for _, file := range r.Fields.Files() {
				content, err := witness.Fetch(ctx, r.Ref, file)
				devicetest.Must(t, err)
				if photo, err := io.ReadAll(content); errors.Join(err, content.Close()) != nil || string(photo) != r.String() {
					t.Errorf("the photo of %v is %q: %v", r.Ref, photo, err)
				}
			}
		}
		if jobs != made {
			t.Errorf("tablet %d has made %d jobs, and there are %d", i, made, jobs)
		}
	}
}

// The cluster is lost just before a point is due, with its folder. Only the backup and the key are left.
func TestTheRunbookBringsBackAClusterThatWasDestroyedUnderLoad(t *testing.T) {
	t.Parallel()
	d := newDisaster(t, localcluster.Options{Nodes: 3})
	d.Run(d.page("grouplog backup start /") + "A restore needs grouplog-cluster/backup-key.json...The newest backup is ...\n$ cp grouplog-cluster/backup-key.json .\n")
	time.Sleep(115 * time.Second)
	d.Run(d.page("grouplog backup verify") + "Every checksum matches in ...Verified backup ...\n$ grouplog device revoke stolen\n")
	destroyed := time.Now()
	devicetest.Must(t, errors.Join(d.Kill(0), d.Kill(1), d.Kill(2), os.RemoveAll(d.Dir())))
	d.stopOffice()

	var starting sync.WaitGroup
	defer starting.Wait()
	waiting, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	for _, name := range []string{"n1", "n2", "n3"} {
		starting.Go(func() {
			for identity := "restored/nodes/" + name + ".json"; loops.Sleep(waiting, 100*time.Millisecond); {
				if _, err := os.Stat(filepath.Join(filepath.Dir(d.Dir()), identity)); err == nil {
					serveIn(t, d.Shell, identity, name)
					return
				}
			}
		})
	}
	d.Run(d.page("grouplog restore /", "sync1.example.com", d.node(0), "sync4.example.com", d.node(1), "sync5.example.com", d.node(2)) + "...Formed cluster ...Tablets are held off...operator.json\n" +
		d.page("grouplog backup start --profile") + "...The newest backup is ...\n" +
		d.page("grouplog tablets release") + "...\n" +
		"$ grouplog device revoked --profile restored/operator.json\nstolen\n")
	if !t.Failed() {
		d.verify(destroyed.Add(-90 * time.Second))
	}
}
