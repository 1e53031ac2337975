package game

import (
	"bytes"
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file says whose word ends a recall. If the new root is the accepted one, the result
// is confirmed. If it differs, the two are judged as in absence.go. Only the referee's own
// steps can lead to an alarm, or else a hostile worker could withhold a true output.

const (
	partiesToClearColluders = 3

	anotherOutput = "the referee refuted its root, and another run gave another output"
)

// recheckByRoot takes away the reasons for a recall that its runs have answered, and asks what is left to ask.
func (t Turn) recheckByRoot() {
	job := t.Job
	// A replay is one run on one machine, which may drift or flip a bit. So if it differs from the accepted root, it
	// is only the witness against that root.
	if replay := t.BelievedReplay(); replay != nil && HoldsAccepted(job, replay) && !Overturned(job) && !objected(job, replay) {
		t.refuteOverruled(replay)
	}
	if Gainsaid(job) {
		t.Doubt() // another trace is a reason for doubt, whatever the job was run for
	}
	switch recheckers := t.recheckers(); {
	case t.cleared(recheckers):
		t.dropReasons(ForDoubt)
		if slices.ContainsFunc(recheckers, Trusted) {
			t.dropReasons(ForAudit | ForOwnAudit)
		}
		t.confirm(recheckers)
	case Doubted(job) && Overturned(job) && !slices.ContainsFunc(recheckers, RepeatedOutput):
		t.askForOutput(recheckers) // a trace can go wrong and still end right
	}
	if t.outputLost() && (!challenged(job) || Overturned(job)) { // a root that differs is needed as a witness first
		t.askForOutput(slices.DeleteFunc(slices.Clone(job.Attempts), func(a *Attempt) bool { return !Stands(job, a) || Opposed(job, a) }))
	}
}

// confirm rests a result on these runs too. If one is exposed in its turn, the job is recalled again.
func (t Turn) confirm(recheckers []*Attempt) {
	t.pay(recheckers)
	for _, a := range recheckers {
		t.do(RestOn{Attempt: a})
	}
}

// recheckers returns the attempts on whose word a recall may end, or nil. They hold
// the one root that stands, no prefix or objection stands against it, and no root is owed that could be the honest one.
func (g Game) recheckers() (recheckers []*Attempt) {
	job := g.Job
	if challenged(job) && !Overturned(job) {
		return nil
	}
	for _, a := range job.Attempts {
		if Stands(job, a) && (Opposed(job, a) || spokenAgainst(job, CommitmentOf(a))) {
			return nil
		}
		if g.replays(a) || g.Trust.MayConfirm(job, a) && !Trusted(a) && g.vouches(a) && !g.vouchedFor(a.Party) {
			recheckers = append(recheckers, a)
		}
	}
	if !allHeard(job, recheckers) {
		return nil
	}
	return recheckers
}

// cleared reports whether these recheckers show that a job's output is right. One party is enough, except for the
// results of proven colluders. Many of those are recalled at once, so an accomplice that has not been caught would
// be sure to be drawn for some of them.
func (g Game) cleared(recheckers []*Attempt) bool {
	job := g.Job
	// The output follows from the root, so it does not matter which of them delivered it.
	if Overturned(job) && !slices.ContainsFunc(recheckers, RepeatedOutput) || AwaitsReplay(job) {
		return false
	}
	recheckers = slices.DeleteFunc(slices.Clone(recheckers), func(a *Attempt) bool { return !Trusted(a) && !g.isThirdVoice(a) })
	if g.Trust.RestsOnColluders(job) && !slices.ContainsFunc(recheckers, Trusted) {
		return g.voices(recheckers, (*Attempt).GetParty) >= partiesToClearColluders
	}
	return len(recheckers) > 0
}

// isThirdVoice reports whether an untrusted rechecker says anything that those who vouched have not.
func (g Game) isThirdVoice(a *Attempt) bool {
	job := g.Job
	vouched := has(job, func(b *Attempt) bool { return b.VouchedAs != "" && OneMachine(job, a, b) })
	// An owner that has held a wrong result may still work, in other labs or because it may have drifted.
	return !vouched && drawnToRecheck(job, a) && !g.Trust.HeldWrongResult(a.Owner) && !g.Trust.MayRepeatDrift(job, a)
}

// clearedAlready reports whether a job needs no recall. Only runs that it is listed under count, or nothing would recall it when they are found wrong.
func (g Game) clearedAlready() bool {
	return g.cleared(slices.DeleteFunc(g.recheckers(), func(a *Attempt) bool { return !a.Listed && a.VouchedAs == "" }))
}

// drawnToRecheck reports whether a's party was drawn after the accepted root was logged: for a
// recall, or to check that root. Any other run may be an accomplice's, which got the job first
// and went late on purpose. Its fellows would then have lied knowing that a recall was safe.
func drawnToRecheck(job *Job, a *Attempt) bool {
	return slices.ContainsFunc(job.Draws, func(d *ledgerpb.Draw) bool {
		checked := WithID(job.Attempts, d.Checks)
		return d.Attempt == a.Id && d.Bounded && (!Ranged(d) || planted("recall-met")) && (checked == nil || HoldsAccepted(job, checked))
	})
}

// replays reports whether a is a trusted replay that stands, by a worker that is still trusted.
func (g Game) replays(a *Attempt) bool { return Stands(g.Job, a) && g.Trust.BearsOut(g.Job, a) }

// BelievedReplay returns such a replay, or nil.
func (g Game) BelievedReplay() *Attempt { return find(g.Job.Attempts, g.replays) }

// vouchedFor reports whether a job was accepted on the word of a party, or of one that it
// may not check. An owner that has moved since then counts for both of its parties, and a
// trusted worker counts for its owner's party.
func (g Game) vouchedFor(party string) bool {
	return has(g.Job, func(a *Attempt) bool {
		vouched := a.VouchedAs != "" || a.Finishes != 0 && a.Listed && party != Referee
		return vouched && !(g.Trust.Independent(a.VouchedAs, party) && g.Trust.Independent(g.Trust.PartyNow(g.Trust.OwnerOf(a)), party))
	})
}

// redelivered takes an output that a recalled job was asked for. It may be the lost one,
// and it may be that of the root which overturned the result.
func (t Turn) redelivered(a *Attempt, f *pb.Finding) {
	job, again := t.Job, delivered(t.Job, a, f)
	switch same := sameOutput(again, job.Result); {
	case !Overturned(job) || !slices.Contains(t.recheckers(), a):
	case Replayed(job) && t.laterLegsDecide(f):
		if a.Output = gaveSame; same { // as far as this leg can tell
			t.do(FindOutput{})
		}
		t.handOn(f, same)
		return
	case same:
		a.Output = gaveSame
	case !Replayed(job) && t.Host.AnyTrusted(job):
		// A trace can go wrong and still end right, and this party may have lied further on. An alarm is for good,
		// so it waits for a trusted replay. If none can be had, settleReview raises it all the same.
		a.Output = gaveOther
	default:
		t.condemn(anotherOutput)
	}
	// The digest is all the proof that a lost output needs, so anybody may bring it.
	if sameBytes(again, job.Result) {
		t.do(FindOutput{})
		t.restoreStart(f)
	} else if t.outputLost() {
		silence(a)
		a.Error = "its output is not the one that was lost"
	}
}

// What an attempt has delivered, if its root is not the accepted one.
const (
	gaveSame  = ledgerpb.Output_OUTPUT_SAME
	gaveOther = ledgerpb.Output_OUTPUT_OTHER
)

// RepeatedOutput reports whether that was the accepted output.
func RepeatedOutput(a *Attempt) bool { return a.Output == gaveSame }

func otherOutput(a *Attempt) bool { return a.Output == gaveOther }

// sameOutput compares the packs too. No node reads an output, so colluders could have put the true listing on other bytes.
func sameOutput(a, b *pb.Result) bool {
	return sameAcrossRules(a, b) && a.GetFailedStep() == b.GetFailedStep() && sameBytes(a, b) && bytes.Equal(a.GetFiles().GetRoot(), b.GetFiles().GetRoot())
}

func sameBytes(a, b *pb.Result) bool {
	return bytes.Equal(a.GetOutput().GetSha256(), b.GetOutput().GetSha256())
}
