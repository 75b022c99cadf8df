package rulebook

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/route"
)

const (
	maxExamples = 10
	// stepTime is how long one request reads for, so that a trial of millions of records needs no long request.
	stepTime = time.Second
)

// Trial is a dry run of a rule over its type's stored records. It is sent again and again, as it came back, until it is done.
type Trial struct {
	Rule   rules.Rule      `json:"rule"`
	Claims json.RawMessage `json:"claims,omitempty"` // of the writer to assume: an object

	Records int `json:"records"`
	// For how many of them the rule would refuse an edit of an unrelated field, a create of the record as it is, and a delete.
	Edits    int       `json:"edits_refused"`
	Creates  int       `json:"creates_refused"`
	Deletes  int       `json:"deletes_refused"`
	Examples []Example `json:"examples"` // of the first kind

	Done bool   `json:"done"`
	Next cursor `json:"next,omitzero"`
}

// Example is a record that breaks a rule as it stands.
type Example struct {
	Region  string `json:"region"`
	ID      string `json:"id"`
	Message string `json:"message"`
}

type cursor struct {
	Shard  int    `json:"shard"` // an index among those that hold records
	Region string `json:"region"`
	Key    []byte `json:"key"`
}

// TryRule runs a trial to its end.
func TryRule(ctx context.Context, operator *admin.Client, trial Trial) (Trial, error) {
	for !trial.Done {
		var next Trial
		if err := operator.Call(ctx, http.MethodPost, TrialPath, trial, &next); err != nil {
			return trial, err
		}
		trial = next
	}
	return trial, nil
}

func (b *Book) try(ctx context.Context, trial Trial) (Trial, error) {
	shards := b.router.Shards()
	if _, err := rules.Compile(trial.Rule); err != nil {
		return trial, wire.Refuse(wire.CodeMalformed, "%v", err)
	}
	if trial.Claims != nil && json.Unmarshal(trial.Claims, new(map[string]any)) != nil || trial.Next.Shard < 0 {
		return trial, wire.Refuse(wire.CodeMalformed, "the claims must be a JSON object, and the rest as the last step returned it")
	}
	for start := clock.Now(); trial.Next.Shard < len(shards) && clock.Since(start) < stepTime; {
		next, err := b.trial(ctx, shards[trial.Next.Shard], trial)
		if err != nil {
			return trial, err
		}
		trial = next
	}
	trial.Done = trial.Next.Shard >= len(shards)
	if trial.Done {
		trial.Next = cursor{}
	}
	return trial, nil
}

func tryOnShard(_ context.Context, local *route.Local, trial Trial) (Trial, error) {
	err := trial.step(local)
	return trial, err
}

// step reads on in one shard, until its time is up or the shard is.
func (t *Trial) step(local *route.Local) error {
	set, err := rules.Compile(t.Rule)
	if err != nil {
		return err
	}
	names, err := local.Tables()
	if err != nil {
		return err
	}
	var claims struct{ Sub string }
	_ = json.Unmarshal(t.Claims, &claims) // there may be none
	writer, deadline := &rules.Writer{User: claims.Sub, Device: claims.Sub, Claims: t.Claims}, clock.Now().Add(stepTime)
	for _, name := range names {
		if name.Type != t.Rule.Type || name.Region < t.Next.Region {
			continue
		}
		var rest record.Range
		if name.Region == t.Next.Region {
			rest.Low = record.Key(t.Next.Key)
		}
		table, _, err := local.Table(name)
		if err != nil {
			return err
		}
		stopped := false
		for _, g := range table.Live(rest) {
			err := local.Scan(table, g, rest, func(r record.Record) error {
				t.check(set, writer, name.Region, r)
				stopped = clock.Now().After(deadline)
				if !stopped {
					return nil
				}
				t.Next.Region, t.Next.Key = name.Region, []byte(r.Key+"\x00")
				return io.EOF
			})
			if err != nil || stopped {
				return err
			}
		}
	}
	t.Next = cursor{Shard: t.Next.Shard + 1}
	return nil
}

func (t *Trial) check(set *rules.Set, writer *rules.Writer, region string, r record.Record) {
	refusal := func(before, after record.Record) string {
		text, _ := set.Check(rules.Change{Old: before, New: after, Region: region, OldRegion: region, Writer: writer})
		return text
	}
	t.Records++
	if message := refusal(r, r); message != "" {
		t.Edits++
		if len(t.Examples) < maxExamples {
			t.Examples = append(t.Examples, Example{region, r.Key.ID(), message})
		}
	}
	if refusal(record.Record{}, r) != "" {
		t.Creates++
	}
	if refusal(r, record.Record{}) != "" {
		t.Deletes++
	}
}
