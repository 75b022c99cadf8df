package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
)

const maxProblems = 20

func (r *Report) noteProblem(format string, args ...any) {
	if len(r.Problems) < maxProblems {
		r.Problems = append(r.Problems, fmt.Sprintf(format, args...))
	}
}

// Print writes the report for a person.
func (r *Report) Print(to io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "\n%d reconnects in a %.4g s window at scale %g; the last finished at %.1f s. Times are in seconds.\n\n",
		r.Reconnects, r.WindowS, r.Scale, r.LastFinishS)
	if err := r.printCohorts(&text); err != nil {
		return err
	}
	if r.Live != nil || r.FaultsInjected > 0 && len(r.Minutes) > 1 {
		if err := r.printMinutes(&text); err != nil {
			return err
		}
	}
	fmt.Fprintf(&text, "\nwait       p99 of the worst cohort: %s in the worst minute", secondsText(r.WorstMinuteWaitP99S))
	if slices.ContainsFunc(r.Minutes, func(m Minute) bool { return m.Calm }) {
		fmt.Fprintf(&text, ", and %s in the worst calm one", secondsText(r.WorstCalmMinuteWaitP99S))
	}
	if r.WorstBulkWaitP99S != 0 {
		fmt.Fprintf(&text, "; %s for bulk reconnects", secondsText(r.WorstBulkWaitP99S))
	}
	text.WriteByte('\n')
	if l := r.Live; l != nil {
		fmt.Fprintf(&text, "live       %d tablets at %d kB each; p99 wait %s for %d changes (p50 %s), %s for dispatches, %s for notices, %s for %d calls\n", l.Tablets, l.BytesPerConnection/1000,
			secondsText(l.ChangeWaitP99S), l.Changes, secondsText(l.ChangeWaitP50S), secondsText(l.DispatchWaitP99S), secondsText(l.NoticeWaitP99S), secondsText(l.CallWaitP99S), l.Calls)
		if l.IdleHeartbeatS > 0 {
			fmt.Fprintf(&text, "           an idle one hears a heartbeat every %.1f s, and carries %.1f kB an hour\n", l.IdleHeartbeatS, l.IdleBytesPerH/1000)
		}
	}
	s, sim := r.Servers, r.Simulator
	fmt.Fprintf(&text, "servers    %d, %.2f CPU-ms per reconnect in all; the largest used %s of memory and %s of disk\n",
		s.Count, s.CPUMsPerReconnect, megabytes(s.PeakRSSBytes), megabytes(s.DiskBytes))
	if s.DeferredCPUMsPerReconnect != nil {
		fmt.Fprintf(&text, "           and %.2f deferred\n", *s.DeferredCPUMsPerReconnect)
	}
	if s.DayCPUMsPerWrite != nil {
		fmt.Fprintf(&text, "           with a day's writes at their real rate, %.2f CPU-ms each: %.1f in all\n", *s.DayCPUMsPerWrite, *s.DayCPUMsPerReconnect)
	}
	if s.BetweenSitesBytes > 0 {
		fmt.Fprintf(&text, "           %s passed between their sites\n", megabytes(s.BetweenSitesBytes))
	}
	fmt.Fprintf(&text, "           p99 wait on them in the worst five seconds: %.2f s\n", r.Worst5sServerWaitP99S)
	fmt.Fprintf(&text, "writes     %d of %s, of which %.1f%% met a conflict\n", r.Writes, r.Values, 100*float64(r.Conflicts)/float64(max(r.Writes, 1)))
	fmt.Fprintf(&text, "bytes      %s written, %s prepared, %s served, of which %s of models; %d snapshots sent\n",
		megabytes(s.WrittenBytes), megabytes(s.PreparedBytes), megabytes(s.ServedBytes), megabytes(s.DictionaryBytes), r.SnapshotsSent)
	if p := r.Photos; p != nil {
		fmt.Fprintf(&text, "photos     %d of %s, sent %.2f times, in %.2f times what their links need (p99 %.2f), at %.1f CPU-ms a megabyte\n",
			p.Count, megabytes(p.Bytes), p.SentOverSize, p.OverFloorP50, p.OverFloorP99, p.CPUMsPerMB)
	}
	fmt.Fprintf(&text, "events     %d faults, %d splits, %d merges, %d refused; %d elections\n", r.FaultsInjected, r.Splits, r.Merges, r.EventsRefused, r.Elections)
	for _, e := range r.Events {
		if e.Refusal != "" {
			fmt.Fprintf(&text, "           %s %s at %.1f s: %s\n", e.Kind, e.Target, e.AtS, e.Refusal)
		} else if scenario.Kind(e.Kind).IsFault() {
			fmt.Fprintf(&text, "           %s %s from %.1f to %.1f s: %.2f s in the worst five seconds\n", e.Kind, e.Target, e.AtS, e.UntilS, e.Worst5sServerWaitP99S)
		}
	}
	fmt.Fprintf(&text, "simulator  %.1f CPU-s, %s; p99 lateness %.0f ms at link-up, %.0f on the links, %.0f between servers; %d tablets kept full copies\n",
		sim.CPUS, megabytes(sim.PeakRSSBytes), sim.StartLateP99S*1000, sim.DeliveryLateP99S*1000, sim.NetworkLateP99S*1000, sim.FullCopies)
	fmt.Fprintf(&text, "promises   %d violations, %d failed tablets, %d digest repairs\n", r.Violations, r.Failed, r.DigestRepairs)
	if r.Unchecked > 0 {
		fmt.Fprintf(&text, "           %d regions could not be checked in full, since some of their edits have no receipt\n", r.Unchecked)
	}
	if r.Checked != "" {
		fmt.Fprintf(&text, "           only share %s was checked for violations\n", r.Checked)
	}
	for _, problem := range r.Problems {
		fmt.Fprintf(&text, "           %s\n", problem)
	}
	_, err := io.WriteString(to, text.String())
	return err
}

func (r *Report) printCohorts(to io.Writer) error {
	rows := []string{"\ttablets\tp50\tp99\tmax\tack p99\tfirst need p99\tserver wait p99\treceipt wait p99\tover link p99\tbytes/need\t"}
	add := func(name string, c *Cohort) {
		if c == nil || c.MaxS == 0 { // live tablets have no such times
			return
		}
		row := fmt.Sprintf("%s\t%d\t", name, c.Tablets)
		for _, seconds := range []float64{c.P50S, c.P99S, c.MaxS, c.AckP99S, c.FirstNeedP99S, c.ServerWaitP99S, c.ReceiptWaitP99S, c.OverLinkP99S} {
			row += secondsText(seconds) + "\t"
		}
		rows = append(rows, fmt.Sprintf("%s%.2f\t", row, c.BytesOverNeed))
	}
	for _, name := range slices.Sorted(maps.Keys(r.Cohorts)) {
		add(name, new(r.Cohorts[name]))
	}
	add("hot area", r.Hot)
	add("elsewhere", r.Elsewhere)
	add("beside hot", r.BesideHot)
	add("all", &r.All)
	return printTable(to, rows)
}

func (r *Report) printMinutes(to io.Writer) error {
	rows := []string{"\nminute\t\treconnect p99\tbulk p99\tchange p99\tdispatch p99\tcall p99\tlive replies\tnew connections\telections\t"}
	for i, m := range r.Minutes {
		row := fmt.Sprintf("%d\t%s\t", i+1, map[bool]string{true: "calm", false: "fault"}[m.Calm])
		byBulk := map[bool]*MinuteFigures{false: {}, true: {}}
		for name, c := range m.Cohorts {
			if wait := c.ReconnectWaitP99S; wait != nil {
				byBulk[scenario.IsBulk(name)].raise(ForReconnect, *wait)
			}
		}
		for _, wait := range []*float64{byBulk[false].ReconnectWaitP99S, byBulk[true].ReconnectWaitP99S, m.ChangeWaitP99S, m.DispatchWaitP99S, m.CallWaitP99S} {
			if wait != nil {
				row += secondsText(*wait)
			}
			row += "\t"
		}
		rows = append(rows, fmt.Sprintf("%s%d\t%d\t%d\t", row, m.LiveReplies, m.NewConnections, m.Elections))
	}
	return printTable(to, rows)
}

func secondsText(seconds float64) string {
	if seconds == failedSeconds {
		return "failed"
	}
	return fmt.Sprintf("%.2f", seconds)
}

func printTable(to io.Writer, rows []string) error {
	table := tabwriter.NewWriter(to, 0, 0, 2, ' ', tabwriter.AlignRight)
	if _, err := fmt.Fprintln(table, strings.Join(rows, "\n")); err != nil {
		return err
	}
	return table.Flush()
}

func megabytes(bytes int64) string { return fmt.Sprintf("%.1f MB", float64(bytes)/1e6) }
