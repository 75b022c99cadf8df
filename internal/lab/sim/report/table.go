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
	s, sim := r.Servers, r.Simulator
	fmt.Fprintf(&text, "\nservers    %d, %.2f CPU-ms per reconnect in all; the largest used %s of memory and %s of disk\n",
		s.Count, s.CPUMsPerReconnect, megabytes(s.PeakRSSBytes), megabytes(s.DiskBytes))
	if s.DayCPUMsPerReconnect != nil {
		fmt.Fprintf(&text, "           and %.2f deferred; with a day's history at %.3f CPU-ms a write, %.2f in all\n",
			*s.DeferredCPUMsPerReconnect, *s.HistoryCPUMsPerWrite, *s.DayCPUMsPerReconnect)
	}
	fmt.Fprintf(&text, "           p99 wait on them in the worst five seconds: %.2f s\n", r.Worst5sServerWaitP99S)
	fmt.Fprintf(&text, "writes     %d of %s, of which %.1f%% met a conflict\n", r.Writes, r.Values, 100*float64(r.Conflicts)/float64(max(r.Writes, 1)))
	fmt.Fprintf(&text, "bytes      %s written, %s prepared, %s served, of which %s of models; %d snapshots sent\n",
		megabytes(s.WrittenBytes), megabytes(s.PreparedBytes), megabytes(s.ServedBytes), megabytes(s.DictionaryBytes), r.SnapshotsSent)
	if p := r.Photos; p != nil {
		fmt.Fprintf(&text, "photos     %d of %s, sent %.2f times, in %.2f times what their links need (p99 %.2f), at %.1f CPU-ms a megabyte\n",
			p.Count, megabytes(p.Bytes), p.SentOverSize, p.OverFloorP50, p.OverFloorP99, p.CPUMsPerMB)
	}
	fmt.Fprintf(&text, "events     %d faults, %d splits, %d merges, %d refused\n", r.FaultsInjected, r.Splits, r.Merges, r.EventsRefused)
	for _, e := range r.Events {
		if e.Refusal != "" {
			fmt.Fprintf(&text, "           %s %s at %.1f s: %s\n", e.Kind, e.Target, e.AtS, e.Refusal)
		} else if scenario.Kind(e.Kind).IsFault() {
			fmt.Fprintf(&text, "           %s %s from %.1f to %.1f s: %.2f s in the worst five seconds\n", e.Kind, e.Target, e.AtS, e.UntilS, e.Worst5sServerWaitP99S)
		}
	}
	fmt.Fprintf(&text, "simulator  %.1f CPU-s; p99 lateness %.0f ms at link-up and %.0f ms on the links; %d tablets kept full copies\n",
		sim.CPUS, sim.StartLateP99S*1000, sim.DeliveryLateP99S*1000, sim.FullCopies)
	fmt.Fprintf(&text, "promises   %d violations, %d failed tablets, %d digest repairs\n", r.Violations, r.Failed, r.DigestRepairs)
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
	rows := []string{"\ttablets\tp50\tp99\tmax\tack p99\tfirst need p99\tserver wait p99\tover link p99\tbytes/need\t"}
	add := func(name string, c *Cohort) {
		if c == nil {
			return
		}
		row := fmt.Sprintf("%s\t%d\t", name, c.Tablets)
		for _, seconds := range []float64{c.P50S, c.P99S, c.MaxS, c.AckP99S, c.FirstNeedP99S, c.ServerWaitP99S, c.OverLinkP99S} {
			if seconds == failedSeconds {
				row += "failed\t"
			} else {
				row += fmt.Sprintf("%.2f\t", seconds)
			}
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
	table := tabwriter.NewWriter(to, 0, 0, 2, ' ', tabwriter.AlignRight)
	if _, err := fmt.Fprintln(table, strings.Join(rows, "\n")); err != nil {
		return err
	}
	return table.Flush()
}

func megabytes(bytes int64) string { return fmt.Sprintf("%.1f MB", float64(bytes)/1e6) }
