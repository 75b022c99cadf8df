package office

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

// Client calls the interface on whichever node answers.
type Client struct {
	// Patience is how long a call is tried again through retryable faults. It starts as half a minute.
	Patience time.Duration

	nodes *exchange.Client
}

// NewClient returns a client. The caller must Close it.
func NewClient(options exchange.Options) *Client {
	options.Stall = cmp.Or(options.Stall, timeout)
	return &Client{Patience: 30 * time.Second, nodes: exchange.New(options)}
}

// Close drops the client's connections.
func (c *Client) Close() { c.nodes.Close() }

// Files returns a client for attachments, which shares the connections.
func (c *Client) Files() *transfer.Client {
	files := transfer.New(c.nodes)
	files.Patience = c.Patience
	return files
}

// Call is one request.
type Call struct {
	Method string            // default GET
	Path   []string          // the segments after /v1/, not escaped
	Query  map[string]string // empty values are left out
	Key    string            // the Idempotency-Key, which an edit needs, since it may be sent again
	Body   any

	search bool // its body is never staged, since a token that only reads may store nothing
	prefer []string
}

func (call Call) target(query url.Values) string {
	target := "/v1"
	for _, segment := range call.Path {
		// A segment of dots would be taken for a step in the path.
		target += "/" + strings.ReplaceAll(url.PathEscape(segment), ".", "%2E")
	}
	for name, value := range call.Query {
		if value != "" {
			query.Set(name, value)
		}
	}
	return strings.TrimSuffix(target+"?"+query.Encode(), "?")
}

// largeBody is the size above which a body is staged, so that it resumes after a drop.
const largeBody = 64 << 10

// Do makes a call and decodes its reply.
func (c *Client) Do(ctx context.Context, call Call, reply any) (err error) {
	request := exchange.Request{Method: cmp.Or(call.Method, http.MethodGet), Path: call.target(url.Values{}), Header: http.Header{}}
	if call.Key != "" {
		request.Header.Set("Idempotency-Key", call.Key)
	}
	for _, preference := range call.prefer {
		request.Header.Add("Prefer", preference)
	}
	if call.Body != nil {
		request.Header.Set("Content-Type", "application/json")
		request.Body, err = jsonv2.Marshal(call.Body, jsontext.PreserveRawStrings(true))
		if err != nil {
			return wire.Refuse(wire.CodeMalformed, "%s", describeJSONError(err))
		}
		if len(request.Body) > maxBodyBytes {
			return errBodySize
		}
	}
	whole := request
	for backoff := (exchange.Backoff{Patience: c.Patience}); ; {
		if len(whole.Body) > largeBody && !call.search { // on a retry this only asks whether the cluster still has it
			file, err := c.Files().Stage(ctx, whole.Body)
			if err != nil {
				return err
			}
			request.Path, request.Body = call.target(url.Values{stagedParameter: {fmt.Sprintf("%s.%d", file.Hash, file.Size)}}), nil
		}
		text, err := c.attempt(ctx, request)
		if err == nil {
			return jsonv2.Unmarshal(text, reply, asStored)
		}
		if err := backoff.Wait(ctx, err); err != nil {
			return err
		}
	}
}

func (c *Client) attempt(ctx context.Context, request exchange.Request) ([]byte, error) {
	body, err := c.nodes.Do(ctx, request)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// Tables lists the tables that the token may read.
func (c *Client) Tables(ctx context.Context, f Filter) ([]record.Table, error) {
	return c.tables(ctx, f.Query())
}

// WritableTables lists the tables that have been written, of those that the token may write.
func (c *Client) WritableTables(ctx context.Context) ([]record.Table, error) {
	return c.tables(ctx, map[string]string{"access": "write"})
}

func (c *Client) tables(ctx context.Context, query map[string]string) ([]record.Table, error) {
	var reply Tables
	err := c.Do(ctx, Call{Path: []string{"tables"}, Query: query}, &reply)
	tables := make([]record.Table, len(reply.Tables))
	for i, t := range reply.Tables {
		tables[i] = record.Table(t)
	}
	return tables, err
}

// Find looks for ids of a type, which are given by region, or under "" for any.
func (c *Client) Find(ctx context.Context, typ string, ids map[string][]string) ([]Find, error) {
	search := Search{Type: typ, Anywhere: ids[""]}
	for region, ids := range ids {
		if region != "" {
			search.In = append(search.In, RegionIDs{region, ids})
		}
	}
	var reply Finds
	err := c.Do(ctx, Call{Method: http.MethodPost, Path: []string{"find"}, Body: search, search: true}, &reply)
	return reply.Found, err
}

// Query returns the filter as a call's query.
func (f Filter) Query() map[string]string {
	return map[string]string{"region": f.Region, "type": f.Type}
}
