package pki

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/tablet/profile"
)

const (
	authorityFile = "authority.json"
	lockFile      = ".lock"
	// lockPatience outlasts a command that holds the lock across a call to the cluster.
	lockPatience = 2 * time.Minute
)

// ErrNoAuthority means that a folder holds no cluster's keys.
var ErrNoAuthority = errors.New("no " + authorityFile)

// OtherKeys refuses a second run of init or restore that asks for another cluster than the first did.
func OtherKeys(dir string) error {
	return fmt.Errorf("%s holds keys for other nodes or settings: repeat the first command, or use a new folder", dir)
}

// LoadAuthority reads the keys in dir.
func LoadAuthority(dir string) (*Authority, error) {
	a := &Authority{dir: dir}
	err := jsonfile.Read(filepath.Join(dir, authorityFile), format, a)
	if errors.Is(err, fs.ErrNotExist) {
		return a, fmt.Errorf("%w in %s: this needs the folder that `grouplog init` made", ErrNoAuthority, dir)
	}
	a.stored = a.content()
	return a, err
}

func (a *Authority) content() string {
	text, _ := json.Marshal(a) // it holds only text and numbers
	return string(text)
}

// Dir returns the authority's folder.
func (a *Authority) Dir() string { return a.dir }

// Reload takes up what other commands have saved, and drops any change that has not been.
func (a *Authority) Reload() error {
	latest, err := LoadAuthority(a.dir)
	if err != nil {
		return err
	}
	if latest.Cluster != a.Cluster {
		return fmt.Errorf("%s now holds the keys of another cluster or restore", a.dir)
	}
	latest.Dial = a.Dial
	*a = *latest
	return nil
}

// Superseded reports whether another command has changed the folder since this authority was read or saved.
func (a *Authority) Superseded() bool {
	found, err := LoadAuthority(a.dir)
	return err == nil && found.stored != a.stored
}

// Update reloads the authority, has edit change it, and saves it, while no other command can.
func (a *Authority) Update(edit func() error) error {
	return a.locked(func() error {
		if err := a.Reload(); err != nil {
			return err
		}
		if err := edit(); err != nil {
			return err
		}
		return a.write()
	})
}

// Save writes the authority, the operator's profile, and each identity that is missing or out of date.
// It refuses if another command has saved the folder since this authority was read.
func (a *Authority) Save() error {
	if err := jsonfile.MakeDir(a.dir); err != nil {
		return err
	}
	return a.locked(func() error {
		if a.Superseded() {
			return fmt.Errorf("another command has changed %s meanwhile: run this one again", a.dir)
		}
		return a.write()
	})
}

func (a *Authority) locked(do func() error) error {
	ctx, cancel := context.WithTimeout(context.Background(), lockPatience)
	defer cancel()
	lock := flock.New(filepath.Join(a.dir, lockFile))
	if _, err := lock.TryLockContext(ctx, 50*time.Millisecond); err != nil {
		return fmt.Errorf("cannot lock %s; is another command changing it? %w", a.dir, err)
	}
	return errors.Join(do(), lock.Unlock())
}

// write begins with the authority, so that no other file ever holds a key that it lacks.
func (a *Authority) write() error {
	if err := jsonfile.MakeDir(filepath.Join(a.dir, "nodes")); err != nil {
		return err
	}
	if err := a.SaveCopy(a.dir); err != nil {
		return err
	}
	a.stored = a.content()
	for _, m := range a.Members {
		if err := a.saveIdentity(m); err != nil {
			return err
		}
	}
	p := a.Profile()
	return errors.Join(p.Save(a.ProfilePath()), jsonfile.ReplacePublic(a.CAPath(), []byte(p.CA)))
}

// SaveCopy writes the authority alone into a folder, where LoadAuthority finds it.
func (a *Authority) SaveCopy(dir string) error {
	return jsonfile.Write(filepath.Join(dir, authorityFile), format, a)
}

// HalfSaved reports whether a file in the folder has earlier keys than the authority, as it has after a save that failed.
func (a *Authority) HalfSaved() bool {
	want := a.Profile()
	if ca, err := os.ReadFile(a.CAPath()); err == nil && string(ca) != want.CA {
		return true
	}
	if p, err := profile.Load(a.ProfilePath()); err == nil && (p.Operator != want.Operator || p.CA != want.CA) {
		return true
	}
	return slices.ContainsFunc(a.Members, func(m Member) bool {
		var id Identity
		return jsonfile.Read(a.IdentityPath(m.Name), format, &id) == nil && id.Generation < a.Generation
	})
}
