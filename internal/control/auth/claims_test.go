package auth

import (
	"strings"
	"testing"

	"github.com/golang-jwt/jwt/v5"
)

func TestLongClaimsKeepTheirDigits(t *testing.T) {
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": "ana", "employee": 1234567890123456789}).SignedString([]byte("unchecked"))
	body := jwt.MapClaims{}
	if err == nil {
		_, _, err = parser.ParseUnverified(token, body)
	}
	if err != nil {
		t.Fatal(err)
	}
	if grant, err := plainMapping.grant(body); err != nil || !strings.Contains(string(grant.ClaimsJSON), ":1234567890123456789") {
		t.Errorf("rules would see %s: %v", grant.ClaimsJSON, err)
	}
}
