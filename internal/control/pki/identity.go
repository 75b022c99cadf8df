package pki

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/tablet/profile"
)

// Identity is all that a node needs to start, even with an empty disk.
type Identity struct {
	Cluster    Charter `json:"cluster"`
	Node       Member  `json:"node"`
	Generation int     `json:"generation"`
	// Seeds are the peer addresses to try until the cluster has told the node of the present ones.
	Seeds map[peer.NodeID]string `json:"seeds"`
	// Moves holds Member.Moved for the seeds that have moved.
	Moves map[peer.NodeID]int `json:"moves,omitempty"`
	// Authorities is what tablets are told, so that they follow a rotation of the CA.
	Authorities profile.Authorities `json:"authorities,omitempty"`
	Operators   []string            `json:"operators"` // hashes of the operator credentials
	CA          string              `json:"ca"`
	Succession  Succession          `json:"succession,omitzero"`
	KeyPair

	certificate tls.Certificate
	roots       *x509.CertPool
}

// A credential is 130 random bits, so a plain hash hides it.
func hashCredential(credential string) string {
	sum := sha256.Sum256([]byte(credential))
	return hex.EncodeToString(sum[:])
}

func loadIdentity(path string) (*Identity, error) {
	id := &Identity{roots: x509.NewCertPool()}
	err := jsonfile.Read(path, format, id)
	if err != nil {
		return nil, err
	}
	id.roots.AppendCertsFromPEM([]byte(id.CA))
	id.certificate, err = id.parse()
	if err == nil {
		// Whether it has expired is for the peers to say, since this machine's clock may be wrong.
		err = verifyUnexpired(id.certificate.Leaf, id.roots, time.Time{})
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a usable node identity: %w", path, err)
	}
	return id, nil
}

// Expires is when the node's certificate runs out.
func (id *Identity) Expires() time.Time { return id.certificate.Leaf.NotAfter }

// Keyring is a running node's Identity. It follows the file, so keys change without a restart.
type Keyring struct {
	path         string
	current      atomic.Pointer[Identity]
	learned      atomic.Pointer[Trust]
	now          atomic.Pointer[func() time.Time]
	fileOutdated atomic.Bool // see UseSuccessor
}

// OpenKeyring reads an identity file.
func OpenKeyring(path string) (*Keyring, error) {
	id, err := loadIdentity(path)
	if err != nil {
		return nil, err
	}
	if clock.Now().After(id.Expires()) {
		slog.Error("this node's certificate has expired, unless its clock is wrong: renew it with `grouplog certs renew`", "expired", id.Expires())
	}
	k := &Keyring{path: path}
	k.current.Store(id)
	return k, nil
}

// Identity returns the identity in use. Its Cluster and Node never change.
func (k *Keyring) Identity() *Identity { return k.current.Load() }

// Follow picks up changes to the file until ctx ends. A bad file leaves the present keys in use.
func (k *Keyring) Follow(ctx context.Context) { followFiles(ctx, k.reload) }

func followFiles(ctx context.Context, reload func() error) {
	var reported string
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(loops.OnGrid(2 * time.Second)):
		}
		if err := reload(); err != nil && err.Error() != reported {
			reported = err.Error()
			slog.Error("keeping the present keys", "error", err)
		}
	}
}

func (k *Keyring) reload() error {
	old := k.Identity()
	id, err := loadIdentity(k.path)
	if err == nil && id.Cluster == old.Cluster {
		k.fileOutdated.Store(false)
	}
	if err != nil || id.Certificate == old.Certificate || k.FileOutdated() {
		return err
	}
	if id.Cluster == old.Cluster && id.Node.ID == old.Node.ID && id.Node.Moved > old.Node.Moved {
		return fmt.Errorf("%s gives this node the address %s: restart it to move there", k.path, id.Node.Address)
	}
	if id.Cluster != old.Cluster || id.Node != old.Node {
		return fmt.Errorf("%s now describes node %s of cluster %s, not this one", k.path, id.Node.Name, id.Cluster.ID)
	}
	if id.Generation < old.Generation {
		return fmt.Errorf("%s is of generation %d, and the keys in use are of %d", k.path, id.Generation, old.Generation)
	}
	k.current.Store(id)
	slog.Info("loaded new keys", "generation", id.Generation, "expires", id.Expires())
	return nil
}

// IsOperator reports whether credential is the operator's.
func (k *Keyring) IsOperator(credential string) bool {
	return slices.Contains(k.Trust().Operators, hashCredential(credential))
}

// MetricsCredential returns the credential that may read /metrics and do nothing else. It is derived from the operator's, so
// it needs no step of its own and is rotated with that.
func MetricsCredential(operator string) string { return metricsCredential(hashCredential(operator)) }

func metricsCredential(operatorHash string) string {
	return "metrics-" + hashCredential("metrics " + operatorHash)[:32]
}

// MayScrape reports whether credential is the operator's, or the one for metrics.
func (k *Keyring) MayScrape(credential string) bool {
	given := hashCredential(credential)
	return slices.ContainsFunc(k.Trust().Operators, func(operator string) bool {
		return given == operator || given == hashCredential(metricsCredential(operator))
	})
}

// ServerTLS is for tablets and operators. The chain is the node's certificate alone.
func (k *Keyring) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &k.Identity().certificate, nil },
		// Resuming a session saves one signature, and a tablet's next sync is hours away. Small first records only suit a page that renders as it arrives.
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
}

// PeerTLS serves both ends of a connection between nodes. Each must show a certificate from the
// cluster's CA; VerifyPeer then says which node that is.
func (k *Keyring) PeerTLS() *tls.Config {
	config := k.ServerTLS()
	// A restored cluster has its predecessor's CA, and may have its addresses. TLS refuses a peer that names another protocol.
	charter := k.Identity().Cluster
	protocol := fmt.Sprintf("%s/%d", charter.ID, charter.Epoch)
	config.NextProtos = nil
	for _, name := range slices.Backward(peerProtocols) {
		config.NextProtos = append(config.NextProtos, name+protocol)
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &k.Identity().certificate, nil }
	// The built-in checks fix their roots in the configuration, and ours rotate. So each end does the check itself.
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		accepting := k.ServerTLS()
		accepting.NextProtos = config.NextProtos
		accepting.ClientAuth, accepting.VerifyConnection = tls.RequireAnyClientCert, config.VerifyConnection
		return accepting, nil
	}
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return errors.New("the peer showed no certificate")
		}
		return k.verifyPeer(state.PeerCertificates[0])
	}
	return config
}

// VerifyPeer checks that a connection accepted by PeerTLS is from the node that it claims to be.
func VerifyPeer(claimed peer.NodeID, state tls.ConnectionState) error {
	if name := state.PeerCertificates[0].Subject.CommonName; name != commonName(claimed) {
		return fmt.Errorf("expected %s, but the certificate is for %s", commonName(claimed), name)
	}
	return nil
}

// peerProtocols names the protocol between nodes in each of the cluster's formats, from 1. A node offers all, and prefers the newest.
// So a peer that is too old gets far enough to be named in the log.
var peerProtocols = []string{"grouplog-peer/", "grouplog-peer-2/", "grouplog-peer-3/", "grouplog-peer-4/", "grouplog-peer-5/", "grouplog-peer-6/", "grouplog-peer-7/"}

// PeerFormat returns the newest format that both ends of a connection accepted by PeerTLS have.
func PeerFormat(state tls.ConnectionState) int {
	return 1 + slices.IndexFunc(peerProtocols, func(name string) bool { return strings.HasPrefix(state.NegotiatedProtocol, name) })
}
