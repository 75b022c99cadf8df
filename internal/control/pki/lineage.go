package pki

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// Mark names one state of a cluster's CA and operator credential, without any secret. Each epoch counts generations by itself,
// so they order the marks of one epoch only.
type Mark struct {
	Epoch      uint64 `json:"epoch"`
	Generation int    `json:"generation"`
	// Sum is the same wherever the same keys are accepted. It is empty if that is unknown.
	Sum string `json:"sum,omitempty"`
}

// Mark returns the mark of the keys that a node accepts.
func (t Trust) Mark() Mark {
	return Mark{t.Cluster.Epoch, t.Generation, fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, t.Operators, t.CA)))}
}

// Mark returns the mark of the keys as they are.
func (a *Authority) Mark() Mark {
	return Trust{Cluster: a.Cluster, Generation: a.Generation, Operators: a.operatorHashes(), CA: a.Profile().CA}.Mark()
}

// Lineage returns the marks that the keys are known to have had, ending with the present one.
func (a *Authority) Lineage() []Mark { return append(slices.Clone(a.Former), a.Mark()) }

func (a *Authority) operatorHashes() (hashes []string) {
	for _, credential := range a.Operator.accepted() {
		hashes = append(hashes, hashCredential(credential))
	}
	return hashes
}
