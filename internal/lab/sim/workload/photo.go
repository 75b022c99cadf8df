package workload

import (
	"io"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
)

// Photo is an attachment of random bytes, which are derived from its seed as they are read.
type Photo struct {
	Seed uint64
	Size int64
}

// PhotosOf returns what a tablet has attached to its work.
func (w *Workload) PhotosOf(t *Tablet) (photos []Photo) {
	random, p := w.stream(tabletPhotos, t.Index), w.Photos
	if t.EditCount == 0 || t.Live || random.Float64() >= p.TabletShare {
		return nil
	}
	for range p.Count {
		photos = append(photos, Photo{random.Uint64(), p.Bytes[0] + random.Int64N(p.Bytes[1]-p.Bytes[0]+1)})
	}
	return photos
}

// ReadAt implements io.ReaderAt.
func (p Photo) ReadAt(to []byte, offset int64) (int, error) {
	n, skip := int(max(0, min(int64(len(to)), p.Size-offset))), int(offset%8)
	copy(to, appendRandom(make([]byte, 0, skip+n+8), p.Seed+uint64(offset/8)*golden, skip+n)[skip:])
	if n < len(to) {
		return n, io.EOF
	}
	return n, nil
}

// Reader reads the whole photo.
func (p Photo) Reader() io.Reader { return io.NewSectionReader(p, 0, p.Size) }

// PhotosFloor is what a link needs for so many bytes of photos, on a new connection, if it drops so often meanwhile.
func PhotosFloor(p link.Profile, bytes int64, drops int) time.Duration {
	return unbrokenTime(p, bytes, 0) + time.Duration(drops)*(p.DropLasts+3*p.RTT+p.SlowStartDelay(bytes, p.UpRate))
}
