package admin

import (
	"slices"
	"strings"
)

// recorded lists the routes under /admin/v1/ whose requests' bodies the audit log keeps. Viewers read that log, and other bodies
// hold keys, files or records' values. So a new route's body is left out until it is named here.
var recorded = []string{
	"tune", "nodes/add", "nodes/drain", "nodes/undrain", "nodes/remove", "trust-disk", "declare-absent",
	"tokens", "keys/retire", "provider", "devices/revoke", "devices/reinstate", "devices/erase",
	"tablets/publish", "tablets/admit", "tablets/review", "tablets/release", "tablets/origins", "tablets/min-version",
	"backup/hold", "backup/pin", "backup/settings", "backup/release", "backup/stop", "backup/folders/note", "backup/folders/forget",
	"groups/split", "groups/merge", "groups/advise", "groups/policy", "groups/pin", "groups/unpin",
	"retention", "trim", "rules", "rules/remove", "conflict-policy", "previous-values", "erasures",
}

// redacted returns an entry without a body that may not be shown. It goes by the path alone, since a node that is starting,
// or that passes a request on, reads the body without reaching the route. Releases up to 0.5.0 have logged such bodies.
func (e AuditEntry) redacted() AuditEntry {
	_, target, isCall := strings.Cut(e.Action, " /")
	path, _, _ := strings.Cut("/"+target, "?")
	if isCall && !slices.Contains(recorded, strings.TrimPrefix(finalPath(path), routePrefix)) {
		e.Request = ""
	}
	return e
}

const routePrefix = "/admin/v1/"

// finalPath returns the path that a request has on the node which serves it.
func finalPath(path string) string {
	if rest, forwarded := strings.CutPrefix(path, ForwardPath); forwarded {
		_, rest, _ = strings.Cut(rest, "/")
		return "/" + rest
	}
	return path
}
