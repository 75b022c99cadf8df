package pki

import (
	"cmp"
	"crypto/rand"
)

// Rotating is a secret that is replaced in three steps, so that nodes can take each step at
// different times: all accept the new one, all use it, all stop accepting the old one.
type Rotating[T any] struct {
	Next    *T `json:"next,omitempty"`
	Current T  `json:"current"`
	Old     *T `json:"old,omitempty"`
}

// advance takes the next step, and returns its number.
func (r *Rotating[T]) advance(fresh T) int {
	switch {
	case r.Next != nil:
		r.Old, r.Current, r.Next = new(r.Current), *r.Next, nil
		return 2
	case r.Old != nil:
		r.Old = nil
		return 3
	default:
		r.Next = &fresh
		return 1
	}
}

func (r *Rotating[T]) accepted() []T {
	if other := cmp.Or(r.Next, r.Old); other != nil {
		return []T{r.Current, *other}
	}
	return []T{r.Current}
}

// Renew has Save give every node a new key and certificate.
func (a *Authority) Renew() { a.Generation++ }

// RotateRoot takes the next of the three steps to a new CA, and returns its number.
func (a *Authority) RotateRoot() (int, error) {
	a.Former = a.Lineage()
	a.Renew()
	root, err := a.newRoot()
	if err != nil {
		return 0, err
	}
	return a.Roots.advance(root), nil
}

// RotateOperator takes the next of the three steps to a new operator credential, and returns its number.
func (a *Authority) RotateOperator() int {
	a.Former = a.Lineage()
	a.Renew()
	return a.Operator.advance(rand.Text())
}
