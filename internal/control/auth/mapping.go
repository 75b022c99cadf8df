package auth

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"

	"github.com/golang-jwt/jwt/v5"

	"github.com/grouplog/grouplog/internal/format/scopes"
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

// Role gives scopes to the tokens that list a role or group.
type Role = scopes.Role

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

func (m *Mapping) rules() scopes.Rules {
	return scopes.Rules{ReadClaim: m.ReadClaim, WriteClaim: m.WriteClaim, RoleClaims: m.RoleClaims, Roles: m.Roles}
}

func (m *Mapping) grant(body map[string]any) (*Grant, error) {
	subject, subjectErr := name(body, "")
	user, userErr := name(body, m.UserClaim)
	device, deviceErr := name(body, m.DeviceClaim)
	read, write, scopesErr := m.rules().Of(body)
	if err := cmp.Or(subjectErr, userErr, deviceErr, scopesErr); err != nil {
		return nil, err
	}
	var readErr, writeErr error
	g := &Grant{Subject: subject, UserID: wire.UserID(body), User: user, Device: device, ReadScopes: read, WriteScopes: write}
	g.oid, _ = body["oid"].(string)
	g.issued, _ = jwt.MapClaims(body).GetIssuedAt()
	g.read, readErr = scopes.Parse(read)
	g.write, writeErr = scopes.Parse(write)
	encoded, err := json.Marshal(body)
	g.ClaimsJSON = encoded
	return g, errors.Join(readErr, writeErr, err)
}

// name reads a claim that names a user or a device. The empty claim is "sub".
func name(body map[string]any, claim string) (string, error) {
	claim = cmp.Or(claim, "sub")
	text, _ := scopes.Claim(body, claim).(string)
	if text == "" || len(text) > MaxDeviceBytes {
		return "", fmt.Errorf("a token's %q must be a name of 1 to %d bytes", claim, MaxDeviceBytes)
	}
	if text[0] == 0 { // the servers' own names do
		return "", fmt.Errorf("a token's %q may not begin with a NUL character", claim)
	}
	return text, nil
}
