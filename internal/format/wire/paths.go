package wire

import (
	"net/http"
	"net/url"
	"strings"

	"github.com/grouplog/grouplog/internal/format/record"
)

// http.ServeMux takes a segment that decodes to "/" for a trailing slash, which no wildcard matches. But "/" is a valid name.
// So such a segment is routed as one that is too long to be a name.
var slashSegment = strings.Repeat("s", record.MaxNameSize) + "lash"

// RespellSlashes returns the request with its path changed so that ServeMux matches each name "/" in it, or nil if it has none.
func RespellSlashes(r *http.Request) *http.Request {
	segments, found := strings.Split(r.URL.EscapedPath(), "/"), false
	for i, segment := range segments {
		if strings.EqualFold(segment, "%2F") {
			segments[i], found = slashSegment, true
		}
	}
	if !found {
		return nil
	}
	r = r.Clone(r.Context())
	r.URL.RawPath = strings.Join(segments, "/")
	r.URL.Path, _ = url.PathUnescape(r.URL.RawPath) // EscapedPath is always valid
	return r
}

// PathName is r.PathValue for a wildcard that holds a region, a type, an id or a consumer's name.
func PathName(r *http.Request, wildcard string) string {
	if value := r.PathValue(wildcard); value != slashSegment {
		return value
	}
	return "/"
}
