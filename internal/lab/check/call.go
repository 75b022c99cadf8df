package check

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/proto/pb"
)

// The kinds of frame.
const (
	kindRequest = iota + 1
	kindUpload
	kindHello
	kindReceipt
	kindTableStart
	kindPart
	kindCommit
	kindTableEnd
	kindError
	kindEnd
	kindHeartbeat
	kindWhereabouts
	kindAmend
	kindReferral
)

const syncPath = "/v2/sync"

// maxFrame is far above anything in this workload. It keeps a garbled size from exhausting memory.
const maxFrame = 64 << 20

// identity is a device with its token, which covers these regions.
type identity struct {
	device, token string
	user          string // the author of its edits
	regions       []string
	revocation    *revocation // nil if it is never revoked
	makesCalls    bool        // otherwise each of its edits stands alone
	acceptsZstd   bool        // of a whole reply
	sendsHint     bool
	referable     bool
}

type frame struct {
	kind          byte
	message       proto.Message // nil for End, Heartbeat and Amend
	snapshot, log []byte        // of a Part
	raw           []byte        // all of the above, as sent
}

func appendFrame(b []byte, kind byte, message proto.Message) []byte {
	encoded, _ := proto.Marshal(message) // fails only for text that is not UTF-8
	return append(binary.AppendUvarint(append(b, kind), uint64(len(encoded))), encoded...)
}

func readFrame(r *bufio.Reader) (f frame, err error) {
	f.kind, err = r.ReadByte()
	if err != nil {
		return f, err
	}
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return f, err
	}
	f.raw = binary.AppendUvarint([]byte{f.kind}, size)
	take := func(n uint64) ([]byte, error) {
		if n > maxFrame {
			return nil, errEncoding
		}
		b := make([]byte, n)
		_, err := io.ReadFull(r, b)
		f.raw = append(f.raw, b...)
		return b, err
	}
	encoded, err := take(size)
	if err != nil || f.kind == kindEnd || f.kind == kindHeartbeat || f.kind == kindAmend {
		return f, err
	}
	f.message = messageFor(f.kind)
	if f.message == nil || proto.Unmarshal(encoded, f.message) != nil {
		return f, errEncoding
	}
	if part, ok := f.message.(*pb.Part); ok {
		f.snapshot, err = take(part.Snapshot.GetSize() - part.Snapshot.GetOffset())
		if err == nil {
			f.log, err = take(part.LogSize)
		}
	}
	return f, err
}

func messageFor(kind byte) proto.Message {
	switch kind {
	case kindRequest:
		return new(pb.SyncRequest)
	case kindUpload:
		return new(pb.Upload)
	case kindHello:
		return new(pb.Hello)
	case kindReceipt:
		return new(pb.Receipt)
	case kindTableStart:
		return new(pb.TableStart)
	case kindPart:
		return new(pb.Part)
	case kindCommit:
		return new(pb.Commit)
	case kindTableEnd:
		return new(pb.TableEnd)
	case kindError:
		return new(pb.Error)
	case kindWhereabouts:
		return new(pb.Whereabouts)
	case kindReferral:
		return new(pb.Referral)
	}
	return nil
}

// call is one request and its reply. Probes and taps both read replies through it, so that all are recorded.
type call struct {
	history      *history
	who          identity
	address      string
	request      *pb.SyncRequest
	uploads      []attempt
	minPositions map[string]uint64   // by region, the position that the reply must hold
	earlier      []map[string]uint64 // by table, the same of an earlier request, if the last amendment has not named it
	upstream     io.Writer           // set if the reply takes amendments
	body         io.Closer
	frames       *bufio.Reader

	// Of the last TableStart:
	open     table
	position uint64
}

// refusal is an HTTP error in place of a reply.
type refusal struct {
	status int
	body   []byte
	notice []byte // if it came in place of the handshake

	Code         string `json:"code"`
	RetryAfterMS int    `json:"retry_after_ms"`
}

func (r *refusal) Error() string { return fmt.Sprintf("HTTP %d %s", r.status, bytes.TrimSpace(r.body)) }

// send posts an encoded request. The caller closes the call.
func (w *Workload) send(ctx context.Context, who identity, address string, body []byte) (*call, error) {
	c := &call{history: w.history, who: who, address: address, minPositions: map[string]uint64{}}
	if err := c.note(body); err != nil {
		return nil, err
	}
	var conn io.Writer
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { conn = got.Conn }})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+syncPath, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+who.token)
	request.Header.Set("Content-Type", "application/x-grouplog")
	if who.acceptsZstd {
		request.Header.Set("Accept-Encoding", "zstd")
	}
	if who.referable {
		request.Header.Set("Grouplog-Referrals", "1")
	}
	revoked := who.revocation.binds(time.Now())
	transport := w.transport
	if who.sendsHint {
		transport = w.hinting
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		if revoked {
			w.Violate(Revoked, "%s accepted %s, over %v after its revocation", address, who.device, revocationDelay)
		}
		c.body, c.frames = response.Body, bufio.NewReader(response.Body)
		if response.Header.Get(amendHeader) != "" {
			c.upstream = conn
		}
		if response.Header.Get("Content-Encoding") == "zstd" {
			w.Count("replies in zstd")
			plain, _ := zstd.NewReader(response.Body, zstd.WithDecoderConcurrency(1)) // only options can fail, and these start no goroutine
			c.frames = bufio.NewReader(plain)
		}
		return c, nil
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	return nil, w.history.refusal(address, who, response.StatusCode, text, who.revocation.expected())
}

// refusal records an HTTP error. It must be a transient one, unless the caller can explain a final one with one of these codes.
func (h *history) refusal(address string, who identity, status int, body []byte, final string) *refusal {
	refused := &refusal{status: status, body: body}
	switch err := json.Unmarshal(body, refused); {
	case err == nil && slices.Contains(strings.Fields(final), refused.Code):
		h.count("refused as "+refused.Code, 1)
	case err == nil && status == http.StatusServiceUnavailable && retryable(refused.Code):
		h.count("told to retry: "+refused.Code, 1)
	default:
		h.violate(OnlyRetry, "%s answered %s with %v", address, who.device, refused)
	}
	return refused
}

// note records what a request holds.
func (c *call) note(body []byte) error {
	for frames := bufio.NewReader(bytes.NewReader(body)); ; {
		f, err := readFrame(frames)
		if errors.Is(err, io.EOF) && c.request != nil {
			return nil
		} else if err != nil {
			return err
		}
		switch m := f.message.(type) {
		case *pb.SyncRequest:
			c.request = m
			for _, t := range m.Tables {
				c.minPositions[t.Region] = c.history.lastAcked(t.Region)
				if slices.ContainsFunc(t.Cursors, (*pb.Cursor).GetRepair) {
					c.history.violate(NoRepair, "%s asks for a repair of %s/%s", c.who.device, t.Region, t.Type)
				}
			}
		case *pb.Upload:
			encoded, list := newReader(m.Content), new(pb.EditList)
			if m.Compressed {
				encoded = encoded.unzstd(m.Content)
			}
			if err := errors.Join(encoded.err(), proto.Unmarshal(encoded.rest, list)); err != nil {
				return err
			}
			// An upload that has lost edits still goes by its first sum.
			id := uploadID{stream{c.who.device, m.Writer, m.Region}, m.Sequence, cmp.Or(m.OriginalSum, xxhash.Sum64(encoded.rest))}
			if len(list.Edits) == 0 && m.OriginalSum != 0 {
				c.uploads = append(c.uploads, c.history.probing(id))
				continue
			}
			u := c.history.sending(id, m, content{edits: list.Edits, calls: list.Calls, author: c.who.user})
			c.uploads = append(c.uploads, u)
		}
	}
}

func (c *call) close() { _ = c.body.Close() } // nothing is written through it

func (c *call) table(index uint32) table {
	return table{c.request.Tables[index].Region, c.request.Tables[index].Type}
}

// next reads and records one frame.
func (c *call) next() (frame, error) {
	f, err := readFrame(c.frames)
	if err == nil {
		err = c.check(f)
	}
	if errors.Is(err, errEncoding) {
		c.history.violate(Whole, "%s sent %s a frame of kind %d that makes no sense", c.address, c.who.device, f.kind)
	}
	return f, err
}

func (c *call) check(f frame) error {
	if m, ok := f.message.(interface{ GetTable() uint32 }); ok && int(m.GetTable()) >= len(c.request.Tables) {
		return errEncoding
	}
	switch m := f.message.(type) {
	case *pb.Receipt:
		if int(m.Upload) >= len(c.uploads) {
			return errEncoding
		}
		u := c.uploads[m.Upload]
		c.history.answered(u, m)
		if amended := c.earlier != nil; amended && m.Error == nil {
			c.history.count(LiveUploads, 1)
		}
		c.minPositions[u.region] = max(c.minPositions[u.region], m.Position)
	case *pb.TableStart:
		c.open, c.position = c.table(m.Table), m.Position
		c.checkStart(c.open, m)
		c.noteReached(m)
	case *pb.TableEnd:
		if t := c.table(m.Table); m.Error.GetCode() == "forbidden" && !slices.Contains(c.who.regions, t.region) {
			c.history.count("tables forbidden", 1)
		} else if m.Error != nil {
			c.refused(t.String(), m.Error)
		}
	case *pb.Whereabouts:
		if len(m.Stays) == 0 || len(m.Stays) != len(c.request.Locate) {
			return errEncoding
		}
	case *pb.Referral:
		if !c.who.referable || len(m.Addresses) == 0 || slices.Contains(m.Addresses, c.address) {
			return errEncoding
		}
	case *pb.Error:
		c.refused("the sync", m)
	}
	return nil
}

func (c *call) checkStart(t table, start *pb.TableStart) {
	if !slices.Contains(c.who.regions, t.region) {
		c.history.violate(NeedToKnow, "%s sent %v to %s, whose token does not cover it", c.address, t, c.who.device)
	}
	if minPosition := c.minPosition(start.Table); start.Position < minPosition {
		c.history.violate(Fresh, "%s sent %s %v at position %d after %d was acknowledged", c.address, c.who.device, t, start.Position, minPosition)
	}
	dictionaries := start.Dictionaries
	for _, model := range start.Models {
		dictionaries = append(dictionaries, model.Content)
	}
	for _, dictionary := range dictionaries {
		c.history.count("models and dictionaries", 1)
		for _, found := range watermarks.FindAll(dictionary, -1) {
			if string(found) != watermark(t) {
				c.history.violate(NeedToKnow, "a model or dictionary of %v holds another table's text", t)
			}
		}
	}
}

func (c *call) refused(what string, reason *pb.Error) {
	switch {
	case retryable(reason.Code):
		c.history.count("told to retry: "+reason.Code, 1)
	case reason.Code != "" && reason.Code == c.who.revocation.expected():
	case reason.Code == "cursor_ahead":
		c.history.violate(Order, "%s is behind what %s holds of %s: %v", c.address, c.who.device, what, reason)
		c.history.violate(Saved, "%s lacks a version of %s that the cluster has sent", c.address, what)
	default:
		c.history.violate(OnlyRetry, "%s refused %s to %s: %v", c.address, what, c.who.device, reason)
	}
}
