package tablet

import (
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/sim/audit"
	"github.com/grouplog/grouplog/internal/lab/sim/mapping"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/proto/pb"
)

// syncTimeout bounds a sync outside the window.
const syncTimeout = 2 * time.Minute

type store interface {
	device.Store
	Enqueue(region string, edits ...*pb.Edit) (int64, error)
	EnqueueTogether(region string, edits ...*pb.Edit) (int64, error)
	Close() error
	// inspect shows the witness whatever records the store keeps.
	inspect(w *audit.Witness, needs []mapping.Need, held map[record.Table]device.Groups) error
}

func (t *Tablet) open() (store, error) {
	if t.File == "" {
		return newLightStore(t.Memory), nil
	}
	s, err := sqlstore.Open(t.File)
	return fullStore{s}, err
}

type fullStore struct{ *sqlstore.Store }

func (s fullStore) inspect(w *audit.Witness, needs []mapping.Need, held map[record.Table]device.Groups) error {
	for _, need := range needs {
		walk := func(visit func(record.Record) error) error { return s.Copy(need.Table, record.Range{}, visit) }
		if err := w.Contents(need.Table, held[need.Table], walk); err != nil {
			return err
		}
	}
	return nil
}

// Memory is what a light tablet keeps while it is offline.
type Memory struct {
	Cluster device.Cluster
	Groups  map[record.Table]device.Groups
	Models  map[record.Table][]*pb.Model // without their content
}

// lightStore is a device.Light that starts from a Memory, and can leave one.
type lightStore struct {
	*device.Light
	from       Memory
	cluster    device.Cluster
	models     map[record.Table][]*pb.Model
	downloaded int // bytes of models
}

func newLightStore(from Memory) *lightStore {
	return &lightStore{Light: device.NewLight(), from: from, cluster: from.Cluster, models: map[record.Table][]*pb.Model{}}
}

func (s *lightStore) Load() (*device.State, error) {
	state := &device.State{Cluster: s.cluster}
	for name, groups := range s.from.Groups {
		s.models[name] = s.from.Models[name]
		state.Tables = append(state.Tables, &device.Table{Name: name, Groups: groups, Models: s.models[name]})
	}
	return state, nil
}

func (s *lightStore) SaveCluster(c device.Cluster) error {
	s.cluster = c
	return nil
}

func (s *lightStore) SaveModels(table record.Table, models []*pb.Model) (_ []*pb.Model, err error) {
	for _, model := range models {
		s.downloaded += len(model.Content)
	}
	s.models[table], err = s.Light.SaveModels(table, models)
	return s.models[table], err
}

func (s *lightStore) remember(groups map[record.Table]device.Groups) Memory {
	return Memory{Cluster: s.cluster, Groups: groups, Models: s.models}
}

func (s *lightStore) Enqueue(region string, edits ...*pb.Edit) (int64, error) {
	return s.Light.Enqueue(region, edits...), nil
}

func (s *lightStore) EnqueueTogether(region string, edits ...*pb.Edit) (int64, error) {
	return s.Light.EnqueueTogether(region, edits...), nil
}

func (s *lightStore) Close() error { return nil }

func (s *lightStore) inspect(w *audit.Witness, _ []mapping.Need, _ map[record.Table]device.Groups) error {
	w.DictionaryBytes = s.downloaded
	return nil
}
