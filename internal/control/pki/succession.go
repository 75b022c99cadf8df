package pki

import (
	"cmp"
	"crypto"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
)

// Succession is what a cluster that was formed from another's survivors knows of that one. Unlike a restore, it cannot be a
// rehearsal, so the other's nodes must stop when they learn of it.
type Succession struct {
	// Former is the epoch that has ended, and First the earliest in a row of such.
	Former uint64 `json:"former"`
	First  uint64 `json:"first"`
	// Proof is for tablets to carry. The former nodes can check it, and no tablet can make it up.
	Proof uint64 `json:"proof"`
}

// ProofBits are those of a number that a proof takes.
const ProofBits uint64 = 1<<64 - 1<<20

// proof is keyed by the hash of an operator credential, which every node has and no tablet does.
func proof(operatorHash string, former Charter, epoch uint64) uint64 {
	mac := hmac.New(sha256.New, []byte(operatorHash))
	mac.Write(fmt.Append(nil, former.Name(), " is succeeded by epoch ", epoch))
	return binary.BigEndian.Uint64(mac.Sum(nil)) & ProofBits
}

// Succeed makes a Successor the cluster of some of the former one's nodes, which keep their ids.
func (a *Authority) Succeed(former *Authority, survivors []Member) {
	a.Members, a.LastID = survivors, former.LastID
	a.Succession = Succession{
		Former: former.Cluster.Epoch, First: cmp.Or(former.Succession.First, former.Cluster.Epoch),
		Proof: proof(hashCredential(former.Operator.Current), former.Cluster, a.Cluster.Epoch),
	}
}

// IsSucceededBy reports whether a number holds the proof that a later epoch has taken this one's place.
func (id *Identity) IsSucceededBy(epoch, number uint64) bool {
	return epoch > id.Cluster.Epoch && slices.ContainsFunc(id.Operators, func(hash string) bool { return proof(hash, id.Cluster, epoch) == number&ProofBits })
}

// Every node offers the protocol for the end of its epoch when it dials, and only a node of the succeeding cluster accepts it.
const endedProtocolPrefix = "grouplog-ended/"

func endedProtocol(cluster string, epoch uint64) string {
	return fmt.Sprintf("%s%s/%d", endedProtocolPrefix, cluster, epoch)
}

// AcrossEpochs reports whether a connection accepted by PeerTLS is from a node whose epoch has ended to one that has succeeded it.
func AcrossEpochs(state tls.ConnectionState) bool {
	return strings.HasPrefix(state.NegotiatedProtocol, endedProtocolPrefix)
}

// EndedBy reports whether such a connection shows this node's own epoch to have ended.
func (id *Identity) EndedBy(state tls.ConnectionState) bool {
	return state.NegotiatedProtocol == endedProtocol(id.Cluster.ID, id.Cluster.Epoch)
}

// Sign shows that a text comes from whoever has the CA's key, and not only the operator credential.
func (a *Authority) Sign(text string) (string, error) {
	root, err := a.Roots.Current.parse()
	if err != nil {
		return "", err
	}
	signature, err := crypto.SignMessage(root.PrivateKey.(crypto.Signer), rand.Reader, []byte(text), crypto.SHA256)
	return hex.EncodeToString(signature), err
}

// Signed reports whether one of the CAs has signed a text.
func (t Trust) Signed(text, signature string) bool {
	raw, _ := hex.DecodeString(signature) // a malformed one matches nothing
	for block, rest := pem.Decode([]byte(t.CA)); block != nil; block, rest = pem.Decode(rest) {
		if root, err := x509.ParseCertificate(block.Bytes); err == nil && root.CheckSignature(x509.ECDSAWithSHA256, []byte(text), raw) == nil {
			return true
		}
	}
	return false
}

// TakeSuccessor stores this node's identity in the cluster that succeeds its own at a path, for UseSuccessor.
func (k *Keyring) TakeSuccessor(path string, next *Identity) error {
	if own := k.Identity(); next.Cluster.ID != own.Cluster.ID || next.Succession.Former != own.Cluster.Epoch || next.Node.ID != own.Node.ID {
		return errors.New("that is not this node's identity in a cluster that succeeds its own")
	}
	return jsonfile.Write(path, format, next)
}

// UseSuccessor goes by the identity at a path, if there is one of a later epoch, until the operator has copied that over the
// node's own file. A node may not be able to write there. Call it before the keyring is used.
func (k *Keyring) UseSuccessor(path string) error {
	var next Identity
	err := jsonfile.Read(path, format, &next)
	if own := k.Identity(); errors.Is(err, fs.ErrNotExist) || err == nil && (next.Cluster.ID != own.Cluster.ID || next.Node.ID != own.Node.ID || next.Cluster.Epoch <= own.Cluster.Epoch) {
		return nil
	}
	id, err := loadIdentity(path)
	if err == nil {
		k.current.Store(id)
		k.fileOutdated.Store(true)
	}
	return err
}

// FileOutdated reports whether the node's own file is still of an epoch that has ended.
func (k *Keyring) FileOutdated() bool { return k.fileOutdated.Load() }
