package night_test

import (
	"fmt"
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/night"
)

// Until an owner has had results confirmed, only its declared size sets it apart from
// any other. So a few large honest owners need theirs declared to outweigh ten small hostile ones.
func TestDeclaredSizesKeepTheFirstDrawsFair(t *testing.T) {
	fullSize(t)
	for _, declared := range []bool{true, false} {
		wrong, exposed := 0, 0
		for i := range uint64(50) {
			n := night.New(*seed + i)
			n.AddTrusted(8)
			for centre := range 5 {
				n.AddMany(9, night.Machine{Owner: fmt.Sprint("centre", centre), Slots: 8, Speed: 2.5})
			}
			n.AddGang(40, night.Strategy{Owners: 10, Pawns: 4, Accomplices: 6})
			if declared {
				n.DeclareAll()
			}
			n.Submit(night.Batch{Name: "night", Jobs: 600, Run: night.LabRun / 60, Steps: 255})
			r, err := n.Finish(night.LabRun)
			if err != nil {
				t.Fatal(err)
			}
			wrong, exposed = wrong+r.WrongUnflagged, exposed+r.ExposedLies
		}
		t.Logf("declared %v: %d wrong outputs without an alarm, to %d exposed lies", declared, wrong, exposed)
		if declared && float64(wrong) > 0.15*float64(exposed) {
			t.Error("want at most 0.15 for each exposed lie")
		}
	}
}
