package rules

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// recordOf makes a record of a JSON object, or none of "".
func recordOf(t testing.TB, object string) record.Record {
	if object == "" {
		return record.Record{}
	}
	var members map[string]json.RawMessage
	if err := json.Unmarshal([]byte(object), &members); err != nil {
		t.Fatal(err)
	}
	var list []*pb.Field
	for name, value := range members {
		list = append(list, &pb.Field{Name: name, Value: value})
	}
	return record.Record{Key: record.MakeKey("p", "wo-1"), Body: record.MakeBody(list)}
}

func compileAll(t testing.TB, checks ...string) *Set {
	var list []Rule
	for _, check := range checks {
		list = append(list, Rule{Type: "order", Name: "r", Check: check, Message: "no"})
	}
	set, err := Compile(list...)
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func changeOf(t testing.TB, before, after string) Change {
	return Change{recordOf(t, before), recordOf(t, after), "north", "south", &Writer{User: "ann", Device: "t7", Claims: []byte(`{"roles":["crew"],"level":3}`)}}
}

func TestRulesSeeTheChangeAndItsWriter(t *testing.T) {
	const (
		workflow = `old == null || new == null || new.status == old.status || [old.status, new.status] in [["open", "done"]]`
		priced   = `!("price" in changed) || "manager" in claims.roles`
		missing  = "no (rule r could not be checked: it reads a field or a record that is missing)"
		wrong    = "no (rule r could not be checked: a value is not of the kind that it expects)"
	)
	for _, c := range []struct{ check, before, after, want string }{
		{workflow, `{"status":"open"}`, `{"status":"done"}`, ""},
		{workflow, `{"status":"open"}`, `{"status":"\u0064one"}`, ""},
		{workflow, `{"status":"open"}`, `{"status":"banana"}`, "no"},
		{workflow, ``, `{"status":"banana"}`, ""},
		{workflow, `{"status":"open"}`, `{}`, missing},
		{"new != null", `{}`, ``, "no"},
		{"new.n > 0", `{}`, ``, missing},
		{"new.n > 0", ``, `{"n":"secret"}`, wrong},
		{"new.n", ``, `{"n":1}`, wrong},
		{priced, `{"price":10,"a":1}`, `{"price":10.0,"a":2}`, ""},
		{priced, `{"price":10}`, `{"price":1}`, "no"},
		{priced, `{"price":10}`, `{}`, "no"},
		{`changed.all(f, f in ["a", "b", "pad"]) && changed[0] == "a" && size(changed + ["c"]) > 2`, `{"a":1,"c":1}`, `{"b":1,"c":1.0}`, ""},
		{"has(new.crew) && new.crew != null", ``, `{"crew":null}`, "no"},
		{`new.?crew.orValue("") != "" && !has(new.x) && "crew" in new`, ``, `{"crew":"7"}`, ""},
		{"new.n == 9007199254740993 && new.x > 1 && new.x < 2.0 && new.ok", ``, `{"n":9007199254740993,"x":1.5,"ok":true}`, ""},
		{"new.n == 9007199254740993", ``, `{"n":9007199254740992}`, "no"},
		{"new.n == old.n", `{"n":89014103211118510720}`, `{"n":89014103211118510721}`, wrong},
		{"new.n == old.n", `{"n":[{"a":89014103211118510720}]}`, `{"n":[{"a":89014103211118510721}]}`, wrong},
		{"new == old", `{"n":89014103211118510720}`, `{"n":89014103211118510721}`, wrong},
		{"1e20 != new.n", ``, `{"n":100000000000000000000}`, wrong},
		{"!(new.n in [10000000000000000000u])", ``, `{"n":10000000000000000000}`, "no"},
		{`!("n" in changed)`, `{"n":89014103211118510720}`, `{"n":89014103211118510721}`, "no"},
		{`!("n" in changed)`, `{"n":89014103211118510720}`, `{"a":1,"n":89014103211118510720}`, ""},
		{"new.n == old.n", `{"n":[{"a":9223372036854775808}]}`, `{"n":[{"a":9223372036854775809}]}`, "no"},
		{"new.n + 1 > 0", ``, `{"n":89014103211118510720}`, wrong},
		{`new.parts.all(p, p.count > 0) && new.all(name, name != "x") && size(new) == 1`, ``, `{"parts":[{"count":2}]}`, ""},
		{`old == new && new == {"a": [1]} && {"a": [1]} == new`, `{"a":[1]}`, `{"a":[ 1 ]}`, ""},
		{`[user, device, id, place, region, old_region] == ["ann", "t7", "wo-1", "p", "north", "south"] && claims.level >= 3`, ``, `{}`, ""},
		{`new.code.matches("^[A-Z]{2}-[0-9]+$") && new.code.lowerAscii().startsWith("wo")`, ``, `{"code":"WO-12"}`, ""},
	} {
		set := compileAll(t, c.check)
		// Padding takes the change past the size from which costs are counted.
		for _, padding := range []string{"", `"pad":"` + strings.Repeat("x", 40<<10) + `",`} {
			before := c.before
			if len(before) > 2 && !strings.Contains(c.check, "old == new") {
				before = "{" + padding + before[1:]
			}
			if got, _ := set.Check(changeOf(t, before, c.after)); got != c.want {
				t.Errorf("%s, from %s to %s: got %q, want %q", c.check, c.before, c.after, got, c.want)
			}
		}
	}
}

func TestABadRuleIsRefusedWithItsCause(t *testing.T) {
	for want, rule := range map[string]Rule{
		"Syntax error":            {"order", "r", "new.a ==", "m", nil, nil, nil},
		"undeclared reference to": {"order", "r", "status == 1", "m", nil, nil, nil},
		"true or false":           {"order", "r", "1 + 1", "m", nil, nil, nil},
		"invalid matches":         {"order", "r", `new.a.matches("(")`, "m", nil, nil, nil},
		"its message":             {"order", "r", "true", " ", nil, nil, nil},
		"up to 2048":              {"order", "r", strings.Repeat("true && ", 300) + "true", "m", nil, nil, nil},
		"the type is empty":       {"", "r", "true", "m", nil, nil, nil},
	} {
		if _, err := Compile(rule); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q in it", err, want)
		}
	}
}

func TestARuleHasABoundedCost(t *testing.T) {
	list := func(n int) string { return "[" + strings.Repeat("1,", n) + "1]" }
	object := fmt.Sprintf(`{"short":%s,"long":%s,"nested":[%[2]s],"huge":%s,"text":"%s"}`, list(500), list(100_000), list(600_000), strings.Repeat("a", 1<<20))
	for _, check := range []string{
		"new.short.all(a, new.short.all(b, new.short.all(c, a + b + c > 0)))",
		"new.short.all(a, !(2 in new.long))",
		"new.short.all(a, new.nested == old.nested)",
		`new.short.all(a, !new.text.matches("a*a*a*b"))`,
		`new.short.all(a, size(new.text + new.text) > 0)`,
		"new.long.all(a, a > 0)",
		"size(new.huge) > 0",
	} {
		if got, _ := compileAll(t, check).Check(changeOf(t, object, object)); !strings.Contains(got, "too large") {
			t.Errorf("%s: got %q", check, got)
		}
	}
	if got, _ := compileAll(t, `new.short.all(a, a > 0) && size(new.long) > 0 && has(new.text) && "huge" in new`).Check(changeOf(t, object, object)); got != "" {
		t.Errorf("a modest rule got %q", got)
	}
}

// BenchmarkFiveRules checks a small patch of a record of 25 fields.
func BenchmarkFiveRules(b *testing.B) {
	set := compileAll(b,
		`new == null || new.status in ["open", "enroute", "onsite", "done"]`,
		`old == null || new == null || old.status != "done" || new.status == "done"`,
		`new == null || has(new.crew) && new.crew != ""`,
		`!("price" in changed) || "manager" in claims.roles`,
		`new != null || "manager" in claims.roles`,
	)
	var rest string
	for n := range 22 {
		rest += fmt.Sprintf(`"field_%d":"some text %[1]d",`, n)
	}
	change := changeOf(b, "{"+rest+`"status":"open","crew":"7","price":10}`, "{"+rest+`"status":"onsite","crew":"8","price":10}`)
	b.ReportAllocs()
	for b.Loop() {
		if refusal, _ := set.Check(change); refusal != "" {
			b.Fatal(refusal)
		}
	}
}
