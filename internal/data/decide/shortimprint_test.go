package decide_test

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/merge"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// What release 0.3.0 left: a record, and its imprint.
var (
	loaded            = [2]string{"put a=1 b=1", "010000690211de2c82522fd391df67786f04f95017"}                         // import a=1 b=1
	loadedAndRemoved  = [2]string{"put b=1", loaded[1]}                                                                // and then patch -a
	loadedTwice       = [2]string{"put a=2 b=2", "010004de16afeb690211de2c8252e6c70cc053786f04f95017"}                 // or import a=2 b=1; patch b=2
	overwrittenExport = [2]string{"put a=2 b=1 c=2", "010004de16afeb690211de2c8252e6c70cc053786f04f950172378b186daa6"} // or patch a=2 c=2; overwrite a=2 b=1 c=2
	editedExport      = [2]string{"put a=2 b=2", "010104de16afeb690211de2c82d2e6c70cc0537826f9733103"}                 // or patch a=2; export a=2 b=2
	lostExport        = [2]string{"put a=1 b=1 c=1", "010000690211de2c82d2e6c70cc053786f04f9501723c1bc0bfaba"}         // put a=1 b=1 c=1; export a=2 b=1 c=1
	caughtUp          = [2]string{"put @p a=2", "0101047a64626e69587a6a7b2cd2e6c70cc053"}                              // import a=1; patch a=2; import @p a=2
)

func TestImprintsOfAnEarlierReleaseUndoNoEdit(t *testing.T) {
	for _, c := range []struct {
		left         [2]string
		script, want string
	}{
		{loaded, "import a=1 b=1", "@ a=1 b=1"},
		{loaded, "import @p a=2 b=1 c=1", "@p a=2 b=1 c=1"},
		{loaded, "export a=5 b=1; import a=2 b=1", "@ a=2 b=1"},
		{loaded, "import a=1 b=1; delete; import a=1 b=1", "none kept"},
		{loaded, "delete; import a=1 b=1", "none kept"},
		{loaded, "patch a=2; import a=2 b=1; import a=1 b=1", "@ a=2 b=1 kept kept_server a"},
		{loadedAndRemoved, "import a=1 b=2", "@ b=2"},
		{loadedAndRemoved, "import a=2 b=1", "@ b=1 kept kept_server a"},
		{loadedTwice, "import a=3 b=1", "@ a=3 b=2"},
		{loadedTwice, "import a=3 b=3", "@ a=3 b=2 kept_server b"},
		{overwrittenExport, "import a=1 b=1", "@ a=2 b=1 c=2 kept kept_server a c"},
		{overwrittenExport, "import a=1 b=5", "@ a=2 b=1 c=2 kept kept_server a b c"},
		{overwrittenExport, "import a=1 b=1; import a=1 b=5", "@ a=2 b=5 c=2"},
		{overwrittenExport, "import a=2 b=1 c=2; import a=1 b=1", "@ a=2 b=1 c=2 kept kept_server a c"},
		{editedExport, "import a=1 b=2", "@ a=2 b=2 kept kept_server a"},
		{lostExport, "import a=2 b=2", "@ a=1 b=1 c=1 kept kept_server b c"},
		{caughtUp, "import a=1", "@p a=2 kept kept_server a"},
		{caughtUp, "import @p a=2; import a=1", "@p a=2 kept kept_server a"},
	} {
		playAfter(t, c.left, c.script, c.want)
	}
}

// playAfter plays a script on what release 0.3.0 left.
func playAfter(t *testing.T, left [2]string, script, want string) *decidetest.Shard {
	t.Helper()
	s, table := decidetest.New(t, 1, 32<<20), record.Table{Region: "r", Type: "t"}
	stored, err := hex.DecodeString(left[1])
	s.Check(err)
	s.Edit("r", scriptedEdit(left[0]))
	s.Check(s.Do(t.Context(), decide.Job{Decide: func(b *decide.Batch) error { b.Entry.SetImprint(table, "1", stored); return nil }}))
	var receipt *pb.Receipt
	for step := range strings.SplitSeq(script, "; ") {
		receipt = s.Edit("r", scriptedEdit(step))
	}
	if got := describeImport(s, "r", "1", receipt); got != want {
		t.Errorf("%s; %s: got %q, want %q", left[0], script, got, want)
	}
	return s
}

func TestARowThatMayBeOldFreezesNoField(t *testing.T) {
	// The file agrees with the record, and then goes back to a row that release 0.3.0 imported.
	const doubted = "import a=2 b=1 c=2; import a=1 b=1; "
	for script, want := range map[string]string{
		doubted + "import a=1 b=1":                                      "@ a=2 b=1 c=2 kept",
		doubted + "import a=3 b=1 c=3":                                  "@ a=3 b=1 c=3",
		doubted + "import a=1 b=5; import a=3 b=5 c=3":                  "@ a=3 b=5 c=3",
		doubted + "import a=3 b=1 c=3; import a=1 b=1":                  "@ a=1 b=1",
		doubted + "import b=1; import a=1 b=5":                          "@ a=2 b=5 c=2 kept_server a",
		doubted + "patch a=7; import a=3 b=1 c=3":                       "@ a=7 b=1 c=3 kept_server a",
		doubted + "patch -a; import a=3 b=1":                            "@ b=1 c=2 kept kept_server a",
		doubted + "patch a=7; import a=1 b=1; patch a=2; import a=3":    "@ a=2 c=2 kept_server a",
		doubted + "patch -c; import a=1 b=1; patch c=2; import a=1 c=3": "@ a=2 c=2 kept_server c",
		// No file has had these values, which may be an export's.
		"import a=1 b=1; import a=3 b=1 c=3": "@ a=2 b=1 c=2 kept kept_server a c",
	} {
		playAfter(t, overwrittenExport, script, want)
	}
}

func TestANewRowTakesNoAgreedValueBackToOneOfAnEarlierRelease(t *testing.T) {
	for script, want := range map[string]string{
		"import @p a=2; import a=1 b=5":            "@p a=2 b=5 kept_server a",
		"import @p a=2; patch c=1; import a=1 b=5": "@p a=2 b=5 c=1 kept_server a",
		// The earlier row, a=1, cannot be made of this one and the record.
		"import @p a=2 b=4; import a=1 b=5 c=5 d=5 e=5 f=5 g=5 h=5": "@p a=2 b=5 c=5 d=5 e=5 f=5 g=5 h=5 kept_server a",
		// Nor is it known that files never had this value, until the operator says that their history starts anew.
		"import @p a=2; import a=3 b=5":                                          "@p a=2 b=5 kept_server a",
		"baseline @p a=2; import a=3 b=5":                                        "@p a=3 b=5",
		"import @p a=2; baseline @p a=2; import a=3 b=1 c=1 d=1 e=1 f=1 g=1 h=1": "@p a=3 b=1 c=1 d=1 e=1 f=1 g=1 h=1",
		"baseline @p a=2; import b=1":                                            "@p a=2 b=1 kept_server a",
	} {
		playAfter(t, caughtUp, script, want)
	}
}

func TestABaselineEndsTheDoubtsAboutAnEarlierRelease(t *testing.T) {
	for script, want := range map[string]string{
		// An emptied cell, and a row from before the upgrade.
		"baseline a=1 b=1":                     "@ a=1 b=1",
		"baseline a=2 b=1 c=2; import a=1 b=1": "@ a=1 b=1",
		"import a=2 b=1 c=2; baseline a=2 b=1 c=2; import a=1 b=1; import a=2 b=1": "@ a=2 b=1",
		// Fields that have stopped following the file.
		"import a=1 b=1; import a=3 b=1 c=3; baseline a=3 b=1 c=3": "@ a=3 b=1 c=3",
		"import a=1 b=1; baseline a=1 b=1; import a=2 b=1 c=2":     "@ a=2 b=1 c=2",
		"import a=2 b=1 c=2; import a=1 b=1; baseline a=1 b=1":     "@ a=1 b=1",
		// It undoes no edit that is known to be another writer's.
		"patch a=7; baseline a=1 b=1":                                               "@ a=7 b=1 kept_server a",
		"import a=1 b=1; patch a=7; baseline a=1 b=1":                               "@ a=7 b=1",
		"patch a=7; baseline a=7 b=1 c=2; import b=1 c=2":                           "@ a=7 b=1 c=2 kept kept_server a",
		"baseline a=2 b=1 c=2; patch a=7; baseline a=7 b=1 c=2; import a=2 b=1 c=2": "@ a=7 b=1 c=2 kept kept_server a",
	} {
		playAfter(t, overwrittenExport, script, want)
	}
}

// A file may take a record back to a region that it has left only if an import put it where it is.
func TestABaselineTakesARecordsRegionForTheFilesOwn(t *testing.T) {
	for script, want := range map[string]string{"import a=1 b=1": "agreed", "import a=1 b=1; baseline a=1 b=1; import a=1 b=1": "here"} {
		s := playAfter(t, loaded, script, "@ a=1 b=1")
		imprints, err := s.Replicas[0].Imprints(record.Table{Region: "r", Type: "t"}, []string{"1"})
		if s.Check(err); merge.WhereImported(imprints["1"], "r") != want {
			t.Errorf("%s: want %s", script, want)
		}
	}
}
