package device

import (
	"errors"
	"time"

	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Failures of a Store that cost one table, and not the whole sync.
var (
	ErrMismatch = errors.New("the copy does not match its digest")
	ErrDiskFull = errors.New("the device's disk is full")
)

// Store keeps what the engine decides. Each call is atomic, and keeps nothing that it is given but content.
// The engine holds its own State in memory, so a store serves one engine at a time.
type Store interface {
	// Load returns the state that the calls below have left.
	Load() (*State, error)
	SaveCluster(Cluster) error
	SaveNeeds([]Need) error
	// ChangeEpoch saves the cluster, forgets all models and staging, and makes the retained uploads pending again.
	// It returns them, oldest first.
	ChangeEpoch(Cluster) ([]*Upload, error)

	// SaveModels replaces a table's models, and returns what Table.Models is to hold for them.
	SaveModels(table record.Table, models []*pb.Model) ([]*pb.Model, error)
	// Stage cuts a group's staged bytes off at offset, appends data, and saves their description.
	Stage(table record.Table, stage *Stage, offset uint64, data []byte) error
	// KeepStaged writes out staged bytes that wait in memory, since no more will follow soon. The next Stage meets any failure.
	KeepStaged()
	// Commit changes a table's records and groups together. It fails with ErrMismatch, changing nothing, if a digest is wrong.
	// A record that it removes stays in view until the table's groups are Whole.
	Commit(*Commit) error

	// SignIn names the user whose token the engine presents. Edits and uploads that have no author become that user's.
	// It reports whether there were any, in which case the engine loads its queue again.
	SignIn(user User) (bool, error)
	// BeginSync comes before a sync learns any position. It returns OwnNeeds.
	BeginSync(now time.Time) ([]Need, error)
	// OwnNeeds returns what the store needs for itself: its requests' verdicts.
	OwnNeeds() ([]Need, error)
	// EndRequests comes before Expire, in a sync that had such needs. It has brought every table up to date but those that are behind.
	EndRequests(behind []record.Table, now time.Time) error
	// Unneeded lists the tables that are not needed, and of which it shows records while the edits of another user wait.
	Unneeded() ([]record.Table, error)
	// Kept lists the places that the needs of a table leave out, and at which it shows such records or they have been found.
	Kept(found map[RecordName]string) (map[record.Table][]string, error)
	// LastEdit is the number of the newest edit ever queued.
	LastEdit() (int64, error)
	// Calls returns the calls that have no answer, oldest first, up to edit number last.
	Calls(last int64) ([]Call, error)
	// FollowsRecords reports whether a call is sent on when its record has moved. If not, calls in different regions need no order.
	FollowsRecords() bool
	// Edits returns those of an upload's edits that the store still has for it, in order. An upload without an ID is not sealed yet.
	Edits(*Upload) ([]Queued, error)
	// OwnValues returns the hashes of the large values in a table's sent edits that the copy does not hold yet. Commit can read a log without them.
	OwnValues(record.Table) ([]uint64, error)
	// Adds lists the tables that have adds or appends without an answer, by author.
	Adds() ([]Add, error)
	// Sums lists the adds and appends that others may make in the store's place, the most pressing first. NoteCounted says which they have.
	Sums() ([]Sum, error)
	NoteCounted(record.Table, []*pb.RepeatMarks) error
	// NoteSuccessors keeps those of a TableStart for a restore.
	NoteSuccessors(record.Table, []*pb.Successor) error
	// TablesWithWork lists those that have edits or problems of any kind, each with whether an edit there has no answer yet.
	TablesWithWork() (unanswered map[record.Table]bool, _ error)
	// CarryOut takes erased values out of that work, and saves the cluster.
	CarryOut(*erasure.Set, Cluster) error
	// Strays lists the records with unanswered edits that have moved, or whose ids the copy has in other regions.
	// With ahead it lists those that a download could make so: their edits are not being sent, and their type is needed elsewhere.
	Strays(ahead bool) ([]Stray, error)
	// NoteMoved says where such a record has gone.
	NoteMoved(s Stray, target string) error
	// NoteMended says which lost edits of such records a recovery has kept in them.
	NoteMended(mended []*pb.Whereabouts_Mended) error
	// ParkMisplaced parks the absent users' calls whose records a restore has taken back to another region, and reports whether there were any.
	// Until their authors sync, reads would have those records without those edits.
	ParkMisplaced() (bool, error)
	// CaughtUp says that every table is up to date and every stray has been asked about, so no record is still on its way.
	CaughtUp() error
	// Restoring returns what is needed to bring a restored cluster up to date. outlived says that a pending upload is Outlived.
	Restoring(outlived bool) (Restoring, error)
	// Suspects returns the unsent calls that depend on a parked one, and are parked too if a claim is refused; see copies.go.
	Suspects() ([]int64, error)
	// HandIns returns the first wanted calls that are still to be handed in. EndHandIn is for one that has been answered.
	HandIns(erasing bool, wanted func(HandIn) bool) ([]HandIn, error)
	EndHandIn(h HandIn, listed bool) error
	// PostponeHandIn keeps one that was refused for a later sync.
	PostponeHandIn(call int64) error
	// SaveQueue is durable when it returns if the change says Sending.
	SaveQueue(*QueueChange) error
	// Expire drops the uploads that have been retained for this long by both clocks. serverTime is zero if the node gave none.
	Expire(retain time.Duration, deviceTime, serverTime time.Time) error
}

// Commit is one atomic change to a table.
type Commit struct {
	Table     *Table           // as it is before the change
	Apply     []*Stage         // in order, each checked against its goal's digest
	Drop      []record.Range   // records to delete afterwards
	Remove    Groups           // groups no longer held as they were
	Add       Groups           // groups held afterwards in their place
	Unstage   []record.GroupID // groups whose staging is over
	Purge     bool             // the table is gone altogether
	Denied    bool             // with Purge: the user has lost access to it, so their saved edits go too
	EscrowKey []byte           // with Denied: what those are kept under, if the server has named it
	Stopped   func() error     // if set, an error from it may end a long deletion, which the next commit takes up
}

// QueueChange is one atomic change to the queue.
type QueueChange struct {
	Recalled   []Call          // they leave their uploads, and are unsent again; see pipeline.go
	Sequence   record.Sequence // the last number given to an upload, afterwards
	Chains     []Chain         // those that have changed
	Sealed     []*Upload
	Renumbered []*Upload
	Lost       []*Upload // a restored cluster lacks them, so their edits have no answer any more
	Vacated    []int64   // calls that leave their uploads and are queued again; see turns.go
	Answered   []*Answer
	Parked     []Call // another copy of the store may have sent them, so they go to the app
	Contested  []Contest
	Expired    []Expiry
	// Sending says that uploads are about to leave. They release the receipts stored so far, so those must be on disk too.
	Sending bool
}

// Answer is the end of a pending upload. One with a Refusal was not acknowledged, and its edits go to the app.
type Answer struct {
	Upload      *Upload
	Epoch       uint64
	Receipt     *pb.Receipt
	Refusal     *pb.Error
	Parked      bool    // with Refusal: another copy of this store may have saved the edits
	Retain      bool    // keep it, to offer again after a restore
	Surrendered bool    // the receipt says only that the office has the edits
	HandedIn    []int64 // with Surrendered: the upload's last edits, which it has taken unless they are out of turn
}
