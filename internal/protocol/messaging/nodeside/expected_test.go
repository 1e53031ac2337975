package nodeside

import (
	"testing"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestOnlyAFewSmallProgramsAreExpectedAndNotForLong(t *testing.T) {
	var e Expected
	now := time.Unix(1000, 0)
	add := func(program byte, size uint64) bool {
		return e.Add(&pb.Spec{Program: []byte{program}, Bundle: &pb.Bundle{Size: size}, Args: []string{"secret"}}, now)
	}
	if e.Add(&pb.Spec{Program: []byte("built in")}, now) || add(0, maxExpectedBytes+1) {
		t.Error("a program is expected that cannot be fetched during a submission")
	}
	for program := range byte(2 * maxExpected) {
		if !add(program, maxExpectedBytes) || add(program, maxExpectedBytes) {
			t.Errorf("program %d does not wake the workers exactly once", program)
		}
	}
	kept := current(e.programs.Load(), now.Add(expectedFor))
	if len(kept) != maxExpected || kept[0].program.Program[0] != 2*maxExpected-1 || kept[0].program.Args != nil {
		t.Errorf("it expects %v", kept)
	}
	if kept := current(e.programs.Load(), now.Add(expectedFor+1)); len(kept) > 0 {
		t.Errorf("it still expects %v", kept)
	}
}
