package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/rulebook"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// judge stands in for PostgreSQL's connector, and publishes rows and verdicts when the test says so.
type judge struct {
	*devicetest.Site
	t testing.TB
}

// newJudge returns one that has published order 17 with an hour, and Ana's tablet, which has that.
func newJudge(t *testing.T) (judge, *app) {
	t.Parallel()
	return startJudge(t)
}

func startJudge(t testing.TB) (judge, *app) {
	j := judge{devicetest.NewSite(t, 1), t}
	j.takeRequests()
	j.publish(seventeen, "1")
	return j, newApp(t, j.user("ana"), north, south).sync()
}

func (j judge) takeRequests() {
	rule := rules.Rule{Type: request.Type, Name: "postgres", Check: "true", Message: "no", Requested: []string{"order"}}
	must(j.t, j.Admin().Call(j.Ctx, http.MethodPost, rulebook.Path, rule, nil))
}

func (j judge) user(name string) client.Config {
	return only(j.Site, name, "north/*", "south/*", "*/"+request.Type)
}

type asked struct {
	ID     string
	Fields request.Request
}

// requests returns those that the cluster has been given, in order.
func (j judge) requests() (all []asked) {
	for from, more := "", true; more; {
		var feed struct {
			Changes []asked
			Cursor  string
			More    bool
		}
		must(j.t, json.Unmarshal([]byte(j.Office("/v1/feed?limit=10000&type="+request.Type+from)), &feed))
		all, from, more = append(all, feed.Changes...), "&cursor="+feed.Cursor, feed.More
	}
	return all
}

func (a asked) sender() string { return request.Sender(a.Fields.Stream) }

func (j judge) publish(ref client.Ref, hours string, included ...asked) {
	pairs, marks := []string{"hours", hours}, map[string]int64{}
	for _, a := range included {
		marks[a.Fields.Marker()] = max(marks[a.Fields.Marker()], a.Fields.Number)
	}
	if text, _ := json.Marshal(marks); len(marks) > 0 {
		pairs = append(pairs, request.MarksField, string(text))
	}
	j.Write(ref.Region, devicetest.Edit(pb.Edit_PUT, ref.Type, ref.ID, "p", pairs...))
}

func (j judge) remove(ref client.Ref) {
	j.Write(ref.Region, devicetest.Edit(pb.Edit_DELETE, ref.Type, ref.ID, ""))
}

func (j judge) decide(a asked, code string) {
	put := devicetest.Edit(pb.Edit_PUT, request.VerdictType, request.VerdictID(a.sender(), a.ID), a.sender())
	put.Fields = []*pb.Field{{Name: request.SealedField, Kind: pb.Field_BYTES, Value: request.Verdict{Code: code, Message: code}.Seal(a.Fields.Key)}}
	j.Write(request.Region(a.sender()), put)
}

func TestARequestCountsOnceWhetherItsRowOrItsVerdictComesFirst(t *testing.T) {
	j, a := newJudge(t)
	a.apply(addHours(2)).apply(addHours(4)).want(seventeen, `pending p {"hours":7}`)
	a = a.as(j.user("ana")).sync()
	a.want(seventeen, `saved p {"hours":7}`)
	sent := j.requests()

	j.publish(seventeen, "11") // somebody else's
	a.sync().want(seventeen, `saved p {"hours":17}`)
	j.publish(seventeen, "13", sent[0])
	a.sync().sync().want(seventeen, `saved p {"hours":17}`)
	j.decide(sent[0], "")
	j.decide(sent[1], "")
	a.sync().want(seventeen, `saved p {"hours":17}`)
	a = a.as(offline(j.user("ana")))
	if a.Sync(t.Context()) == nil {
		t.Fatal("it synced without a link")
	}
	a.want(seventeen, `saved p {"hours":17}`)
	j.publish(seventeen, "17", sent[1])
	a = a.as(j.user("ana")).sync()
	a.want(seventeen, `synced p {"hours":17}`)
	j.publish(seventeen, "17") // the mark has expired
	a.sync().want(seventeen, `synced p {"hours":17}`)
	if n := a.count("SELECT count(*) FROM records"); n != 1 || len(a.Needs()) != 2 {
		t.Errorf("the app sees %d records, and the needs %v", n, a.Needs())
	}
}

func TestARequestIsShownOnItsRowInEveryRegion(t *testing.T) {
	j, a := newJudge(t)
	a.apply(addHours(2)).sync()
	j.publish(inTheSouth, "1")
	a.sync().want(inTheSouth, `saved p {"hours":3}`)
	a.apply(client.Add(inTheSouth, client.Fields{"hours": 4})).want(seventeen, `pending p {"hours":7}`)
	j.publish(inTheSouth, "3", j.requests()[0])
	a.sync().want(inTheSouth, `saved p {"hours":7}`)
	a.want(seventeen, `saved p {"hours":7}`)
	j.remove(seventeen)
	j.remove(inTheSouth)
	a.sync().apply(addHours(8)).sync().want(seventeen, "none")
	if sent := j.requests(); len(sent) != 3 {
		t.Error(sent)
	}
}

func TestARequestSaysWhatItsAuthorAskedAndSaw(t *testing.T) {
	j, a := newJudge(t)
	old, next := j.user("ana"), j.user("ana")
	old.AppVersion, next.AppVersion = "1", "2"
	a = a.as(old).apply(
		client.Put(seventeen, client.Fields{"hours": 1, "note": "<b>", "scan": []byte{0, 255}}),
		client.Patch(seventeen, client.Fields{"hours": json.RawMessage("0.10000000000000000001"), "note": client.Absent}).If(client.Fields{"hours": 1}),
		client.Put(order("south", 18), client.Fields{}).At("q").IfNew(),
		client.Delete(seventeen))
	a.as(next).sync()
	const want = `[{"op":"patch","region":"north","type":"order","id":"17","fields":{"note":"\u003cb\u003e","scan":"\\x00ff"},"seen":{}},` +
		`{"op":"patch","region":"north","type":"order","id":"17","fields":{"hours":0.10000000000000000001,"note":null},"seen":{"hours":1,"note":"\u003cb\u003e"},"require":{"hours":1}},` +
		`{"op":"put","region":"south","type":"order","id":"18","place":"q","fields":{},"if_new":true},` +
		`{"op":"delete","region":"north","type":"order","id":"17","fields":{},"seen":{"hours":0.10000000000000000001,"scan":"\\x00ff"}}]`
	if sent := j.requests(); len(sent) != 1 || string(sent[0].Fields.Edits) != want || sent[0].Fields.Author != "ana" || sent[0].Fields.AppVersion != "1" {
		t.Errorf("%s", jsonOf(t, sent))
	}
}

func TestEditsThatCanMakeNoRequestQueueNothing(t *testing.T) {
	_, a := newJudge(t)
	for code, edits := range map[string][]client.Edit{
		"precondition_failed": {addHours(1), client.Patch(seventeen, client.Fields{"a": 1}).If(client.Fields{"hours": 1})},
		"wrong_kind":          {client.Append(seventeen, client.Fields{"hours": 1})},
		"too_large":           {client.Patch(seventeen, client.Fields{"scan": noise(1600 << 10)})},
		"invalid_edit":        {client.Move(seventeen, "south")},
		"invalid_edit ":       {addHours(1), client.Put(client.Ref{Region: "north", Type: "note", ID: "1"}, client.Fields{})},
	} {
		if err := a.Apply(edits...); client.Code(err) != strings.TrimSpace(code) || a.status().Unsaved > 0 {
			t.Error(code, ": ", err)
		}
		a.want(seventeen, `synced p {"hours":1}`)
	}
}

func TestARefusedRequestIsAProblemThatCanBeMadeAgain(t *testing.T) {
	j, a := newJudge(t)
	a.apply(addHours(2), client.Patch(seventeen, client.Fields{"note": "x"})).apply(addHours(4)).sync()
	sent := j.requests()
	j.decide(sent[0], "P0001")
	a.sync().sync().want(seventeen, `problem p {"hours":5}`)
	problems := a.wantProblems(`rejected P0001 {"hours":2} null`, `rejected P0001 {"note":"x"} null`)
	if p := problems[0]; p.Author != "ana" || p.Message != "P0001" || p.Call != problems[1].Call {
		t.Errorf("%+v", p)
	}
	must(t, a.ResolveAll([]int64{problems[0].ID, problems[1].ID}, problems[0].Edit))
	a.sync().want(seventeen, `saved p {"hours":7}`)

	// A restored PostgreSQL may refuse what it had applied.
	j.publish(seventeen, "5", sent[1])
	j.decide(sent[1], "")
	a.sync().sync().wantProblems()
	j.publish(seventeen, "1")
	j.decide(sent[1], "23503")
	a.sync().wantProblems(`rejected 23503 {"hours":4} null`)
	a.want(seventeen, `problem p {"hours":3}`)
}

func TestARequestThatIsWithdrawnOrForbiddenIsNotShown(t *testing.T) {
	j, a := newJudge(t)
	calls, err := a.apply(addHours(2)).apply(addHours(4)).Unsaved()
	if err != nil || len(calls) != 2 || jsonOf(t, calls[0].Edits) != jsonOf(t, []client.Edit{addHours(2)}) {
		t.Fatal(calls, err)
	}
	a.withdrawFirst().want(seventeen, `pending p {"hours":5}`)
	a = a.as(configFor(j.Site, "ana", "north/*", "south/*")).sync()
	a.want(seventeen, `problem p {"hours":1}`)
	if p := a.wantProblems(`rejected forbidden {"hours":4} null`)[0]; !strings.Contains(p.Message, "*/_request") {
		t.Error(p.Message)
	}
}

func TestARecordThatARequestCreatesStaysOnlyIfItIsPublished(t *testing.T) {
	j, a := newJudge(t)
	create := func(id int) client.Edit { return client.Put(order("north", id), client.Fields{"hours": 0}).At("p") }
	a.apply(create(1), create(2), create(3)).apply(client.Add(order("north", 1), client.Fields{"hours": 2})).sync()
	sent := j.requests()
	if after := sent[1].Fields.After; len(after) != 1 || after[0] != sent[0].ID {
		t.Error("the add comes after ", after)
	}
	j.publish(order("north", 1), "0", sent[0])
	j.publish(order("south", 2), "0", sent[0])
	a.sync().want(order("north", 1), `saved p {"hours":2}`)
	a.want(order("north", 2), "none")
	a.want(order("north", 3), `saved p {"hours":0}`)
	j.remove(order("north", 1))
	a.sync().want(order("north", 1), "none")
	j.decide(sent[0], "")
	a.sync().want(order("north", 3), "none")

	stop := a.live()
	a.apply(create(4))
	j.Eventually("it is saved", func() bool { return a.status().Unsaved == 0 && a.status().Activity == client.UpToDate })
	j.decide(j.requests()[2], "")
	j.Eventually("it has gone", func() bool { return a.sees(order("north", 4)) == "none" })
	if err := stop(); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}

func TestRequestsLeaveInTheirAuthorsOrder(t *testing.T) {
	j, a := newJudge(t)
	for n := range 400 {
		a.apply(client.Put(order("north", 100+n), client.Fields{"scan": noise(10 + 200_000*max(n%150-148, 0))}))
	}
	a = a.as(j.user("ben")).apply(addHours(1)).apply(client.Delete(order("north", 100))).apply(addHours(1))
	if err := a.Sync(t.Context()); !errors.Is(err, client.ErrEditsWait) || len(j.requests()) != 1 {
		t.Fatal("an edit of a record has not waited for its creation: ", err)
	}
	a = a.as(j.user("ana"))
	must(t, a.Sync(t.Context()))
	a.as(j.user("ben")).sync()
	sent := j.requests()[1:]
	for i := range 401 {
		if sent[i].Fields.Number >= sent[i+1].Fields.Number {
			t.Fatalf("request %d has overtaken the next", i)
		}
	}
}

// afterAMonth has the closed store begin a sync as it would after that long.
func (a *app) afterAMonth(config client.Config) *app {
	must(a.t, a.Close())
	store, err := sqlstore.Open(a.path)
	must(a.t, err)
	_, err = store.BeginSync(time.Now().Add(request.Patience + time.Hour))
	must(a.t, errors.Join(err, store.Close()))
	return reopen(a.t, a.path, config)
}

func TestARequestWhoseMarkAndVerdictHaveExpiredCountsOnceAndIsSentAgain(t *testing.T) {
	j, a := newJudge(t)
	a = a.apply(addHours(2)).sync().apply(addHours(4)).loseReceipts(j.Site, "ana")
	sent := j.requests()
	for _, each := range sent {
		j.remove(client.Ref{Region: request.Region(each.sender()), Type: request.Type, ID: each.ID})
	}
	j.publish(seventeen, "7")
	config := j.user("ana")
	config.Progress = func(client.Progress) {
		if got := a.sees(seventeen); !strings.HasSuffix(got, `{"hours":7}`) {
			t.Error("during the sync, it is ", got)
		}
	}
	a = a.afterAMonth(config)
	calls, err := a.Unsaved()
	must(t, err)
	if !errors.Is(a.Withdraw(calls[1].ID), client.ErrSent) {
		t.Error("a request that has applied can be withdrawn")
	}
	a.sync().want(seventeen, `synced p {"hours":7}`)
	if again := j.requests()[4:]; jsonOf(t, again) != jsonOf(t, sent) {
		t.Error(again)
	}
}

func TestAVerdictEndsTheDoubtAboutARequestThatACopyOfTheStoreHasSent(t *testing.T) {
	j, a := newJudge(t)
	restored := a.apply(addHours(2)).clone(j.user("ana"))
	reopen(t, a.path, j.user("ana")).apply(addHours(4)).sync()
	sent := j.requests()
	j.publish(seventeen, "7", sent[1])
	restored.apply(addHours(8)).sync()
	j.decide(sent[0], "")
	restored.sync().want(seventeen, `saved p {"hours":15}`)
	restored.wantProblems()
}

func TestTheMarkOfACopyOfTheStoreHidesNoRequest(t *testing.T) {
	j, a := newJudge(t)
	a.apply(addHours(2)).sync()
	j.publish(seventeen, "3", j.requests()[0])
	j.decide(j.requests()[0], "")
	clone := a.sync().clone(j.user("ana")).apply(addHours(4))
	reopen(t, a.path, j.user("ana")).apply(addHours(8)).sync()
	later := j.requests()[1]
	j.publish(seventeen, "11", j.requests()[0], later)
	clone.sync().want(seventeen, `saved p {"hours":15}`)
	j.publish(seventeen, "15", j.requests()...)
	j.decide(j.requests()[2], "")
	clone.sync().want(seventeen, `synced p {"hours":15}`)
}

func TestARequestCountsOnceOnARowThatACopyOfTheStoreHasEditedToo(t *testing.T) {
	j, a := newJudge(t)
	clone := a.apply(addHours(2)).sync().clone(j.user("ana")).apply(addHours(4)).sync()
	original := reopen(t, a.path, j.user("ana")).apply(addHours(8)).sync()
	j.publish(seventeen, "15", j.requests()...)
	clone.sync().want(seventeen, `synced p {"hours":15}`)
	original.sync().want(seventeen, `synced p {"hours":15}`)
}

func TestATabletThatIsUpgradedLearnsWhichTypesTakeRequests(t *testing.T) {
	j, _ := newJudge(t)
	config := j.Config("ana")
	nodes := exchange.New(exchange.Options{Addresses: config.Addresses, TLS: config.TLS, Token: config.Token})
	defer nodes.Close()
	var roster uint64
	var told []int
	for _, capability := range []uint32{0, 0, wire.Capability, wire.Capability} {
		frames, err := wire.AppendFrame(nil, wire.SyncRequest, &pb.SyncRequest{Roster: roster, Capability: capability})
		must(t, err)
		reply, err := nodes.Sync(t.Context(), frames)
		must(t, err)
		reply.Close()
		roster, told = reply.Hello.Roster, append(told, len(reply.Hello.RequestedTypes))
	}
	if fmt.Sprint(told) != "[1 0 1 0]" {
		t.Error(told)
	}
}

func TestRequestsSurviveARepairOfTheStore(t *testing.T) {
	j, a := newJudge(t)
	j.Write("south", devicetest.Edit(pb.Edit_PUT, "order", "1", "", "note", `"`+strings.Repeat("x", 9000)+`marker"`))
	a.sync().apply(addHours(2))
	must(t, a.Close())
	flip(t, a.path, textAt("marker"))
	a = reopen(t, a.path, j.user("ana"))
	must(t, a.Sync(t.Context()))
	a.want(seventeen, `saved p {"hours":3}`)
}

// A backlog of requests is queued, sent, and answered.
func BenchmarkRequests(b *testing.B) {
	for _, size := range [][2]int{{1000, 100}, {10_000, 1000}, {10_000, 1}} {
		requests, records := size[0], size[1]
		b.Run(fmt.Sprint(requests, " to ", records, " records"), func(b *testing.B) {
			j, a := startJudge(b)
			timed := func(unit string, work func()) {
				began := time.Now()
				work()
				b.ReportMetric(float64(time.Since(began).Microseconds())/float64(requests), unit)
			}
			for n := range records {
				j.publish(order("north", n), "0")
			}
			a.sync()
			timed("queue-µs", func() {
				for n := range requests {
					a.apply(client.Add(order("north", n%records), client.Fields{"hours": 1}))
				}
			})
			timed("send-µs", func() { a.sync() })
			b.ReportMetric(float64(a.status().Uploaded)/float64(requests), "bytes")
			for _, each := range j.requests() {
				j.decide(each, "")
			}
			timed("end-µs", func() { a.sync().sync() })
		})
	}
}

func TestARequestIsShownOverAnEditFromBeforeItsTypeWasPublished(t *testing.T) {
	t.Parallel()
	j := judge{devicetest.NewSite(t, 1), t}
	j.publish(seventeen, "1")
	a := newApp(t, j.user("ana"), north).sync().apply(addHours(2))
	j.takeRequests()
	a = a.as(j.user("ben"))
	for _, edits := range [][]client.Edit{nil, {addHours(4)}} {
		must(t, a.apply(edits...).Sync(t.Context()))
	}
	a.want(seventeen, `pending p {"hours":7}`)
	j.publish(seventeen, "5", j.requests()[0])
	must(t, a.Sync(t.Context()))
	a.want(seventeen, `pending p {"hours":7}`)
}

func TestAnAppliedRequestIsShownWhileItsTableCannotBeHad(t *testing.T) {
	j, a := newJudge(t)
	a.apply(addHours(8)).sync()
	sent := j.requests()[0]
	j.publish(seventeen, "9", sent)
	j.decide(sent, "")
	must(t, a.Close())

	store, err := sqlstore.Open(a.path)
	must(t, err)
	engine, err := device.New(fullOfOrders{store}, j.Config("ana"))
	must(t, err)
	for range 3 {
		if _, err := engine.Sync(t.Context()); !errors.Is(err, device.ErrDiskFull) {
			t.Error(err)
		}
	}
	must(t, store.Close())
	a = reopen(t, a.path, j.user("ana"))
	a.want(seventeen, `saved p {"hours":9}`)
	a.sync().want(seventeen, `synced p {"hours":9}`)
}

// fullOfOrders has room for verdicts only.
type fullOfOrders struct{ device.Store }

func (s fullOfOrders) Commit(c *device.Commit) error {
	if c.Table.Name.Type == "order" && len(c.Apply) > 0 {
		return device.ErrDiskFull
	}
	return s.Store.Commit(c)
}

func TestATabletKeepsItsStreamOnceItsRequestsHaveExpired(t *testing.T) {
	j, a := newJudge(t)
	brief := j.user("ana")
	brief.Retain = time.Nanosecond
	a = a.as(brief).apply(addHours(2)).sync()
	first := j.requests()[0]
	j.publish(seventeen, "3", first)
	j.decide(first, "")
	a.sync().sync().sync().apply(addHours(4)).sync()
	if next := j.requests()[1]; next.sender() != first.sender() || next.Fields.Number <= first.Fields.Number {
		t.Errorf("%s does not follow %s", jsonOf(t, next), jsonOf(t, first))
	}
}

func TestARecordThatASavedRequestCreatedLeavesWithTheScope(t *testing.T) {
	j, a := newJudge(t)
	a.apply(client.Put(order("north", 1), client.Fields{"hours": 0}).At("p")).sync()
	a = a.as(only(j.Site, "ben", "south/*"))
	if err := a.Sync(t.Context()); client.Code(err) != "forbidden" {
		t.Error(err)
	}
	a.want(order("north", 1), "none")
}

func TestARowThatIsKeptWithoutItsNeedStillShowsAnAppliedRequest(t *testing.T) {
	j, a := newJudge(t)
	a = a.apply(addHours(8)).as(j.user("ben")).apply(addHours(2)).as(j.user("ana"))
	must(t, errors.Join(a.SetNeeds(south), a.Sync(t.Context())))
	j.publish(seventeen, "9", j.requests()[0])
	j.decide(j.requests()[0], "")
	for range 3 {
		must(t, a.Sync(t.Context()))
	}
	a.want(seventeen, `pending p {"hours":11}`)
}

func TestARequestCountsOnceOnARowThatACopyOfTheRunningAppHasEditedToo(t *testing.T) {
	j, a := newJudge(t)
	a.apply(addHours(2)).sync()
	own := j.requests()[0].Fields
	// The copy adds 4 hours under a higher number. The row first lacks the request, and then has it.
	for _, row := range [][3]string{{"5", "[]", "saved"}, {"7", fmt.Sprint("[", own.Number, "]"), "synced"}} {
		marks := fmt.Sprintf(`{%q:%d,%q:%s}`, own.Marker(), own.Number+1000, own.Marker()+request.Earlier, row[1])
		j.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "hours", row[0], request.MarksField, marks))
		a.sync().want(seventeen, row[2]+` p {"hours":7}`)
	}
}

func TestARequestThatARowsMarksCannotTellOfIsParkedUntilItsVerdict(t *testing.T) {
	for name, c := range map[string]struct {
		verdict, ends string
	}{"applied": {"", "synced"}, "refused": {"rule", "problem"}} {
		t.Run(name, func(t *testing.T) {
			j, a := newJudge(t)
			a.apply(addHours(2)).sync()
			sent := j.requests()[0]
			// A copy of the running app has made 17 further requests.
			var earlier []int64
			for i := range int64(16) {
				earlier = append(earlier, sent.Fields.Number+16-i)
			}
			marks := fmt.Sprintf(`{%q:%d,%q:%s}`, sent.Fields.Marker(), sent.Fields.Number+17, sent.Fields.Marker()+request.Earlier, jsonOf(t, earlier))
			j.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "hours", "20", request.MarksField, marks))
			a.sync().want(seventeen, `problem p {"hours":20}`)
			a.wantProblems(`parked outcome_unknown {"hours":2} null`)
			j.decide(sent, c.verdict)
			a.sync().want(seventeen, c.ends+` p {"hours":20}`)
			if c.verdict != "" {
				a.wantProblems(`rejected rule {"hours":2} null`)
			}
		})
	}
}
