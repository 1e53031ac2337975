package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
)

// Each job that a party in doubt starts is run a third time. With no preference in the draws, nearly half of these jobs are.
func TestOnceMostPartiesAreInDoubtTheOthersStartMostJobs(t *testing.T) {
	const jobs = 300
	n := New(*seed)
	n.AddTrusted(1)
	var liars []*Worker
	for i := range 4 {
		liars = append(liars, n.Add(Machine{Owner: fmt.Sprint("centre", i), Player: ledgertest.Player{Kind: ledgertest.Lie, Step: -1, Seed: uint64(i)}}))
	}
	for i := range 6 {
		n.Declare(fmt.Sprint("centre", i), 5)
	}
	n.Submit(Batch{Name: "early", Jobs: 4, Run: time.Minute})
	n.Pass(10 * time.Second)
	for i := range 6 {
		n.AddMany(4, Machine{Owner: fmt.Sprint("centre", i)})
	}
	before := finish(t, n, time.Hour).ExtraRuns
	for _, w := range liars {
		if !n.Ledger().Party(w.Owner).InDoubt() {
			t.Fatal(w.Owner, "is not in doubt")
		}
	}
	n.Submit(Batch{Name: "a", Jobs: jobs, Run: time.Minute})
	third := finish(t, n, 4*time.Hour).ExtraRuns - before
	if third > jobs*2/5 {
		t.Errorf("%d of %d jobs had a third run", third, jobs)
	}
}
