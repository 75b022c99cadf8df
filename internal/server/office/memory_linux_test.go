//go:build long

package office

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestBodiesOfMillionsOfFieldsStayWithinMemory(t *testing.T) {
	members := manyMembers(2_000_000)
	puts := func(count int, fields string) string {
		var edits []string
		for id := range count {
			edits = append(edits, fmt.Sprintf(`{"op":"put","type":"t","id":"%d","fields":{%s}}`, id, fields))
		}
		return strings.Join(edits, ",")
	}
	for name, c := range map[string]struct {
		edits  string
		status int
	}{
		"fields":                 {puts(1, members), http.StatusRequestEntityTooLarge},
		"members of one field":   {puts(1, `"a":{`+members+`}`), http.StatusRequestEntityTooLarge},
		"valid, in wide records": {puts(250, manyMembers(4000)), http.StatusOK},
		"valid, in many records": {puts(50_000, manyMembers(20)), http.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			u := newBed(t, localcluster.Options{Nodes: 1, Memory: "256MiB"}).user(t, "office", everything, everything)
			body := `{"region":"r","edits":[` + c.edits + `]}`
			deadline := time.Now().Add(5 * time.Minute)
			var clients sync.WaitGroup
			for range 16 {
				clients.Go(func() {
					// A node that is full may refuse before the body is sent, which breaks the connection.
					for status := 0; status != c.status; time.Sleep(100 * time.Millisecond) {
						request, _ := http.NewRequest(http.MethodPost, "https://"+u.bed.Addrs()[0]+"/v1/uploads", strings.NewReader(body))
						request.Header.Set("Authorization", "Bearer "+u.token)
						response, err := u.bed.http.Do(request)
						if err != nil && time.Now().Before(deadline) {
							continue
						}
						if err == nil {
							status = response.StatusCode
							err = response.Body.Close()
						}
						if err != nil || status != c.status && time.Now().After(deadline) || status < 500 && status != c.status {
							t.Errorf("status %d: %v", status, err)
							return
						}
					}
				})
			}
			clients.Wait()
			u.peakedWithin(256)
		})
	}
}

func (u user) peakedWithin(mebibytes int) {
	u.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", u.bed.PID(0)))
	u.check(err)
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	var peak int
	_, err = fmt.Sscan(line, &peak)
	u.check(err)
	u.Logf("the peak was %d MiB", peak>>10)
	if peak>>10 > mebibytes {
		u.Fail()
	}
}

// The node comes near its budget, and a busy machine delays its collector, so this allows for half as much again.
func TestSmallRequestsAboutLargeConflictsStayWithinMemory(t *testing.T) {
	u := newBed(t, localcluster.Options{Nodes: 1, Shards: 1, Memory: "256MiB"}).user(t, "office", everything, everything)
	conflicts := make([]string, 60)
	record := func(i int) string { return fmt.Sprint("/v1/tables/north/plan/records/", i) }
	for i := range conflicts {
		u.ok("PUT "+record(i), fmt.Sprintf(`{"fields":{"text":%q}}`, strings.Repeat(rand.Text(), 140_000)))
	}
	for _, request := range []func(i int){
		func(i int) {
			const overwrite = `{"fields":{"text":"none"},"seen":{"fields":{"text":"draft"}}}`
			conflicts[i] = get[Receipt](u, "PATCH "+record(i), overwrite, "Idempotency-Key", fmt.Sprint(i)).Outcomes[0].Conflict.ID
		},
		func(i int) { u.ok("POST /v1/conflicts/north/"+conflicts[i]+"/resolve", `{"keep":"lost"}`) },
	} {
		var clerks sync.WaitGroup
		for i := range conflicts {
			clerks.Go(func() { request(i) })
		}
		clerks.Wait()
		u.peakedWithin(384)
	}
}
