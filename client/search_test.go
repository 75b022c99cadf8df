package client_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/mmcloughlin/geohash"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func (a *app) search(s client.Search) (ids []string) {
	a.t.Helper()
	found, err := a.Search(a.t.Context(), s)
	must(a.t, err)
	for _, f := range found {
		ids = append(ids, f.ID)
	}
	return ids
}

func (a *app) wantFound(s client.Search, want ...string) {
	a.t.Helper()
	if got := a.search(s); !slices.Equal(got, want) {
		a.t.Errorf("%s finds %v, want %v", jsonOf(a.t, s), got, want)
	}
}

// metres goes by the chord, so that it shares nothing with the library.
func metres(c client.Circle, latitude, longitude float64) float64 {
	vector := func(latitude, longitude float64) (x, y, z float64) {
		z, across := math.Sincos(latitude * math.Pi / 180)
		y, x = math.Sincos(longitude * math.Pi / 180)
		return x * across, y * across, z
	}
	x, y, z := vector(c.Latitude, c.Longitude)
	u, v, w := vector(latitude, longitude)
	return 2 * 6_371_008.8 * math.Asin(math.Hypot(x-u, math.Hypot(y-v, z-w))/2)
}

// awkwardPoint is near a place where geohashes jump: the equator, the meridians 0 and 180, or a pole.
func awkwardPoint(random *rand.Rand) (latitude, longitude float64) {
	spread := math.Pow(10, -3+3*random.Float64())
	at := [][2]float64{{0, 0}, {-17, 180}, {90 - spread, 360 * random.Float64()}, {42.36, -71.06}}[random.IntN(4)]
	return at[0] + spread*(random.Float64()-0.5), math.Remainder(at[1]+spread*(random.Float64()-0.5), 360)
}

func awkwardCircle(random *rand.Rand) client.Circle {
	latitude, longitude := awkwardPoint(random)
	return client.Circle{Latitude: latitude, Longitude: longitude, Radius: math.Pow(10, 1+6.5*random.Float64())}
}

func TestSearchFindsWhatAScanFinds(t *testing.T) {
	t.Parallel()
	site, random := devicetest.NewSite(t, 1), rand.New(rand.NewPCG(1, 2))
	ana := newApp(t, configFor(site, "ana"), client.Need{Region: "north", Type: "order", Under: "p0"}, south)
	ben := newApp(t, configFor(site, "ben"), north, south)
	must(t, errors.Join(ana.IndexText("order", "note"), ana.IndexLocation("order", "lat", "lon")))
	word := func() string { return []string{"pole", "poles", "fuse", "fused", "leans", "tree"}[random.IntN(6)] }
	total := 0
	for round := range 24 {
		for _, a := range []*app{ben, ana} {
			for range 15 {
				ref := order([]string{"north", "south"}[random.IntN(2)], random.IntN(100))
				lat, lon := awkwardPoint(random)
				edit := client.Put(ref, client.Fields{"note": word() + " " + word(), "lat": lat, "lon": lon}).At(fmt.Sprint("p", random.IntN(2)))
				if a.sees(ref) != "none" {
					edit = []client.Edit{edit, client.Patch(ref, client.Fields{"note": word()}), client.Delete(ref), client.Move(ref, "south")}[random.IntN(4)]
				}
				if err := a.Apply(edit); client.Code(err) == "" { // a move may be refused
					must(t, err)
				}
			}
			if a == ben || round%3 == 0 {
				a.sync()
			}
		}
		for kinds := 1; kinds < 32; kinds++ {
			s := randomSearch(random, kinds, word()+" "+word()[:2])
			got, want := ana.search(s), ana.scan(s)
			if s.Near == nil {
				slices.Sort(got)
			}
			total += len(want)
			if !slices.Equal(got, want) {
				t.Fatalf("round %d: %s finds %v, want %v", round, jsonOf(t, s), got, want)
			}
		}
	}
	if total < 1000 {
		t.Errorf("the searches found only %d records", total)
	}
}

// randomSearch has the conditions whose bits are set.
func randomSearch(random *rand.Rand, bits int, text string) (s client.Search) {
	if bits&1 != 0 || bits&7 == 0 {
		s.Text = text
	}
	if a, b := awkwardCircle(random), awkwardCircle(random); bits&2 != 0 {
		s.Box = &client.Box{South: min(a.Latitude, b.Latitude), North: max(a.Latitude, b.Latitude), West: a.Longitude, East: b.Longitude}
	}
	if bits&4 != 0 {
		s.Near, s.Limit = new(awkwardCircle(random)), random.IntN(3)*10
	}
	if bits&8 != 0 {
		s.Region = "south"
	}
	if bits&16 != 0 {
		s.Where, s.Args = "place = ? OR place = ? -- one of two", []any{"p0", 7}
	}
	return s
}

// scan answers a randomSearch without an index.
func (a *app) scan(s client.Search) (ids []string) {
	var found []client.Found
	for r, err := range a.Select(a.t.Context(), cmp.Or(s.Where, "1"), s.Args...) {
		var o struct {
			Note     string
			Lat, Lon float64
		}
		must(a.t, errors.Join(err, r.Fields.Decode(&o)))
		f, meets := client.Found{Record: r}, r.Region == cmp.Or(s.Region, r.Region)
		for word := range strings.FieldsSeq(s.Text) {
			meets = meets && strings.Contains(" "+o.Note, " "+word)
		}
		if b := s.Box; b != nil {
			meets = meets && b.South <= o.Lat && o.Lat <= b.North && math.Mod(o.Lon-b.West+360, 360) <= math.Mod(b.East-b.West+360, 360)
		}
		if s.Near != nil {
			f.Distance = metres(*s.Near, o.Lat, o.Lon)
			meets = meets && f.Distance <= s.Near.Radius
		}
		if meets {
			found = append(found, f)
		}
	}
	slices.SortFunc(found, func(a, b client.Found) int {
		return cmp.Or(cmp.Compare(a.Distance, b.Distance), cmp.Compare(a.ID, b.ID))
	})
	for _, f := range found[:min(cmp.Or(s.Limit, len(found)), len(found))] {
		ids = append(ids, f.ID)
	}
	return ids
}

func TestSearchRanksAcrossTypes(t *testing.T) {
	t.Parallel()
	asset := client.Ref{Region: "north", Type: "asset", ID: "cable"}
	a := newApp(t, client.Config{User: "ana"}).apply(
		client.Put(order("north", "long"), client.Fields{"note": "a fuse, among a good many other words", "lat": "48,8566", "lon": 2.3522}),
		client.Put(order("north", "start"), client.Fields{"note": "fused", "lat": 91, "lon": 0}),
		client.Put(order("north", "twice"), client.Fields{"note": "Fuse", "log": []string{"fuse"}, "lat": nil, "lon": 0}),
		client.Put(asset, client.Fields{"name": "fuse", "geometry": json.RawMessage(`{"type":"LineString","coordinates":[[-0.2,51.5],[0,51.5]]}`)}))
	must(t, errors.Join(a.IndexText("order", "note", "log"), a.IndexText("asset", "name"), a.IndexLocation("order", "lat", "lon"), a.IndexLocation("asset", "geometry")))
	a.wantFound(client.Search{Text: "fuse"}, "twice", "cable", "long", "start")
	a.wantFound(client.Search{Text: "fuse", Type: "order", Limit: 2}, "twice", "long")
	a.wantFound(client.Search{Text: `"many good"`})
	a.wantFound(client.Search{Text: " - "})
	found, err := a.Search(t.Context(), client.Search{Near: &client.Circle{Latitude: 51.5, Longitude: -0.1, Radius: math.Inf(1)}})
	if err != nil || len(found) != 2 || found[0].Ref != asset || found[0].State != client.Pending || math.Round(found[1].Distance/1000) != 342 {
		t.Errorf("from London: %+v, %v", found, err)
	}
	must(t, errors.Join(a.IndexText("order", "log"), a.IndexText("asset")))
	a.as(client.Config{}).wantFound(client.Search{Text: "fuse"}, "twice")
}

func TestSenselessSearchesAreRefused(t *testing.T) {
	t.Parallel()
	a := newApp(t, client.Config{User: "ana"}).apply(client.Put(seventeen, client.Fields{"note": "fuse"}))
	must(t, a.IndexText("order", "note"))
	for want, s := range map[string]client.Search{
		`the text of type "asset"`: {Text: "a", Type: "asset"},
		"the location of a type":   {Text: "a", Box: &client.Box{}},
		"north of its north":       {Box: &client.Box{South: 1}},
		"not NaN and 0":            {Near: &client.Circle{Latitude: math.NaN()}},
		"0 metres or more":         {Near: &client.Circle{Radius: -1}},
		"cannot be -1":             {Text: "a", Limit: -1},
		"the limit is 1024":        {Text: strings.Repeat("a ", 600)},
		"1 parameters":             {Text: "a", Where: "id = ?"},
		"prohibited":               {Text: "a", Where: "id IN (SELECT id FROM stored)"},
	} {
		if _, err := a.Search(t.Context(), s); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%v, want %s", err, want)
		}
		if _, err := a.Query(t.Context(), "SELECT term FROM search_terms"); err == nil {
			t.Fatal("a query reads beneath the view")
		}
		a.wantFound(client.Search{Text: "fuse"}, "17")
	}
	_, around := client.NeedsAround("north", "order", client.Circle{}, 0)
	for i, err := range []error{around, a.Index(), a.Index(""), a.IndexText("", "a"), a.IndexLocation("order", "a", "b", "c")} {
		if !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%d: %v", i, err)
		}
	}
}

func TestNeedsAroundCoverTheCircleAndLittleMore(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		circle, characters := awkwardCircle(random), 1+random.IntN(12)
		needs, err := client.NeedsAround("north", "order", circle, characters)
		must(t, err)
		for range 1000 {
			latitude, longitude := awkwardPoint(random)
			place, away := geohash.EncodeWithPrecision(latitude, longitude, uint(characters+random.IntN(13-characters))), metres(circle, latitude, longitude)
			needed := slices.ContainsFunc(needs, func(n client.Need) bool { return n.From <= place && place <= n.To })
			// Geohashes are slivers near a pole.
			if fine := characters > 9 && circle.Latitude < 60; away <= circle.Radius && !needed || fine && away > 1.5*circle.Radius && needed {
				t.Fatalf("%s is %.0f m from %+v, and needed is %v", place, away, circle, needed)
			}
		}
	}
}

func TestIndexesKeepNothingThatHasLeftTheStore(t *testing.T) {
	t.Parallel()
	site := markedSite(t, 1000)
	site.Write("south", devicetest.Edit(pb.Edit_PUT, "order", "stays", "", "note", `"swordfish 00500"`))
	for name, leave := range map[string]func(*app) *app{
		"no longer needed": func(a *app) *app { must(t, a.SetNeeds(south)); return a.sync() },
		"another user": func(a *app) *app {
			a = a.as(configFor(site, "ben", "south/*"))
			if err := a.Sync(t.Context()); client.Code(err) != "forbidden" {
				t.Error(err)
			}
			return a
		},
	} {
		a := newApp(t, configFor(site, "ana"), north, south).sync()
		must(t, errors.Join(a.IndexText("order", "note"), a.Index("note", "other")))
		a.wantFound(client.Search{Text: "marker-00500"}, "500")
		a = leave(a)
		a.wantFound(client.Search{Text: "00500"}, "stays")
		if a.filesHold("marker") {
			t.Errorf("%s: the files still hold a word", name)
		}
	}
}

func TestAnErasedStoreCanStillBeSearched(t *testing.T) {
	t.Parallel()
	site := markedSite(t, 2)
	a := newApp(t, configFor(site, "ana"), north).sync()
	must(t, errors.Join(a.IndexText("order", "note"), site.Admin().Call(site.Ctx, http.MethodPost, "/admin/v1/devices/erase", []string{"ana"}, nil)))
	if err := a.Sync(t.Context()); !errors.Is(err, client.ErrErased) || a.filesHold("marker") {
		t.Errorf("the files may still hold a word: %v", err)
	}
	a.wantFound(client.Search{Text: "marker"})
}

func TestIndexesOutlastEncryptionAndRepair(t *testing.T) {
	t.Parallel()
	site := markedSite(t, 1000)
	config := configFor(site, "ana")
	a := newApp(t, config, north)
	must(t, errors.Join(a.IndexText("order", "note", "gatecode"), a.sync().Index("note", "gatecode")))
	a.damage("marker-00500", func(page []byte) { clear(page) })
	a = reopen(t, a.path, config).sync()
	a.wantFound(client.Search{Text: "00500"}, "500")
	// A copy of the file closes the gap in the rowids.
	a.apply(client.Delete(order("north", 0))).sync().apply(client.Patch(seventeen, client.Fields{"gatecode": "swordfish"}))
	config.Key = bytes.Repeat([]byte{7}, 32)
	a = a.as(config)
	a.wantFound(client.Search{Text: "0099 marker-00998"}, "998")
	a.wantFound(client.Search{Text: "sword"}, "17")
	must(t, a.Index("gatecode", "note"))
	for _, secret := range []string{"marker", "swordfish", "gatecode", fmt.Sprintf("%x", "gatecode")} {
		if a.filesHold(secret) {
			t.Errorf("the files show %q", secret)
		}
	}
}
