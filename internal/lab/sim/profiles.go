package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
)

// profileSeconds is the length of one profile. A kill loses only the one in progress, and pprof adds the others up.
const profileSeconds = 3

// takeProfiles writes CPU profiles of the servers and of the simulator until the context over ends.
func (l *local) takeProfiles(over context.Context, start time.Time) error {
	dir := l.options.Profiles
	if dir == "" || !link.SleepUntil(over, start) {
		return nil
	}
	return createFile(filepath.Join(dir, "simulator.pprof"), func(own io.Writer) error {
		if err := pprof.StartCPUProfile(own); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		return l.eachKeeper(context.WithoutCancel(over), func(k *keeper, _ context.Context) error { return k.takeProfiles(over, start, dir) })
	})
}

// takeProfiles writes one server's CPU profiles into a folder, from start until the context over ends.
func (k *keeper) takeProfiles(over context.Context, start time.Time, dir string) error {
	if dir == "" || !link.SleepUntil(over, start) {
		return nil
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for over.Err() == nil {
		name := fmt.Sprintf("server%d-%04.0fs.pprof", k.number, time.Since(start).Seconds())
		profile, err := k.profile(over)
		if err != nil {
			link.SleepUntil(over, time.Now().Add(operatorPause)) // it is down
		} else if err := os.WriteFile(filepath.Join(dir, name), profile, 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (k *keeper) profile(ctx context.Context) ([]byte, error) {
	response, err := k.admin.Do(ctx, http.MethodGet, fmt.Sprint("/debug/pprof/profile?seconds=", profileSeconds), nil)
	if err != nil {
		return nil, err
	}
	profile, err := io.ReadAll(response.Body)
	return profile, errors.Join(err, response.Body.Close())
}
