package connector

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestARequestOpensNoFileThatItsAuthorKnowsOnlyByItsHash(t *testing.T) {
	// The function also copies the photo to a row that the request does not name.
	s := newSite(t, `CREATE TABLE t (id int PRIMARY KEY, district text, photo jsonb);
INSERT INTO t SELECT n, CASE WHEN n % 10 = 0 THEN 'south' ELSE 'north' END FROM generate_series(0, 19) n;
CREATE FUNCTION apply(text, text, timestamptz, text, edits jsonb) RETURNS void LANGUAGE sql AS
$$ UPDATE t SET photo = (edits->0->'fields'->>'photo')::jsonb WHERE id % 10 = (edits->0->>'id')::int $$`,
		`publish = [{ table = "t", type = "t", region = "district", columns = ["photo"] }]`)
	s.withRequests().init().run()
	row := func(region string, id int) client.Ref {
		return client.Ref{Region: region, Type: "t", ID: fmt.Sprint(id)}
	}
	ana := s.tablet("ana", []string{"north/*", "west/*"}, mayAsk, client.Need{Region: "north", Type: "t"})
	ben := s.tablet("ben", []string{"south/*"}, mayAsk, client.Need{Region: "south", Type: "t"})
	s.held(ana)
	s.held(ben)
	wantOpen := func(ref client.Ref, file client.File) {
		reader := s.tablet("cy", []string{ref.Region + "/*"}, nil)
		defer reader.Close()
		s.awaitFile(reader, ref, file)
	}

	spellings := []string{`{"$file":"%s"}`, `{"\u0024file":"%s"}`, `"{\"\\u0024file\":\n\"%s\"}"`}
	var files []client.File
	for i := range spellings {
		file, err := ben.AddFile("plan", strings.NewReader(fmt.Sprint("plan ", i)))
		must(t, err)
		files = append(files, file)
	}
	must(t, ben.Apply(client.Patch(row("south", 0), client.Fields{"photo": files})))
	must(t, ben.Sync(t.Context()))
	for i, spelling := range spellings {
		must(t, ana.Apply(client.Patch(row("north", 1+i), client.Fields{"photo": json.RawMessage(fmt.Sprintf(spelling, files[i].Hash))})))
	}
	s.problemsOf(ana)
	for _, region := range []string{"north", "west"} {
		s.sql("UPDATE t SET district = CASE WHEN id % 10 = 0 THEN 'east' ELSE '" + region + "' END")
		s.caughtUp()
		for i, file := range files {
			for _, ref := range []client.Ref{row(region, 1+i), row(region, 11+i)} {
				if _, err := ana.Fetch(t.Context(), ref, file); client.Code(err) != "not_uploaded" {
					t.Fatalf("the fetch of %s from %s ends with %v", spellings[i], ref, err)
				}
			}
		}
	}
	wantOpen(row("east", 0), files[0])

	// Once she has shown the bytes, nobody has named the file without a right to it.
	_, err := ana.Attach(row("west", 5), "photo", "plan", strings.NewReader("plan 0"))
	must(t, err)
	must(t, ana.Sync(t.Context()))
	wantOpen(row("west", 11), files[0])
	wantOpen(row("east", 10), files[0])
}

const filesSchema = `CREATE TABLE t (id int PRIMARY KEY, open boolean, photo jsonb, contract jsonb); INSERT INTO t VALUES (1, true);
CREATE FUNCTION apply(text, text, timestamptz, text, edits jsonb) RETURNS void LANGUAGE sql AS
$$ UPDATE t SET (photo, contract) = (SELECT photo, contract FROM jsonb_populate_record(t, edits->0->'fields')) $$`

const filesMapping = `publish = [
  { table = "t", type = "t", where = "open", region = "'staff'", columns = ["photo", "contract"] },
  { table = "t", type = "t", where = "open", region = "'crew'", columns = ["photo"] }]`

// withContract returns the file that an employee has attached in a column which only the staff gets.
func withContract(t *testing.T) (*site, *running, client.File) {
	s := newSite(t, filesSchema, filesMapping)
	r, ref := s.withRequests().init().run(), client.Ref{Region: "staff", Type: "t", ID: "1"}
	ana := s.tablet("ana", []string{"staff/*"}, mayAsk, client.Need{Region: "staff", Type: "t"})
	s.held(ana)
	file, err := ana.Attach(ref, "contract", "contract.pdf", strings.NewReader("the rates"))
	must(t, err)
	must(t, ana.Sync(t.Context()))
	s.problemsOf(ana)
	s.awaitFile(ana, ref, file)
	return s, r, file
}

func TestARequestOpensNoFileFromAColumnThatIsHiddenFromItsAuthor(t *testing.T) {
	s, _, file := withContract(t)
	ben, ref := s.tablet("ben", []string{"crew/*"}, mayAsk, client.Need{Region: "crew", Type: "t"}), client.Ref{Region: "crew", Type: "t", ID: "1"}
	s.held(ben)
	must(t, ben.Apply(client.Patch(ref, client.Fields{"photo": json.RawMessage(fmt.Sprintf(`{"$file":%q}`, file.Hash))})))
	s.problemsOf(ben)
	s.wantTexts("SELECT photo->>'$file' FROM t", file.Hash)
	if _, err := ben.Fetch(t.Context(), ref, file); client.Code(err) != "not_uploaded" {
		t.Error("the fetch ends with ", err)
	}
}

func TestARequestOpensNoFileThatAnExpressionHidesFromItsAuthor(t *testing.T) {
	s := newSite(t, strings.Replace(filesSchema, "SELECT photo, contract", "SELECT t.photo || photo, contract", 1), `publish = [
  { table = "t", type = "t", region = "'staff'", columns = ["photo"] },
  { table = "t", type = "t", region = "'crew'", fields = { photo = "photo - 'hidden'" } }]`)
	s.sql("UPDATE t SET photo = '{}'")
	s.withRequests().init().run()
	staff, crew := client.Ref{Region: "staff", Type: "t", ID: "1"}, client.Ref{Region: "crew", Type: "t", ID: "1"}
	ana := s.tablet("ana", []string{"staff/*"}, mayAsk, client.Need{Region: "staff", Type: "t"})
	ben := s.tablet("ben", []string{"crew/*"}, mayAsk, client.Need{Region: "crew", Type: "t"})
	s.held(ana)
	s.held(ben)
	file, err := ana.AddFile("contract.pdf", strings.NewReader("the rates"))
	must(t, err)
	must(t, ana.Apply(client.Patch(staff, client.Fields{"photo": map[string]any{"hidden": file}})))
	must(t, ana.Sync(t.Context()))
	s.problemsOf(ana)
	s.awaitFile(ana, staff, file)
	must(t, ben.Apply(client.Patch(crew, client.Fields{"photo": map[string]any{"shown": file}})))
	s.problemsOf(ben)
	s.wantTexts("SELECT photo->'shown'->>'$file' FROM t", file.Hash)
	if _, err := ben.Fetch(t.Context(), crew, file); client.Code(err) != "not_uploaded" {
		t.Error("the fetch ends with ", err)
	}
}

func TestAFileFollowsItsRowToOneWhoHasNamedItWithoutARight(t *testing.T) {
	s, ben, hers := namedWithoutARight(t, `columns = ["photo"]`)
	s.awaitFile(ben, client.Ref{Region: "east", Type: "t", ID: "1"}, hers)
}

func TestAFileFollowsItsRowThroughAnExpressionOnlyIfThatHidesItFromNobody(t *testing.T) {
	east := client.Ref{Region: "east", Type: "t", ID: "1"}
	t.Run("one column", func(t *testing.T) {
		s, ben, hers := namedWithoutARight(t, `fields = { photo = "jsonb_strip_nulls(photo)" }`)
		s.awaitFile(ben, east, hers)
	})
	t.Run("two", func(t *testing.T) {
		_, ben, hers := namedWithoutARight(t, `fields = { photo = "CASE WHEN open THEN photo ELSE photo - 'hidden' END" }`)
		if _, err := ben.Fetch(t.Context(), east, hers); client.Code(err) != "not_uploaded" {
			t.Error("the fetch ends with ", err)
		}
	})
}

// namedWithoutARight has Ben name Ana's photo before its row comes to his region.
func namedWithoutARight(t *testing.T, published string) (*site, *client.Client, client.File) {
	s := newSite(t, filesSchema, `publish = [{ table = "t", type = "t", region = "CASE WHEN open THEN 'north' ELSE 'east' END", `+published+` }]`)
	s.withRequests().init().run()
	north, east := client.Ref{Region: "north", Type: "t", ID: "1"}, client.Ref{Region: "east", Type: "t", ID: "1"}
	ana := s.tablet("ana", []string{"north/*"}, mayAsk, client.Need{Region: "north", Type: "t"})
	ben := s.tablet("ben", []string{"east/*"}, mayAsk, client.Need{Region: "east", Type: "t"})
	s.held(ana)
	s.held(ben)
	hers, err := ana.Attach(north, "photo", "pole.jpg", strings.NewReader("before"))
	must(t, err)
	must(t, ana.Sync(t.Context()))
	s.problemsOf(ana)
	must(t, ben.Apply(client.Patch(east, client.Fields{"photo": []client.File{hers}})))
	s.problemsOf(ben)
	s.sql("UPDATE t SET open = false")
	s.caughtUp()
	return s, ben, hers
}

func TestARequestsCopyFromALostTableOpensOnlyToThoseWhoReadThat(t *testing.T) {
	s := newSite(t, `CREATE TABLE t (id int PRIMARY KEY, district text, photo jsonb); INSERT INTO t VALUES (1, 'north'), (2, 'east');
CREATE FUNCTION apply(text, text, timestamptz, text, edits jsonb) RETURNS void LANGUAGE sql AS
$$ UPDATE t SET photo = edits->0->'fields'->'photo' WHERE id = (edits->0->>'id')::int $$`,
		`publish = [{ table = "t", type = "t", region = "district", columns = ["photo"] }]`)
	s.withRequests().init().run()
	original, copied := client.Ref{Region: "north", Type: "t", ID: "1"}, client.Ref{Region: "east", Type: "t", ID: "2"}
	ana := s.tablet("ana", []string{"north/*"}, mayAsk, client.Need{Region: "north", Type: "t"})
	s.held(ana)
	file, err := ana.Attach(original, "photo", "pole.jpg", strings.NewReader("the pole"))
	must(t, err)
	must(t, ana.Sync(t.Context()))
	s.problemsOf(ana)
	s.held(s.tablet("ben", []string{"north/*"}, mayAsk, client.Need{Region: "north", Type: "t"}))
	ben := s.tablet("ben", []string{"east/*"}, mayAsk, client.Need{Region: "east", Type: "t"})
	s.held(ben)
	must(t, ben.Apply(client.Patch(copied, client.Fields{"photo": file})))
	s.problemsOf(ben)
	s.awaitFile(s.tablet("cy", []string{"north/*", "east/*"}, nil), copied, file)
	if _, err := ben.Fetch(t.Context(), copied, file); client.Code(err) != "not_uploaded" {
		t.Error("its writer's fetch ends with ", err)
	}
}

func TestARequestOpensNoFileThatHasBeenRemovedFromItsRow(t *testing.T) {
	s := newSite(t, filesSchema, `publish = [{ table = "t", type = "t", region = "CASE WHEN open THEN 'north' ELSE 'east' END", columns = ["photo"] }]`)
	s.withRequests().init().run()
	north, east := client.Ref{Region: "north", Type: "t", ID: "1"}, client.Ref{Region: "east", Type: "t", ID: "1"}
	ana := s.tablet("ana", []string{"north/*"}, mayAsk, client.Need{Region: "north", Type: "t"})
	s.held(ana)
	hers, err := ana.Attach(north, "photo", "passport.jpg", strings.NewReader("by mistake"))
	must(t, err)
	must(t, ana.Sync(t.Context()))
	s.problemsOf(ana)
	s.sql("UPDATE t SET photo = NULL, open = false")
	s.caughtUp()
	ben := s.tablet("ben", []string{"east/*"}, mayAsk, client.Need{Region: "east", Type: "t"})
	s.held(ben)
	for _, named := range []any{hers, []client.File{hers}} { // the second time, the row has it
		must(t, ben.Apply(client.Patch(east, client.Fields{"photo": named})))
		s.problemsOf(ben)
		if _, err := ben.Fetch(t.Context(), east, hers); client.Code(err) != "not_uploaded" {
			t.Fatal("the fetch ends with ", err)
		}
	}
}

func TestARequestVouchesForItsFileOnlyIfItHasApplied(t *testing.T) {
	const mapping = `publish = [{ table = "t", type = "t", region = "CASE WHEN open THEN 'north' ELSE 'east' END", columns = ["photo"] }]`
	for name, applies := range map[string]bool{"refused": false, "applied": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, filesSchema+fmt.Sprintf("; ALTER TABLE t ADD CHECK (open IS FALSE OR photo IS NULL OR %v)", applies), mapping)
			s.withRequests().init().run()
			north, east := client.Ref{Region: "north", Type: "t", ID: "1"}, client.Ref{Region: "east", Type: "t", ID: "1"}
			ana := s.tablet("ana", []string{"north/*"}, mayAsk, client.Need{Region: "north", Type: "t"})
			s.held(ana)
			s.sql("UPDATE t SET open = " + fmt.Sprint(!applies)) // so that no record in the north ever names it
			hers, err := ana.Attach(north, "photo", "pole.jpg", strings.NewReader("her photo"))
			must(t, err)
			must(t, ana.Sync(t.Context()))
			s.problemsOf(ana)
			s.sql("UPDATE t SET open = false")
			s.caughtUp()

			// Ben has only the hash.
			reads := []string{"east/*"}
			if applies { // or he would have a right to it
				reads = nil
			}
			ben := s.tablet("ben", reads, mayAsk)
			s.held(ben)
			must(t, ben.Apply(client.Patch(east, client.Fields{"photo": hers})))
			s.problemsOf(ben)
			s.wantTexts("SELECT photo->>'$file' FROM t", hers.Hash)
			if applies {
				s.awaitFile(s.tablet("cy", []string{"east/*"}, nil), east, hers)
			} else if _, err := ben.Fetch(t.Context(), east, hers); client.Code(err) != "not_uploaded" {
				t.Error("the fetch ends with ", err)
			}
		})
	}
}

func TestSomeRecordNamesAFileForAsLongAsARowDoes(t *testing.T) {
	s, r, file := withContract(t)
	naming := func() (count int) {
		s.wantNoDrift()
		tables, err := s.office().Tables(t.Context(), office.Filter{})
		must(t, err)
		for _, table := range tables {
			var records office.Records
			must(t, s.office().Do(t.Context(), office.Call{Path: tablePath(table, "records")}, &records))
			for _, each := range records.Records {
				if slices.Contains(slices.Collect(record.FilesIn(pb.Field_JSON, each.Fields)), file.Hash) {
					count++
				}
			}
		}
		return count
	}
	r.stop()
	s.sql("UPDATE t SET open = false; UPDATE grouplog.request SET kept_until = now()")
	s.run()
	s.awaitSQL("SELECT kept_until IS NULL FROM grouplog.request")
	if n := naming(); n != 1 {
		t.Error(n, " records name the closed row's file")
	}
	s.sql("UPDATE t SET contract = NULL")
	if n := naming(); n != 0 {
		t.Error(n, " records name a file that no row does")
	}
}

func TestTheOfficeFetchesTheFileOfARowThatIsNoLongerPublished(t *testing.T) {
	s, r, file := withContract(t)
	fetch := func(scope string) (string, error) {
		c := office.NewClient(s.accessWith(auth.Claims{Device: "clerk", Read: []string{scope}}))
		defer c.Close()
		var content strings.Builder
		err := c.Files().Download(t.Context(), transfer.Source{Hash: file.Hash}, 0, &content, nil)
		return content.String(), err
	}
	wantUnnamed := func(scope string) {
		t.Helper()
		_, err := fetch(scope)
		wantError(t, err, "no record that the token may read")
	}
	wantUnnamed("crew/*")
	r.stop()
	s.sql("UPDATE t SET open = false; UPDATE grouplog.request SET kept_until = now()")
	s.run()
	s.awaitSQL("SELECT kept_until IS NULL FROM grouplog.request")
	s.caughtUp()
	if content, err := fetch("*/*"); content != "the rates" {
		t.Errorf("the office gets %q and %v", content, err)
	}
	wantUnnamed("staff/*")
	s.sql("UPDATE t SET contract = NULL")
	s.caughtUp()
	wantUnnamed("*/*")
}

func TestNoExpressionRunsOnAnUnpublishedRowForItsFiles(t *testing.T) {
	rows := fmt.Sprintf(`CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (1, '<form/>'), (2, '{"$file":"%064d"}')`, 0)
	s := newSite(t, rows, plain("id")+"where = 'id > 2'\nfields = { answers = 'body::jsonb' }").init()
	s.wantTexts("SELECT id FROM grouplog.bad_row")
	s.wantTexts("SELECT id FROM grouplog.placement", "2")
}

// withAlbums has each appended photo become a row of its own, so that no request names the record that gets it.
func withAlbums(t *testing.T) (*site, client.Ref) {
	s := newSite(t, `CREATE TABLE t (id serial PRIMARY KEY, photos jsonb); INSERT INTO t (photos) VALUES ('[]');
CREATE FUNCTION apply(text, author text, timestamptz, text, edits jsonb) RETURNS void LANGUAGE sql AS
$$ INSERT INTO t (photos) SELECT edits->0->'fields'->'photos' WHERE author <> 'eve' $$`, plain("photos"))
	return s.withRequests().init(), client.Ref{Region: "r", Type: "t", ID: "1"}
}

func (s *site) appendPhoto(store, user string, album client.Ref) client.File {
	c := s.openTablet(store, s.tabletConfig(user, []string{"r/*"}, mayAsk), client.Need{Region: album.Region, Type: album.Type})
	defer c.Close()
	s.held(c)
	file, err := c.AddFile("pole.jpg", strings.NewReader("by "+user))
	must(s.t, err)
	must(s.t, c.Apply(client.Append(album, client.Fields{"photos": file})))
	must(s.t, c.Sync(s.t.Context()))
	return file
}

func TestARequestClosesNoFileThatItsAuthorSawOnASharedTablet(t *testing.T) {
	s, album := withAlbums(t)
	store := s.tabletPath()
	files := []client.File{s.appendPhoto(store, "ana", album), s.appendPhoto(store, "ben", album)}
	s.run()
	s.check()
	for i, file := range files {
		s.awaitFile(s.tablet("cy", []string{"r/*"}, nil), client.Ref{Region: "r", Type: "t", ID: fmt.Sprint(2 + i)}, file)
	}
}

func TestARightlessRequestClosesNoFileInATableThatHasIt(t *testing.T) {
	s, album := withAlbums(t)
	file := s.appendPhoto(s.tabletPath(), "ana", album)
	s.run()
	s.check()
	s.awaitFile(s.tablet("cy", []string{"r/*"}, nil), client.Ref{Region: "r", Type: "t", ID: "2"}, file)
	eve := s.tablet("eve", nil, mayAsk)
	s.held(eve)
	must(t, eve.Apply(client.Patch(album, client.Fields{"photos": json.RawMessage(fmt.Sprintf(`{"$file":%q}`, file.Hash))})))
	s.problemsOf(eve)
	s.sql("INSERT INTO t SELECT 9, photos FROM t WHERE id = 2")
	s.caughtUp()
	s.awaitFile(s.tablet("cy", []string{"r/*"}, nil), client.Ref{Region: "r", Type: "t", ID: "9"}, file)
}

func TestAnEscapeThatTextCannotHoldCostsARowNoKeeper(t *testing.T) {
	rows := fmt.Sprintf(`CREATE TABLE t (id int PRIMARY KEY, form json); INSERT INTO t VALUES (1, '"\u0000"'), (2, '["cut \ud83d", {"$file":"%064d"}]')`, 0)
	s := newSite(t, rows, plain("form")+"where = 'id > 2'").init()
	s.wantTexts("SELECT id FROM grouplog.bad_row")
	s.wantTexts("SELECT id FROM grouplog.placement", "2")
}
