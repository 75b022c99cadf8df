package cluster

import (
	"context"
	"net/http"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
)

// ShareAudit copies this node's operator actions to those holders of the meta shard that are connected.
// Call it after Attach.
func (c *Cluster) ShareAudit(audit *admin.Audit) {
	handle(c, methodAudit, func(_ context.Context, entry admin.AuditEntry) (bool, error) { return true, audit.Append(entry) })
	audit.DateBy(c.Now)
	audit.ShareWith(func(entry admin.AuditEntry) {
		ctx, cancel := context.WithTimeout(context.Background(), 500*time.Millisecond)
		defer cancel()
		// Failures are ignored, since this node's file has the entry anyway.
		rpc.Broadcast(ctx, c.linked(c.Holders(placement.MetaShard)), stub[admin.AuditEntry, bool](c, methodAudit, checksummed), entry)
	})
}

// Absence names the nodes that an operator declares absent. It gives ids, since a node without a quorum may know no names.
type Absence struct {
	Nodes []peer.NodeID `json:"nodes"`
}

// Mount adds the operator routes for status, membership and access. Call it after Attach.
func (c *Cluster) Mount(operator *http.ServeMux) {
	operator.Handle("GET /admin/v1/status", admin.JSON(func(ctx context.Context, _ struct{}) (*Status, error) { return c.Status(ctx) }))
	operator.Handle("GET /admin/v1/status/confirmed", admin.JSON(c.confirmedStatus))
	operator.Handle("POST /admin/v1/tune", admin.Action(c.tune))
	operator.Handle("POST /admin/v1/nodes/add", admin.Action(c.addNode))
	operator.Handle("POST /admin/v1/nodes/drain", admin.Action(c.drainNode))
	operator.Handle("POST /admin/v1/nodes/undrain", admin.Action(c.undrainNode))
	operator.Handle("POST /admin/v1/nodes/remove", admin.Action(c.removeNode))
	operator.Handle("POST /admin/v1/trust-disk", admin.Action(func(context.Context, struct{}) error {
		c.host.TrustDisk()
		return nil
	}))
	operator.Handle("POST /admin/v1/declare-absent", admin.Action(func(_ context.Context, absent Absence) error {
		if copies := c.host.Status().Copies; len(copies) > 0 {
			return wire.Refuse(wire.CodeImpossible, "%s that only the absent node has: start that node", copiedDisks(c.View(), copies))
		}
		c.host.DeclareAbsent(absent.Nodes...)
		return nil
	}))

	operator.Handle("POST /admin/v1/tokens", c.notingFolder(http.HandlerFunc(c.serveToken)))
	operator.Handle("GET /admin/v1/access", admin.JSON(c.describeAccess))
	operator.Handle("POST /admin/v1/keys/export", admin.JSON(c.signingKey))
	operator.Handle("POST /admin/v1/keys/rotate", c.notingFolder(admin.JSON(c.rotateKey)))
	operator.Handle("POST /admin/v1/keys/retire", withdrawal(c, c.retireKey, nil))
	operator.Handle("POST /admin/v1/provider", withdrawal(c, c.setProvider, nil))
	operator.Handle("POST /admin/v1/devices/revoke", withdrawal(c, c.revoke, c.barHolders))
	operator.Handle("POST /admin/v1/devices/reinstate", c.notingFolder(admin.Ordered(c.reinstate)))
	operator.Handle("GET /admin/v1/devices/revoked", admin.JSON(c.listRevocations(revokedPrefix)))
	operator.Handle("POST /admin/v1/devices/erase", withdrawal(c, c.orderErase, c.endErase))
	operator.Handle("GET /admin/v1/devices/erased", admin.JSON(c.listRevocations(erasePrefix)))
	operator.Handle("GET "+FoldersPath, admin.JSON(c.describeFolders))
	operator.Handle("POST "+FoldersPath+"/note", admin.Action(c.noteBackupFolder))
	operator.Handle("POST "+FoldersPath+"/forget", admin.Action(c.forgetBackupFolder))
	operator.Handle("POST "+RotationPath, withdrawal(c, func(context.Context, struct{}) error { return nil }, nil))

	operator.Handle("POST /admin/v1/tablets/publish", admin.Action(c.publish))
	operator.Handle("POST /admin/v1/tablets/admit", admin.Action(c.admitThroughHold))
	operator.Handle("POST /admin/v1/tablets/review", admin.Action(c.review))
	operator.Handle("PUT "+MinVersionPath, admin.Action(c.setMinAppVersion))
	operator.Handle("GET "+MinVersionPath, admin.JSON(c.readMinAppVersion))
	operator.Handle("POST "+releasePath, admin.Action(c.releaseTablets))
	c.mountScrubs(operator)
	c.mountForwarding(operator)
}

// serveToken serves admin.Client.IssueToken and OwnToken.
func (c *Cluster) serveToken(w http.ResponseWriter, r *http.Request) {
	admin.JSON(func(ctx context.Context, claims auth.Claims) (string, error) {
		if r.URL.Query().Has("own") && admin.PersonIn(ctx).Name != "" {
			claims.SignIn = admin.Credential(r)
		}
		return c.IssueToken(ctx, claims)
	}).ServeHTTP(w, r)
}
