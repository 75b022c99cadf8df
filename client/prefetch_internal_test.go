package client

import (
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/tablet/device"
)

func TestRecordsGetOnlyAHeadStartOnFiles(t *testing.T) {
	const never = 1000
	for name, c := range map[string]struct {
		status  device.Status
		seconds int
	}{
		"up to date":       {device.Status{Phase: device.UpToDate}, 0},
		"small edits":      {device.Status{Phase: device.Uploading, Result: device.Result{UploadTotal: 100}}, 1},
		"a shard is down":  {device.Status{Phase: device.Waiting}, 1},
		"a large download": {device.Status{Phase: device.Downloading, Result: device.Result{PartEstimate: 1 << 30}}, 30},
		"offline":          {device.Status{Phase: device.NoLink}, never},
	} {
		var start headStart
		seconds := 0
		for seconds < never && !start.due(c.status, time.Unix(int64(seconds), 0)) {
			seconds++
		}
		if seconds != c.seconds {
			t.Errorf("%s: files wait for %d s, not %d", name, seconds, c.seconds)
		}
	}
}
