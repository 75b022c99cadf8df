package admin

import (
	"net/http"

	"github.com/grouplog/grouplog/internal/format/wire"
)

// clusterHeader carries Client.Cluster.
const clusterHeader = "Grouplog-Cluster"

// OnlyFor refuses the calls that are meant for another cluster than this one. A restore keeps the CA, the operator credential
// and often the addresses, so nothing else tells its nodes from the earlier cluster's.
func OnlyFor(cluster string, routes http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if meant := MeantFor(r); meant != "" && meant != cluster {
			Reply(w, nil, wire.Refuse(wire.CodeOtherCluster, "the folder holds the keys of %s, and the nodes are %s: name their folder with --dir", meant, cluster))
			return
		}
		routes.ServeHTTP(w, r)
	})
}

// MeantFor returns the Client.Cluster of a request.
func MeantFor(r *http.Request) string { return r.Header.Get(clusterHeader) }

// OtherCluster reports whether err is the refusal of OnlyFor.
func OtherCluster(err error) bool { return Code(err) == wire.CodeOtherCluster }
