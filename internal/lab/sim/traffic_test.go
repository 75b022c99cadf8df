package sim

import (
	"net/netip"
	"regexp"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
)

func TestEachServerShapesOnlyItsBrokenLinks(t *testing.T) {
	hosts := []netip.Addr{netip.MustParseAddr("192.0.2.0"), netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")}
	fault := func(kind scenario.Kind, servers ...int) scenario.Event {
		return scenario.Event{Kind: kind, Servers: servers}
	}
	shaped := regexp.MustCompile(`limit (\d+)\n.* dst 192.0.2.(\d)`)
	for want, faults := range map[string][]scenario.Event{
		"cut 1,|cut 0,|":                 {fault(scenario.Cut, 0, 1)},
		"cut 2,|cut 2,|cut 0,cut 1,":     {fault(scenario.Partition, 2)},
		"slow 1,|slow 0,slow 2,|slow 1,": {fault(scenario.Slow, 1)},
		"slow 1,cut 2,|slow 0,|cut 0,":   {fault(scenario.Slow, 0), fault(scenario.Cut, 2, 0)},
	} {
		var got []string
		for number := range hosts {
			control, links := &trafficControl{device: "eth0", number: number, hosts: hosts}, ""
			for _, link := range shaped.FindAllStringSubmatch(control.commands(faults), -1) {
				links += map[bool]string{true: "cut ", false: "slow "}[link[1] == "0"] + link[2] + ","
			}
			if healing := control.commands(nil); (healing == control.removal()) != (links != "") {
				t.Errorf("server %d shaped %q, and healed with %q", number, links, healing)
			}
			got = append(got, links)
		}
		if strings.Join(got, "|") != want {
			t.Errorf("%v: shaped %q, want %q", faults, got, want)
		}
	}
}
