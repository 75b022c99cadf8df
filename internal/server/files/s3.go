package files

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/grouplog/grouplog/proto/pb"
)

// This file has the requests that a node makes of a bucket.

const (
	bucketAttempts = 3
	firstPutPause  = 200 * time.Millisecond
)

// A sender writes all of a file's bytes, from their start each time that it is called.
type sender func(ctx context.Context, to io.Writer) error

// put stores an object with one request, since the library holds the parts of a multipart upload in memory.
// The request has two checksums, because some stores ignore the hash that is signed.
func (b *bucket) put(ctx context.Context, object, hash string, size int64, send sender) (err error) {
	sum := md5.New()
	if err := send(ctx, sum); err != nil {
		return err
	}
	for attempt, wait := 1, firstPutPause; ; attempt, wait = attempt+1, 2*wait {
		err = piped(ctx, send, func(body io.Reader) error {
			_, err := minio.Core{Client: b.client}.PutObject(ctx, b.Name, object, body, size,
				base64.StdEncoding.EncodeToString(sum.Sum(nil)), hash, minio.PutObjectOptions{DisableContentSha256: true}) // which would sign chunks in place of the hash
			return err
		})
		if err == nil || attempt == bucketAttempts || minio.ToErrorResponse(err).StatusCode == http.StatusForbidden || !pause(ctx, wait+rand.N(wait)) {
			return b.explain(err)
		}
	}
}

// piped gives a request a body of its own, and returns once send has. net/http may go on reading a body after an early answer,
// so it must not be one that the library could rewind for a retry, or that anything else still uses.
func piped(ctx context.Context, send sender, request func(body io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	body, to := io.Pipe()
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		to.CloseWithError(send(ctx, to))
	}()
	err := request(body)
	cancel()
	body.CloseWithError(context.Canceled)
	<-sent
	return err
}

func (b *bucket) get(ctx context.Context, object string, offset int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.Name, object, options)
	return body, b.explain(b.lostIfAbsent(ctx, object, err))
}

// lostIfAbsent returns errLost if a request has failed because the store itself lacks the object.
// The library makes NoSuchKey of any 404, also a proxy's. So one without S3's own XML, as for every HEAD, must be borne out by a listing.
func (b *bucket) lostIfAbsent(ctx context.Context, object string, err error) error {
	answer := minio.ToErrorResponse(err)
	if answer.StatusCode == http.StatusNotFound && answer.XMLName.Local == "" {
		answer = minio.ErrorResponse{Code: minio.NoSuchKey}
		for listed := range b.list(ctx, object, false) {
			answer = minio.ToErrorResponse(listed.Err)
			if answer.XMLName.Local == "" || answer.Code != minio.NoSuchBucket {
				return fmt.Errorf("%s was answered with a 404 that no listing bears out, as by a proxy: %w", object, cmp.Or(listed.Err, err))
			}
		}
	}
	switch answer.Code {
	case minio.NoSuchKey, minio.NoSuchBucket, minio.InvalidRange:
		return fmt.Errorf("%s: %w", object, errLost)
	}
	return err
}

// list yields the objects with a prefix, or else all their versions and delete markers. A failure is its last element.
func (b *bucket) list(ctx context.Context, prefix string, versions bool) iter.Seq[minio.ObjectInfo] {
	return func(yield func(minio.ObjectInfo) bool) {
		for object := range b.client.ListObjectsIter(ctx, b.Name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true, WithVersions: versions}) {
			if !yield(object) || object.Err != nil {
				return
			}
		}
		if ctx.Err() != nil { // for which the library only ends the listing
			yield(minio.ObjectInfo{Err: ctx.Err()})
		}
	}
}

// sender sends an object, and then fails unless it had this hash.
func (b *bucket) sender(hash, object string) sender {
	return func(ctx context.Context, to io.Writer) error {
		body, err := b.get(ctx, object, 0)
		if err != nil {
			return err
		}
		defer func() { _ = body.Close() }()
		found, _, err := hashOf(ctx, io.TeeReader(body, to))
		if err == nil && found != hash {
			err = fmt.Errorf("%s is damaged: %w", object, errLost)
		}
		return b.explain(err)
	}
}

// verify reads an object through, and fails unless it has this hash.
func (b *bucket) verify(ctx context.Context, hash, object string) error {
	return b.sender(hash, object)(ctx, io.Discard)
}

// check fails unless the bucket has a file's object.
func (b *bucket) check(ctx context.Context, file *pb.StoredFile) error {
	info, err := b.client.StatObject(ctx, b.Name, file.Object, minio.StatObjectOptions{})
	if err == nil && info.Size != file.Size {
		err = fmt.Errorf("%s: %w", file.Object, errLost)
	}
	return b.explain(b.lostIfAbsent(ctx, file.Object, err))
}

// remove deletes what a listing has named. Without a version, a bucket that keeps versions only hides the object behind a delete marker.
func (b *bucket) remove(ctx context.Context, object minio.ObjectInfo) error {
	return b.explain(b.client.RemoveObject(ctx, b.Name, object.Key, minio.RemoveObjectOptions{VersionID: object.VersionID}))
}

// try makes each kind of request that the nodes need, on an object of its own, and names the right that a refused one takes.
// It reports whether the bucket keeps versions that the keys can delete.
func (b *bucket) try(ctx context.Context) (versions bool, err error) {
	needs := func(right string, err error) error {
		if minio.ToErrorResponse(errors.Unwrap(err)).Code == minio.AccessDenied {
			return fmt.Errorf("%w (the keys need the right s3:%s)", err, right)
		}
		return err
	}
	const content = "x"
	object := b.newObject("trial")
	err = b.put(ctx, object, fmt.Sprintf("%x", sha256.Sum256([]byte(content))), int64(len(content)), func(_ context.Context, to io.Writer) error {
		_, err := io.WriteString(to, content)
		return err
	})
	if err != nil {
		return false, needs("PutObject", err)
	}
	stored, err := b.client.StatObject(ctx, b.Name, object, minio.StatObjectOptions{})
	err = errors.Join(needs("GetObject", b.explain(err)), needs("DeleteObject", b.remove(ctx, minio.ObjectInfo{Key: object})))
	for listed := range b.list(ctx, object, false) {
		err = cmp.Or(err, needs("ListBucket", b.explain(listed.Err)))
	}
	if err != nil {
		return false, err
	}
	// Amazon answers 403 for an absent object unless the keys may list the whole bucket. Then no loss could be told from a refusal.
	deleted, err := b.client.StatObject(ctx, b.Name, object, minio.StatObjectOptions{})
	if err != nil && minio.ToErrorResponse(err).StatusCode != http.StatusNotFound {
		return false, needs("ListBucket, with no condition on the prefix", b.explain(err))
	}
	if !deleted.IsDeleteMarker && (stored.VersionID == "" || stored.VersionID == "null") {
		return false, nil
	}
	for version := range b.list(ctx, object, true) {
		if version.Err != nil {
			return false, needs("ListBucketVersions, since the bucket keeps versions", b.explain(version.Err))
		}
		if err := b.remove(ctx, version); err != nil {
			return false, needs("DeleteObjectVersion, since the bucket keeps versions", err)
		}
	}
	return true, nil
}
