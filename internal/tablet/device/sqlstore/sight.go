package sqlstore

import (
	"cmp"
	"crypto/rand"
	"errors"
	"reflect"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/scopes"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

// A store's users share one copy, so that the next can start without a link. Reads leave out what has come under another's token,
// and is not covered by the reader's. That is decided in memory, so it holds on a full disk too.

// Sight is what one user of a shared store may read. A nil one sees everything.
type Sight struct {
	user  device.User
	reads scopes.Set
}

// Covers reports whether the user may read a table.
func (s *Sight) Covers(table record.Table) bool {
	return s == nil || table.Region == record.FleetRegion || s.reads.Covers(table.Region, table.Type)
}

// Shows reports whether the user may read an unsaved or failed edit.
func (s *Sight) Shows(author string, e Edit) bool { return s.Covers(e.table()) || s.Owns(author) }

// Owns reports whether an author's work may be the user's own.
func (s *Sight) Owns(author string) bool {
	return author == "" || author == Undecided || s.user.Is(author)
}

// Sight returns that of the user who reads.
func (s *Store) Sight() *Sight { return s.sight.Load() }

// grant is what a user's last token has let them read. It is kept for when the app has none.
type grant struct {
	User  device.User
	Reads []string
}

// Reading is who reads a store.
type Reading struct {
	User   string // Undecided if nothing says which of its users it is
	Shared bool   // the copy may have others' records
	Known  bool   // the store can tell which of them the user may read
}

// readerSetting has whoever read or signed in last.
const readerSetting = "reader"

// ReadAs says who reads from now on, and which token the app gave last. Without either it is the store's user, if it has had only one.
func (s *Store) ReadAs(user, token string) (_ Reading, err error) {
	var reader string
	var shared, known bool
	news := map[string]any{}
	err = s.read(func(t *tx) {
		var last string
		t.setting(readerSetting, &last)
		holder := device.UserOf(token)
		reader = cmp.Or(user, holder.ID, last, t.user)
		if user == "" && holder.ID == "" && t.hasHadOtherUser(reader) {
			reader, shared = Undecided, true
			t.setSight(ownSight(device.User{ID: reader, Subject: reader}))
			return
		}
		if reader != last {
			news[readerSetting] = reader
		}
		granted := t.grantOf(reader)
		var cluster device.Cluster
		t.setting("cluster", &cluster)
		if reads, told, refused := cluster.Reads(token); told {
			fresh := &grant{holder, reads}
			for _, name := range []string{holder.ID, holder.Subject} {
				if !refused && !reflect.DeepEqual(fresh, t.grantOf(name)) {
					news[grantSetting+name] = fresh
				}
			}
			if holder.Is(reader) && (!refused || granted == nil) {
				granted = fresh
			}
		}
		t.setting("shared", &shared)
		names, idOf := device.User{ID: reader, Subject: reader}, t.lastingIDs()
		if holder.Is(reader) {
			names = holder
		}
		shared, known = shared || t.user != "" && !names.Is(t.user) && idOf(reader) != idOf(t.user), granted != nil
		var sight *Sight
		if shared && known {
			sight = &Sight{granted.User, granted.scopes()}
		} else if shared {
			sight = ownSight(names)
		}
		t.setSight(sight)
	})
	if err == nil && len(news) > 0 {
		_ = s.write(lazy, func(t *tx) { // reads go on without it
			for name, value := range news {
				t.saveSetting(name, value)
			}
		})
	}
	return Reading{reader, shared, known}, err
}

const grantSetting = "grant of "

func (g *grant) scopes() scopes.Set {
	reads, _ := scopes.Parse(g.Reads) // a token that the server refuses reads nothing
	return reads
}

// ownSight is for a user whose scopes are unknown, who reads only their own work.
func ownSight(user device.User) *Sight { return &Sight{user: user} }

// hasHadOtherUser reports whether anyone but this user has edited, synced or given a token.
func (t *tx) hasHadOtherUser(user string) (other bool) {
	t.setting("shared", &other)
	idOf := t.lastingIDs()
	other = other || t.user != "" && idOf(user) != idOf(t.user)
	id := cmp.Or(t.grantOf(user), &grant{User: device.User{ID: idOf(user)}}).User.ID
	for r := range t.rows("SELECT value FROM settings WHERE name GLOB ?", grantSetting+"*") {
		var known grant
		r.json(0, &known)
		other = other || known.User.ID != id
	}
	return other
}

func (t *tx) grantOf(user string) (g *grant) {
	t.setting(grantSetting+user, &g)
	return g
}

const shownTables = "SELECT region, type FROM needed UNION SELECT region, type FROM unsynced"

func (t *tx) setSight(next *Sight) {
	before := t.Sight()
	if reflect.DeepEqual(before, next) {
		return
	}
	for r := range t.rows(shownTables) {
		if table := r.table(0); !before.Covers(table) || !next.Covers(table) {
			t.touch(table)
		}
	}
	t.committed = func() { t.sight.Store(next) }
}

// ownWork is true of a row r of the view that has nothing but the work of the user with these two names. They may write a table without reading it.
func ownWork(id, subject string) string {
	const ofRow = "x.region = r.region AND x.type = r.type AND x.id = r.id"
	others := " NOT IN ('', " + sqlite3.Quote(Undecided) + ", " + id + ", " + subject + ")"
	// A request's author is that of its call until it is sealed.
	return `r.state = 'pending' AND NOT EXISTS (SELECT 1 FROM stored x WHERE ` + ofRow + ` AND x.layer <= 0)
		AND NOT EXISTS (SELECT 1 FROM edits x WHERE ` + ofRow + ` AND NOT x.settled AND x.author` + others + `)
		AND NOT EXISTS (SELECT 1 FROM requested x CROSS JOIN requests q ON q.number = x.request WHERE ` + ofRow + ` AND x.shown
			AND coalesce(q.author, (SELECT author FROM edits WHERE number = q.call))` + others + `)`
}

// outOfSight reports whether a record is kept from the user who reads.
func (t *tx) outOfSight(name device.RecordName) bool {
	s := t.Sight()
	return !s.Covers(name.Table) &&
		t.number("SELECT 1 FROM records r WHERE region = ?1 AND type = ?2 AND id = ?3 AND "+ownWork("?4", "?5"), name, s.user.ID, s.user.Subject) == 0
}

func (r *reader) addSightFunctions() error {
	return errors.Join(
		r.conn.CreateFunction("reader_may_read", 2, sqlite3.INNOCUOUS, func(out sqlite3.Context, args ...sqlite3.Value) {
			out.ResultBool(r.sight.Covers(record.Table{Region: args[0].Text(), Type: args[1].Text()}))
		}),
		r.conn.CreateFunction("reader_name", 1, sqlite3.INNOCUOUS, func(out sqlite3.Context, args ...sqlite3.Value) {
			if user := cmp.Or(r.sight, new(Sight)).user; args[0].Bool() {
				out.ResultText(user.Subject)
			} else {
				out.ResultText(user.ID)
			}
		}),
	)
}

// sightView is the only view that reads the file's tables while there is a sight.
// SQLite's authorizer knows a view only by its name, which a WITH clause can take too, so this one's cannot be guessed.
var sightView = "sight_" + rand.Text()

// followSight comes before each query, which keeps that sight to its end. A temporary view takes precedence over the file's.
func (r *reader) followSight() error {
	next := r.store.Sight()
	err := r.forStore(func(t *tx) {
		switch {
		case r.sight == nil && next != nil:
			t.createSightViews()
			r.tables = nil
			for table := range t.rows("SELECT lower(name) FROM main.sqlite_schema WHERE type IN ('table', 'view')") {
				r.tables = append(r.tables, table.ColumnText(0))
			}
		case r.sight != nil && next == nil:
			t.script("DROP VIEW temp.records; DROP VIEW temp." + sightView)
		}
	})
	if err == nil {
		r.sight = next
	}
	r.broken = r.broken || err != nil // it may have only one of the views
	return err
}

func (t *tx) createSightViews() {
	var all string
	for r := range t.rows("SELECT sql FROM main.sqlite_schema WHERE name = 'records'") {
		_, all, _ = strings.Cut(r.ColumnText(0), " AS")
	}
	t.script("CREATE TEMP VIEW " + sightView + " AS SELECT * FROM (" + all + ") r WHERE reader_may_read(region, type) OR " +
		ownWork("reader_name(0)", "reader_name(1)") + "; CREATE TEMP VIEW records AS SELECT * FROM " + sightView)
}

// ShownProblems is Problems without those that are kept from the user who reads.
func (s *Store) ShownProblems() (problems []Problem, err error) {
	err = s.read(func(t *tx) {
		problems, s.listed = t.problems(), max(s.listed, t.number("SELECT max(number) FROM problems"))
	})
	return slices.DeleteFunc(problems, func(p Problem) bool { return !s.Sight().Shows(p.Author, p.Edit) }), err
}

// CountShownProblems returns how many those are.
func (s *Store) CountShownProblems() (count int, err error) {
	err = s.read(func(t *tx) {
		for r := range t.rows("SELECT region, type, author, count(*) FROM problems GROUP BY 1, 2, 3") {
			if sight := t.Sight(); sight.Covers(r.table(0)) || sight.Owns(r.ColumnText(2)) {
				count += r.ColumnInt(3)
			}
		}
	})
	return count, err
}
