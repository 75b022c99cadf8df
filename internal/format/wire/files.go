package wire

import "time"

// FilesPath, followed by a file's hash, takes its bytes.
const FilesPath = "/v1/files/"

// The codes that only files are refused with.
const (
	CodeNotUploaded = "not_uploaded" // the record names the file, and no writer of that reference has shown its bytes
	CodeWrongHash   = "wrong_hash"
)

// MaxJSONBody is the largest body of a JSON request: an upload's 16 MiB in base64. No content that is staged is larger.
const MaxJSONBody = 24 << 20

// FileHeartbeat is the time between the lines of an upload's reply, for a client that sends HeartbeatHeader.
const FileHeartbeat = time.Second

// FileProgress is the reply to an upload of a file, or one line of it.
type FileProgress struct {
	Offset int64    `json:"offset"`          // the bytes that have arrived
	Stored bool     `json:"stored"`          // the acknowledgement
	More   bool     `json:"more,omitempty"`  // another line follows
	Error  *Refusal `json:"error,omitempty"` // in the last line
}
