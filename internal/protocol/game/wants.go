package game

import (
	"slices"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file is the one place that says which runs a job takes. The ledger holds a draw or makes a grant only to meet a
// want, the leader plans from the wants, and `status` prints their reasons.
//
// An open job always has a want that is not optional, something under way, or a block. [Stalled] tests that.

const (
	// A job that has lost many draws makes up for them this many at a time.
	maxChecksAtOnce = 2
	// A job that lacks more checks than this may never catch up, because parties with most of the weight keep
	// failing it. It is offered to a trusted replay. A minority is very unlikely to win so many draws in a row, so
	// it cannot cause that.
	maxChecksLacking = 5
	// After this many attempts, a job or a recall is offered to a trusted replay.
	// As many draws will do, since a party that never starts uses up no attempt.
	MaxAttemptsBeforeReplay = MaxAttempts / 4
	// Or after this many timeouts, each of which takes longer than the last.
	maxTimeoutsBeforeReplay = 6
	// A recall is also offered to one after this many runs whose answers did not come.
	maxSilencesBeforeReplay = 3
)

// Wants returns all that a job lacks or would take.
func (g Game) Wants() Wants {
	job, ws := g.Job, make(Wants, 0, 2)
	for i, d := range job.Draws {
		if Owed(d) {
			w := g.run(d.Checks != 0)
			w.Who, w.Party, w.Draw, w.SinceMs = Drawn, d.Party, i, d.SinceMs
			ws = append(ws, w)
		}
	}
	switch parked := g.Host.Parked(job.Spec); {
	case parked && Undecided(job):
		return append(ws, g.block(InputLost))
	case job.StartFreed && Recalled(job):
		return append(ws, g.Remedy()) // which is a block
	case parked, job.StartFreed:
		return ws
	}
	var unheard []Debt
	checked := job.Result != nil && !Agreed(job) && len(Debts(job)) > 0 // it has ended with no root, and a check is still owed
	if Undecided(job) || checked {
		unheard = Unheard(job)
		ws = g.appendHeirs(ws, unheard)
	}
	switch {
	case job.Result == nil:
		ws = g.appendToDecide(ws, len(unheard) > 0)
	case Recalled(job):
		ws = g.appendToRecheck(ws)
	case len(unheard) > 0 && !Replaying(job):
		ws = append(ws, g.replay(Patient, MemberUnheard))
	}
	switch {
	case Replaying(job):
	case SeeksOpponent(job) && !Recalled(job):
		ws = append(ws, g.replay(Spare, OpponentLacking))
	case ws.Replay().Class == 0 && (Undecided(job) || checked): // a replay is safe at any time
		ws = append(ws, g.replay(Optional, SavesTime))
	}
	return ws
}

// Stalled reports whether an open job with these wants would never move again. No rule may leave one so.
func Stalled(job *Job, ws Wants) bool {
	return ws.Foremost().Kind == 0 && !has(job, func(a *Attempt) bool { return Granted(a) || Awaited(a) })
}

func (g Game) appendHeirs(ws Wants, unheard []Debt) Wants {
	for _, d := range unheard {
		w := Want{Kind: Heir, Who: Member, Class: Due, Why: MemberUnheard, Count: 1, Party: d.Party}
		switch {
		case AwaitsReplay(g.Job):
		case d.Draw != nil:
			w.Draw, w.SinceMs = slices.Index(g.Job.Draws, d.Draw), d.Draw.SinceMs
			ws = append(ws, w)
		case d.Attempt != nil && Is(d.Attempt, Closed):
			w.Attempt, w.SinceMs = d.Attempt.Id, d.Attempt.SinceMs
			ws = append(ws, w)
		}
	}
	return ws
}

// appendToDecide is for a job with no result.
func (g Game) appendToDecide(ws Wants, unheard bool) Wants {
	job := g.Job
	switch {
	case g.HeldBack():
		return append(ws, g.block(Paused))
	case AwaitsReplay(job) && Replaying(job):
		return ws
	case AwaitsReplay(job):
		return append(ws, g.replay(Due, whyReplay[job.Replay]))
	}
	vouchers := g.vouchers()
	lacking, enough := g.runsToAgree(vouchers)
	// Liars and give-backs can use up a job's attempts without any draw counting as missed, and so can lapses its draws.
	if stuck := lacking > maxChecksLacking || muchTried(job); !enough && (stuck || liarIsBack(job)) && !Replayed(job) {
		if why := MuchTried; !Replaying(job) {
			if !stuck {
				why = LiarDrawnAgain
			}
			ws = append(ws, g.replay(Due, why))
		}
		if (len(job.Attempts) >= MaxAttempts/2 || len(job.Draws) >= MaxDraws/2) && g.Host.AnyTrusted(job) {
			lacking = 0 // or the job could be given up before its replay has ended
		}
	}
	hearing := unheard && len(vouchers) > 0
	if hearing && !Replaying(job) {
		ws = append(ws, g.replay(Patient, MemberUnheard))
	}
	count := min(lacking, maxChecksAtOnce) - ExpectedRuns(job)
	if _, _, ok := g.rangeToDraw(); ok && lacking > 0 {
		count = 1
	}
	if count > 0 {
		w := g.run(len(g.Checkable()) > 0)
		// Once a job has a root, and a member is unheard, more runs by other parties cannot end it. But if a
		// replay has failed, the job may be one that cannot be finished, and a second party has to say so.
		if w.Count = count; finishing(job) || hearing && !has(job, func(a *Attempt) bool { return Trusted(a) && defeated(a) }) {
			w.Class = Optional
		}
		ws = append(ws, w)
	}
	return ws
}

// Untouched reports whether a job has been given to no worker yet, in any leg. It may count as started all the same, if
// the leader has passed over it to reach a job that fits some worker.
func Untouched(job *Job) bool {
	return job.Result == nil && len(job.Attempts) == 0 && job.Spec.GetLeg().GetNumber() <= 1
}

// HeldBack reports whether a pause keeps a job from its first run.
func (g Game) HeldBack() bool { return Untouched(g.Job) && g.Host.Batch(g.Job).GetPaused() != "" }

// runsToAgree returns how many more runs are worth having, with those that are expected. It also reports whether there are enough.
func (g Game) runsToAgree(vouchers []*Attempt) (lacking int, enough bool) {
	job, lacking := g.Job, 1
	for _, a := range vouchers {
		same := slices.DeleteFunc(slices.Clone(vouchers), func(b *Attempt) bool { return Differ(a, b) })
		checks := g.checksLacking(same)
		// Agreement is no use unless one of those who agree can hand over the output.
		if checks <= 0 && CanDeliver(job, a) {
			return 0, true
		}
		if len(same) == len(vouchers) {
			lacking = max(lacking, checks)
		}
	}
	switch bothAtOnce := g.bothAtOnce(); {
	case bothAtOnce && len(vouchers) == 0:
		return 2, false
	case !bothAtOnce && len(vouchers) > 0 && Opposed(job, vouchers[0]) && busy(job):
		return 0, false // the referee is about to say which root is worth checking
	case replayInQuestion(job):
		return 0, false
	}
	return lacking, false
}

// Checkable returns the attempts whose root a draw could now be held to check. If there are none, a prefix will do.
func (g Game) Checkable() []*Attempt {
	if g.Job.Result != nil || g.bothAtOnce() {
		return nil
	}
	if vouchers := g.vouchers(); len(vouchers) > 0 {
		return vouchers
	}
	return slices.DeleteFunc(slices.Clone(g.Job.Attempts), func(a *Attempt) bool { return !prefixStands(a) || !g.Trust.MayVouch(g.Job, a) })
}

// appendToRecheck is for a job whose recall is open. It has one run at a time.
func (g Game) appendToRecheck(ws Wants) Wants {
	job := g.Job
	if !moving(job) {
		remedy := g.Remedy()
		switch ws = append(ws, remedy); {
		case remedy.Class == Patient:
			run := g.run(true)
			run.Class = Optional
			return append(ws, run)
		case remedy.Kind == Replay:
			return ws
		// The referee stands in for no draw of a job that it has replayed, and the parties may all have left.
		case remedy.Kind == Recheck && g.outputLost() && Replayed(job) && mayReplay(job):
			return append(ws, g.replay(Due, OutputLost))
		case remedy.Kind == Recheck && objected(job, job.Result) && Replayed(job) && mayReplay(job):
			return append(ws, g.replay(Due, InDoubt))
		}
	}
	// Parties are still drawn meanwhile, since there may be no trusted worker that can run the job.
	if stonewalled(job) && mayReplay(job) && !Replaying(job) && !Replayed(job) {
		ws = append(ws, g.replay(Due, Stonewalled))
	}
	return ws
}

// Remedy returns the next run that would help a recall, once those that are under way have ended. That may be a block.
func (g Game) Remedy() Want {
	remedy := g.remedyOnceStarted()
	if g.Job.StartFreed && remedy.Kind != Block {
		return g.block(StartAwaited)
	}
	return remedy
}

func (g Game) remedyOnceStarted() Want {
	job, review := g.Job, g.review()
	lost := review.Has(ForOutput)
	replayOrElse := func(class Class, why, block Reason) Want {
		if !mayReplay(job) {
			return g.block(block)
		}
		return g.replay(class, why)
	}
	switch {
	case job.Obstacle == InputsGone:
		return g.block(InputsDropped)
	case g.Host.Parked(job.Spec):
		return g.block(InputLost)
	case job.Obstacle == Unrepeated:
		return g.block(NotRepeated)
	case Exhausted(job):
		return g.block(OutOfTries)
	case byOutput(job) && (lost || Overturned(job) || Astray(job) || job.ReplayDiffered):
		return replayOrElse(Due, JudgedByOutput, OutOfTries)
	case byOutput(job): // one conviction can recall thousands
		return replayOrElse(Spare, JudgedByOutput, OutOfTries)
	case review == ForOpponent:
		return replayOrElse(Spare, OpponentLacking, OutOfTries)
	case review == ForAudit, review == ForOwnAudit:
		return replayOrElse(Spare, Audit, OutOfTries)
	case review.Has(forReplay) && mayReplay(job):
		return g.replay(Due, Audit)
	// One bad machine has hundreds of results recalled. So trusted workers replace a missing third party only when they have nothing else to do.
	case !g.AnyThirdParty() && !lost && !g.pressing():
		if job.Obstacle == GivenUp || !g.Host.AnyTrusted(job) {
			return g.block(NobodyCanCheck)
		}
		return replayOrElse(Spare, NoThirdParty, NobodyCanCheck)
	case len(Unheard(job)) > 0:
		if job.Obstacle == GivenUp {
			return g.block(MemberUnheard)
		}
		return replayOrElse(Patient, MemberUnheard, MemberUnheard)
	case AwaitsReplay(job):
		return replayOrElse(Due, whyReplay[job.Replay], OutOfTries)
	case muchTried(job):
		return replayOrElse(Due, MuchTried, OutOfTries)
	case !g.anyNewParty():
		return replayOrElse(Due, NoPartyLeft, NobodyCanCheck)
	}
	return g.run(true)
}

// pressing reports whether a recall has a stronger reason than an exposed voucher, or late runs have brought every party
// of a larger fleet into its job. Such jobs are few.
func (g Game) pressing() bool {
	job := g.Job
	return Gainsaid(job) || Overturned(job) || g.Trust.RestsOnColluders(job) || AwaitsReplay(job) || g.voices(job.Attempts, (*Attempt).GetVouchedAs) > 2
}

// replayInQuestion reports whether a replay that overrules more than a pair's roots owes an answer. Until it gives that
// or falls silent, it would overrule further runs too, and short ones would use up the job's attempts.
func replayInQuestion(job *Job) bool {
	return has(job, func(replay *Attempt) bool {
		overruled := func(a *Attempt) bool { return Committed(a) && !Refuted(a) && Differ(a, replay) }
		return Trusted(replay) && Stands(job, replay) && Awaited(replay) && Count(job.Attempts, overruled) > 2
	})
}

// muchTried reports whether untrusted workers have had so many goes at a job, or at its latest recall, that a trusted one should.
func muchTried(job *Job) bool {
	attempts := RecentAttempts(job)
	timeouts := Count(attempts, func(a *Attempt) bool { return a.State == pb.AttemptState_ATTEMPT_STATE_TIMED_OUT })
	return max(len(attempts), recentDraws(job)) >= MaxAttemptsBeforeReplay || timeouts >= maxTimeoutsBeforeReplay
}

// liarIsBack reports whether a party has been given a job again, though its earlier run was refuted and has no verdict.
// Such a party goes last in every draw, so there is hardly another. Nothing has stopped that machine, and each of its lies costs the
// whole wait for an answer. A replay ends that, and is the witness that its verdict would have needed anyway.
// In a step function the party still owes a root, which brings the replay.
func liarIsBack(job *Job) bool {
	return has(job, func(lie *Attempt) bool {
		return lie.Refuted != nil && lie.Verdict == 0 && !Trusted(lie) && pays(job, lie) &&
			(len(owedBy(job, lie.Party)) > 0 || has(job, func(a *Attempt) bool { return a.Party == lie.Party && a.Id > lie.Id }))
	})
}

// stonewalled reports whether run after run of a recall has given a root and then no answer. Each of those costs
// the whole wait for an answer, and the cheat may be the only party that can be drawn.
func stonewalled(job *Job) bool {
	return Count(RecentAttempts(job), func(a *Attempt) bool { return a.Silent || Is(a, Bypassed) }) >= maxSilencesBeforeReplay
}

// run returns the want of one run by an untrusted worker.
func (g Game) run(checks bool) Want {
	w := Want{Kind: Check, Who: ToBeDrawn, Class: Due, Why: Unchecked, Count: 1, SinceMs: latestMoveMs(g.Job)}
	switch {
	case Agreed(g.Job) && Doubted(g.Job):
		w.Kind, w.Why = Recheck, InDoubt
	case Agreed(g.Job):
		w.Kind, w.Why = Recheck, OutputLost
	case !checks:
		w.Kind, w.Who, w.Why = First, Anyone, NoRoot
	}
	return w
}

func (g Game) replay(class Class, why Reason) Want {
	return Want{Kind: Replay, Who: TrustedWorker, Class: class, Why: why, Count: 1, SinceMs: latestMoveMs(g.Job)}
}

func (g Game) block(why Reason) Want {
	return Want{Kind: Block, Why: why, SinceMs: latestMoveMs(g.Job)}
}

func latestMoveMs(job *Job) (ms int64) {
	for _, a := range job.Attempts {
		ms = max(ms, a.SinceMs, a.CommittedAt.GetClockMs())
	}
	for _, d := range job.Draws {
		ms = max(ms, d.SinceMs)
	}
	return ms
}
