package admission

import (
	"cmp"
	"container/list"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/cores"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/sockets"
)

// Limits replaces the defaults, for tests that need a node to overload easily. A zero field keeps its default.
type Limits struct {
	SlotsPerCore int
	// Everyone gets in while the queue would take less than ShortQueue, and nobody at LongQueue.
	ShortQueue, LongQueue time.Duration
	// MaxBuffers is the memory of all requests, in bytes.
	MaxBuffers int64
	// OwnConnections is the number above which new live replies' connections move to workers.
	OwnConnections int64
	// MaxLive is the room for live replies, counted in small ones.
	MaxLive int64
}

// Control is one node's limits.
type Control struct {
	// Handshakes bounds those that compete for the cores, so that Raft's own goroutines never queue for long.
	Handshakes Budget
	// LargeCommits bounds the commits of large requests, which come before their slots. Each is the work of many ordinary
	// ones, which would otherwise queue behind them.
	LargeCommits Budget
	// Connections counts those that are open. Others wait in the operating system's queue.
	Connections Budget
	// LogReads bounds the plans that read a long log which is not cached. Its size is known only afterwards.
	LogReads Budget
	// LiveTurns bounds the live replies that plan a round for themselves, as a whole crowd does after a large write.
	LiveTurns Budget
	// Lobby bounds the memory of those that no request accounts for.
	Lobby *Lobby
	// SpareCPU and CatchingUp, if set before the node serves, say whether it has time for more work, and whether it is replaying
	// what it missed while it was down. They must not block.
	SpareCPU, CatchingUp func() bool
	// Workers, likewise, hold the connections of live replies. Those do not count in Connections.
	Workers *sockets.Pool

	slots                          int
	shortQueue, longQueue          time.Duration
	cores                          int
	maxBuffers, maxBodies, maxLive int64
	maxStalled, ownConnections     int64

	mu               sync.Mutex
	buffers          int64  // of all requests, in bytes
	bulk             *share // the part of those that bulk transfers hold
	rounds           *share // the changes that live replies are sending, apart from those
	shared           map[sharedKey]sharedBytes
	roundQueues      map[string]*list.List // of roundWaiter, by table
	bodies           int64
	stalled          int64 // see Ticket.Stall
	live             int64 // in units of liveBytes
	liveReplies      int64
	lastPoll         time.Time // the latest turn that has been given out
	devices          map[string]*device
	tablets, batches slotPool
	watched          map[*Ticket]struct{}
	watching         bool // a check of the links is due
	cutOff           int64

	room                 waitingRoom
	retries, bulkRetries retries
	handshaking          decayingCount // devices that were let in, and whose requests are on their way
}

// New returns the limits of a node with this much memory.
func New(memory int64) *Control { return NewWithLimits(memory, Limits{}) }

// NewWithLimits is New with some defaults replaced.
func NewWithLimits(memory int64, limits Limits) *Control {
	return newControl(memory, cores.All, limits)
}

func newControl(memory int64, cores int, limits Limits) *Control {
	maxBuffers := cmp.Or(limits.MaxBuffers, memory/2)
	connections := connectionBudget()
	no := func() bool { return false }
	return &Control{
		SpareCPU:       no,
		CatchingUp:     no,
		Lobby:          &Lobby{size: max(memory/4, 32<<20)},
		LogReads:       newBudget(max(memory/(64<<20), 2)),
		bulk:           newShare(maxBuffers / 2),
		rounds:         newShare(memory / 8),
		shared:         map[sharedKey]sharedBytes{},
		roundQueues:    map[string]*list.List{},
		slots:          cmp.Or(limits.SlotsPerCore, slotsPerCore) * cores,
		shortQueue:     cmp.Or(limits.ShortQueue, shortQueue),
		longQueue:      cmp.Or(limits.LongQueue, longQueue),
		Connections:    connections,
		LargeCommits:   newBudget(8 * int64(cores)),
		LiveTurns:      newBudget(64 * int64(cores)),
		Handshakes:     newBudget(4 * int64(cores)),
		cores:          cores,
		maxBuffers:     maxBuffers,
		maxBodies:      memory / 4,
		maxStalled:     memory / 16,
		ownConnections: cmp.Or(limits.OwnConnections, connections.size/4),
		maxLive:        cmp.Or(limits.MaxLive, memory/2/liveBytes),
		devices:        map[string]*device{},
		tablets:        slotPool{bulkheads: map[uint64]*bulkhead{}},
		batches:        slotPool{bulkheads: map[uint64]*bulkhead{}},
		watched:        map[*Ticket]struct{}{},
		room:           waitingRoom{size: int(min(connections.size/2, memory/8/heldBytes)), letIn: retries{leastRate: float64(10 * cores)}},
		retries:        retries{leastRate: float64(30 * cores)},
		bulkRetries:    retries{leastRate: float64(10 * cores)},
	}
}

func overloaded(wait time.Duration, why string) error {
	refusal := wire.Refuse(wire.CodeOverloaded, "%s", why)
	refusal.RetryAfterMS = uint32(wait.Milliseconds()) + 1
	return refusal
}
