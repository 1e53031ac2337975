package trust

import (
	"bytes"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Two honest workers agree on a wrong root if they drift in the same way, and only where the delivery does not look.
// So a drift marks its worker, and a job on which only marked workers agree needs a trusted replay.
//
// A hidden drift, which a delivery could have missed, marks for good. A drift that shows in the first stretch marks for a
// number of results, and those numbers add up. So it causes a bounded number of replays, and yet a machine that drifts
// steadily is never without a mark. journal/drift-marks.md has the figures behind the constants.

const (
	// A drift that shows has its worker watched for this many results.
	watchedPerDrift = 16
	// The delivery of a long run re-runs so many steps that it nearly always catches a drift by itself.
	// There, one drift marks its worker only for the first few of those results.
	markedInLongRuns = 4
	// A run is long if its first stretch has this many states.
	longFirstStretch = 32
)

// Hidden reports whether a drift that began in these steps marks its worker for good. One in the last stretch
// does too, since that machine had agreed for nearly a whole run.
func Hidden(spec *pb.Spec, steps *pb.Steps) bool {
	layout, _ := trace.LayoutOf(spec)
	return steps.GetLast() > layout.Stretch(0).Last
}

// Watch records a drift that showed. The worker is watched in all step functions, since a lab may rebuild its model.
// It is watched in this one apart, since it would soon work that off in a program that has no sums.
func Watch(w *ledgerpb.Worker, spec *pb.Spec) {
	w.ShowedDrift = true
	for _, program := range [][]byte{nil, spec.Program} {
		i := slices.IndexFunc(w.Watches, func(watch *ledgerpb.Watch) bool { return bytes.Equal(watch.Program, program) })
		if i < 0 {
			i, w.Watches = len(w.Watches), append(w.Watches, &ledgerpb.Watch{Program: program})
		}
		w.Watches[i].Results += watchedPerDrift
	}
}

// Agreed records that an accepted result rests on a worker.
func Agreed(w *ledgerpb.Worker, spec *pb.Spec) {
	for _, watch := range w.Watches {
		if covers(watch, spec) {
			watch.Results--
		}
	}
	w.Watches = slices.DeleteFunc(w.Watches, func(watch *ledgerpb.Watch) bool { return watch.Results == 0 })
}

func covers(watch *ledgerpb.Watch, spec *pb.Spec) bool {
	return program.KindOf(spec) == program.StepFunction && (len(watch.Program) == 0 || bytes.Equal(watch.Program, spec.Program))
}

// Marked reports whether a worker's run of a job, so many results ago, may share a drift with another's.
// A mark reaches as far back as it does forward.
func Marked(w *ledgerpb.Worker, spec *pb.Spec, results int) bool {
	reaches := func(watch *ledgerpb.Watch) bool {
		left := int(watch.Results) - results
		return covers(watch, spec) && left > 0 && (left > watchedPerDrift-markedInLongRuns || !long(spec))
	}
	return program.KindOf(spec) == program.StepFunction && (w.SharesDrift || slices.ContainsFunc(w.Watches, reaches) || failedTest(w, spec))
}

// LookBack returns how many of a worker's latest results its mark can reach.
func LookBack(w *ledgerpb.Worker) (results int) {
	if w.SharesDrift {
		return RecalledOfParty
	}
	for _, watch := range w.Watches {
		results = max(results, int(watch.Results))
	}
	return min(results, RecalledOfParty)
}

// HasDrifted reports whether a worker has ever been marked.
func HasDrifted(w *ledgerpb.Worker) bool { return w.SharesDrift || w.ShowedDrift }

// everDrifted is [Marked] for a trusted worker. Nobody checks its replays, so its mark never ends.
func everDrifted(w *ledgerpb.Worker, spec *pb.Spec) bool {
	return program.KindOf(spec) == program.StepFunction && (HasDrifted(w) || failedTest(w, spec))
}

// failedTest reports whether a worker has given another root in an admission test of this program. A machine that drifts
// only on some inputs passes a later test. A failure counts for that program alone, since a hostile one could make every worker fail.
func failedTest(w *ledgerpb.Worker, spec *pb.Spec) bool {
	return slices.ContainsFunc(w.Admissions, func(a *pb.Admission) bool { return a.HasFailed && bytes.Equal(a.Program, spec.Program) })
}

func long(spec *pb.Spec) bool {
	layout, ok := trace.LayoutOf(spec)
	return ok && layout.Stretch(0).Len() >= longFirstStretch
}
