package report

import (
	"testing"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAStepEarnsAUnitForEachCore(t *testing.T) {
	for cores, want := range map[uint32]float64{0: 10, 4: 40} {
		var sum pb.Work
		if addRun(&sum, &pb.Spec{Bundle: &pb.Bundle{DiskBytes: 1, Cores: cores}}, 10); sum.Units != want {
			t.Errorf("ten steps on %d cores earn %v, want %v", cores, sum.Units, want)
		}
	}
}
