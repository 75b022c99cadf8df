package conformance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// BenchmarkEveryCall is the one of package client, through the first binding. Its times include the driver's reading and writing of a line.
func BenchmarkEveryCall(b *testing.B) {
	driver := driverOf(bindings(b)[0])
	for _, size := range [][3]int{{10_000, 10, 10}, {1_000_000, 10, 10}, {10_000, 10_000, 10}, {10_000, 10, 10_000}} {
		records, needs, queued := size[0], make([]object, size[1]), size[2]
		b.Run(fmt.Sprintf("records=%d,needs=%d,queued=%d", records, len(needs), queued), func(b *testing.B) {
			t, a, dir := &trial{site: newSite(b, localcluster.Options{Nodes: 1, Memory: "2GiB"})}, startApp(b, driver), b.TempDir()
			t.operator(workOrders(records), "import", "-", "--region", "north", "--type", "order", "--place-column", "id")
			t.open(a, "ana", dir)
			for i := range needs {
				needs[i] = object{"region": "north", "type": "order", "under": fmt.Sprint(i)}
				if len(needs) == records {
					needs[i] = object{"region": "north", "type": "order", "from": fmt.Sprint(i), "to": fmt.Sprint(i)}
				}
			}
			setUp := []object{{"do": "setNeeds", "needs": needs}, {"do": "sync"}, {"do": "index", "fields": []string{"crew"}}, {"do": "indexText", "type": "order", "fields": []string{"crew"}}}
			for _, command := range setUp {
				succeed(a, command)
			}
			timeEach(b, a, setUp[1:]...)
			attach := object{"do": "attach", "field": "photo", "name": "photo.jpg", "path": filepath.Join(dir, "photo")}
			var file any
			for i := range queued {
				must(b, os.WriteFile(attach["path"].(string), fmt.Append(nil, i), 0o600))
				attach["ref"] = fmt.Sprint("north/order/", i)
				file = succeed(a, attach)
			}
			timeEach(b, a, setUp[0], object{"do": "needs"}, object{"do": "ready", "need": needs[7]}, object{"do": "status"},
				object{"do": "get", "ref": "north/order/17"}, object{"do": "select", "sql": "field(fields, 'crew') = 'crew 7'"},
				object{"do": "query", "sql": "SELECT id FROM records WHERE place = '17'"}, object{"do": "search", "search": object{"text": `"crew 7"`}},
				object{"do": "problems"}, object{"do": "unsaved"}, object{"do": "unsentFiles"}, object{"do": "prefetches"},
				object{"do": "fileStatus", "file": file}, object{"do": "openFile", "file": file, "path": filepath.Join(dir, "copy")},
				object{"do": "apply", "edits": []object{{"op": "add", "ref": "north/order/17", "fields": object{"hours": 1}}}}, attach)
		})
	}
}

func timeEach(b *testing.B, a *app, commands ...object) {
	for _, command := range commands {
		b.Run(command["do"].(string), func(b *testing.B) {
			for b.Loop() {
				succeed(a, command)
			}
		})
	}
}
