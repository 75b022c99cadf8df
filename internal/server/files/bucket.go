package files

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"sync"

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

// bucket is a cluster's objects in a Bucket. Each is named PREFIX/HASH.RANDOM, so that storing a file again never meets the
// deletion of its last object. The prefix holds the epoch: a restored cluster must not sweep the objects of the original.
type bucket struct {
	Bucket
	prefix string
	client *minio.Client
}

// buckets keeps the client for the present settings.
type buckets struct {
	mu      sync.Mutex
	current *bucket
}

// bucket returns nil if files are kept on the nodes.
func (s *Service) bucket() (_ *bucket, err error) {
	settings, err := s.settings()
	if err != nil || settings.Bucket == nil {
		return nil, err
	}
	s.buckets.mu.Lock()
	defer s.buckets.mu.Unlock()
	if s.buckets.current == nil || s.buckets.current.Bucket != *settings.Bucket {
		s.buckets.current, err = s.openBucket(*settings.Bucket)
	}
	return s.buckets.current, err
}

func (s *Service) openBucket(b Bucket) (*bucket, error) {
	endpoint, err := url.Parse(b.Endpoint)
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the endpoint %q is not https://HOST or http://HOST", b.Endpoint)
	}
	if b.AccessKey == "" || b.SecretKey == "" {
		return nil, errors.New("a bucket needs an access key and a secret key")
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(b.AccessKey, b.SecretKey, ""), Secure: endpoint.Scheme == "https", Region: cmp.Or(b.Region, "us-east-1"), MaxRetries: 3,
	})
	if err != nil {
		return nil, err
	}
	charter := s.cluster.Charter()
	return &bucket{b, fmt.Sprintf("%s-%d/", charter.ID, charter.Epoch), client}, nil
}

func (b *bucket) owns(object string) bool { return strings.HasPrefix(object, b.prefix) }

// put sends one request, since the library holds the parts of a multipart upload in memory.
func (b *bucket) put(ctx context.Context, hash string, from io.Reader, size int64) (object string, err error) {
	object = b.prefix + hash + "." + rand.Text()[:10]
	_, err = b.client.PutObject(ctx, b.Name, object, from, size, minio.PutObjectOptions{DisableMultipart: true})
	return object, b.explain(err)
}

func (b *bucket) get(ctx context.Context, object string, offset int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.Name, object, options)
	return body, b.explain(err)
}

// check fails unless the bucket has a file's object.
func (b *bucket) check(ctx context.Context, file *pb.StoredFile) error {
	info, err := b.client.StatObject(ctx, b.Name, file.Object, minio.StatObjectOptions{})
	if err == nil && info.Size != file.Size || minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fmt.Errorf("%s: %w", file.Object, errLost)
	}
	return b.explain(err)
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
