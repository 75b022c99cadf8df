package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
)

// ObjectStore lets another package keep objects under a prefix in a Bucket.
type ObjectStore struct{ b *bucket }

// Open makes no request yet.
func (b Bucket) Open(prefix string) (ObjectStore, error) {
	opened, err := b.open(prefix)
	return ObjectStore{opened}, err
}

// Put stores an object of this size and SHA-256, wholly or not at all. send writes all of it, each time that it is called.
func (o ObjectStore) Put(ctx context.Context, name, hash string, size int64, send func(context.Context, io.Writer) error) error {
	return o.b.put(ctx, o.b.prefix+name, hash, size, send)
}

// Get fails with fs.ErrNotExist if the store itself lacks the object.
func (o ObjectStore) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	body, err := o.b.get(ctx, o.b.prefix+name, 0)
	if errors.Is(err, errLost) {
		err = fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	}
	return body, err
}

// Has reports whether there is an object of this name and size.
func (o ObjectStore) Has(ctx context.Context, name string, size int64) (bool, error) {
	info, err := o.b.client.StatObject(ctx, o.b.Name, o.b.prefix+name, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotFound {
		return false, nil
	}
	return err == nil && info.Size == size, o.b.explain(err)
}

// List visits the names of all objects under a folder, in order.
func (o ObjectStore) List(ctx context.Context, folder string, visit func(name string) error) error {
	for object := range o.b.list(ctx, o.b.prefix+folder+"/", false) {
		if object.Err != nil {
			return o.b.explain(object.Err)
		}
		if strings.HasSuffix(object.Key, "/") { // some stores list their folders too
			continue
		}
		if err := visit(strings.TrimPrefix(object.Key, o.b.prefix)); err != nil {
			return err
		}
	}
	return nil
}

// Remove deletes an object, if there is one. A bucket that keeps versions keeps that too.
func (o ObjectStore) Remove(ctx context.Context, name string) error {
	return o.b.remove(ctx, minio.ObjectInfo{Key: o.b.prefix + name})
}

// IsRefusal reports whether a bucket has refused a request's keys, so that asking again is of no use.
func IsRefusal(err error) bool {
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	return answer.StatusCode == http.StatusForbidden
}
