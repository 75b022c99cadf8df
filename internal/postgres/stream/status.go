package stream

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgproto3"
)

// sendStatus tells PostgreSQL the confirmed position when that moves, and now and then as a sign of life.
func (s *Stream) sendStatus(ctx context.Context, conn io.Writer) error {
	ticker := time.NewTicker(statusPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		case <-s.report:
		}
		status := []byte{pglogrepl.StandbyStatusUpdateByteID}
		for confirmed := s.confirmed.Load(); len(status) < 1+3*8; { // written, flushed and applied
			status = binary.BigEndian.AppendUint64(status, confirmed)
		}
		sent := time.Since(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC))
		status = append(binary.BigEndian.AppendUint64(status, uint64(sent.Microseconds())), 0) // no reply is wanted
		message, err := (&pgproto3.CopyData{Data: status}).Encode(nil)
		if err == nil {
			_, err = conn.Write(message)
		}
		if err != nil {
			return fmt.Errorf("write to the replication stream: %w", err)
		}
	}
}
