package exchange

import (
	"bufio"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Reply is the answer to a sync. The bytes that follow a Part are read from the Reader.
type Reply struct {
	*bufio.Reader
	Hello *pb.Hello
	Body  *Body
	// Heartbeat, if set, is called for each one. An error leaves the node.
	Heartbeat func() error

	readable chan struct{} // set from Readable until the next read
	peekErr  error         // set before that is closed
}

// Sync makes one attempt to send these frames, and reads the reply's Hello.
func (c *Client) Sync(ctx context.Context, frames []byte) (*Reply, error) {
	return c.Stream(ctx, Request{Body: frames})
}

var syncHeader = http.Header{"Content-Type": {wire.ContentType}}

// syncCodes are those with which a node refuses a whole sync. Gateways use others, such as not_found, with the same status as a node.
var syncCodes = []string{
	wire.CodeOverloaded, wire.CodeUnavailable, wire.CodeTokenExpired, wire.CodeUnauthorized, wire.CodeRevoked, wire.CodeEraseOrdered,
	wire.CodeNotOrdered, wire.CodeMalformed, wire.CodeTooLarge, wire.CodeEpochChanged, wire.CodeOtherCluster, wire.CodeUpgradeRequired,
}

// Stream is Sync for a request with more than a Body.
func (c *Client) Stream(ctx context.Context, request Request) (*Reply, error) {
	header := syncHeader.Clone()
	maps.Copy(header, request.Header)
	if c.followsReferrals() {
		header.Set(wire.ReferralsHeader, "1")
	}
	request.Method, request.Path, request.Header, request.codes = http.MethodPost, wire.SyncPath, header, syncCodes
	body, err := c.Do(ctx, request)
	if err != nil {
		return nil, err
	}
	r := &Reply{Reader: bufio.NewReaderSize(body, 16<<10), Hello: new(pb.Hello), Body: body}
	kind, payload, err := r.Next()
	if err == nil && (kind != wire.Hello || proto.Unmarshal(payload, r.Hello) != nil) {
		err = body.foreign()
	}
	if err != nil {
		body.Close()
		return nil, err
	}
	if len(r.Hello.Addresses) > 0 {
		c.Learn(r.Hello.Addresses, int(r.Hello.Home))
	}
	if len(r.Hello.Standbys) > 0 && c.followsReferrals() {
		c.standBy(r.Hello.Standbys)
	}
	return r, nil
}

// Next returns the next frame. It skips heartbeats, follows referrals, and returns an Error frame as a *wire.Refusal.
func (r *Reply) Next() (wire.Kind, []byte, error) {
	if r.readable != nil {
		<-r.readable
		r.readable = nil
		if r.peekErr != nil {
			return 0, nil, r.cutShort(r.peekErr)
		}
	}
	for {
		kind, payload, err := wire.ReadFrame(r.Reader)
		switch {
		case kind >= ' ': // text, such as a gateway's page in place of the reply or of its rest
			return 0, nil, r.Body.foreign()
		case err != nil:
			return kind, nil, r.cutShort(err)
		case kind == wire.Error:
			var e pb.Error
			if err := proto.Unmarshal(payload, &e); err != nil || e.Code == "" { // the kind is also a tab
				return 0, nil, r.Body.foreign()
			}
			return 0, nil, r.Body.Refused(wire.RefusalFor(wire.ErrorOf(&e)))
		case kind == wire.Referral:
			r.Body.follow(payload)
		case kind == wire.End && len(r.Hello.Standbys) > 0: // only a live reply has those
			r.Body.client.heardLive()
			return kind, payload, nil
		case kind != wire.Heartbeat:
			return kind, payload, nil
		default:
			if err := r.heartbeat(payload); err != nil {
				return 0, nil, r.Body.Broke(err)
			}
		}
	}
}

func (r *Reply) heartbeat(payload []byte) error {
	if beat := new(pb.Heartbeat); proto.Unmarshal(payload, beat) == nil && beat.NextMs > 0 {
		r.Body.client.sentAway()
		r.Body.Expect(min(time.Duration(beat.NextMs)*time.Millisecond, wire.LongestNotice))
	}
	if r.Heartbeat == nil {
		return nil
	}
	return r.Heartbeat()
}

// Some returns at least one and at most limit of the bytes that follow a Part. They are valid until the next read.
func (r *Reply) Some(limit uint64) ([]byte, error) {
	if _, err := r.Peek(1); err != nil {
		return nil, r.cutShort(err)
	}
	data, _ := r.Peek(int(min(uint64(r.Buffered()), limit)))
	_, err := r.Discard(len(data))
	return data, err
}

func (r *Reply) cutShort(err error) error {
	if !Retryable(err) && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)) {
		return r.Body.Broke(io.ErrUnexpectedEOF)
	}
	return err
}

// Finish waits for the end of a reply whose last frame has been read, so that Close keeps the connection.
func (r *Reply) Finish() { _, _ = r.Peek(1) }

// Close ends the exchange.
func (r *Reply) Close() {
	if r.readable != nil {
		r.Body.leaving.Store(true)
		r.Body.conn.close()
		<-r.readable
	}
	r.Body.Close()
}
