package synclog

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/format/wire"
)

const historyPath = "/admin/v1/devices/attempts"

// History is what the whole cluster remembers of one device.
type History struct {
	Device   string    `json:"device"`
	Revoked  bool      `json:"revoked"`
	Attempts []Attempt `json:"attempts"` // newest first
	// EraseOrdered says that the device is to hand in its work and erase its copy.
	EraseOrdered bool `json:"erase_ordered"`
	// Since is when the node that has run for the shortest time started. Its earlier attempts are lost.
	Since time.Time `json:"since"`
	// Silent names the nodes that did not answer.
	Silent []string `json:"silent"`
}

type nodeHistory struct {
	Since    time.Time
	Attempts []Attempt
}

// Mount adds the operator's route, which needs no quorum. Call it before the transport starts.
func (r *Record) Mount(operator *http.ServeMux, c *cluster.Cluster) {
	ask := cluster.QuickBroadcast(c, "attempts.of.v1", func(_ context.Context, device string) (nodeHistory, error) {
		return nodeHistory{r.since, r.markRevoked(r.Of(device), c.Verifier().Revoked())}, nil
	})
	operator.HandleFunc("GET "+historyPath, func(w http.ResponseWriter, request *http.Request) {
		device := request.FormValue("device")
		if device == "" || len(device) > auth.MaxDeviceBytes {
			admin.Reply(w, nil, wire.Refuse(wire.CodeMalformed, "a device name must be 1 to %d bytes", auth.MaxDeviceBytes))
			return
		}
		answers, silent := ask(request.Context(), device)
		history := History{Device: device, Revoked: c.Verifier().Revokes(device), EraseOrdered: c.Verifier().OrdersErase(device), Attempts: []Attempt{}, Silent: silent}
		for node, answer := range answers {
			if answer.Since.After(history.Since) {
				history.Since = answer.Since
			}
			for _, a := range answer.Attempts {
				a.Node = node
				history.Attempts = append(history.Attempts, a)
			}
		}
		slices.SortFunc(history.Attempts, newestFirst)
		admin.Reply(w, history, nil)
	})
}

// Read asks the cluster for a device's history.
func Read(ctx context.Context, client *admin.Client, device string) (history History, err error) {
	err = client.Call(ctx, http.MethodGet, historyPath+"?device="+url.QueryEscape(device), nil, &history)
	return history, err
}
