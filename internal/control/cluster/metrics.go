package cluster

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// Collector reports this node's health and replicas. No label grows with shards, regions or devices.
func (c *Cluster) Collector() prometheus.Collector { return prometheus.CollectorFunc(c.collect) }

func (c *Cluster) collect(out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("grouplog_"+name, help, nil, labels), kind, value)
	}
	gauge := func(name, help string, value int) { emit(prometheus.GaugeValue, name, help, float64(value), nil) }
	counter := func(name, help string, value uint64) { emit(prometheus.CounterValue, name, help, float64(value), nil) }

	view, status := c.View(), c.host.Status()
	var led, lag, unapplied int
	spare := view.Copies() / 2
	for _, shard := range status.Shards {
		unapplied += int(shard.Commit - min(shard.Commit, shard.Applied))
		if shard.State != "leader" {
			continue
		}
		led++
		for _, m := range shard.Members {
			lag = max(lag, int(m.Lag))
		}
		spare = min(spare, spareFailures(shard.Members, func(m replica.Member) bool { return c.conditionOf(m.Node)&certificateExpired == 0 }))
	}
	flag := func(name, help string, set bool) {
		value := 0
		if set {
			value = 1
		}
		gauge(name, help, value)
	}

	emit(prometheus.GaugeValue, "build_info", "Always 1.", 1, prometheus.Labels{"version": c.config.Version, "node": c.Self().Name})
	emit(prometheus.GaugeValue, "cpu_busy_ratio", "Share of this node's CPU that is taken, by it or by anything else on its cores.", min(c.Busy(c.self), 1), nil)
	flag("ready", "Whether this node can serve tablets.", len(c.health(status).Faults) == 0)
	flag("upgraded", "Whether every member is known to run this release.", view.Format >= Format)
	flag("tablets_held", "Whether the cluster holds tablets off after a restore.", c.TabletsHeld())
	flag("identity_provider_failing", "Whether this node's last fetch of the identity provider's keys failed.", c.verifier.ProviderFailure() != nil)
	if disk := c.Disk(); disk.Total > 0 {
		gauge("disk_free_bytes", "Free space for the data folder.", int(disk.Free))
		gauge("disk_warning_bytes", "Free space under which status warns.", int(disk.WarnAt()))
		gauge("disk_reserve_bytes", "Free space under which writes that need this node are refused.", int(disk.Reserve))
	}
	if c.config.PublicExpires != nil {
		gauge("public_certificate_expiry_timestamp_seconds", "When the certificate from --tls-cert runs out.", int(c.config.PublicExpires().Unix()))
	}
	gauge("nodes", "Nodes in the cluster.", len(view.Nodes))
	gauge("nodes_unreachable", "Active nodes that this node has no connection to.", placement.Count(view.Nodes, func(n placement.Node) bool { return n.State == placement.Active && !c.transport.Alive(n.ID) }))
	gauge("spare_failures", "Further node failures that every shard led by this node would survive.", spare)
	gauge("replicas", "Replicas on this node.", len(status.Shards))
	gauge("shards_led", "Shards that this node leads.", led)
	gauge("shards_leaderless", "Shards for which this node knows no leader.", c.leaderless(view))
	gauge("shards_moving", "Shards with a replica on the move.", placement.Count(view.Placement, func(p placement.Replicas) bool { return p.Target != nil }))
	gauge("replica_lag_entries", "Entries that the slowest replica lacks, over the shards that this node leads.", lag)
	gauge("apply_backlog_entries", "Committed entries that this node has yet to apply.", unapplied)
	gauge("disk_unconfirmed", "Peers whose word this node awaits before it trusts its disk.", len(status.WaitingFor))
	gauge("raft_log_bytes", "Size of the Raft log on disk.", int(status.LogBytes))
	gauge("certificate_expiry_timestamp_seconds", "When this node's certificate runs out.", int(c.config.Keyring.Identity().Expires().Unix()))
	counter("raft_elections_total", "Terms that this node has won in shards that had lost their leader.", status.Elections)
	counter("raft_handovers_total", "Leaderships that other nodes have handed to this one.", status.Handovers)
	counter("raft_log_syncs_total", "Times that the Raft log was synced to disk.", status.Syncs)
	counter("raft_snapshots_restored_total", "Shard snapshots that this node has received.", status.Snapshots)
}
