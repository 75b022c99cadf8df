package core

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestStartedPiecesAreStoredInOrder(t *testing.T) {
	writer := succeed(t, newTablet(t), "addFile", `{"name": "video"}`).Handle
	var content []byte
	for i := range 200 {
		piece := bytes.Repeat([]byte{byte(i)}, 10_000)
		content = append(content, piece...)
		start(writer, "write", string(piece), 0)
	}
	if file := <-start(writer, "finish", "", 0); !strings.Contains(string(file.Data), fmt.Sprintf("%x", sha256.Sum256(content))) {
		t.Errorf("the file is %s", file.Data)
	}
}

func TestOnlySearchesWaitForAnIndex(t *testing.T) {
	handle := newTablet(t)
	opened, _ := objects.Load(handle)
	_, endBuild := opened.(*tablet).builds.take()
	start(handle, "index", `"n"`, 0)
	start(handle, "indexText", `{"type": "order", "fields": ["n"]}`, 0)
	succeed(t, handle, "apply", put)
	succeed(t, handle, "get", getOrder)
	search := start(handle, "search", `{"text": "1.5"}`, 0)
	endBuild()
	if found := <-search; !strings.Contains(string(found.Data), `"id":"17"`) {
		t.Errorf("the search gives %s", found.Data)
	}
}

const (
	attachPhoto = `{"name": %q, "field": "photo", "ref": {"region": "north", "type": "order", "id": "17"}}`
	getOrder    = `{"region": "north", "type": "order", "id": "17"}`
)

func TestAnAttachThatEndsLateKeepsItsPlaceAndItsUser(t *testing.T) {
	tablet := newTablet(t)
	begin := func(name string) Handle { return succeed(t, tablet, "addFile", fmt.Sprintf(attachPhoto, name)).Handle }
	want := func(text string) {
		t.Helper()
		if got := string(succeed(t, tablet, "get", getOrder).Data); !strings.Contains(got, text) {
			t.Errorf("the record is %s, without %s", got, text)
		}
	}
	succeed(t, tablet, "setUser", `"ana"`)
	succeed(t, tablet, "apply", put)
	first, retake := begin("first"), begin("retake")
	succeed(t, retake, "finish", "")
	succeed(t, first, "finish", "")
	want("retake")

	removed := begin("removed")
	succeed(t, tablet, "apply", strings.NewReplacer("put", "patch", `"n": 1.50`, `"photo": "none"`).Replace(put))
	succeed(t, removed, "finish", "")
	want("none")

	// A form that is saved meanwhile has not seen the photo, and so does not remove it.
	anas := begin("ana's")
	succeed(t, tablet, "apply", put)
	succeed(t, tablet, "setUser", `"ben"`)
	succeed(t, anas, "finish", "")
	if his := string(succeed(t, tablet, "unsaved", "").Data); his != "[]" {
		t.Errorf("the next user has %s", his)
	}
	succeed(t, tablet, "setUser", `"ana"`)
	want("ana's")
	if unsaved := string(succeed(t, tablet, "unsaved", "").Data); strings.Contains(unsaved, "ben") {
		t.Errorf("an edit is the next user's: %s", unsaved)
	}
}

func TestAWatchWhoseQueryRunsOutlivesSuspendAndEndsAsClosed(t *testing.T) {
	const large = `{"sql": "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 24) SELECT zeroblob(2000000) FROM n"}`
	for i := range 30 {
		tablet := newTablet(t)
		next := start(succeed(t, tablet, "watchQuery", large).Handle, "next", "", 0)
		time.Sleep(time.Duration(i) * time.Millisecond)
		if i%3 == 0 {
			succeed(t, tablet, "suspend", "")
			time.Sleep(20 * time.Millisecond)
		}
		succeed(t, tablet, "close", "")
		if reply := <-next; reply.Status == Failed {
			wantCode(t, reply, "closed")
		}
	}
}

func TestTheFirstTokenReachesTheAttachThatWaitsForIt(t *testing.T) {
	tablet := succeed(t, 0, "open", fmt.Sprintf(`{"path": %q, "refreshes": true}`, filepath.Join(t.TempDir(), "a.db"))).Handle
	defer succeed(t, tablet, "close", "")
	requests := succeed(t, tablet, "tokenRequests", "").Handle
	succeed(t, tablet, "apply", put)
	request := succeed(t, requests, "next", "").Data
	photo := succeed(t, tablet, "addFile", strings.Replace(fmt.Sprintf(attachPhoto, "ana's"), "{", `{"inTurn": true, `, 1)).Handle
	signedIn := start(tablet, "setUser", `"ben"`, 0)
	succeed(t, tablet, "answerToken", fmt.Sprintf(`{"request": %s, "token": %q}`, request, anasToken))
	succeed(t, photo, "finish", "")
	<-signedIn
	succeed(t, tablet, "setUser", `"ana"`) // he cannot read her edits
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		unsaved := string(succeed(t, tablet, "unsaved", "").Data)
		if strings.Count(unsaved, `"author":"ana"`) == 2 {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the edits are not Ana's: %s", unsaved)
		}
	}
}
