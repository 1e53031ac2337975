package ledger_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func (s *search) signedBy(p *position, a *ledgerpb.Attempt, r *run, sections int) *pb.Prefix {
	prefix := &pb.Prefix{Outline: trace.Prefix(r.outline).Cut(sections)}
	trace.SignPrefix(KeyOf(a.Worker), ledger.Held{Attempt: a, Job: p.job}.Task(), prefix)
	return prefix
}

// cuttings lists the cuts that attempt i can give, before its lie or after it. A liar may also cut the true trace.
func (s *search) cuttings(p *position, a *ledgerpb.Attempt, i int) (moves []move) {
	if !a.Cuts || !game.Granted(a) || int(a.Hints) >= s.cuts || p.job.Result != nil {
		return nil
	}
	add := func(letter byte, sections int) {
		if sections > trace.Prefix(a.Logged.GetOutline()).Sections() {
			moves = append(moves, move{fmt.Sprintf("#%d cuts %c after section %d", a.Id, letter, sections), func(p *position) {
				prefix := s.signedBy(p, a, s.runs[letter], sections)
				p.do(&ledgerpb.AddHint{Attempt: a.Id, Hint: &pb.Hint{Step: trace.Prefix(prefix.Outline).LastState(p.job.Spec), Chunks: hintChunks, Prefix: prefix}})
			}, a})
		}
	}
	add('T', trueSections)
	if add('T', lyingSections); s.lineup[i] != 'T' {
		add(s.lineup[i], lyingSections)
	}
	if a.Logged != nil {
		moves = append(moves, move{fmt.Sprintf("#%d is quarantined", a.Id), func(p *position) {
			p.do(&ledgerpb.TakeAction{Worker: a.Worker, Action: pb.Action_ACTION_QUARANTINE, Key: p.Worker(a.Worker).Key})
		}, a})
	}
	return moves
}

// rangedGrants lists the draws of an owner as a twin or for a span, each with its grant. It asks for ranges that have no cut too.
func (s *search) rangedGrants(p *position, owner string) (moves []move) {
	if s.cuts == 0 || len(p.job.Attempts) == 0 || p.job.Result != nil {
		return nil
	}
	add := func(checks int, to uint32, twin bool) {
		moves = append(moves, move{name: fmt.Sprintf("draw %s to check place %d up to section %d (twin: %v), and grant", owner, checks+1, to, twin), play: func(p *position) {
			draws, worker := len(p.draws), p.enrol(owner)
			if p.drawRange(owner, checks, to, twin); len(p.draws) > draws {
				p.do(&ledgerpb.Grant{Batch: 1, Index: p.job.Index, After: uint32(len(p.job.Attempts)), Worker: worker, Span: new(uint32(draws))})
			}
		}})
	}
	add(-1, 0, true)
	add(0, 0, false)
	for to := uint32(trueSections); to <= lyingSections; to++ {
		add(0, to, true)
		add(0, to, false)
	}
	for to := uint32(trueSections); to <= lyingSections && p.idleDraws < s.idleDraws && owner == searchOwners[1]; to++ {
		moves = append(moves, move{name: fmt.Sprintf("draw bystander up to section %d, and no run", to), play: func(p *position) {
			draws := len(p.draws)
			if p.drawRange("bystander", 0, to, false); len(p.draws) > draws {
				p.do(&ledgerpb.Close{Reason: ledgerpb.Close_REASON_NOT_STARTED, Batch: 1, Index: p.job.Index, Draw: uint32(draws)})
				p.idleDraws, p.draws[draws].lapsed = p.idleDraws+1, true
			}
		}})
	}
	return moves
}

func (s *search) startsTrue(a *ledgerpb.Attempt) bool {
	return bytes.HasPrefix(s.runs['T'].outline, a.Span.GetStart().GetPrefix())
}

// movesOfSpan is movesOf for one. An honest span that is given a false state goes on with the false trace.
func (s *search) movesOfSpan(p *position, a *ledgerpb.Attempt, letter byte) []move {
	if letter == 'T' && !s.startsTrue(a) {
		letter = s.lineup[0]
	}
	r := s.runs[letter]
	var end proto.Message = &ledgerpb.Commit{Attempt: a.Id, Root: r.root}
	if to := a.Span.ToSection; to > 0 {
		c := GiveBack(a.Id)
		c.Prefix, end = s.signedBy(p, a, r, int(to)), c
	}
	return []move{
		{fmt.Sprintf("#%d ends its span with %c", a.Id, letter), func(p *position) { p.do(end) }, a},
		{fmt.Sprintf("#%d times out", a.Id), func(p *position) { p.do(TimeOut(a.Id)) }, a},
	}
}

func spanHas(a *ledgerpb.Attempt, section int) bool {
	return trace.Prefix(a.Span.Start.GetPrefix()).Sections() <= section && (a.Span.ToSection == 0 || section < int(a.Span.ToSection))
}

// boundTo returns the hashes to which an attempt is bound. With a root, or a prefix that leads to one, that is the whole outline.
func (p *position) boundTo(a *ledgerpb.Attempt, root string) string {
	for _, r := range p.search.runs {
		if p.search.cuts > 0 && string(r.root) == root {
			return string(r.outline)
		}
	}
	return string(a.GetLogged().GetOutline())
}

// checkSpans holds a move to the bound on colluders, section by section, and to the promises that cuts and spans could break.
func (s *search) checkSpans(before, p *position, accepted, cleared bool) {
	job := p.job
	var result *run
	for _, r := range s.runs {
		if bytes.Equal(r.root, job.Result.GetRoot()) {
			result = r
		}
	}
	badlyFinished := slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return s.badlyFinished(p, a) })
	for section := 0; accepted && !badlyFinished && !slices.Contains(job.Result.Owners, game.Referee) && section <= lyingSections; section++ {
		won, hashes := 0, string(result.outline[:(section+1)*sha256.Size])
		for i, d := range p.draws {
			r := job.Draws[i]
			signed := slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
				span := game.SpanEnded(a) && spanHas(a, section) && (bytes.Equal(a.Span.Root, result.root) || bytes.HasPrefix(a.Span.Signed, []byte(hashes)))
				return a.Party == d.party && (bytes.Equal(a.Root, result.root) || span)
			})
			switch {
			case len(d.logged) < len(hashes) || d.logged[:len(hashes)] != hashes || int(r.FromSection) > section || r.ToSection > 0 && int(r.ToSection) <= section:
			case signed:
				won++
			case !slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return a.Party == d.party && a.Root != nil }):
				won--
			}
		}
		if won <= 0 {
			s.fail(p, "section %d has not won more draws than it has lost, after its hash was logged", section)
		}
	}
	if cleared && !game.Replayed(job) && !slices.ContainsFunc(job.Draws, func(d *ledgerpb.Draw) bool {
		a := game.WithID(job.Attempts, d.Attempt)
		return d.Bounded && !game.Ranged(d) && a != nil && a.VouchedAs == "" && game.HoldsAccepted(job, a)
	}) {
		s.fail(p, "its recall has ended with no draw for the whole trace")
	}
	for i, a := range job.Attempts {
		lied := !bytes.HasPrefix(s.runs['T'].outline, a.Logged.GetOutline())
		switch {
		case a.Span != nil && !s.startsTrue(a) && s.lineup[i] == 'T' && (a.Exposed || game.Refuted(a) || p.Worker(a.Worker).SuspicionMilli > 0 && !hasRerun(job, a)):
			s.fail(p, "promise 3: span %d answers for the state that it was given", a.Id)
		case lied && !p.open() && s.isTrue(job.Result.GetRoot()) && !a.Exposed:
			s.fail(p, "attempt %d has gambled with a cut and lost, and is not exposed", a.Id)
		case accepted && game.SpanEnded(a) && game.HoldsAccepted(job, job.Attempts[0]) && bytes.Equal(a.Span.Root, result.root) &&
			len(slices.Collect(ledger.ReadVouched(p.store, p.Worker(a.Worker).Worker))) == 0:
			s.fail(p, "the result would not be recalled if the worker of span %d were found out", a.Id)
		}
	}
}

func hasRerun(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return slices.ContainsFunc(job.Attempts, func(b *ledgerpb.Attempt) bool { return b != a && b.Worker == a.Worker })
}
