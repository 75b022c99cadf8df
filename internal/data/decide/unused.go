package decide

import "github.com/grouplog/grouplog/proto/pb"

// A writer with many uploads in flight sees them arrive out of order. Its watermark remembers the numbers that were skipped, so that
// the late ones need no search for an earlier receipt. Forgetting one is safe: it costs only that search.

// maxUnusedBytes bounds the watermark, at a bit a number.
const maxUnusedBytes = 4096

func unused(m *pb.Watermark, sequence uint64) bool {
	n := sequence - m.UnusedFrom
	return sequence >= m.UnusedFrom && n/8 < uint64(len(m.Unused)) && m.Unused[n/8]>>(n%8)&1 == 1
}

// noteUsed must come before the watermark's Last moves. A writer that names each upload's predecessor never fills the numbers that it skips.
func noteUsed(m *pb.Watermark, sequence uint64, anyOrder bool) {
	if n := sequence - m.UnusedFrom; unused(m, sequence) {
		m.Unused[n/8] &^= 1 << (n % 8)
	}
	if !anyOrder || sequence <= m.Last || sequence-m.Last == 1 || sequence-m.Last > 8*maxUnusedBytes {
		return
	}
	if len(m.Unused) == 0 || sequence-m.UnusedFrom > 2*8*maxUnusedBytes {
		m.UnusedFrom, m.Unused = m.Last+1, nil
	}
	for n := m.Last + 1 - m.UnusedFrom; n < sequence-m.UnusedFrom; n++ {
		for n/8 >= uint64(len(m.Unused)) {
			m.Unused = append(m.Unused, 0)
		}
		m.Unused[n/8] |= 1 << (n % 8)
	}
}

// trimUnused drops the oldest bits, if they are clear, released or too many.
func trimUnused(m *pb.Watermark) {
	for len(m.Unused) > maxUnusedBytes || len(m.Unused) > 0 && (m.Unused[0] == 0 || m.UnusedFrom+7 <= m.Released) {
		m.UnusedFrom, m.Unused = m.UnusedFrom+8, m.Unused[1:]
	}
	if len(m.Unused) == 0 {
		m.UnusedFrom = 0
	}
}
