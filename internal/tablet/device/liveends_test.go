package device_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestLiveRenewsATokenThatHasExpiredAgainDuringAnOutage(t *testing.T) {
	t.Parallel()
	var requests, renewals atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		wire.Refuse([]string{wire.CodeUnavailable, wire.CodeTokenExpired}[requests.Add(1)%2], "no").Write(w)
	}))
	defer server.Close()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	tab := newTablet(t, device.Config{
		Addresses: []string{server.Listener.Addr().String()}, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig,
		Token: func(_ context.Context, expired bool) (string, error) {
			if expired && renewals.Add(1) == 3 {
				stop()
			}
			return fmt.Sprint("token", renewals.Load()), nil
		},
	}, orders)
	if err := tab.Live(ctx); renewals.Load() < 3 {
		t.Errorf("Live ended after %d renewals: %v", renewals.Load(), err)
	}
}

func TestLiveRenewsATokenThatARequestHasOutlasted(t *testing.T) {
	t.Parallel()
	for life, renews := range map[time.Duration]bool{time.Second: true, time.Hour: false, -time.Hour: false} {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { wire.Refuse(wire.CodeTokenExpired, "no").Write(w) }))
		defer server.Close()
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		var renewals atomic.Int64
		tab := newTablet(t, device.Config{
			Addresses: []string{server.Listener.Addr().String()}, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig,
			Token: func(_ context.Context, expired bool) (string, error) {
				if expired && renewals.Add(1) == 3 {
					stop()
				}
				claims := jwt.MapClaims{"jti": fmt.Sprint(renewals.Load()), "iat": 1e9, "exp": 1e9 + life.Seconds()}
				return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte("key"))
			},
		}, orders)
		if err := tab.Live(ctx); renews != (renewals.Load() >= 3) {
			t.Errorf("with tokens of %v, Live ended after %d renewals: %v", life, renewals.Load(), err)
		}
	}
}

func TestLiveSendsEditsWhileItsOnlyNeedIsUnavailable(t *testing.T) {
	t.Parallel()
	site, south := siteWithTally(t, 1), record.Table{Region: "south", Type: orders.Type}
	var down, noticed atomic.Bool
	down.Store(true)
	config := withOutage(t, site, site.Config("ana"), south.Region, &down)
	config.Observer.Failure = func(string, error) { noticed.Store(true) }
	tab := newTablet(t, config, south)
	tab.goLive()
	site.Eventually("the outage is noticed", noticed.Load)
	tab.save(orders.Region, edit(pb.Edit_PUT, "report", "1", "", "n", "1"))
	site.Eventually("the edit is saved", func() bool {
		summary, err := tab.store.Summary()
		return err == nil && len(summary.Unsaved) == 0
	})
}

func TestLiveSendsTheNextUsersEditsWhileItsOnlyNeedIsUnavailable(t *testing.T) {
	t.Parallel()
	site, south := siteWithTally(t, 1), record.Table{Region: "south", Type: orders.Type}
	var down, noticed, signedIn atomic.Bool
	config, tokens := withOutage(t, site, site.Config("ana"), south.Region, &down), map[bool]string{false: site.Token("ana"), true: site.Token("ben")}
	config.Observer.Failure = func(string, error) { noticed.Store(true) }
	config.Token = func(context.Context, bool) (string, error) { return tokens[signedIn.Load()], nil }
	tab := newTablet(t, config, south)
	must(t, tab.store.Apply("ben", []sqlstore.Edit{{Region: orders.Region, Edit: edit(pb.Edit_PUT, "report", "1", "", "n", "1")}}))
	down.Store(true)
	tab.goLive()
	site.Eventually("the outage is noticed", noticed.Load)
	signedIn.Store(true)
	tab.Edited()
	site.Eventually("his edit is saved", func() bool {
		summary, err := tab.store.Summary()
		return err == nil && len(summary.Unsaved) == 0
	})
}

func TestAProxysLimitOnSizeDoesNotEndLive(t *testing.T) {
	t.Parallel()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var requests atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if requests.Add(1) == 3 {
			stop()
		}
		http.Error(w, "<html>", http.StatusRequestEntityTooLarge)
	}))
	defer server.Close()
	tab := newTablet(t, device.Config{
		Addresses: []string{server.Listener.Addr().String()}, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig, Token: exchange.FixedToken("t"),
	}, orders)
	if err := tab.Live(ctx); requests.Load() < 3 || !strings.Contains(err.Error(), "raise its limit") {
		t.Errorf("Live ended after %d requests: %v", requests.Load(), err)
	}
}

func TestLiveOutlastsAChangeOfMostOfTheNeedsThatItMayHave(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	tab := newTablet(t, site.Config("ana"))
	tab.goLive()
	for _, district := range []string{"a", "b"} {
		var needs []device.Need
		for table := range 20 {
			need := device.Need{Table: record.Table{Region: "north", Type: fmt.Sprint("t", table)}}
			for i := range 425 {
				place := fmt.Sprintf("%s%04d", district, 2*i)
				need.Ranges = append(need.Ranges, record.Places(place, place))
			}
			needs = append(needs, need)
		}
		site.Write("north", edit(pb.Edit_PUT, "t0", district, district+"0000", "n", "1"))
		must(t, tab.SetNeeds(needs))
		site.Eventually("the district has arrived", func() bool {
			return t.Failed() || tab.field(needs[0].Table, district, "n") == "1" && tab.Status().Phase == device.UpToDate
		})
	}
}
