package codec

import (
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/grouplog/grouplog/internal/base/heavypool"
)

// The first byte of what no model coded. A modelled code starts with an even byte.
const (
	stored     = 1
	compressed = 3
)

func isModelled(data []byte) bool { return len(data) > 0 && len(data) <= maxCoded && data[0]&1 == 0 }

// window bounds a compressor's memory.
const window = 512 << 10

// Pools keep only as many as are used at once; the library would keep megabytes for every core. Only wrong options can fail.
var (
	compressors = heavypool.Pool{New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithSingleSegment(true),
			zstd.WithWindowSize(window), zstd.WithAllLitEntropyCompression(true))
		return e
	}}
	decompressors = heavypool.Pool{New: func() any {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))
		return d
	}}
)

// pack appends plain as it is or as zstd, whichever is shorter.
func pack(dst, plain []byte) []byte {
	const leastCompressible = 32 // a frame's headers take nine bytes
	start := len(dst)
	if len(plain) >= leastCompressible {
		compressor := compressors.Get().(*zstd.Encoder)
		defer compressors.Put(compressor)
		dst = compressor.EncodeAll(plain, append(dst, compressed))
		if len(dst)-start <= len(plain) {
			return dst
		}
	}
	return append(append(dst[:start], stored), plain...)
}

// unpack appends what pack was given.
func unpack(dst, data []byte, limit int) ([]byte, error) {
	if len(data) == 0 || data[0] != stored && data[0] != compressed {
		return dst, ErrCorrupt
	}
	if data[0] == stored {
		if len(data)-1 > limit {
			return dst, ErrTooLarge
		}
		return append(dst, data[1:]...), nil
	}
	var header zstd.Header
	if header.Decode(data[1:]) != nil || !header.HasFCS {
		return dst, ErrCorrupt
	}
	if header.FrameContentSize > uint64(max(limit, 0)) {
		return dst, ErrTooLarge
	}
	// The decompressor stops at the end of its buffer, and is faster with a little room to spare.
	const spare = 16
	size := int(header.FrameContentSize)
	out := slices.Grow(dst, size+spare)
	decompressor := decompressors.Get().(*zstd.Decoder)
	defer decompressors.Put(decompressor)
	plain, err := decompressor.DecodeAll(data[1:], out[len(dst):len(dst):len(dst)+size+spare])
	if err != nil || len(plain) != size {
		return dst, ErrCorrupt
	}
	return append(out, plain...), nil
}
