package client

import (
	"slices"
	"sync"
)

// attaching lets an Attach take effect as of its call, though its patch has to wait for the file's last byte.
type attaching struct {
	mu      sync.Mutex // held while edits are saved, so that none comes between an attachment's check and its patch
	pending []*attachment
}

// attachment is an Attach that has not ended.
type attachment struct {
	ref       Ref
	field     string
	overtaken bool // by a later call's edit of its field
}

// begin notes an Attach. The caller must call end.
func (a *attaching) begin(ref Ref, field string) (_ *attachment, end func()) {
	begun := &attachment{ref: ref, field: field}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.pending = append(a.pending, begun)
	return begun, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.pending = slices.DeleteFunc(a.pending, func(other *attachment) bool { return other == begun })
	}
}

// inOrder has save store some edits. If they are an attachment's, and that has been overtaken, it leaves them out.
// A put without the field overtakes nothing: its caller has not seen the file, and so has not removed it.
func (a *attaching) inOrder(edits []Edit, of *attachment, save func() error) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if of != nil && of.overtaken {
		return nil
	}
	if err := save(); err != nil {
		return err
	}
	for _, earlier := range a.pending {
		if earlier == of {
			break
		}
		earlier.overtaken = earlier.overtaken || slices.ContainsFunc(edits, func(e Edit) bool {
			_, named := e.Fields[earlier.field]
			return e.Ref == earlier.ref && (named || e.Op == OpDelete)
		})
	}
	return nil
}
