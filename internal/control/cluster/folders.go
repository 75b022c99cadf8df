package cluster

import (
	"context"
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

const (
	// hasWithdrawn replaces the time in a folder's setting once access has been withdrawn from there in this epoch.
	hasWithdrawn = "withdrawn"
	// noFolder stands for the callers that name none. They keep no log, so a restore then needs the nodes' files.
	noFolder = "a program that keeps no access log"
)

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

// folderOf returns the folder that a caller names, or "".
func folderOf(r *http.Request) string {
	name, _ := url.PathUnescape(r.Header.Get(admin.FolderHeader)) // a malformed one is none
	if len(name) > admin.MaxFolderBytes {
		return ""
	}
	return name
}

func (c *Cluster) hasRoomFor(folder string) bool {
	_, noted := c.Get(folderPrefix + folder)
	return noted || len(c.List(folderPrefix)) < mostFolders
}

// notingFolder notes the caller's folder, if it names one, before it serves a route.
func (c *Cluster) notingFolder(route http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := folderOf(r)
		if _, noted := c.Get(folderPrefix + name); name != "" && !noted && c.hasRoomFor(name) {
			err := c.Update(r.Context(), folderPrefix+name, func(old []byte) ([]byte, error) {
				if old != nil {
					return old, nil
				}
				return revocationValue(c.Now()), nil
			})
			if err != nil {
				admin.Reply(w, nil, err)
				return
			}
		}
		route.ServeHTTP(w, r)
	})
}

// noteWithdrawer notes that access is about to be withdrawn from a folder, and returns the name under which that is listed.
func (c *Cluster) noteWithdrawer(ctx context.Context, folder string) (string, error) {
	if folder == "" || !c.hasRoomFor(folder) {
		folder = noFolder
	}
	return folder, c.Update(ctx, folderPrefix+folder, func(old []byte) ([]byte, error) {
		// Such a caller may only be setting the cluster up, and every backup has what it did then.
		if folder == noFolder && len(c.List(backupFolderPrefix)) == 0 {
			return old, nil
		}
		return []byte(hasWithdrawn), nil
	})
}

func (c *Cluster) withdrawers() []string {
	folders := c.List(folderPrefix)
	maps.DeleteFunc(folders, func(_ string, value []byte) bool { return string(value) != hasWithdrawn })
	return OperatorFolders(folders)
}
