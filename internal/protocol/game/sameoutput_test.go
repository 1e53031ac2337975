package game

import (
	"testing"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Otherwise a recall would refute the colluders' root, and leave their bytes in place with no alarm.
func TestTheTrueListingOnAnotherPackIsAnotherOutput(t *testing.T) {
	result := func(pack, root byte) *pb.Result {
		return &pb.Result{Output: &pb.Content{Sha256: []byte{pack}}, Files: &pb.Files{Sha256: []byte("listing"), Root: []byte{root}}}
	}
	if truth := result(0, 0); !sameOutput(truth, result(0, 0)) || sameOutput(truth, result(1, 0)) || sameOutput(truth, result(0, 1)) {
		t.Error("outputs are compared by their listings alone")
	}
}
