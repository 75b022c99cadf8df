package shipper

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"path/filepath"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
)

// This file has the operator's calls.

// Start turns continuous backups on, or changes them. They are sealed for the key in the authority's folder, which gets one if it has none.
func Start(ctx context.Context, client *admin.Client, authority *pki.Authority, options Options) (done Outcome, _ error) {
	path := filepath.Join(authority.Dir(), chain.KeyFile)
	key, err := chain.ReadKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		key, err = chain.NewKey()
		if err == nil {
			err = key.Save(path)
		}
	}
	if err != nil {
		return done, err
	}
	sealed, err := seal(authority, key.Recipient())
	if err == nil {
		err = client.Call(ctx, http.MethodPost, startPath, startRequest{options, sealed}, &done)
	}
	return done, err
}

// Stop turns them off. What they have written stays.
func Stop(ctx context.Context, client *admin.Client) (done Outcome, err error) {
	err = client.Call(ctx, http.MethodPost, stopPath, nil, &done)
	return done, err
}

// SaveAuthority returns once they have these keys, or at once if they are off.
func SaveAuthority(ctx context.Context, client *admin.Client, authority *pki.Authority) error {
	var to chain.Recipient
	err := client.Call(ctx, http.MethodGet, authorityPath, nil, &to)
	if admin.Code(err) == wire.CodeNotFound { // a node of 0.4.0, in an upgrade
		return nil
	}
	if err != nil || to == nil {
		return err
	}
	sealed, err := seal(authority, to)
	if err != nil {
		return err
	}
	return client.Call(ctx, http.MethodPost, authorityPath, sealed, nil)
}

func seal(authority *pki.Authority, to chain.Recipient) (sealedAuthority, error) {
	secret, err := json.Marshal(authority)
	if err != nil {
		return sealedAuthority{}, err
	}
	sealed, err := to.Seal(secret)
	return sealedAuthority{to, sealed, authority.Cluster, authority.Mark()}, err
}
