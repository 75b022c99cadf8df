package devicetest

import (
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// Upload sends an upload as it is, again after any transient fault, and returns its receipt.
func (s *Site) Upload(token string, upload *pb.Upload) *pb.Receipt {
	s.t.Helper()
	frames, err := wire.AppendFrame(nil, wire.SyncRequest, new(pb.SyncRequest))
	Must(s.t, err)
	frames, err = wire.AppendFrame(frames, wire.Upload, upload)
	Must(s.t, err)
	nodes := exchange.New(exchange.Options{Addresses: s.Addrs(), TLS: s.TLS(), Token: exchange.FixedToken(token), OnlyAddresses: true})
	defer nodes.Close()
	receipt := new(pb.Receipt)
	s.Eventually("the upload is answered", func() bool {
		reply, err := nodes.Sync(s.Ctx, frames)
		if err != nil {
			return false
		}
		defer reply.Close()
		kind, payload, err := reply.Next()
		answered := err == nil && kind == wire.Receipt && proto.Unmarshal(payload, receipt) == nil
		return answered && (receipt.Error == nil || !wire.RefusalFor(wire.ErrorOf(receipt.Error)).Retryable())
	})
	return receipt
}
