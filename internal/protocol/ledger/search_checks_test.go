package ledger_test

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func (s *search) isTrue(root []byte) bool { return bytes.Equal(root, s.runs['T'].root) }

// honest reports whether an attempt has committed the true root, and signed nothing false.
func (s *search) honest(a *ledgerpb.Attempt) bool { return s.isTrue(a.Root) && a.Verdict == 0 }

// checkMove holds one move to the promises.
func (s *search) checkMove(before *position, m move, p *position) {
	if before.job.Result != nil && !proto.Equal(before.job.Result, p.job.Result) || before.job.Alarm && !p.job.Alarm {
		s.fail(p, "promise 1: its result has changed")
	}
	accepted := before.job.Result == nil && p.job.Result.GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED
	cleared := p.job.Recall != before.job.Recall && p.job.Recall == pb.Recall_RECALL_CONFIRMED
	wrong := (accepted || cleared) && !s.isTrue(p.job.Result.Root)
	if wrong && slices.ContainsFunc(p.job.Attempts, s.honest) {
		s.fail(p, "promise 2: a wrong result has passed over an honest root")
	}
	if wrong && slices.ContainsFunc(p.job.Attempts, func(a *ledgerpb.Attempt) bool { return a.State == ledger.Granted }) {
		s.fail(p, "promise 2: a wrong result has not waited for a run")
	}
	if wrong {
		s.checkWrongResult(p)
	}
	if accepted || cleared {
		if err := CheckHeard(p.Ledger, p.store, p.job); err != nil {
			s.fail(p, "%v", err)
		}
	}
	if s.cuts > 0 {
		s.checkSpans(before, p, accepted, cleared)
	}
	if accepted {
		s.checkVouchers(p)
	}
	if before.job.Result == nil && p.job.Result.GetOutcome() == pb.Outcome_OUTCOME_BOTH_WRONG {
		s.checkBothWrong(before, p)
	}
	for i, was := range before.job.Attempts {
		a := p.job.Attempts[i]
		// An attempt that has yet to commit could be the honest one.
		ousted := was.State == ledger.Granted && a.State != ledger.Granted && was != m.by && p.MayWork(p.Worker(a.Worker))
		ended := (before.job.Result == nil) != (p.job.Result == nil) || game.Recalled(before.job) && !game.Recalled(p.job)
		if ousted && (wrong || !ended) && !p.job.Cancelled {
			s.fail(p, "promise 2: attempt %d has lost its place", a.Id)
		}
		if was.State != ledger.Granted && !proto.Equal(was.Prefix, a.Prefix) {
			s.fail(p, "attempt %d has changed its prefix", a.Id)
		}
		if a.Silent && !was.Silent && was != m.by {
			s.fail(p, "attempt %d is taken for silent because of another", a.Id)
		}
		if a.Verdict != was.Verdict {
			s.checkVerdict(p, was, a, searchPlayers[s.lineup[i]], was == m.by && strings.HasSuffix(m.name, throws))
		}
	}
}

// checkWrongResult is for one that has just been accepted or confirmed. Only a machine that is wrongly trusted can bring that about over an honest worker.
func (s *search) checkWrongResult(p *position) {
	if slices.Contains(p.job.Result.Owners, game.Referee) || game.Replayed(p.job) {
		s.fail(p, "a wrong result passes for a trusted replay's")
	}
	for i, a := range p.job.Attempts {
		finish := game.WithID(p.job.Attempts, a.FinishedBy)
		if s.lineup[i] == 'T' && (a.Span == nil || !game.SpanEnded(a) || spanHas(a, trueSections)) && p.Worker(a.Worker).Owner != game.Referee && a.Verdict == 0 && p.Worker(a.Worker).Faults == 0 &&
			!(s.badlyFinished(p, a) && p.MayWork(p.Worker(finish.Worker))) && !s.hasLyingHeir(p, a) {
			s.fail(p, "promise 2: a wrong result has passed over honest attempt %d", a.Id)
		}
	}
}

// lostItsDraw reports whether an honest worker has met a draw that was held to check an attempt.
func (s *search) lostItsDraw(p *position, a *ledgerpb.Attempt) bool {
	return slices.ContainsFunc(p.job.Draws, func(d *ledgerpb.Draw) bool {
		return d.Checks == a.Id && d.Attempt != 0 && s.honest(game.WithID(p.job.Attempts, d.Attempt))
	})
}

func (s *search) badlyFinished(p *position, a *ledgerpb.Attempt) bool {
	finish := slices.Index(p.job.Attempts, game.WithID(p.job.Attempts, a.FinishedBy))
	return finish >= 0 && s.lineup[finish] != 'T' && !bytes.Equal(a.Root, s.leadsTo(a, slices.Index(p.job.Attempts, a)).root)
}

// hasLyingHeir reports whether an attempt's worker, or its interchangeable owner, is given a wrong trace elsewhere in the lineup, and has the accepted one.
func (s *search) hasLyingHeir(p *position, a *ledgerpb.Attempt) bool {
	return slices.ContainsFunc(p.job.Attempts, func(b *ledgerpb.Attempt) bool {
		return b != a && (b.Worker == a.Worker || s.interchangeable && a.Owner == "ada" && b.Owner == "ada") && bytes.Equal(b.Root, p.job.Result.Root)
	})
}

func (s *search) checkVouchers(p *position) {
	owners := map[string]bool{}
	for _, a := range p.job.Attempts {
		if bytes.Equal(a.Root, p.job.Result.Root) && a.Verdict == 0 && a.Refuted == nil {
			owners[a.Owner] = true
		}
	}
	if len(owners) < 2 {
		s.fail(p, "promise 2: it is accepted on one owner's word")
	}
	if s.cuts == 0 && !s.bothAtOnce && !owners[game.Referee] && drawsWon(p) <= 0 && !slices.ContainsFunc(p.job.Attempts, func(a *ledgerpb.Attempt) bool { return s.badlyFinished(p, a) }) {
		s.fail(p, "those who vouched have not won more draws for this root than were lost, so they could have lied with better odds")
	}
	if _, output := Replay(p.job.Spec); s.isTrue(p.job.Result.Root) && !bytes.Equal(ledger.ReadOutput(p.store, p.job), output) {
		s.fail(p, "promise 2: its output is not that of its root")
	}
}

// drawsWon counts the draws for the accepted root that fell on a party which committed
// it, less those that fell on a party which committed nothing.
func drawsWon(p *position) (won int) {
	for i, d := range p.draws {
		runs := slices.DeleteFunc(slices.Clone(p.job.Attempts), func(a *ledgerpb.Attempt) bool { return a.Party != d.party || a.Root == nil })
		switch {
		case d.root != string(p.job.Result.Root):
		case len(runs) == 0 || d.lapsed && p.job.Draws[i].Attempt == 0:
			won--
		case slices.ContainsFunc(runs, func(a *ledgerpb.Attempt) bool { return string(a.Root) == d.root }):
			won++
		}
	}
	return won
}

func (s *search) checkBothWrong(before, p *position) {
	var faults []uint64
	for i, a := range p.job.Attempts {
		if a.Verdict != before.job.Attempts[i].Verdict && a.VerdictKind == pb.VerdictKind_VERDICT_KIND_WRONG_STEP {
			faults = append(faults, a.Id)
		}
	}
	if len(faults) != 2 || slices.ContainsFunc(before.job.Attempts, func(a *ledgerpb.Attempt) bool {
		return a.Id < faults[1] && (s.honest(a) || a.State == ledger.Granted)
	}) {
		s.fail(p, "promise 4: it is both-wrong without two faults, or over the head of an honest worker")
	}
}

func (s *search) checkVerdict(p *position, was, a *ledgerpb.Attempt, player Player, threw bool) {
	ruling := ledger.ReadVerdict(p.store, p.job, a).GetRuling()
	earned := map[string]pb.VerdictKind{Lie: pb.VerdictKind_VERDICT_KIND_WRONG_STEP, Drift: pb.VerdictKind_VERDICT_KIND_DRIFT}[player.Kind]
	if threw {
		earned = pb.VerdictKind_VERDICT_KIND_BAD_PROOF
	}
	switch {
	case was.Verdict != 0:
		s.fail(p, "promise 3: attempt %d is judged twice", a.Id)
	case ruling.GetKind() != earned || !threw && ruling.Step != uint64(player.Step):
		s.fail(p, "promise 3: attempt %d does not deserve {%v}", a.Id, ruling)
	case earned != pb.VerdictKind_VERDICT_KIND_DRIFT && ledger.ReadEvidence(p.store, a.Verdict) == nil:
		s.fail(p, "promise 3: there is no evidence against attempt %d", a.Id)
	}
}

// checkPosition checks what must hold however a position was reached.
func (s *search) checkPosition(p *position) {
	result := p.job.Result
	accepted, wrongOwners := result.GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED, map[string]bool{}
	switch {
	case result.GetOutcome() == pb.Outcome_OUTCOME_UNRESOLVED && !p.job.Cancelled, result == nil && !p.open():
		s.fail(p, "promise 4: it is given up")
	case len(p.job.Disputes) > len(p.job.Attempts)*(len(p.job.Attempts)-1)/2:
		s.fail(p, "promise 5: two attempts have met again")
	case (p.job.Alarm || p.job.Recall == pb.Recall_RECALL_REFUTED) && s.isTrue(result.GetRoot()):
		s.fail(p, "a false alarm")
	}
	for i, a := range p.job.Attempts {
		w, atFault := p.Worker(a.Worker), slices.ContainsFunc(p.job.Attempts, func(b *ledgerpb.Attempt) bool {
			return b.Worker == a.Worker && b.Verdict != 0 && b.VerdictKind != pb.VerdictKind_VERDICT_KIND_DRIFT
		})
		switch {
		case s.isTrue(a.Root) && a.Refuted != nil:
			s.fail(p, "promise 2: the true root is refuted")
		case a.Prefix != nil && s.leadsTo(a, i) == s.runs['T'] && (a.Exposed || a.Root == nil && a.Refuted != nil):
			s.fail(p, "promise 3: attempt %d has signed only a true prefix, and that is held against it", a.Id)
		case a.Finishes != 0 && s.lineup[i] == 'T' && (a.Exposed || game.Refuted(a) || w.SuspicionMilli > 0):
			s.fail(p, "promise 3: finish %d answers for the state that it was given", a.Id)
		case a.Prefix != nil && a.ConfirmedMs != 0:
			s.fail(p, "attempt %d is paid for a prefix", a.Id)
		case accepted && a.Prefix != nil && s.leadsTo(a, i) != s.runs['T'] && s.isTrue(result.Root) && !a.Exposed && p.job.Recall == pb.Recall_RECALL_UNSPECIFIED:
			s.fail(p, "attempt %d has gambled with its prefix and lost, and is not exposed", a.Id)
		case p.job.Cancelled && !p.open() && a.Prefix != nil && s.leadsTo(a, i) != s.runs['T'] && !a.Exposed && s.lostItsDraw(p, a):
			s.fail(p, "a cancel has spared the false prefix of attempt %d", a.Id)
		case atFault != (w.Faults > 0) || atFault != (w.Hold == pb.Hold_HOLD_CONVICTED):
			s.fail(p, "promise 3: the blame on the worker of attempt %d does not fit its verdict", a.Id)
		case accepted && !p.open() && a.Root != nil && !s.isTrue(a.Root) && s.isTrue(result.Root) && !a.Exposed && !s.badlyFinished(p, a):
			s.fail(p, "attempt %d has gambled and lost, and is not exposed", a.Id)
		}
		wrongOwners[a.Owner] = wrongOwners[a.Owner] || a.Root != nil && !s.isTrue(a.Root)
	}
	for _, a := range p.job.Attempts {
		if p.Owner(a.Owner).Suspended && !wrongOwners[a.Owner] {
			s.fail(p, "%s is suspended, and has committed nothing wrong", a.Owner)
		}
	}
	if b := ledger.ReadBatchByID(p.store, 1); (b.OpenRecalls == 1) != game.Recalled(p.job) || (b.EndedMs != 0) != (result != nil && (!game.IsEarlierLeg(p.job) || p.job.Alarm)) ||
		(b.Alarms == 1) != p.job.Alarm || !p.open() && b.OpenDisputes != 0 {
		s.fail(p, "promise 4: its batch says {%v}", b)
	}
	if accepted && !p.open() && !s.isTrue(result.Root) && !p.job.Alarm && slices.ContainsFunc(p.job.Attempts, s.honest) {
		s.fail(p, "a wrong result has closed with no alarm, although an honest root came")
	}
	if p.open() {
		s.checkNotStuck(p)
	}
	s.checkHurry(p)
	s.checkRepeats(p)
}

// checkNotStuck requires that a job is moving, and does not depend on a late run or answer to move.
func (s *search) checkNotStuck(p *position) {
	wanting := p.job.Result == nil || game.Recalled(p.job)
	if slices.ContainsFunc(p.job.Attempts, func(a *ledgerpb.Attempt) bool {
		return a.State == ledger.Granted && (!a.Late || !wanting) || game.Awaited(a) && (!a.Bypassed || !wanting)
	}) {
		return
	}
	need, owner := NeedOf(p.Wants(p.job)), "stranger"
	if need.Replay {
		owner = game.Referee
	}
	granted := slices.ContainsFunc(grants(p, owner), func(m move) bool {
		next := p.copy()
		m.play(next)
		return len(next.job.Attempts) > len(p.job.Attempts)
	})
	if need == (Need{}) || !granted {
		s.fail(p, "promise 4: it waits for nothing, and asks for %+v", need)
	}
}

// checkRepeats logs again every command that is out of date. None may change anything.
func (s *search) checkRepeats(p *position) {
	var stale []proto.Message
	for i, a := range p.job.Attempts {
		stale = append(stale, &ledgerpb.Grant{Batch: 1, Index: p.job.Index, After: uint32(i), Worker: 1})
		if a.State != ledger.Granted {
			r := s.runs['B']
			stale = append(stale, &ledgerpb.Commit{Attempt: a.Id, Root: r.root, Outline: r.outline}, TimeOut(a.Id), &ledgerpb.Miss{Attempt: a.Id}, GiveBack(a.Id))
		}
		serial := a.Serial
		if game.Awaited(a) {
			serial--
		}
		stale = append(stale, &ledgerpb.Answered{Attempt: a.Id, Serial: serial, Finding: &pb.Finding{FailedCheck: &pb.Steps{}}},
			&ledgerpb.Silence{Attempt: a.Id, Serial: serial}, &ledgerpb.Bypass{Attempt: a.Id, Serial: serial})
	}
	if game.Opener(p.job, game.Finishable(p.job)) == nil {
		stale = append(stale, &ledgerpb.Open{Batch: 1, Index: p.job.Index})
	}
	for i, d := range p.job.Draws {
		stale = append(stale, &ledgerpb.Close{Reason: ledgerpb.Close_REASON_NOT_STARTED, Batch: 1, Index: p.job.Index, Leg: p.job.Spec.Leg.GetNumber(), Draw: uint32(i)},
			&ledgerpb.HoldDraws{Ranking: []string{"bystander"}, Jobs: []*ledgerpb.DrawFor{{Batch: 1, Index: p.job.Index, After: uint32(i), Checks: d.Checks}}})
	}
	if leg := p.job.Spec.Leg.GetNumber(); leg > 1 {
		stale = append(stale, &ledgerpb.GiveUp{Batch: 1, Index: p.job.Index, Leg: leg - 1, After: uint32(len(p.job.Attempts))})
	}
	before := maps.Clone(p.store)
	if p.do(stale...); !p.store.Equal(before) {
		s.fail(p, "a repeated or late command has changed the ledger")
	}
}
