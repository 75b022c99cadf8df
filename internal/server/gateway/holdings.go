package gateway

import (
	"slices"
	"sync"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// holdingsOf returns a function that picks what a request says of an upload's tables. Uploads share the parts.
func holdingsOf(request *pb.SyncRequest) func(*pb.Upload) *pb.Holdings {
	index := sync.OnceValues(func() (tables map[record.Table]*pb.TableRequest, regions []string) {
		tables = map[record.Table]*pb.TableRequest{}
		for _, t := range request.Tables {
			if len(t.Cursors) > 0 {
				tables[record.Table{Region: t.Region, Type: t.Type}] = &pb.TableRequest{Type: t.Type, Needs: t.Needs, Cursors: t.Cursors}
				regions = append(regions, t.Region)
			}
		}
		slices.Sort(regions)
		return tables, slices.Compact(regions)
	})
	return func(upload *pb.Upload) *pb.Holdings {
		tables, regions := index()
		holdings := &pb.Holdings{Regions: regions}
		for _, typ := range slices.Compact(slices.Sorted(slices.Values(upload.Types))) {
			if t := tables[record.Table{Region: upload.Region, Type: typ}]; t != nil {
				holdings.Tables = append(holdings.Tables, t)
			}
		}
		return holdings
	}
}
