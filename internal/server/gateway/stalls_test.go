package gateway

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/server/admission"
	"github.com/grouplog/grouplog/internal/server/sockets"
)

func TestSmallRoundsThatNobodyReadsHaveABudget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const memory = 64 << 20
		budgets := admission.New(memory)
		var waiting atomic.Int64
		for device := range 500 {
			ticket, err := budgets.Admit(fmt.Sprint(device))
			if err != nil || ticket.GoLiveKeeping(0) != nil {
				t.Fatal("the reply has no room:", err)
			}
			conn, _ := net.Pipe()
			defer conn.Close()
			l := &liveReply{session: &session{ticket: ticket}, socket: &socket{Conn: &sockets.Conn{Accepted: conn}}}
			waiting.Add(1)
			go func() {
				defer waiting.Add(-1)
				_ = l.gatherCharged(func() error {
					_, err := l.socket.Write(make([]byte, 100))
					return err
				})
			}()
		}
		synctest.Wait()
		if held := waiting.Load() * (contentEncoding{}).memory(); held == 0 || held > memory/8 {
			t.Errorf("%d replies hold %d bytes of buffers", waiting.Load(), held)
		}
	})
}
