package source

import (
	"bytes"
	"encoding/json"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/postgres/mapping"
	"github.com/grouplog/grouplog/proto/pb"
)

// verdicts publishes the connector's own table of requests, as any other table is.
var verdicts = mapping.Publish{
	Rows: mapping.Rows{
		Table: "grouplog.request", Type: request.VerdictType,
		Where: "kept_until IS NOT NULL AND key IS NOT NULL", Columns: []string{"code", "key", "message"},
		// Format 1 had no turns.
		Fields: map[string]string{request.TurnField: "coalesce(turn, (1000000 * extract(epoch FROM decided - timestamptz 'epoch'))::bigint)"},
	},
	Region: "region", Place: "sender",
}

// sealVerdict turns those columns into a verdict's fields.
func sealVerdict(fields []*pb.Field) []*pb.Field {
	var v request.Verdict
	code, key, message := fields[0].Value, fields[1].Value, fields[2].Value
	_, _ = json.Unmarshal(code, &v.Code), json.Unmarshal(message, &v.Message) // each is a string or null
	sealed := &pb.Field{Name: request.SealedField, Kind: pb.Field_BYTES, Value: v.Seal(key)}
	if v.Code != "" { // a refusal's record must never change: its tablet would list the problem again
		return []*pb.Field{sealed}
	}
	return []*pb.Field{sealed, fields[3]}
}

// marksTable says which requests have been applied to which rows. A change to it is a change to the row that its columns name.
const marksTable = "grouplog.mark"

var marksColumns = []string{"type", "id"}

// askForMarks gives records their marks. They are read in the same snapshot as the values, and so agree with them.
func (r *reading) askForMarks(conn *pgx.Conn, t *Type, ids []string) {
	r.queries = append(r.queries, query{
		sql: "SELECT id, jsonb_object_agg(marker, number) || jsonb_strip_nulls(jsonb_object_agg(marker || '" + request.Earlier + "', earlier)) FROM " +
			marksTable + " WHERE type = ANY ($1) AND id = ANY ($2) GROUP BY id",
		values: given{{t.Name}, ids}.encode(conn),
		take: func(values [][]byte) {
			marks := &pb.Field{Name: request.MarksField, Value: bytes.ReplaceAll(values[1], []byte(" "), nil)}
			row := r.index[Ref{t.Name, string(values[0])}]
			for i := range row.Records {
				row.Records[i].Fields = append(row.Records[i].Fields, marks)
			}
		},
	})
}
