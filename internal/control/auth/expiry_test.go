package auth

import (
	"errors"
	"testing"
	"time"
)

func TestATokenIsJudgedOnlyIfBothBoundsAgree(t *testing.T) {
	key, now := NewKey(), time.Now()
	token, err := key.IssueAt(now, Claims{Device: "d", Lifetime: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	later := now.Add(2 * time.Hour)
	for name, c := range map[string]struct {
		earliest, latest time.Time
		want             error
	}{
		"before its end":               {now, now, nil},
		"after it":                     {later, later, ErrExpired},
		"around it":                    {now, later, ErrUnavailable},
		"only its own clock, and fast": {time.Time{}, later, ErrUnavailable},
		"or perhaps slow":              {time.Time{}, now, ErrUnavailable},
	} {
		v := NewVerifier(key)
		grant, err := v.Verify(token)
		if err != nil {
			t.Fatal(err)
		}
		v.Time = func() (time.Time, time.Time) { return c.earliest, c.latest }
		grant.time = v.Time
		if _, err := v.Verify(token); !errors.Is(err, c.want) || !errors.Is(grant.CheckExpiry(), c.want) {
			t.Errorf("%s: got %v and %v, want %v", name, err, grant.CheckExpiry(), c.want)
		}
	}
}
