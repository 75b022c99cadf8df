package conformance

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/localpostgres"
)

// startPostgres publishes a new database, and keeps a connector running.
func (p *play) startPostgres(script, mapping string) {
	database := localpostgres.New(p.t)
	conn, err := database.Connect(p.t.Context())
	must(p.t, err)
	_, err = conn.Exec(p.t.Context(), script)
	must(p.t, err)
	must(p.t, conn.Close(p.t.Context()))

	config := filepath.Join(p.dir, "postgres.toml")
	must(p.t, os.WriteFile(config, []byte("database = "+strconv.Quote(database.URL())+"\n"+mapping), 0o600))
	p.operator(nil, "postgres", "init", config)
	connector := exec.CommandContext(p.t.Context(), localcluster.Binary(p.t), "postgres", "run", config, "--profile", p.ProfilePath())
	connector.Stderr = p.t.Output()
	must(p.t, connector.Start())
	p.t.Cleanup(func() { _ = connector.Wait() }) // the context has killed it
}
