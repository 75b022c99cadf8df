package dbfile

import (
	"bytes"
	"encoding/binary"
)

// scrubbed zeroes the unused middle of each page of a table or an index, as the page is written to the file. SQLite leaves copies there
// of the rows that it moves to other pages. They outlast their rows, since secure_delete overwrites only a row itself.
type scrubbed struct{ unmapped }

func (f scrubbed) WriteAt(p []byte, offset int64) (int, error) {
	if len(p) >= blockSize { // SQLite writes one whole page at a time
		start, end := unusedMiddle(p, offset/int64(len(p))+1)
		// A page without a checksum is of a file that has yet to be tuned, which rewrites it.
		if bytes.Count(p[start:end], []byte{0}) < end-start && bytes.HasSuffix(p, pageChecksum(p)) {
			clear(p[start:end])
			copy(p[len(p)-checksumBytes:], pageChecksum(p))
		}
	}
	return f.File.WriteAt(p, offset)
}

// unusedMiddle returns the range between a b-tree page's pointers and its cells. https://sqlite.org/fileformat2.html has the layout.
func unusedMiddle(page []byte, number int64) (start, end int) {
	// Other pages start with a page's number, whose first byte is below 2 in a file under 128 GiB. But one of the pointer map may start with anything.
	if mapped := int64(len(page)-checksumBytes) / 5; (number-2)%(mapped+1) == 0 {
		return 0, 0
	}
	switch page[0] {
	case 2, 5: // interior
		start = 12
	case 10, 13: // leaf
		start = 8
	default:
		return 0, 0
	}
	start, end = start+2*int(binary.BigEndian.Uint16(page[3:])), int(binary.BigEndian.Uint16(page[5:]))
	if start > end || end > len(page)-checksumBytes {
		return 0, 0
	}
	return start, end
}
