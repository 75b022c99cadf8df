package files

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/gateway"
	"github.com/grouplog/grouplog/proto/pb"
)

// stallLimit is how long a client may send or read nothing. A slow link is never a reason to give up.
const stallLimit = 45 * time.Second

var errBadHash = wire.Refuse(wire.CodeMalformed, "a file is named by its SHA-256, as 64 lower-case hexadecimal digits")

func (s *Service) serveUpload(w http.ResponseWriter, r *http.Request, grant *auth.Grant) error {
	author := r.URL.Query().Get("author") // of a file that is handed in
	if author != "" && !grant.Surrender {
		return wire.ErrNotOrdered
	}
	if len(grant.WriteScopes) == 0 && !grant.Surrender {
		if r.URL.Query().Has("staged") {
			return errMayNotWrite
		}
		if err := s.admitReader(r.Context(), grant, r.PathValue("hash")); err != nil {
			return err
		}
	}
	return s.servePut(w, r, grant.Subject, grant.UserID, author)
}

func (s *Service) servePut(w http.ResponseWriter, r *http.Request, uploader, userID, author string) error {
	u, err := parseUpload(r, uploader)
	if err != nil {
		return err
	}
	ctx, control := r.Context(), http.NewResponseController(w)
	var arrived atomic.Int64
	u.body = newBody(r, control, u.length)
	if u.length > 0 {
		defer context.AfterFunc(ctx, func() { _ = control.SetReadDeadline(clock.Now()) })()
	} else {
		_ = control.SetReadDeadline(time.Time{})
	}
	u.arrived, u.userID, u.author = arrived.Store, userID, author
	lines := json.NewEncoder(w)
	answer := func(progress wire.FileProgress) {
		_ = control.SetWriteDeadline(clock.Now().Add(stallLimit))
		_ = lines.Encode(progress) // a client that has gone will ask again
		_ = control.Flush()
	}
	w.Header().Set("Content-Type", "application/json")

	_, watching := wire.AskedHeartbeat(r.Header)
	if watching {
		w.Header().Set("X-Accel-Buffering", "no")
	}
	hung, refused := s.watchUpload(), false
	stop := every(wire.FileHeartbeat, func() {
		u.body.wake()
		switch {
		case refused:
		case hung(arrived.Load()): // receive cannot be called back from the disk, so the answer goes out from here
			refused = true
			if watching {
				answer(wire.FileProgress{Offset: arrived.Load(), Error: errHung})
			} else {
				refuseNow(w, errHung)
			}
		case watching:
			answer(wire.FileProgress{Offset: arrived.Load(), More: true})
		}
	})
	progress, err := s.receive(ctx, u)
	stop()
	if refused {
		panic(http.ErrAbortHandler)
	}

	if !watching {
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		if u.body.unread.Load() > 0 {
			w.Header().Set("Connection", "close")
		}
		if !progress.Stored {
			w.WriteHeader(http.StatusAccepted)
		}
		answer(progress)
		return nil
	}

	if err != nil {
		progress.Error = gateway.TokenRefusal(cmp.Or(context.Cause(ctx), err))
	}
	answer(progress)
	if u.body.unread.Load() > 0 {
		panic(http.ErrAbortHandler) // the rest of the request must not be taken for the next
	}
	return nil
}

// refuseNow sends a whole refusal while the handler goes on, which takes a stated length.
func refuseNow(w http.ResponseWriter, refusal *wire.Refusal) {
	text, _ := json.Marshal(refusal) // it holds only text and numbers
	w.Header().Set("Content-Length", strconv.Itoa(len(text)+len("\n")))
	w.Header().Set("Connection", "close")
	refusal.Write(w)
	_ = http.NewResponseController(w).Flush() // a client that has gone will ask again
}

func parseUpload(r *http.Request, uploader string) (u upload, err error) {
	query := r.URL.Query()
	number := func(name string, otherwise int64) int64 {
		if !query.Has(name) {
			return otherwise
		}
		n, bad := strconv.ParseInt(query.Get(name), 10, 64)
		if bad != nil || n < 0 {
			err = wire.Refuse(wire.CodeMalformed, "%s must be a number of bytes", name)
		}
		return n
	}
	u.offset, u.staged = number("offset", 0), query.Has("staged")
	u.FilePart = &pb.FilePart{Hash: r.PathValue("hash"), Size: number("size", u.offset+r.ContentLength), Uploader: uploader}
	u.length = r.ContentLength
	if u.length < 0 {
		u.length = max(u.Size-u.offset, 0)
	}
	switch {
	case err != nil:
	case !record.IsFileHash(u.Hash):
		err = errBadHash
	case r.ContentLength < 0 && !query.Has("size"):
		err = wire.Refuse(wire.CodeMalformed, "an upload needs a Content-Length, or ?size=BYTES")
	case max(u.Size, u.offset, u.length) > record.MaxFileSize:
		err = wire.Refuse(wire.CodeTooLarge, "a file may be at most %d bytes", record.MaxFileSize)
	case u.staged && u.Size > wire.MaxJSONBody:
		err = wire.Refuse(wire.CodeTooLarge, "staged content may be at most %d bytes", wire.MaxJSONBody)
	case u.offset+u.length > u.Size:
		err = wire.Refuse(wire.CodeMalformed, "the bytes go past the file's size")
	}
	return u, err
}
