package shipper

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
)

const (
	startPath     = "/admin/v1/backup/start"
	stopPath      = "/admin/v1/backup/stop"
	authorityPath = "/admin/v1/backup/authority" // GET gives the keyInUse, and POST takes a sealedAuthority
)

const (
	configKey  = cluster.BackupKey
	headKey    = cluster.BackupPrefix + "head"
	failureKey = cluster.BackupPrefix + "failure"
	deputyKey  = cluster.BackupPrefix + "deputy"
	prunedKey  = cluster.BackupPrefix + "pruned"
)

// The defaults of Options.
const (
	DefaultEvery = time.Minute
	DefaultKeep  = 7 * 24 * time.Hour
)

const (
	// longestEvery leaves time to read the entries, which a Raft log may drop after twenty minutes.
	longestEvery = 10 * time.Minute
)

// Options are what an operator sets. What is unset stays as it is.
type Options struct {
	Target *chain.Target `json:"target,omitempty"`
	Every  time.Duration `json:"every,omitempty"`
	Keep   time.Duration `json:"keep,omitempty"` // how far back a restore can go
	// Afresh begins a new chain, as another target or key does too.
	Afresh bool `json:"afresh,omitempty"`
	// NewKey allows another key than the one in use, after which the operator's copy of that is of no use.
	NewKey bool `json:"new_key,omitempty"`
	// DropEpoch first deletes what the cluster of a later epoch has written to the place.
	DropEpoch uint64 `json:"drop_epoch,omitempty"`
	Leaving
}

// Leaving says how the cluster may leave a chain.
type Leaving struct {
	// Abandon allows it even if the chain cannot be marked as ended. A restore from it would take its revocations for the latest.
	Abandon bool `json:"abandon,omitempty"`
}

type startRequest struct {
	Options
	Authority sealedAuthority `json:"authority"`
}

// sealedAuthority is the CA's key and the operator credential on their way through nodes, which must not have them.
type sealedAuthority struct {
	Recipient chain.Recipient `json:"recipient"`
	Sealed    []byte          `json:"sealed"`
	Cluster   pki.Charter     `json:"cluster"`
	Mark      pki.Mark        `json:"mark"`
}

// config is the setting. Without one, it is zero.
type config struct {
	Target    chain.Target    `json:"target"`
	Every     time.Duration   `json:"every"`
	Keep      time.Duration   `json:"keep"`
	Authority sealedAuthority `json:"authority"`
	Chain     string          `json:"chain"`
	Started   time.Time       `json:"started"`
}

func decodeSetting[T any](value []byte) (setting T) {
	if value != nil {
		if err := json.Unmarshal(value, &setting); err != nil {
			slog.Error("cannot read a setting of the continuous backup", "error", err)
		}
	}
	return setting
}

// TargetIn returns where a cluster with these settings backs up to, which is zero if it does not.
func TargetIn(settings map[string][]byte) chain.Target {
	return decodeSetting[config](settings[configKey]).Target
}

// TakeIfLater puts another value of the backup's setting among a cluster's, if that cluster, and no rehearsal, started its chain later.
func TakeIfLater(settings map[string][]byte, value []byte, of pki.Charter) {
	if other := decodeSetting[config](value); other.Authority.Cluster == of && other.Chain > decodeSetting[config](settings[configKey]).Chain {
		settings[configKey] = value
	}
}

func setting[T any](c *cluster.Cluster, key string) T {
	value, _ := c.Get(key)
	return decodeSetting[T](value)
}

func (s *Service) config() config { return setting[config](s.cluster, configKey) }

// runs is false too for a setting that a restore has inherited. That cluster may be a rehearsal, whose points must not pass for the latest.
func (s *Service) runs(c config) bool { return c.Authority.Cluster == s.cluster.Charter() }

func (c config) open() (*chain.Chain, error) {
	repository, err := chain.Open(c.Target)
	return repository.Chain(c.Chain), err
}

// Outcome is the answer to a start or a stop.
type Outcome struct {
	NewChain bool `json:"new_chain,omitempty"`
	// MadeKey is set by the operator's side if it has.
	MadeKey bool `json:"-"`
	// Setting is the value of cluster.BackupKey afterwards, for the operator's access log.
	Setting []byte `json:"setting,omitempty"`
	// Unmarked, if set, names a place whose chain could not be marked as ended, and why.
	Unmarked string `json:"unmarked,omitempty"`
}

// Mount adds the operator routes.
func (s *Service) Mount(operator *http.ServeMux) {
	operator.Handle("POST "+startPath, s.cluster.OnStorageNode(admin.JSON(s.start)))
	operator.Handle("POST "+stopPath, s.cluster.OnStorageNode(admin.JSON(s.stop)))
	operator.Handle("POST "+authorityPath, admin.Action(s.setAuthority))
	operator.Handle("GET "+authorityPath, admin.JSON(s.keyInUse))
}

func (s *Service) latestConfig(ctx context.Context) (config, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := s.cluster.Refresh(ctx)
	return s.config(), err
}

func (s *Service) start(ctx context.Context, request startRequest) (done Outcome, _ error) {
	old, err := s.latestConfig(ctx)
	if err := cmp.Or(err, s.checkAuthority(request.Authority, old)); err != nil {
		return done, err
	}
	next, err := old.with(request)
	moved := old.Target.String() != next.Target.String()
	if err == nil && !moved && !request.Abandon {
		err = checkMounted(ctx, old)
	}
	// A place that is full must not keep the operator from making room with a shorter retention.
	if err == nil && (request.Target != nil || request.Afresh || !s.runs(old) || isGone(ctx, next)) {
		err = s.try(ctx, next, s.runs(old) && !moved)
	}
	if err == nil && request.DropEpoch != 0 {
		err = s.dropEpoch(ctx, next, request.DropEpoch)
	}
	if err != nil {
		return done, wire.Refuse(wire.CodeMalformed, "%v", err)
	}
	done.NewChain = request.Afresh || !s.runs(old) || moved || !bytes.Equal(old.Authority.Recipient, next.Authority.Recipient) || isGone(ctx, next)
	if err := s.prepareChain(ctx, &next, done.NewChain); err != nil {
		return done, err
	}
	if done.NewChain && (s.runs(old) || moved) { // else a restore finds the new chain beside the old
		done.Unmarked, err = s.markEnded(ctx, old, request.Leaving)
		if err != nil {
			return done, err
		}
	}
	if err := s.replaceConfig(ctx, old, &next); err != nil {
		return done, err
	}
	done.Setting, _ = s.cluster.Get(configKey)
	if err := s.SaveAccess(ctx); err != nil {
		return done, wire.Refuse(wire.CodeUnavailable, "this is in force, but %s", wire.RefusalFor(err).Message)
	}
	return done, nil
}

func (s *Service) dropEpoch(ctx context.Context, c config, epoch uint64) error {
	c.Chain = chain.NameAt(admin.Position{Epoch: s.cluster.Charter().Epoch})
	own, err := c.open()
	if err != nil {
		return err
	}
	return own.DropEpoch(ctx, epoch)
}

// prepareChain begins a new chain for a setting, or takes back the end of its own, as a stop that failed may have left it.
func (s *Service) prepareChain(ctx context.Context, c *config, anew bool) error {
	own, err := c.open()
	if err != nil {
		return err
	}
	if !anew {
		return own.SetEnded(ctx, false)
	}
	chains, err := own.Chains(ctx)
	if err != nil {
		return err
	}
	earlier := []string{c.Chain, setting[head](s.cluster, headKey).Chain}
	known := slices.Max(earlier)
	for _, listed := range chains {
		earlier = append(earlier, listed.Name)
		if listed.Epoch() == s.cluster.Charter().Epoch && listed.Name > known { // the disks have gone back to before it
			if err := s.doubtEnd(ctx, listed); err != nil {
				return err
			}
		}
	}
	_, index := s.cluster.AllSettings()
	c.Chain, c.Started = chain.NameAfter(admin.Position{Epoch: s.cluster.Charter().Epoch, Index: index}, earlier), s.cluster.Now()
	return own.Chain(c.Chain).Begin(ctx)
}

// checkMounted fails if a place that was in use is empty, as a folder is whose file system is not mounted.
func checkMounted(ctx context.Context, c config) error {
	return impatiently(ctx, func(ctx context.Context) error {
		own, err := c.open()
		if err != nil {
			return nil // the request may be mending the way to it
		}
		chains, _ := own.Chains(ctx) // likewise
		if _, err := own.Owner(ctx); len(chains) == 0 && errors.Is(err, chain.ErrNone) {
			return fmt.Errorf("%w. Mount it, or pass --abandon if the backup that was there is gone for good", err)
		}
		return nil
	})
}

// isGone reports whether the chain has been deleted.
func isGone(ctx context.Context, c config) bool {
	own, err := c.open()
	if err != nil {
		return true
	}
	chains, err := own.Chains(ctx)
	return err == nil && !slices.ContainsFunc(chains, func(listed *chain.Chain) bool { return listed.Name == c.Chain })
}

func (c config) with(request startRequest) (config, error) {
	otherKey := c.Chain != "" && !bytes.Equal(c.Authority.Recipient, request.Authority.Recipient)
	if request.Target != nil {
		c.Target = *request.Target
	}
	c.Every, c.Keep, c.Authority = cmp.Or(request.Every, c.Every, DefaultEvery), cmp.Or(request.Keep, c.Keep, DefaultKeep), request.Authority
	switch {
	case otherKey && !request.NewKey:
		return c, errors.New("the folder's " + chain.KeyFile + " is not the one that the backup is sealed with: move it away, or pass --new-key")
	case c.Target == chain.Target{}:
		return c, errors.New("name a folder, or s3://BUCKET/PREFIX")
	case c.Target.Bucket == nil && !filepath.IsAbs(c.Target.Path):
		return c, errors.New("the folder needs its full path, which must be the same on every node")
	case c.Every < time.Second || c.Every > longestEvery:
		return c, fmt.Errorf("--every must be from 1s to %v", longestEvery)
	case c.Keep < 10*c.Every:
		return c, errors.New("--keep must be at least ten times --every")
	}
	return c, nil
}

func (s *Service) stop(ctx context.Context, how Leaving) (Outcome, error) {
	old, err := s.latestConfig(ctx)
	if err != nil {
		return Outcome{}, err
	}
	unmarked, err := s.markEnded(ctx, old, how)
	if err != nil {
		return Outcome{}, err
	}
	return Outcome{Unmarked: unmarked}, s.replaceConfig(ctx, old, nil)
}

// markEnded must come before the setting changes, since no withdrawal of access waits for that chain afterwards.
func (s *Service) markEnded(ctx context.Context, old config, how Leaving) (unmarked string, _ error) {
	if old.Chain == "" || !s.runs(old) && s.cluster.IsRehearsal() {
		return "", nil
	}
	if !s.runs(old) {
		// That chain may be one that goes on, beside this rehearsal. So the mark is an empty chain of this epoch.
		old.Chain = chain.NameAt(admin.Position{Epoch: s.cluster.Charter().Epoch})
	}
	err := impatiently(ctx, func(ctx context.Context) error {
		c, err := old.open()
		if err == nil {
			_, err = c.Owner(ctx) // a folder whose file system is not mounted would take the mark
		}
		if err == nil && !s.runs(old) {
			err = c.Begin(ctx)
		}
		if err != nil {
			return err
		}
		return c.SetEnded(ctx, true)
	})
	if err == nil {
		return "", nil
	}
	unmarked = fmt.Sprintf("%s (%v)", old.Target, err)
	if how.Abandon {
		return unmarked, nil
	}
	return "", wire.Refuse(wire.CodeImpossible, "the backup in %s cannot be marked as ended, so a restore from it would undo later revocations: mend it, or pass --abandon if it is gone for good", unmarked)
}

var errChanged = errors.New("the backup's setting has been changed meanwhile")

func (s *Service) replaceConfig(ctx context.Context, old config, next *config) error {
	return s.cluster.Update(ctx, configKey, func(value []byte) ([]byte, error) {
		if now := decodeSetting[config](value); now.Chain != old.Chain || now.Authority.Mark != old.Authority.Mark {
			return nil, errChanged
		}
		if next == nil {
			return nil, nil
		}
		return json.Marshal(next)
	})
}

// keyInUse is the public half of the setting's key, if there is a setting.
type keyInUse struct {
	Recipient chain.Recipient `json:"recipient"`
	Running   bool            `json:"running"`
}

func (s *Service) keyInUse(ctx context.Context, _ struct{}) (keyInUse, error) {
	c, err := s.latestConfig(ctx)
	return keyInUse{c.Authority.Recipient, s.runs(c)}, err
}

// checkAuthority refuses keys that are not the latest, since a restore would bring them back.
func (s *Service) checkAuthority(a sealedAuthority, old config) error {
	latest := s.cluster.Identity().Generation
	if s.runs(old) {
		latest = max(latest, old.Authority.Mark.Generation)
	}
	if a.Cluster != s.cluster.Charter() || a.Mark.Generation < latest {
		return wire.Refuse(wire.CodeImpossible, "the folder holds generation %d of the keys of %s, and this is %s with generation %d: name its latest folder with --dir",
			a.Mark.Generation, a.Cluster.Name(), s.cluster.Charter().Name(), latest)
	}
	if _, err := a.Recipient.Seal(nil); err != nil {
		return wire.Refuse(wire.CodeMalformed, "the backup's key is malformed: %v", err)
	}
	return nil
}

func (s *Service) setAuthority(ctx context.Context, a sealedAuthority) error {
	old, err := s.latestConfig(ctx)
	if err := cmp.Or(err, s.checkAuthority(a, old)); err != nil {
		return err
	}
	if !s.runs(old) || !bytes.Equal(a.Recipient, old.Authority.Recipient) {
		return wire.Refuse(wire.CodeImpossible, "%v", errChanged)
	}
	if a.Mark != old.Authority.Mark {
		next := old
		next.Authority = a
		if err := s.replaceConfig(ctx, old, &next); err != nil {
			return err
		}
	}
	return s.SaveAccess(ctx)
}
