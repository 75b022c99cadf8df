package files

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/grouplog/grouplog/proto/pb"
)

// Bucket says how to reach an S3-compatible store.
type Bucket struct {
	Endpoint  string `json:"endpoint"` // such as https://s3.eu-west-1.amazonaws.com
	Region    string `json:"region,omitempty"`
	Name      string `json:"name"`
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key,omitempty"`
}

func (b Bucket) address() string { return strings.TrimRight(b.Endpoint, "/") + "/" + b.Name }

// bucket is a cluster's objects in a Bucket. Each is named PREFIX/HASH.RANDOM, so that storing a file again never meets the
// deletion of its last object. The prefix holds the epoch: a restored cluster must not sweep the objects of the original.
type bucket struct {
	Bucket
	prefix string
	number uint32 // how many buckets the cluster had before it
	client *minio.Client
	heard  atomic.Pointer[time.Time] // when it last answered, as a former bucket
}

// buckets keeps a client for each of the cluster's buckets, by its number.
type buckets struct {
	mu     sync.Mutex
	opened map[uint32]*bucket
}

// bucket returns the present one, or nil if files are kept on the nodes.
func (s *Service) bucket() (*bucket, error) { return s.bucketNumbered(math.MaxUint32) }

// bucketNumbered returns a former bucket that has not been given up, or else the present one.
func (s *Service) bucketNumbered(number uint32) (*bucket, error) {
	settings, err := s.settings()
	if err != nil || settings.Bucket == nil {
		return nil, err
	}
	all := append(settings.Former, *settings.Bucket)
	if number >= uint32(len(all)) || all[number].abandoned() {
		number = uint32(len(settings.Former))
	}
	s.buckets.mu.Lock()
	defer s.buckets.mu.Unlock()
	if b := s.buckets.opened[number]; b != nil && b.Bucket == all[number] {
		return b, nil
	}
	b, err := s.openBucket(all[number])
	if err != nil {
		return nil, err
	}
	b.number, s.buckets.opened[number] = number, b
	return b, nil
}

func (s *Service) openBucket(b Bucket) (*bucket, error) {
	endpoint, err := url.Parse(b.Endpoint)
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the endpoint %q is not https://HOST or http://HOST", b.Endpoint)
	}
	if b.AccessKey == "" || b.SecretKey == "" {
		return nil, errors.New("a bucket needs an access key and a secret key")
	}
	secure := endpoint.Scheme == "https"
	transport, err := impatientTransport(secure)
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(b.AccessKey, b.SecretKey, ""), Secure: secure, Transport: transport, Region: cmp.Or(b.Region, "us-east-1"), MaxRetries: 3,
	})
	if err != nil {
		return nil, err
	}
	charter := s.cluster.Charter()
	return &bucket{Bucket: b, prefix: fmt.Sprintf("%s-%d/", charter.ID, charter.Epoch), client: client}, nil
}

func (b *bucket) owns(object string) bool { return strings.HasPrefix(object, b.prefix) }

// has reports whether the catalog has a file in this bucket, and knows nothing against it.
func (b *bucket) has(file *pb.StoredFile) bool {
	return b.owns(file.Object) && file.Bucket == b.number && !file.Lost
}

// put sends one request, since the library holds the parts of a multipart upload in memory.
func (b *bucket) put(ctx context.Context, hash string, from io.Reader, size int64) (object string, err error) {
	object = b.prefix + hash + "." + rand.Text()[:10]
	// Over plain HTTP, the library would sign an empty body in chunks and send it without a Content-Length.
	_, err = b.client.PutObject(ctx, b.Name, object, from, size, minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: size == 0})
	return object, b.explain(err)
}

func (b *bucket) get(ctx context.Context, object string, offset int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.Name, object, options)
	return body, b.explain(lostIfAbsent(object, err))
}

func lostIfAbsent(object string, err error) error {
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey, minio.NoSuchBucket, minio.InvalidRange:
		return fmt.Errorf("%s: %w", object, errLost)
	}
	return err
}

// verify reads an object through, and fails unless it has this hash.
func (b *bucket) verify(ctx context.Context, hash, object string) error {
	body, err := b.get(ctx, object, 0)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	found, _, err := hashOf(ctx, body)
	if err == nil && found != hash {
		err = fmt.Errorf("%s is damaged: %w", object, errLost)
	}
	return b.explain(err)
}

// check fails unless the bucket has a file's object.
func (b *bucket) check(ctx context.Context, file *pb.StoredFile) error {
	info, err := b.client.StatObject(ctx, b.Name, file.Object, minio.StatObjectOptions{})
	if err == nil && info.Size != file.Size {
		err = fmt.Errorf("%s: %w", file.Object, errLost)
	}
	return b.explain(lostIfAbsent(file.Object, err))
}

func (b *bucket) remove(ctx context.Context, object string) error {
	return b.explain(b.client.RemoveObject(ctx, b.Name, object, minio.RemoveObjectOptions{}))
}

// try writes, reads and deletes an object.
func (b *bucket) try(ctx context.Context) error {
	object, err := b.put(ctx, "trial", strings.NewReader("x"), 1)
	if err != nil {
		return err
	}
	return errors.Join(b.check(ctx, &pb.StoredFile{Object: object, Size: 1}), b.remove(ctx, object))
}

func (b *bucket) explain(err error) error {
	if err != nil {
		return fmt.Errorf("bucket %s: %w", b.Name, err)
	}
	return nil
}
