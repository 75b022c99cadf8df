package scopes

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Rules say where tokens have their scopes. The zero value suits the cluster's own.
type Rules struct {
	ReadClaim  string   `json:"read_claim,omitempty"`  // default "read"
	WriteClaim string   `json:"write_claim,omitempty"` // default "write"
	RoleClaims []string `json:"role_claims,omitempty"` // default "roles" and "groups"
	Roles      []Role   `json:"roles,omitempty"`
}

// Role gives scopes to the tokens that list a role or group. One "{}" in Name stands for any text, and is replaced by
// that text in the scopes.
type Role struct {
	Name  string   `json:"name"`
	Read  []string `json:"read,omitempty"`
	Write []string `json:"write,omitempty"`
}

const placeholder = "{}"

// Check says what is wrong with the roles.
func (r Rules) Check() error {
	for _, role := range r.Roles {
		scopes, holes := slices.Concat(role.Read, role.Write), strings.Count(role.Name, placeholder)
		if role.Name == "" || holes > 1 {
			return fmt.Errorf("role %q must be a name with at most one %s", role.Name, placeholder)
		}
		if holes == 0 && strings.Contains(strings.Join(scopes, " "), placeholder) {
			return fmt.Errorf("role %q has no %s to put in its scopes", role.Name, placeholder)
		}
		if _, err := Parse(scopes); err != nil {
			return fmt.Errorf("role %q: %w", role.Name, err)
		}
	}
	return nil
}

// ForTablets returns as much of the rules as decides reads, as in Hello.scope_rules.
func (r Rules) ForTablets() []byte {
	reads := Rules{ReadClaim: r.ReadClaim, RoleClaims: r.RoleClaims}
	for _, role := range r.Roles {
		if len(role.Read) > 0 {
			reads.Roles = append(reads.Roles, Role{Name: role.Name, Read: role.Read})
		}
	}
	text, _ := json.Marshal(reads) // it has only text
	return text
}

// Sum stands for such rules, as in SyncRequest.scope_rules.
func Sum(rules []byte) uint32 {
	if len(rules) == 0 {
		return 0
	}
	return uint32(xxhash.Sum64(rules))
}

// Of returns the scopes in a token's body, with those of its roles.
func (r Rules) Of(body map[string]any) (read, write []string, _ error) {
	read, readErr := list(body, cmp.Or(r.ReadClaim, "read"))
	write, writeErr := list(body, cmp.Or(r.WriteClaim, "write"))
	var held []string
	var rolesErr error
	if len(r.Roles) > 0 {
		held, rolesErr = r.RolesIn(body)
	}
	if err := cmp.Or(readErr, writeErr, rolesErr); err != nil {
		return nil, nil, err
	}
	for _, role := range r.Roles {
		for _, name := range held {
			if text, ok := role.match(name); ok {
				read, write = fill(read, role.Read, text), fill(write, role.Write, text)
			}
		}
	}
	return read, write, nil
}

// RolesIn returns the roles and groups that a token lists.
func (r Rules) RolesIn(body map[string]any) (held []string, _ error) {
	claims := r.RoleClaims
	if len(claims) == 0 {
		claims = []string{"roles", "groups"}
	}
	for _, claim := range claims {
		// Read as no roles, such a token would make a tablet purge what its user may well read.
		if Claim(body["_claim_names"], claim) != nil || claim == "groups" && body["hasgroups"] == true {
			return nil, fmt.Errorf("the identity provider left %q out of the token, as it does for a user with many: have it send only those of this application", claim)
		}
		names, err := list(body, claim)
		if err != nil {
			return nil, err
		}
		held = append(held, names...)
	}
	return held, nil
}

// match returns the text that the placeholder stands for in a role's name.
func (r *Role) match(name string) (text string, ok bool) {
	before, after, pattern := strings.Cut(r.Name, placeholder)
	if !pattern {
		return "", name == r.Name
	}
	rest, starts := strings.CutPrefix(name, before)
	text, ends := strings.CutSuffix(rest, after)
	return text, starts && ends && text != ""
}

// fill appends the scopes with text as a literal, so that a group named "*" gives no wildcard.
func fill(to, scopes []string, text string) []string {
	for _, scope := range scopes {
		to = append(to, strings.ReplaceAll(scope, placeholder, escaper.Replace(text)))
	}
	return to
}

// Claim finds a claim, or returns nil. Names may themselves hold dots, as URLs do, so a whole name comes first.
func Claim(in any, path string) any {
	object, _ := in.(map[string]any)
	if value, ok := object[path]; ok || object == nil {
		return value
	}
	for i := range path {
		if path[i] != '.' {
			continue
		}
		if value := Claim(object[path[:i]], path[i+1:]); value != nil {
			return value
		}
	}
	return nil
}

// list reads a claim that lists strings. One string is a list of one, except in OAuth's own claims, which divide it at spaces.
func list(body map[string]any, claim string) (texts []string, _ error) {
	switch value := Claim(body, claim).(type) {
	case nil:
		return nil, nil
	case string:
		if claim == "scope" || claim == "scp" || value == "" {
			return strings.Fields(value), nil
		}
		return []string{value}, nil
	case []string:
		return slices.Clip(value), nil
	case []any:
		for _, item := range value {
			if text, ok := item.(string); ok {
				texts = append(texts, text)
			}
		}
		if len(texts) == len(value) {
			return texts, nil
		}
	}
	return nil, fmt.Errorf("a token's %q must be a string or a list of strings", claim)
}
