package pki

import (
	"cmp"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/grouplog/grouplog/internal/replication/peer"
)

// DefaultPort is where a node serves tablets and operators. Its peers use the next port.
const DefaultPort = 7400

// MemberSyntax describes what ParseMember reads.
const MemberSyntax = "[NAME=]HOST[:PORT][/PEERHOST[:PORT][/OPERATORHOST[:PORT]]][@[SITE/]ZONE]"

// Member is what is fixed about a node when it is created.
type Member struct {
	ID          peer.NodeID `json:"id"` // never reused
	Name        string      `json:"name"`
	Address     string      `json:"address"`      // for tablets and operators
	PeerAddress string      `json:"peer_address"` // for other nodes
	// OperatorAddress, if set, is the only one that serves the operator's routes.
	OperatorAddress string `json:"operator_address,omitempty"`
	// Zone names nodes that may fail together, as ZONE or SITE/ZONE. So two sites' zones never share a name.
	Zone  string `json:"zone,omitempty"`
	Relay bool   `json:"relay,omitempty"` // holds no replicas
	// TieBreaker votes and stores replicas, but serves no tablets, and leads only to bring another node up to date.
	TieBreaker bool `json:"tie_breaker,omitempty"`
	// Moved is the generation of the keys at which the node last got new addresses.
	Moved int `json:"moved,omitempty"`
}

// Site is the data centre that the node's zone is in, or empty if none was named.
func (m Member) Site() string {
	if site, _, named := strings.Cut(m.Zone, "/"); named {
		return site
	}
	return ""
}

// FailureDomains names what the node may fail with, as operators read it: "site east", "zone east/rack-1".
func (m Member) FailureDomains() (domains []string) {
	if m.Site() != "" {
		domains = append(domains, "site "+m.Site())
	}
	if m.Zone != "" {
		domains = append(domains, "zone "+m.Zone)
	}
	return domains
}

// AdminAddress is where operators reach the node.
func (m Member) AdminAddress() string { return cmp.Or(m.OperatorAddress, m.Address) }

// Addresses lists every address that the node listens on.
func (m Member) Addresses() []string {
	return slices.DeleteFunc([]string{m.Address, m.PeerAddress, m.OperatorAddress}, func(address string) bool { return address == "" })
}

// A name becomes a file name, and a host goes into a certificate.
var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)

// ParseMember reads a node's description, as in MemberSyntax. The id is left for Authority.Enrol.
func ParseMember(text string) (Member, error) {
	var m Member
	rest, zone, _ := strings.Cut(text, "@")
	if name, after, named := strings.Cut(rest, "="); named {
		m.Name, rest = name, after
	}
	m.Zone = zone
	if strings.HasPrefix(zone, "/") || strings.HasSuffix(zone, "/") {
		return m, fmt.Errorf("node %q is not %s: name both the site and the zone, as in @east/rack-1", text, MemberSyntax)
	}
	public, private, _ := strings.Cut(rest, "/")
	private, operator, hasOperator := strings.Cut(private, "/")
	host, port, err := splitAddress(public, DefaultPort)
	if err != nil {
		return m, fmt.Errorf("node %q is not %s: %w", text, MemberSyntax, err)
	}
	peerHost, peerPort, err := splitAddress(cmp.Or(private, host), port+1)
	if err != nil {
		return m, fmt.Errorf("node %q is not %s: %w", text, MemberSyntax, err)
	}
	m.Address = net.JoinHostPort(host, strconv.Itoa(port))
	m.PeerAddress = net.JoinHostPort(peerHost, strconv.Itoa(peerPort))
	if hasOperator {
		operatorHost, operatorPort, err := splitAddress(cmp.Or(operator, host), port+2)
		if err != nil {
			return m, fmt.Errorf("node %q is not %s: %w", text, MemberSyntax, err)
		}
		m.OperatorAddress = net.JoinHostPort(operatorHost, strconv.Itoa(operatorPort))
	}
	return m, nil
}

// ParseAddress reads HOST[:PORT], and returns it with its port.
func ParseAddress(text string) (string, error) {
	host, port, err := splitAddress(text, DefaultPort)
	if err != nil {
		return "", fmt.Errorf("%q is not HOST[:PORT]: %w", text, err)
	}
	return net.JoinHostPort(host, strconv.Itoa(port)), nil
}

func splitAddress(address string, port int) (string, int, error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		host, portText = strings.Trim(address, "[]"), strconv.Itoa(port)
	}
	number, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || number == 0 {
		return "", 0, fmt.Errorf("bad port %q", portText)
	}
	return host, int(number), checkHost(host)
}

func checkHost(host string) error {
	if ip := net.ParseIP(host); ip.IsUnspecified() || ip == nil && !plainName.MatchString(host) {
		return fmt.Errorf("%q is not a host name or address that others can reach", host)
	}
	return nil
}
