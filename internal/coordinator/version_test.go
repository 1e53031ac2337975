package coordinator_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAWorkerOfAnotherVersionIsToldSoAndGrantedNothing(t *testing.T) {
	r := newRig(t, 1)
	p := r.puppet("north")
	r.submit("night", nil, 10, "nx=4 ny=4 seed=1 wind=100")
	for _, version := range []string{"", "2", "999"} {
		p.dialAs(version)
		_, err := p.say(&pb.Report{})
		if connect.CodeOf(err) != connect.CodePermissionDenied || !strings.Contains(err.Error(), "another version of twinstep") {
			t.Errorf("with version %q: %v", version, err)
		}
	}
	if attempts := r.job("night", "j0").Attempts; len(attempts) > 0 {
		t.Errorf("it was granted %v", attempts)
	}
}
