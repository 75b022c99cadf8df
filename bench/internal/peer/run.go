// Package peer plays a workload against one of the systems that grouplog is compared with: it starts the servers,
// prepares the data, plays the tablets, and checks every answer.
package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/bench/internal/natslog"
	"github.com/grouplog/grouplog/bench/internal/postgres"
	"github.com/grouplog/grouplog/bench/internal/process"
	"github.com/grouplog/grouplog/bench/internal/protocol"
	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/play"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/usage"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// The peers, by their names in a report.
const (
	Postgres  = "postgres"
	PerDevice = "postgres_per_device"
	NATS      = "nats"
)

// Options describe one run.
type Options struct {
	System          string
	Copies          int
	Cores           process.Cores
	Clients         int // see play.Window
	CellsPerGroup   int
	CompressReplies bool          // instead of each value once
	Streams         int           // of NATS
	Connections     int           // from the handler to PostgreSQL
	CommitDelay     time.Duration // of PostgreSQL
	PostgresBin     string
}

// run is one peer, from its start to the checks. It is the play.System.
type run struct {
	Options
	began    time.Time
	w        *workload.Workload
	servers  *process.Set
	settings settings
	codec    protocol.Codec
	tls      *tls.Config
	office   *http.Client
	database *postgres.Cluster
	model    *model
	tablets  []tablet
	finished chan struct{} // gets a value from each tablet

	historyCPU    time.Duration
	historyWrites atomic.Int64
}

// Run plays the workload without its events.
func Run(ctx context.Context, w *workload.Workload, o Options) (_ *report.Report, err error) {
	dir, err := os.MkdirTemp("", "grouplog-bench-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	r := &run{Options: o, w: w, servers: &process.Set{Dir: dir, CPUs: o.Cores.Servers}, model: newModel(), tablets: make([]tablet, len(w.Tablets))}
	r.finished = make(chan struct{}, len(w.Tablets))
	r.database = &postgres.Cluster{Servers: r.servers, Bin: r.PostgresBin, Copies: r.Copies, PerDevice: r.System == PerDevice, CommitDelay: r.CommitDelay}
	defer r.servers.Close()
	defer r.database.Close()

	r.began = time.Now()
	if err := r.prepare(ctx); err != nil {
		return nil, r.servers.Explain(err)
	}
	prepared := time.Since(r.began)
	if err := process.Confine(os.Getpid(), o.Cores.Tablets); err != nil {
		return nil, err
	}
	result, err := r.play(ctx)
	if err = errors.Join(err, process.Confine(os.Getpid(), o.Cores.All)); err != nil {
		return nil, r.servers.Explain(err)
	}
	result.Simulator.PrepareS = prepared.Seconds()
	return result, nil
}

func (r *run) log(step string) { fmt.Printf("%6.1fs  %s\n", time.Since(r.began).Seconds(), step) }

func (r *run) prepare(ctx context.Context) error {
	r.settings = settings{System: r.System, Streams: r.Streams, Connections: r.Connections, TokenKey: auth.NewKey()}
	for number := range r.w.ReferenceType() + 1 {
		r.settings.Documents = append(r.settings.Documents, r.w.HasFields(number))
	}
	if !r.CompressReplies {
		r.settings.Samples = r.samples()
	}
	r.codec = protocol.NewCodec(r.settings.Samples)
	certificate, err := r.makeKeys()
	if err != nil {
		return err
	}
	r.database.Certificate, r.database.Documents = certificate, r.settings.Documents
	if r.System == NATS {
		r.settings.StoreAddress, err = natslog.Start(ctx, r.servers, r.Copies, r.Streams, certificate)
	} else {
		// PostgreSQL sizes nothing by its cores, so it may prepare on all of them.
		r.servers.CPUs = r.Cores.All
		err = r.database.Start(ctx, r.w.Regions(workload.Part{}), r.startingRecords)
		r.servers.CPUs, r.settings.StoreAddress = r.Cores.Servers, r.database.Address()
	}
	if err != nil {
		return err
	}
	if err := r.startHandler(ctx); err != nil {
		return err
	}
	r.log("writing the history")
	r.historyCPU, err = r.servers.CostOf(ctx, r.playHistory)
	if err != nil || r.System == NATS {
		return err
	}
	r.log("vacuuming")
	return errors.Join(r.database.Settle(ctx), r.servers.Confine())
}

// makeKeys returns a certificate, its key and its authority in PEM.
func (r *run) makeKeys() ([]byte, error) {
	authority, err := pki.NewAuthority(filepath.Join(r.servers.Dir, "keys"), 1, 1, nil)
	if err != nil {
		return nil, err
	}
	// Only the host goes into the certificate.
	member, err := authority.Enrol(pki.Member{Address: "127.0.0.1:1", PeerAddress: "127.0.0.1:2"})
	if err = errors.Join(err, authority.Save()); err != nil {
		return nil, err
	}
	r.tls, r.settings.Identity = authority.Profile().TLS(), authority.IdentityPath(member.Name)
	keys, err := pki.OpenKeyring(r.settings.Identity)
	if err != nil {
		return nil, err
	}
	id := keys.Identity()
	return []byte(id.Certificate + id.Key + id.CA), nil
}

// samples returns the longest starting value of each type in the first region. Records with fields add some of their updates.
func (r *run) samples() [][]byte {
	samples := make([][]byte, r.w.ReferenceType()+1)
	for _, region := range []int{0, workload.Reference} {
		for write := range r.w.Starting(region) {
			if r.w.ValueSize(write) > len(samples[write.Type]) {
				samples[write.Type] = r.w.AppendValue(nil, write)
			}
		}
	}
	for write := range r.w.HistoryFeed(0).Until(0) {
		if r.w.HasFields(int(write.Type)) && len(samples[write.Type]) < 16<<10 {
			samples[write.Type] = append(samples[write.Type], r.value(write)...)
		}
	}
	return samples
}

func (r *run) startingRecords(region int) iter.Seq[protocol.Entry] {
	return func(yield func(protocol.Entry) bool) {
		for write := range r.w.Starting(region) {
			e := r.entries([]workload.Write{write})[0]
			if !r.w.HasFields(int(write.Type)) {
				e.Updates, _ = r.codec.Pack(e.Updates) // the codec has every type of the workload
			}
			if !yield(e) {
				return
			}
		}
	}
}

// startHandler starts one handler for all tablets. More would cost the peer more.
func (r *run) startHandler(ctx context.Context) error {
	ports, err := process.FreePorts(1)
	if err != nil {
		return err
	}
	r.settings.Address = fmt.Sprint("127.0.0.1:", ports[0])
	self, err := os.Executable()
	path := filepath.Join(r.servers.Dir, "handler.json")
	if err = errors.Join(err, jsonfile.Write(path, settingsFormat, r.settings)); err != nil {
		return err
	}
	if err := r.servers.Start(ServeCommand, nil, self, ServeCommand, path); err != nil {
		return err
	}
	r.office = &http.Client{Transport: &http.Transport{TLSClientConfig: r.tls, MaxIdleConnsPerHost: writers, MaxConnsPerHost: writers}}
	return process.Await(ctx, func() error {
		_, err := r.upload(ctx, "probe", protocol.Upload{})
		return err
	})
}

func (r *run) play(ctx context.Context) (*report.Report, error) {
	window := play.NewWindow(r.w, r.w.TabletsOf(workload.Part{}), r.w.Regions(workload.Part{}))
	window.Clients = r.Clients
	usage.Sync() // so that the disk is not still busy with the preparation
	if err := r.servers.Settle(ctx); err != nil {
		return nil, err
	}
	diskBefore := usage.DeviceWrittenBytes(r.servers.Dir)
	before, err := r.servers.CPU()
	if err != nil {
		return nil, err
	}
	r.log("playing the window")
	start := time.Now().Add(play.Lead)
	var tablets []report.Tablet
	var cpu []time.Duration
	var own usage.Usage
	group, live := errgroup.WithContext(ctx)
	group.Go(func() (err error) { cpu, own, err = r.meter(live, start); return err })
	group.Go(func() (err error) { tablets, err = window.Play(live, r, start); return err })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	usage.Sync()
	diskWritten := usage.DeviceWrittenBytes(r.servers.Dir) - diskBefore
	after, err := r.servers.Usage()
	if err != nil {
		return nil, err
	}
	result := report.New(r.w, tablets)
	for i, server := range after {
		server.CPU = cpu[i]
		result.AddServer(server)
	}
	result.Writes, result.Servers.DiskWrittenBytes = window.Writes(), diskWritten
	if err := r.addDeferred(ctx, result, process.Total(before)+process.Total(cpu)); err != nil {
		return nil, err
	}
	result.Servers.WrittenBytes, result.Simulator.CPUS = window.WrittenBytes(), own.CPU.Seconds()
	result.Simulator.PeakRSSBytes = own.PeakRSS
	for _, t := range r.tablets {
		for _, e := range t.unanswered {
			r.model.unknown[e.Group] = true
		}
	}
	for _, t := range tablets {
		if t.Failure != "" {
			continue
		}
		if err := r.model.check(&r.tablets[t.Index], r.System != PerDevice); err != nil {
			result.AddViolation(fmt.Sprintf("tablet %d: %v", t.Index, err))
		}
	}
	result.Finish()
	return result, r.addDay(ctx, result)
}

// addDay measures a stretch of an ordinary day's writes, at their real rate.
func (r *run) addDay(ctx context.Context, result *report.Report) error {
	r.log("playing an ordinary day's writes")
	start := time.Now()
	before, err := r.servers.CPU()
	if err != nil {
		return err
	}
	var writing errgroup.Group
	writing.Go(func() error { return play.Day(ctx, r.w, r.w.Regions(workload.Part{}), start, r.Write) })
	link.SleepUntil(ctx, start.Add(r.w.DayStretch()))
	after, err := r.servers.CPU()
	result.SetDay((process.Total(after) - process.Total(before)).Seconds())
	return errors.Join(err, writing.Wait())
}

// addDeferred charges the window with all that the servers have used beyond counted once they are quiet and vacuumed.
// One checkpoint serves the history and the window, which share its cost by their writes.
func (r *run) addDeferred(ctx context.Context, result *report.Report, counted time.Duration) (err error) {
	r.log("measuring the work that the window left behind")
	if r.System != NATS {
		err = r.database.Vacuum(ctx)
	}
	err = errors.Join(err, r.servers.Settle(ctx))
	used, readErr := r.servers.CPU()
	var checkpoint time.Duration
	if err = errors.Join(err, readErr); err == nil && r.System != NATS {
		checkpoint, err = r.servers.CostOf(ctx, r.database.Checkpoint)
	}
	windowShare := float64(result.Writes) / max(1, float64(result.Writes)+float64(r.historyWrites.Load()))
	result.SetDeferred((process.Total(used) - counted).Seconds() + windowShare*checkpoint.Seconds())
	result.SetHistory(r.historyCPU.Seconds()+(1-windowShare)*checkpoint.Seconds(), r.historyWrites.Load())
	return err
}

// meter returns the CPU time of each server, and what this process has used, from time 0 until the last tablet has finished, as
// grouplog's is counted. At saturation the back office's writes can go on long after that.
func (r *run) meter(ctx context.Context, start time.Time) (servers []time.Duration, own usage.Usage, err error) {
	link.SleepUntil(ctx, start.Add(-play.MeterLead))
	self := usage.NewMeter(os.Getpid)
	before, err := r.servers.CPU()
	if err != nil {
		return nil, own, err
	}
	for range r.tablets {
		select {
		case <-r.finished:
		case <-ctx.Done():
			return nil, own, ctx.Err()
		}
	}
	servers, err = r.servers.CPU()
	for i := range servers {
		servers[i] -= before[i]
	}
	return servers, self.Sample(), err
}
