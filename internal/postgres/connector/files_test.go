package connector

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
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
