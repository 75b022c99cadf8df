package device

import (
	"github.com/grouplog/grouplog/internal/format/record"
)

// NewLightHolding returns the light store of a new tablet that holds these groups, as Device.Tables gave them.
func NewLightHolding(tables map[record.Table]Groups) *Light {
	l := new(Light)
	for name, groups := range tables {
		l.start.Tables = append(l.start.Tables, &Table{Name: name, Groups: groups})
		for _, g := range groups {
			l.start.Cluster.Epoch = max(l.start.Cluster.Epoch, g.Epoch)
		}
	}
	return l
}
