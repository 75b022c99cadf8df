package gateway

import (
	"bufio"
	"bytes"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// readUpdates takes the planner's answer apart, given the request that follows for each table. The updates lack their from.
func readUpdates(d dialect, following []*pb.TableRequest, frames []byte) ([]*update, error) {
	updates := make([]*update, len(following))
	for i, next := range following {
		updates[i] = &update{next: d.at(next)}
	}
	rest := bytes.NewReader(frames)
	in := bufio.NewReaderSize(rest, 64)
	offset := func() int { return len(frames) - rest.Len() - in.Buffered() }
	var open *update
	var part pb.Part
	for parts := 0; offset() < len(frames); {
		before := offset()
		kind, payload, err := wire.ReadFrame(in)
		switch {
		case err != nil:
		case kind == wire.TableStart:
			var start pb.TableStart
			if err := proto.Unmarshal(payload, &start); err != nil {
				return nil, err
			}
			open, parts = updates[start.Table], offset()
			start.Table = 0
			open.payload, err = proto.Marshal(&start)
			open.start = len(open.payload)
		case kind == wire.Part:
			if err := proto.Unmarshal(payload, &part); err != nil {
				return nil, err
			}
			_, err = in.Discard(int(part.Snapshot.GetSize() - part.Snapshot.GetOffset() + part.LogSize))
		case kind == wire.TableEnd && open != nil:
			open.payload = append(open.payload, frames[parts:before]...)
			open = nil
		}
		if err != nil {
			return nil, err
		}
	}
	return updates, nil
}
