package replica

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica/wal"
)

// ShardID names a Raft group.
type ShardID uint16

// NodeID names a node: 1 to MaxNodeID.
type NodeID = peer.NodeID

const (
	// MaxNodeID is the highest node id, which has to fit inside a replica id.
	MaxNodeID NodeID = 1<<24 - 2
	// MaxEntry is the largest proposal.
	MaxEntry = 64 << 20
	// DefaultEntryLifetime is the default of Config.EntryLifetime.
	DefaultEntryLifetime = time.Hour
)

var (
	// ErrNotLeader means that nothing was proposed or changed here: ask the leader.
	ErrNotLeader = errors.New("this node does not lead the shard")
	// ErrUnknownOutcome means that the entry may yet be applied, or never.
	ErrUnknownOutcome = errors.New("the outcome of the proposal is unknown")
	// ErrNotHeld means that this node has no replica that may answer for the shard.
	ErrNotHeld = errors.New("this node holds no current replica of the shard")
	// ErrCutOff ends a barrier on a node that reaches no majority of the shard, or only by stalled links.
	ErrCutOff = errors.New("this node is cut off from most of the shard's replicas")
	// ErrQuorum refuses a change that would leave a shard without a working majority.
	ErrQuorum = errors.New("the shard would lose its quorum")
	// ErrEntrySize refuses a proposal that is empty or above MaxEntry.
	ErrEntrySize = errors.New("a proposal must hold between 1 byte and 64 MiB")
	// ErrNoRoom refuses a proposal that this node's disk could not store.
	ErrNoRoom = errors.New("the disk of the shard's leader has no room for the write")
	// ErrStopped means that the host was closed or has failed.
	ErrStopped = errors.New("replication has stopped")
	// ErrBootstrapped refuses to found a cluster in a directory that has been used.
	ErrBootstrapped = errors.New("the directory already holds a Raft log")
	// ErrCorrupt marks a log that fails its checksums.
	ErrCorrupt = wal.ErrCorrupt
)

// StateMachine is one shard's state. The host never overlaps calls on one machine, except for Flush, which
// may run beside any other.
type StateMachine interface {
	// Applied returns the index of the last entry that the state holds. After a crash it may be older than
	// before, and the host replays the rest.
	Applied() uint64
	// Apply applies the next entry. data is empty for Raft's own entries, and must be neither kept nor
	// changed. An error stops the node.
	Apply(index uint64, data []byte) (accepted bool, err error)
	// Flush makes everything applied so far durable. It is called rarely, on all machines at once.
	Flush() error
	// RaftSnapshot returns a cheap view of the present state, to be streamed later from another goroutine.
	RaftSnapshot() (RaftSnapshot, error)
	// Restore replaces the state with a snapshot's: atomically and durably, or not at all if r fails.
	Restore(index uint64, r io.Reader) error
	// Destroy empties the state, so that Applied returns zero.
	Destroy() error
}

// RaftSnapshot is a state machine at one index.
type RaftSnapshot interface {
	Index() uint64
	io.WriterTo
	io.Closer
}

// Transport is what a host needs of a *peer.Transport.
type Transport interface {
	Self() NodeID
	Connect(NodeID)
	Watch(peer.Watcher)
	BeforeCall(func(to NodeID))
	Handle(method string, h peer.Handler)
	HandleStream(method string, h peer.StreamHandler)
	HandleMessage(method string, h peer.MessageHandler)
	Send(to NodeID, method string, msg []byte) error
	SendBulk(ctx context.Context, to NodeID, method string, msg []byte) error
	HasRoom(NodeID) bool
	SlowAt(NodeID) time.Time
	Starved(NodeID) bool
	RoundTrip(NodeID) time.Duration
	Yielding(ctx context.Context, to NodeID, w io.Writer) (io.WriteCloser, error)
	Call(ctx context.Context, to NodeID, method string, req []byte) ([]byte, error)
	Stream(ctx context.Context, to NodeID, method string, req []byte) (io.ReadCloser, error)
}

// Disk is the space that the log and the state machines share.
type Disk interface {
	// Space returns the free bytes as last measured, and how many of them catching up must leave. It must not block.
	Space() (free, kept int64)
	Remeasure()
}

// Config describes a host. Dir, Transport and Machine are required.
type Config struct {
	// Dir holds the Raft log, and nothing else.
	Dir string
	// FS holds Dir. The default is the operating system's.
	FS vfs.FS
	// Transport must be started after Open, and closed after the host.
	Transport Transport
	// Machine returns a shard's state machine. It is called at most once per shard, when this node first
	// holds it, and must not call the host.
	Machine func(ShardID) (StateMachine, error)
	// MarkDir is a directory that outlives the process, and is never restored with Dir.
	// A mark there proves after a process crash that the disk is current. The default is under /dev/shm.
	MarkDir string
	// Generation, if set, changes whenever the machine is restored from a snapshot. It is read at every step, and not after Close.
	Generation func() uint64
	// Room, if set, is asked before and during the download of a snapshot. Its error gives that up, to be tried again later.
	Room func(ShardID) error
	// Disk, if set, limits the entries that are taken from leaders.
	Disk Disk
	// StoreOverdue, if set, says for how long the state machines have waited in vain for their disk. It must not block.
	StoreOverdue func() time.Duration
	// LowOnRoom, if set, says that snapshots must be downloaded one at a time.
	LowOnRoom func() bool
	// Copied says that Dir is known to have been put back from a copy. Two such disks cannot witness for each other, whoever is declared absent.
	Copied bool
	// JustFounded says that the caller has followed the cluster's founding from before any node could start, and has now run Bootstrap.
	// Dir then has no later copy, so no peer need confirm it.
	JustFounded bool
	// RetainBytes is how much log is kept for replicas that are behind, or a quarter of it while none is away. The default is 512 MiB.
	RetainBytes int64
	// AwayBytes, if it is more, is kept in its place while a member is away, as far as the Disk has room to spare.
	AwayBytes int64
	// EntryLifetime is how long after it was written an applied entry may still be in one of the log's files, and is at least
	// a second. A replica that is away for over a third of it may need a snapshot.
	EntryLifetime time.Duration
	// BufferBytes bounds the written entries that stay in memory, and scales what may wait for a slow disk or follower. The
	// default is 64 MiB.
	BufferBytes int64
	// SnapshotRate caps the bytes per second that this node receives in snapshots. The default is 100 MiB.
	SnapshotRate int
	// Linger is the time between a busy node's beats (beat.go). The default is 40 ms, and a
	// negative value turns it off.
	Linger time.Duration
	// TieBreaker makes this node take no proposals. It wins an election only if others lack entries, and hands over once one has them.
	TieBreaker bool
	// Site, if set, names the data centre that a node is in. It must not block.
	Site func(NodeID) (site string, known bool)
	// PreferredLeaders, if set, names the nodes that stand first and second in a shard's elections. It must not block.
	PreferredLeaders func(ShardID) (first, second NodeID)
	// Replaced, if set, names the node whose replica of a shard is to go once this node's votes, or zero. The two then share one
	// vote, until RemoveReplica is called for either or another change is due. It must not block.
	Replaced func(shard ShardID, by NodeID) NodeID
	// Nodes, if set, lists the nodes that may hold replicas, or return with one that has been replaced. It must not block.
	Nodes  func() []NodeID
	Logger *slog.Logger

	// Only tests set these two. afterStep runs under the lock, before anything is sent. A seed of zero is drawn at random.
	afterStep func(*Host)
	seed      uint64
}

// Status is one node's view of replication.
type Status struct {
	Node NodeID
	// Shards lists the replicas on this node, in order.
	Shards []ShardStatus
	// WaitingFor names the nodes whose reports this node needs before it trusts its disk.
	WaitingFor []NodeID
	// AbsenceHelps says that Host.DeclareAbsent, for those nodes, would end the wait of some replica.
	AbsenceHelps bool
	// Copies names the nodes, if there are two or more, whose unverified disks are known to be copies. No declaration helps then.
	Copies []NodeID
	// Slow says why this node leads no shard that another could, or is empty.
	Slow string
	// Writing is how long the log's write that is under way has taken, or else how long the store is overdue.
	Writing time.Duration `json:"-"`
	// LogBytes is the size of the Raft log on disk.
	LogBytes int64
	// Elections counts the terms that this node has won since it started, in shards that had lost their leader.
	Elections uint64
	// Handovers counts the terms that it has won because the leader told it to take over.
	Handovers uint64
	// Syncs counts the log's fsyncs since the start.
	Syncs uint64
	// Snapshots counts the snapshots restored since the start.
	Snapshots uint64
}

const (
	// StateWaiting is the state of a replica that is not known to be current.
	StateWaiting = "waiting"
	// StateForked is that of one that holds entries which its leader lacks, and so takes no part in its shard.
	StateForked = "forked"
)

// Fork names a replica whose history is not its leader's, or is too old to compare.
type Fork struct {
	Shard ShardID
	Node  NodeID
	// Last is where its log ends.
	Last uint64
}

// ShardStatus describes one replica.
type ShardStatus struct {
	Shard ShardID
	// Leader is zero if none is known.
	Leader                      NodeID
	Term, Last, Commit, Applied uint64
	// Holds is Host.Holds.
	Holds bool
	// State is "leader", "follower", "candidate", "joining", "restoring", StateWaiting or StateForked.
	State   string
	Members []Member
}

// Member is one replica in a shard's configuration. While a node rejoins it appears twice: as a lost voter
// and as a learner.
type Member struct {
	Node  NodeID
	Voter bool
	// Replaces names the node with whose voter this one shares a vote, which counts only if both cast it.
	Replaces NodeID `json:",omitzero"`
	// Alive reports that the node is connected and is not known to have lost this replica.
	Alive bool
	// Lag counts the entries, committed over a second ago, that the replica lacks. Only the leader knows it.
	Lag uint64
}
