package core

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/grouplog/grouplog/client"
)

// coded is an error of this package's own.
type coded struct {
	code string
	error
}

func invalid(format string, args ...any) error {
	return coded{"invalid_request", fmt.Errorf(format, args...)}
}

// codes is in order of precedence, for an error that joins several.
var codes = []coded{
	{"erased", client.ErrErased},
	{"cancelled", context.Canceled},
	{"closed", client.ErrClosed},
	{"suspended", client.ErrSuspended},
	{"in_use", client.ErrInUse},
	{"wrong_key", client.ErrWrongKey},
	{"unknown_outcome", client.ErrUnknown},
	{"damaged", client.ErrDamaged},
	{"disk_full", client.ErrDiskFull},
	{"gave_up", client.ErrGaveUp},
	{"not_found", client.ErrNotFound},
	{"sent", client.ErrSent},
	{"edits_wait", client.ErrEditsWait},
	{"no_index", client.ErrNoIndex},
	{"invalid_request", client.ErrInvalid},
	{"file_not_held", client.ErrFileNotHeld},
}

type errorJSON struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

func errorOf(err error) *errorJSON {
	if err == nil {
		return nil
	}
	if own, ok := errors.AsType[coded](err); ok {
		return &errorJSON{own.code, err.Error()}
	}
	for _, known := range codes {
		if errors.Is(err, known.error) {
			return &errorJSON{known.code, err.Error()}
		}
	}
	return &errorJSON{cmp.Or(client.Code(err), "failed"), err.Error()}
}

func failure(err error) Reply {
	reply := result(errorOf(err), nil)
	reply.Status = Failed
	return reply
}
