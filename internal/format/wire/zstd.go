package wire

import (
	"bytes"

	"github.com/klauspost/compress/zstd"

	"github.com/grouplog/grouplog/internal/base/heavypool"
)

// MaxBlockSize bounds a log block or a snapshot chunk, uncompressed.
const MaxBlockSize = 48 << 20

var (
	// Digests and the transport already check these bytes, so frames carry no checksum.
	quickEncoder  = encoders(zstd.SpeedFastest)
	tightEncoder  = encoders(zstd.SpeedDefault)
	uploadDecoder = decoders(zstd.WithDecoderMaxMemory(MaxUploadSize))
	blockDecoder  = decoders(zstd.WithDecoderMaxMemory(MaxBlockSize))
)

// An encoderPool keeps only as many as are used at once. The library would keep megabytes for every core.
type encoderPool struct{ heavypool.Pool }

func encoders(level zstd.EncoderLevel) *encoderPool {
	return &encoderPool{heavypool.Pool{New: func() any { return newEncoder(level) }}}
}

func (p *encoderPool) EncodeAll(raw, dst []byte) []byte {
	e := p.Get().(*zstd.Encoder)
	defer p.Put(e)
	return e.EncodeAll(raw, dst)
}

// Unless it is told otherwise, the library stores a block with few repeats as it is, even if it is all base64 or digits.
func newEncoder(level zstd.EncoderLevel) *zstd.Encoder {
	return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(512<<10), zstd.WithAllLitEntropyCompression(true)))
}

// AppendZstd appends a zstd frame of raw, made for speed.
func AppendZstd(dst, raw []byte) []byte { return quickEncoder.EncodeAll(raw, dst) }

// ownCodeSize is how much of a column pays for a zstd block, and so a Huffman code, of its own.
const ownCodeSize = 1 << 10

// compressColumns returns one frame of raw, which ends in columns of these sizes.
func compressColumns(raw []byte, sizes []int) []byte {
	frame := bytes.NewBuffer(make([]byte, 0, len(raw)/2))
	if len(sizes) < 2 {
		return tightEncoder.EncodeAll(raw, frame.Bytes())
	}
	e := tightEncoder.Get().(*zstd.Encoder)
	defer tightEncoder.Put(e)
	e.ResetContentSize(frame, int64(len(raw)))
	waiting := len(raw) // the bytes before the next column
	for _, size := range sizes {
		waiting -= size
	}
	for _, size := range sizes {
		if waiting >= ownCodeSize || size >= ownCodeSize && waiting >= ownCodeSize/8 {
			must(e.Write(raw[:waiting]))
			must(0, e.Flush())
			raw, waiting = raw[waiting:], 0
		}
		waiting += size
	}
	must(e.Write(raw))
	return must(frame, e.Close()).Bytes()
}

type decoderPool struct{ heavypool.Pool }

func decoders(options ...zstd.DOption) *decoderPool {
	options = append(options, zstd.WithDecoderConcurrency(1))
	return &decoderPool{heavypool.Pool{New: func() any { return must(zstd.NewReader(nil, options...)) }}}
}

func (p *decoderPool) DecodeAll(frames, dst []byte) ([]byte, error) {
	d := p.Get().(*zstd.Decoder)
	defer p.Put(d)
	return d.DecodeAll(frames, dst)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
