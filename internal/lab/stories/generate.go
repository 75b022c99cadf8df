package stories

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// Ingredients are all that a story can have besides patches, adds, appends and syncs.
var Ingredients = []string{
	"put", "delete", "overwriting", "place", "move", // the tablet's edits
	"multi", "condition", "refused", // calls of several edits, with a condition, and that a rule refuses
	"withdraw", "retry",
	"rival", "policy", // the office's edits, and a field where the server wins
	"office-move", "office-delete", "namesake", // namesake: edits of records that are not shown, and one id in several regions
	"needs", "groups",
	"cut", "meanwhile", // syncs that are cut, and steps while a sync is held
	"users", "reopen", "kill", "clone", "restore",
	"large", "trim",
	"forms", "unnamed", "quiet", // see slowApp
}

// staples are what any story can have. Their weights vary too, so that some stories are all adds, and some nearly all offline.
var staples = []string{"patch", "add", "append", "sync"}

// plans are the backups and restores that stories with restores have. One number is one backup.
var plans = [][]string{
	{"backup 1", "restore 1"},
	{"backup 1", "backup 2", "restore 1", "restore 2"},
	{"backup 1", "restore 1", "restore 1"},
	{"backup 1", "backup 2", "restore 2", "restore 1"},
	{"backup 1", "restore 1", "backup 2", "restore 1", "restore 2"},
}

// seedsPerPlan is how many seeds in a row have the same plan, and so can share a cluster.
const seedsPerPlan = 100

type generator struct {
	*rand.Rand
	weights map[string]int // of the ingredients that this story has
	story   Story
	values  int
	user    int
	focus   int // how many of ten edits are of x
}

// Generate returns a seed's story. Each story has only some of the allowed ingredients, which finds more than having them all thinly.
func Generate(seed uint64, allowed []string) Story {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), weights: map[string]int{"": 2}}
	share := 30 + g.IntN(60)
	for _, name := range Ingredients[:slices.Index(Ingredients, "forms")] {
		if weight, has := 1+g.IntN(3), g.IntN(100) < share; has && slices.Contains(allowed, name) {
			g.weights[name] = weight
		}
	}
	for _, name := range staples {
		g.weights[name] = pick(g, 0, 1, 2, 2, 4)
	}
	g.weights["sync"]++
	if !g.has("patch") && !g.has("append") && !g.has("put") {
		g.weights["add"]++
	}
	g.focus = pick(g, 5, 7, 9)
	var plan []string
	switch turn := int(seed / seedsPerPlan); {
	case turn%3 == 2 && slices.Contains(allowed, "restore"):
		plan = plans[turn/3%len(plans)]
	case turn%6 == 1 && slices.Contains(allowed, "trim"):
		plan = []string{"trim", "trim"}
	}
	if g.has("groups") {
		g.add("split A")
	}
	length := 8 + g.IntN(20)
	for _, act := range append(slices.Clone(plan), "") {
		for end := len(g.story) + 1 + g.IntN(2*length/(len(plan)+1)); len(g.story) < min(end, 36); {
			g.step()
		}
		if act != "" && act != "trim" && g.IntN(3) > 0 {
			g.sync() // so that there is something to lose
		}
		g.add(act)
		if strings.HasPrefix(act, "restore") && g.IntN(2) == 0 {
			g.choose(g.others()...) // so that some of it fails as it is offered again
			g.sync()
		}
	}
	g.slowApp(allowed)
	return g.story
}

// slowApp has some of a story's edits made from forms that were opened earlier, and some not name their record.
// It comes last, so that a seed without its ingredients is the story that the journal knows.
func (g *generator) slowApp(allowed []string) {
	has := func(name string, percent int) bool { return g.IntN(100) < percent && slices.Contains(allowed, name) }
	forms, unnamed, quiet := has("forms", 60), has("unnamed", 50), has("quiet", 15)
	ofTen := pick(g, 3, 7, 10)
	story := g.story
	g.story = nil
	if quiet && unnamed {
		g.add("quiet")
	}
	for _, s := range story {
		for i := 0; s.verb == "apply" && i < len(s.orders); i++ {
			s.orders[i].unnamed = unnamed && g.IntN(10) < ofTen
			if forms && i == 0 && g.IntN(3) == 0 {
				s.orders[i].fromForm = true
				g.openForm(s.orders[i].id, quiet && unnamed)
			}
		}
		g.story = append(g.story, s)
	}
}

// openForm opens a form up to a few steps ago, and often has a rival's edit downloaded behind it.
func (g *generator) openForm(i id, quiet bool) {
	at := max(0, len(g.story)-g.IntN(7))
	g.story = slices.Insert(g.story, at, step{verb: "open", words: []string{i.String(), pick(g, reads...)}})
	if g.IntN(3) == 0 {
		g.add("office " + g.rivalEdit() + "\nsync")
	}
	if quiet && g.IntN(3) == 0 {
		g.add("list")
	}
}

func pick[T any](g *generator, among ...T) T { return among[g.IntN(len(among))] }

func (g *generator) has(ingredient string) bool { return g.weights[ingredient] > 0 }

// with is true once in so many times, if the story has the ingredient.
func (g *generator) with(ingredient string, times int) bool {
	return g.has(ingredient) && g.IntN(2*times) < g.weights[ingredient]
}

func (g *generator) add(script string) {
	steps, err := Parse(script)
	if err != nil {
		panic(err)
	}
	g.story = append(g.story, steps...)
}

// option is something that a story with an ingredient can do, and how often.
type option struct {
	ingredient string
	weight     int
	do         func()
}

func (g *generator) choose(options ...option) {
	total := 0
	for _, o := range options {
		total += o.weight * g.weights[o.ingredient]
	}
	roll := g.IntN(total)
	for _, o := range options {
		roll -= o.weight * g.weights[o.ingredient]
		if roll < 0 {
			o.do()
			return
		}
	}
}

func (g *generator) step() {
	g.choose(append(g.offline(),
		option{"sync", 2, g.sync},
		option{"cut", 7, g.cut},
		option{"meanwhile", 4, g.meanwhile},
		option{"users", 3, g.changeUser},
		option{"reopen", 1, func() { g.add("reopen") }},
		option{"kill", 1, func() {
			if g.with("cut", 2) {
				g.hold()
			}
			g.add("kill")
		}},
		option{"clone", 3, func() {
			if slices.ContainsFunc(g.story, func(s step) bool { return s.verb == "clone" }) {
				g.add("swap")
			} else {
				g.add("clone")
			}
		}},
	)...)
}

// offline returns what can be done while a sync is held.
func (g *generator) offline() []option { return append(g.others(), option{"", 19, g.call}) }

// others is offline with few calls.
func (g *generator) others() []option {
	office := func(edit func() string) func() { return func() { g.add("office " + edit()) } }
	return []option{
		{"", 1, g.call},
		{"rival", 4, office(g.rivalEdit)},
		{"office-move", 5, office(func() string { return "move " + g.id() + " " + g.region() })},
		{"office-delete", 1, office(func() string { return "delete " + g.id() })},
		{"office-delete", 1, office(func() string { return "create " + g.target() + " a=" + g.value("o") })},
		{"needs", 3, g.needs},
		{"groups", 1, func() { g.add(pick(g, "split "+g.region(), "merge A "+g.place())) }},
		{"withdraw", 1, func() { g.add("withdraw " + pick(g, "1", "2", "3")) }},
		{"retry", 3, func() { g.add(pick(g, "retry 1", "retry 1", "retry 2", "dismiss 1")) }},
	}
}

// sync is often followed by what a user does about its problems, or by the end of the shift.
func (g *generator) sync() {
	g.add("sync")
	if g.with("retry", 2) {
		g.add("retry 1")
	}
	if g.with("users", 4) {
		g.changeUser()
	}
}

func (g *generator) changeUser() {
	g.user = 1 - g.user
	g.add("user " + users[g.user])
}

func (g *generator) cut() {
	g.hold()
	g.add(pick(g, "cut", "cut", "cut", "drop\nsync"))
	if g.with("users", 3) {
		g.changeUser()
	}
}

func (g *generator) hold() {
	g.add(fmt.Sprintf("sync until %s %d", pick(g, request, upload, reply, reply, receipt, receipt, group, group, whole), pick(g, 1, 1, 1, 1, 2, 2, 3)))
}

func (g *generator) meanwhile() {
	for range 1 + g.IntN(2) {
		g.hold()
		for range 1 + g.IntN(2) {
			g.choose(g.offline()...)
		}
	}
	if g.with("cut", 2) {
		g.add(pick(g, "cut", "cut", "drop\nsync"))
	} else {
		g.add("sync")
	}
}

func (g *generator) needs() {
	line := "needs"
	for _, r := range g.Perm(regions) {
		if kind := g.IntN(6); kind > 1 {
			line += " " + region(r).String()
		} else if kind == 1 {
			line += " " + region(r).String() + ":" + pick(g, "p", "p", "q", "pq", "qr")
		}
	}
	g.add(line)
}

func (g *generator) call() {
	edits := []string{g.edit(true)}
	for !strings.HasPrefix(edits[0], "move") && len(edits) < 3 && g.with("multi", 2+len(edits)*len(edits)/2) {
		focus := g.focus
		g.focus = 3 // a call of two records fails when they part
		edits = append(edits, g.edit(false))
		g.focus = focus
	}
	if !strings.HasPrefix(edits[0], "move") && g.with("refused", 5) {
		edits = append(edits, pick(g, "create z bad=1", "create z bad=1", "patch "+g.id()+" bad=1"))
	}
	g.add(strings.Join(edits, "; "))
}

func (g *generator) edit(first bool) (line string) {
	is := func(edit func() string) func() { return func() { line = edit() } }
	options := []option{
		{"patch", 3, is(func() string { return "patch " + g.id() + g.changes("v") })},
		{"add", 2, is(func() string { return "add " + g.id() + " n=" + g.amount() })},
		{"append", 2, is(func() string { return "append " + g.id() + " log=" + g.value("v") })},
		{"put", 6, is(func() string { return "put " + g.id() + g.changes("v") + " -bad" + g.overwriting() })},
		{"delete", 1, is(func() string { return "delete " + g.target() + g.overwriting() })},
		{"delete", 2, is(func() string {
			line := "create " + g.target() + " a=" + g.value("v")
			if g.with("condition", 3) {
				return line + " if:new"
			}
			return line + g.overwriting()
		})},
	}
	if first {
		options = append(options, option{"move", 3, is(func() string { return "move " + g.id() + " " + g.region() })})
	}
	g.choose(options...)
	if !strings.HasPrefix(line, "delete") && g.with("place", 4) {
		line += " @" + g.place()
	}
	if !strings.HasPrefix(line, "create") && g.with("condition", 5) {
		line += " if:" + pick(g, "a", "a", "b")
	}
	return line
}

func (g *generator) rivalEdit() (line string) {
	line = pick(g, "patch "+g.id()+g.changes("o"), "patch "+g.id()+g.changes("o"), "add "+g.id()+" n="+g.amount(), "append "+g.id()+" log="+g.value("o"))
	if g.with("place", 3) {
		line += " @" + g.place()
	}
	return line
}

// changes sets or removes one or two fields. Some values are the first ones, so that an edit can undo another.
func (g *generator) changes(prefix string) (words string) {
	for range pick(g, 1, 1, 1, 2) {
		field := pick(g, "a", "a", "b")
		if g.with("policy", 3) {
			field = "s"
		}
		switch roll := g.IntN(20); {
		case roll < 2:
			words += " -" + field
		case roll < 4:
			words += " -" + pick(g, "n", "log")
		case roll < 5:
			words += " n=" + g.amount()
		case roll < 7:
			words += " " + field + "=0"
		case roll < 8 && g.has("refused") && g.has("move"):
			words += pick(g, " pin=1", " pin=1", " -pin")
		case field == "b" && g.with("large", 3):
			words += " b=" + g.value(large)
		default:
			words += " " + field + "=" + g.value(prefix)
		}
	}
	return words
}

func (g *generator) overwriting() string {
	if g.with("overwriting", 3) {
		return " overwriting"
	}
	return ""
}

func (g *generator) id() string {
	if g.IntN(10) < g.focus {
		return "x"
	}
	return "y"
}

func (g *generator) target() string {
	if g.with("namesake", 2) {
		return g.region() + "/" + g.id()
	}
	return g.id()
}

func (g *generator) region() string { return pick(g, "A", "B", "B", "C") }
func (g *generator) place() string  { return pick(g, "p", "q", "r") }

// value and amount are new each time, so that an edit that is lost or doubled shows.
func (g *generator) value(prefix string) string {
	g.values++
	return prefix + strconv.Itoa(g.values)
}

func (g *generator) amount() string { return g.value("") + "00" }
