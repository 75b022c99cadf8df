package client

import (
	"errors"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
)

// A reference gives its file once its own writer has uploaded it. These keep the authors of the device's files in step with those of its edits.

// signingIn is the store as the engine sees it.
type signingIn struct {
	*sqlstore.Store
	o *opening
	c *Client
}

func (s signingIn) SignIn(user device.User) (bool, error) {
	adopted, err := s.Store.SignIn(user)
	if err == nil {
		_ = s.o.attributeFiles(user.ID) // records do not wait for files, and the next sync tries again
		s.o.files.Wake()
		_, _ = s.c.followUser(s.o, true) // or else the next read does
	}
	return adopted, err
}

// SaveCluster may change what a provider's token covers.
func (s signingIn) SaveCluster(cluster device.Cluster) error {
	err := s.Store.SaveCluster(cluster)
	_, _ = s.c.followUser(s.o, true) // likewise
	return err
}

// Expire ends a sync, which may have found the cluster restored without changing any record.
func (s signingIn) Expire(retain time.Duration, deviceTime, serverTime time.Time) error {
	defer s.o.files.Wake()
	return errors.Join(s.Store.Expire(retain, deviceTime, serverTime), s.ForgetResults())
}

// ChangeEpoch adds to what an erase hands in.
func (s signingIn) ChangeEpoch(cluster device.Cluster) ([]*device.Upload, error) {
	again, err := s.Store.ChangeEpoch(cluster)
	if err == nil && s.o.erasing.Load() > 0 {
		_ = s.o.oweHandedIn() // the engine must learn of the new epoch all the same
	}
	return again, err
}

// attributeFiles gives each file that has no author to those of the edits which name it, and the rest to a user.
func (o *opening) attributeFiles(user string) error {
	authorless, err := o.files.Authorless()
	if len(authorless) == 0 {
		return err
	}
	uses, err := o.store.FileUses()
	for i := 0; i < len(uses) && err == nil; i++ {
		if authorless[uses[i].Hash] {
			err = o.owe(uses[i].Hash, uses[i].Author)
		}
	}
	if err != nil {
		return err
	}
	return o.files.Attribute(user)
}

func (o *opening) owe(hash, author string) error {
	return errors.Join(o.files.Attribute(author, hash), o.files.Owe(hash, author))
}

// oweFiles has the files that edits take from other users of the device uploaded for the edits' author too.
// Those of a problem that is retried are shown again: no record has named them, so the cluster may have collected them.
func (c *Client) oweFiles(o *opening, user string, edits []sqlstore.Edit, retried bool) error {
	var hashes []string
	for _, e := range edits {
		hashes = append(hashes, c.broughtFiles(e)...)
	}
	if len(hashes) == 0 {
		return nil
	}
	var author string
	var err error
	if user != sqlstore.Undecided {
		author, err = o.store.Attribute(user)
	}
	if err == nil && author != "" {
		err = o.attributeFiles("") // or this author would take them from the earlier edits'
	}
	for i := 0; i < len(hashes) && err == nil; i++ {
		err = o.owe(hashes[i], author)
		if err == nil && retried {
			err = o.files.OweAgain(hashes[i], author)
		}
	}
	return err
}

// broughtFiles returns the files that an edit names, but for those that its record has in the cluster already.
func (c *Client) broughtFiles(e sqlstore.Edit) []string {
	hashes := e.Files()
	if len(hashes) == 0 {
		return nil
	}
	r, err := get(sqlstore.Within(c.open, nil), c.use, Ref{e.Region, e.Type, e.Id})
	if err != nil || r.State != Synced && r.State != Saved {
		return hashes
	}
	return slices.DeleteFunc(hashes, r.Fields.names)
}

func (f Fields) names(hash string) bool {
	return slices.ContainsFunc(f.Files(), func(file File) bool { return file.Hash == hash })
}

// oweHandedIn is oweFiles for an erase, in which the user whose token it is hands in everybody's unsaved edits.
func (o *opening) oweHandedIn() error {
	uses, err := o.store.FileUses()
	for i := 0; i < len(uses) && err == nil; i++ {
		if !uses[i].Saved || uses[i].Offered {
			err = o.files.Owe(uses[i].Hash, o.device.User().ID)
		}
	}
	return err
}

// stillOwed reports whether the device has the only copy of a file that an edit, a problem or a record names.
func (c *Client) stillOwed(o *opening, hash string) (bool, error) {
	if sent, err := o.files.Acknowledged(hash); sent || err != nil {
		return false, err
	}
	content, err := o.files.Open(hash)
	if errors.Is(err, ErrFileNotHeld) { // it is damaged, and removing it is how the app gives it up
		return false, nil
	} else if err != nil {
		return true, err
	}
	_ = content.Close() // it was only read
	uses, err := o.store.FileUses()
	if err != nil || slices.ContainsFunc(uses, func(use sqlstore.FileUse) bool { return use.Hash == hash }) {
		return true, err
	}
	named := false
	err = o.store.RecordsWithFiles(c.open, func(_ record.Table, r record.Record) {
		named = named || slices.Contains(slices.Collect(r.Body.Files()), hash)
	})
	return named || err != nil, err
}
