package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/attach"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
)

// opening is the store and its engine, from when the file is opened until it is closed.
// A Client opens it again after a suspension, to repair it, and after erasing it.
type opening struct {
	store  *sqlstore.Store
	device *device.Device
	files  *attach.Cache
	open   context.Context
	end    context.CancelCauseFunc

	erasing    atomic.Int32 // how many syncs are handing in
	needs      officeNeeds
	sight      sight
	swept      atomic.Pointer[sweep]
	prefetched atomic.Pointer[prefetched]
}

var (
	errReopening = errors.New("the store is being opened again")
	errErasing   = errors.New("the store is being erased")
)

func (o *opening) damaged() bool {
	select {
	case <-o.store.Damaged():
		return true
	default:
		return false
	}
}

// close does not wait for the engine, whose next step fails as after a crash. So it may be called from a sync's own callbacks.
func (o *opening) close(cause error) error {
	o.end(cause)
	return errors.Join(o.files.Close(), o.store.Close())
}

func (c *Client) openStore() error {
	store, err := sqlstore.Options{Changed: c.watchers.changed, Key: c.config.Key, AppVersion: c.config.AppVersion}.Open(c.path)
	if err != nil {
		return err
	}
	o := &opening{store: store}
	engine := c.config.forEngine()
	engine.Order = o.orderOfNeeds
	engine.MakeRoom = func() bool { return o.files.GiveWayToRecords() }
	engine.Observer.Hello = c.hearMinVersion
	engine.Observer.Table = func(table record.Table, _ record.Position, _ device.Groups) {
		if table.Type == NeedType {
			o.noteSource(table, false)
		}
	}
	engine.Observer.Commit = func(commit *device.Commit) {
		if commit.Denied && commit.Table.Name.Type == NeedType {
			o.noteSource(commit.Table.Name, true)
		}
	}
	o.device, err = device.New(signingIn{store, o, c}, engine)
	if err == nil {
		err = o.loadNeeds()
	}
	if earlier := c.current.Load(); earlier != nil && err == nil {
		err = store.InheritSearchIndexes(earlier.store)
	}
	if err == nil {
		o.files, err = c.openFiles(o)
	}
	if err != nil {
		return errors.Join(err, store.Close())
	}
	if c.current.Load() == nil || c.resumed != nil { // no Attach outlasts Close or Suspend
		_ = store.AbandonAll() // or else the next Open does
	}
	o.open, o.end = context.WithCancelCause(c.open)
	before := c.current.Swap(o)
	if before != nil {
		// Anything may have changed meanwhile.
		for _, n := range slices.Concat(o.device.Needs(), before.device.Needs()) {
			c.watchers.changed(n.Table)
		}
	}
	return nil
}

// opened returns the opening to use. It first repairs a store that is known to be damaged.
func (c *Client) opened() (*opening, error) {
	if o := c.current.Load(); o.open.Err() == nil && !o.damaged() {
		return o, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch o := c.current.Load(); {
	case c.open.Err() != nil:
		return nil, ErrClosed
	case c.resumed != nil:
		return nil, ErrSuspended
	case o.open.Err() == nil && !o.damaged():
		return o, nil
	default:
		_ = o.close(errReopening) // opening it again reports what matters
	}
	if err := c.openStore(); err != nil {
		return nil, err
	}
	return c.current.Load(), nil
}

// use runs work on the store, and once more if it was damaged or being opened again. work must be atomic.
func (c *Client) use(work func(*opening) error) error {
	for failures := 0; ; {
		o, err := c.opened()
		if err != nil {
			return err
		}
		_, err = c.followUser(o, false)
		if err == nil {
			err = work(o)
		}
		if !errors.Is(err, ErrClosed) && !errors.Is(err, ErrDamaged) {
			return err
		}
		c.awaitErasure()
		// An opening that was replaced under the work says nothing about the next, however often that happens.
		if errors.Is(err, ErrDamaged) || c.current.Load() == o {
			failures++
		}
		if failures == 3 {
			return err
		}
	}
}

// awaitErasure waits for one that is under way. The store refuses calls for a moment before its opening ends.
func (c *Client) awaitErasure() {
	c.mu.Lock()
	defer c.mu.Unlock()
}

// run runs a sync. It takes it up again after a suspension or a repair, and obeys an order to erase the device.
func (c *Client) run(ctx context.Context, sync func(context.Context, *opening) error) error {
	if c.open.Err() != nil {
		return ErrClosed
	}
	c.syncs.RLock()
	defer c.syncs.RUnlock()
	ctx, release := until(ctx, c.open)
	defer release()
	const mostRepairs = 2
	for repairs := 0; ; {
		o, err := c.awaitOpened(ctx)
		if err != nil {
			return err
		}
		err = c.runOn(ctx, o, sync)
		switch {
		case ctx.Err() != nil || errors.Is(err, ErrErased):
			return err
		case (o.damaged() || errors.Is(err, ErrDamaged)) && repairs < mostRepairs: // the store, or the attachments
			repairs++
		case o.damaged():
			return errors.Join(ErrDamaged, err)
		case err == nil || o.open.Err() == nil:
			return err
		}
	}
}

func (c *Client) runOn(ctx context.Context, o *opening, sync func(context.Context, *opening) error) error {
	ctx, release := until(ctx, o.open)
	defer release()
	go func() {
		select {
		case <-o.store.Damaged():
			release()
		case <-ctx.Done():
		}
	}()
	for {
		if err := sync(ctx, o); Code(err) != wire.CodeEraseOrdered {
			return err
		}
		// If the order is withdrawn meanwhile, the sync goes on as usual.
		if err := c.erase(ctx, o); Code(err) != wire.CodeNotOrdered {
			return err
		}
	}
}

func (c *Client) awaitOpened(ctx context.Context) (*opening, error) {
	for {
		o, err := c.opened()
		if !errors.Is(err, ErrSuspended) {
			return o, err
		}
		c.mu.Lock()
		resumed := c.resumed
		c.mu.Unlock()
		if resumed == nil {
			continue
		}
		select {
		case <-resumed:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// Suspend closes the store's files and lets go of their locks, as iOS requires of an app that is about to be suspended.
// Until Resume, syncs pause, open rows fail, and other calls return ErrSuspended. Another process may use the store meanwhile.
func (c *Client) Suspend() error {
	c.awaitAuthors()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open.Err() != nil {
		return ErrClosed
	}
	if c.resumed == nil {
		c.resumed = make(chan struct{})
	}
	return c.current.Load().close(ErrSuspended)
}

// Resume undoes Suspend. If it fails, as with ErrInUse, the client stays suspended.
func (c *Client) Resume() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open.Err() != nil {
		return ErrClosed
	}
	if c.resumed == nil {
		return nil
	}
	if err := c.openStore(); err != nil {
		return err
	}
	close(c.resumed)
	c.resumed = nil
	return nil
}

// Close ends any sync and releases the store. Queued edits and partial downloads wait in it.
func (c *Client) Close() error {
	c.awaitAuthors()
	c.close(ErrClosed)
	c.syncs.Lock()
	defer c.syncs.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.current.Load().close(ErrClosed)
}

// erase hands all unsent work to the office, and deletes the store once the server has acknowledged it. The client goes on with an empty one.
func (c *Client) erase(ctx context.Context, o *opening) error {
	o.erasing.Add(1)
	defer o.erasing.Add(-1)
	// Edits can be parked on the way, or be made meanwhile.
	const rounds = 4
	for range rounds {
		if err := o.oweHandedIn(); err != nil {
			return err
		}
		if err := o.device.Surrender(ctx); err != nil {
			return err
		}
		session := o.files.Session()
		err := session.Surrender(ctx)
		session.Close()
		if err != nil {
			return err
		}
		// Handing in can take days on a poor link, and not every answer to it shows that the order still stands.
		if err := o.device.ConfirmOrder(ctx); err != nil {
			return err
		}
		erased, err := c.eraseIfHandedIn(o)
		if erased {
			return errors.Join(ErrErased, err)
		} else if err != nil {
			return err
		}
	}
	return wire.Refuse(wire.CodeEraseOrdered, "the device is to be erased, but the server does not take all of its unsent edits")
}

func (c *Client) eraseIfHandedIn(o *opening) (bool, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	stopped, err := o.files.EraseIfSent(o.store.StopIfHandedIn)
	if !stopped {
		return false, err
	}
	o.end(errErasing)
	if err := errors.Join(err, o.store.Erase()); err != nil {
		return false, err
	}
	return true, c.openStore()
}

// until returns a context that also ends with another, and the function that releases it.
func until(ctx, other context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(other, func() { cancel(context.Cause(other)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}
