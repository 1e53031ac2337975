package game

import (
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file has the events of a run, from its grant to its root or its closure.

const (
	cancelled = pb.AttemptState_ATTEMPT_STATE_CANCELLED
	timedOut  = pb.AttemptState_ATTEMPT_STATE_TIMED_OUT
	failed    = pb.AttemptState_ATTEMPT_STATE_FAILED
)

// A Runner is a worker, as far as an attempt records it.
type Runner struct {
	Worker, KeyChanges uint32
	Owner, Party       string
	Interchangeable    bool
}

func (r Runner) attempt() *Attempt {
	return &Attempt{State: pb.AttemptState_ATTEMPT_STATE_RUNNING, Worker: r.Worker, KeyChanges: r.KeyChanges, Owner: r.Owner, Party: r.Party, Interchangeable: r.Interchangeable}
}

// SpeaksFor reports whether its run would be that of a closed attempt's member.
func (r Runner) SpeaksFor(closed *Attempt) bool { return SameMember(closed, r.attempt()) }

// TakesGrant reports whether a grant is for the job as it is now. Its worker must meet a want too.
func TakesGrant(job *Job, c *ledgerpb.Grant) bool {
	if len(job.Attempts) != int(c.After) || len(RecentAttempts(job)) >= MaxAttempts || job.Cancelled && job.Result == nil {
		return false
	}
	if c.Span != nil {
		return c.Finishes == 0 && int(*c.Span) < len(job.Draws)
	}
	if c.Finishes == 0 {
		return true
	}
	closed := Finishable(job)
	return closed.GetId() == c.Finishes && closed.Opened != nil && platform.Decides(c.Platform, job.Spec)
}

// Grant starts an attempt.
func (t Turn) Grant(id uint64, r Runner, c *ledgerpb.Grant) {
	job, a, now := t.Job, r.attempt(), t.Clerk.Now()
	a.Id, a.Urgent, a.Platform, a.Finishes, a.Hurried = id, c.Urgent, c.Platform, c.Finishes, c.Hurried
	a.GrantedMs, a.SinceMs, a.AllowedMs, a.Overtakes = now.WallMs, now.ClockMs, c.AllowedMs, c.Overtakes
	if !grantSpan(job, a, c) {
		for _, d := range owedBy(job, a.Party) {
			d.Attempt = a.Id
		}
		t.inherit(a)
	}
	job.Attempts = append(job.Attempts, a)
	t.do(Hold{Attempt: a})
	t.matchSpans()
	if grantHints(job, a, c); c.DeliverEarly {
		t.askEarly()
	}
	t.retell(a)
}

// retell follows a change in what an attempt's worker is to do.
func (t Turn) retell(a *Attempt) {
	t.do(Tell{Attempt: a})
	t.do(Reconsider{})
}

// Hasten puts a run ahead of ordinary ones in its worker's queue. It may also name one that is to make way.
func (t Turn) Hasten(a *Attempt, overtakes uint64) {
	if overtakes = cmp.Or(overtakes, a.Overtakes); !a.Urgent || overtakes != a.Overtakes {
		a.Urgent, a.Overtakes = true, overtakes
		t.retell(a)
	}
}

// Miss has a job look for another run, beside one that has passed its deadline. A miss brings no suspicion, because
// the deadline rests on an estimate that may be far too short for this job.
func (t Turn) Miss(a *Attempt, overranTo uint64) {
	if Is(a, Running) || overranTo > a.OverranTo {
		a.OverranTo = overranTo
		miss(a)
		t.do(Reconsider{})
	}
}

// Commit takes the root of a run.
func (t Turn) Commit(a *Attempt, c *ledgerpb.Commit) {
	job, now := t.Job, t.Clerk.Now()
	if t.stoppedInVain(a) {
		t.takeBack(a, cancelled)
		return
	}
	if a.Span != nil {
		t.endSpan(a, nil, c.Root, c.Key)
		return
	}
	if a.Logged != nil && !keepsLogged(a, t.hashesIn(c)) {
		t.Close(a, &ledgerpb.Close{Reason: ledgerpb.Close_REASON_GIVEN_BACK, Error: "its root does not begin with its cuts"}, nil)
		return
	}
	// A job is picked for a trusted replay when a root is committed for the second time. It is then
	// too late for that pair to choose honesty. Each root is picked or not by itself, or else
	// colluders could first spend two roots that cost nothing, to learn whether a lie is safe.
	holders, share := Count(job.Attempts, CommitmentOf(c).heldBy), t.options().GetTrustedShare()
	if holders == 1 && t.Clerk.Chance().Float64() < share {
		if requireReplay(job, replayRequested); share < 1 {
			requireReplay(job, replayStoodIn) // no stop may call it off, since it could expose the liars of jobs that had none
		}
	}
	a.EndedMs, a.CommittedAt, a.TraceMib = now.WallMs, t.firstSigned(a), c.TraceMib
	a.RunUs = min(c.RunUs, uint64(HeldMs(job, a)+1)*1000*sideBySide(a)) // no claim can stretch a timeout
	if t.retell(a); a.Finishes != 0 {
		t.do(LetGo{Attempt: a})
		if a = finish(job, a, c); a == nil {
			return
		}
	} else {
		if holders == 0 && len(c.Outline) > 0 {
			t.do(KeepOutline{Commit: c})
		}
		commit(job, a, c)
		t.noteSigned(a)
		t.do(KeepClaims{Commit: c})
	}
	t.stopped(a)
	if other := refutedAlike(job, a); other != nil && a.Refuted == nil {
		a.OnlyOverruled = other.OnlyOverruled
		t.refute(a, other.Refuted)
	}
	for _, d := range job.Draws { // nobody need take its place now
		d.Lapsed = d.Lapsed || a.Late && Owed(d) && !d.Bounded && !d.Twin
	}
}

// noteSigned is for an attempt that may just have got its root or its prefix. No later rule then needs an outline to compare
// that with a prefix, or to tell its takers.
func (t Turn) noteSigned(a *Attempt) {
	t.matchPrefixes()
	t.matchSpans()
	if a.Inherits != 0 && (Committed(a) || Partial(a)) {
		NoteInheritance(t.Job, a, t.hashes(a))
	}
}

// HeldMs returns for how long an attempt that has ended was running, with those that it inherits from.
func HeldMs(job *Job, a *Attempt) (ms int64) {
	for ; a != nil; a = WithID(job.Attempts, a.Inherits) {
		ms += max(0, a.EndedMs-a.GrantedMs)
	}
	return ms
}

// Close ends a run that has no root. The key is the one that has signed its prefix, or nil if it has no sound one.
// That is final. If a first attempt could add to its prefix, it would wait to see who checks it, and only then lie.
func (t Turn) Close(a *Attempt, c *ledgerpb.Close, key []byte) {
	if a.Span != nil && key != nil && a.Span.ToSection > 0 && trace.Prefix(c.Prefix.Outline).Sections() >= int(a.Span.ToSection) {
		t.endSpan(a, trace.Prefix(c.Prefix.Outline).Cut(int(a.Span.ToSection)), nil, key)
		return
	}
	if a.Span != nil || !keepsLogged(a, c.Prefix.GetOutline()) { // a span's prefix may begin with another's lie
		key = nil
	}
	// A trusted run is never checked or finished, so its prefix is kept only if it ends the checks of others.
	if key != nil && (!Trusted(a) || HasCheckedEnough(t.Job, a, c.Prefix.Outline)) {
		a.Prefix, a.Key, a.CommittedAt = &pb.Prefix{Outline: c.Prefix.Outline, Signature: c.Prefix.Signature}, key, t.firstSigned(a)
	}
	// An attempt that the worker gave back always has an error. One that the cluster called off has none.
	state, said := cancelled, cmp.Or(c.Error, "the worker gave no reason")
	switch {
	case a.Finishes != 0: // its state may be made up, so this says nothing of its worker or of the job
		a.Error = c.Error
	case a.Span.GetStart() != nil && !planted("blame"): // and so may this one's. Its worker now owes a whole run, and answers for that.
		a.Error = c.Error
	case c.Reason == ledgerpb.Close_REASON_SILENT:
		state = timedOut
		t.suspect(a, Timeout)
	case c.Reason == ledgerpb.Close_REASON_GIVEN_BACK:
		a.Error = said
		t.suspect(a, HandingBack)
	case c.Reason == ledgerpb.Close_REASON_FAILED:
		state, a.Error = failed, said
		t.suspect(a, Failing)
	case !HasCheckedEnough(t.Job, a, PrefixOf(a)):
		miss(a)
	}
	if t.takeBack(a, state); state == failed {
		t.stakeReplay()
	}
	t.noteSigned(a)
}

// takeBack ends an attempt that has not committed.
func (t Turn) takeBack(a *Attempt, state pb.AttemptState) {
	job, now := t.Job, t.Clerk.Now()
	closeRun(a, state)
	a.EndedMs, a.SinceMs = now.WallMs, now.ClockMs
	if a.Logged != nil && a.Prefix == nil && !planted("close-drops-cuts") {
		a.Prefix = a.Logged
		t.noteSigned(a)
	}
	if !Trusted(a) && a.Span == nil && a.Error == "" && (job.Result == nil || Agreed(job)) { // a worker that gave its run back has stopped it
		t.do(ExpectLateRoot{Attempt: a})
	}
	t.stopped(a)
	t.do(LetGo{Attempt: a})
	t.do(Reconsider{})
}

// Spent reports whether an attempt's trace can no longer help its job to a result.
func Spent(job *Job, a *Attempt) bool { return Is(a, Ready|Silent) && !Stands(job, a) }

// FreeTrace lets such a trace go before its job is settled, and draws the conclusions that would otherwise be drawn then.
func (t Turn) FreeTrace(a *Attempt) {
	if !Spent(t.Job, a) {
		return
	}
	if slices.Contains(SharersOfWrongRoots(t.Job), a) {
		t.accuse(a, SharedWrongRoot)
	}
	if AwaitsVerdict(t.Job, a) {
		t.accuse(a, Escape)
	}
	release(a)
	t.do(LetGo{Attempt: a})
	t.do(Reconsider{})
}
