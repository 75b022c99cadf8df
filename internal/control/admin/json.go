package admin

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"github.com/grouplog/grouplog/internal/format/wire"
)

// MaxRequestBytes bounds the body of an operator request.
const MaxRequestBytes = 8 << 20

// JSON adapts a function to an operator route. An empty body leaves in at its zero value. A *wire.Refusal
// keeps its code and status; any other error is taken for a transient fault and answered with 503.
func JSON[In, Out any](serve func(ctx context.Context, in In) (Out, error)) http.Handler {
	return JSONUpTo(MaxRequestBytes, serve)
}

// JSONUpTo is JSON with another limit on the body.
func JSONUpTo[In, Out any](limit int64, serve func(ctx context.Context, in In) (Out, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var in In
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, limit))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&in); err != nil && err != io.EOF {
			Reply(w, nil, wire.Refuse(wire.CodeMalformed, "bad request body: %v", err))
			return
		}
		out, err := serve(r.Context(), in)
		Reply(w, out, err)
	})
}

// failure is a refusal as operator routes send it.
type failure struct {
	Code    string `json:"code"`
	Message string `json:"error"`
}

// Reply writes out as JSON, or err in the form that Client understands.
func Reply(w http.ResponseWriter, out any, err error) {
	w.Header().Set("Content-Type", "application/json")
	if err != nil {
		refusal := wire.RefusalFor(err)
		w.WriteHeader(refusal.Status())
		out = failure{refusal.Code, refusal.Message}
	}
	_ = json.NewEncoder(w).Encode(out) // fails only if the caller has gone
}

// Action is JSON for a function with no result.
func Action[In any](act func(ctx context.Context, in In) error) http.Handler {
	return JSON(func(ctx context.Context, in In) (struct{}, error) { return struct{}{}, act(ctx, in) })
}
