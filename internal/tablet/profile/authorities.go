package profile

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"slices"
)

// authorityName is the common name of a cluster's CA: the cluster's id, and a number that each new CA raises.
const authorityName = "grouplog %s %d"

// AuthorityName returns the common name of a cluster's CA.
func AuthorityName(cluster string, generation int) string {
	return fmt.Sprintf(authorityName, cluster, generation)
}

type authority struct {
	*x509.Certificate
	cluster    string
	generation int
}

func asAuthority(c *x509.Certificate) (a authority, ok bool) {
	a.Certificate = c
	a.cluster, a.generation, ok = parseAuthorityName(c.Subject)
	return a, ok && c.IsCA
}

func parseAuthorityName(subject pkix.Name) (cluster string, generation int, ok bool) {
	_, err := fmt.Sscanf(subject.CommonName, authorityName, &cluster, &generation)
	return cluster, generation, err == nil
}

// Authorities are the cluster's CAs as a tablet has learned them in rotations, in DER, oldest first. They add to the roots that
// the app gave it, and take away those of the cluster's that are older than all of them.
type Authorities [][]byte

func (known Authorities) parse() (list []authority) {
	for _, der := range known {
		if c, err := x509.ParseCertificate(der); err == nil {
			if a, ok := asAuthority(c); ok {
				list = append(list, a)
			}
		}
	}
	return list
}

// OfOtherCluster reports whether the app's roots hold clusters' CAs, and none of the cluster that the known ones are of.
func (known Authorities) OfOtherCluster(configured *tls.Config) bool {
	list := known.parse()
	if len(list) == 0 || configured == nil || configured.RootCAs == nil {
		return false
	}
	var clusters []string
	for _, der := range configured.RootCAs.Subjects() { //nolint:staticcheck // it leaves out only the system's roots, which are no cluster's
		var sequence pkix.RDNSequence
		var subject pkix.Name
		_, _ = asn1.Unmarshal(der, &sequence) // one that does not parse names no cluster
		subject.FillFromRDNSequence(&sequence)
		if cluster, _, ok := parseAuthorityName(subject); ok {
			clusters = append(clusters, cluster)
		}
	}
	return len(clusters) > 0 && !slices.Contains(clusters, list[0].cluster)
}

// TLS returns the app's configuration as changed by the known CAs. One that trusts the system's roots needs no change.
func (known Authorities) TLS(configured *tls.Config) *tls.Config {
	list := known.parse()
	if len(list) == 0 || configured == nil || configured.RootCAs == nil {
		return configured
	}
	config := configured.Clone()
	config.RootCAs = configured.RootCAs.Clone()
	for _, a := range list {
		config.RootCAs.AddCert(a.Certificate)
	}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.VerifiedChains) > 0 && !slices.ContainsFunc(state.VerifiedChains, func(chain []*x509.Certificate) bool { return !retired(list, chain) }) {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: x509.UnknownAuthorityError{Cert: state.PeerCertificates[0]}}
		}
		if configured.VerifyConnection != nil {
			return configured.VerifyConnection(state)
		}
		return nil
	}
	return config
}

// retired reports whether a chain ends at a CA of the cluster that is older than all the known ones.
func retired(known []authority, chain []*x509.Certificate) bool {
	root, ok := asAuthority(chain[len(chain)-1])
	return ok && len(known) > 0 && root.cluster == known[0].cluster && root.generation < known[0].generation
}

// Follow returns the CAs to know after a node has listed those that the cluster accepts. A new one counts only if the key of
// one that is trusted has signed it. Those older than all that the node lists are dropped.
func (known Authorities) Follow(configured *tls.Config, listed Authorities) Authorities {
	if configured == nil || configured.RootCAs == nil {
		return known
	}
	held, roots := known.parse(), known.TLS(configured).RootCAs
	var accepted []authority
	for _, a := range listed.parse() {
		chains, _ := a.Verify(x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}) // none if it fails
		endorsed := slices.ContainsFunc(chains, func(chain []*x509.Certificate) bool {
			signer, ok := asAuthority(chain[len(chain)-1])
			return ok && signer.cluster == a.cluster && !retired(held, chain)
		})
		sameKey := func(h authority) bool { return bytes.Equal(h.RawSubjectPublicKeyInfo, a.RawSubjectPublicKeyInfo) }
		if at := slices.IndexFunc(held, sameKey); at >= 0 {
			accepted = append(accepted, held[at])
		} else if endorsed {
			accepted = append(accepted, a)
		}
	}
	if len(accepted) == 0 {
		return known
	}
	// A node may be a step behind the last one that was asked, so a later CA than it lists stays.
	byAge := func(a, b authority) int { return a.generation - b.generation }
	oldest := slices.MinFunc(accepted, byAge)
	all := slices.SortedStableFunc(slices.Values(append(accepted, held...)), byAge)
	var next Authorities
	for _, a := range slices.CompactFunc(all, func(a, b authority) bool { return byAge(a, b) == 0 }) {
		if byAge(a, oldest) >= 0 {
			next = append(next, a.Raw)
		}
	}
	return next
}
