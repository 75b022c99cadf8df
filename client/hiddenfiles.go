package client

import (
	"context"

	"github.com/grouplog/grouplog/internal/format/record"
)

// hiddenFiles returns those of some files that are kept from the user who reads a shared store.
// A file is hidden if it belongs to work or records that are, unless the user has added it too, or is shown something that names it.
func (o *opening) hiddenFiles(ctx context.Context, hashes ...string) (map[string]bool, error) {
	sight := o.store.Sight()
	if sight == nil {
		return nil, nil
	}
	uses, err := o.store.FileUses()
	if err != nil {
		return nil, err
	}
	shownUse := map[string]bool{} // of each file that has any use
	for _, use := range uses {
		shownUse[use.Hash] = shownUse[use.Hash] || sight.Covers(use.Table) || sight.Owns(use.Author)
	}
	hidden := map[string]bool{}
	for _, hash := range hashes {
		shown, withheld := shownUse[hash]
		authors, err := o.files.Authors(hash)
		for author, unsent := range authors {
			shown, withheld = shown || sight.Owns(author), withheld || unsent
		}
		if err == nil && !shown && !withheld {
			withheld, err = o.store.NamedOutOfSight(hash)
		}
		if err != nil {
			return nil, err
		}
		if withheld && !shown {
			hidden[hash] = true
		}
	}
	if len(hidden) == 0 {
		return nil, nil
	}
	return hidden, o.store.RecordsWithFiles(ctx, func(table record.Table, r record.Record) {
		if sight.Covers(table) {
			for hash := range r.Body.Files() {
				delete(hidden, hash)
			}
		}
	})
}
