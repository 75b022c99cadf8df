package connector

import (
	"sync/atomic"

	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/postgres/source"
)

// A quick function can be called faster than its rows and verdicts are published. The backlog would then only move to the stream,
// where no tablet can pass it. So while more than mostOwed verdicts wait there, requests get one connection. They never stop for it.
const mostOwed = 2000

// owedVerdicts counts those that have been given and not yet published.
type owedVerdicts struct{ atomic.Int64 }

// settle takes rows that have been published. They may be old verdicts, as in a copy, so the count stays at zero then.
func (o *owedVerdicts) settle(rows []source.Ref) {
	var count int64
	for _, row := range rows {
		if row.Type == request.VerdictType {
			count++
		}
	}
	if left := o.Add(-count); left < 0 {
		o.Add(-left)
	}
}
