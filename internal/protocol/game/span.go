package game

import (
	"bytes"
	"math"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/protocol/trial"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Usually one drawn party is both the second of the pair and the gamble. A job that is short of time separates the two.
//
//	first   ────────cut────────root
//	twin             ───────────────────root     drawn at the cut, for the sections before it
//	span                        ────────         drawn at the root, for the sections after the cut and for the end
//
// A cut is a signed prefix with the snapshot at its end. Once it is logged, its attempt is bound to it. So a party can be
// drawn for those sections while the run goes on, and each section is one gamble. The twin runs the whole job, so promise 2 has its pair.
//
// A span only ever agrees. If it differs, fails or is lost, it is a closed attempt like any other, and its worker owes
// the job a whole run. So nobody is judged on steps from a state that may be made up, and no dispute is new. See journal/twins.md.

const anySection = math.MaxUint32

func planted(hole string) bool { return trial.Has("plant-" + hole) }

// Ranged reports whether a draw is for only some sections.
func Ranged(d *ledgerpb.Draw) bool { return d.FromSection > 0 || d.ToSection > 0 }

func owedRange(d *ledgerpb.Draw) bool { return Owed(d) && Ranged(d) }

func covers(d *ledgerpb.Draw, section uint32) bool {
	return section == anySection || d.FromSection <= section && (d.ToSection == 0 || section < d.ToSection)
}

// SectionsOf counts those of a cut.
func SectionsOf(cut *pb.Hint) uint32 { return uint32(trace.Prefix(cut.Prefix.GetOutline()).Sections()) }

// CutAt returns the cut that ends so many sections, or nil.
func CutAt(job *Job, sections uint32) *pb.Hint {
	if i := slices.IndexFunc(job.Hints, func(cut *pb.Hint) bool { return sections > 0 && SectionsOf(cut) == sections }); i >= 0 {
		return job.Hints[i]
	}
	return nil
}

// keepsLogged reports whether hashes begin with all that an attempt is bound to.
func keepsLogged(a *Attempt, hashes []byte) bool {
	return bytes.HasPrefix(hashes, a.Logged.GetOutline()) || planted("unbound")
}

func (t Turn) logCut(a *Attempt, p *pb.Prefix, key []byte) {
	if p != nil {
		a.CommittedAt = t.firstSigned(a)
		a.Logged, a.Key = p, key
	}
}

// closeCutRun comes before a job's outcome. A first run that is still open has gambled with its cuts, and is judged by them.
func (t Turn) closeCutRun() {
	if first := find(t.Job.Attempts, Granted); first.GetLogged() != nil && !planted("stays-open") {
		t.takeBack(first, cancelled)
	}
}

// firstSigned dates a root or a prefix. Doubt goes back to that, and a gamble may have begun with the first cut.
func (t Turn) firstSigned(a *Attempt) *ledgerpb.Moment {
	if a.Logged != nil && !planted("dated-late") {
		return a.CommittedAt
	}
	return t.Clerk.Now().Moment()
}

// hashesIn is [Game.hashes] for a root that has yet to be taken.
func (g Game) hashesIn(c *ledgerpb.Commit) trace.Outline {
	if CommitmentOf(c).in(g.Job) {
		return g.Host.Outline(g.Job, CommitmentOf(c)).Whole(g.Job.Spec)
	}
	return trace.Outline(c.Outline).Whole(g.Job.Spec)
}

// nextSection returns where the range of an attempt's next draw begins. Once its end has had a draw, or if it is
// only a prefix, a draw is for all of it.
func nextSection(job *Job, checked *Attempt) (from uint32) {
	if !checked.GetCuts() || Partial(checked) || drawnToEnd(job, checked) {
		return 0
	}
	for _, d := range job.Draws {
		if d.Checks == checked.Id {
			from = max(from, d.ToSection)
		}
	}
	return from
}

func drawnToEnd(job *Job, checked *Attempt) bool {
	return slices.ContainsFunc(job.Draws, func(d *ledgerpb.Draw) bool { return d.Checks == checked.Id && d.ToSection == 0 })
}

// cutUp returns a job's first attempt if that gives cuts, may yet be accepted, and has had no draw for its end.
func (g Game) cutUp() *Attempt {
	job := g.Job
	if len(job.Attempts) == 0 || !job.Attempts[0].Cuts || job.Result != nil || g.bothAtOnce() || NeedsReplay(job) || Replaying(job) || Replayed(job) {
		return nil
	}
	first := job.Attempts[0]
	if drawnToEnd(job, first) || !(Granted(first) && g.Trust.MayVouch(job, first) || g.vouches(first) && !Opposed(job, first)) {
		return nil
	}
	return first
}

// UndrawnCuts returns those up to which a draw could be held.
func (g Game) UndrawnCuts() []*pb.Hint {
	first := g.cutUp()
	if first == nil {
		return nil
	}
	from := nextSection(g.Job, first)
	return slices.DeleteFunc(slices.Clone(g.Job.Hints), func(cut *pb.Hint) bool { return SectionsOf(cut) <= from })
}

// rangeToDraw returns the sections of the first attempt's root that lack a draw, even if those that are under way go well.
// It reports false if none do, or if the job has left the course for which it was cut.
func (g Game) rangeToDraw() (from, to uint32, ok bool) {
	job := g.Job
	if len(job.Attempts) == 0 || !slices.ContainsFunc(job.Draws, func(d *ledgerpb.Draw) bool { return d.Twin || Ranged(d) }) ||
		job.Result != nil || NeedsReplay(job) || Replaying(job) || Replayed(job) || !g.vouches(job.Attempts[0]) || Opposed(job, job.Attempts[0]) {
		return 0, 0, false
	}
	first, vouchers, starts := job.Attempts[0], g.vouchers(), []uint32{0}
	expected := func(d *ledgerpb.Draw) bool {
		a := WithID(job.Attempts, d.Attempt)
		return Owed(d) || a != nil && UnderWay(a)
	}
	if drawnToEnd(job, first) && len(Unheard(job)) > 0 { // a replay or an heir comes first
		return 0, 0, false
	}
	for _, d := range job.Draws {
		starts = append(starts, d.ToSection)
	}
	slices.Sort(starts)
	starts = append(slices.Compact(starts), 0)
	for i, start := range starts[:len(starts)-1] {
		lacking := g.checksLackingIn(start, vouchers)
		for _, d := range job.Draws {
			if d.Checks != 0 && covers(d, start) && expected(d) {
				lacking--
			}
		}
		if lacking > 0 && !ok {
			from, ok = start, true
		}
		if lacking > 0 {
			to = starts[i+1]
		}
	}
	return from, to, ok
}

// takesEarlyDraw is [Game.TakesDraw] for a range that ends at a cut, or for a twin that checks nothing.
func (g Game) takesEarlyDraw(c *ledgerpb.DrawFor) (checked *Attempt, ok bool) {
	first := g.cutUp()
	switch {
	case first == nil:
		return nil, false
	case c.ToSection == 0:
		return nil, c.Checks == 0 && len(g.Job.Draws) == 0
	}
	logged := slices.ContainsFunc(g.UndrawnCuts(), func(cut *pb.Hint) bool { return SectionsOf(cut) == c.ToSection })
	return first, c.Checks == first.Id && (logged || planted("draw-ahead") && c.ToSection > nextSection(g.Job, first))
}

// MetBySpan reports whether a draw's party need take only its range.
func MetBySpan(job *Job, d *ledgerpb.Draw) bool {
	if !Ranged(d) || d.Twin || trial.Spans == 0 || job.Result != nil || Refuted(job.Attempts[0]) {
		return false
	}
	return d.FromSection == 0 || CutAt(job, d.FromSection) != nil
}

// grantSpan makes a span of a new attempt, if its grant asks for that and the draw allows it. Any other run is a whole one.
func grantSpan(job *Job, a *Attempt, c *ledgerpb.Grant) bool {
	if c.Span == nil {
		return false
	}
	d := job.Draws[*c.Span]
	if !Owed(d) || d.Party != a.Party || !MetBySpan(job, d) {
		return false
	}
	d.Attempt, a.Span = a.Id, &ledgerpb.Span{ToSection: d.ToSection}
	if cut := CutAt(job, d.FromSection); cut != nil {
		a.Span.Start = &pb.Finish{Prefix: cut.Prefix.Outline, Opened: &pb.Opened{Snapshot: cut.Chunks}}
	}
	return true
}

// endSpan takes the prefix or the root that a span has come to.
func (t Turn) endSpan(a *Attempt, signed trace.Prefix, root, key []byte) {
	now := t.Clerk.Now()
	a.Span.Signed, a.Span.Root, a.Key = signed, root, key
	a.State, a.EndedMs, a.SinceMs, a.CommittedAt = pb.AttemptState_ATTEMPT_STATE_FINISHED, now.WallMs, now.ClockMs, now.Moment()
	t.retell(a)
	t.do(LetGo{Attempt: a})
	t.matchSpans()
}

// SpanEnded reports whether an attempt is a span that has taken its range.
func SpanEnded(a *Attempt) bool {
	return a.GetSpan().GetSigned() != nil || a.GetSpan().GetRoot() != nil
}

// matchSpans notes the roots that go on otherwise than a span has, from the same state.
func (t Turn) matchSpans() {
	for _, a := range t.Job.Attempts {
		if !SpanEnded(a) {
			continue
		}
		span := a.Span
		span.Against = nil
		for _, b := range t.Job.Attempts {
			if !Committed(b) {
				continue
			}
			hashes := t.hashes(b)
			agrees := bytes.Equal(span.Root, RootOf(b)) || span.Signed != nil && bytes.HasPrefix(hashes, span.Signed)
			if bytes.HasPrefix(hashes, span.Start.GetPrefix()) && !agrees {
				span.Against = append(span.Against, RootOf(b))
			}
		}
	}
}

func isAgainst(span, holder *Attempt) bool {
	return slices.ContainsFunc(span.Span.Against, func(root []byte) bool { return bytes.Equal(root, RootOf(holder)) })
}

// SpanPaid is spanPaid, for the scheduler.
func SpanPaid(job *Job, a *Attempt) bool { return spanPaid(job, a) }

// spanPaid reports whether an attempt is a span that owes nothing more.
func spanPaid(job *Job, a *Attempt) bool {
	if a.Span != nil && planted("span-owes-nothing") && !Granted(a) {
		return true
	}
	// While a root stands that it bears out, no other can be accepted. So that dispute comes first.
	return SpanEnded(a) && (!has(job, func(b *Attempt) bool { return Committed(b) && !Refuted(b) && isAgainst(a, b) }) ||
		job.Result == nil && has(job, func(b *Attempt) bool { return Stands(job, b) && spanBearsOut(job, a, b) }))
}

// spanBearsOut reports whether an attempt, which may be nil, is a span that has taken its range of a root.
func spanBearsOut(job *Job, a, holder *Attempt) bool {
	if !SpanEnded(a) {
		return false
	}
	if Partial(holder) {
		return a.Span.Signed != nil && PrefixOf(holder).Extends(a.Span.Signed)
	}
	return Committed(holder) && !isAgainst(a, holder) && !Differ(job.Attempts[0], holder)
}

// awaitsSpans reports whether a job's pair agrees, and a range has yet to be taken.
func (g Game) awaitsSpans() bool {
	return slices.ContainsFunc(g.Job.Draws, owedRange) || has(g.Job, func(a *Attempt) bool { return a.Span != nil && Granted(a) })
}

// These two serve only planted holes.

func shed(job *Job, d *ledgerpb.Draw) bool {
	return planted("debt-dies") && Ranged(d) && (Refuted(job.Attempts[0]) || Is(job.Attempts[0], Closed))
}

func drawsToTheEnd(job *Job) int {
	if drawnToEnd(job, job.Attempts[0]) {
		return 0
	}
	return 1
}
