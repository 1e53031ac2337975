package game

import (
	"bytes"
	"cmp"
	"math/bits"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The output of an earlier leg is kept as an input of the next: its start. A run keeps the start of its latest leg, those
// of the legs that are open, and a few more that are evenly spaced. The others are freed, and a drop frees them all.
//
// The recall of a leg whose start is freed waits, while the leg before is recalled as if its output were lost. So the run
// is computed again from the last start that is kept, one leg at a time. Anybody may do that, since each output must have
// its accepted digest. If a leg's root comes out otherwise, that leg is judged, and the later ones go astray (astray.go).
// A leg that is judged by its output takes its start in whatever bytes a trusted replay gives, and keeps those only while it is open.

// maxSpacedStarts bounds those few. A run of 80 legs keeps one start in eight.
const maxSpacedStarts = 10

// spacing returns how far apart they are once a run has reached a leg. It is a power of two, so it only ever frees more.
func spacing(latest uint32) uint32 {
	return 1 << bits.Len32((latest-1)/(maxSpacedStarts+1))
}

// RunSpec returns what a new attempt of a job is given. Statements, and the roots of its first runs, are about job.Spec.
func RunSpec(job *Job) *pb.Spec {
	if job.Restarted == nil {
		return job.Spec
	}
	spec := proto.CloneOf(job.Spec)
	spec.Leg = job.Restarted
	return spec
}

// StartOf returns the start that a leg's record names, unless that is freed.
func StartOf(leg *Job) *pb.Content {
	return cmp.Or(leg.Restarted, leg.Spec.GetLeg()).GetStart()
}

// hasStaleStart reports whether a leg was run from a process that another jail has saved, which today's may not load.
func hasStaleStart(leg *Job) bool {
	return Older(leg) && program.KindOf(leg.Spec) == program.Executable && leg.Spec.Leg.GetNumber() > 1
}

// freeStart is for a leg that has been archived.
func (t Turn) freeStart() {
	leg := t.Job
	if leg.StartFreed || !content.IsBlob(StartOf(leg)) && leg.Restarted == nil {
		return
	}
	if Pruned(leg) || leg.Restarted != nil || IsEarlierLeg(leg) && (leg.Spec.Leg.Number-1)%spacing(t.latestLeg().Job.Spec.Leg.Number) != 0 {
		t.releaseStart()
	}
}

func (t Turn) releaseStart() {
	if !t.Job.StartFreed {
		t.Job.StartFreed = true
		t.do(ReleaseBlob{Content: StartOf(t.Job)})
	}
}

// thinStarts follows the beginning of a leg. If the spacing has doubled, each leg that no longer keeps its start is settled again.
func (t Turn) thinStarts() {
	number := t.Job.Spec.Leg.Number
	if was := spacing(number - 1); spacing(number) != was {
		for earlier := 1 + was; earlier < number; earlier += 2 * was {
			t.leg(earlier).do(Reopen{})
		}
	}
}

// awaitsStart reports whether a leg's recall lacks nothing but its start.
func (g Game) awaitsStart() bool {
	return g.Job.StartFreed && UnderReview(g.Job) && g.Remedy().Why == StartAwaited
}

// askForStart follows a change in a leg's recall. The leg before is recalled for just as long as this one awaits it.
func (t Turn) askForStart() {
	if !t.Job.StartFreed {
		return
	}
	switch before, wanted := t.legBefore(), t.awaitsStart(); {
	case wanted == ReviewedFor(before.Job, ForNextLeg):
	case wanted:
		before.do(Reopen{})
		before.raise(ForNextLeg)
	default:
		before.dropReasons(ForNextLeg)
		before.revisit()
	}
}

// restoreStart is for a leg whose output has been delivered again.
func (t Turn) restoreStart(f *pb.Finding) {
	if !ReviewedFor(t.Job, ForNextLeg) {
		return
	}
	next := t.nextLeg()
	leg := next.Job
	t.dropReasons(ForNextLeg)
	leg.StartFreed = false
	if leg.Restarted = nil; Astray(leg) || hasStaleStart(leg) || !bytes.Equal(f.Output.Sha256, leg.Spec.Leg.Start.Sha256) {
		leg.Restarted = trace.NextLeg(t.Job.Spec, leg.Spec.Steps, f.Output, f.PausedState).Leg
	}
	next.do(UseBlob{Content: StartOf(leg)})
	next.revisit()
}
