package route

import (
	"context"
	"encoding/json"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// referFor tells the catalog of attachments what these uploads are about to refer to.
func (r *Router) referFor(ctx context.Context, _ *Local, uploads []*decide.Upload) error {
	var all []*pb.FileUses
	for _, u := range uploads {
		uses := filesOf(u)
		if len(uses) == 0 {
			continue
		}
		writer, id := u.Device, userID(u.Submission)
		if u.Machine == request.Connector { // an identity provider has given it another subject
			writer, id = request.Connector, u.Device
		}
		// One call's uploads nearly always come from one request.
		if last := len(all) - 1; last >= 0 && all[last].Writer == writer && all[last].UserId == id && slices.Equal(all[last].Reads, u.ReadScopes) {
			all[last].Uses = append(all[last].Uses, uses...)
		} else {
			all = append(all, &pb.FileUses{Uses: uses, Writer: writer, UserId: id, Reads: u.ReadScopes})
		}
	}
	return r.refer(ctx, all...)
}

// filesOf returns an upload's references, with those that PostgreSQL could make of its requests.
func filesOf(u *decide.Upload) []*pb.FileUse {
	if u.RetryFor != "" { // its original has noted them, under its author's rights and not the office's
		return nil
	}
	uses := u.Files()
	if !strings.HasPrefix(u.Upload.Region, request.RegionPrefix) || !slices.Contains(u.Upload.Types, request.Type) || !u.Upload.Surrender && len(u.WriteScopes) == 0 {
		return uses
	}
	edits, _, _ := wire.DecodeUpload(u.Upload) // one that does not decode applies nothing
	for _, e := range edits.GetEdits() {
		if e.Type == request.Type && record.Validate(e) == nil {
			uses = append(uses, request.Files(u.Upload.Region, e)...)
		}
	}
	return uses
}

// userID returns the lasting id of a submission's user, unless that is its subject.
func userID(s *pb.Submission) string {
	var claims map[string]any
	_ = json.Unmarshal(s.Claims, &claims) // the operator's own have none
	if id := wire.UserID(claims); id != s.Device {
		return id
	}
	return ""
}

// awaitBackup keeps uploads that name files waiting while a backup makes its cut. That may have copied the catalog before it had
// their references, and then must not get the edits either.
func (r *Router) awaitBackup(ctx context.Context, _ *Local, uploads []*decide.Upload) error {
	if !r.moves.held() || !slices.ContainsFunc(uploads, func(u *decide.Upload) bool { return len(filesOf(u)) > 0 }) {
		return nil
	}
	return r.moves.pass(ctx)
}

// referForArrival is referFor for a record that is moving here. Its references count as they did where it comes from,
// and those of an imported row as its writer's.
func (r *Router) referForArrival(ctx context.Context, a *pb.Arrival) error {
	m := a.Move
	uses := &pb.FileUses{Writer: m.Submission.Device, Reads: []string{auth.Scope(m.Submission.Upload.Region, m.Type)}}
	for hash := range record.Body(a.Body).Files() {
		uses.Uses = append(uses.Uses, &pb.FileUse{Hash: hash, Region: m.Target, Type: m.Type, Id: m.Id, MovedFrom: m.Submission.Upload.Region})
	}
	s := m.Submission
	return r.refer(ctx, uses, &pb.FileUses{Uses: decide.FilesOfRow(a), Writer: s.Device, UserId: userID(s), Reads: s.ReadScopes})
}

func (r *Router) refer(ctx context.Context, all ...*pb.FileUses) error {
	for _, uses := range all {
		if len(uses.Uses) == 0 || r.Refer == nil {
			continue
		}
		if err := r.Refer(ctx, uses); err != nil {
			return errNotNoted(err)
		}
	}
	return nil
}

func errNotNoted(cause error) error {
	return wire.Refuse(wire.CodeUnavailable, "the references to files could not be noted: %v", cause)
}
