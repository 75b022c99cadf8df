package decide

import (
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/proto/pb"
)

func TestAnUploadKeepsTheIdentityThatEarlierReleasesStored(t *testing.T) {
	u := Upload{Submission: &pb.Submission{Device: "tablet 7", Upload: &pb.Upload{Region: "north", Writer: 1 << 63, Sequence: 5}}, sum: 99}
	if u.identity() != xxhash.Sum64String("{north tablet 7 9223372036854775808} 5 99") {
		t.Error("a call that is listed as refused would no longer be recognised")
	}
}
