package records

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"
)

// BuiltIn returns invented samples of a utility's work orders, assets and field notes. Their records are about as large and as
// compressible as those made from the public files that ../DESIGN.md names.
var BuiltIn = sync.OnceValue(func() *Samples {
	town := newTown()
	file := func(name string, rows int, row func(n int) map[string]any) File {
		f := File{Name: name}
		for n := range rows {
			var fields []Field
			for name, value := range row(n) {
				if text, ok := value.(string); ok {
					value = strconv.Quote(text)
				}
				fields = append(fields, Field{name, fmt.Append(nil, value)})
			}
			f.Rows = append(f.Rows, sorted(fields))
		}
		return f
	}
	return newSamples([]File{file("assets", 3000, town.asset), file("notes", 500, town.note), file("work-orders", 3000, town.workOrder)})
})

// town is the invented place that the built-in samples describe.
type town struct {
	*rand.Rand
	streets, districts []string
}

func newTown() *town {
	t := &town{Rand: rand.New(rand.NewPCG(1, 2))}
	for range 900 {
		t.streets = append(t.streets, t.name())
	}
	for range 20 {
		t.districts = append(t.districts, t.name()+t.of("| Heights| Village| Harbour| Common"))
	}
	return t
}

// of draws one of the choices between bars, the earlier ones more often.
func (t *town) of(choices string) string {
	list := strings.Split(choices, "|")
	return list[t.skewed(len(list))]
}

func (t *town) skewed(n int) int { return int(float64(n) * math.Pow(t.Float64(), 2.2)) }

func (t *town) name() string {
	even := func(choices string) string {
		list := strings.Fields(choices)
		return list[t.IntN(len(list))]
	}
	return even("B Br C Ch Cl D F G Gr H K L M N P R S Sh St T W") + even("a e i o u ar or el an ea ow") + even("b ck d l ll m n nd r s th v") +
		even("ton ford ley wood field by er ing ham mont well an ett side")
}

// site is an address. Its district and position follow from its street, as on a map.
type site struct {
	street, suffix      string
	number, district    int
	latitude, longitude float64
}

func (t *town) site() site {
	street := t.skewed(len(t.streets))
	own := mix(uint64(street))
	district := int(own % uint64(len(t.districts)))
	return site{
		street: t.streets[street], suffix: []string{"St", "St", "St", "Ave", "Rd", "Ln"}[own>>8%6], number: 1 + t.skewed(400), district: district,
		latitude:  44.21 + float64(district%5)*0.03 + float64(own>>16%300)/1e4 + t.Float64()/300,
		longitude: -93.12 + float64(district/5)*0.03 + float64(own>>32%300)/1e4 + t.Float64()/300,
	}
}

func (t *town) workOrder(n int) map[string]any {
	const layout = "2006-01-02 15:04:05"
	s, opened := t.site(), Epoch.Add(-time.Duration(t.Int64N(int64(365*day))))
	address, kind := fmt.Sprint(s.number, " ", s.street, " ", s.suffix), "Address"
	if t.IntN(4) == 0 {
		address, kind = fmt.Sprint("Corner of ", s.street, " ", s.suffix, " and ", t.site().street, " St"), "Junction"
	}
	status, closed := t.of("Completed|Completed|Completed|Dispatched"), ""
	if status == "Completed" {
		closed = opened.Add(time.Duration(t.ExpFloat64() * float64(9*day))).Format(layout)
	}
	photo := ""
	if t.IntN(4) == 0 {
		photo = fmt.Sprintf("https://photos.example.com/orders/%016x%08x/before.jpg", t.Uint64(), t.Uint32())
	}
	position := fmt.Sprintf("%.4f", s.latitude)
	return map[string]any{
		"order_id": fmt.Sprint(204_100_300_000 + n*97 + t.IntN(97)), "legacy_number": fmt.Sprint(310_000 + n*31 + t.IntN(31)),
		"opened_at": opened.Format(layout), "due_at": opened.Truncate(day).Add(14*day + 9*time.Hour).Format(layout), "closed_at": closed,
		"status": status, "service_level": t.of("WITHIN_TARGET|LATE"), "business_unit": "Distribution Operations",
		"category": "Outdoor Lighting", "problem": "Lamp Reported Out", "owning_team": "DIST",
		"work_queue":   t.of("DIST_Lighting Repairs|DIST_Lighting Repairs|DIST_Awaiting Contractor|DIST_Cable Faults|DIST_Parks and Paths|DIST_Referred"),
		"photo_before": photo, "service_territory": "Northern Metropolitan", "safety_briefing": "Not Required",
		"photo_after": "", "premise_kind": kind, "premise_number": fmt.Sprint(t.IntN(160_000)),
		"address": fmt.Sprintf("%s, %s, %d", address, t.districts[s.district], 55100+s.district), "street_address": address,
		"postal_code": fmt.Sprint(55100 + s.district), "district_name": t.districts[s.district], "depot": fmt.Sprint("D", 1+s.district/3),
		"substation": fmt.Sprint("SUB-", 10+s.district/2), "feeder": fmt.Sprint(100*(1+s.district) + t.skewed(12)),
		"council_area": fmt.Sprint("Area ", 1+(s.district+t.skewed(2))/2), "zoning": t.of("|R1|R2|C|A|E|CD|R3"),
		"latitude": position, "longitude": fmt.Sprintf("%.4f", s.longitude), "map_position": fmt.Sprintf("(%s, %.4f)", position, s.longitude),
		"reported_through": t.of("Customer Call Centre|Mobile Application|Web Self Service|Night Patrol|Crew Generated"),
	}
}

// rawJSON is a value that is JSON already.
type rawJSON string

func (t *town) asset(n int) map[string]any {
	s, pole := t.site(), 1+t.skewed(90)
	route := 1 + mix(uint64(len(s.street))<<32+uint64(s.district)<<16+uint64(s.street[1]))%900
	street := strings.ToUpper(s.street)
	return map[string]any{
		"asset_id": fmt.Sprint("A", 10_000+n), "pole_tag": fmt.Sprint(route, "-", pole), "route": fmt.Sprint(route), "pole": fmt.Sprint(pole),
		"geometry": rawJSON(fmt.Sprintf(`{"type":"Point","coordinates":[%.14f,%.14f]}`, s.longitude, s.latitude)),
		"district": 1 + s.district%13, "model": t.of("Roadway Arm|Roadway Arm|Post Top|Heritage Lantern|Flood|Bollard|Wall Pack"),
		"luminaire": t.of("L2|L3|L1|H4|H2|S1|S5|M2"), "lamps": 1 + t.skewed(12)/10, "is_led": t.of("Yes|Yes|Yes|No"),
		"street": street, "street_kind": strings.ToUpper(s.suffix), "nearest_junction": street + " " + strings.ToUpper(s.suffix),
		"owner": t.of("Utility|Utility|Utility|Utility|Utility|County|Private"), "survey_year": t.of("2021|2021|2024|2019"),
		"last_inspected": t.of("2025-03-11|2025-03-11|2026-05-02|2024-10-22"),
	}
}

func (t *town) note(n int) map[string]any {
	s, day := t.site(), Epoch.AddDate(0, 0, -t.skewed(80)*4)
	place, clock, miles := strings.ToUpper(s.street), fmt.Sprint(100*t.IntN(24)+t.IntN(60)), fmt.Sprint(t.skewed(6))
	latitude, longitude := fmt.Sprintf("%.4f", 43+3*t.Float64()), fmt.Sprintf("%.4f", -95+5*t.Float64())
	bearing := t.of("N|S|E|W|NE|NW|SE|SW|NNE|SSW|ESE|WNW")
	return map[string]any{
		"report_id": fmt.Sprint(610_000 + n*113 + t.IntN(113)), "batch_number": fmt.Sprint(81_000 + day.YearDay()*17), "sheet_row": fmt.Sprint(n + 1),
		"county": strings.ToUpper(t.streets[t.skewed(100)]) + " COUNTY", "county_code": fmt.Sprint(1 + 2*t.skewed(110)), "office": t.of("NTH|WST|CEN|STH|EST"),
		"from_place": place, "to_place": place, "from_date": day.Format(time.DateOnly), "to_date": day.Format(time.DateOnly), "from_time": clock, "to_time": clock,
		"from_latitude": latitude, "to_latitude": latitude, "from_longitude": longitude, "to_longitude": longitude,
		"from_miles": miles, "to_miles": miles, "from_bearing": bearing, "to_bearing": bearing,
		"wind_knots": t.of("50|52|55|61|56|65|70|78"), "repair_estimate": t.of("0|1000|5000|2000|10000|500|15000|25000|3000|40000"),
		"reported_by":  t.of("Line Patrol|County Dispatch|Customer|Tree Contractor|Police|Road Crew|Fire Service"),
		"hazard_class": "Wind Damage", "time_zone": t.of("CST-6|EST-5"), "people_injured": "0", "animals_injured": "0", "crop_loss_estimate": "0",
		"remarks": t.remarks(), "weather_summary": weather[day.YearDay()%len(weather)],
	}
}

// weather is long text that many rows share.
var weather = []string{
	strings.Repeat("A cold front crossed the service area in the afternoon, and storms along it brought damaging gusts. ", 6),
	strings.Repeat("Warm and humid air fed a line of storms that moved east overnight and weakened towards dawn. ", 6),
}

func (t *town) remarks() string {
	var sentences []string
	for range 1 + t.skewed(3) {
		s := t.site()
		sentences = append(sentences, strings.Join([]string{
			t.of("A tree|Several trees|Large limbs|A crossarm|Two poles|A transformer|The service drop|A barn roof|Guy wires|An old oak|A road sign|" +
				"Sheet metal|The neutral|Three spans|A cutout|An insulator|A trailer|Fencing|A streetlight head|The riser"),
			t.of("came down|fell|was found broken|snapped|was blown over|burned through|was leaning|pulled loose|split|shifted|was torn away|sagged"),
			t.of("across the line|on the road|onto a house|into the ditch|against the primary|over a driveway|beside the creek|on a parked truck|" +
				"behind the school|through the hedge|under the bridge"),
			t.of("near|on|along|at the corner of|just north of|south of|a mile past|opposite"),
			t.of(s.street + " Road|" + s.street + "|Highway " + fmt.Sprint(s.number) + "|" + t.districts[s.district]),
		}, " ")+t.of(".|.|, and was made safe.|, so the crew isolated it.|; a bucket truck is needed.|, cutting supply to "+fmt.Sprint(2+t.skewed(300))+
			" customers.|, but access was too wet.|; the owner has been told.|, and traffic was diverted."))
	}
	return strings.Join(sentences, " ")
}
