package sqlstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

// The learned CAs and addresses outlast an erasure, since the app's own may be long out of date. They are no user's data.
// They wait in a file beside the store until the next opening, so that an app which is killed in between still has them.
const reachSuffix, reachFormat = "-reach", 1

func (s *Store) saveReach() error {
	return jsonfile.Write(s.file.Path+reachSuffix, reachFormat, device.Cluster{Addresses: s.learned.Addresses, Authorities: s.learned.Authorities})
}

func (s *Store) takeReach() error {
	path := s.file.Path + reachSuffix
	var reach device.Cluster
	err := jsonfile.Read(path, reachFormat, &reach)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil { // a damaged one must not keep the store shut
		err := s.write(durable, func(t *tx) {
			var cluster device.Cluster // the old store's, if the kill came before its deletion
			t.setting("cluster", &cluster)
			cluster.Addresses, cluster.Authorities = reach.Addresses, reach.Authorities
			t.saveSetting("cluster", cluster)
		})
		if err != nil {
			return err
		}
	}
	return errors.Join(os.Remove(path), jsonfile.SyncDir(filepath.Dir(path)))
}
