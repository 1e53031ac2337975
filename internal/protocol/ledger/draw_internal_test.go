package ledger

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/draw"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// plainShortlist is [Ledger.Shortlist] with no care for speed. It returns the owner of each point of the line.
func (l *Ledger) plainShortlist(job *ledgerpb.Job, checked *ledgerpb.Attempt, ranking []int) []int {
	weights, times := l.Weights(job, checked), game.Failures(job)
	failed := func(i int) int { return times[l.Parties()[i].Name] }
	ranking = slices.DeleteFunc(slices.Clone(ranking), func(i int) bool { return weights[i] == 0 || game.LeftOut(job, l.Parties()[i].Name, l.ClockMs()) })
	slices.SortStableFunc(ranking, func(i, j int) int { return failed(i) - failed(j) })
	if last := func(i int) bool { return lastForRecalls(l.Parties()[i]) }; job.Result != nil {
		ranking = append(slices.DeleteFunc(slices.Clone(ranking), last), slices.DeleteFunc(slices.Clone(ranking), func(i int) bool { return !last(i) })...)
	}
	lay := func(counts func(int) bool) (points []int) {
		var total uint64
		for i, weight := range weights {
			if counts(i) {
				total += weight
			}
		}
		for _, i := range ranking {
			if counts(i) && !slices.Contains(points, i) {
				points = append(points, slices.Repeat([]int{i}, int(weights[i]))...)
			}
		}
		needed := int(draw.Needed(total, DrawShare(l.batchOf(job))))
		return append(points, slices.Repeat([]int{draw.StandIn}, needed)...)[:needed]
	}
	if !game.Bounded(job, checked) {
		return lay(func(i int) bool { return slices.Contains(ranking, i) && failed(i) == failed(ranking[0]) })
	}
	points := lay(func(int) bool { return true })
	if slices.Contains(points, draw.StandIn) && l.GameOf(job).BelievedReplay() != nil {
		return lay(func(i int) bool { return slices.Contains(ranking, i) })
	}
	return points
}

func nothing[T any](func([]byte, *T) bool) {}

// ledgerOfParties returns a ledger with one batch, one trusted worker and so many parties, and their names.
func ledgerOfParties(r *rand.Rand, parties int, share float64) (l *Ledger, names []string) {
	l = &Ledger{
		Roster:   roster.Load(nothing[pb.Token], nothing[ledgerpb.Party], nothing[ledgerpb.Owner], nothing[ledgerpb.Worker]),
		counters: &ledgerpb.Counters{}, batches: map[uint32]*Batch{0: {Batch: &ledgerpb.Batch{Options: &pb.BatchOptions{DrawShare: share}}}},
	}
	edit := roster.Editor{Roster: l.Roster, Changed: func(proto.Message) {}, Review: func(uint32) {}}
	edit.Enrol(&ledgerpb.Enrol{Owner: game.Referee, Name: "node"})
	for _, i := range r.Perm(parties) {
		names = append(names, fmt.Sprint("party", i))
		edit.SetInvited(&ledgerpb.SetInvited{Party: fmt.Sprint("party", i), Slots: r.Uint32N(8)})
		p := l.Party(fmt.Sprint("party", i))
		if p.Invited = r.IntN(4) == 0; r.IntN(4) == 0 {
			p.SpoiltRecalls = 1 << 20
		}
		if i < 3 {
			edit.SetOwner(&ledgerpb.SetOwner{Name: fmt.Sprint("owner", i), Party: &p.Name})
			edit.Enrol(&ledgerpb.Enrol{Owner: fmt.Sprint("owner", i), Name: "w"})
		}
	}
	l.addWorkers()
	return l, names
}

func TestEveryLotFallsWhereItWouldOnAPlainLine(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var short, replayed int
	for range 1000 {
		l, names := ledgerOfParties(r, 1+r.IntN(9), []float64{0.1, 0.5, 0.75, 1}[r.IntN(4)])
		anyParty := func() string { return names[r.IntN(len(names))] }
		listed := []string{"a stranger"}
		for range r.IntN(3 * len(names)) {
			listed = append(listed, anyParty())
		}
		ranking := l.Ranks(listed)
		for range 10 { // jobs that share it
			job := &ledgerpb.Job{Spec: &pb.Spec{}, Result: []*pb.Result{nil, nil, {}}[r.IntN(3)]}
			for i := range r.Uint64N(4) {
				a := &ledgerpb.Attempt{Id: i + 1, Worker: 1 + r.Uint32N(uint32(len(l.workers))), Party: anyParty(), Root: []byte("root"), State: []pb.AttemptState{Granted, Committed, TimedOut}[r.IntN(3)]}
				if r.IntN(4) == 0 {
					a.Owner, a.Party, a.Worker = game.Referee, game.Referee, 1
				}
				if job.Result != nil && r.IntN(2) == 0 {
					job.Review, a.VouchedAs = uint32(game.ForDoubt), anyParty()
				}
				job.Attempts = append(job.Attempts, a)
			}
			for range r.IntN(3) {
				job.Draws = append(job.Draws, slices.Repeat([]*ledgerpb.Draw{{Party: anyParty(), Lapsed: true, AllowedMs: 1}}, r.IntN(game.LapsesBeforeRest+3))...)
			}
			for _, checked := range append(job.Attempts, nil) {
				want := l.plainShortlist(job, checked, ranking.places)
				list, ok := l.Shortlist(job, checked, ranking)
				var got []int
				for point := range list.Weight() {
					lot, _ := bits.Div64(point, 1<<63, list.Weight())
					got = append(got, list.Pick(lot))
				}
				parties := append([]int{draw.StandIn}, slices.DeleteFunc(slices.Clone(want), func(i int) bool { return i == draw.StandIn })...)
				if !slices.Equal(got, want) || ok == slices.Contains(want, draw.StandIn) || list.Last() != parties[len(parties)-1] {
					t.Fatalf("checking %v of %v: the line is %v (enough: %t, last: %d), want %v", checked, job, got, ok, list.Last(), want)
				}
				if !ok {
					short++
				} else if l.GameOf(job).BelievedReplay() != nil {
					replayed++
				}
			}
		}
	}
	if short == 0 || replayed == 0 {
		t.Errorf("%d lines were short and %d jobs had a replay, want some of each", short, replayed)
	}
}

func BenchmarkDraw(b *testing.B) {
	for _, parties := range []int{10, 1000, 10_000} {
		b.Run(fmt.Sprint(parties), func(b *testing.B) {
			r := rand.New(rand.NewPCG(1, 2))
			l, names := ledgerOfParties(r, parties, draw.DefaultShare)
			ranking, first := l.Ranks(names), &ledgerpb.Attempt{Id: 1, Worker: 1, State: Committed}
			job := &ledgerpb.Job{Spec: &pb.Spec{}, Attempts: []*ledgerpb.Attempt{first}}
			for b.Loop() {
				first.Party = names[r.IntN(parties)]
				list, _ := l.Shortlist(job, first, ranking)
				list.Pick(r.Uint64())
			}
		})
	}
}
