package core

import (
	"cmp"
	"context"
	"crypto/x509"
	"io"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/client"
)

// tablet is an open store.
type tablet struct {
	*client.Client
	editor   editor // used and changed only in a write's turn
	handle   Handle
	open     context.Context
	end      context.CancelFunc
	tokens   tokens
	progress broadcast[client.Progress]
	files    broadcast[client.FileStatus]
	writes   turns
	builds   turns
	closings atomic.Int64                  // odd while the store is being suspended, and from when it is being closed
	closing  atomic.Bool                   // it takes no call but the answer that Close may be waiting for
	resumed  atomic.Pointer[chan struct{}] // closed and replaced by each resume
}

// editor makes the writes that must not be repeated. In a browser it has the next one's ticket.
type editor interface {
	ResolveAll(ids []int64, edits ...client.Edit) error
	Withdraw(call int64) error
	Attach(ref client.Ref, field, name string, content io.Reader) (client.File, error)
}

type openRequest struct {
	Path          string   `json:"path"`
	Profile       string   `json:"profile"`
	Servers       []string `json:"servers"`
	CA            string   `json:"ca"`
	SystemCA      string   `json:"systemCa"`
	Proxy         string   `json:"proxy"`
	Token         string   `json:"token"`
	Refreshes     bool     `json:"refreshes"`
	User          string   `json:"user"`
	AppVersion    string   `json:"appVersion"`
	Key           *[]byte  `json:"key"`
	PatienceMs    int64    `json:"patienceMs"`
	RetainMs      int64    `json:"retainMs"`
	LiveSilenceMs int64    `json:"liveSilenceMs"`
	CacheBytes    int64    `json:"cacheBytes"`
	MeteredBytes  int64    `json:"meteredBytes"`
}

func bindLibrary(method string, request []byte) action {
	switch method {
	case "open":
		return parsed(request, open)
	case "userOf":
		return parsed(request, func(_ context.Context, token string) Reply { return result(client.UserOf(token), nil) })
	case "filesIn":
		return parsed(request, func(_ context.Context, f fieldsJSON) Reply { return result(client.Fields(f).Files(), nil) })
	}
	return noSuchMethod(method)
}

func parsed[Request any](request []byte, body func(context.Context, Request) Reply) action {
	return func(ctx context.Context) Reply {
		var r Request
		if err := parse(request, &r); err != nil {
			return failure(err)
		}
		return body(ctx, r)
	}
}

// duration saturates, since other languages write "for ever" as their largest number.
func duration(ms int64) time.Duration {
	const century = 100 * 365 * 24 * 60 * 60 * 1000
	return time.Duration(min(max(ms, -century), century)) * time.Millisecond
}

func (r openRequest) config(ctx context.Context) (config client.Config, token string, err error) {
	if r.Path == "" {
		return config, "", invalid("the store needs a path")
	}
	if r.Profile != "" {
		config, err = client.LoadProfile(r.Profile)
		if err != nil {
			return config, "", err
		}
		token, _ = config.Token(ctx, false) // the profile need not have one
	}
	if r.Profile == "" || r.CA != "" {
		config.TLS, err = client.Trust(r.CA)
		if err != nil {
			return config, "", invalid("%v", err)
		}
	}
	if config.TLS.RootCAs == nil && r.SystemCA != "" {
		own, _ := x509.SystemCertPool() // nil if Go can read none
		config.TLS.RootCAs = cmp.Or(own, x509.NewCertPool())
		config.TLS.RootCAs.AppendCertsFromPEM([]byte(r.SystemCA))
	}
	config.Proxy = r.Proxy
	if len(r.Servers) > 0 {
		config.Servers = r.Servers
	}
	if r.Key != nil {
		// An empty key is what a failed look-up leaves, and would mean no encryption.
		config.Key = *r.Key
		if len(config.Key) != 32 {
			return config, "", invalid("the key has %d bytes, and must have 32", len(config.Key))
		}
	}
	token = cmp.Or(r.Token, token)
	config.User, config.AppVersion = cmp.Or(r.User, client.UserOf(token)), r.AppVersion
	config.Patience, config.Retain, config.LiveSilence = duration(r.PatienceMs), duration(r.RetainMs), duration(r.LiveSilenceMs)
	config.Files.CacheBytes, config.Files.MeteredBytes = r.CacheBytes, r.MeteredBytes
	return config, token, nil
}

func open(ctx context.Context, r openRequest) Reply {
	config, token, err := r.config(ctx)
	if err != nil {
		return failure(err)
	}
	t := new(tablet)
	t.resumed.Store(new(make(chan struct{})))
	t.tokens = tokens{current: token, named: r.User, refreshes: r.Refreshes, requests: make(chan int64, 1)}
	config.Token, config.Progress, config.Files.Progress = t.tokens.get, t.progress.send, t.files.send
	t.Client, err = client.Open(r.Path, config)
	if err != nil {
		return failure(err)
	}
	t.editor = t.Client
	t.open, t.end = context.WithCancel(context.Background())
	t.handle = register(t)
	return created(t.handle, nil)
}

// bind makes each call wait for the writes that were started before it. So an app need not await one edit to keep the next in order.
func (t *tablet) bind(name string, request []byte) action {
	if t.closing.Load() && name != "answerToken" {
		return refuse(client.ErrClosed)
	}
	if name == "addFile" {
		return t.bindAddFile(request)
	}
	m, ok := methods[name]
	if !ok {
		return noSuchMethod(name)
	}
	written, built := t.writes.taken(), noWait
	var end func()
	switch {
	case m.writes:
		written, end = t.writes.take()
	case m.builds:
		built, end = t.builds.take()
	case m.searches:
		built = t.builds.taken()
	case name == "answerToken" && t.tokens.missing(): // the write whose turn it is may be waiting to learn its author, or what they may read
		written = noWait
	}
	return func(ctx context.Context) Reply {
		if end != nil {
			defer end()
			ctx = context.WithoutCancel(ctx)
		}
		for _, earlier := range [...]<-chan struct{}{written, built} {
			select {
			case <-earlier:
			case <-ctx.Done():
				return failure(ctx.Err())
			}
		}
		return m.run(ctx, t, request)
	}
}

func (t *tablet) release() { go run(context.Background(), t.bind("close", nil)) }

func (t *tablet) close() error {
	t.closing.Store(true)
	defer objects.Delete(t.handle)
	t.closings.Or(1)
	defer t.end() // last, so that a running sync ends as closed and not as cancelled
	return t.Close()
}

func (t *tablet) setProxy(address string) error {
	if err := t.SetProxy(address); err != nil {
		return invalid("%v", err)
	}
	return nil
}

func (t *tablet) suspend() error {
	t.closings.Add(1)
	defer t.closings.Add(1)
	return t.Suspend()
}

// resume wakes the watches itself, since the client names only the needed tables as changed.
func (t *tablet) resume() error {
	err := t.Resume()
	close(*t.resumed.Swap(new(make(chan struct{}))))
	return err
}

// adopt registers an object that is released with the tablet at the latest. The object must end its context when it is released.
func (t *tablet) adopt(life context.Context, o object) Handle {
	handle := register(o)
	context.AfterFunc(life, func() { Release(handle) })
	return handle
}
