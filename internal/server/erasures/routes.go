package erasures

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/rulebook"
	"github.com/grouplog/grouplog/proto/pb"
)

// The operator's routes, beside cluster.ErasuresPath. A GET of that lists each one's Status.
const (
	// PlanPath takes a list of cluster.ErasureOrder by GET, changes nothing, and returns their plans.
	PlanPath = cluster.ErasuresPath + "/plan"
	// AwaitPath takes a list of names by GET. It returns those that are still under way, once there are none or after some seconds.
	AwaitPath = cluster.ErasuresPath + "/await"
)

const longestWait = 5 * time.Second

// The states of an erasure, in order.
const (
	UnderWay   = "under way"
	Unreadable = "unreadable" // to every token
	Finished   = "finished"   // it has left every node's disk and every connector's tables
)

// Status is how far an erasure has got.
type Status struct {
	cluster.ErasureOrder
	Ordered time.Time `json:"ordered"`
	State   string    `json:"state"`
	// Left names the nodes and the databases that may still hold its values.
	Left []string `json:"left,omitempty"`
}

// Mount adds the operator's routes.
func (s *Service) Mount(operator *http.ServeMux) {
	operator.Handle("POST "+cluster.ErasuresPath, s.cluster.Erasing(s.order))
	operator.Handle("GET "+cluster.ErasuresPath, admin.JSON(s.list))
	operator.Handle("GET "+PlanPath, admin.JSON(func(ctx context.Context, orders []cluster.ErasureOrder) ([]Plan, error) {
		return s.plan(ctx, orders, true)
	}))
	operator.Handle("GET "+AwaitPath, admin.JSON(s.await))
}

func check(o cluster.ErasureOrder) error {
	err := errors.Join(record.CheckName("name", o.Name), record.CheckName("type", o.Type), record.CheckName("id", o.ID))
	for _, region := range append([]string{o.Region}, o.Regions...) {
		err = errors.Join(err, record.CheckName("region", region))
	}
	for _, field := range o.Fields {
		err = errors.Join(err, record.CheckName("field's name", field))
	}
	if request.InRegion(o.Region) || slices.Contains(o.Fields, request.MarksField) {
		err = errors.New("that belongs to the connector: erase the row's record, which reaches its requests too")
	}
	if err != nil {
		return wire.Refuse(wire.CodeMalformed, "%v", err)
	}
	return nil
}

// plan also sets each order's Published.
func (s *Service) plan(ctx context.Context, orders []cluster.ErasureOrder, counts bool) ([]Plan, error) {
	if err := errors.Join(s.cluster.Refresh(ctx), s.cluster.Require(format), s.cluster.CheckErased()); err != nil {
		return nil, err
	}
	published, all := rulebook.ConnectorMessages(s.cluster), make([]*pb.Erasure, len(orders))
	for i := range orders {
		if err := check(orders[i]); err != nil {
			return nil, err
		}
		_, orders[i].Published = published[orders[i].Type]
		all[i] = orders[i].Erasure(time.Time{})
	}
	return s.trace(ctx, all, counts)
}

// Obstacle says why an order with this plan would be refused, or is nil.
func (p Plan) Obstacle(o cluster.ErasureOrder) error {
	name := o.Region + "/" + o.Type + "/" + o.ID
	switch {
	case !p.Published || p.In == "":
	case len(o.Fields) == 0:
		return wire.Refuse(wire.CodeImpossible, "%s comes from PostgreSQL, which would publish it again: first delete its row there", name)
	case len(p.Fields) > 0:
		return wire.Refuse(wire.CodeImpossible, "%s comes from PostgreSQL, which would publish it again: first set %s to NULL or '' there", name, strings.Join(p.Fields, ", "))
	}
	return nil
}

func (s *Service) order(ctx context.Context, orders []cluster.ErasureOrder) error {
	plans, err := s.plan(ctx, orders, false)
	if err != nil {
		return err
	}
	for i, plan := range plans {
		if err := plan.Obstacle(orders[i]); err != nil {
			return err
		}
		orders[i].Regions = plan.Regions
	}
	return s.cluster.OrderErasures(ctx, orders)
}

func (s *Service) await(ctx context.Context, names []string) (left []string, _ error) {
	if err := s.cluster.Refresh(ctx); err != nil {
		return nil, err
	}
	slices.Sort(names)
	for until := clock.Now().Add(longestWait); ; {
		changed := s.cluster.Changed()
		left = []string{}
		for _, e := range s.cluster.Erasures().UnderWay() {
			if _, wanted := slices.BinarySearch(names, e.Name); wanted {
				left = append(left, e.Name)
			}
		}
		if len(left) == 0 {
			return left, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return left, nil
		case <-time.After(until.Sub(clock.Now())):
			return left, nil
		}
	}
}

func (s *Service) list(ctx context.Context, _ struct{}) ([]Status, error) {
	if err := s.cluster.Refresh(ctx); err != nil {
		return nil, err
	}
	clean, silent := s.askClean(ctx, struct{}{})
	for _, name := range silent {
		clean[name] = 0
	}
	nodes, databases := slices.Sorted(maps.Keys(clean)), s.cluster.ConnectorsErased()
	all := []Status{}
	for _, e := range s.cluster.Erasures().All() {
		status := Status{Ordered: time.UnixMilli(e.OrderedMs).UTC(), State: UnderWay}
		status.ErasureOrder = cluster.ErasureOrder{Name: e.Name, Region: e.Region, Type: e.Type, ID: e.Id, Fields: e.Fields, Published: e.Published}
		status.Regions = slices.Sorted(maps.Keys(e.Positions))
		if e.Number != 0 && s.cluster.ErasuresChecked() {
			status.Left = slices.DeleteFunc(slices.Clone(nodes), func(name string) bool { return clean[name] >= e.Number })
			for _, name := range slices.Sorted(maps.Keys(databases)) {
				if e.Published && databases[name] < e.Number {
					status.Left = append(status.Left, "database "+name)
				}
			}
			status.State = Finished
		}
		if len(status.Left) > 0 {
			status.State = Unreadable
		}
		all = append(all, status)
	}
	slices.SortStableFunc(all, func(a, b Status) int { return a.Ordered.Compare(b.Ordered) })
	return all, nil
}
