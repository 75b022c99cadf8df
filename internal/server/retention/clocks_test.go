package retention_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/check/hooks"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/retention"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// Tokens outlast this, and the policy of these tests does not.
const wrongBy = 3 * time.Hour

func jumpingSite(t *testing.T, nodes int) *devicetest.Site {
	return devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: nodes, Shards: 6, Binary: localcluster.Binary(t, "testhooks")}))
}

// setClock restarts a node with its clock so far ahead.
func setClock(t *testing.T, site *devicetest.Site, node int, skew time.Duration) {
	must(t, site.Stop(node))
	must(t, hooks.Conditions{Skew: skew}.Impose(site.DataDir(node)))
	must(t, site.Start(node))
	must(t, site.WaitSettled(site.Ctx))
}

func trimOlder(ctx context.Context, site *devicetest.Site, age string) error {
	return site.Admin().Call(ctx, http.MethodPost, retention.TrimPath+"?age="+age, retention.TrimRequest{Before: time.Now()}, nil)
}

func put(site *devicetest.Site, region, id string) {
	site.Write(region, devicetest.Edit(pb.Edit_PUT, orders.Type, id, "", "n", "1"))
}

// logIsWhole reports whether a region's first write is still in its log.
func logIsWhole(site *devicetest.Site, region string) bool {
	return !strings.Contains(site.Office("/v1/tables/"+region+"/order/groups/1?from=0"), `"snapshot"`)
}

func TestOneWrongClockNeitherStampsNorTrims(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{wrongBy, -wrongBy} {
		t.Run(skew.String(), func(t *testing.T) {
			t.Parallel()
			site := jumpingSite(t, 3)
			site.Eventually("the clocks are compared", func() bool { return trimOlder(site.Ctx, site, "1h") == nil })
			must(t, site.WaitSettled(site.Ctx)) // each node has then read every clock
			must(t, hooks.Conditions{Skew: skew}.Impose(site.DataDir(0)))
			policy := retention.Policy{MaxAge: time.Hour, ShardBytes: 1 << 30, EraseWithin: 20 * time.Second}
			must(t, site.Admin().Call(site.Ctx, http.MethodPut, retention.PolicyPath, policy, nil))
			const regions = 24 // so that each node leads some
			for i := range regions {
				put(site, fmt.Sprint("r", i), "a")
			}
			time.Sleep(2 * policy.EraseWithin / 8) // the policy is applied meanwhile
			must(t, trimOlder(site.Ctx, site, "1h"))
			for i := range regions {
				region := fmt.Sprint("r", i)
				if !logIsWhole(site, region) {
					t.Fatalf("the log of %s was trimmed in its first hour", region)
				}
				var page struct{ Changes []struct{ Time time.Time } }
				must(t, json.Unmarshal([]byte(site.Office("/v1/feed?region="+region)), &page))
				if len(page.Changes) != 1 || time.Since(page.Changes[0].Time).Abs() > time.Hour {
					t.Errorf("the changes of %s are dated %v", region, page.Changes)
				}
			}
		})
	}
}

// The token is good for 90 days and a key for seven, and every request goes to the node whose clock is past both.
func TestOneWrongClockExpiresNoTokenAndNoKey(t *testing.T) {
	t.Parallel()
	site := jumpingSite(t, 3)
	site.Eventually("the clocks are compared", func() bool { return trimOlder(site.Ctx, site, "1h") == nil })
	add := keyedAdds(t, site)
	const regions = 24
	var first [regions][]byte
	for i := range regions {
		put(site, fmt.Sprint("r", i), "a")
		first[i] = add(i, 0)
	}
	must(t, hooks.Conditions{Skew: 100 * 24 * time.Hour}.Impose(site.DataDir(0)))
	for i := range regions * 24 { // one key in 32 clears up after the old ones
		add(i%regions, 1+i)
	}
	for i := range regions {
		if again := add(i, 0); !bytes.Equal(again, first[i]) {
			t.Errorf("the receipt was %s, and is %s for the same key", first[i], again)
		}
	}
}

// A single node has nobody to outvote its clock.
func TestAStampInTheFutureStopsNoTrim(t *testing.T) {
	t.Parallel()
	site := jumpingSite(t, 1)
	setClock(t, site, 0, wrongBy)
	put(site, "north", "a")
	setClock(t, site, 0, 0)
	put(site, "north", "b")
	site.Trim()
	if logIsWhole(site, "north") {
		t.Error("a trim by time stopped at the stamp")
	}
	setClock(t, site, 0, wrongBy)
	put(site, "east", "a")
	setClock(t, site, 0, 0)
	must(t, trimOlder(site.Ctx, site, "0s"))
	if logIsWhole(site, "east") {
		t.Error("a trim of everything left the last entry")
	}
}

func TestATrimLeavesANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	site := devicetest.SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: 3, Shards: 6, Partitionable: true}))
	for i := range 24 {
		put(site, fmt.Sprint("r", i), "a")
	}
	must(t, site.Partition([]int{0}, []int{1, 2}))
	ctx, cancel := context.WithTimeout(site.Ctx, 2*time.Minute)
	defer cancel()
	must(t, trimOlder(ctx, site, "0s"))
	site.Heal()
	config := site.Config("office")
	for node := range site.Size() {
		only := exchange.New(exchange.Options{Addresses: site.Addrs()[node:][:1], OnlyAddresses: true, TLS: config.TLS, Token: config.Token})
		defer only.Close()
		for i := range 24 {
			// A node that has just come back may be unavailable. Its first answer counts.
			var body *exchange.Body
			var err error
			site.Eventually("the node answers", func() bool {
				body, err = only.Do(site.Ctx, exchange.Request{Method: http.MethodGet, Path: fmt.Sprintf("/v1/tables/r%d/order/groups/1?from=0", i)})
				return err == nil || wire.RefusalFor(err).Code != wire.CodeUnavailable
			})
			must(t, err)
			reply, err := io.ReadAll(body)
			body.Close()
			if err != nil || !bytes.Contains(reply, []byte(`"snapshot"`)) {
				t.Fatalf("the log of r%d is still on node %d: %v", i, node, err)
			}
		}
	}
}

func TestOneWrongClockMisdatesNoTokenAndNoBackup(t *testing.T) {
	t.Parallel()
	site := jumpingSite(t, 3)
	must(t, site.WaitSettled(site.Ctx))
	must(t, hooks.Conditions{Skew: wrongBy}.Impose(site.DataDir(0)))
	site.Eventually("status tells of the clock", func() bool {
		status, err := site.Status(site.Ctx)
		return err == nil && strings.Contains(fmt.Sprint(status.Nodes[0]), "its clock is off by 3h")
	})
	fast := site.Admin().At(site.Addrs()[0])
	token, err := fast.IssueToken(site.Ctx, auth.Claims{Device: "d", Lifetime: time.Hour})
	must(t, err)
	var claims jwt.RegisteredClaims
	_, _, err = jwt.NewParser().ParseUnverified(token, &claims)
	must(t, err)
	if left := time.Until(claims.ExpiresAt.Time); (left - time.Hour).Abs() > 10*time.Minute {
		t.Errorf("a token for an hour has %v left", left)
	}
	taken, err := backup.Take(site.Ctx, fast, t.TempDir(), backup.Options{})
	must(t, err)
	must(t, taken.CheckClock(time.Now()))
}

// A node that restarts has only two clocks to go by, and cannot tell which is right.
func TestClocksInDisputeExpireNoTokenAndMisdateNothing(t *testing.T) {
	t.Parallel()
	site := jumpingSite(t, 3)
	must(t, site.WaitSettled(site.Ctx))
	must(t, hooks.Conditions{Skew: wrongBy}.Impose(site.DataDir(1)))
	must(t, site.Stop(2))
	must(t, site.Stop(0))
	must(t, site.Start(0))
	config := site.Config("office")
	ask := func(lifetime time.Duration) error {
		token, err := site.IssueToken(auth.Claims{Device: "office", Read: []string{auth.Everything}, Lifetime: lifetime})
		must(t, err)
		node := exchange.New(exchange.Options{Addresses: site.Addrs()[:1], TLS: config.TLS, Token: exchange.FixedToken(token)})
		defer node.Close()
		body, err := node.Do(site.Ctx, exchange.Request{Method: http.MethodGet, Path: "/v1/tables"})
		if err == nil {
			body.Close()
		}
		return err
	}
	site.Eventually("a token that outlasts both clocks is accepted", func() bool { return ask(2*wrongBy) == nil })
	restarted := site.Admin().At(site.Addrs()[0])
	site.Eventually("the node has read the fast clock", func() bool { return ask(time.Hour) != nil })
	for lifetime, code := range map[time.Duration]string{time.Hour: wire.CodeUnavailable, -time.Hour: wire.CodeTokenExpired} {
		if err := ask(lifetime); err == nil || wire.RefusalFor(err).Code != code {
			t.Errorf("a token with %v left gets %v, not %s", lifetime, err, code)
		}
	}

	ctx, cancel := context.WithTimeout(site.Ctx, 3*time.Second)
	defer cancel()
	if _, err := restarted.IssueToken(ctx, auth.Claims{Device: "d", Lifetime: time.Hour}); err == nil {
		t.Error("a token for an hour was issued by clocks that are three apart")
	}
	token, err := restarted.IssueToken(site.Ctx, auth.Claims{Device: "d"})
	must(t, err)
	var claims jwt.RegisteredClaims
	_, _, err = jwt.NewParser().ParseUnverified(token, &claims)
	must(t, err)
	if left := time.Until(claims.ExpiresAt.Time); left > auth.DefaultLifetime {
		t.Errorf("a token outlives its lifetime by %v", left-auth.DefaultLifetime)
	}
	taken, err := backup.Take(site.Ctx, restarted, t.TempDir(), backup.Options{})
	must(t, err)
	must(t, taken.CheckClock(time.Now()))
}

func TestAJumpOfTheOnlyClockExpiresNoKeyAndNoLog(t *testing.T) {
	t.Parallel()
	site := jumpingSite(t, 1)
	policy := retention.Policy{MaxAge: time.Hour, ShardBytes: 1 << 30, EraseWithin: 20 * time.Second}
	must(t, site.Admin().Call(site.Ctx, http.MethodPut, retention.PolicyPath, policy, nil))
	put(site, "r0", "a")
	add := keyedAdds(t, site)
	first := add(0, 0)
	setClock(t, site, 0, 9*24*time.Hour)
	for key := range 200 {
		add(0, 1+key)
	}
	time.Sleep(2 * policy.EraseWithin / 8) // the policy is applied meanwhile
	if again := add(0, 0); !bytes.Equal(again, first) {
		t.Errorf("the receipt was %s, and is %s for the same key", first, again)
	}
	if !logIsWhole(site, "r0") {
		t.Error("the log was trimmed in its first hour")
	}
}

// keyedAdds sends adds with idempotency keys to the first node.
func keyedAdds(t *testing.T, site *devicetest.Site) func(region, key int) []byte {
	config := site.Config("office")
	node := exchange.New(exchange.Options{Addresses: config.Addresses[:1], TLS: config.TLS, Token: config.Token})
	t.Cleanup(node.Close)
	return func(region, key int) (receipt []byte) {
		upload := fmt.Appendf(nil, `{"region":"r%d","edits":[{"op":"add","type":"order","id":"a","fields":{"n":1}}]}`, region)
		site.Eventually("the upload is answered", func() bool {
			header := http.Header{"Idempotency-Key": {fmt.Sprint(region, "-", key)}, "Content-Type": {"application/json"}}
			body, err := node.Do(site.Ctx, exchange.Request{Method: http.MethodPost, Path: "/v1/uploads", Header: header, Body: upload})
			if err != nil {
				if wire.RefusalFor(err).Code == wire.CodeTokenExpired {
					t.Fatal(err)
				}
				return false
			}
			defer body.Close()
			receipt, err = io.ReadAll(body)
			return err == nil
		})
		return receipt
	}
}

func TestANodeWhoseClockIsOutsideTheCertificatesDatesServes(t *testing.T) {
	t.Parallel()
	site := jumpingSite(t, 3)
	for _, years := range []time.Duration{-2, 3} {
		setClock(t, site, 0, years*365*24*time.Hour)
		must(t, site.Stop(1))
		put(site, "north", years.String())
		must(t, site.Start(1))
		must(t, site.WaitSettled(site.Ctx))
	}
}

func TestANodeThatHasMissedSlowClocksExpiresNoKey(t *testing.T) {
	t.Parallel()
	site := jumpingSite(t, 3)
	restart := func(skew time.Duration) {
		for node := range 2 {
			must(t, site.Kill(node))
			must(t, hooks.Conditions{Skew: skew}.Impose(site.DataDir(node)))
		}
		for node := range 2 {
			must(t, site.Start(node))
		}
	}
	const regions = 24 // so that each node leads some
	for i := range regions {
		put(site, fmt.Sprint("r", i), "a")
	}
	must(t, site.Kill(2))
	restart(-9 * 24 * time.Hour)
	add := keyedAdds(t, site)
	var first [regions][]byte
	for i := range regions {
		first[i] = add(i, 0)
	}
	time.Sleep(2 * cluster.ClockTolerance) // or the others' start would pass for one before the node left
	restart(0)
	must(t, site.Start(2))
	must(t, site.WaitSettled(site.Ctx))
	site.Eventually("the node that was away leads a shard of regions", func() bool {
		status, err := site.Status(site.Ctx)
		return err == nil && slices.ContainsFunc(status.Shards[2:], func(s cluster.ShardStatus) bool { return s.Leader == site.Name(2) })
	})
	for i := range regions * 24 { // one key in 32 clears up after the old ones
		add(i%regions, 1+i)
	}
	for i := range regions {
		if again := add(i, 0); !bytes.Equal(again, first[i]) {
			t.Errorf("the receipt was %s, and is %s for the same key", first[i], again)
		}
	}
}
