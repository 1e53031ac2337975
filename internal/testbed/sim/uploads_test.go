package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
)

func TestOneMoreMachineOnAThinUplinkDoesNotSlowABatch(t *testing.T) {
	for _, bucket := range []bool{false, true} {
		play := func(upMbit ...float64) Report {
			n := New(1)
			n.Connect(Network{Bucket: bucket})
			n.AddTrusted(1)
			for _, mbit := range upMbit {
				n.Add(Machine{}).UpMbit = mbit
			}
			n.Submit(Batch{Name: "a", Jobs: 30, Run: 10 * time.Second, Trial: 10 * time.Second, StepTime: time.Second, Executable: true,
				SizesOf: func(int) (int64, int64) { return 0, 20e6 }})
			return finish(t, n, time.Hour)
		}
		if without, with := play(1000, 1000), play(1000, 1000, 0.5); with.Took > without.Took*4/5 || with.ExtraRuns > 0 {
			t.Errorf("with a bucket, %t: two machines took %v, and three %v", bucket, without.Took, with.Took)
		}
	}
}

func TestEqualUplinksSendEachOutputOnce(t *testing.T) {
	n := New(1)
	n.Connect(Network{})
	n.AddTrusted(1)
	n.AddMany(10, Machine{})
	const jobs, outputBytes = 200, 50e6
	n.Submit(Batch{Name: "a", Jobs: jobs, Run: 2 * time.Minute, Trial: 2 * time.Minute, StepTime: time.Second, Executable: true,
		SizesOf: func(int) (int64, int64) { return 0, outputBytes }})
	finish(t, n, 3*time.Hour)
	if share := float64(n.network.uploadedBytes) / jobs / outputBytes; share < 1 || share > 1.05 {
		t.Errorf("the outputs were sent %.2f times", share)
	}
}

// The state takes 800 s on the thin link.
func TestADisputeGoesAtThePaceOfItsQuickerLink(t *testing.T) {
	for thin := range 2 {
		t.Run(fmt.Sprint(thin), func(t *testing.T) {
			n := New(1)
			n.Connect(Network{})
			n.AddTrusted(1)
			sides := []*Worker{n.Add(Machine{}), n.Add(Machine{Player: ledgertest.Player{Kind: ledgertest.Lie, Step: 5}})}
			sides[thin].UpMbit, sides[1-thin].UpMbit = 1, 1000
			n.Submit(Batch{Name: "a", Jobs: 1, Run: 10 * time.Second, Trial: 10 * time.Second, StepTime: time.Second, Executable: true,
				SizesOf: func(int) (int64, int64) { return 100e6, 1000 }})
			if n.Pass(time.Minute); !sides[1].Record().Barred() {
				t.Error("the liar has no verdict")
			}
			finish(t, n, time.Hour)
		})
	}
}
