// Package scopes works out which regions and types a token's claims cover. It verifies nothing.
// Servers decide by it, and a shared tablet goes by it while it is offline.
package scopes

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
)

var escaper = strings.NewReplacer("%", "%25", "/", "%2F", "*", "%2A")

// Escape returns a region's or a type's name as a scope has it.
func Escape(name string) string { return escaper.Replace(name) }

// scope is a parsed "region/type".
type scope struct{ region, typ pattern }

// pattern is the literal text around a name's wildcards: one piece if there is none.
type pattern []string

// Set is some scopes.
type Set []scope

// Parse reads scopes, in which * stands for any text.
func Parse(texts []string) (Set, error) {
	scopes, pieces := make(Set, len(texts)), make([]string, 0, 3*len(texts))
	split := func(name string) pattern { // into one allocation, if that has room
		before := len(pieces)
		pieces = slices.AppendSeq(pieces, strings.SplitSeq(name, "*"))
		return slices.Clip(pieces[before:])
	}
	for i, text := range texts {
		region, typ, _ := strings.Cut(text, "/")
		if region == "" || typ == "" || strings.Contains(typ, "/") {
			return nil, fmt.Errorf("scope %q is not region/type (write a / inside a name as %%2F)", text)
		}
		scopes[i] = scope{split(region), split(typ)}
		if !scopes[i].region.unescape() || !scopes[i].typ.unescape() {
			return nil, fmt.Errorf("scope %q has a bad escape (write a %% inside a name as %%25)", text)
		}
	}
	return scopes, nil
}

func (p pattern) unescape() bool {
	for i := range p {
		var err error
		p[i], err = url.PathUnescape(p[i])
		if err != nil {
			return false
		}
	}
	return true
}

func (p pattern) matches(name string) bool {
	if len(p) == 1 {
		return name == p[0]
	}
	rest, ok := strings.CutPrefix(name, p[0])
	for i := 1; ok && i < len(p)-1; i++ {
		_, rest, ok = strings.Cut(rest, p[i])
	}
	return ok && strings.HasSuffix(rest, p[len(p)-1])
}

// Covers reports whether one of them covers a region and type.
func (set Set) Covers(region, typ string) bool {
	for _, s := range set {
		if s.region.matches(region) && s.typ.matches(typ) {
			return true
		}
	}
	return false
}

// Reaches reports whether they cover any type in a region.
func (set Set) Reaches(region string) bool {
	return slices.ContainsFunc(set, func(s scope) bool { return s.region.matches(region) })
}
