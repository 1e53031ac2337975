package game

import (
	"cmp"

	"github.com/twinstep/twinstep/internal/protocol/referee"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file puts questions to attempts, and takes what the referee has made of their answers.

func (t Turn) ask(a *Attempt, purpose ledgerpb.Purpose, q *pb.Question) {
	t.withdraw(a)
	ask(a, purpose, q)
	a.SinceMs = t.Clerk.Now().ClockMs
}

func (t Turn) withdraw(a *Attempt) {
	for _, state := range EvidenceContent(a.Finding.GetRuling()) {
		t.do(ReleaseBlob{Content: state})
	}
	if a.Purpose == Naming {
		t.do(Tally{OpenDisputes: -1})
	}
	withdraw(a)
	t.do(Tell{Attempt: a})
}

// FindingContent returns the blobs of a dispute that a finding may have the ledger keep.
func FindingContent(f *pb.Finding) []*pb.Content {
	all := append(EvidenceContent(f.GetRuling()), f.GetPart())
	for _, heard := range f.GetHeard() {
		all = append(all, EvidenceContent(heard.Ruling)...)
	}
	return all
}

// EvidenceContent returns what a ruling's evidence needs, besides the job's input and program.
func EvidenceContent(r *pb.Ruling) []*pb.Content {
	if r.GetEvidence() == nil {
		return nil
	}
	return append([]*pb.Content{r.Evidence.Chunks}, r.Evidence.Answer.GetStates()...)
}

// askToDeliver asks an attempt for its output, and notes what chance has decided about it.
// A job stays in the sample, or colluders could leave it by not answering the first time. A root gets only one
// stretch, or a colluder could keep silent about one that would expose it, and leave another to its accomplice.
func (t Turn) askToDeliver(a *Attempt, purpose ledgerpb.Purpose) {
	job, steps, chance := t.Job, Steps(t.Job, a), t.Clerk.Chance()
	job.Sampled = chance.IntN(referee.SampleOneIn(job.Spec, steps)) == 0 || job.Sampled
	stretch := chance.Uint64()
	if other := find(job.Attempts, func(b *Attempt) bool { return b.StretchDraw != nil && !Differ(a, b) }); other != nil {
		stretch = *other.StretchDraw
	} else if job.Sampled {
		a.StretchDraw = new(stretch)
	}
	t.ask(a, purpose, referee.Delivery(job.Spec, steps, job.Sampled, stretch))
}

// Answer takes the referee's finding on the answer that an attempt owed.
func (t Turn) Answer(a *Attempt, f *pb.Finding) {
	job := t.Job
	if t.do(Reconsider{}); byOutput(job) {
		t.compareOutput(a, f)
		return
	}
	job.Unsure = cmp.Or(job.Unsure, f.GetUnsure())
	switch {
	case standsAlone(f):
		t.badProof(a, f.Ruling)
	case a.Purpose == DeliveringEarly && f.GetFailedCheck() == nil:
		t.answeredEarly(a, f)
	case f.GetFailure() != "":
		t.unjudged(a, f)
	case f.GetExcuse() != "":
		t.fallSilent(a)
		t.noteUnanswerable(a, "it could not answer the referee: "+f.Excuse)
	case f == nil || f.Unavailable || a.Purpose == Opening && f.Opened == nil:
		t.fallSilent(a)
	case a.Purpose == Opening:
		t.opened(a, f.Opened)
	case a.Purpose == Disputing:
		t.weigh(a, f)
	case a.Purpose == Supplying:
		t.supplied(a, f)
	case a.Purpose == Witnessing:
		t.witnessed(a, f.Summary)
	case a.Purpose == Naming:
		t.named(a, f.Ruling)
	case a.Purpose == SpotCheck:
		if t.withdraw(a); f.FailedCheck != nil {
			t.suspect(a, Garbage)
		}
	case f.FailedCheck != nil:
		// The check shows that the root itself is wrong, whoever holds it.
		t.withdraw(a)
		for _, holder := range job.Attempts {
			if CommitmentOf(a).heldBy(holder) && holder.Refuted == nil {
				t.refute(holder, f.FailedCheck)
			}
		}
	case f.Output != nil || f.FailedStep != nil:
		if t.withdraw(a); job.Result == nil {
			t.accept(a, f)
		} else if Recalled(job) {
			t.redelivered(a, f)
		}
	default:
		t.fallSilent(a)
	}
}

func standsAlone(f *pb.Finding) bool { return referee.StandsAlone(f.GetRuling()) }

// unjudged is for an answer on which the program has failed. The worker did answer, so it earns no suspicion.
func (t Turn) unjudged(a *Attempt, f *pb.Finding) {
	t.stopAsking(a)
	t.noteUnanswerable(a, "the referee could not judge its answer: "+f.Failure)
}

// Silence ends the wait for an answer. If that came and could not be judged, its worker earns no suspicion.
func (t Turn) Silence(a *Attempt, unjudged bool) {
	switch t.do(Reconsider{}); {
	case a.Purpose == DeliveringEarly:
		t.answeredEarly(a, nil)
	case unjudged:
		t.stopAsking(a)
	default:
		t.fallSilent(a)
	}
}

// Bypass lets a job go on without a late answer, while the question stays open. The worker is not penalised, so the
// leader may do this early. It is logged so that the next leader does not begin the wait again.
func (t Turn) Bypass(a *Attempt) {
	if bypass(a); a.Purpose == Supplying {
		t.askForParts(DisputeOf(t.Job, a), a)
	}
	t.do(Reconsider{})
}

// AskAgain is for an answer that the cluster has lost. The worker gets the full time for another.
func (t Turn) AskAgain(a *Attempt) {
	a.Serial, a.SinceMs = a.Serial+1, t.Clerk.Now().ClockMs
	t.retell(a)
}

func (t Turn) fallSilent(a *Attempt) {
	t.suspect(a, Timeout)
	t.stopAsking(a)
}

func (t Turn) stopAsking(a *Attempt) {
	if !t.leaveSupply(a) {
		t.breakOff(a, abandoned)
		silence(a)
	}
}
