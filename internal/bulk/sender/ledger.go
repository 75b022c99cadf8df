package sender

import (
	"slices"
	"sync"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// ledger numbers a sender's uploads, and knows which receipts the server may drop.
type ledger struct {
	mu      sync.Mutex
	cluster identity
	above   uint64 // each region's numbers start above this
	regions map[string]*account
}

type account struct {
	last  uint64   // the highest number given out
	sum   uint64   // of that upload's content
	open  []uint64 // numbers without a receipt, ascending
	types []string // of the latest upload, and so known to be writable
}

// number gives an upload its region's next sequence number, and returns its predecessor.
func (l *ledger) number(upload *pb.Upload, sum uint64) *pb.Upload_Predecessor {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.regions == nil {
		l.regions = map[string]*account{}
	}
	a := l.regions[upload.Region]
	if a == nil {
		a = &account{last: l.above}
		l.regions[upload.Region] = a
	}
	after := &pb.Upload_Predecessor{Sequence: a.last, Sum: a.sum}
	if a.last == l.above && l.above > 0 {
		after = nil // it follows whatever an earlier sender has sent
	}
	a.last, a.sum = a.last+1, sum
	a.open, a.types = append(a.open, a.last), upload.Types
	upload.Sequence, upload.StoredThrough = a.last, a.open[0]-1
	return after
}

// settle notes that an upload's receipt has arrived.
func (l *ledger) settle(upload *pb.Upload) {
	if upload.Sequence == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	a := l.regions[upload.Region]
	if i, found := slices.BinarySearch(a.open, upload.Sequence); found && i == 0 {
		a.open = a.open[1:]
	} else if found {
		a.open = slices.Delete(a.open, i, i+1)
	}
}

// releases returns an upload without edits for each region, which releases all its receipts.
func (l *ledger) releases(writer uint64) []*pb.Upload {
	l.mu.Lock()
	defer l.mu.Unlock()
	var uploads []*pb.Upload
	for region, a := range l.regions {
		uploads = append(uploads, &pb.Upload{Region: region, Types: a.types, Writer: writer, StoredThrough: a.last})
	}
	return uploads
}

// identity tells a cluster from all others, and from its own restored backups.
type identity struct{ cluster, epoch uint64 }

// checkCluster fails if the cluster was restored from a backup, which may lack uploads that it had acknowledged.
func (l *ledger) checkCluster(hello *pb.Hello) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := identity{hello.Cluster, hello.Epoch}
	if l.cluster != (identity{}) && l.cluster != now {
		return wire.Refuse(wire.CodeEpochChanged, "the cluster was restored from a backup while uploads were being sent; send them all again")
	}
	l.cluster = now
	return nil
}

func (l *ledger) identity() identity {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.cluster
}
