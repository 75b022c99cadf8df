package auth

import "github.com/grouplog/grouplog/internal/format/scopes"

// Everything is the scope that covers every region and type.
const Everything = "*/*"

// fleetRegion is the region that every token may read.
const fleetRegion = "_fleet"

// Scope returns the scope that covers exactly one region and type, whatever their names hold.
func Scope(region, typ string) string { return scopes.Escape(region) + "/" + scopes.Escape(typ) }

// RegionScope returns the scope that covers every type in one region.
func RegionScope(region string) string { return scopes.Escape(region) + "/*" }

// ScopesCover reports whether a grant's scopes, as text, cover a region and type.
func ScopesCover(texts []string, region, typ string) bool {
	set, err := scopes.Parse(texts)
	return err == nil && set.Covers(region, typ)
}

// ScopesReach reports whether they cover any type in a region.
func ScopesReach(texts []string, region string) bool {
	set, err := scopes.Parse(texts)
	return err == nil && set.Reaches(region)
}
