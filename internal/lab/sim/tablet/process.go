package tablet

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"
)

// Spawn plays the job in a process of its own, and also returns that process's CPU time. binary must be this same
// build of grouplog, whose command `sim tablet` calls Serve. An error is the simulator's, and not the tablet's.
func (j *Job) Spawn(ctx context.Context, binary string) (*Outcome, time.Duration, error) {
	var in, out, complaints bytes.Buffer
	outcome := new(Outcome)
	cmd := exec.CommandContext(ctx, binary, "sim", "tablet")
	// Hundreds of these share a machine, and a tablet has few cores.
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	cmd.Stdin, cmd.Stdout, cmd.Stderr = &in, &out, &complaints
	if err := gob.NewEncoder(&in).Encode(j); err != nil {
		return nil, 0, err
	}
	if err := cmd.Start(); err != nil {
		return nil, 0, fmt.Errorf("start a tablet's process: %w", err)
	}
	err := cmd.Wait()
	if err == nil {
		err = gob.NewDecoder(&out).Decode(outcome)
	}
	if err != nil {
		return &Outcome{Tablet: j.Turn.Fail(fmt.Errorf("its process: %w: %.2000s", err, complaints.Bytes()))}, 0, nil
	}
	return outcome, cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime(), nil
}

// Serve is the other end of Spawn.
func Serve(ctx context.Context, in io.Reader, out io.Writer) error {
	var j Job
	if err := gob.NewDecoder(in).Decode(&j); err != nil {
		return fmt.Errorf("read the job: %w", err)
	}
	return gob.NewEncoder(out).Encode(j.Play(ctx))
}
