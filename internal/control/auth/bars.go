package auth

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"
)

// Fold returns the form in which names are compared. Identity providers ignore letter case, and so do those who type a name.
// It goes through the capitals, since two small letters may share one, as σ and ς or i and ı do, and Greek capitals drop their accents.
func Fold(name string) string {
	name = Lower(name)
	if utf8.RuneCountInString(name) == len(name) {
		return name
	}
	return norm.NFC.String(strings.ToLower(cases.Upper(language.Greek).String(name)))
}

// Lower is the narrower form by which a name is reinstated. Two users' names may have the same Fold, and freeing one must not free both.
func Lower(name string) string { return strings.ToLower(norm.NFC.String(name)) }

// Bars is a set of names that are revoked, or ordered erased, and of the lasting ids of the users who had them.
type Bars map[string]struct{}

// NewBars returns a set of these names and ids.
func NewBars(names ...string) Bars {
	bars := make(Bars, len(names))
	for _, name := range names {
		bars[Fold(name)] = struct{}{}
	}
	return bars
}

// Has reports whether any of the names is in the set.
func (b Bars) Has(names ...string) bool {
	return len(b) > 0 && slices.ContainsFunc(names, func(name string) bool {
		_, barred := b[Fold(name)]
		return barred
	})
}

// Names returns all that an operator may call the token's device or user.
func (g *Grant) Names() []string { return append(g.userNames(), g.Device) }

// userNames returns all that an operator may call the token's user. Entra ID's portal shows "oid", and never "sub".
func (g *Grant) userNames() []string {
	return slices.Compact([]string{g.UserID, g.Subject, g.User, cmp.Or(g.oid, g.User)})
}

// revocation is an ErrRevoked that says whose.
type revocation string

func (r revocation) Error() string { return string(r) + " has been revoked" }
func (revocation) Unwrap() error   { return ErrRevoked }

func (p *Policy) checkRevoked(g *Grant) error {
	switch {
	case len(p.Revoked) == 0:
	case g.Device != g.User && p.Revoked.Has(g.userNames()...):
		return revocation("the user " + g.User)
	case p.Revoked.Has(g.Device) && g.Device != g.User:
		return revocation("the device " + g.Device)
	case p.Revoked.Has(g.userNames()...): // one name stands for both
		return revocation(g.User)
	}
	return nil
}

// ordersErase goes by the user if the token names no device.
func (p *Policy) ordersErase(g *Grant) bool {
	return len(p.EraseOrdered) > 0 && (p.EraseOrdered.Has(g.Device) || g.Device == g.Subject && p.EraseOrdered.Has(g.userNames()...))
}
