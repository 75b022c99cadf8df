package pki

import (
	"cmp"
	"crypto"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
)

// Succession marks a cluster that was formed from another's survivors. Unlike a restore, it cannot be a rehearsal, so the other's
// nodes must stop when they learn of it.
type Succession struct {
	// First is the earliest epoch in a row of such.
	First uint64 `json:"first"`
	// Proof is for tablets to carry. The nodes of those epochs can check it, and no tablet can make it up.
	Proof uint64 `json:"proof"`
}

// ProofBits are those of a number that a proof takes.
const ProofBits uint64 = 1<<64 - 1<<20

// proof is keyed by the hash of an operator credential, which every node has and no tablet does.
func proof(operatorHash string, first, epoch uint64) uint64 {
	mac := hmac.New(sha256.New, []byte(operatorHash))
	mac.Write(fmt.Appendf(nil, "epoch %d is succeeded by epoch %d", first, epoch))
	return binary.BigEndian.Uint64(mac.Sum(nil)) & ProofBits
}

// Succeed makes a Successor the cluster of some of the former one's nodes, which keep their ids.
func (a *Authority) Succeed(former *Authority, survivors []Member) {
	first := cmp.Or(former.Succession.First, former.Cluster.Epoch)
	a.Members, a.LastID = survivors, former.LastID
	a.Succession = Succession{first, proof(hashCredential(former.Operator.Current), first, a.Cluster.Epoch)}
}

// IsSucceededBy reports whether a number holds the proof that a later epoch has taken this one's place.
func (id *Identity) IsSucceededBy(epoch, number uint64) bool {
	return id.checkProof(cmp.Or(id.Succession.First, id.Cluster.Epoch), epoch, number)
}

// ReplaceProof is like Succession.Proof, for a restored cluster. It holds against any earlier epoch.
func (a *Authority) ReplaceProof() uint64 {
	return proof(hashCredential(a.Operator.Current), math.MaxUint64, a.Cluster.Epoch)
}

// IsReplacedBy reports whether a number holds the ReplaceProof of a later epoch.
func (id *Identity) IsReplacedBy(epoch, number uint64) bool {
	return id.checkProof(math.MaxUint64, epoch, number)
}

func (id *Identity) checkProof(first, epoch, number uint64) bool {
	return epoch > id.Cluster.Epoch && slices.ContainsFunc(id.Operators, func(hash string) bool { return proof(hash, first, epoch) == number&ProofBits })
}

// otherEpochProtocol is followed by a cluster's id. Two nodes settle on it if they share no epoch, so that each sees the other's certificate.
const otherEpochProtocol = "grouplog-other-epoch/"

// MemberTLS is PeerTLS for a node whose cluster has been formed. Before that, it must show no other epoch's node its certificate.
// It calls succeeded if a certificate holds the proof of survivors, whose CA this node cannot know if they have rotated it.
func (k *Keyring) MemberTLS(succeeded func(epoch uint64)) *tls.Config {
	config := k.PeerTLS()
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		err := verify(state)
		if err != nil && len(state.PeerCertificates) > 0 {
			epoch, _ := OtherEpoch(state)
			number, _ := strconv.ParseUint(strings.Join(state.PeerCertificates[0].Subject.OrganizationalUnit, ""), 10, 64) // 0 if there is none
			if k.Identity().IsSucceededBy(epoch, number) {
				succeeded(epoch)
			}
		}
		return err
	}
	config.NextProtos = append(config.NextProtos, otherEpochProtocol+k.Identity().Cluster.ID)
	return config
}

// successorSubject has the epoch and the proof for the nodes' certificates. Only a cluster of survivors has those,
// and the proof only once it is formed, since anyone who has seen it can pass it on.
func (a *Authority) successorSubject() (subject pkix.Name) {
	if a.Succession.First == 0 {
		return subject
	}
	subject.SerialNumber = strconv.FormatUint(a.Cluster.Epoch, 10)
	if a.Formed {
		subject.OrganizationalUnit = []string{strconv.FormatUint(a.Succession.Proof, 10)}
	}
	return subject
}

// OtherEpoch reports whether a connection accepted by MemberTLS is to a node of another epoch. It returns that if survivors have formed it.
func OtherEpoch(state tls.ConnectionState) (successor uint64, other bool) {
	successor, _ = strconv.ParseUint(state.PeerCertificates[0].Subject.SerialNumber, 10, 64) // 0 if there is none
	return successor, strings.HasPrefix(state.NegotiatedProtocol, otherEpochProtocol)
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

// SaveSuccessor stores this node's identity in the cluster that succeeds its own at a path, for UseSuccessor.
func (k *Keyring) SaveSuccessor(path string, next *Identity) error {
	if own := k.Identity(); next.Cluster.ID != own.Cluster.ID || next.Cluster.Epoch <= own.Cluster.Epoch || next.Node.ID != own.Node.ID {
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
