package files

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A bucket is often changed because it has failed, and a request to a silent one takes minutes to fail.
// So nobody waits for a former bucket for longer than formerPatience, unless it has answered within heardFor.
const formerPatience, heardFor = 3 * time.Second, 20 * time.Second

// formerAway goes with errLost while a file's former bucket fails. Repairs go on trying, and the file may be sent again.
type formerAway struct {
	bucket string
	cause  error
}

func (e formerAway) Error() string {
	return fmt.Sprintf("its former bucket %s cannot be read: %v", e.bucket, e.cause)
}

func (e formerAway) Unwrap() error { return errLost }

var errSilent = errors.New("it does not answer")

// answers reports whether a former bucket is worth a request. One trial runs at a time, for as long as a slow bucket needs.
func (s *Service) answers(ctx context.Context, b *bucket) bool {
	heard := func() bool {
		at := b.heard.Load()
		return at != nil && clock.Since(*at) < heardFor
	}
	if heard() {
		return true
	}
	trial := s.hailing.start(b.address(), func(ctx context.Context) error {
		_, err := b.client.StatObject(ctx, b.Name, b.prefix+"trial", minio.StatObjectOptions{})
		if err == nil || minio.ToErrorResponse(err).StatusCode != 0 {
			b.heard.Store(new(clock.Now()))
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(ctx, formerPatience-clock.Since(trial.began))
	defer cancel()
	_ = trial.wait(ctx) // heard tells how it went
	return heard()
}

// bringOver copies an object from its former bucket to the present one.
func (s *Service) bringOver(ctx context.Context, former, present *bucket, hash string, file *pb.StoredFile) (object string, err error) {
	err = errSilent
	if s.answers(ctx, former) {
		err = former.verify(ctx, hash, file.Object)
	}
	if errors.Is(err, errLost) {
		return "", err
	}
	if err == nil {
		former.heard.Store(new(clock.Now()))
		object, err = s.moveToBucket(ctx, present, hash, file)
		if err == nil || ctx.Err() == nil {
			return object, err
		}
	}
	return "", formerAway{former.address(), err}
}

// abandon forgets the former buckets that have this address. They keep their places, by which the catalog knows the others.
func (s *storedSettings) abandon(address string) error {
	if s.Bucket != nil && s.Bucket.address() == address {
		return wire.Refuse(wire.CodeMalformed, "%s is the present bucket", address)
	}
	known := false
	for i, b := range s.Former {
		if b.address() == address {
			s.Former[i], known = Bucket{Endpoint: b.Endpoint, Name: b.Name}, true
		}
	}
	if !known {
		return wire.Refuse(wire.CodeMalformed, "%s is no former bucket: name one as `grouplog status` does, such as https://s3.example.com/photos", address)
	}
	return nil
}

// abandoned reports whether a former bucket has been given up, which takes its keys.
func (b Bucket) abandoned() bool { return b.AccessKey == "" }
