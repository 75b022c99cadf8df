package decide_test

import (
	"bytes"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// chain numbers uploads as a tablet does.
type chain struct {
	writer uint64
	last   *pb.Upload_Predecessor
}

func newChain(writer uint64) *chain { return &chain{writer, new(pb.Upload_Predecessor)} }

const randomWriter = 0x9e3779b97f4a7c15

func (c *chain) next(s *decidetest.Shard, edits ...*pb.Edit) *pb.Upload {
	upload, sum := s.Seal(table.Region, edits...)
	upload.Writer, upload.Sequence, upload.After = c.writer, c.last.Sequence+1, c.last
	c.last = &pb.Upload_Predecessor{Sequence: upload.Sequence, Sum: sum}
	return upload
}

func alone(t *testing.T, s *decidetest.Shard, evaluate func(*decide.Batch) error) {
	s.Check(s.Do(t.Context(), decide.Job{Alone: true, Decide: evaluate}))
}

// stored returns all of the leader's rows.
func stored(s *decidetest.Shard) []byte {
	snapshot, err := s.Replicas[0].RaftSnapshot()
	s.Check(err)
	var rows bytes.Buffer
	_, err = snapshot.WriteTo(&rows)
	s.Check(err)
	s.Check(snapshot.Close())
	return rows.Bytes()
}

func TestAnUploadAppliesOnceWhoeverSignsIn(t *testing.T) {
	s, tablet := decidetest.New(t, 2, 32<<20), newChain(randomWriter)
	s.Edit(table.Region, edit(pb.Edit_PUT, "a", "0"))
	first, second := tablet.next(s, edit(pb.Edit_ADD, "a", "1")), tablet.next(s, edit(pb.Edit_ADD, "a", "10"))
	together := s.Submit(&pb.Submission{Device: "ann", Upload: first}, &pb.Submission{Device: "bob", Upload: first})
	s.Elect(1)
	later := s.Submit(&pb.Submission{Device: "cy", Upload: first}, &pb.Submission{Device: "cy", Upload: second})
	back := s.Submit(&pb.Submission{Device: "ann", Upload: second})
	if value(s, "a") != "11" || !proto.Equal(together[0], together[1]) || !proto.Equal(later[0], together[0]) || !proto.Equal(back[0], later[1]) {
		t.Errorf("the sum is %s, after %v, %v and %v", value(s, "a"), together, later, back)
	}
	if calls := historyAfter(s, record.Position(together[0].Position)); len(calls) != 1 || calls[0].Author != "cy" {
		t.Errorf("the second upload is listed as %v", calls)
	}

	// Programs that choose their own numbers, or name no predecessor, share nothing.
	small, unchained := newChain(1).next(s, edit(pb.Edit_ADD, "a", "100")), proto.CloneOf(first)
	unchained.After, unchained.Writer = nil, randomWriter+1
	for _, device := range []string{"ann", "bob"} {
		s.Submit(&pb.Submission{Device: device, Upload: small}, &pb.Submission{Device: device, Upload: unchained})
	}
	if value(s, "a") != "213" {
		t.Errorf("the sum is %s", value(s, "a"))
	}
}

// overwrite has an upload lose a planted value, which is then in no record.
func overwrite(s *decidetest.Shard, tablet *chain, id string) (*pb.Submission, *pb.Receipt) {
	s.Edit(table.Region, edit(pb.Edit_PUT, id, "0"))
	patch := edit(pb.Edit_PATCH, id+"-gone", `"planted"`)
	submission := &pb.Submission{Device: "ann", Upload: tablet.next(s, patch)}
	return submission, s.Submit(submission)[0]
}

func resolve(t *testing.T, s *decidetest.Shard, r *pb.Receipt) {
	id, _ := store.ParseConflictID(r.Outcomes[0].Conflict.Id)
	alone(t, s, func(b *decide.Batch) error {
		b.Entry.DeleteConflict(table.Region, id)
		return nil
	})
}

// storeWhole gives the stored receipts of uploads 1 to 3 their conflicts' values, as release 0.1.0 kept them.
func storeWhole(t *testing.T, s *decidetest.Shard, receipts []*pb.Receipt) {
	writer := store.Writer{Region: table.Region, Device: "ann", Number: randomWriter}
	alone(t, s, func(b *decide.Batch) error {
		watermark, err := b.Shard.Watermark(writer)
		s.Check(err)
		watermark.LastReceipt = receipts[2]
		b.Entry.SetWatermark(writer, watermark)
		for i, whole := range receipts[:2] {
			row, err := b.Shard.Receipt(writer, record.Sequence(i+1))
			s.Check(err)
			row.Receipt = whole
			b.Entry.SetReceipts(writer, []store.NumberedReceipt{*row})
		}
		return nil
	})
}

func TestReceiptsKeepNoValues(t *testing.T) {
	for _, released := range []bool{false, true} {
		s, tablet := decidetest.New(t, 1, 32<<20), newChain(randomWriter)
		var submissions []*pb.Submission
		var receipts []*pb.Receipt
		for n := range 3 {
			submission, receipt := overwrite(s, tablet, fmt.Sprint(n))
			submissions, receipts = append(submissions, submission), append(receipts, receipt)
		}
		if released {
			storeWhole(t, s, receipts)
		}
		for left := released; left; {
			alone(t, s, func(b *decide.Batch) error {
				return b.Entry.ConvertReceipts(2, func(store.Writer) bool { return true })
			})
			var err error
			left, err = s.Replicas[0].HasUnconvertedReceipts()
			s.Check(err)
		}
		for i, first := range receipts {
			if again := s.Submit(submissions[i])[0]; !proto.Equal(again, first) || !store.HoldsValues(again.Outcomes[0]) {
				t.Errorf("got %v, and then %v", first, again)
			}
			resolve(t, s, first)
			if again := s.Submit(submissions[i])[0]; !proto.Equal(again, store.WithoutValues(first)) {
				t.Errorf("got %v, and after its resolution %v", first, again)
			}
		}
		if bytes.Contains(stored(s), []byte("planted")) {
			t.Errorf("released %v: a resolved conflict's value is still stored", released)
		}
	}
}

func TestAReleasedMarkGetsAnOwner(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	s.Edit(table.Region, edit(pb.Edit_PUT, "a", "0"))
	tablet := newChain(randomWriter)
	upload := tablet.next(s, edit(pb.Edit_ADD, "a", "1"))
	alone(t, s, func(b *decide.Batch) error {
		watermark := &pb.Watermark{Last: 1, LastSum: tablet.last.Sum, LastReceipt: &pb.Receipt{Position: 1}}
		b.Entry.SetWatermark(store.Writer{Region: table.Region, Device: "ann", Number: randomWriter}, watermark)
		return nil
	})
	alone(t, s, (*decide.Batch).ConvertReceipts)
	if got := s.Submit(&pb.Submission{Device: "bob", Upload: upload})[0]; got.Position != 1 || value(s, "a") != "0" {
		t.Errorf("got %v, and a sum of %s", got, value(s, "a"))
	}
}

func TestATokenStoresLittleWhereItMayNotWrite(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	deletes := make([]*pb.Edit, wire.MaxUploadEdits)
	for i := range deletes {
		deletes[i] = &pb.Edit{Op: pb.Edit_DELETE, Type: table.Type, Id: "a"}
	}
	before := len(stored(s))
	for writer := range uint64(10) {
		for _, upload := range []*pb.Upload{newChain(randomWriter+writer).next(s, deletes...), newChain(writer).next(s)} {
			upload.Region = fmt.Sprint("region-", writer)
			if got := s.Commit(&pb.Submission{Device: "reader", Upload: upload, Unwritable: upload.Types}); outcomes(got) != wire.CodeForbidden {
				t.Fatalf("got %.100s", outcomes(got))
			}
		}
	}
	if grown := len(stored(s)) - before; grown > 40<<10 {
		t.Errorf("a token that may write nothing stored %d bytes", grown)
	}

	before = len(stored(s))
	mixed := newChain(1).next(s, append(deletes[1:], &pb.Edit{Op: pb.Edit_DELETE, Type: "note", Id: "a"})...)
	for range 2 {
		if got := s.Commit(&pb.Submission{Device: "reader", Upload: mixed, Unwritable: []string{table.Type}}); len(got.Outcomes) != len(deletes)-1 {
			t.Errorf("a released tablet got %d outcomes", len(got.Outcomes))
		}
	}
	watermark, err := s.Replicas[0].Watermark(store.Writer{Region: table.Region, Device: "reader", Number: 1})
	s.Check(err)
	// The rest is the subject's share of the office's list.
	if grown := len(stored(s)) - before; watermark.Last != 1 || proto.Size(watermark) > 200 || grown > 1<<20 {
		t.Errorf("forbidden edits take %d bytes, and their receipt %d", grown, proto.Size(watermark))
	}
}

func TestARetryIsAnsweredAfterAccessIsLostOrWritersRunOut(t *testing.T) {
	s, tablet := decidetest.New(t, 1, 32<<20), newChain(randomWriter)
	first := tablet.next(s, edit(pb.Edit_PUT, "a", "0"))
	receipt := s.Submit(&pb.Submission{Device: "ann", Upload: first})[0]
	if again := s.Submit(&pb.Submission{Device: "ann", Upload: first, Unwritable: first.Types})[0]; !proto.Equal(again, receipt) {
		t.Errorf("got %v, and without access %v", receipt, again)
	}
	alone(t, s, func(b *decide.Batch) error {
		b.Entry.SetWriterCount(store.Writer{Region: table.Region, Device: "ann"}, 99_999)
		return nil
	})
	add := edit(pb.Edit_ADD, "a", "1")
	var got []string
	for _, r := range s.Submit(
		&pb.Submission{Device: "ann", Upload: newChain(1).next(s, add)}, &pb.Submission{Device: "ann", Upload: newChain(2).next(s, add)},
		&pb.Submission{Device: "ann", Upload: first}, &pb.Submission{Device: "ann", Upload: tablet.next(s, add)},
		&pb.Submission{Device: "bob", Upload: newChain(2).next(s, add)},
	) {
		got = append(got, outcomes(r))
	}
	if fmt.Sprint(got) != "[ too_large   ]" || value(s, "a") != "3" {
		t.Errorf("got %q, and a sum of %s", got, value(s, "a"))
	}
}

func TestAnUploadThatHasLostEditsKeepsItsName(t *testing.T) {
	s, tablet := decidetest.New(t, 1, 32<<20), newChain(randomWriter)
	s.Edit(table.Region, edit(pb.Edit_PUT, "a", "0"))
	original := tablet.next(s, edit(pb.Edit_ADD, "a", "1"), edit(pb.Edit_ADD, "a", "10"))
	shorter, _ := s.Seal(table.Region, &pb.Edit{Op: pb.Edit_SKIP}, edit(pb.Edit_ADD, "a", "10"))
	shorter.Writer, shorter.Sequence, shorter.After, shorter.OriginalSum = original.Writer, 1, original.After, tablet.last.Sum
	for _, upload := range []*pb.Upload{shorter, original, tablet.next(s, edit(pb.Edit_ADD, "a", "100"))} {
		if got := outcomes(s.Submit(&pb.Submission{Device: "ann", Upload: upload})[0]); got != "" {
			t.Errorf("got %s", got)
		}
	}
	if value(s, "a") != "110" {
		t.Errorf("the sum is %s", value(s, "a"))
	}
}

// A tablet's first upload names no predecessor if it is a guard, or if a restore has lost the one that it had.
func TestAWriterThatBeginsWithoutAPredecessorGetsAnOwner(t *testing.T) {
	s, tablet := decidetest.New(t, 1, 32<<20), newChain(randomWriter)
	s.Edit(table.Region, edit(pb.Edit_PUT, "a", "0"))
	chained := tablet.next(s, edit(pb.Edit_ADD, "a", "1"))
	first := proto.CloneOf(chained)
	first.After = nil
	saved := s.Submit(&pb.Submission{Device: "ann", Upload: first})[0]

	// Another subject's upload that names none has a history of its own, and takes nothing over.
	other := newChain(randomWriter).next(s, edit(pb.Edit_ADD, "a", "10"))
	other.After = nil
	s.Submit(&pb.Submission{Device: "bob", Upload: other})

	if again := s.Submit(&pb.Submission{Device: "cy", Upload: chained})[0]; !proto.Equal(again, saved) || value(s, "a") != "11" {
		t.Errorf("got %v, then %v, and a sum of %s", saved, again, value(s, "a"))
	}
}
