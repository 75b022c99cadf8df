package gateway

import (
	"cmp"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/synclog"
	"github.com/grouplog/grouplog/proto/pb"
)

// observation is what a session notes for the operator. Only the session's goroutine uses it, but for the refusals.
type observation struct {
	http     *http.Request
	attempt  synclog.Attempt
	refusals synclog.Refusals
	// The code with which a table was last refused, and an upload; and how many uploads were.
	tableRefusal, uploadRefusal atomic.Pointer[string]
	refusedUploads              atomic.Int32

	waitingSince time.Time // zero unless the device is waiting on this node
	linkTime     time.Duration
}

// beginWait is called once the request is in.
func (s *session) beginWait() { s.waitingSince, s.linkTime = clock.Now(), s.reply.linkTime() }

// count records a sync that has ended without going live.
func (s *session) count(result string) {
	device := s.note(result)
	if result == synclog.Done {
		result = s.answeredAs()
	}
	s.metrics.ended(result, device)
}

// note records the attempt, and the wait if that has just ended. It returns the device's name, if it has given one.
func (s *session) note(result string) (device string) {
	a := &s.attempt
	if !s.waitingSince.IsZero() {
		a.Waited = max(clock.Since(s.waitingSince)-(s.reply.linkTime()-s.linkTime), 0) + s.reply.socket.takeQueueTime()
		s.waitingSince = time.Time{}
		s.metrics.waits.Observe(a.Waited.Seconds())
	}
	if s.reply != nil {
		a.BytesOut = s.reply.sent.Load()
	}
	a.Result, a.Took = result, clock.Since(a.Time)
	a.Refusals, a.Refused = s.refusals.List()
	a.Unverified = s.grant == nil
	if !a.Unverified {
		device = s.grant.Device
		s.record.SetUser(a, s.grant)
	} else {
		device = s.claimedDevice()
	}
	if device != "" {
		s.record.Add(device, *a)
	}
	return device
}

// answeredAs returns the result of a sync whose reply is whole. It has still failed if any table was refused, or every upload.
func (s *session) answeredAs() string {
	code := s.tableRefusal.Load()
	if code == nil && s.refusedUploads.Load() >= s.attempt.Uploads {
		code = s.uploadRefusal.Load()
	}
	if code == nil {
		return synclog.Done
	}
	return *code
}

// recount has a live reply count as refused for as long as one of its tables is. A round has just ended for those named.
func (l *liveReply) recount(numbers []int) {
	for _, n := range numbers {
		delete(l.unserved, n)
	}
	for n := range l.tablesRefused {
		l.unserved.add(n)
	}
	result := synclog.Done
	if len(l.unserved) > 0 {
		result = *cmp.Or(l.tableRefusal.Load(), &l.counted.result) // an amendment need not have asked for it
	}
	l.countAs(outcomeOf(result, l.grant.Device))
}

func (l *liveReply) countAs(now outcome) {
	if now != l.counted {
		l.metrics.recent.changeLive(l.counted, now)
		l.counted = now
	}
}

func (s *session) noteReceipt(upload *pb.Upload, receipt *pb.Receipt) {
	if isProbe(upload) && wire.InDoubt(receipt.Error.GetCode()) {
		return // that the cluster lacks the upload is the answer, and no refusal
	}
	code := receipt.Error.GetCode()
	if receipt.Error != nil {
		s.refusals.Add("upload to "+upload.Region, wire.ErrorOf(receipt.Error))
	}
	for _, outcome := range receipt.Outcomes {
		if outcome.Rejection == nil {
			continue
		}
		s.refusals.Add(fmt.Sprintf("edit %d of an upload to %s", outcome.Edit, upload.Region), wire.ErrorOf(outcome.Rejection))
		if cause := outcome.Rejection.Code; cause == record.CodeForbidden || cause == record.CodeRule && receipt.Changed == 0 {
			code = cause
		}
	}
	if code != "" {
		s.uploadRefusal.Store(new(code))
		s.refusedUploads.Add(1)
	}
}

// isProbe reports whether an upload only asks what the cluster has of its writer's. It has no edits, so it names no type,
// unless it stands for an earlier upload: then it has a predecessor that cannot exist.
func isProbe(upload *pb.Upload) bool {
	return len(upload.Types) == 0 || upload.After != nil && upload.After.Sum == ^upload.OriginalSum
}

func (s *session) claimedDevice() string {
	token, _ := auth.Bearer(s.http.Header.Get("Authorization"))
	return s.cluster.Verifier().ClaimedDevice(token)
}
