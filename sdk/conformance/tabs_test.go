package conformance

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var tabsSeed = flag.Uint64("seed", 1, "the `number` that chooses what the tabs do")

// TestTabsShareOneUser has tabs open, freeze, thaw and die while users change. Each edit must be that of whoever signed in last,
// and a tab that has slept through the change must refuse it.
func TestTabsShareOneUser(t *testing.T) {
	if !slices.Contains(bindings(t), "browser") {
		t.Skip("it needs -bindings browser")
	}
	t.Parallel()
	p := newPlay(t, driverOf("browser"))
	p.serveWeb()
	const closed, open, frozen = 0, 1, 2
	var tabs [3]int
	var given [len(tabs)]string // each tab's user
	random, user := rand.New(rand.NewPCG(*tabsSeed, 0)), ""
	for turn := range 30 {
		tab := random.IntN(len(tabs))
		do := func(name string, step object) {
			step["app"], step["tab"], step["do"] = "ana", tab, name
			t.Logf("%d: tab %d: %s %v", turn, tab, name, step["event"])
			if answer := p.perform(step); !expected(step, answer) {
				t.Fatalf("seed %d: while %s is signed in, that gave %v", *tabsSeed, user, answer)
			}
		}
		nextUser := func() object {
			user = fmt.Sprint("user-", turn)
			return object{"token": p.token("ana", "--user", user)}
		}
		switch choice := random.IntN(5); {
		case tabs[tab] == closed && slices.Contains(tabs[:], open):
			do("open", object{"config": object{"token": nil, "user": user}})
			tabs[tab], given[tab] = open, user
		case tabs[tab] == closed:
			do("open", object{"config": nextUser()})
			tabs[tab], given[tab] = open, user
		case tabs[tab] == frozen:
			do("tell", object{"event": "resume"})
			tabs[tab] = open
		case choice == 0:
			do("closeTab", object{})
			tabs[tab] = closed
		case choice <= 2:
			do("tell", object{"event": "freeze"})
			tabs[tab] = frozen
		default:
			last := user
			do("setToken", nextUser())
			for other := range tabs {
				if other == tab || tabs[other] == open && given[other] == last {
					given[other] = user
				}
			}
		}
		edits := []any{object{"op": "put", "ref": fmt.Sprint("north/order/", turn), "fields": object{}}}
		if tabs[tab] == open && given[tab] != user {
			do("apply", object{"edits": edits, "fails": "in_use"})
		} else if tabs[tab] == open {
			do("apply", object{"edits": edits})
			do("unsaved", object{"want": object{"$last": object{"author": user}}})
		}
	}
}

// TestNoTabEditsAsAnothersUser gives each new tab a user of its own, in any of the ways that an app can, and a refreshToken that stays with that user.
// However they freeze, thaw and die, an edit that returns is its own tab's user's, one that fails has no effect, and the last to sign in is not refused.
func TestNoTabEditsAsAnothersUser(t *testing.T) {
	if !slices.Contains(bindings(t), "browser") {
		t.Skip("it needs -bindings browser")
	}
	t.Parallel()
	p := newPlay(t, driverOf("browser"))
	p.serveWeb()
	var tabs [3]struct {
		user   string // "" while it is closed
		frozen bool
	}
	random, latest := rand.New(rand.NewPCG(*tabsSeed, 1)), ""
	for turn := range 40 {
		number := random.IntN(len(tabs))
		tab := &tabs[number]
		do := func(name string, step object, mayFail bool) bool {
			step["app"], step["tab"], step["do"] = "ana", number, name
			answer := p.perform(step)
			t.Logf("%d: tab %d of %s: %s %v gave %v", turn, number, tab.user, name, step["event"], answer["error"])
			if refused := answer["error"] == "in_use" || answer["error"] == "no_token"; !expected(step, answer) && (!mayFail || !refused) {
				t.Fatalf("seed %d: while %s is signed in, that gave %v", *tabsSeed, latest, answer)
			}
			return answer["error"] == nil
		}
		opened := tab.user == ""
		switch choice := random.IntN(4); {
		case opened:
			kind := random.IntN(4)
			tab.user = fmt.Sprint("user-", turn, "-of-kind-", kind)
			token := p.token("ana", "--user", tab.user)
			config := []object{{"token": token}, {"token": nil, "user": tab.user}, {"token": nil}, {"token": nil}}[kind]
			config["refresh"] = token
			if !do("open", object{"config": config}, true) {
				tab.user = ""
			}
		case tab.frozen || choice < 2:
			tab.frozen = !tab.frozen
			do("tell", object{"event": map[bool]string{true: "freeze", false: "resume"}[tab.frozen]}, false)
		case choice == 2:
			do("closeTab", object{}, false)
			tab.user = ""
		}
		if tab.user == "" || tab.frozen {
			continue
		}
		if opened || random.IntN(2) == 0 {
			do("sync", object{}, tab.user != latest)
		}
		if do("apply", object{"edits": []any{object{"op": "put", "ref": fmt.Sprint("north/order/", turn), "fields": object{}}}}, tab.user != latest) {
			if !opened && tab.user != latest {
				t.Fatalf("seed %d: %s has replaced %s", *tabsSeed, tab.user, latest)
			}
			latest = tab.user
			do("sync", object{}, false)
			feed := strings.Split(p.operator(nil, "office", "feed", "--json"), "\n")
			feed = slices.DeleteFunc(feed, func(change string) bool { return !strings.Contains(change, fmt.Sprintf(`"id":"%d"`, turn)) })
			if len(feed) != 1 || !strings.Contains(feed[0], `"author":"`+latest+`"`) {
				t.Fatalf("seed %d: the edit of %s was saved as %s", *tabsSeed, latest, feed)
			}
		}
		do("status", object{"want": object{"unsaved": json.Number("0"), "problems": json.Number("0")}}, false)
	}
}
