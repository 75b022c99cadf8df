package regroup

import (
	"context"
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/server/route"
)

// An order that has been carried out has a row with its boundary. The order may hold a record's id, which must not outlive
// the record, so from format 6 on the row is named by a hash.
const plainOrderRows, hashedOrderRows = "groups/orders/", "groups/ordered/"

func orderText(name record.Table, order string) string {
	return fmt.Sprintf("%q %q %s", name.Region, name.Type, order)
}

func hashedOrderRow(text string) string {
	return fmt.Sprintf("%s%x", hashedOrderRows, sha256.Sum256([]byte(text)))
}

func findOrder(rows *store.Shard, name record.Table, order string) (boundary record.Key, done bool, err error) {
	var row wrapperspb.BytesValue
	text := orderText(name, order)
	done, err = rows.Row(plainOrderRows+text, &row)
	if !done && err == nil {
		done, err = rows.Row(hashedOrderRow(text), &row)
	}
	return record.Key(row.Value), done, err
}

// HashOrders renames the rows of the orders from before format 6, on their shard's leader.
func HashOrders(ctx context.Context, local *route.Local) error {
	plain := map[string]*wrapperspb.BytesValue{}
	err := local.Rows(plainOrderRows, "", func(text string, value []byte) error {
		plain[text] = new(wrapperspb.BytesValue)
		return proto.Unmarshal(value, plain[text])
	})
	if len(plain) == 0 || err != nil {
		return err
	}
	return local.Do(ctx, decide.Job{Alone: true, Decide: func(b *decide.Batch) error {
		for text, row := range plain {
			b.Entry.DeleteRow(plainOrderRows + text)
			b.Entry.SetRow(hashedOrderRow(text), row)
		}
		return nil
	}})
}
