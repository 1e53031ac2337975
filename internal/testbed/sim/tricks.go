package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A trick is an attack on the protocol, where a player's cheating is on the trace.
type trick string

const (
	noTrick trick = ""
	// A staller reports that it is nearly done, and going back and forth.
	dithering trick = "dithering"
	// A liar answers again and again with what the referee can only drop.
	filibustering trick = "filibustering"
	// A liar plays the straggler until an accomplice is sent to back it up, and
	// then both commit at once, ahead of the honest half of the pair.
	ambushing trick = "ambushing"
	// A liar is honest, and so quick that all others look slow, until its batch has
	// no job left to start. Then it lies, and an idle accomplice stands ready to
	// take the place of its honest partner.
	ousting trick = "ousting"
)

// doctor returns what the worker would rather report.
func (w *worker) doctor(honest *pb.Report) *pb.Report {
	if w.trick != dithering && w.trick != creeping && w.trick != preparing {
		return honest
	}
	report := proto.CloneOf(honest)
	if w.trick != dithering {
		w.stall(report)
		return report
	}
	for _, p := range report.Held {
		if i := slices.IndexFunc(w.runs, func(r *run) bool { return r.task.Attempt == p.Attempt }); i >= 0 {
			p.Step, p.RunUs = w.runs[i].task.Spec.Steps-report.Seq%2, 1
		}
	}
	w.ringBy(&w.alarm, time.Second, w.act)
	return report
}

func (w *worker) filibuster(answer *pb.Answer) {
	if w.trick == filibustering && !answer.Unavailable {
		answer.States = append(answer.States, &pb.Content{})
	}
}

// proverFor returns how the worker treats an attempt, which it decides once.
func (w *worker) proverFor(attempt uint64) trace.Prover {
	if w.trick != ousting && w.trick != careful {
		return w.prover
	}
	if _, decided := w.lies[attempt]; !decided && w.trick == careful {
		w.lies[attempt] = w.accompliceRuns(attempt)
	} else if !decided {
		h, held := w.log.ledger.Attempt(attempt)
		w.lies[attempt] = held && w.log.ledger.Batch(h.Job.Batch).Started == w.log.ledger.Batch(h.Job.Batch).Jobs
	}
	if w.lies[attempt] {
		return w.prover
	}
	return trace.Honest(ledgertest.Toy{})
}

func (w *worker) ambush(r *run) {
	if w.trick != ambushing {
		return
	}
	r.takes *= 20
	for _, accomplice := range w.workers {
		if accomplice == w || accomplice.trick != ambushing || !accomplice.up {
			continue
		}
		for _, theirs := range accomplice.runs {
			if theirs.commitment != nil && proto.Equal(theirs.task.Spec, r.task.Spec) {
				r.takes = time.Millisecond
				accomplice.ending(0, func() { accomplice.finish(theirs) })
			}
		}
	}
}
