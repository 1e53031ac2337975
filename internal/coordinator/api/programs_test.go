package api

import (
	"testing"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAJobIsRefusedIfANodeCouldNotAffordToReplayIt(t *testing.T) {
	const poolMiB = 1900
	for _, c := range []struct {
		programMiB, stateMiB, codeMiB uint64
		allowed                       bool
	}{{950, 0, 0, true}, {951, 0, 0, false}, {256, 300, 0, true}, {256, 400, 0, false}, {256, 300, 66, false}} {
		spec := &pb.Spec{Bundle: &pb.Bundle{MemoryBytes: c.programMiB << 20, Size: c.codeMiB << 20}, StateBytes: c.stateMiB << 20}
		if err := checkMemory(spec, poolMiB<<20); (err == nil) != c.allowed {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
