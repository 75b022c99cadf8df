package dbfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// filled returns a database of several pointer maps, in which half of the pages are free, and all are still in the log.
func filled(t testing.TB, key []byte) (File, *sqlite3.Conn) {
	f := File{Path: filepath.Join(t.TempDir(), "test.db"), Key: key, PageSize: 4096, AutoVacuum: "INCREMENTAL"}
	must(t, f.Prepare())
	conn, err := f.Connect()
	must(t, err)
	t.Cleanup(func() { must(t, Disconnect(conn)) })
	must(t, errors.Join(f.Tune(conn), conn.Exec(`PRAGMA journal_mode = WAL; PRAGMA secure_delete = ON; PRAGMA wal_autocheckpoint = 0;
		CREATE TABLE t (value BLOB);
		WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 800) INSERT INTO t SELECT randomblob(10000) FROM n;
		DELETE FROM t WHERE rowid % 2`)))
	return f, conn
}

func scan(f File, conn *sqlite3.Conn) (s Scan, err error) {
	for ended := false; !ended && err == nil; {
		ended, err = s.Step(f, conn, 100)
	}
	return s, err
}

func TestScanFindsNothingInASoundFile(t *testing.T) {
	for _, key := range [][]byte{nil, make([]byte, KeySize)} {
		f, conn := filled(t, key)
		if s, err := scan(f, conn); err != nil || s.Doubtful || s.Pages < 2000 {
			t.Errorf("%+v: %v", s, err)
		}
		// An open query keeps the new pages out of the file.
		reader, err := f.ConnectReader(writerMemory)
		must(t, err)
		must(t, errors.Join(reader.Exec("BEGIN; SELECT count(*) FROM t"), conn.Exec("INSERT INTO t VALUES (randomblob(8000000))")))
		_, err = scan(f, conn)
		must(t, errors.Join(err, Disconnect(reader)))
	}
}

func TestScanMissesNoZeroedPageThatIsInUse(t *testing.T) {
	f, conn := filled(t, nil)
	must(t, errors.Join(conn.Exec("PRAGMA incremental_vacuum"), EmptyLog(conn))) // so that every page is in use
	image, err := os.ReadFile(f.Path)
	must(t, err)
	file, err := os.OpenFile(f.Path, os.O_WRONLY, 0)
	must(t, err)
	defer file.Close()
	for at := int64(f.PageSize); at < int64(len(image)); at += int64(f.PageSize) {
		_, err := file.WriteAt(make([]byte, f.PageSize), at)
		must(t, err)
		s := Scan{Pages: at / int64(f.PageSize)}
		if _, err := s.Step(f, conn, 1); !IsDamage(err) && !s.Doubtful {
			t.Fatalf("page %d passed: %v", s.Pages, err)
		}
		_, err = file.WriteAt(image[at:][:f.PageSize], at)
		must(t, err)
	}
}
