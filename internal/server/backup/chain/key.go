package chain

import (
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
)

// KeyFile is the name of a Key's file in the cluster's folder.
const KeyFile = "backup-key.json"

const keyFormat = 1

// The suite of RFC 9180 that secrets are sealed with. Backups are kept for long, so it is a post-quantum hybrid.
var (
	kem      = hpke.MLKEM768X25519()
	kdf      = hpke.HKDFSHA256()
	aead     = hpke.AES256GCM()
	sealInfo = []byte("grouplog continuous backup")
)

// Key opens a chain's secrets. Only the operator has it.
type Key struct{ private hpke.PrivateKey }

// Recipient is a Key's public half, with which the nodes seal them.
type Recipient []byte

type keyFile struct {
	Seed []byte `json:"backup_key"`
}

// NewKey makes a key.
func NewKey() (*Key, error) {
	private, err := kem.GenerateKey()
	return &Key{private}, err
}

// ReadKey reads a key's file.
func ReadKey(path string) (*Key, error) {
	var file keyFile
	if err := jsonfile.Read(path, keyFormat, &file); err != nil {
		return nil, err
	}
	private, err := kem.NewPrivateKey(file.Seed)
	if err != nil {
		return nil, fmt.Errorf("%s is not a backup's key: %w", path, err)
	}
	return &Key{private}, nil
}

// Save writes the key's file.
func (k *Key) Save(path string) error {
	seed, err := k.private.Bytes()
	if err != nil {
		return err
	}
	return jsonfile.Write(path, keyFormat, keyFile{seed})
}

// Recipient returns the public half.
func (k *Key) Recipient() Recipient { return k.private.PublicKey().Bytes() }

// Seal returns the recipient's hash, the encrypted secret, and a hash of both, which tells damage from a wrong key.
func (r Recipient) Seal(secret []byte) ([]byte, error) {
	public, err := kem.NewPublicKey(r)
	if err != nil {
		return nil, err
	}
	encrypted, err := hpke.Seal(public, kdf, aead, sealInfo, secret)
	id := sha256.Sum256(r)
	sealed := slices.Concat(id[:], encrypted)
	sum := sha256.Sum256(sealed)
	return append(sealed, sum[:]...), err
}

// Keys are those that an operator has at hand.
type Keys []*Key

// ErrNoKey means that none of the keys is the one that a secret was sealed for.
var ErrNoKey = errors.New("its secrets are sealed with a key that was not given: name that " + KeyFile + " with --key")

func isIntact(sealed []byte) bool {
	end := len(sealed) - sha256.Size
	return end >= sha256.Size && sha256.Sum256(sealed[:end]) == [sha256.Size]byte(sealed[end:])
}

// open returns the secret in the object of this name.
func (keys Keys) open(name string, sealed []byte) ([]byte, *Key, error) {
	if !isIntact(sealed) {
		return nil, nil, &Fault{Name: name}
	}
	for _, k := range keys {
		if sha256.Sum256(k.Recipient()) == [sha256.Size]byte(sealed) {
			secret, err := hpke.Open(k.private, kdf, aead, sealInfo, sealed[sha256.Size:len(sealed)-sha256.Size])
			if err != nil {
				return nil, nil, &Fault{Name: name}
			}
			return secret, k, nil
		}
	}
	return nil, nil, ErrNoKey
}
