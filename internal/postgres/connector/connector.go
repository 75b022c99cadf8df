package connector

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/postgres/mapping"
	"github.com/grouplog/grouplog/internal/postgres/source"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/internal/tablet/profile"
)

// Name is the device that the connector's token must name. Rules let only it write the published types.
const Name = office.ConnectorDevice

// Connector joins one database to one cluster.
type Connector struct {
	// OldRequests is the operator's answer, if Resync has asked for one.
	OldRequests OldRequests
	// AcceptRefusals lets Resync refuse requests that had applied before a restore.
	AcceptRefusals bool
	// AcceptLostRequests lets Resync go on with a restored database that lacks requests which have left the cluster.
	AcceptLostRequests bool
	// LearnAuthorities, if set, is told the cluster's CAs with each heartbeat, once they have been rotated.
	LearnAuthorities func(profile.Authorities)

	config  *mapping.Config
	cluster exchange.Options
	log     *slog.Logger
	metrics *metrics
	behind  map[string]behindType // by label. It outlasts a session, as the lag does

	longestRequest time.Duration
	verdictsOwed   owedVerdicts
}

// New returns a connector. It does not use the network.
func New(config *mapping.Config, cluster exchange.Options, log *slog.Logger) *Connector {
	return &Connector{config: config, cluster: cluster, log: log, metrics: newMetrics(), behind: map[string]behindType{}, longestRequest: longestRequest}
}

// stopError is a failure that only an operator can mend.
type stopError struct{ error }

func stops(err error) bool { return errors.As(err, new(stopError)) }

func needsResync(format string, args ...any) error {
	return stopError{fmt.Errorf(format+": run `grouplog postgres resync`", args...)}
}

// Run publishes changes until ctx ends, or stands by while another connector does. It rides out every failure that may pass.
func (c *Connector) Run(ctx context.Context) error {
	agreed, reported, undecodable := false, "", 0
	for pause := time.Duration(0); loops.Sleep(ctx, pause); {
		began := time.Now()
		err := c.attempt(ctx, &agreed, undecodable == 2) // once may have another cause
		if stops(err) {
			return err
		}
		undecodable = undecodable%2 + 1
		if !errors.Is(err, errUndecodable) {
			undecodable = 0
		}
		if time.Since(began) > idleTimeout {
			pause, reported = 0, ""
		}
		switch {
		case ctx.Err() != nil:
		case errors.Is(err, source.ErrOutdated) || errors.Is(err, errShardsChanged):
			c.log.Info(err.Error())
		default:
			c.metrics.failures.Inc()
			pause = min(2*pause+50*time.Millisecond, 2*time.Second)
			if err.Error() != reported { // an outage of an hour is one line
				reported = err.Error()
				c.log.Warn("the connector has stopped, and keeps trying", "cause", err)
			}
		}
	}
	return nil
}

// attempt runs one session. Only the first compares the configuration with the stored one: the later ones follow a change that init has made.
func (c *Connector) attempt(ctx context.Context, agreed *bool, skipStream bool) error {
	s, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer s.close()
	s.mayDefer = true
	if !*agreed {
		if err := s.checkAgreement(ctx); err != nil {
			return err
		}
		*agreed = true
	}
	if err := s.awaitLock(ctx); err != nil {
		return err
	}
	if err := s.verify(ctx); err != nil {
		return err
	}
	if err := s.checkOwnership(s.health.Rules); err != nil {
		return err
	}
	if err := s.checkSearchPath(ctx); err != nil { // it may have stood by for weeks
		return err
	}
	defer c.metrics.active.Set(0)
	if err := s.begin(ctx); err != nil {
		return err
	}
	c.metrics.active.Set(1)
	if err := s.keepingLock(ctx, s.recoverRequests); err != nil {
		return err
	}
	if skipStream {
		if err := s.skipStream(ctx); err != nil {
			return err
		}
	}
	return s.follow(ctx, (*follower).serve)
}
