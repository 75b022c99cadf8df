package scenario

import (
	"fmt"
	"math"
)

// Upper limits that keep the generator's arithmetic in range.
const (
	maxCount        = math.MaxInt32
	maxHours        = 100 * 365 * 24
	maxTypes        = 10_000
	maxBytes        = 64 << 20
	maxMillis       = 1e6
	maxNoticeBytes  = 4_000_000
	maxCallEdits    = 1000
	maxCallsPerHour = 36_000
)

// problems collects everything wrong with a file, so that one run names it all.
type problems []error

func (p *problems) require(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

func (p *problems) inRange(key string, value, low, high float64) {
	p.require(between(value, low, high), "%s must be from %.10g to %.10g, not %.10g", key, low, high, value)
}

func (p *problems) sumsToOne(key string, parts []float64) {
	var sum float64
	for _, part := range parts {
		p.inRange(key, part, 0, 1)
		sum += part
	}
	p.require(math.Abs(sum-1) <= 0.005, "%s must sum to 1, not %.4g", key, sum)
}

func (p *problems) isCurve(key string, weights []float64) {
	var sum float64
	for _, weight := range weights {
		p.inRange(key, weight, 0, 1e12)
		sum += weight
	}
	p.require(sum > 0, "%s needs a weight above 0", key)
}

// between is false for NaN, which TOML can express.
func between(x, low, high float64) bool { return x >= low && x <= high }

func (s *Scenario) check(p *problems) {
	p.inRange("data.regions", float64(s.Data.Regions), 1, maxCount)
	p.inRange("data.cells", float64(s.Data.Cells), 1, 1e6)
	p.inRange("data.records", float64(s.Data.Records), 0, 1e12)
	p.inRange("reference.records", float64(s.Reference.Records), 0, maxCount)
	p.inRange("reference.writes_per_day", s.Reference.WritesPerDay, 0, maxCount)
	p.inRange("fleet.tablets", float64(s.Fleet.Tablets), 0, maxCount)
	p.inRange("fleet.skew", s.Fleet.Skew, -100, 100)
	p.inRange("writes.history_per_day", s.Writes.HistoryPerDay, 0, maxCount)
	p.inRange("writes.office_per_day", s.Writes.OfficePerDay, 0, maxCount)
	p.require(len(s.Writes.Mix) == 3, "writes.mix must be [update, create, delete]")
	p.sumsToOne("writes.mix", s.Writes.Mix)
	p.inRange("writes.focus", s.Writes.Focus, 0.001, 1000)
	p.inRange("writes.retention_h", s.Writes.RetentionHours, 0, maxHours)
	p.inRange("hot.regions", float64(s.Hot.Regions), 0, float64(s.Data.Regions))
	p.inRange("hot.tablet_share", s.Hot.TabletShare, 0, 1)
	p.inRange("hot.write_share", s.Hot.WriteShare, 0, 0.999)
	p.inRange("photos.tablet_share", s.Photos.TabletShare, 0, 1)
	p.inRange("photos.count", float64(s.Photos.Count), 0, 1000)
	sizes := s.Photos.Bytes
	p.require(len(sizes) == 2 && sizes[0] > 0 && sizes[0] <= sizes[1] && sizes[1] <= 1<<30, "photos.bytes must be [fewest, most], from 1 byte to 1 GiB")
	p.inRange("arrival.window_s", s.Arrival.WindowSeconds, 0, 1e6)
	p.isCurve("arrival.curve", s.Arrival.Curve)
	p.require(len(s.Notices) == 0 || s.Reference.Records > 0, "a notice needs reference.records above 0, or no tablet would get it")
	s.checkTypes(p)
	s.checkCohorts(p)
	s.checkDispatch(p)
	s.Sites.check(p)
}

func (s *Scenario) checkDispatch(p *problems) {
	d := s.Dispatch
	p.inRange("dispatch.per_s", d.PerSecond, 0, 1e6)
	p.isCurve("dispatch.curve", d.Curve)
	p.require(d.PerSecond == 0 && d.Type == "" || s.TypeNumber(d.Type) >= 0, "dispatch.type must name a type of this file, not %q", d.Type)
	p.require(d.PerSecond == 0 || s.HasLive(), "dispatch needs a cohort with live = true")
}

func (s *Scenario) checkTypes(p *problems) {
	p.inRange("the number of [type.NAME] tables", float64(len(s.Types)), 1, maxTypes)
	var shares, writeShares []float64
	for _, t := range s.Types {
		p.inRange("type."+t.Name+".bytes", float64(t.Bytes), 0, maxBytes)
		p.inRange("type."+t.Name+".random_share", t.RandomShare, 0, 1)
		shares, writeShares = append(shares, t.Share), append(writeShares, t.WriteShare)
	}
	p.sumsToOne("type.NAME.share", shares)
	p.sumsToOne("type.NAME.write_share", writeShares)
}

func (s *Scenario) checkCohorts(p *problems) {
	total := 0
	for _, c := range s.Cohorts {
		key := "cohort." + c.Name + "."
		total += c.Tablets
		p.inRange(key+"tablets", float64(c.Tablets), 0, maxCount)
		hours, edits, need := c.OfflineHours, c.Edits, c.Need
		p.require(len(hours) == 0 || len(hours) == 2 && between(hours[0], 0, hours[1]) && hours[1] <= maxHours,
			"%soffline_h must be [] or [fewest, most] hours", key)
		p.require(len(edits) == 2 && edits[0] >= 0 && edits[0] <= edits[1] && edits[1] <= maxCount,
			"%sedits must be [fewest, most]", key)
		p.require(len(need) == 2 && need[0] >= 1 && need[0] <= 1e6 && need[1] >= 1,
			"%sneed must be [patches, cells], each at least 1", key)
		p.inRange(key+"calls_per_h", c.CallsPerHour, 0, maxCallsPerHour)
		p.require(c.Live || c.CallsPerHour == 0, "%scalls_per_h needs live = true", key)
		p.require(len(c.CallEdits) == 2 && c.CallEdits[0] >= 1 && c.CallEdits[0] <= c.CallEdits[1] && c.CallEdits[1] <= maxCallEdits,
			"%scall_edits must be [fewest, most], from 1 to %d", key, maxCallEdits)
		p.inRange(key+"rtt_ms", c.RTTMillis, 0, maxMillis)
		p.inRange(key+"down_kbit", c.DownKbit, 0.001, 1e9)
		p.inRange(key+"up_kbit", c.UpKbit, 0.001, 1e9)
		p.inRange(key+"silent_drops", c.SilentDrops, 0, 1)
		p.inRange(key+"drop_every_s", c.DropEverySeconds, 0, 1e8)
	}
	p.require(total <= s.Fleet.Tablets, "the cohorts total %d tablets, more than fleet.tablets (%d)", total, s.Fleet.Tablets)
}
