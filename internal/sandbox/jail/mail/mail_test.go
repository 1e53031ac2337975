package mail

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/twinstep/twinstep/internal/testbed/long"
)

// A player is a rank that makes exchanges at random, most of which no MPI would. Each depends on all that it has seen.
type player struct {
	*Exchange
	seen      uint64
	callsLeft int
}

func (p *player) begin(w *World, rank int) {
	random := rand.New(rand.NewPCG(p.seen, 0))
	p.Exchange = &Exchange{World: w, Rank: rank, Mode: Mode(random.IntN(8) / 7), Arrival: p.seen}
	for range random.IntN(6) {
		t := Transfer{Flags: []uint32{Send, Send, Send, 0, Awaited, Peek, Awaited | Peek}[random.IntN(7)], Peer: random.Int32N(players), Tag: random.Uint64N(2), Mask: random.Uint64N(4) / 3}
		if t.Size = random.Uint64N([]uint64{1, 100, 3 * FragmentBytes}[random.IntN(3)]); t.Flags != Send && random.IntN(4) == 0 {
			t.Peer = AnyRank
		}
		p.Transfers, p.Buffers = append(p.Transfers, t), append(p.Buffers, slices.Repeat([]byte{byte(random.Int())}, int(t.Size)))
	}
}

func (p *player) end() {
	p.seen = xxh3.HashSeed(fmt.Append(nil, p.Transfers, p.Latest), p.seen)
	for _, buffer := range p.Buffers {
		p.seen = xxh3.HashSeed(buffer, p.seen)
	}
	p.Exchange, p.callsLeft = nil, p.callsLeft-1
}

// The players are in a world of the most ranks, whose queues are the shortest.
const players = 3

// play returns what each has seen. A player that waits is tried again only if it is woken.
func play(t *testing.T, seed, schedule uint64) (seen []uint64) {
	w, order, all := NewWorld(MaxRanks), rand.New(rand.NewPCG(schedule, 1)), make([]player, players)
	var due []int
	w.Wake = func(rank int) { due = append(due, rank) }
	for range 8 {
		for rank := range all {
			all[rank].seen, all[rank].callsLeft, due = all[rank].seen+seed*players+uint64(rank), 5, append(due, rank)
		}
		for len(due) > 0 {
			i := order.IntN(len(due))
			rank := due[i]
			due = slices.Delete(due, i, i+1)
			if p := &all[rank]; p.callsLeft > 0 {
				if p.Exchange == nil {
					p.begin(w, rank)
				}
				if p.Advance(); p.Lacks() == nil {
					p.end()
					due = append(due, rank)
				}
			}
		}
		for rank := range all {
			if p := &all[rank]; p.Exchange != nil && p.Advance() {
				t.Fatalf("with seed %d, rank %d was not woken", seed, rank)
			} else if p.Exchange != nil {
				p.end()
			}
		}
		if w.Settle(); !w.Recount() {
			t.Fatalf("with seed %d, a state would be refused", seed)
		}
	}
	for _, p := range all {
		seen = append(seen, p.seen)
	}
	for data := range w.Contents {
		seen = append(seen, xxh3.Hash(data))
	}
	return seen
}

func TestEveryScheduleLeadsToTheSameStandstills(t *testing.T) {
	long.Test(t)
	for seed := range uint64(150) {
		want := play(t, seed, 0)
		for schedule := range uint64(3) {
			if !slices.Equal(play(t, seed, schedule+1), want) {
				t.Fatalf("with seed %d, schedule %d shows", seed, schedule+1)
			}
		}
	}
}
