package files

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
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
	charter := s.cluster.Charter()
	return b.open(fmt.Sprintf("%s-%d/", charter.ID, charter.Epoch))
}

func (b Bucket) open(prefix string) (*bucket, error) {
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
		Creds: credentials.NewStaticV4(b.AccessKey, b.SecretKey, ""), Secure: secure, Transport: transport, Region: cmp.Or(b.Region, "us-east-1"), MaxRetries: bucketAttempts,
	})
	if err != nil {
		return nil, err
	}
	return &bucket{Bucket: b, prefix: prefix, client: client}, nil
}

func (b *bucket) owns(object string) bool { return strings.HasPrefix(object, b.prefix) }

// has reports whether the catalog has a file in this bucket, and knows nothing against it.
func (b *bucket) has(file *pb.StoredFile) bool {
	return b.owns(file.Object) && file.Bucket == b.number && !file.Lost
}

// newObject returns a name for a file's object.
func (b *bucket) newObject(hash string) string { return b.prefix + hash + "." + rand.Text()[:10] }

func (b *bucket) explain(err error) error {
	if err != nil {
		return fmt.Errorf("bucket %s: %w", b.Name, err)
	}
	return nil
}
