package wire

import "errors"

// ErrTrailEnds is what a reader meets who follows a record from region to region, since a node of release 0.3.0 does not say where one has gone.
var ErrTrailEnds = errors.New("the record has moved on, and a node of release 0.3.0 does not say where to")
