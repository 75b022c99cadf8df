package replica

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/grouplog/grouplog/internal/format/record"
)

// wireVersion starts every frame, request and reply between hosts.
const wireVersion = 1

const (
	methodFrame     = "replica"
	methodWriteTime = "replica.writeTime"
	methodInquire   = "replica.inquire"
	methodPrepare   = "replica.prepare"
	methodChange    = "replica.change"
	methodSnapshot  = "replica.snapshot"
)

func newPayload(values ...uint64) []byte { return appendUints([]byte{wireVersion}, values...) }

func openPayload(b []byte) *decoder {
	d := newDecoder(b)
	if v := d.Uvarint(); v != wireVersion {
		d.Fail()
		d.versionErr = fmt.Errorf("the peer speaks replication protocol %d, and this build speaks %d", v, wireVersion)
	}
	return d
}

// A frame is all that one node has to tell another at one moment: a header, then items that each start with
// their kind.
const (
	itemMessage = iota + 1 // a Raft message
	itemNote
	itemHeartbeats // ends the frame, unless the frame was cut for size and continues in the next
)

// header carries the handshake. It is in every frame, so that peers always know each other's position.
type header struct {
	// position is where the sender's log is durable.
	position logPosition
	// echo is the receiver's position as the sender remembers it.
	echo logPosition
	// checked is the last echo that the sender has compared with its disk.
	checked logPosition
}

func (h header) append(b []byte) []byte {
	return h.checked.append(h.echo.append(h.position.append(append(b, wireVersion))))
}

type noteKind uint8

const (
	// noteAsk asks for the end of a replica's log, for the barrier round in number.
	noteAsk noteKind = iota + 1
	// noteAnswer gives it in last. Its replica is zero if the sender may not answer.
	noteAnswer
	// noteWant asks the leader to announce commits without delay until it has announced index number.
	noteWant
	// noteWake asks the leader to send again what the sender had to drop.
	noteWake
	// noteLost says that the sender does not have the replica. If that is the receiver's, the sender leads, and has another history.
	// A replica that has been set aside gives the end of its log in last.
	noteLost
	// noteCommit gives the sender's term and commit in last, and its fingerprint there in number. Its replica is zero if its data is
	// about to be discarded.
	noteCommit
	// noteUnseenCommit is the same, for data that is about to be discarded with a commit that no peer may have compared yet.
	noteUnseenCommit
)

// note is a message of the host's own about one shard.
type note struct {
	kind    noteKind
	shard   ShardID
	replica replicaID
	number  uint64
	last    entryID
}

// heartbeat says that the sender leads a shard. Each frame ends with all of them, in place of Raft's own heartbeats and
// commit notices.
type heartbeat struct {
	shard   ShardID
	replica replicaID
	term    uint64
	commit  entryID
}

// eligibility ranks the nodes that could lead a shard, the best first.
type eligibility uint8

const (
	eligible eligibility = iota
	// unfit can lead, though not serve everyone.
	unfit
	ineligible
	// breaksTies leads only until another voter has its entries.
	breaksTies
)

type shardMessage struct {
	shard ShardID
	*pb.Message
	// unread are those of its entries whose data has yet to be read from the log.
	unread []slot
}

type frame struct {
	header
	messages      []shardMessage
	notes         []note
	hasHeartbeats bool
	eligibility   eligibility
	heartbeats    []heartbeat
}

// frameLimit is the size at which a frame is cut, between messages.
const frameLimit = 1 << 20

// encode passes the frame's pieces to emit, and returns the buffer for reuse.
func (f *frame) encode(b []byte, emit func([]byte)) []byte {
	b = f.header.append(b[:0])
	for _, m := range f.messages {
		if len(b) > frameLimit {
			emit(b)
			b = f.header.append(b[:0])
		}
		b = appendMessage(append(b, itemMessage), m)
	}
	for _, n := range f.notes {
		b = appendUints(b, itemNote, uint64(n.kind), uint64(n.shard), uint64(n.replica), n.number, n.last.term, n.last.index)
	}
	if f.hasHeartbeats {
		b = appendUints(b, itemHeartbeats, uint64(f.eligibility), uint64(len(f.heartbeats)))
		for _, c := range f.heartbeats {
			b = appendUints(b, uint64(c.shard), uint64(c.replica), c.term, c.commit.term, c.commit.index)
		}
	}
	emit(b)
	return b
}

func decodeFrame(b []byte) (frame, error) {
	d := openPayload(b)
	if d.Err() != nil {
		return frame{}, d.Err()
	}
	f := frame{header: header{d.position(), d.position(), d.position()}}
	for d.More() {
		switch d.Uvarint() {
		case itemMessage:
			f.messages = append(f.messages, d.message())
		case itemNote:
			f.notes = append(f.notes, note{noteKind(d.atMost(uint64(noteUnseenCommit))), d.shard(), d.replica(), d.Uvarint(), d.entryID()})
		case itemHeartbeats:
			f.hasHeartbeats, f.eligibility = true, eligibility(d.atMost(uint64(breaksTies)))
			f.heartbeats = make([]heartbeat, d.count())
			for i := range f.heartbeats {
				f.heartbeats[i] = heartbeat{d.shard(), d.replica(), d.Uvarint(), d.entryID()}
			}
		default:
			d.Fail()
		}
	}
	return f, d.Err()
}

func appendMessage(b []byte, m shardMessage) []byte {
	b = appendUints(b, uint64(m.shard), 0, uint64(m.GetType()), m.GetFrom(), m.GetTo(), m.GetTerm(), m.GetLogTerm(),
		m.GetIndex(), m.GetCommit(), m.GetRejectHint(), bit(m.GetReject()))
	b = appendUints(record.AppendBytes(b, m.GetContext()), uint64(len(m.GetEntries())))
	for _, e := range m.GetEntries() {
		b = appendEntry(b, e)
	}
	return b
}

// messageFields is a Raft message by value.
type messageFields struct {
	kind                                               pb.MessageType
	from, to, term, logTerm, index, commit, rejectHint uint64
	reject                                             bool
}

// message allocates a message together with the values that its fields point to.
func (f messageFields) message() *pb.Message {
	m := &struct {
		pb.Message
		messageFields
	}{messageFields: f}
	m.Type, m.From, m.To, m.Term, m.LogTerm = &m.kind, &m.from, &m.to, &m.term, &m.logTerm
	m.Index, m.Commit, m.RejectHint, m.Reject = &m.index, &m.commit, &m.rejectHint, &m.reject
	return &m.Message
}

func (d *decoder) message() shardMessage {
	shard, _ := d.shard(), d.bool() // the flag is unused
	m := messageFields{
		pb.MessageType(d.atMost(uint64(pb.MsgPreVoteResp))),
		d.Uvarint(), d.Uvarint(), d.Uvarint(), d.Uvarint(), d.Uvarint(), d.Uvarint(), d.Uvarint(), d.bool(),
	}.message()
	m.Context = d.Bytes()
	for i := range uint64(d.count()) {
		term, kind, data := d.entry()
		m.Entries = append(m.Entries, newEntry(term, m.GetIndex()+1+i, kind, data))
	}
	return shardMessage{shard: shard, Message: m}
}
