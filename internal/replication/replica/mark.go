package replica

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/grouplog/grouplog/internal/replication/replica/wal"
)

const (
	// A mark of version 1 does not name the kernel's boot, and so had to be kept in memory. Version 2 is not tied to its file.
	markVersion    = 3
	kernelBootFile = "/proc/sys/kernel/random/boot_id"
	// A mark's file was changed at most markDelay after the time in it, or markRounding before, if its file system keeps whole seconds.
	markDelay    = 100 * time.Millisecond
	markRounding = 2 * time.Second
)

// markFile is a copy of the log's position that a process crash keeps, a reboot voids and a restore of the data does not
// touch. If it agrees with the disk at a start, the disk is the one that was last written.
//
// A copy of the mark would agree with a copy of the disk. So it names what no copy keeps: its file's inode, and the time at
// which the kernel saw that change.
type markFile struct {
	*os.File
	// kernelBoot goes into the checksum. The mark is never synced, so after a reboot it may be as old as an old disk.
	kernelBoot []byte
	inode      uint64 // likewise
	buf        []byte
}

func defaultMarkDir() string { return fmt.Sprintf("/dev/shm/grouplog-%d", os.Getuid()) }

// OpenInMarkDir opens or creates a file in a Config.MarkDir, with further flags. It refuses a folder or a file that another user
// could have put there, since the default lies in a shared place.
func OpenInMarkDir(markDir, name string, flags int) (*os.File, error) {
	markDir = cmp.Or(markDir, defaultMarkDir())
	if err := os.Mkdir(markDir, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	dir, err := os.Lstat(markDir)
	if err != nil {
		return nil, err
	}
	owner, mode := int(dir.Sys().(*syscall.Stat_t).Uid), dir.Mode()
	if !mode.IsDir() || owner != os.Geteuid() && owner != 0 || mode&0o002 != 0 && mode&fs.ModeSticky == 0 {
		return nil, fmt.Errorf("%s is a link, or a folder that other users control", markDir)
	}
	file, err := os.OpenFile(filepath.Join(markDir, name), os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW|flags, 0o600)
	if err != nil {
		return nil, err
	}
	if _, err := checkPrivate(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func openMark(markDir, logDir string, node NodeID) (*markFile, error) {
	logDir, err := filepath.Abs(logDir)
	if err != nil {
		return nil, err
	}
	// Only Linux has it. Elsewhere there is no default folder either, and one that is given must be in memory.
	kernelBoot, _ := os.ReadFile(kernelBootFile)
	file, err := OpenInMarkDir(markDir, fmt.Sprintf("%.12x-%d.mark", sha256.Sum256([]byte(logDir)), node), 0)
	if err != nil {
		return nil, err
	}
	inode, err := checkPrivate(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &markFile{File: file, kernelBoot: kernelBoot, inode: inode}, nil
}

func checkPrivate(file *os.File) (inode uint64, _ error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	stat := info.Sys().(*syscall.Stat_t)
	if !info.Mode().IsRegular() || stat.Nlink != 1 || int(stat.Uid) != os.Geteuid() {
		return 0, fmt.Errorf("%s is not a plain file of this user's alone", file.Name())
	}
	return stat.Ino, nil
}

// provesDisk reports whether a disk whose log ends with the given batch is current.
func (m *markFile) provesDisk(id identity, last uint64) bool {
	if n := len(id.history); n > 0 && id.history[n-1].batch+1 == last && m.proves(id.history[n-1]) {
		return true // the process died between a boot's first batch and its mark
	}
	return m.proves(logPosition{id.boot, last})
}

// proves reports whether a log that ends at p is current. The log may be one batch ahead, since it is synced
// before the mark is written.
func (m *markFile) proves(p logPosition) bool {
	var stat unix.Stat_t
	if unix.Fstat(int(m.Fd()), &stat) != nil {
		return false
	}
	buf := make([]byte, 64)
	n, _ := m.ReadAt(buf, 0) // what is short or unreadable fails the checksum
	d := newDecoder(buf[:n])
	version, marked := d.atMost(markVersion), d.position()
	// An earlier version gives away only a copy that has kept its time of modification.
	original := stat.Ctim == stat.Mtim
	if version == markVersion {
		delay := time.Duration(stat.Ctim.Nano() - int64(d.Uvarint()))
		original = -markRounding <= delay && delay <= markDelay
	}
	sum := m.checksum(version, buf[:n-len(d.Rest()):n-len(d.Rest())])
	return d.Uvarint() == sum && d.Err() == nil && version != 0 && original &&
		marked.boot == p.boot && (p.batch == marked.batch || p.batch == marked.batch+1)
}

// checksum may overwrite the bytes after content.
func (m *markFile) checksum(version uint64, content []byte) uint64 {
	if version >= 2 {
		content = append(content, m.kernelBoot...)
	}
	if version >= 3 {
		content = appendUints(content, m.inode)
	}
	return uint64(wal.Checksum(content))
}

// write tries again if it was held up for so long that the mark would pass for a copy.
func (m *markFile) write(p logPosition) error {
	for range 5 {
		began := kernelTime()
		m.buf = appendUints(p.append(appendUints(m.buf[:0], markVersion)), uint64(began))
		m.buf = appendUints(m.buf, m.checksum(markVersion, m.buf))
		if _, err := m.WriteAt(m.buf, 0); err != nil || kernelTime()-began <= markDelay {
			return err
		}
	}
	return nil
}

// kernelTime reads the clock that stamps files, which is not the process's own in virtual time.
func kernelTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME, &now) // every system has that clock
	return time.Duration(now.Nano())
}

// discard makes sure that the mark proves nothing. Left behind, it would match a copy of the disk from its last write.
func (m *markFile) discard() error {
	emptied, removed := m.Truncate(0), os.Remove(m.Name())
	_ = m.Close() // nothing in it matters now
	if emptied == nil || removed == nil {
		return nil
	}
	return errors.Join(emptied, removed)
}

// updateMark records that the log is durable up to p. A node runs correctly without a mark, so it gives up one that fails.
func (h *Host) updateMark(p logPosition) error {
	if h.mark == nil {
		return nil
	}
	err := h.mark.write(p)
	if err == nil {
		return nil
	}
	h.warnNoMark(err)
	err, h.mark = h.mark.discard(), nil
	if err != nil {
		return fmt.Errorf("the mark can be neither written nor removed: %w", err)
	}
	return nil
}

func (h *Host) warnNoMark(why error) {
	h.logger.Warn("carrying on without a mark: after its next start this node will ask its peers whether its disk is current", "error", why)
}
