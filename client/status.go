package client

import (
	"errors"
	"time"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
)

// Status is how the device stands.
type Status struct {
	Progress
	User        string         `json:"user,omitempty"` // who last edited or synced
	Unsaved     int            `json:"unsaved_edits"`
	Waiting     map[string]int `json:"waiting_edits,omitempty"` // the unsaved edits, and the failed calls for the office, that wait for another user's token, by user
	UnsentFiles int            `json:"unsent_files,omitempty"`
	Problems    int            `json:"problems"`
	LastSync    time.Time      `json:"last_sync,omitzero"` // when one last ran to its end
	Needs       []NeedStatus   `json:"needs"`
}

// NeedStatus is how one need stands.
type NeedStatus struct {
	Need
	Ready bool `json:"ready"`
	// These are the bytes of the latest download of its region and type. The total is 0 until that begins, and an estimate until it ends.
	Downloaded    int64 `json:"downloaded_bytes,omitempty"`
	DownloadTotal int64 `json:"download_total_bytes,omitempty"`
	Err           error `json:"-"` // why the last sync went without it
}

// Status returns how the device stands.
func (c *Client) Status() (status Status, err error) {
	err = c.use(func(o *opening) error {
		summary, err := o.store.Summary()
		status = Status{Progress: progressOf(o.device.Status()), User: summary.User, Problems: summary.Problems, LastSync: summary.Synced}
		if o.store.Sight() != nil && status.Problems > 0 {
			status.Problems, err = o.store.CountShownProblems()
		}
		byAuthor := summary.HandIns
		for author, edits := range summary.Unsaved {
			status.Unsaved += edits
			byAuthor[author] += edits
		}
		for author, waiting := range byAuthor {
			if author != summary.User && author != sqlstore.Undecided {
				if status.Waiting == nil {
					status.Waiting = map[string]int{}
				}
				status.Waiting[author] = waiting
			}
		}
		refused := refusals(status.Err)
		for _, need := range decodeNeeds(o.device.Needs()) {
			encoded, _ := need.encode() // it was accepted
			download := o.device.Download(encoded.Table)
			status.Needs = append(status.Needs, NeedStatus{need, o.device.Ready(encoded) && o.store.Sight().Covers(encoded.Table), download.Bytes, download.Total, refused[Table(encoded.Table)]})
		}
		unsent, filesErr := o.files.CountUnsent()
		status.UnsentFiles = unsent
		return errors.Join(err, filesErr)
	})
	return status, err
}

func refusals(err error) map[Table]error {
	refused := map[Table]error{}
	if all, ok := err.(interface{ Unwrap() []error }); ok { //nolint:errorlint // the engine joins them at the top
		for _, each := range all.Unwrap() {
			if e, ok := errors.AsType[*device.TableError](each); ok {
				refused[Table(e.Table)] = e.Err
			}
		}
	}
	return refused
}
