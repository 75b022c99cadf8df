package backup

import (
	"io"

	"github.com/klauspost/compress/zstd"
)

// Records are coded already, but the rows beside them are not, and after an import those are most of a shard.
// The command compresses, so that a backup takes no more of the nodes' cores. See journal/bulk-speed.md.

const (
	// firstCompressedFormat keeps the backup of a cluster that has not been upgraded readable by the release that it runs.
	firstCompressedFormat = 5
	// window is also the memory that a node needs for each shard that it loads.
	window = 8 << 20
)

// compress has fill write the shard's snapshot, and writes its file.
func (s Shard) compress(file io.Writer, fill func(snapshot io.Writer) error) error {
	if !s.Compressed {
		return fill(file)
	}
	snapshot, err := zstd.NewWriter(file, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(window))
	if err != nil {
		return err
	}
	if err := fill(snapshot); err != nil {
		return err
	}
	return snapshot.Close()
}

// decompress passes the snapshot in the shard's file to use. The file's last error is also the snapshot's.
func (s Shard) decompress(file io.Reader, use func(snapshot io.Reader) error) error {
	if !s.Compressed {
		return use(file)
	}
	snapshot, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(window))
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return use(snapshot)
}
