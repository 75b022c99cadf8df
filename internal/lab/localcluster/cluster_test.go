package localcluster

import (
	"bufio"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestAOneWayCutHoldsOneDirectionUntilHealed(t *testing.T) {
	listener, err := net.Listen("tcp", loopback(0))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	c := &Cluster{nodes: []*process{{}, {}}}
	c.nodes[0].member.ID, c.nodes[1].member.ID, c.nodes[1].peerAddress = 1, 2, listener.Addr().String()
	c.network = newNetwork(c.peerAddress)
	c.links = c.network
	defer c.network.close()
	if _, err := c.network.routes(1, 2); err != nil {
		t.Fatal(err)
	}
	near, err := net.Dial("tcp", c.network.proxies[link{1, 2}])
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	arrives := func(at net.Conn, wait time.Duration) bool {
		_ = at.SetReadDeadline(time.Now().Add(wait))
		_, err := at.Read(make([]byte, 1))
		return err == nil
	}

	if err := c.Cut(0, 1); err != nil {
		t.Fatal(err)
	}
	_, _ = near.Write([]byte{1}) // a failed write shows as nothing arriving
	_, _ = far.Write([]byte{1})
	if !arrives(near, time.Minute) || arrives(far, 200*time.Millisecond) {
		t.Error("the cut is not one-way")
	}
	c.Heal()
	if !arrives(far, time.Minute) {
		t.Error("nothing arrived after healing")
	}

	if err := c.Slow(1, 0.001); err != nil {
		t.Fatal(err)
	}
	_, _ = far.Write([]byte{1})
	if arrives(near, 200*time.Millisecond) {
		t.Error("a byte outran the slow link")
	}
	c.Heal()
	if !arrives(near, time.Minute) {
		t.Error("the link stayed slow after healing")
	}
}

func TestNodesDieWithTheirParent(t *testing.T) {
	dev := exec.CommandContext(t.Context(), Binary(t), "dev", "--nodes", "1", "--shards", "1", "--port", "0", "--dir", t.TempDir())
	output, err := dev.StdoutPipe()
	if err == nil {
		err = dev.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	line, err := bufio.NewReader(output).ReadString('\n')
	if err != nil {
		t.Fatal(err)
	}
	conn, err := net.Dial("tcp", strings.TrimPrefix(strings.Fields(line)[1], "https://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if err := dev.Process.Signal(syscall.SIGKILL); err != nil || dev.Wait() == nil {
		t.Fatal("dev was not killed: ", err)
	}
	// The node would hang up on a silent client only after 30 seconds.
	_ = conn.SetReadDeadline(time.Now().Add(25 * time.Second))
	if _, err := conn.Read(make([]byte, 1)); err == nil || os.IsTimeout(err) {
		t.Errorf("the node outlived its parent: %v", err)
	}
}
