package resources_test

import (
	"math"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/resources"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAFinishedLargeJobKeepsRoomForItsAnswerBesideSmallerRuns(t *testing.T) {
	large, medium := &pb.Spec{Steps: 1000, StateBytes: 100 << 20}, &pb.Spec{Steps: 1000, StateBytes: 40 << 20}
	limits := &pb.Capacity{MemoryBytes: 400 << 20}
	used := resources.ToKeep(large).Plus(resources.ToKeep(large))
	for runs, fits := range []bool{true, true, true, false} {
		if used.Within(limits) != fits {
			t.Errorf("with %d runs it takes %+v", runs, used)
		}
		used = used.Plus(resources.ToRun(medium))
	}
}

func TestNoJobIsSoLargeThatItFits(t *testing.T) {
	const huge = math.MaxUint64
	for _, spec := range []*pb.Spec{
		{Steps: 1, StateBytes: huge/4 + 1},
		{Steps: 1, Input: &pb.Content{Size: huge}, Bundle: &pb.Bundle{MemoryBytes: 3, Size: 1}},
	} {
		r := resources.ToRun(spec).Plus(resources.ToRun(spec))
		if r.Within(&pb.Capacity{MemoryBytes: 1 << 40}) || r.Within(&pb.Capacity{DiskBytes: 1 << 40}) {
			t.Errorf("%v takes only %+v", spec, r)
		}
	}
}
