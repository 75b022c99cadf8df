//go:build unix

package dbfile

import "golang.org/x/sys/unix"

// Space returns the bytes that the app may still write to a folder's disk, and the disk's size.
func Space(dir string) (free, total int64, err error) {
	var stat unix.Statfs_t
	err = unix.Statfs(dir, &stat)
	return int64(stat.Bavail) * int64(stat.Bsize), int64(stat.Blocks) * int64(stat.Bsize), err //nolint:unconvert // the types differ between systems
}
