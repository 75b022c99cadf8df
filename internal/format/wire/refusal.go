package wire

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// The stable codes of refusals. docs/protocol.md says what a client does about each.
const (
	CodeMalformed       = "malformed"
	CodeTooLarge        = record.CodeTooLarge
	CodeUnauthorized    = "unauthorized"
	CodeTokenExpired    = "token_expired"
	CodeRevoked         = "revoked"
	CodeEraseOrdered    = "erase_ordered"
	CodeNotOrdered      = "erase_not_ordered"
	CodeOtherCluster    = "other_cluster"
	CodeForbidden       = record.CodeForbidden
	CodeNotFound        = "not_found"
	CodeImpossible      = "impossible"
	CodeEpochChanged    = "epoch_changed"
	CodeCursorAhead     = "cursor_ahead"
	CodeCursorExpired   = "cursor_expired"
	CodeSequenceReused  = "sequence_reused"
	CodeBelowWatermark  = "below_mark"
	CodeOutOfOrder      = "predecessor_missing"
	CodeOverloaded      = "overloaded"
	CodeUnavailable     = "unavailable"
	CodeUpgradeRequired = "upgrade_required"
)

var statusOf = map[string]int{
	CodeMalformed:           http.StatusBadRequest,
	CodeTooLarge:            http.StatusRequestEntityTooLarge,
	CodeUnauthorized:        http.StatusUnauthorized,
	CodeTokenExpired:        http.StatusUnauthorized,
	CodeRevoked:             http.StatusUnauthorized,
	CodeEraseOrdered:        http.StatusUnauthorized,
	CodeForbidden:           http.StatusForbidden,
	record.CodeInvalid:      http.StatusBadRequest,
	record.CodePrecondition: http.StatusPreconditionFailed,
	CodeCursorExpired:       http.StatusGone,
	CodeUpgradeRequired:     http.StatusGone,
	CodeNotFound:            http.StatusNotFound,
	CodeOverloaded:          http.StatusServiceUnavailable,
	CodeUnavailable:         http.StatusServiceUnavailable,
}

// Refusal is an error with a stable code. It is also the JSON body of a failed request.
type Refusal struct {
	Code         string `json:"code"`
	Message      string `json:"message"`
	RetryAfterMS uint32 `json:"retry_after_ms,omitempty"`
	Epoch        uint64 `json:"epoch,omitempty"`
	Foreign      bool   `json:"-"` // see ForeignRefusal
}

// ErrNotOrdered refuses what a device hands in without an order to erase, as after its reinstatement.
var ErrNotOrdered = Refuse(CodeNotOrdered, "this device has no order to erase its copy, or has it no longer: sync again")

// Refuse returns a refusal with a formatted message.
func Refuse(code, format string, args ...any) *Refusal {
	return &Refusal{Code: code, Message: strings.ToValidUTF8(fmt.Sprintf(format, args...), "?")}
}

// RefusalFor returns err's refusal. Any other error is a transient fault, which the client may retry.
func RefusalFor(err error) *Refusal {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return r
	}
	return Refuse(CodeUnavailable, "%v", err)
}

// ErrorOf returns the refusal that e carries, or nil if e is nil.
func ErrorOf(e *pb.Error) error {
	if e == nil {
		return nil
	}
	return &Refusal{Code: e.Code, Message: e.Message, RetryAfterMS: e.RetryAfterMs, Epoch: e.Epoch}
}

func (r *Refusal) Error() string { return r.Code + ": " + r.Message }

// Retryable reports whether the same request may succeed later.
func (r *Refusal) Retryable() bool { return r.Code == CodeOverloaded || r.Code == CodeUnavailable }

// RetryAfter is how long the server asks the client to stay away.
func (r *Refusal) RetryAfter() time.Duration { return time.Duration(r.RetryAfterMS) * time.Millisecond }

// Proto converts r to its form in frames.
func (r *Refusal) Proto() *pb.Error {
	return &pb.Error{Code: r.Code, Message: r.Message, RetryAfterMs: r.RetryAfterMS, Epoch: r.Epoch}
}

// Status is the HTTP status that goes with r.
func (r *Refusal) Status() int { return cmp.Or(statusOf[r.Code], http.StatusConflict) }

// Write answers an HTTP request with r.
func (r *Refusal) Write(w http.ResponseWriter) {
	if r.Retryable() {
		w.Header().Set("Retry-After", strconv.Itoa(int(r.RetryAfterMS/1000)+1))
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(r.Status())
	_ = json.NewEncoder(w).Encode(r) // the client has gone, and will retry
}

// ReadRefusal decodes a failed response. A gateway's JSON may have a code too, but hardly one with the status that a node would give it.
func ReadRefusal(response *http.Response) *Refusal {
	var r Refusal
	if err := json.NewDecoder(io.LimitReader(response.Body, 64<<10)).Decode(&r); err != nil || r.Code == "" || r.Status() != response.StatusCode {
		return ForeignRefusal(response)
	}
	return &r
}

// ForeignRefusal stands for a response that is not a node's, such as a gateway's. It is a transient fault, unless it is about size.
func ForeignRefusal(response *http.Response) *Refusal {
	r := Refuse(CodeUnavailable, "something in front of the cluster answered %s", response.Status)
	switch response.StatusCode {
	case http.StatusOK:
		r.Message = "something in front of the cluster answered with a page of its own"
	case http.StatusRequestEntityTooLarge:
		r = Refuse(CodeTooLarge, "a proxy in front of the cluster answered %s: raise its limit on the size of a request", response.Status)
	}
	r.Foreign, r.RetryAfterMS = true, uint32(min(max(askedWait(response.Header), 0), longestForeignWait).Milliseconds())
	return r
}

// longestForeignWait keeps a gateway's guess at the end of its maintenance, or its mistake, from holding edits up for hours.
const longestForeignWait = 5 * time.Minute

// askedWait reads Retry-After. A date counts from the response's own, since a tablet's clock may be wrong.
func askedWait(header http.Header) time.Duration {
	if seconds, err := strconv.ParseUint(header.Get("Retry-After"), 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	until, untilErr := http.ParseTime(header.Get("Retry-After"))
	now, nowErr := http.ParseTime(header.Get("Date"))
	if untilErr != nil || nowErr != nil {
		return 0
	}
	return until.Sub(now)
}
