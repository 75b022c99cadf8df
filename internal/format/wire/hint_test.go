package wire

import (
	"testing"
	"time"
)

func TestAHintTellsANewcomerFromOneThatHasWaited(t *testing.T) {
	for waited, want := range map[time.Duration]time.Duration{0: 0, 1: time.Millisecond, time.Hour: time.Hour} {
		if got, found := FindAdmissionHint([]string{"http/1.1", AdmissionHint(waited)}); !found || got != want {
			t.Errorf("%v came back as %v, %v", waited, got, found)
		}
	}
	for _, name := range []string{"h2", "grouplog-knock/2/5", "grouplog-knock/1/-5", "grouplog-knock/1/99999999999"} {
		if _, found := FindAdmissionHint([]string{name}); found {
			t.Errorf("%q was taken for an admission hint", name)
		}
	}
}

func TestANoticeDelaysForAMinuteAtMost(t *testing.T) {
	if got := NoticeOf(&Refusal{RetryAfterMS: 12_345}).Refusal(); got.Code != CodeOverloaded || got.RetryAfterMS != 12_345 {
		t.Errorf("got %+v", got)
	}
	if got := (Notice{'W', 1, 0xff, 0xff, 0xff}).Refusal(); got.RetryAfter() != time.Minute {
		t.Errorf("a forged notice delays for %v", got.RetryAfter())
	}
	if Notice([]byte("HTTP/")).Refusal() != nil || (Notice{'W', 2}).Refusal() != nil {
		t.Error("other bytes were taken for a notice")
	}
}
