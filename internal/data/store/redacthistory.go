package store

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// redactHistory rewrites the history's previous values, copies of moved records and reviewed items, up to a position.
func (s *Shard) redactHistory(ctx context.Context, incarnation uint64, erased *erasure.Set, tables []*pb.Redaction_Table, through record.Position) error {
	// Decoding every row would take ten times as long.
	mayName := func(row []byte) bool {
		return len(row) > 0 && row[0] == historyInParts ||
			slices.ContainsFunc(tables, func(t *pb.Redaction_Table) bool { return bytes.Contains(row, []byte(t.Region)) })
	}
	all := s.key(kindHistory)
	return scan(s.store.db, all, s.key(kindHistory).number(uint64(through)).end(), func(k, row []byte) error {
		if !mayName(row) {
			return ctx.Err()
		}
		position := record.Position(lastNumber(k))
		h, err := s.readHistory(position, row)
		if h == nil || err != nil {
			return err
		}
		e := &Entry{Counters: Counters{Position: position}, shard: s}
		if err := s.deleteHistory(&e.writes, position, h); err != nil {
			return err
		}
		if found, err := redactEntry(erased, h); !found || err != nil {
			return err
		}
		row, err = proto.Marshal(h)
		if err != nil {
			return err
		}
		e.setHistory(nil, row)
		return s.commitTo(incarnation, e.writes)
	})
}

func redactEntry(erased *erasure.Set, h *pb.History) (found bool, _ error) {
	found, err := redactEncoded(&h.Reviewed, func(r *pb.Reviewed) bool {
		inConflict := erased.In(record.Table{Region: r.Claim.GetHome(), Type: r.Conflict.GetType()}, r.Conflict.GetRecord()).Conflict(r.Conflict)
		return erased.Refused(r.Refused) || inConflict
	})
	for _, change := range h.Changes {
		for _, r := range change.Records {
			table := record.Table{Region: change.Region, Type: r.Type}
			previous, inPrevious := erased.Fields(table, r.Id, r.Previous)
			inCopy, copyErr := redactEncoded(&r.Departure, erased.Arrival)
			r.Previous, found, err = previous, found || inPrevious || inCopy, cmp.Or(err, copyErr)
			if r.GetPreviousPlace() != "" && erased.In(table, r.Id).Whole {
				r.PreviousPlace, found = new(""), true
			}
		}
	}
	return found, err
}

// redactEncoded changes a message that is held as bytes, if there is one.
func redactEncoded[M any, P interface {
	*M
	proto.Message
}](encoded *[]byte, redact func(P) bool) (found bool, err error) {
	message := P(new(M))
	if err := proto.Unmarshal(*encoded, message); len(*encoded) == 0 || err != nil || !redact(message) {
		return false, err
	}
	*encoded, err = proto.Marshal(message)
	return true, err
}
