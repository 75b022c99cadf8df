package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/grouplog/grouplog/internal/format/record"
)

func (s *Store) incomingDir() string { return s.options.FS.PathJoin(s.options.Dir, "incoming") }

// ingestion is a shard on its way in: a file for each kind of key, which deletes what is there and holds the new rows.
type ingestion struct {
	shard *Shard
	paths []string
	files map[byte]*sstable.Writer
	held  pins

	// The catalog comes before the chunks, and so waits for their addresses.
	catalog []catalogRow
	chunks  map[string]*chunkEntry // still to come, by their key in the transfer
}

type catalogRow struct {
	key, value []byte
	localState *localState
}

// replace makes the shard what next yields until a nil key: the rows of a transfer.
func (s *Shard) replace(next func() (key, value []byte, err error)) (err error) {
	in := &ingestion{shard: s, files: map[byte]*sstable.Writer{}, chunks: map[string]*chunkEntry{}}
	defer func() {
		in.held.release()
		for _, path := range in.paths {
			err = errors.Join(err, s.store.options.FS.RemoveAll(path))
		}
		s.store.uncountedWaste.Store(true) // the old contents, or the new ones if they failed
	}()
	err = in.fill(next)
	for _, file := range in.files {
		err = errors.Join(err, file.Close())
	}
	if err == nil {
		err = s.store.segments.sync()
	}
	if err != nil {
		return err
	}

	s.contents.Lock()
	defer s.contents.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropFiltersLocked()
	if err := s.store.db.Ingest(context.Background(), in.paths); err != nil {
		return err
	}
	s.incarnation++
	s.pageMoves.Add(1)
	s.trimmedTo.Store(0)
	clear(s.overgrown)
	return s.loadState()
}

func (in *ingestion) fill(next func() (key, value []byte, err error)) error {
	for _, kind := range storedKinds {
		if err := in.create(kind); err != nil {
			return err
		}
	}
	for {
		k, value, err := next()
		if err != nil {
			return err
		}
		if k == nil {
			return in.finishCatalog()
		}
		if err := in.take(k, value); err != nil {
			return err
		}
	}
}

func (in *ingestion) create(kind byte) error {
	store := in.shard.store
	path := store.options.FS.PathJoin(store.incomingDir(), strconv.Itoa(int(in.shard.id))+string(kind)+".sst")
	in.paths = append(in.paths, path)
	file, err := store.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	in.files[kind] = sstable.NewWriter(objstorageprovider.NewFileWritable(file), store.pebble.MakeWriterOptions(6, store.db.TableFormat()))
	all := in.shard.key(kind)
	return in.files[kind].DeleteRange(all, all.end())
}

func (in *ingestion) take(k, value []byte) (err error) {
	if len(k) < prefixSize || !slices.Contains(allKinds, k[0]) || k[0] == kindPageAddress || string(k[:prefixSize]) != string(in.shard.key(k[0])) {
		return fmt.Errorf("the Raft snapshot has a row that is not shard %d's: %w", in.shard.id, record.ErrMalformed)
	}
	switch k[0] {
	case kindCatalog:
		return in.takeCatalog(slices.Clone(k), value)
	case kindIndex:
		return nil
	case kindChunk:
		// Format 1 could leave the chunks of a compaction that never finished.
		if awaited := in.chunks[string(k)]; awaited != nil && awaited.size == uint32(len(value)) {
			delete(in.chunks, string(k))
			awaited.extent, err = in.shard.store.segments.write(chunkStream, slices.Clip(value), &in.held)
		}
		return err
	case kindPage:
		at, err := in.shard.store.segments.write(pageStream, slices.Clip(value), &in.held)
		if err != nil {
			return err
		}
		return in.files[kindPageAddress].Set(append([]byte{kindPageAddress}, k[1:]...), at.append(nil))
	}
	return in.files[k[0]].Set(k, value)
}

func (in *ingestion) takeCatalog(k, value []byte) error {
	if _, rest := splitTableKey(k); !isLocalState(rest) {
		in.catalog = append(in.catalog, catalogRow{key: k, value: slices.Clone(value)})
		return nil
	}
	h, err := decodeLocalState(value)
	if err != nil {
		return err
	}
	in.catalog = append(in.catalog, catalogRow{key: k, localState: h})
	for _, snapshot := range h.snapshots {
		for n := range snapshot.chunks {
			in.chunks[string(chunkKey(k, snapshot, n))] = &snapshot.chunks[n]
		}
	}
	return nil
}

func (in *ingestion) finishCatalog() (err error) {
	if len(in.chunks) > 0 {
		return fmt.Errorf("the Raft snapshot of shard %d lacks %d chunks: %w", in.shard.id, len(in.chunks), record.ErrMalformed)
	}
	for _, row := range in.catalog {
		if row.localState != nil {
			row.value, err = row.localState.encode()
		}
		if err == nil {
			err = in.files[kindCatalog].Set(row.key, row.value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
