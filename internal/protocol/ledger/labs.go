package ledger

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/labs"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// How labs share the fleet is a matter of speed, so no rule reads this. See journal/lab-shares.md.

// Lab returns what the operator has said of one, or the defaults.
func (l *Ledger) Lab(name labs.Lab) *ledgerpb.Lab {
	if lab := l.labs[name]; lab != nil {
		return lab
	}
	return &ledgerpb.Lab{Name: string(name), Weight: 1}
}

// SetLabs yields those of which the operator has said anything, in no order.
func (l *Ledger) SetLabs() iter.Seq[labs.Lab] { return maps.Keys(l.labs) }

func (t *tx) setLab(c *ledgerpb.SetLab) {
	name := labs.Lab(c.Name)
	lab := t.Lab(name)
	if c.Weight != nil {
		lab.Weight = max(*c.Weight, 1)
	}
	if c.MaxPriority != nil {
		lab.MaxPriority = max(*c.MaxPriority, 0)
	}
	t.labs[name] = lab
	put(t.store, labShares.key().name(c.Name), lab)
	for _, b := range t.inOrder {
		if labs.Of(b.Name) == name {
			t.toldBatches.add(b.Id)
		}
	}
}

// Rank returns the part of a batch's priority that counts against other labs. A batch of no lab is the operator's own, so all of it does.
func (l *Ledger) Rank(b *ledgerpb.Batch) int32 {
	priority, lab := b.Options.GetPriority(), labs.Of(b.Name)
	if lab == labs.All {
		return priority
	}
	return min(max(priority, 0), l.labs[lab].GetMaxPriority())
}

// SortInTurn puts batches in the order in which to prepare for them: by rank, and then each lab's first, each lab's second, and so on.
// So no lab keeps the others out by having many.
func (l *Ledger) SortInTurn(batches []*Batch) {
	slices.SortStableFunc(batches, func(a, b *Batch) int { return cmp.Compare(b.Options.GetPriority(), a.Options.GetPriority()) })
	type place struct {
		batch *Batch
		rank  int32
		turn  int
	}
	type line struct {
		lab  labs.Lab
		rank int32
	}
	places, turns := make([]place, len(batches)), map[line]int{}
	for i, b := range batches {
		in := line{labs.Of(b.Name), l.Rank(b.Batch)}
		places[i] = place{b, in.rank, turns[in]}
		turns[in]++
	}
	slices.SortStableFunc(places, func(a, b place) int { return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(a.turn, b.turn)) })
	for i, p := range places {
		batches[i] = p.batch
	}
}
