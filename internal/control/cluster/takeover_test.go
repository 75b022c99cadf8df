package cluster

import (
	"testing"
	"time"
)

func TestIgnoringARehearsalIgnoresThoseBeforeIt(t *testing.T) {
	now := time.Now()
	ignored := uint64(now.Add(-time.Hour).UnixMilli())
	c := &Cluster{config: Config{IgnoredEpoch: ignored}, service: serviceLog{periods: []period{{To: now.Add(-2 * time.Hour)}}}}
	for epoch, want := range map[uint64]bool{ignored - 1: false, ignored: false, ignored + 1: true} {
		if got := c.yieldsTo(epoch); got != want {
			t.Errorf("with %d ignored, yielding to %d is %v", ignored, epoch, got)
		}
	}
}

func TestANodeIsOutOfServiceWhileItIsPausedOrCutOffFromItsBackups(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	ago := func(seconds int) time.Time { return now.Add(-time.Duration(seconds) * time.Second) }
	var log, reread serviceLog
	log.open(dir)
	for second := 5000; second > 0; second-- {
		if paused := second < 4000 && second > 3000; !paused {
			log.note(ago(second), nil)
		}
	}
	log.note(now, &BackupStatus{Late: true, Every: 600 * time.Second, Age: 1801 * time.Second})
	log.save()
	reread.open(dir)
	for second, want := range map[int]bool{6000: false, 4500: false, 3500: true, 2000: false, 300: true, -300: true} {
		if got, after := log.wasOut(ago(second)), reread.wasOut(ago(second)); got != want || after != want {
			t.Errorf("out of service %d s ago: %v, and after a restart %v", second, got, after)
		}
	}
}
