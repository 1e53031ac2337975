package ledger

import (
	"cmp"
	"slices"
	"sync"

	"github.com/twinstep/twinstep/internal/protocol/draw"
	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A job's first attempt may go to anyone. The party that checks its root is drawn, here
// in the ledger and only once that root is logged. So the first party has to decide
// whether to lie before anyone knows who will check it, and package draw bounds the
// chance that it is an accomplice. The leader supplies only the ranking, so nothing that
// fools the scheduler can change the odds.

// Checkable returns the attempts whose root a draw could now be held to check. If there are none, a prefix will do.
func (l *Ledger) Checkable(job *ledgerpb.Job) []*ledgerpb.Attempt { return l.GameOf(job).Checkable() }

// A Ranking is the order in which the leader would have parties drawn. It holds only until a party or a weight changes.
type Ranking struct {
	places []int // in [Ledger.Parties]
	// The lines with and without the volunteers, once they have been needed.
	everyone, uninvited *draw.Line
	lastForRecalls      func() []*Party
}

// Ranks reads a ranking by the names of parties.
func (l *Ledger) Ranks(names []string) *Ranking {
	r := &Ranking{places: make([]int, 0, len(names))}
	r.lastForRecalls = sync.OnceValue(func() []*Party {
		return slices.DeleteFunc(slices.Clone(l.Parties()), func(p *Party) bool { return !lastForRecalls(p) })
	})
	for _, name := range names {
		if p := l.Party(name); p != nil {
			r.places = append(r.places, p.Place())
		}
	}
	return r
}

// line returns the ranked parties with their [Ledger.Weights], once the moves are made. All draws share two lines,
// so that one costs no more for many parties than for few.
func (l *Ledger) line(job *ledgerpb.Job, checked *ledgerpb.Attempt, r *Ranking) (*draw.Line, []draw.Move) {
	var moves []draw.Move
	line, against := &r.everyone, game.Referee
	bar := func(name string) {
		switch p := l.Party(name); {
		case p == nil || l.mayBeDrawn(job, checked, name):
		case p.Invited: // and so are all other volunteers
			line, against = &r.uninvited, name
		default:
			moves = append(moves, draw.Move{Party: p.Place(), Tier: draw.Barred})
		}
	}
	if checked != nil {
		bar(checked.Party)
	} else {
		for _, a := range job.Attempts { // no other party can be barred
			if bar(a.Party); game.Doubted(job) {
				bar(a.VouchedAs)
				bar(l.Owner(l.Worker(a.Worker).Owner).Party)
			}
		}
	}
	if *line == nil {
		*line = draw.Lay(l.Weights(job, &ledgerpb.Attempt{Party: against}), r.places)
	}
	return *line, moves
}

// Weights returns the weight of each of [Ledger.Parties] in a draw that checks an
// attempt, or in a draw for a recall if checked is nil.
//
// Only the parties whose word would be of no use are left out. One that is offline, or
// that has failed this job before, stays in the total. Otherwise a liar could wait
// until the honest parties had dropped out one by one.
func (l *Ledger) Weights(job *ledgerpb.Job, checked *ledgerpb.Attempt) []uint64 {
	weights := make([]uint64, len(l.Parties()))
	for i, p := range l.Parties() {
		if l.mayBeDrawn(job, checked, p.Name) {
			weights[i] = uint64(p.Weight())
		}
	}
	return weights
}

func (l *Ledger) mayBeDrawn(job *ledgerpb.Job, checked *ledgerpb.Attempt, party string) bool {
	return checked != nil && l.Independent(checked.Party, party) || checked == nil && !l.GameOf(job).Barred(party)
}

// DrawShare returns the share of the weight that a batch's draws are held among.
func DrawShare(b *ledgerpb.Batch) float64 {
	return cmp.Or(b.GetOptions().GetDrawShare(), draw.DefaultShare)
}

// Shortlist returns the parties among which a job's next draw would be held, or false if there can be none with
// this ranking. Parties that have failed the job go last, so they get it again only if too few others are
// available.
func (l *Ledger) Shortlist(job *ledgerpb.Job, checked *ledgerpb.Attempt, ranking *Ranking) (draw.Shortlist, bool) {
	line, moves := l.line(job, checked, ranking)
	list, share := line.With(l.appendSetbacks(moves, job, ranking)), DrawShare(l.batchOf(job))
	if !game.Bounded(job, checked) {
		// The run will need a checker of its own, so this draw only spreads the work. It
		// can leave out those that are offline, and those that have failed more than others.
		return list.Cut(list.FirstTier(), share)
	}
	list, ok := list.Cut(list.Total, share)
	if !ok && l.GameOf(job).BelievedReplay() != nil {
		// No lie can stand beside a trusted replay, so there are no odds to keep, and any party will do.
		return list.Cut(list.Ranked, share)
	}
	return list, ok
}

// appendSetbacks adds a move for each party that goes behind the others in a job's draw, or is left out of it.
func (l *Ledger) appendSetbacks(moves []draw.Move, job *ledgerpb.Job, ranking *Ranking) []draw.Move {
	const moreThanAnyFailures = 1 << 20
	tiers := game.Failures(job)
	if job.Result != nil {
		for _, p := range ranking.lastForRecalls() {
			tiers[p.Name] += moreThanAnyFailures
		}
	}
	for name, tier := range tiers { // the line sorts them
		if game.LeftOut(job, name, l.ClockMs()) {
			tier = draw.LeftOut
		}
		if p := l.Party(name); p != nil {
			moves = append(moves, draw.Move{Party: p.Place(), Tier: tier})
		}
	}
	return moves
}

// MayStandIn reports whether the referee could take the place of the weight that a draw lacks.
func MayStandIn(job *ledgerpb.Job, checked *ledgerpb.Attempt) bool {
	return game.Bounded(job, checked) && !game.Replayed(job)
}

func (t *tx) holdDraws(c *ledgerpb.HoldDraws) {
	ranking := t.Ranks(c.Ranking)
	for _, want := range c.Jobs {
		job := t.jobs[JobID{want.Batch, want.Index}]
		if job == nil {
			continue
		}
		checked, ok := t.GameOf(job).TakesDraw(want)
		if !ok {
			continue
		}
		list, ok := t.Shortlist(job, checked, ranking)
		if !ok && !(c.StandIn && MayStandIn(job, checked)) {
			continue
		}
		if winner := list.Pick(t.rand.Uint64()); winner == draw.StandIn {
			t.turn(job).StandIn(checked)
		} else {
			t.countOdds(job, checked, list)
			t.turn(job).Draw(t.Parties()[winner].Name, checked, want)
		}
	}
}

// countOdds adds a draw that checks an attempt to its batch's record, for the report.
func (t *tx) countOdds(job *ledgerpb.Job, checked *ledgerpb.Attempt, list draw.Shortlist) {
	if checked == nil {
		return
	}
	b := t.batches[job.Batch]
	b.Odds = cmp.Or(b.Odds, &pb.Odds{LeastWeight: list.Weight()})
	b.Odds.Draws++
	b.Odds.LeastWeight = min(b.Odds.LeastWeight, list.Weight())
	if slices.ContainsFunc(job.Draws, func(earlier *ledgerpb.Draw) bool { return earlier.Checks == checked.Id && earlier.ToSection == 0 }) {
		b.Odds.SecondDraws++
	}
	t.dirtyBatches.add(b)
}
