package route

import (
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/admission"
	"github.com/grouplog/grouplog/proto/pb"
)

// outcomeBytes is the memory of a decoded outcome beside its text, roughly.
const outcomeBytes = 128

// ReserveReceipts sets aside the memory of the first submissions' receipts, which are to wait for a link. Without room, the client is
// to ask for them again. An upload without a number cannot, so its conflicts lose their values, as those of a stored receipt may.
func ReserveReceipts(memory *admission.Reservation, receipts []*pb.Receipt, submissions []*pb.Submission) error {
	bytes := 0
	for _, receipt := range receipts {
		if len(receipt.Outcomes) > 0 {
			bytes += 2*proto.Size(receipt) + len(receipt.Outcomes)*outcomeBytes // once as it is, and once encoded
		}
	}
	err := memory.Take(int64(bytes))
	if err == nil {
		return nil
	}
	if sequenced(&pb.UploadCall{Submissions: submissions[:len(receipts)]}) {
		// The uploads have been applied, which overloaded would deny.
		return &wire.Refusal{
			Code: wire.CodeUnavailable, Message: "this node has no room for the upload's receipt, so send it again", RetryAfterMS: wire.RefusalFor(err).RetryAfterMS,
		}
	}
	for i, receipt := range receipts {
		receipts[i] = store.WithoutValues(receipt)
	}
	return nil
}
