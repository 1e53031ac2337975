package sim

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A simulated run is made in no time, so its trace file has no checkpoints. The real rule says which it would have had.

// A checkpoint takes this long at speed 1. See journal/checkpoints.md.
const checkpointPerByte = time.Duration(meanSpeed * 2.4 * float64(time.Nanosecond))

// A real state also has a stack, and the data of the program's libraries.
const leastStateBytes = 512 << 10

// checkpointsOf returns the states that an executable keeps in a run of this length, and the work of that.
func checkpointsOf(spec *pb.Spec, run time.Duration, stateBytes int64) (states []uint64, work time.Duration) {
	if program.KindOf(spec) != program.Executable {
		return nil, 0
	}
	layout, _ := trace.LayoutOf(spec)
	pace, steps, bytes := trace.NewPace(spec, 0), ledgertest.Length(spec), uint64(stateBytes+leastStateBytes)
	for s := layout.Stretch(0).Last; s < steps; s = layout.Stretch(s + 1).Last {
		if pace.Keeps(s, run/time.Duration(steps)*time.Duration(s), func() uint64 { return bytes }) {
			states = append(states, s)
		}
	}
	return states, time.Duration(uint64(len(states))*bytes) * checkpointPerByte
}

// timeToRebuild returns the work of coming to the last of some states, from the checkpoint before the first.
// The run takes so long at speed 1, and was made at this speed.
func timeToRebuild(spec *pb.Spec, states trace.Span, run time.Duration, speed float64, stateBytes int64) time.Duration {
	kept, _ := checkpointsOf(spec, time.Duration(float64(run)/speed), stateBytes)
	steps, from := ledgertest.Length(spec), uint64(0)
	for _, s := range kept {
		// Those that a long run still holds are spread over it.
		if s <= states.First && (len(kept) <= trace.MaxCheckpoints || s-from >= steps/trace.MaxCheckpoints) {
			from = s
		}
	}
	return run / time.Duration(steps) * time.Duration(min(states.Last, steps)-from)
}
