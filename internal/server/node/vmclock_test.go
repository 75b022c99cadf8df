package node_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/server/node"
)

// vmClockFile stands in for the device.
func vmClockFile(t *testing.T, countsRestores bool) string {
	path, page := filepath.Join(t.TempDir(), "vmclock"), make([]byte, 4096)
	copy(page, "VCLK\x00\x10\x00\x00\x01")
	if countsRestores {
		page[25] = 1
	}
	must(t, os.WriteFile(path, page, 0o600))
	return path
}

func TestARunningNodeTakesItsMachinesRestoreForAReboot(t *testing.T) {
	t.Parallel()
	s := startShared(t, 3, func(_ *pki.Member, config *node.Config) { config.VMClock = vmClockFile(t, true) })
	p := s.device("office")
	record := "https://" + p.Addresses[1] + "/v1/tables/north/order/records/1"
	s.awaitAnswer(http.MethodPut, record, p, http.StatusOK, "")
	s.stops[2]()
	device, err := os.OpenFile(s.configs[1].VMClock, os.O_WRONLY, 0)
	must(t, err)
	_, err = device.WriteAt([]byte{1}, 104)
	must(t, errors.Join(err, device.Close()))
	s.await(says(1, "waiting for n3 to confirm"))
	s.start(2)
	s.await(cluster.Unsettled)
	s.awaitAnswer(http.MethodGet, record, p, http.StatusOK, "")
}

func TestAVMClockThatCountsNoRestoresIsRefused(t *testing.T) {
	t.Parallel()
	config := prepareShared(t, 1, nil).configs[0]
	config.VMClockRequired = true
	empty := filepath.Join(t.TempDir(), "empty")
	must(t, os.WriteFile(empty, nil, 0o600))
	for _, config.VMClock = range []string{vmClockFile(t, false), empty, empty + ".missing", config.Identity} {
		if err := node.Run(within(t), config); err == nil || !strings.Contains(err.Error(), config.VMClock) {
			t.Errorf("with %s, the node ends with %v", config.VMClock, err)
		}
	}
}

func TestANodeStartsWithoutAVMClockThatWasNotAskedFor(t *testing.T) {
	t.Parallel()
	devices := []string{vmClockFile(t, false), filepath.Join(t.TempDir(), "missing"), t.TempDir()}
	startShared(t, len(devices), func(_ *pki.Member, config *node.Config) { config.VMClock, devices = devices[0], devices[1:] })
}
