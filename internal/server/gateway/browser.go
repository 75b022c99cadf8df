package gateway

import "net/http"

// AnswerPing tells a browser that this node can be reached. It cannot open a connection without a request, as other tablets do.
func AnswerPing(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }

// endsByClosing reports whether a reply of unknown length is to end with its connection, in place of being sent in chunks.
// A browser throws away what a page has not read yet of a chunked reply that is cut, which can be megabytes. Frames mark their own end.
func endsByClosing(r *http.Request) bool { return !r.ProtoAtLeast(1, 1) || r.Header["Origin"] != nil }
