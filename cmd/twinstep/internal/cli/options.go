package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/pflag"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/storage/batchfile"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// AddBatchFlags adds the flags that say how a batch is run. Each call of the function that it returns gives new options.
func AddBatchFlags(flags *pflag.FlagSet) func() (*pb.BatchOptions, error) {
	var (
		deadline time.Duration
		options  pb.BatchOptions
		leg      batchfile.Leg
	)
	// Gains a batch that ends in time, even if a program never exits. It is off because it gives up jobs that would have been accepted. Turn
	// it on if late results are of no use. The gain was not measured. See journal/batch-deadlines.md.
	flags.DurationVar(&deadline, "deadline", 0, "end the jobs that are left after this long as unresolved")
	flags.Int32Var(&options.Priority, "priority", 0, "go ahead of your lab's batches with a lower `NUMBER`")
	// Gains a check on two colluders who hold both attempts. By calculation, at 0.01 a hundred wrong results all escape with a chance of 37%,
	// and at 1 none does (docs/internals/threat-model.md); that was not measured. It is off because each such job costs a third run, on the lab's own
	// machines. Turn it on if owners may collude. It has no journal entry of its own; journal/draw.md has what protects a batch without it.
	flags.Float64Var(&options.TrustedShare, "trusted-share", 0, "also run this `SHARE` of the jobs, 0 to 1, on a trusted worker")
	flags.Float64Var(&options.DrawShare, "draw-share", 0, "draw each checker among this `SHARE` of the declared slots, 0.1 to 1 (default 0.5): more is safer, and slower")
	// Gains the three to five runs for each job that a small batch wastes if it is far longer than its trial. It is off because only the lab
	// knows that time. Turn it on for such a batch. See journal/unknown-lengths.md.
	runTime := flags.String("run-time", "", "expect a run to take at least this `duration`, if its first steps are no guide")
	// Gains time for a small batch: 20 modelled jobs took 4 min 58 s against 6 min 32 s, and 4,000 gained nothing. It is off because
	// colluders can then tell when they hold both attempts, and lie only then. Turn it on if you wait for a few long jobs, and trust their
	// owners not to collude. See journal/blind-pairing.md.
	flags.BoolVar(&options.BothAtOnce, "both-at-once", false, "run each job's two attempts together: twice as fast for a small batch, but colluders can tell when they hold both")
	// Gains runs of days on machines that leave: a lost machine costs at most a leg. It is off because the result is then right only if
	// every leg's pair has an honest worker, and each leg moves the whole state. Turn it on if a run outlasts a night. See journal/legs.md.
	flags.Var(&leg, "leg", LegUsage)
	return func() (*pb.BatchOptions, error) {
		switch share := options.TrustedShare; {
		case deadline < time.Millisecond && flags.Changed("deadline"):
			return nil, BadInput(errors.New("--deadline must be at least 1ms"))
		case !(0 <= share && share <= 1):
			return nil, BadInput(errors.New("--trusted-share must be from 0 to 1"))
		}
		if options.DeadlineAfterMs = deadline.Milliseconds(); *runTime != RunTimePattern(flags) {
			length, err := time.ParseDuration(*runTime)
			if err != nil {
				return nil, BadInput(fmt.Errorf("--run-time: %w", err))
			}
			options.RunMs = length.Milliseconds()
		}
		SetLeg(&options, leg)
		return proto.CloneOf(&options), nil
	}
}

// RunTimePattern returns the value of --run-time if that gives each member its own, as '{hours}h' does, and otherwise "".
func RunTimePattern(flags *pflag.FlagSet) string {
	if text, _ := flags.GetString("run-time"); batchfile.HasName(text) {
		return text
	}
	return ""
}

// LegUsage is the help of --leg.
const LegUsage = "cut runs of days into legs of this `LENGTH`, such as 90m, or of so many steps: a lost machine costs at most a leg, but every leg's pair needs an honest worker"

// SetLeg gives a batch's options a length of leg.
func SetLeg(o *pb.BatchOptions, leg batchfile.Leg) {
	o.LegMs, o.LegSteps = leg.Time.Milliseconds(), leg.Steps
}

// LegIn is the reverse.
func LegIn(o *pb.BatchOptions) batchfile.Leg {
	return batchfile.Leg{Time: time.Duration(o.GetLegMs()) * time.Millisecond, Steps: o.GetLegSteps()}
}
