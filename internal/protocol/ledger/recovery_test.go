package ledger_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// checkRecovery has every entry at a table checked for what a crash or a retry
// would do. The transcripts all run under it.
func checkRecovery(t *testing.T, table *Table) {
	before := maps.Clone(table.Store)
	table.Applied = func(e ledger.Entry, _ ledger.Changes) {
		if ledger.Load(before).Apply(before, e); !before.Equal(table.Store) {
			t.Fatalf("a node that restarted before this entry applied it differently: %v", e.Proposal)
		}
		reloaded := ledger.Load(before)
		if got, want := inMemory(reloaded), inMemory(table.Ledger); got != want {
			t.Fatalf("after %v a restart gives\n%s\nin place of\n%s", e.Proposal, got, want)
		}
		e.NowMs, e.Seed[31] = e.NowMs+60_000, 1
		if reloaded.Apply(before, e); !before.Equal(table.Store) {
			t.Fatalf("this entry changed something the second time: %v", e.Proposal)
		}
	}
}

// inMemory spells out all that a ledger will tell without reading its store.
func inMemory(l *ledger.Ledger) string {
	var b strings.Builder
	fmt.Fprintln(&b, l.Horizon())
	for _, batch := range l.Batches() {
		fmt.Fprintln(&b, batch.Batch)
	}
	for _, id := range l.OpenJobs() {
		fmt.Fprintln(&b, l.Job(id))
	}
	for _, p := range l.Parties() {
		fmt.Fprintln(&b, p.Party, l.Party(p.Name) == p)
	}
	for _, w := range l.Workers() {
		fmt.Fprintln(&b, w.Worker, l.Owner(w.Owner), l.WorkerNamed(w.Owner, w.Name) == w)
		for _, h := range w.Held {
			held, _ := l.Attempt(h.Id)
			fmt.Fprintln(&b, h.Id, held == h, l.Job(ledger.IDOf(h.Job)) == h.Job)
		}
	}
	return b.String()
}

func TestARestartOrARepeatAtAnyEntryChangesNothing(t *testing.T) {
	r, players := rand.New(rand.NewPCG(1, 0)), playersOf(Kinds, 9, 1)
	for order := range uint64(60) {
		m := match{layout: &pb.Layout{StretchStates: 2, FingerprintBytes: 8}, steps: 9, order: order, watch: checkRecovery}
		for range 4 {
			m.players = append(m.players, players[r.IntN(len(players))])
		}
		m.play(t)
	}
}
