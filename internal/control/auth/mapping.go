package auth

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/format/wire"
)

// Mapping says where an identity provider's tokens keep what grouplog needs. Claim names are matched exactly, and a dot
// steps into an object, as in "realm_access.roles".
type Mapping struct {
	UserClaim string `json:"user_claim,omitempty"` // default "sub"
	// DeviceClaim, if set, must be in every token, or leaving it out would evade a device's revocation.
	DeviceClaim string `json:"device_claim,omitempty"`
	ReadClaim   string `json:"read_claim,omitempty"`  // default "read"
	WriteClaim  string `json:"write_claim,omitempty"` // default "write"
	// RoleClaims list the roles or groups that Roles gives scopes to. The default is "roles" and "groups".
	RoleClaims []string `json:"role_claims,omitempty"`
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

// Default reports whether nothing is set.
func (m *Mapping) Default() bool { return reflect.ValueOf(*m).IsZero() }

var plainMapping, deviceMapping = &Mapping{}, &Mapping{DeviceClaim: "device"}

// ownMapping returns the mapping for one of the cluster's own tokens.
func ownMapping(body map[string]any) *Mapping {
	if _, ok := body["device"]; ok {
		return deviceMapping
	}
	return plainMapping
}

func (m *Mapping) check() error {
	for _, role := range m.Roles {
		scopes, holes := slices.Concat(role.Read, role.Write), strings.Count(role.Name, placeholder)
		if role.Name == "" || holes > 1 {
			return fmt.Errorf("role %q must be a name with at most one %s", role.Name, placeholder)
		}
		if holes == 0 && strings.Contains(strings.Join(scopes, " "), placeholder) {
			return fmt.Errorf("role %q has no %s to put in its scopes", role.Name, placeholder)
		}
		if _, err := parseScopes(scopes); err != nil {
			return fmt.Errorf("role %q: %w", role.Name, err)
		}
	}
	return nil
}

func (m *Mapping) grant(body map[string]any) (*Grant, error) {
	subject, subjectErr := name(body, "")
	user, userErr := name(body, m.UserClaim)
	device, deviceErr := name(body, m.DeviceClaim)
	read, readErr := list(body, cmp.Or(m.ReadClaim, "read"))
	write, writeErr := list(body, cmp.Or(m.WriteClaim, "write"))
	var held []string
	var rolesErr error
	if len(m.Roles) > 0 {
		held, rolesErr = m.rolesIn(body)
	}
	if err := cmp.Or(subjectErr, userErr, deviceErr, readErr, writeErr, rolesErr); err != nil {
		return nil, err
	}
	for _, role := range m.Roles {
		for _, name := range held {
			if text, ok := role.match(name); ok {
				read, write = fill(read, role.Read, text), fill(write, role.Write, text)
			}
		}
	}
	g := &Grant{Subject: subject, UserID: wire.UserID(body), User: user, Device: device, Claims: body, ReadScopes: read, WriteScopes: write}
	g.read, readErr = parseScopes(read)
	g.write, writeErr = parseScopes(write)
	encoded, err := json.Marshal(body)
	g.ClaimsJSON = encoded
	return g, errors.Join(readErr, writeErr, err)
}

func (m *Mapping) rolesIn(body map[string]any) (held []string, _ error) {
	claims := m.RoleClaims
	if len(claims) == 0 {
		claims = []string{"roles", "groups"}
	}
	for _, claim := range claims {
		// Read as no roles, such a token would make a tablet purge what its user may well read.
		if lookup(body["_claim_names"], claim) != nil || claim == "groups" && body["hasgroups"] == true {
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

// lookup finds a claim, or returns nil. Names may themselves hold dots, as URLs do, so a whole name comes first.
func lookup(in any, path string) any {
	object, _ := in.(map[string]any)
	if value, ok := object[path]; ok || object == nil {
		return value
	}
	for i := range path {
		if path[i] != '.' {
			continue
		}
		if value := lookup(object[path[:i]], path[i+1:]); value != nil {
			return value
		}
	}
	return nil
}

// name reads a claim that names a user or a device. The empty claim is "sub".
func name(body map[string]any, claim string) (string, error) {
	claim = cmp.Or(claim, "sub")
	text, _ := lookup(body, claim).(string)
	if text == "" || len(text) > MaxDeviceBytes {
		return "", fmt.Errorf("a token's %q must be a name of 1 to %d bytes", claim, MaxDeviceBytes)
	}
	if text[0] == 0 { // the servers' own names do
		return "", fmt.Errorf("a token's %q may not begin with a NUL character", claim)
	}
	return text, nil
}

// list reads a claim that lists strings. One string is a list of one, except in OAuth's own claims, which divide it at spaces.
func list(body map[string]any, claim string) (texts []string, _ error) {
	switch value := lookup(body, claim).(type) {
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
