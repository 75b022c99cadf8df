//go:build unix

// Command loadtest measures replication alone: it runs each node as a process of its own, with a state machine
// that does nothing, offers proposals and barriers at a fixed rate, and prints waits and total CPU.
package main

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

var (
	nodes     = flag.Int("nodes", 5, "nodes, each with a copy of every shard")
	shards    = flag.Int("shards", 66, "shards")
	proposals = flag.Float64("proposals", 400, "proposals per second, in all")
	barriers  = flag.Float64("barriers", 400, "barriers over three shards per second, in all")
	size      = flag.Int("size", 9000, "bytes per proposal")
	workers   = flag.Int("workers", 0, "callers on each node that propose as fast as they can")
	linger    = flag.Duration("linger", 0, "Config.Linger")
	duration  = flag.Duration("duration", 10*time.Second, "how long to measure")
	fault     = flag.String("fault", "", "kill or pause node 1 halfway, and report the longest outage of any shard")
	crowded   = flag.Int("crowd", 0, "goroutines on each node that compete for its cores")
	heap      = flag.Int("heap", 0, "with a crowd, MiB of pointers that each collection follows")
	profile   = flag.String("profile", "", "write node 2's CPU profile to this file")

	// The parent sets these for the nodes.
	self      = flag.Int("self", 0, "internal")
	root      = flag.String("root", "", "internal")
	addresses = flag.String("addresses", "", "internal")
)

// result is what one node measured.
type result struct {
	CPU                 time.Duration
	Proposals, Barriers []time.Duration
	Switches, Turns     int64
	Failed              int
	Syncs, Elections    uint64
	// Led holds when this node last began to lead each shard.
	Led map[int]time.Time
}

func main() {
	flag.Parse()
	run := runCluster
	if *self != 0 {
		run = runNode
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

type process struct {
	*exec.Cmd
	in  io.WriteCloser
	out *bufio.Reader
}

func runCluster() (err error) {
	dir, err := os.MkdirTemp("", "loadtest")
	if err != nil {
		return err
	}
	marks := filepath.Join("/dev/shm", filepath.Base(dir))
	defer func() { err = errors.Join(err, os.RemoveAll(dir), os.RemoveAll(marks)) }()
	processes, err := startNodes(dir)
	defer func() {
		for _, p := range processes {
			_ = p.Process.Kill()
			_ = p.Wait() // it reports the kill
		}
	}()
	if err != nil {
		return err
	}
	for _, p := range processes { // each says when it is ready
		if _, err := p.out.ReadString('\n'); err != nil {
			return err
		}
	}
	for _, p := range processes {
		if _, err := fmt.Fprintln(p.in); err != nil {
			return err
		}
	}
	measured := processes
	var struck time.Time
	if *fault != "" {
		time.Sleep(warmUp + *duration/2)
		struck, measured = time.Now(), processes[1:]
		if err := processes[0].Process.Signal(map[string]os.Signal{"kill": os.Kill, "pause": syscall.SIGSTOP}[*fault]); err != nil {
			return err
		}
	}
	results := make([]result, len(measured))
	for i, p := range measured {
		if err := json.NewDecoder(p.out).Decode(&results[i]); err != nil {
			return err
		}
	}
	report(results, struck)
	return nil
}

func startNodes(dir string) (processes []process, err error) {
	var sockets []*os.File
	var list []string
	for range *nodes {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			return nil, err
		}
		socket, err := listener.File()
		err = errors.Join(err, listener.Close())
		if err != nil {
			return nil, err
		}
		sockets, list = append(sockets, socket), append(list, listener.Addr().String())
	}
	env := append(os.Environ(), secretVariable+"="+rand.Text())
	for i, socket := range sockets {
		p := process{Cmd: exec.Command(os.Args[0], append(os.Args[1:],
			fmt.Sprint("-self=", i+1), "-root="+dir, "-addresses="+strings.Join(list, ","))...)}
		p.Env, p.Stderr, p.ExtraFiles = env, os.Stderr, []*os.File{socket}
		p.in, err = p.StdinPipe()
		if err != nil {
			return processes, err
		}
		out, err := p.StdoutPipe()
		if err != nil {
			return processes, err
		}
		p.out = bufio.NewReader(out)
		if err := errors.Join(p.Start(), socket.Close()); err != nil {
			return processes, err
		}
		processes = append(processes, p)
	}
	return processes, nil
}

func report(results []result, struck time.Time) {
	var all result
	var outage time.Duration
	for _, r := range results {
		all.CPU, all.Switches, all.Failed = all.CPU+r.CPU, all.Switches+r.Switches, all.Failed+r.Failed
		all.Turns += r.Turns
		all.Syncs, all.Elections = all.Syncs+r.Syncs, all.Elections+r.Elections
		all.Proposals, all.Barriers = append(all.Proposals, r.Proposals...), append(all.Barriers, r.Barriers...)
		for _, at := range r.Led {
			outage = max(outage, at.Sub(struck))
		}
	}
	seconds, count := duration.Seconds(), float64(len(results))
	fmt.Printf("%.0f sleeps/s/node, cpu %.2f%%/node", float64(all.Switches)/seconds/count, 100*all.CPU.Seconds()/seconds/count)
	if n := max(len(all.Proposals), len(all.Barriers)); n > 0 {
		fmt.Printf(" %d us/op", all.CPU.Microseconds()/int64(n))
	}
	fmt.Printf(", %.0f fsync/s/node, %.1f MB/s, %d elections, %d failed%s%s", float64(all.Syncs)/seconds/count,
		float64(len(all.Proposals)**size)/seconds/1e6, all.Elections, all.Failed,
		percentiles("propose", all.Proposals), percentiles("barrier", all.Barriers))
	if *crowded > 0 {
		fmt.Printf(", the crowd's turns %.0f/s/node", float64(all.Turns)/seconds/count)
	}
	if !struck.IsZero() {
		fmt.Printf(", outage %v", outage.Round(time.Millisecond))
	}
	fmt.Println()
}

func percentiles(name string, waits []time.Duration) string {
	if len(waits) == 0 {
		return ""
	}
	slices.Sort(waits)
	ms := func(percent int) float64 { return waits[len(waits)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf(", %s p50 %.1f p99 %.1f ms", name, ms(50), ms(99))
}
