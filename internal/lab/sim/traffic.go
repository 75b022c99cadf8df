package sim

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
	"github.com/grouplog/grouplog/internal/lab/sim/wan"
)

// trafficControl plays the network's faults on one server's machine, with Linux's tc. It acts on what this machine sends
// to the other servers' machines, and they do the same.
type trafficControl struct {
	device string
	number int
	hosts  []netip.Addr // of every server
	shaped bool         // the device has our queues
}

func newTrafficControl(ctx context.Context, device string, number int, addresses []string) (*trafficControl, error) {
	t := &trafficControl{device: device, number: number}
	for _, address := range addresses {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, err
		}
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
		if err != nil {
			return nil, err
		}
		if slices.Contains(t.hosts, found[0].Unmap()) {
			return nil, fmt.Errorf("faults of the network need a machine for each server, but two are on %s", host)
		}
		t.hosts = append(t.hosts, found[0].Unmap())
	}
	// A missing program, device or permission should not come to light only after the preparation.
	return t, t.run(t.rootQueue() + t.removal())
}

func (t *trafficControl) rootQueue() string {
	return "qdisc add dev " + t.device + " root handle 1: htb\n"
}
func (t *trafficControl) removal() string { return "qdisc del dev " + t.device + " root\n" }

func (t *trafficControl) impose(inForce []scenario.Event) error {
	return t.run(t.commands(inForce))
}

// commands gives each broken link a class of its own. Traffic that has no class is not shaped.
func (t *trafficControl) commands(inForce []scenario.Event) string {
	var classes strings.Builder
	for peer, host := range t.hosts {
		link := scenario.Sites{}.LinkBetween(t.number, peer, len(t.hosts), inForce)
		if !link.Cut && !link.Slow {
			continue
		}
		queue := 1000 // packets
		if link.Cut {
			queue = 0
		}
		class := fmt.Sprintf("1:%x", peer+1)
		fmt.Fprintf(&classes, "class add dev %s parent 1: classid %s htb rate %dbps quantum 1500\n", t.device, class, wan.SlowRate)
		fmt.Fprintf(&classes, "qdisc add dev %s parent %s pfifo limit %d\n", t.device, class, queue)
		fmt.Fprintf(&classes, "filter add dev %s parent 1: protocol ip u32 match ip dst %s flowid %s\n", t.device, host, class)
	}
	var commands string
	if t.shaped {
		commands = t.removal()
	}
	t.shaped = classes.Len() > 0
	if t.shaped {
		commands += t.rootQueue() + classes.String()
	}
	return commands
}

func (t *trafficControl) run(commands string) error {
	cmd := exec.Command("tc", "-batch", "-")
	cmd.Stdin = strings.NewReader(commands)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("shape the traffic on %s with tc: %w: %s", t.device, err, output)
	}
	return nil
}
