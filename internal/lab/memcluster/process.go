package memcluster

import (
	"context"
	"errors"
	"sync"

	"github.com/grouplog/grouplog/internal/base/memnet"
)

var errKilled = errors.New("killed")

// process is a goroutine that stands for a process.
//
// A goroutine cannot be killed. So a kill records its files, takes away its network, and lets it shut down unseen. Then the files are put back.
type process struct {
	machines *Machines
	host     *memnet.Host
	folders  []string
	stop     context.CancelFunc
	done     chan struct{}

	mu     sync.Mutex
	ended  bool // by itself or by a kill
	copies []*folderCopy
	err    error
}

func (m *Machines) newProcess(host string, folders ...string) *process {
	return &process{machines: m, host: m.network.Host(host), folders: folders, done: make(chan struct{})}
}

func (p *process) start(main func(context.Context) error) {
	ctx, stop := context.WithCancel(context.Background())
	p.stop = stop
	go func() {
		defer close(p.done)
		err := main(ctx)
		p.host.Close()
		p.mu.Lock()
		defer p.mu.Unlock()
		if !p.ended {
			p.ended, p.err = true, err
		}
		for _, c := range p.copies {
			p.err = errors.Join(p.err, c.restore())
		}
	}()
}

// kill calls also at the moment of death, unless the process has ended before.
func (p *process) kill(also func() error) (err error) {
	p.machines.atRest(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.ended {
			return
		}
		p.ended, p.err = true, errKilled
		for _, folder := range p.folders {
			c, failure := copyFolder(folder)
			p.copies, err = append(p.copies, c), errors.Join(err, failure)
		}
		err = errors.Join(err, also())
		p.host.Close()
	})
	// A node now stops for the loss of its listeners, without waiting to hand over its shards.
	p.machines.atRest(p.stop)
	return err
}

// Wait returns the error that ended the process.
func (p *process) Wait() error {
	<-p.done
	return p.err
}
