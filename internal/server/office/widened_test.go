package office

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	requests "github.com/grouplog/grouplog/internal/format/request"
)

// asOfFormat1 rewrites a cursor of one shard as 0.5.0 gave it: its epoch, first shard and position.
func asOfFormat1(cursor string, f Filter, cluster string) string {
	sealed, _ := base64.RawURLEncoding.DecodeString(cursor)
	old, fields := []byte{1}, record.NewScanner(sealed[1:])
	for range 3 {
		old = binary.AppendUvarint(old, fields.Uvarint())
	}
	subject := record.AppendBytes(record.AppendBytes(record.AppendBytes(nil, old), f.Region), f.Type)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(old, uint32(xxhash.Sum64(append(subject, cluster...)))))
}

func widenedCursorSkipsNothing(u user) {
	reader := func(scopes ...string) user { return u.bed.user(u.T, "mirror", scopes, nil) }
	const read = "GET /v1/feed?region=yard&cursor="
	u.fill("yard", "refund", 1, `{"sum":7}`)
	u.fill("yard", "order", 1, "{}")
	narrow, wide := reader("yard/order"), reader("yard/*")
	for _, start := range []string{"", FromOldest, FromNow} {
		_, cursor := narrow.drain("&region=yard", start)
		for _, gains := range []user{wide, u} {
			if reply := gains.refused("409 impossible", read+cursor, ""); !strings.Contains(reply, "refund") {
				u.Error(reply)
			}
		}
		reader("yard/order", "yard/unused", "shed/*").ok(read+cursor, "") // it has passed nothing of these
		forced := get[Feed](wide, read+cursor+"&force=1", "").Cursor
		wide.ok(read+forced, "")
		wide.refused("409 impossible", read+get[Feed](narrow, read+forced, "").Cursor, "") // a role is taken away for a while
	}

	status, err := u.bed.Status(u.Context())
	u.check(err)
	// A cursor of 0.5.0 does not say what its token read.
	for query, refused := range map[Filter]bool{{Region: "yard"}: true, {Region: "yard", Type: "order"}: false} {
		read := "GET /v1/feed?region=yard&type=" + query.Type + "&cursor="
		old := asOfFormat1(get[Feed](narrow, read+FromNow, "").Cursor, query, status.Cluster.ID)
		if refused {
			wide.refused("409 impossible", read+old, "")
			old += "&force=1"
		}
		wide.ok(read+get[Feed](wide, read+old, "").Cursor, "")
	}

	var many []string
	for n := range 500 {
		many = append(many, fmt.Sprint("yard/unused-", n))
	}
	cursor := get[Feed](reader(many...), read+FromNow, "").Cursor
	if len(cursor) > 200 {
		u.Errorf("a cursor has %d bytes", len(cursor))
	}
	reader(append(many[1:], many[0])...).ok(read+cursor, "")
	if reply := reader(append(many, "yard/refund")...).refused("409 impossible", read+cursor, ""); !strings.Contains(reply, "too long") {
		u.Error(reply) // it cannot know which table is new
	}

	u.fill("yard", requests.VerdictType, 1, "{}")
	sender := func(scopes ...string) user { return u.bed.user(u.T, "mirror", scopes, []string{"yard/*"}) }
	cursor = get[Feed](sender("yard/order", "yard/refund"), read+FromNow, "").Cursor
	sender("yard/order").ok(read+cursor, "") // it could read the verdicts before, too
	sender("yard/order").refused("409 impossible", read+get[Feed](narrow, read+FromNow, "").Cursor, "")
}
