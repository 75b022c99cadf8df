package console_test

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/server/retention"
	"github.com/grouplog/grouplog/internal/server/rulebook"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
)

var northOrders, fleetNews = client.Need{Region: "north", Type: "order"}, client.Need{Region: "_fleet", Type: "news"}

// tablet opens a real one, whose token covers a region.
func (s *site) tablet(name, region string, needs ...client.Need) *client.Client {
	scopes := []string{auth.RegionScope(region)}
	token := must(s.IssueToken(auth.Claims{Device: name, Read: scopes, Write: scopes}))
	tablet := must(client.Open(filepath.Join(s.TempDir(), "store"), client.Config{Servers: s.Addrs(), TLS: s.TLS(), Token: exchange.FixedToken(token)}))
	s.Cleanup(func() { must(0, tablet.Close()) })
	must(0, tablet.SetNeeds(needs...))
	return tablet
}

// goLive returns once so many more tablets are live.
func (s *site) goLive(tablets int, region string, needs ...client.Need) (all []*client.Client) {
	for i := range tablets {
		tablet := s.tablet(fmt.Sprint(region, i), region, needs...)
		all = append(all, tablet)
		go func() { _ = tablet.Live(s.Context()) }()
	}
	s.awaitTraffic("they are live", func(t traffic) bool { return t.Live == float64(tablets) })
	return all
}

type traffic struct {
	Syncs, Refusals map[string]float64
	Live            float64
}

func (s *site) traffic() traffic {
	var byNode map[string]traffic
	must(0, s.Admin().Call(s.Context(), http.MethodGet, "/admin/v1/traffic", nil, &byNode))
	return byNode["n1"]
}

func (s *site) awaitTraffic(what string, holds func(traffic) bool) {
	s.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(s.traffic()); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("it is not so that %s: %+v", what, s.traffic())
		}
	}
}

func (s *site) warnsOfRefusals() bool {
	return strings.Contains(fmt.Sprint(must(s.Status(s.Context())).Nodes[0].Warnings), "has refused")
}

func TestSyncsThatGetOnlyTheFleetsTablesAreNotGreen(t *testing.T) {
	s, b := browse(t, 1)
	for i := range 20 {
		_ = s.tablet(fmt.Sprint("t", i), "nroth", fleetNews, northOrders).Sync(s.Context())
	}
	b.await("#verdict:is(.warn, .bad)", "100% of its syncs", "forbidden")
}

func TestALiveTabletCountsAsRefusedForAsLongAsATableIs(t *testing.T) {
	t.Parallel()
	s, b := browse(t, 1)
	tablets := s.goLive(20, "nroth", fleetNews, northOrders)
	b.await("#verdict:is(.warn, .bad)", "100% of its syncs", "forbidden")
	time.Sleep(time.Minute) // what has ended is forgotten by then
	if !s.warnsOfRefusals() {
		t.Error("the warning has gone")
	}
	for _, tablet := range tablets {
		must(0, tablet.SetNeeds(fleetNews))
	}
	b.holds(`!document.querySelector("#nodes").textContent.includes("has refused")`)
}

func TestOneRevokedTabletBesideLiveOnesIsNoWarning(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	s.goLive(8, "north", northOrders)
	if done := s.traffic().Syncs["done"]; done < 8 {
		t.Errorf("%v syncs count as done", done)
	}
	for i, name := range []string{"lost", "stolen"} {
		token := must(s.IssueToken(auth.Claims{Device: name, Read: []string{auth.Everything}}))
		must(0, s.Admin().Revoke(s.Context(), name))
		for range 30 {
			s.sync(token, "north")
		}
		if warns := s.warnsOfRefusals(); warns != (i > 0) {
			t.Errorf("with %d revoked tablets, a warning is %v", i+1, warns)
		}
	}
}

func TestASyncAfterATrimCountsNoRefusal(t *testing.T) {
	s, b := browse(t, 1)
	b.ignoreFillingDisk()
	var tablets []*client.Client
	for i := range 20 {
		tablet := s.tablet(fmt.Sprint("t", i), "north", northOrders)
		tablets = append(tablets, tablet)
		must(0, tablet.Apply(client.Put(client.Ref{Region: "north", Type: "order", ID: fmt.Sprint(i)}, client.Fields{"n": i})))
		must(0, tablet.Sync(s.Context()))
	}
	s.as("office", http.MethodPut, "/v1/tables/north/order/records/last", `{"fields":{}}`)
	must(0, s.Admin().Call(s.Context(), http.MethodPost, retention.TrimPath, retention.TrimRequest{Before: time.Now().Add(time.Second)}, nil))
	for _, tablet := range tablets {
		must(0, tablet.Sync(s.Context()))
	}
	if seen := s.traffic(); len(seen.Refusals) > 0 || s.warnsOfRefusals() {
		t.Errorf("the node counts %+v", seen)
	}
	b.submit("#device input", "t0")
	b.holds(`document.querySelectorAll("#device tbody .good").length >= 2 && !document.querySelector("#device tbody :is(.warn, .bad)")`)
}

func TestARuleThatRejectsEveryEditIsAWarning(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	must(0, s.Admin().Call(s.Context(), http.MethodPost, rulebook.Path, rules.Rule{Type: "order", Name: "never", Check: "false", Message: "no"}, nil))
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	tablets := []*client.Client{s.tablet("a", "north", northOrders), s.tablet("b", "north", northOrders)}
	for i := range 24 {
		must(0, tablets[i%2].Apply(client.Put(client.Ref{Region: "north", Type: "order", ID: fmt.Sprint(i)}, client.Fields{"n": i})))
		must(0, tablets[i%2].Sync(ctx))
	}
	if !s.warnsOfRefusals() {
		t.Errorf("no warning after %+v", s.traffic())
	}
}
