package backup_test

import (
	"bufio"
	"math/rand/v2"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// firstVersionWriter returns a Site.TryWrite that speaks version 1 of the protocol, in which alone a put brings a record back.
func firstVersionWriter(site *devicetest.Site) (write func(region string, edit *pb.Edit) (*pb.Receipt, error), done func()) {
	config := site.Config("old-tablet")
	nodes := exchange.New(exchange.Options{Addresses: config.Addresses, TLS: config.TLS, Token: config.Token})
	post := func(body []byte) (*pb.Receipt, error) {
		reply, err := nodes.Do(site.Ctx, exchange.Request{Method: http.MethodPost, Path: wire.FirstSyncPath, Header: http.Header{"Content-Type": {wire.ContentType}}, Body: body})
		if err != nil {
			return nil, err
		}
		defer reply.Close()
		var receipt pb.Receipt
		for frames := bufio.NewReader(reply); ; {
			switch kind, payload, err := wire.ReadFrame(frames); {
			case err != nil:
				return nil, err
			case kind == wire.End:
				return &receipt, wire.ErrorOf(receipt.Error)
			case kind == wire.Receipt:
				if err := proto.Unmarshal(payload, &receipt); err != nil {
					return nil, err
				}
			}
		}
	}
	return func(region string, edit *pb.Edit) (*pb.Receipt, error) {
		upload, _, err := wire.SealUpload(region, 0, []*pb.Edit{edit})
		if err != nil {
			return nil, err
		}
		upload.Writer, upload.Sequence = rand.Uint64(), 1
		body, _ := wire.AppendFrame(nil, wire.SyncRequest, new(pb.SyncRequest))
		body, _ = wire.AppendFrame(body, wire.Upload, upload)
		for ; ; time.Sleep(20 * time.Millisecond) {
			if receipt, err := post(body); err == nil || site.Ctx.Err() != nil || !wire.RefusalFor(err).Retryable() {
				return receipt, err
			}
		}
	}, nodes.Close
}
