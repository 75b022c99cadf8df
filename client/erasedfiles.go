package client

import (
	"context"
	"errors"

	"github.com/grouplog/grouplog/internal/format/record"
)

// dropErasedFiles deletes the files that only erased values have named. A sweep would keep the device's own for a restore, and send those that are unsent.
func (o *opening) dropErasedFiles(ctx context.Context) error {
	return o.store.ErasedFiles(func(hashes []string) error {
		unnamed := map[string]bool{}
		for _, hash := range hashes {
			unnamed[hash] = true
		}
		uses, err := o.store.FileUses()
		for _, use := range uses {
			delete(unnamed, use.Hash)
		}
		err = errors.Join(err, o.store.RecordsWithFiles(ctx, func(_ record.Table, r record.Record) {
			for hash := range r.Body.Files() {
				delete(unnamed, hash)
			}
		}))
		if err != nil {
			return err
		}
		for hash := range unnamed {
			err = errors.Join(err, o.files.Remove(hash))
		}
		return errors.Join(err, o.files.Scrub())
	})
}
