package client

import (
	"errors"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/dbfile"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
)

// Errors to test for with errors.Is.
var (
	ErrNotFound  = sqlstore.ErrNotFound // the device holds no such record, call or problem
	ErrInUse     = sqlstore.ErrInUse    // another Client, in this process or another, has the store open
	ErrClosed    = sqlstore.ErrClosed
	ErrSuspended = errors.New("the store is suspended")
	ErrWrongKey  = sqlstore.ErrWrongKey // the store needs another Config.Key, or is no store at all
	ErrDamaged   = sqlstore.ErrDamaged  // a read met damage. The next call repairs the file, and the next sync its records
	ErrDiskFull  = device.ErrDiskFull
	ErrUnknown   = dbfile.ErrUnknown   // the disk failed under a change, which may yet show after a restart
	ErrGaveUp    = exchange.ErrGaveUp  // Config.Patience has passed without progress
	ErrSent      = sqlstore.ErrSent    // it is too late to withdraw the call
	ErrEditsWait = device.ErrEditsWait // the sync is done, but some of the user's edits wait for another user's token
	ErrErased    = sqlstore.ErrErased  // the sync has obeyed an order to erase, which also ends open rows
	ErrNoIndex   = sqlstore.ErrNoIndex // a search needs IndexText or IndexLocation first
	ErrInvalid   = sqlstore.ErrInvalid // an index, a search or a circle makes no sense
)

// Code returns the stable code of a refused edit or sync, such as "precondition_failed", "too_large",
// "token_expired", "revoked" or "forbidden". It is empty for any other error.
func Code(err error) string {
	if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
		return refusal.Code
	}
	return ""
}
