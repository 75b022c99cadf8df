package cluster

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/control/placement"
)

// Level says how much a Finding matters.
type Level string

// The levels.
const (
	Good Level = "good" // only information
	Warn Level = "warn" // the cluster works, and an operator should look
	Bad  Level = "bad"  // some tablets are not served
)

// Finding is one thing that `grouplog status` and the console say of the whole cluster.
type Finding struct {
	Kind  string `json:"kind"`
	Level Level  `json:"level"`
	Text  string `json:"text"`
}

// NodeNotes is the kind of the finding that points to the nodes' own notes.
const NodeNotes = "node_notes"

type findings []Finding

func (f *findings) add(when bool, kind string, level Level, format string, args ...any) {
	if when {
		*f = append(*f, Finding{kind, level, fmt.Sprintf(format, args...)})
	}
}

// Assess sets the findings from the other fields. It is the only place that decides what counts as trouble.
func (s *Status) Assess() {
	var f findings
	down := placement.Count(s.Nodes, func(n NodeStatus) bool { return !n.Up })
	f.add(down > 0, "nodes_down", Warn, "%s down.", plural(down, "node"))
	leaderless := placement.Count(s.Shards, func(s ShardStatus) bool { return s.SpareFailures >= 0 && s.Leader == "" })
	f.add(leaderless > 0, "electing", Bad, "%d shards are electing a leader.", leaderless)
	moving := placement.Count(s.Shards, func(s ShardStatus) bool { return s.SpareFailures >= 0 && s.Leader != "" && s.MovingTo != nil })
	f.add(moving > 0, "moving", Warn, "%d replicas are moving.", moving)
	noted := f.addNotes(s.Nodes)
	f.add(!s.Settled && down+leaderless+moving+noted == 0, "unsettled", Warn, "Not settled: %s.", s.Unsettled)
	f.add(s.ClocksDiffer, "clocks_differ", Warn, "The nodes' clocks disagree.")
	f.addTolerance(s) // after its causes
	lost, left, short := liveShortage(s.Nodes)
	f.add(short, "live_room", Warn, "TOO LITTLE ROOM FOR LIVE TABLETS: %d are connected, and without %s the rest could hold %d. Raise --memory, or add nodes.", left.Held, lost, left.Room)
	f.add(s.Restoration.Intent == Rehearse, "rehearsal", Warn, "THIS IS A REHEARSAL. Keep real tablets away.")
	f.add(s.TabletsHeld, "tablets_held", Bad, "TABLETS ARE HELD OFF until `grouplog tablets release`.")
	if s.Backups != nil {
		f = append(f, s.Backups.Findings()...)
	}
	for _, c := range s.Connectors {
		f = append(f, c.findings()...)
	}
	for _, gap := range s.FolderGaps {
		f.add(true, "folder_gap", Warn, "A RESTORE COULD BRING BACK WITHDRAWN ACCESS: %s", gap)
	}
	f.add(len(s.Published) > 0, "published", Good, "Tablets are told to use %s.", strings.Join(s.Published, ", "))
	f.add(len(s.NotUpgraded) > 0, "not_upgraded", Warn,
		"UPGRADE NOT COMPLETE: waiting for %s to run this release. Until then, only the earlier release's features and tablets work.", strings.Join(s.NotUpgraded, ", "))
	s.Findings = f
}

func (f *findings) addTolerance(s *Status) {
	if lost := placement.Count(s.Shards, func(s ShardStatus) bool { return s.SpareFailures < 0 }); s.SpareFailures < 0 {
		f.add(true, "no_quorum", Bad, "NO QUORUM on %d shards: they refuse reads and writes until more of their nodes return, or what the notes say is mended.", lost)
		return
	}
	if s.SpareFailures == 0 {
		f.add(true, "no_spare", Warn, "The cluster can take no more failures.")
		return
	}
	kind, level, text := "spare", Good, "The cluster can take "+plural(s.SpareFailures, "more failure")
	if len(s.CannotLose) > 0 {
		text += ", but NOT THE LOSS of " + strings.Join(s.CannotLose, " or ")
	}
	if slices.ContainsFunc(s.CannotLose, func(domain string) bool { return strings.HasPrefix(domain, "site ") }) {
		kind, level = "needs_site", Warn
	}
	if len(s.MayLose) > 0 {
		text += ". It survives the loss of " + strings.Join(s.MayLose, " or ")
	}
	f.add(true, kind, level, "%s.", text)
}

// addNotes points to the nodes that have something to say, and returns how many do.
func (f *findings) addNotes(nodes []NodeStatus) int {
	var names, notes []string
	level := Warn
	for _, n := range nodes {
		if own := slices.Concat(n.Faults, n.Warnings, n.Notices); len(own) > 0 {
			names, notes = append(names, n.Name), append(notes, own...)
		}
		if len(n.Faults) > 0 {
			level = Bad
		}
	}
	if len(names) > 0 {
		f.add(true, NodeNotes, level, "See the notes of %s: %s.", strings.Join(names, ", "), notes[0])
	}
	return len(names)
}

// Findings are the backups' part of Status.Findings.
func (b *BackupStatus) Findings() []Finding {
	var f findings
	switch age := b.Age.Round(time.Second); {
	case b.Paused:
		f.add(true, "backup_paused", Warn, "BACKUPS ARE PAUSED since the restore: `grouplog backup start` goes on in %s.", b.Target)
		return f
	case b.Newest.IsZero():
		f.add(true, "no_backup", Warn, "NO BACKUP YET in %s, after %v.", b.Target, age)
	case b.Late:
		f.add(true, "backup_late", Warn, "BACKUPS ARE LATE: the newest in %s is %v old.", b.Target, age)
	default:
		f.add(true, "backup", Good, "The newest backup is %v old. One goes to %s every %v, and is kept for %v.", age, b.Target, b.Every, b.Keep)
	}
	f.add(b.ShardsToCopy > 0, "backup_lacks_shards", Warn, "Shards to copy whole: %d.", b.ShardsToCopy)
	f.add(b.FilesToCopy > 0, "backup_lacks_files", Warn, "Attachments that it lacks so far: %d.", b.FilesToCopy)
	f.add(b.Failure != "", "backup_fails", Warn, "THE BACKUP IS FAILING: %s", b.Failure)
	f.add(b.OldKeys, "backup_lacks_keys", Warn, "THE BACKUP LACKS THE LATEST KEYS: run `grouplog certs wait`.")
	return f
}

func (c ConnectorStatus) findings() (f findings) {
	ages := ""
	if max(c.RowLagSeconds, c.RequestLagSeconds) >= 1 {
		ages = fmt.Sprintf(" The oldest unpublished change is %.0f s old, and the oldest unanswered request %.0f s.", c.RowLagSeconds, c.RequestLagSeconds)
	}
	switch {
	case c.Silent:
		f.add(true, "connector_silent", Warn, "NO CONNECTOR has published the database %s since %s.", c.Database, c.Heard.Format(time.RFC3339))
	case c.Late:
		f.add(true, "connector_late", Warn, "THE CONNECTOR IS LATE: it is %.0f s behind the database %s.%s", c.LagSeconds, c.Database, ages)
	default:
		f.add(true, "connector", Good, "The connector is %.0f s behind the database %s.%s", c.LagSeconds, c.Database, ages)
	}
	for _, wait := range c.Waits {
		f.add(!c.Silent, "connector_waits", Warn, "WAITING in the database %s: %s", c.Database, wait)
	}
	return f
}

func (gap FolderGap) String() string {
	return fmt.Sprintf("the backups taken from %s do not know that access was withdrawn from %s. Run `grouplog backup folders --update` there, "+
		"or `grouplog backup folders --forget '%[1]s'` if that folder is gone.", gap.Folder, strings.Join(gap.Lacks, " and from "))
}

func plural(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}
