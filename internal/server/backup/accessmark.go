package backup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// A disk's snapshot keeps its inodes, so nothing on it tells an access log from the one that went on. As for a node's data, a mark
// in the machine's memory does: it has a sum of each entry that has been written since the boot.

func sumOf(e admin.AuditEntry) string {
	return fmt.Sprintf("%.12x", sha256.Sum256(fmt.Appendln(nil, e.Node, e.Action, e.Request, e.Status, e.Position)))
}

// openMark also returns the log's entries, of which there must be some.
func (l AccessLog) openMark() (*os.File, []admin.AuditEntry, error) {
	entries, err := l.file.Last(math.MaxInt)
	if err != nil || len(entries) == 0 {
		return nil, nil, errors.Join(err, os.ErrNotExist)
	}
	// Inodes are used again, so the first entry is part of the name, and a new log starts its mark afresh.
	name := fmt.Sprintf("access-%.12x.mark", sha256.Sum256([]byte(identityOf(l.file.Path)+sumOf(entries[0]))))
	mark, err := replica.OpenInMarkDir(os.Getenv("GROUPLOG_MARK_DIR"), name, os.O_APPEND)
	return mark, entries, err
}

// mark cannot fail a command. A mark that lacks an entry would vouch for a snapshot, so it goes, and a restore then asks the operator.
func (l AccessLog) mark(at time.Time) {
	mark, entries, err := l.openMark()
	if err != nil {
		return
	}
	if len(entries) == 1 {
		err = mark.Truncate(0)
	}
	// The log leaves some requests out, and another command may have added to it since.
	for _, logged := range entries {
		if logged.Time.Equal(at) && err == nil {
			_, err = fmt.Fprintln(mark, sumOf(logged))
		}
	}
	if errors.Join(err, mark.Close()) != nil {
		_ = os.Remove(mark.Name()) // it has just been opened, in this user's own folder
	}
}

// marked returns the sums in the log's mark, and whether the log has them all.
func (l AccessLog) marked() (sums []string, whole bool) {
	mark, entries, err := l.openMark()
	if err != nil {
		return nil, true
	}
	text, err := io.ReadAll(mark)
	logged := map[string]bool{}
	for _, e := range entries {
		logged[sumOf(e)] = true
	}
	sums = strings.Fields(string(text))
	return sums, errors.Join(err, mark.Close()) == nil && !slices.ContainsFunc(sums, func(sum string) bool { return !logged[sum] })
}

// gapInMarks says why a log may have been put back to a snapshot since a backup was taken.
func (r *Remains) gapInMarks(b *Backup) string {
	forgotten := false
	for _, w := range r.folders {
		sums, whole := AccessLog{&admin.Audit{Path: w.path}}.marked()
		if !whole {
			return w.path + " has lost entries, as when a disk is put back to a snapshot: name the old nodes' folders with --audit"
		}
		identity := identityOf(w.path)
		original := slices.ContainsFunc(w.log, func(e admin.AuditEntry) bool { return e.From == identity }) // else see gapInCopies
		if at := w.find(backupTaken, b.ID); original && at >= 0 && !slices.Contains(sums, sumOf(w.log[at])) {
			forgotten = true
		}
	}
	if !forgotten || r.CopiesCurrent || b.Format < formatFor(6) { // earlier releases kept no mark
		return ""
	}
	return "this machine has not run without a break since the backup, so its disk may be a snapshot that lacks later revocations: " +
		"name the old nodes' folders with --audit, or pass --accept-copies if the operators' folders are the latest"
}
