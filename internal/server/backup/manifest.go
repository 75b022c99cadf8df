// Package backup copies a running cluster into a folder, checks that folder, and forms a new cluster from it.
//
// A backup is a manifest, the cluster's settings and keys, and one Raft snapshot for each shard. Source and Loader run
// in the nodes; the rest runs in the operator's command, and reaches them through the operator routes.
// The nodes also write continuous backups by themselves (packages shipper and chain), any point of which can be made into such a folder.
package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

const (
	// format covers the folder's layout, the manifest and what the shards' rows mean. It follows the cluster's format, so that a release
	// refuses rows that it would misread. The shards' files and the authority state their own.
	format         = 5
	settingsFormat = 1
)

// formatFor returns the format of a backup of a cluster with this one.
func formatFor(clusterFormat int) int { return max(1, format-(cluster.Format-clusterFormat)) }

const (
	manifestFile  = "manifest.json"
	settingsFile  = "settings.json"
	authorityFile = "authority.json"
)

// Manifest describes a backup. It is written last, so a folder without one is no backup.
type Manifest struct {
	Format  int         `json:"format"`
	ID      string      `json:"id"`
	Cluster pki.Charter `json:"cluster"`
	// Time is by a node's clock. The backup holds everything that was acknowledged before it.
	Time      time.Time    `json:"time"`
	Settings  File         `json:"settings"`
	Authority *File        `json:"authority,omitempty"`
	Shards    []Shard      `json:"shards"`
	Files     *Attachments `json:"files,omitempty"`
	// Salvaged means that the shards were taken from survivors, and are not of one cut.
	Salvaged bool `json:"salvaged,omitempty"`
	// Sum is the SHA-256 of the fields above.
	Sum string `json:"sum"`
	// Folder is where the operator's profile was, and KeysFolder the authority. A restore looks there for later keys and for an AccessLog.
	Folder     string `json:"folder,omitempty"`
	KeysFolder string `json:"keys_folder,omitempty"`
}

// File is what one of a backup's files must hold.
type File struct {
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
}

// Shard is one shard's file.
type Shard struct {
	ID    replica.ShardID `json:"shard"`
	Index uint64          `json:"index"` // of the last Raft entry that it reflects
	// Compressed means that the file is the snapshot in zstd. Its size and checksum are of the file as it is.
	Compressed bool `json:"compressed,omitempty"`
	File
}

func (s Shard) name() string { return fmt.Sprintf("shard-%04d", s.ID) }

func (m *Manifest) sum() string {
	text := fmt.Appendln(nil, m.ID, m.Cluster.ID, m.Cluster.Epoch, m.Cluster.Shards, m.Time.UnixNano(), m.Settings.SHA256)
	if m.Authority != nil {
		text = fmt.Appendln(text, m.Authority.SHA256)
	}
	if m.Files != nil {
		text = fmt.Appendln(text, m.Files.List.SHA256)
	}
	for _, s := range m.Shards {
		text = fmt.Appendln(text, uint16(s.ID), s.Index, s.SHA256)
		if s.Compressed {
			text = fmt.Appendln(text, "compressed")
		}
	}
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:])
}

// Size returns the bytes of all the shards.
func (m *Manifest) Size() (size int64) {
	for _, s := range m.Shards {
		size += s.Size
	}
	return size
}

// Backup is a finished backup in a folder.
type Backup struct {
	Manifest
	// Scratch is a folder with room for a copy of the records, or "" for the temporary one.
	Scratch  string
	findings *Findings
	// Origin is nil for one that was taken by hand.
	Origin *Origin
	dir    string
}

// Open reads a backup's manifest.
func Open(dir string) (*Backup, error) {
	b := &Backup{dir: dir}
	err := jsonfile.Read(b.path(manifestFile), format, &b.Manifest)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s has no %s: it is not a backup, or one that never finished", dir, manifestFile)
	case err != nil:
		return nil, err
	case b.Sum != b.sum() || len(b.Shards) != dataShards(b.Cluster):
		return nil, fmt.Errorf("%s is damaged: it fails its checksum", b.path(manifestFile))
	}
	return b, nil
}

// finish writes all but the shards and attachments, and last the manifest.
func (b *Backup) finish(saved settings, authority *pki.Authority, clusterFormat int) (err error) {
	if authority != nil {
		if err := authority.SaveCopy(b.dir); err != nil {
			return err
		}
		file, err := describe(b.path(authorityFile))
		if err != nil {
			return err
		}
		b.Authority = &file
	}
	if err := jsonfile.Write(b.path(settingsFile), settingsFormat, saved); err != nil {
		return err
	}
	b.Settings, err = describe(b.path(settingsFile))
	if err != nil {
		return err
	}
	b.Sum, b.Format = b.sum(), formatFor(clusterFormat)
	return jsonfile.Write(b.path(manifestFile), b.Format, b.Manifest)
}

func (b *Backup) String() string {
	return fmt.Sprintf("backup %s of cluster %s, epoch %d, as of %s (%.1f MB)", b.ID, b.Cluster.ID, b.Cluster.Epoch, b.Time.Format(time.RFC3339), float64(b.Size())/1e6)
}

func (b *Backup) path(name string) string { return filepath.Join(b.dir, name) }

// dataShards counts the shards that hold records, which are numbered from placement.FleetShard.
func dataShards(charter pki.Charter) int {
	return int(placement.FirstRegionShard-placement.FleetShard) + charter.Shards
}

// settings is the content of settingsFile.
type settings struct {
	Values map[string][]byte `json:"values"`
	Index  uint64            `json:"index,omitempty"` // of the meta shard; backups of the first release have none
}

// summer describes the bytes written to it.
type summer struct {
	hash hash.Hash
	size int64
}

func newSummer() *summer { return &summer{hash: sha256.New()} }

func (s *summer) Write(p []byte) (int, error) {
	s.size += int64(len(p))
	return s.hash.Write(p)
}

func (s *summer) file() File { return File{s.size, hex.EncodeToString(s.hash.Sum(nil))} }

func describe(path string) (File, error) {
	data, err := os.ReadFile(path)
	sum := newSummer()
	_, _ = bytes.NewReader(data).WriteTo(sum) // hashing cannot fail
	return sum.file(), err
}

var errDamaged = errors.New("it is damaged: its size or checksum is not the manifest's")

// checkedReader ends with errDamaged, in place of io.EOF, unless it has read the file wanted.
type checkedReader struct {
	ctx  context.Context
	from io.Reader
	want File
	sum  *summer
}

func checked(ctx context.Context, from io.Reader, want File) io.Reader {
	return &checkedReader{ctx, from, want, newSummer()}
}

func (r *checkedReader) Read(p []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := r.from.Read(p)
	_, _ = r.sum.Write(p[:n])
	if err == io.EOF && r.sum.file() != r.want {
		err = errDamaged
	}
	return n, err
}

// read passes one of the backup's files to use.
func (b *Backup) read(name string, use func(io.Reader) error) error {
	file, err := os.Open(b.path(name))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // it was only read
	if err := use(file); err != nil {
		return fmt.Errorf("%s: %w", b.path(name), err)
	}
	return nil
}
