package auth

import (
	"fmt"
	"strings"
	"time"
)

// A cutoff ends the tokens that were issued to a device or a user before some moment. It is stored as the revocation of a name
// that includes the moment, so that backups, restores and access logs keep it as they keep any revocation.

const cutoffWord = " before "

// CutoffName returns the name to revoke.
func CutoffName(name string, moment time.Time) string {
	return name + cutoffWord + moment.UTC().Format(time.RFC3339)
}

// ParseCutoff undoes CutoffName, and reports false for any other name.
func ParseCutoff(revoked string) (name string, moment time.Time, ok bool) {
	at := strings.LastIndex(revoked, cutoffWord)
	if at < 0 {
		return "", moment, false
	}
	moment, err := time.Parse(time.RFC3339, strings.ToUpper(revoked[at+len(cutoffWord):]))
	return revoked[:at], moment, err == nil
}

// Cutoffs has each folded name's latest.
type Cutoffs map[string]time.Time

// Cutoffs returns those among the revoked names.
func (b Bars) Cutoffs() Cutoffs {
	cutoffs := Cutoffs{}
	for revoked := range b {
		if name, moment, ok := ParseCutoff(revoked); ok && moment.After(cutoffs[name]) {
			cutoffs[name] = moment
		}
	}
	return cutoffs
}

// Latest returns the latest of these names', or the zero time.
func (c Cutoffs) Latest(names ...string) (latest time.Time) {
	for _, name := range names {
		if moment := c[Fold(name)]; moment.After(latest) {
			latest = moment
		}
	}
	return latest
}

// check calls the token expired, so that its app gets a new one. One that does not say when it was issued may be of any age.
func (c Cutoffs) check(g *Grant) error {
	if len(c) == 0 {
		return nil
	}
	cutoff := c.Latest(append(g.userNames(), g.Device)...)
	if cutoff.IsZero() || g.issued != nil && !g.issued.Before(cutoff) {
		return nil
	}
	return fmt.Errorf("%w: the operator has ended those that were issued before %s", ErrExpired, cutoff.Format(time.RFC3339))
}
