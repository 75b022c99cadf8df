package cluster

import (
	"maps"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
)

// folderPrefix is followed by the name of an operator's folder from which access has been given or changed, in this epoch or an earlier one.
// A backup so tells a restore whose logs it needs.
const folderPrefix = OwnPrefix + "folder/"

// mostFolders bounds the settings if each command has a folder of its own. No restore is given so many.
const mostFolders = 100

// OperatorFolders lists the operators' folders that a cluster's settings know of.
func OperatorFolders(settings map[string][]byte) []string { return namesUnder(settings, folderPrefix) }

// SetOperatorFolders replaces the folders that the cluster knows of from its first moment.
func (g *Genesis) SetOperatorFolders(names []string, at time.Time) {
	maps.DeleteFunc(g.Settings, func(key string, _ []byte) bool { return strings.HasPrefix(key, folderPrefix) })
	for _, name := range names {
		g.Settings[folderPrefix+name] = revocationValue(at)
	}
}

// notingFolder notes the caller's folder, if it names one, before it serves a route.
func (c *Cluster) notingFolder(route http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, _ := url.PathUnescape(r.Header.Get(admin.FolderHeader)) // a malformed one is none
		if _, noted := c.Get(folderPrefix + name); name != "" && len(name) <= admin.MaxFolderBytes && !noted && len(c.List(folderPrefix)) < mostFolders {
			if err := c.SetAll(r.Context(), map[string][]byte{folderPrefix + name: revocationValue(c.Now())}); err != nil {
				admin.Reply(w, nil, err)
				return
			}
		}
		route.ServeHTTP(w, r)
	})
}
