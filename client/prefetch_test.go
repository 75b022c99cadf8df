package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// A sync looks only at what it has noted as changed. Whatever the change, the cache must end as if it had looked at everything.
func TestCacheFollowsEveryKindOfChange(t *testing.T) {
	t.Parallel()
	const meteredBytes = 150
	site, random := devicetest.NewSite(t, 1), rand.New(rand.NewPCG(1, 2))
	config := configFor(site, "ana")
	config.Files.MeteredBytes = meteredBytes
	ana, ben := newCamera(t, config), newCamera(t, configFor(site, "ben"))
	must(t, ana.SetPrefetch(client.Prefetch{Need: photoNeed}))
	var files []client.File
	for i := range 12 {
		file, err := ben.AddFile("", bytes.NewReader(bytes.Repeat([]byte{byte(i)}, 100+10*i)))
		must(t, err)
		files = append(files, file)
		must(t, ben.Apply(client.Put(photoRef(fmt.Sprint(i%6)), client.Fields{"image": file}).At(fmt.Sprint("p", i%3))))
	}
	must(t, ben.Sync(site.Ctx))
	site.Split(record.Table{Region: "north", Type: "photos"}, "p1")
	metered := false
	for step := range 150 {
		ref, file, place := photoRef(fmt.Sprint(random.IntN(6))), files[random.IntN(len(files))], fmt.Sprint("p", random.IntN(3))
		_, absent := ben.Get(site.Ctx, ref)
		kind := random.IntN(9)
		switch {
		case kind == 0 || absent != nil:
			must(t, ben.Apply(client.Put(ref, client.Fields{"image": file}).At(place)))
		case kind == 1:
			must(t, ben.Apply(client.Patch(ref, client.Fields{"image": file})))
		case kind == 2:
			must(t, ben.Apply(client.Delete(ref)))
		case kind == 3:
			must(t, ana.Apply(client.Put(ref, client.Fields{}).At(place)))
		case kind == 4:
			must(t, ana.SetNeeds(client.Need{Region: "north", Type: "photos", From: place}))
		case kind == 5:
			must(t, ana.RemoveFile(file))
		case kind == 6:
			metered = !metered
			ana.SetMetered(metered)
		}
		must(t, ben.Sync(site.Ctx))
		if random.IntN(3) == 0 {
			site.Trim()
		}
		if random.IntN(4) == 0 {
			must(t, ana.SyncRecords(site.Ctx))
			ana.restart()
			metered = false
		}
		must(t, ana.Sync(site.Ctx))
		named := map[string]bool{}
		for r, err := range ana.Select(site.Ctx, "true") {
			must(t, err)
			for _, file := range r.Fields.Files() {
				named[file.Hash] = true
			}
		}
		for i, file := range files {
			mayWait := named[file.Hash] && metered && file.Size > meteredBytes
			if held := ana.state(file) == client.FileCached; held != named[file.Hash] && !mayWait {
				t.Fatalf("after step %d, of kind %d, file %d is held: %v", step, kind, i, held)
			}
		}
	}
}

func TestPrefetchPoliciesOutlastDamageToTheirPage(t *testing.T) {
	t.Parallel()
	ana, policy := newCamera(t, client.Config{}), client.Prefetch{Need: photoNeed, MaxBytes: 123456}
	must(t, errors.Join(ana.SetPrefetch(policy), ana.Close()))
	flip(t, ana.path+"-files", textAt("123456"))
	ana.restart()
	if policies, err := ana.Prefetches(); err != nil || !slices.Equal(policies, []client.Prefetch{policy}) {
		t.Errorf("the policies are %v: %v", policies, err)
	}
}
