// Package localbucket gives tests a real S3 server.
package localbucket

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/files"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// Start runs SeaweedFS on loopback, and makes a bucket there.
func Start(t *testing.T) (files.Bucket, *minio.Client) {
	weed, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("this needs SeaweedFS's `weed` on the PATH: micromamba install -c conda-forge seaweedfs")
	}
	dir := t.TempDir()
	config := filepath.Join(dir, "s3.json")
	devicetest.Must(t, os.WriteFile(config, []byte(`{"identities":[{"name":"test","actions":["Admin","Read","Write","List"],
		"credentials":[{"accessKey":"access","secretKey":"not-for-the-audit-log"}]}]}`), 0o600))
	args, address := []string{
		"server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=32",
		"-s3", "-s3.config=" + config, "-s3.port.iceberg=0",
	}, ""
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		address = localcluster.FreeAddress(t)
		_, port, _ := net.SplitHostPort(address)
		args = append(args, fmt.Sprintf("-%s=%s", flag, port))
	}
	var log bytes.Buffer
	server := exec.Command(weed, args...)
	server.Dir, server.Stderr = dir, &log
	devicetest.Must(t, server.Start())
	t.Cleanup(func() {
		_, _ = server.Process.Kill(), server.Wait()
		if t.Failed() {
			t.Logf("%s", log.Bytes()[max(log.Len()-2000, 0):])
		}
	})
	bucket := files.Bucket{Endpoint: "http://" + address, Name: "photos", AccessKey: "access", SecretKey: "not-for-the-audit-log"}
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(bucket.AccessKey, bucket.SecretKey, ""), Region: "us-east-1", MaxRetries: 1})
	devicetest.Must(t, err)
	for deadline := time.Now().Add(time.Minute); client.MakeBucket(t.Context(), bucket.Name, minio.MakeBucketOptions{}) != nil; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timed out waiting until SeaweedFS is up")
		}
	}
	return bucket, client
}
