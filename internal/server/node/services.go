package node

import (
	"context"
	"path/filepath"
	"time"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/backup/shipper"
	"github.com/grouplog/grouplog/internal/server/console"
	"github.com/grouplog/grouplog/internal/server/erasures"
	"github.com/grouplog/grouplog/internal/server/files"
	"github.com/grouplog/grouplog/internal/server/gateway"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/server/origins"
	"github.com/grouplog/grouplog/internal/server/regroup"
	"github.com/grouplog/grouplog/internal/server/retention"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/internal/server/rulebook"
	"github.com/grouplog/grouplog/internal/server/synclog"
)

// services are what a node runs on top of the cluster: the store, and all that reads and writes it.
type services struct {
	store *store.Store
}

// openServices opens what the replicas need. n.Cluster is set; n.Transport and n.Host are not yet.
func (n *Node) openServices() (*services, error) {
	st, err := n.openStore(n.Cluster.UnderLoad)
	if err != nil {
		return nil, err
	}
	n.OnClose(st.Close)
	return &services{store: st}, nil
}

func storeDir(dir string) string { return filepath.Join(dir, "store") }

func (n *Node) openStore(shortOfCPU func() bool) (*store.Store, error) {
	return store.Open(store.Options{Dir: storeDir(n.Dir), FS: n.FS, Memory: n.Memory / 2, OpenFiles: n.storeFiles, Space: n.diskSpace, ShortOfCPU: shortOfCPU, Metrics: n.storeMetrics})
}

// machine returns the state machine of a shard other than meta.
func (s *services) machine(id replica.ShardID) (replica.StateMachine, error) {
	return s.store.Shard(uint16(id))
}

// start builds the rest, before the transport starts. It mounts routes on n.Public and n.Operator,
// and registers loops with n.Go.
func (s *services) start(n *Node) error {
	n.Go(untilStopped(s.store.Run))
	leader := decide.NewLeader()
	router := route.New(route.Config{Cluster: n.Cluster, Host: n.Host, Transport: n.Transport, Store: s.store, Leader: leader, Budgets: n.Budgets, Memory: n.replyMemory(), NodeMemory: n.Memory, Metrics: n.Metrics})
	leader.AtLeast, leader.SettingsCurrent = n.Cluster.AtLeast, n.Cluster.SettingsCurrent
	leader.Epoch = func() uint64 { return n.Cluster.Charter().Epoch }
	leader.Erasures = n.Cluster.Erasures
	leader.OldDeletes = n.Cluster.HasOldDeletes
	leader.Now, leader.Ago = n.Cluster.Now, n.Cluster.Ago
	n.scaleCaches.Store(new(func(share float64) {
		s.store.ScaleCaches(share)
		router.ScaleCaches(share)
	}))
	record := synclog.New(n.Memory)
	record.Mount(n.Operator, n.Cluster)
	syncs := gateway.New(router, n.Cluster, n.Host, n.Transport, n.Budgets, record, n.syncMetrics)
	n.Go(untilStopped(syncs.Run))
	n.handOverTablets = syncs.HandOver
	n.Public.Handle("POST "+wire.SyncPath, syncs)
	n.Public.HandleFunc("POST "+wire.FirstSyncPath, gateway.RefuseFirstVersion)
	n.Public.HandleFunc("GET "+wire.SyncPath, gateway.AnswerPing)
	origins.List{Settings: n.Cluster}.Mount(n.Operator)

	leader.LimitMemory(n.Memory / 4)
	n.Go(untilStopped(router.Run))

	trimmer := retention.New(router, n.Cluster, n.Host, s.store)
	trimmer.Period = n.TrimPeriod
	trimmer.Mount(n.Operator)
	n.Go(untilStopped(trimmer.Run))

	settings := office.NewSettings(n.Cluster)
	settings.MountOperator(n.Operator)
	back := office.New(router, n.Host, leader, n.Budgets, settings, n.Memory)
	back.Audit = n.audit
	back.Mount(n.Public)
	n.Go(untilStopped(back.Run))
	leader.KeepServer, leader.KeepPrevious, trimmer.Holds = settings.KeepServer, settings.KeepPrevious, back.Holds

	attachments, err := files.New(router, n.Cluster, n.Host, n.Transport, s.store.WatchReads(n.FS), filepath.Join(n.Dir, "files"), n.Memory, n.Metrics)
	if err != nil {
		return err
	}
	attachments.Mount(n.Public)
	attachments.MountOperator(n.Operator)
	router.ReferAgain = attachments.ReferAgain
	router.Refer, router.Staged, n.Cluster.Files = attachments.Refer, attachments.Staged, attachments.Health
	router.Reading, router.HasRead, n.Cluster.Trial = attachments.Reading, attachments.HasRead, attachments.Trial
	attachments.Retention = func() time.Duration {
		policy, _ := trimmer.Policy() // it is the default if the setting cannot be read
		return policy.MaxAge
	}
	n.Go(untilStopped(attachments.Run))

	eraser := erasures.New(router, n.Cluster, n.Host, s.store, attachments, trimmer)
	eraser.Mount(n.Operator)
	trimmer.EntryLifetime = eraser.EntryLifetime
	n.Go(untilStopped(eraser.Run))

	book := rulebook.New(router, n.Cluster)
	book.Mount(n.Operator)
	leader.Rules = book.Rules

	backups := backup.NewSource(router, n.Cluster, n.Host)
	backups.Mount(n.Operator)
	n.Go(untilStopped(backups.Run))

	continuous := shipper.New(router, n.Cluster, n.Host, n.Transport, attachments, n.Metrics)
	continuous.Mount(n.Operator)
	n.Cluster.Backups = continuous
	n.Go(untilStopped(continuous.Run))

	groups := regroup.Attach(router, n.Cluster, n.Host, s.store, n.Metrics)
	groups.Mount(n.Operator)
	n.Go(untilStopped(groups.Run))

	console.Mount(n.Operator, n.Cluster, n.Public, n.gatherer())
	return nil
}

// replyMemory is larger on a relay, whose other caches stay empty.
func (n *Node) replyMemory() int64 {
	if n.Relay {
		return n.Memory / 6
	}
	return n.Memory / 64
}

// untilStopped adapts a loop that cannot fail to Node.Go.
func untilStopped(loop func(context.Context)) func(context.Context) error {
	return func(ctx context.Context) error {
		loop(ctx)
		return nil
	}
}
