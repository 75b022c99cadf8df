package usage

import (
	"bufio"
	"os/exec"
	"testing"
)

func TestAServersChildrenCountWithIt(t *testing.T) {
	// The child fills memory and spends CPU, says so, and waits. Its parent spends only enough to count as started.
	cmd := exec.Command("bash", "-c", `for ((i = 0; i < 100000; i++)); do :; done; read; (printf -v text '%*s' 50000000 ''; for ((i = 0; i < 100000; i++)); do :; done; echo; read); true`)
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = in.Close(), cmd.Wait() }()
	pid := func() int { return cmd.Process.Pid }
	alone, family := NewMeter(pid), NewServerMeter(pid)
	if _, err := in.Write([]byte("\n")); err != nil {
		t.Fatal(err)
	}
	if _, err := bufio.NewReader(out).ReadByte(); err != nil {
		t.Fatal(err)
	}
	child := CPU(Children(pid())[0])
	if got := family.Sample(); child == 0 || got.CPU < child || got.PeakRSS < 50e6 || ServerCPU(pid()) < child {
		t.Errorf("the child has used %v and 50 MB, and the meter says %+v", child, got)
	}
	if got := alone.Sample(); got.PeakRSS >= 50e6 {
		t.Errorf("the parent alone has used %+v", got)
	}
}
