package ledger

import (
	"bytes"
	"cmp"
	"math/bits"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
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
func RunSpec(job *ledgerpb.Job) *pb.Spec {
	if job.Restarted == nil {
		return job.Spec
	}
	spec := proto.CloneOf(job.Spec)
	spec.Leg = job.Restarted
	return spec
}

// startOf returns the start that a leg's record names, unless that is freed.
func startOf(leg *ledgerpb.Job) *pb.Content {
	return cmp.Or(leg.Restarted, leg.Spec.GetLeg()).GetStart()
}

func (t *tx) nextLeg(leg *ledgerpb.Job) *ledgerpb.Job { return t.findLeg(leg, leg.Spec.Leg.Number+1) }

// freeStart is for a leg that has closed.
func (t *tx) freeStart(leg *ledgerpb.Job) {
	if leg.StartFreed || !content.IsBlob(startOf(leg)) && leg.Restarted == nil {
		return
	}
	if leg.Pruned || leg.Restarted != nil || IsEarlierLeg(leg) && (leg.Spec.Leg.Number-1)%spacing(t.findJob(RunOf(leg)).Spec.Leg.Number) != 0 {
		t.releaseStart(leg)
	}
}

func (t *tx) releaseStart(leg *ledgerpb.Job) {
	if !leg.StartFreed {
		leg.StartFreed = true
		t.releaseBlob(startOf(leg))
	}
}

// thinStarts follows the beginning of a leg. If the spacing has doubled, each leg that no longer keeps its start closes again.
func (t *tx) thinStarts(latest *ledgerpb.Job) {
	number := latest.Spec.Leg.Number
	if was := spacing(number - 1); spacing(number) != was {
		for earlier := 1 + was; earlier < number; earlier += 2 * was {
			t.reopen(t.findLeg(latest, earlier))
		}
	}
}

// lacksInput reports whether a job cannot be run at present, for want of a blob.
func (l *Ledger) lacksInput(job *ledgerpb.Job) bool { return job.StartFreed || l.Parked(job.Spec) }

// awaitsStart reports whether a leg's recall lacks nothing but its start.
func (l *Ledger) awaitsStart(leg *ledgerpb.Job) bool {
	return leg.StartFreed && recallPending(leg) && l.remedy(leg).Why == game.StartAwaited
}

// askForStart follows a change in a leg's recall. The leg before is recalled for just as long as this one awaits it.
func (t *tx) askForStart(leg *ledgerpb.Job) {
	if !leg.StartFreed {
		return
	}
	before := t.findLeg(leg, leg.Spec.Leg.Number-1)
	if wanted := t.awaitsStart(leg); before.OutputWanted != wanted {
		if before.OutputWanted = wanted; wanted {
			countAfresh(before)
		}
		t.reviewRecall(before, wanted)
	}
}

// restoreStart is for a leg whose output has been delivered again.
func (t *tx) restoreStart(before *ledgerpb.Job, f *pb.Finding) {
	if !before.OutputWanted {
		return
	}
	leg := t.nextLeg(before)
	before.OutputWanted, leg.StartFreed = false, false
	if leg.Restarted = nil; leg.Astray || hasStaleStart(leg) || !bytes.Equal(f.Output.Sha256, leg.Spec.Leg.Start.Sha256) {
		leg.Restarted = trace.NextLeg(before.Spec, leg.Spec.Steps, f.Output, f.PausedState).Leg
	}
	t.useBlob(startOf(leg), t.batches[leg.Batch].Name)
	t.reviewRecall(leg, false)
}

// reviewRecall settles a job or a leg that has changed. It opens its recall if that is pending, or has a new reason.
func (t *tx) reviewRecall(leg *ledgerpb.Job, newReason bool) {
	if t.reopen(leg); newReason || recallPending(leg) {
		t.openRecall(leg)
	}
}
