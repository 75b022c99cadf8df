// Package tablet is one simulated grouplog tablet: the real sync engine over a light store or a SQLite file, played in
// a process with many others or in one of its own.
package tablet

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/sim/audit"
	"github.com/grouplog/grouplog/internal/lab/sim/mapping"
	"github.com/grouplog/grouplog/internal/lab/sim/play"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/internal/tablet/profile"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
	"github.com/grouplog/grouplog/proto/pb"
)

// Tablet is a tablet between syncs.
type Tablet struct {
	Profile *profile.Profile // with its token
	// OnlyAddresses keeps it to the profile's addresses, whatever nodes the replies name.
	OnlyAddresses bool
	StandardCodec bool
	Routes        Routes
	Needs         []mapping.Need
	File          string // its SQLite store; empty for a light tablet
	Memory        Memory // what a light tablet remembers

	exhausted func(error) // if set, is told of a dial that fails for want of files or ports
}

// Routes maps the addresses of nodes that listen elsewhere than they say.
type Routes map[string]string

// To returns where to dial for an address.
func (r Routes) To(address string) string { return cmp.Or(r[address], address) }

// Dial opens a connection over an unlimited link.
func (r Routes) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, r.To(address))
}

// trust holds one TLS configuration for each certificate authority, so that a fleet parses it once.
var trust sync.Map

func (t *Tablet) engine(s store, config device.Config) (*device.Device, error) {
	shared, ok := trust.Load(t.Profile.CA)
	if !ok {
		shared, _ = trust.LoadOrStore(t.Profile.CA, t.Profile.TLS())
	}
	config.Addresses, config.TLS, config.Token = t.Profile.Addresses, shared.(*tls.Config), exchange.FixedToken(t.Profile.Token)
	config.OnlyAddresses, config.StandardCodec = t.OnlyAddresses, t.StandardCodec
	d, err := device.New(s, config)
	if err != nil {
		return nil, err
	}
	needs := make([]device.Need, len(t.Needs))
	for i, need := range t.Needs {
		needs[i] = device.Need{Table: need.Table, Ranges: need.Ranges}
	}
	return d, d.SetNeeds(needs)
}

// Sync brings the tablet up to date over an unlimited link, and returns its groups. A light tablet fetches heads only.
func (t *Tablet) Sync(ctx context.Context, pool *exchange.Pool) (held map[record.Table]device.Groups, err error) {
	s, err := t.open()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	dial := func(ctx context.Context, address string) (net.Conn, error) { return t.Routes.Dial(ctx, "tcp", address) }
	d, err := t.engine(s, device.Config{Patience: syncTimeout, Dial: dial, Pool: pool})
	if err != nil {
		return nil, err
	}
	if light, ok := s.(*lightStore); ok {
		_, err = d.SyncHeads(ctx)
		t.Memory = light.remember(d.Tables())
	} else {
		_, err = d.Sync(ctx)
	}
	return d.Tables(), err
}

// Job is one reconnect, or one tablet that stays connected.
type Job struct {
	Tablet
	Turn   play.Turn
	Region string
	Edits  []*pb.Edit
}

// Outcome is what a job measured and saw.
type Outcome struct {
	report.Tablet
	audit.Trace
}

// Play queues the edits, waits for the link and reconnects, in this process.
func (j *Job) Play(ctx context.Context) Outcome {
	outcome, err := j.play(ctx)
	if err != nil {
		outcome.Tablet = j.Turn.Fail(err)
	}
	return outcome
}

func (j *Job) play(ctx context.Context) (_ Outcome, err error) {
	s, err := j.open()
	if err != nil {
		return Outcome{}, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	r, edits := &reconnect{audited: int64(len(j.Edits))}, j.Edits
	r.receipts.unanswered.Store(r.audited)
	for _, photo := range j.Turn.Photos {
		attached, err := mapping.Attach(photo)
		if err != nil {
			return Outcome{}, err
		}
		r.photos, edits = append(r.photos, attached), append(edits, attached.Edit())
	}
	if _, err := s.Enqueue(j.Region, edits...); err != nil {
		return Outcome{}, err
	}
	r.device, err = j.engine(s, r.config(&j.Tablet))
	if err != nil {
		return Outcome{}, err
	}
	r.witness = audit.NewWitness(j.Turn.Tablet.LinkUp, r.device.Tables())
	measured := j.Turn.Play(ctx, r.run)
	if measured.Failure == "" {
		held := r.device.Tables()
		r.witness.Finished(j.Needs, held)
		err = s.inspect(r.witness, j.Needs, held)
	} else {
		r.receipts.collect(ctx, r.device)
	}
	return Outcome{measured, r.witness.Trace}, err
}

// reconnect joins an engine to a link and a witness.
type reconnect struct {
	device      *device.Device
	witness     *audit.Witness
	visit       *play.Visit
	receipts    receipts
	lastFailure error
	audited     int64 // edits; those after them name the photos
	photos      []mapping.Attachment
}

func (r *reconnect) config(t *Tablet) device.Config {
	return device.Config{
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return r.receipts.dial(ctx, r.visit.Link, t, address)
		},
		Observer: device.Observer{
			Receipt: func(upload *device.Upload, receipt *pb.Receipt) {
				if receipt.Error == nil {
					r.visit.Acknowledged()
					r.receipts.answered(r.witness.Acknowledged(r.auditedIn(upload), receipt, r.visit.Now()))
				}
			},
			Repeated: func(upload *device.Upload, receipt *pb.Receipt) { r.witness.Repeated(r.auditedIn(upload), receipt) },
			Part:     func(table record.Table, part *pb.Part) { r.witness.Announced(table, part) },
			Commit:   func(c *device.Commit) { r.witness.Committed(c) },
			Table: func(table record.Table, _ record.Position, _ device.Groups) {
				if table == t.Needs[0].Table {
					r.visit.FirstNeedMet()
				}
			},
			Repair:    func(record.Table, error) { r.witness.Repairs++ },
			Heartbeat: func() { r.visit.Link.SawKeepAlive() },
			Failure:   func(_ string, cause error) { r.lastFailure = cause },
		},
	}
}

func (r *reconnect) auditedIn(upload *device.Upload) []int64 {
	return slices.DeleteFunc(slices.Clone(upload.Edits), func(edit int64) bool { return edit > r.audited })
}

func (r *reconnect) run(ctx context.Context, v *play.Visit) error {
	r.visit = v
	ctx, stop := context.WithCancel(ctx)
	var announcer sync.WaitGroup
	defer announcer.Wait()
	defer stop()
	back := make(chan struct{}, 1)
	announcer.Go(func() {
		for {
			select {
			case <-v.Link.Back():
				r.device.LinkUp()
				select {
				case back <- struct{}{}:
				default:
				}
			case <-ctx.Done():
				return
			}
		}
	})
	_, err := r.device.Sync(ctx)
	v.Done()
	if err != nil && r.lastFailure != nil {
		return fmt.Errorf("%w (before that: %v)", err, r.lastFailure)
	}
	if err != nil || r.photos == nil {
		return err
	}
	return r.uploadPhotos(ctx, back)
}

func (r *reconnect) uploadPhotos(ctx context.Context, linkBack <-chan struct{}) error {
	nodes := r.device.Connect()
	defer nodes.Close()
	files := transfer.New(nodes)
	files.Wake = linkBack
	for _, photo := range r.photos {
		if err := files.UploadNew(ctx, photo.File, photo.Photo, nil); err != nil {
			return fmt.Errorf("upload a photo: %w", err)
		}
	}
	return nil
}
