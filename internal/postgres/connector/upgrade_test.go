package connector

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestTakingOverFromAnEarlierConnector(t *testing.T) {
	for _, release := range []string{"0.5.0", "0.6.0"} {
		t.Run(release, func(t *testing.T) { takeOverFrom(t, release) })
	}
}

func takeOverFrom(t *testing.T, release string) {
	s := newSite(t, utilitySchema+applyFunction+someOrders, utilityMapping).withRequests()
	released, dir := localcluster.ReleasedBinary(t, release), t.TempDir()
	must(t, s.cluster.Profile().Save(filepath.Join(dir, "operator.json")))
	must(t, os.WriteFile(filepath.Join(dir, "utility.toml"), []byte(utilityMapping+"[requests]\nfunction = 'apply'"), 0o600))
	command := func(name string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), released, "postgres", name, "utility.toml", "--profile", "operator.json")
		cmd.Dir, cmd.Env, cmd.Stderr = dir, s.db.Env(), &s.log
		return cmd
	}
	must(t, command("init").Run())
	s.snapshotDatabase()
	old := command("run")
	must(t, old.Start())
	ana, ben := s.crewMember("ana", "north"), s.crewMember("ben", "north")
	must(t, ana.Apply(client.Patch(orderIn("north", 1), client.Fields{"status": "lost"})))
	for _, c := range []*client.Client{ana, ben, ana} {
		s.addHours(c, 1, 1)
		must(t, command("check").Run())
	}
	s.held(ana)
	problems, err := ana.Problems()
	must(t, err)
	must(t, ana.Resolve(problems[0].ID))
	free := s.lock(2)
	s.addHours(ben, 2, 1)
	s.awaitSQL("SELECT count(*) = 1 FROM grouplog.waiting")

	r := s.run()
	s.awaitLog("standing by")
	must(t, old.Process.Kill())
	_ = old.Wait() // it says that it was killed
	s.awaitSQL("SELECT format = 3 FROM grouplog.connector")
	wantError(t, command("run").Run(), "exit status")
	free()
	if _, codes := s.problemsOf(ana); codes != "" {
		t.Error("a refusal has come again: ", codes)
	}
	s.wantTexts("SELECT sum(hours) FROM work_order", "4")
	if _, since, _ := strings.Cut(s.log.String(), "standing by"); release == "0.6.0" && strings.Contains(since, "copying type=order") {
		t.Error("the upgrade has copied the orders again")
	}

	// The backup has the old format, and the verdicts were first given under it.
	want := s.takeTurns()
	r.stop()
	s.restoreDatabase()
	s.resync()
	s.wantTexts(history, want...)
	s.wantLines(s.records(), s.texts(utilityRecords))
}
