package files_test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/server/files"
)

// objectStore is as much of S3 as the nodes use, with any number of buckets.
type objectStore struct {
	url string

	mu      sync.Mutex
	objects map[string][]byte // by path
	// fault, if set, sees each request first, and reports whether it has dealt with it.
	fault func(http.ResponseWriter, *http.Request) bool
}

func (s site) objectStore() *objectStore {
	o := &objectStore{objects: map[string][]byte{}}
	server := httptest.NewServer(o)
	s.t.Cleanup(server.Close)
	o.url = server.URL
	return o
}

func (o *objectStore) settings(bucket string) files.Settings {
	return files.Settings{Bucket: &files.Bucket{Endpoint: o.url, Name: bucket, AccessKey: "access", SecretKey: "secret"}}
}

func (o *objectStore) setFault(fault func(http.ResponseWriter, *http.Request) bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.fault = fault
}

// edit replaces each object whose path has a text with what change returns, under the path that it returns. Nil deletes that.
func (o *objectStore) edit(text string, change func(path string, content []byte) (string, []byte)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for path, content := range maps.Clone(o.objects) {
		if strings.Contains(path, text) {
			path, content = change(path, bytes.Clone(content))
			o.objects[path] = content
		}
	}
}

func (o *objectStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	o.mu.Lock()
	fault := o.fault
	o.mu.Unlock()
	w.Header().Set("ETag", `"0"`)
	if fault == nil || !fault(w, r) {
		o.serve(w, r)
	}
}

func (o *objectStore) serve(w http.ResponseWriter, r *http.Request) {
	o.mu.Lock()
	objects := maps.Clone(o.objects)
	o.mu.Unlock()
	switch content := objects[r.URL.Path]; {
	case r.URL.Query().Has("list-type"):
		_, _ = io.WriteString(w, "<ListBucketResult>")
		for path, content := range objects {
			if key, inBucket := strings.CutPrefix(path, r.URL.Path); inBucket && content != nil && strings.HasPrefix(key, r.FormValue("prefix")) {
				fmt.Fprintf(w, "<Contents><Key>%s</Key><LastModified>%s</LastModified></Contents>", key, time.Now().Format(time.RFC3339))
			}
		}
		_, _ = io.WriteString(w, "</ListBucketResult>")
	case r.Method == http.MethodPut && r.ContentLength < 0:
		w.WriteHeader(http.StatusLengthRequired)
	case r.Method == http.MethodPut:
		sent, err := io.ReadAll(r.Body)
		if err != nil {
			return
		}
		if strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING") {
			sent = withoutSignatures(sent)
		}
		if want, sum := r.Header.Get("Content-Md5"), md5.Sum(sent); want != "" && want != base64.StdEncoding.EncodeToString(sum[:]) {
			refuse(w, http.StatusBadRequest, "BadDigest")
			return
		}
		o.mu.Lock()
		defer o.mu.Unlock()
		o.objects[r.URL.Path] = sent
	case r.Method == http.MethodDelete:
		o.edit(r.URL.Path, deleted)
		w.WriteHeader(http.StatusNoContent)
	case content == nil:
		w.WriteHeader(http.StatusNotFound)
	default:
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(content))
	}
}

func withoutSignatures(chunks []byte) []byte {
	content := []byte{}
	for {
		head, rest, _ := bytes.Cut(chunks, []byte("\r\n"))
		digits, _, _ := strings.Cut(string(head), ";")
		size, _ := strconv.ParseInt(digits, 16, 64)
		if size == 0 {
			return content
		}
		content, chunks = append(content, rest[:size]...), rest[size+2:]
	}
}

func deleted(path string, _ []byte) (string, []byte) { return path, nil }

func flipped(path string, content []byte) (string, []byte) {
	content[len(content)/2] ^= 1
	return path, content
}
