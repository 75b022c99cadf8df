package route_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

var regions = []string{"a", "b", "c", "d"}

// writer speaks the protocol itself, so that a test chooses every byte of its uploads.
type writer struct {
	site
	token  string
	client *http.Client
}

func (s site) writer(scopes ...string) writer {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: s.TLS()}}
	s.t.Cleanup(client.CloseIdleConnections)
	return writer{s, s.Token("tablet", scopes...), client}
}

// seal returns the first upload of a new writer.
func (w writer) seal(region string, calls bool, edits ...*pb.Edit) *pb.Upload {
	var list []*pb.Call
	for i := 0; calls && i < len(edits); i++ {
		list = append(list, &pb.Call{Edits: 1})
	}
	upload, _, err := wire.SealUpload(region, 0, edits, list...)
	if err != nil {
		panic(err)
	}
	upload.Writer, upload.Sequence, upload.After = rand.Uint64(), 1, new(pb.Upload_Predecessor)
	return upload
}

func (w writer) post(ctx context.Context, upload *pb.Upload) (*pb.Receipt, error) {
	body, _ := wire.AppendFrame(nil, wire.SyncRequest, new(pb.SyncRequest))
	body, _ = wire.AppendFrame(body, wire.Upload, upload)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+w.Addrs()[rand.N(w.Size())]+wire.SyncPath, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + w.token}, "Content-Type": {wire.ContentType}}
	response, err := w.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, wire.ReadRefusal(response)
	}
	for frames := bufio.NewReader(response.Body); ; {
		kind, payload, err := wire.ReadFrame(frames)
		if err != nil {
			return nil, err
		}
		if kind == wire.Receipt {
			receipt := new(pb.Receipt)
			return receipt, proto.Unmarshal(payload, receipt)
		}
	}
}

// send repeats an upload, at any node, until it gets an answer that is final.
func (w writer) send(upload *pb.Upload) *pb.Receipt {
	for ; w.Ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		receipt, err := w.post(w.Ctx, upload)
		if err == nil && (receipt.Error == nil || !wire.RefusalFor(wire.ErrorOf(receipt.Error)).Retryable()) {
			return receipt
		}
	}
	w.t.Error("an upload got no final answer")
	return new(pb.Receipt)
}

func (w writer) call(region string, e *pb.Edit) *pb.Receipt { return w.send(w.seal(region, true, e)) }

func order(op pb.Edit_Op, id string, pairs ...string) *pb.Edit {
	return devicetest.Edit(op, "order", id, "", pairs...)
}

func move(id, to string) *pb.Edit {
	return &pb.Edit{Op: pb.Edit_MOVE, Type: "order", Id: id, MovedTo: to}
}

// outcome names what became of an upload's first edit.
func outcome(r *pb.Receipt) string {
	if len(r.Outcomes) == 0 {
		return r.Error.GetCode()
	}
	o := r.Outcomes[0]
	return strings.TrimSpace(o.Rejection.GetCode() + o.Conflict.GetCode() + " " + o.Conflict.GetMovedTo())
}

// copies returns a record's field n in each region that has it.
func (w writer) copies(id string) (found []string) {
	for _, region := range regions {
		var reply struct{ Fields struct{ N json.Number } }
		status := 0
		w.Eventually("the record is read", func() bool {
			request, err := http.NewRequestWithContext(w.Ctx, http.MethodGet, "https://"+w.Addrs()[0]+"/v1/tables/"+region+"/order/records/"+id, nil)
			must(w.t, err)
			request.Header.Set("Authorization", "Bearer "+w.token)
			response, err := w.client.Do(request)
			if err != nil {
				return false
			}
			status = response.StatusCode
			must(w.t, errors.Join(json.NewDecoder(response.Body).Decode(&reply), response.Body.Close()))
			return status == http.StatusOK || status == http.StatusNotFound
		})
		if status == http.StatusOK {
			found = append(found, region+"="+reply.Fields.N.String())
		}
	}
	return found
}

// conflictOf returns the code of a record's conflict, and its lost n.
func (w writer) conflictOf(region, id string) string {
	var page struct {
		Conflicts []struct {
			Record, Code string
			Lost         struct{ Fields struct{ N json.Number } }
		}
	}
	must(w.t, json.Unmarshal([]byte(w.Office("/v1/conflicts?region="+region)), &page))
	for _, c := range page.Conflicts {
		if c.Record == id {
			return c.Code + " " + c.Lost.Fields.N.String()
		}
	}
	return ""
}

func TestMoves(t *testing.T) {
	s := newSite(t, localcluster.Options{Nodes: 3, Shards: 4})
	w := s.writer()
	want := func(t *testing.T, id, copies string) {
		t.Helper()
		if got := strings.Join(w.copies(id), " "); got != copies {
			t.Errorf("record %s is at %q, want %q", id, got, copies)
		}
	}
	fresh := func(region string) (id string) {
		id = fmt.Sprint(rand.Uint32())
		s.Write(region, order(pb.Edit_PUT, id, "n", "1"))
		return id
	}
	together := func(uploads ...*pb.Upload) []string {
		got := make([]string, len(uploads))
		var senders sync.WaitGroup
		for i, upload := range uploads {
			senders.Go(func() { got[i] = outcome(w.send(upload)) })
		}
		senders.Wait()
		return got
	}

	t.Run("rivals", func(t *testing.T) {
		for range 10 {
			id := fresh("a")
			switch got := together(w.seal("a", true, move(id, "b")), w.seal("a", true, move(id, "c"))); fmt.Sprint(got) {
			case "[ moved b]":
				want(t, id, "b=1")
			case "[moved c ]":
				want(t, id, "c=1")
			default:
				t.Errorf("got %q", got)
			}
		}
	})
	t.Run("a retry gets its receipt, wherever the record has gone since", func(t *testing.T) {
		id := fresh("a")
		upload := w.seal("a", true, move(id, "b"))
		first := w.send(upload)
		w.call("b", move(id, "a"))
		if again := w.send(upload); !proto.Equal(again, first) || first.TargetPosition == 0 {
			t.Errorf("got %v, and then %v", first, again)
		}
		want(t, id, "a=1")
	})
	t.Run("revisions rise", func(t *testing.T) {
		id := fresh("a")
		busy := w.send(w.seal("a", true, slices.Repeat([]*pb.Edit{order(pb.Edit_ADD, id, "n", "1")}, 5000)...))
		for i, region := range regions[1:] {
			if moved := w.call(regions[i], move(id, region)); moved.TargetPosition <= busy.Position {
				t.Errorf("the record arrived at %d, and had changed at %d", moved.TargetPosition, busy.Position)
			}
		}
		want(t, id, "d=5001")
	})
	t.Run("a refused move leaves the record", func(t *testing.T) {
		id := fresh("a")
		s.Write("b", order(pb.Edit_PUT, id, "n", "2"))
		guarded := move(id, "c")
		guarded.Require = order(pb.Edit_PUT, id, "n", "7").Fields
		got := []string{
			outcome(w.call("a", move(id, "b"))), outcome(s.writer("a/*").call("a", move(id, "c"))), outcome(s.writer("c/*").call("a", move(id, "c"))),
			outcome(w.call("a", guarded)), outcome(w.call("a", move(id, "a"))), outcome(w.call("d", move(id, "c"))),
			outcome(w.call("a", order(pb.Edit_ADD, id, "n", "10"))),
		}
		if fmt.Sprint(got) != "[id_taken forbidden forbidden precondition_failed invalid_edit deleted ]" {
			t.Errorf("got %q", got)
		}
		want(t, id, "a=11 b=2")
	})
	t.Run("two records with one id do not wait for each other", func(t *testing.T) {
		for range 10 {
			id := fresh("a")
			s.Write("b", order(pb.Edit_PUT, id, "n", "2"))
			together(w.seal("a", true, move(id, "b")), w.seal("b", true, move(id, "a")))
			want(t, id, "a=1 b=2")
		}
	})

	t.Run("an id is free again once its record has been deleted", func(t *testing.T) {
		id := fresh("a")
		w.call("a", move(id, "b"))
		w.call("b", move(id, "c"))
		got := []string{outcome(w.call("a", order(pb.Edit_PUT, id, "n", "2")))}
		s.Write("c", order(pb.Edit_DELETE, id))
		got = append(got, outcome(w.call("a", order(pb.Edit_PUT, id, "n", "3"))))
		if fmt.Sprint(got) != "[moved b ]" {
			t.Errorf("got %q", got)
		}
		want(t, id, "a=3")
	})
}

// traffic moves records between regions and adds to them, until it is stopped. It returns how many adds each record has had.
func traffic(w writer, records int) (stop func() []int64) {
	for id := range records {
		w.Write("a", order(pb.Edit_PUT, fmt.Sprint(id), "n", "0"))
	}
	var stopped atomic.Bool
	var writers sync.WaitGroup
	adds := make([]atomic.Int64, records)
	for n := range 3 * records {
		writers.Go(func() {
			for id, region := fmt.Sprint(n/3), "a"; !stopped.Load() && w.Ctx.Err() == nil; {
				e := order(pb.Edit_ADD, id, "n", "1")
				if n%3 > 0 {
					e = move(id, regions[(slices.Index(regions, region)+1+rand.N(3))%4])
				}
				switch code, to, _ := strings.Cut(outcome(w.call(region, e)), " "); {
				case code == record.ConflictMoved:
					region = to
				case code != "":
					w.t.Errorf("%v in %s: %s", e, region, code)
					return
				case e.Op == pb.Edit_ADD:
					adds[n/3].Add(1)
				}
			}
		})
	}
	return func() (counts []int64) {
		stopped.Store(true)
		writers.Wait()
		for i := range adds {
			counts = append(counts, adds[i].Load())
		}
		return counts
	}
}

func TestMovesLoseNothingWhileNodesCrash(t *testing.T) {
	longtest.Only(t)
	s := newSite(t, localcluster.Options{Nodes: 3, Shards: 4})
	w := s.writer()
	stop := traffic(w, 6)
	for node := range 3 {
		time.Sleep(300 * time.Millisecond)
		must(t, s.Kill(node))
		time.Sleep(time.Second)
		must(t, s.Start(node))
		must(t, s.WaitReady(s.Ctx))
	}
	for id, adds := range stop() {
		if got := w.copies(fmt.Sprint(id)); len(got) != 1 || got[0][2:] != fmt.Sprint(adds) {
			t.Errorf("after %d adds, record %d is at %q", adds, id, got)
		}
	}
}

// No writer returns to the restored cluster, so its servers have to end the moves that the backup caught.
func TestARestoreEndsTheMovesThatItsBackupCaught(t *testing.T) {
	longtest.Only(t)
	const records = 12
	s := newSite(t, localcluster.Options{Nodes: 3, Shards: 4})
	authority, err := pki.LoadAuthority(s.Dir())
	must(t, err)
	stop := traffic(s.writer(), records)
	var backups []*backup.Backup
	for range 2 {
		time.Sleep(300 * time.Millisecond)
		b, err := backup.Take(s.Ctx, s.Admin(), filepath.Join(t.TempDir(), "backup"), backup.Options{Authority: authority})
		must(t, err)
		backups = append(backups, b)
	}
	stop()
	for _, b := range backups {
		w := newSite(t, localcluster.Options{Nodes: 1, Backup: b}).writer()
		for id := range records {
			w.Eventually(fmt.Sprint("record ", id, " is in one region"), func() bool { return len(w.copies(fmt.Sprint(id))) == 1 })
		}
		time.Sleep(1500 * time.Millisecond)
		for id := range records {
			if got := w.copies(fmt.Sprint(id)); len(got) != 1 {
				t.Errorf("record %d is at %q", id, got)
			}
		}
	}
}

// Ids share their redirects' stamps, so other records' moves make some look as if they had moved again.
func TestIDsAreFreedWhileOtherRecordsMove(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 3, Shards: 4})
	w := s.writer()
	var puts, deletes []*pb.Edit
	for i := range 600 {
		puts, deletes = append(puts, order(pb.Edit_PUT, fmt.Sprint(i))), append(deletes, order(pb.Edit_DELETE, fmt.Sprint(i)))
	}
	s.Write("a", puts...)
	var stopped atomic.Bool
	var movers, others sync.WaitGroup
	for some := range slices.Chunk(puts, 20) {
		movers.Go(func() {
			for _, put := range some {
				w.call("a", move(put.Id, "b"))
			}
		})
	}
	movers.Wait()
	s.Write("b", deletes...)
	var moved atomic.Int64
	for range 30 {
		others.Go(func() {
			for !stopped.Load() && w.Ctx.Err() == nil {
				id := fmt.Sprint("other", rand.Uint64())
				w.call("a", order(pb.Edit_PUT, id))
				w.call("a", move(id, "c"))
				moved.Add(1)
			}
		})
	}
	defer others.Wait()
	defer stopped.Store(true)
	s.Eventually("other records are moving", func() bool { return moved.Load() > 100 })
	if receipt := w.send(w.seal("a", true, puts...)); receipt.Error != nil || len(receipt.Outcomes) > 0 {
		t.Errorf("%d ids were not free: %s", len(receipt.Outcomes), outcome(receipt))
	}
}
