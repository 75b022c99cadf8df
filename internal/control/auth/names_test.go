package auth

import "testing"

func TestNoTokenHasOneOfTheServersOwnNames(t *testing.T) {
	if grant, err := plainMapping.grant(map[string]any{"sub": "\x00operator"}); err == nil {
		t.Errorf("got a grant for %q", grant.Subject)
	}
}
