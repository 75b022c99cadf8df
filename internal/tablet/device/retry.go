package device

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
)

// recover deals with a failed request. It returns nil if the next one should be sent now.
func (r *run) recover(ctx context.Context, failure error) error {
	refusal, refused := errors.AsType[*wire.Refusal](failure)
	switch {
	case ctx.Err() != nil && r.device.status.Cause != nil:
		return fmt.Errorf("%w; the last attempt failed with: %v", context.Cause(ctx), r.device.status.Cause) //nolint:errorlint // that failure is over
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case errors.Is(failure, errPreempted):
		return failure
	case errors.Is(failure, errOutdated) || errors.Is(failure, ErrMismatch) || errors.Is(failure, ErrDiskFull) && r.progressed:
		return nil
	case refused && refusal.Code == wire.CodeEpochChanged && refusal.Epoch > r.device.cluster.clusterEpoch():
		return r.changeEpoch(refusal.Epoch, r.device.cluster.Forks)
	case errors.Is(failure, errSplit):
		return nil
	case errors.Is(failure, exchange.ErrReferred):
		r.device.beginMove()
		return nil
	case refused && refusal.Code == wire.CodeTokenExpired && !r.refreshed:
		_, err := r.presentToken(ctx, true)
		return err
	case refused && refusal.Code == wire.CodeTokenExpired && r.outlived():
		failure = wire.Refuse(wire.CodeUnavailable, "the request has taken longer than its token lasted")
	case refused && refusal.Foreign && refusal.Code == wire.CodeTooLarge && r.live: // its operator may raise the limit
		failure = wire.Refuse(wire.CodeUnavailable, "%s", refusal.Message)
	case refused && (refusal.Code == wire.CodeUnauthorized || refusal.Code == wire.CodeRevoked) && !r.replaced && r.hasOtherToken(ctx, true):
		r.current, r.replaced = false, true
		return nil
	}
	r.device.failed(r.device.status.Address, failure)
	r.refreshed = false // the renewed token may run out before this failure does
	pause, err := r.backoff.Next(failure)
	if err != nil {
		return err
	}
	link, broke := errors.AsType[*exchange.LinkError](failure)
	phase, wake := BackingOff, r.device.linkUp
	switch {
	case broke && link.Replaced:
		return nil
	case broke && exchange.Distrusted(link): // there is a link, and the cause says what is wrong with it
	case broke && link.AllNodes:
		phase = NoLink
	case refused && refusal.Code == wire.CodeOverloaded && r.live && r.progressed && len(r.targets) == 0:
		wake = r.device.edited // there was no room only for the live reply, and the next poll may be minutes away
	case refused && refusal.Code == wire.CodeOverloaded:
		wake = nil
	case r.backoff.Failures() < len(r.device.client.Addresses()) || broke && r.backoff.Failures() == 1:
		return nil // another node may answer now
	case refused:
		wake = nil
	}
	r.device.report(func(s *Status) { s.Phase, s.Until = phase, time.Now().Add(pause) })
	return exchange.Pause(ctx, pause, wake, failure)
}
