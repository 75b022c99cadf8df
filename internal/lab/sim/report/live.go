package report

import "time"

// Live sums up the tablets that stayed connected.
type Live struct {
	Tablets            int     `json:"tablets"`
	Changes            int     `json:"changes"`    // counted once for each tablet that needs them
	Dispatches         int     `json:"dispatches"` // among those
	Calls              int     `json:"calls"`
	ChangeWaitP50S     float64 `json:"change_wait_p50_s"`
	ChangeWaitP99S     float64 `json:"change_wait_p99_s"`
	DispatchWaitP99S   float64 `json:"dispatch_wait_p99_s"`
	NoticeWaitP99S     float64 `json:"notice_wait_p99_s"`
	CallWaitP99S       float64 `json:"call_wait_p99_s"`
	BytesPerConnection int64   `json:"bytes_per_connection"`

	// These are left out if no tablet was ever idle until a heartbeat.
	IdleBytesPerH  float64 `json:"idle_bytes_per_h,omitempty"`
	IdleHeartbeatS float64 `json:"idle_heartbeat_s,omitempty"`
}

// Idle adds up the heartbeats that a live tablet has heard, each with the silence before it.
type Idle struct {
	Heartbeats int
	Time       time.Duration
	Bytes      int64 // both ways
}

func newLive(tablets []*Tablet) *Live {
	var seconds, bytes float64
	var idlers []*Tablet
	for _, t := range tablets {
		if t.Idle.Heartbeats > 0 {
			seconds, bytes, idlers = seconds+t.Idle.Time.Seconds(), bytes+float64(t.Idle.Bytes), append(idlers, t)
		}
	}
	l := &Live{Tablets: len(tablets)}
	if idlers != nil {
		l.IdleBytesPerH = bytes / seconds * time.Hour.Seconds()
		l.IdleHeartbeatS = quantile(idlers, 0.5, func(t *Tablet) float64 { return t.Idle.Time.Seconds() / float64(t.Idle.Heartbeats) })
	}
	return l
}

// timeLive works out the live tablets' waits over the whole window.
func (r *Report) timeLive() {
	l := r.Live
	if l == nil {
		return
	}
	changes, dispatches, calls := r.Waits.pick(ForChange), r.Waits.pick(ForDispatch), r.Waits.pick(ForCall)
	l.Changes, l.Dispatches, l.Calls = changes.count(), dispatches.count(), calls.count()
	l.ChangeWaitP50S, l.ChangeWaitP99S = changes.quantile(0.5), changes.quantile(0.99)
	l.DispatchWaitP99S, l.CallWaitP99S, l.NoticeWaitP99S = dispatches.quantile(0.99), calls.quantile(0.99), r.Waits.pick(ForNotice).quantile(0.99)
}
