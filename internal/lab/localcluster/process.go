package localcluster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/grouplog/grouplog/internal/control/pki"
)

// process is one node, running or not.
type process struct {
	member               pki.Member
	address, peerAddress string // where it listens

	mu     sync.Mutex
	run    *run // the latest start, or nil
	paused bool
	spent  time.Duration // CPU time of the starts before that
}

func newProcess(m pki.Member) *process {
	return &process{member: m, address: m.Address, peerAddress: m.PeerAddress}
}

func (p *process) relocate(ports *Ports) (err error) {
	p.address, err = ports.Pick()
	if err == nil {
		p.peerAddress, err = ports.Pick()
	}
	return err
}

// run is one start of a node.
type run struct {
	signal func(os.Signal) error
	pid    int // 0 on Machines
	done   chan struct{}
	err    error         // why it ended; read after done
	cpu    time.Duration // likewise
	asked  bool          // Kill or Stop was called; guarded by process.mu
}

func (r *run) running() bool {
	if r == nil {
		return false
	}
	select {
	case <-r.done:
		return false
	default:
		return true
	}
}

// Start starts node i again, without waiting for it to be ready.
func (c *Cluster) Start(i int) (err error) {
	if err := os.MkdirAll(filepath.Dir(c.LogPath(i)), 0o700); err != nil {
		return err
	}
	p := c.node(i)
	p.mu.Lock()
	defer p.mu.Unlock()
	c.mu.Lock()
	closed := c.closed
	c.mu.Unlock()
	if closed || p.run.running() {
		return fmt.Errorf("node %s is already running, or its cluster is closed", p.member.Name)
	}
	p.paused = false
	if p.run != nil {
		p.spent += p.run.cpu
	}
	options := c.options.Node(i)
	if c.links != nil {
		c.links.Distance(int(p.member.ID), options.Distance)
	}
	if c.options.Machines != nil {
		p.run, err = c.launchOnMachines(i, options)
	} else {
		p.run, err = c.launchProcess(i, options)
	}
	return err
}

func (c *Cluster) launchProcess(i int, options NodeOptions) (*run, error) {
	cmd, err := c.command(i, options)
	if err != nil {
		return nil, err
	}
	log, err := os.OpenFile(c.LogPath(i), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }() // only the child writes to it
	cmd.Stdout, cmd.Stderr = log, log
	return launch(cmd, options.CPUs)
}

func (c *Cluster) command(i int, options NodeOptions) (*exec.Cmd, error) {
	m := c.node(i).member
	args := []string{"serve", "--identity", c.authority.IdentityPath(m.Name), "--data", c.DataDir(i), "--mark-dir", c.MarkDir(i), "--exit-with-stdin"}
	if c.options.Memory != "" {
		args = append(args, "--memory", c.options.Memory)
	}
	if c.options.Relocate {
		args = append(args, "--listen", c.node(i).address, "--peer-listen", c.node(i).peerAddress)
		for j := 0; c.network == nil && j < c.Size(); j++ {
			args = append(args, "--via", fmt.Sprint(uint64(c.node(j).member.ID), "=", c.node(j).peerAddress))
		}
	}
	if c.network != nil {
		via, err := c.network.routes(int(m.ID), int(c.node(c.Size()-1).member.ID))
		if err != nil {
			return nil, err
		}
		args = append(args, "--via", via)
	}
	cmd := exec.Command(cmp.Or(options.Binary, c.options.Binary), append(args, options.Args...)...)
	cmd.Env = append(os.Environ(), options.Env...)
	// Its own process group keeps the terminal's Ctrl-C from reaching it ahead of its parent.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd, nil
}

// launch starts a child from a thread of its own, whose CPU mask the child inherits and whose end kills it.
func launch(cmd *exec.Cmd, cpus []int) (*run, error) {
	r := &run{done: make(chan struct{})}
	started := make(chan error)
	go func() {
		defer close(r.done)
		runtime.LockOSThread()
		err := confine(cmd, cpus)
		if err == nil {
			_, err = cmd.StdinPipe() // it closes when this process ends, however that happens
		}
		if err == nil {
			err = cmd.Start()
		}
		if err == nil {
			r.signal, r.pid = cmd.Process.Signal, cmd.Process.Pid
		}
		started <- err
		if err == nil {
			r.err = cmd.Wait()
			r.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return r, nil
}

// end signals node i and waits until it has gone. It returns how it exited, if it was running.
func (c *Cluster) end(i int, signals ...os.Signal) (exit, err error) {
	p := c.node(i)
	p.mu.Lock()
	r := p.run
	if r != nil {
		r.asked = true
	}
	p.mu.Unlock()
	if !r.running() {
		return nil, nil
	}
	for _, signal := range signals {
		if err := r.signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return nil, err
		}
	}
	<-r.done
	return r.err, nil
}

// Kill ends node i with SIGKILL and waits until it has gone.
func (c *Cluster) Kill(i int) error {
	_, err := c.end(i, syscall.SIGKILL)
	return err
}

// Stop ends node i cleanly, so that it hands over leadership, and waits until it has gone.
func (c *Cluster) Stop(i int) error {
	exit, err := c.end(i, syscall.SIGTERM, syscall.SIGCONT)
	if exit != nil {
		return c.exitError(i, exit)
	}
	return err
}

// Wipe kills node i and empties its data folder. After Start it rejoins by itself.
func (c *Cluster) Wipe(i int) error {
	if err := c.Kill(i); err != nil {
		return err
	}
	if c.options.Machines != nil {
		c.options.Machines.Wipe(c.DataDir(i))
	}
	return errors.Join(os.RemoveAll(c.DataDir(i)), os.RemoveAll(c.MarkDir(i)))
}

// Pause freezes node i with SIGSTOP.
func (c *Cluster) Pause(i int) error { return c.node(i).setPaused(true, syscall.SIGSTOP) }

// Resume undoes Pause.
func (c *Cluster) Resume(i int) error { return c.node(i).setPaused(false, syscall.SIGCONT) }

func (p *process) setPaused(paused bool, signal os.Signal) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.run.running() {
		return fmt.Errorf("node %s is not running", p.member.Name)
	}
	p.paused = paused
	return p.run.signal(signal)
}

// Running reports whether node i has been started and has not ended.
func (c *Cluster) Running(i int) bool {
	p := c.node(i)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.run.running()
}

// PID is node i's process id, or 0 while it is not running.
func (c *Cluster) PID(i int) int {
	p := c.node(i)
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.run.running() {
		return 0
	}
	return p.run.pid
}

// SpentCPU is the CPU time of node i's processes that have ended.
func (c *Cluster) SpentCPU(i int) time.Duration {
	p := c.node(i)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run == nil || p.run.running() {
		return p.spent
	}
	return p.spent + p.run.cpu
}

// Crashed returns an error, with the end of its log, if node i has ended without Kill or Stop.
func (c *Cluster) Crashed(i int) error {
	p := c.node(i)
	p.mu.Lock()
	r := p.run
	crashed := r != nil && !r.asked && !r.running()
	p.mu.Unlock()
	if !crashed {
		return nil
	}
	return c.exitError(i, r.err)
}

// Panics returns the first report of each kind in node i's log, over all its starts: a panic, a fatal error or a data race.
func (c *Cluster) Panics(i int) (reports []string) {
	log, _ := os.ReadFile(c.LogPath(i)) // every node that has started has one
	for _, sign := range []string{"\npanic: ", "\nfatal error: ", "http: panic serving", "WARNING: DATA RACE"} {
		if at := bytes.Index(log, []byte(sign)); at >= 0 {
			reports = append(reports, string(log[at:min(len(log), at+4096)]))
		}
	}
	return reports
}

func (c *Cluster) crashed() (err error) {
	for i := range c.Size() {
		err = errors.Join(err, c.Crashed(i))
	}
	return err
}

func (c *Cluster) exitError(i int, exit error) error {
	return fmt.Errorf("node %s ended (%v); %s ends:\n%s", c.Name(i), exit, c.LogPath(i), c.logTail(i, 10))
}

func (c *Cluster) logTail(i, n int) string {
	data, err := os.ReadFile(c.LogPath(i))
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(data)), "\n")
	return strings.Join(lines[max(0, len(lines)-n):], "\n")
}
