package backup

import (
	"fmt"
	"path/filepath"
	"syscall"
)

// identityOf tells a file from its copies, by its inode and its folder's. It is empty if there is no such file.
func identityOf(path string) string {
	var file, folder syscall.Stat_t
	if syscall.Stat(path, &file) != nil || syscall.Stat(filepath.Dir(path), &folder) != nil {
		return ""
	}
	return fmt.Sprintf("inodes %d/%d", folder.Ino, file.Ino)
}
