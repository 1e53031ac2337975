package ledger

import "fmt"

// assertInvariants panics if an entry has left a record in a state that no rule should
// reach. It runs before the entry is saved, so nobody is told of that state. The node
// stops, as every node will at this entry: a stopped cluster can be mended with a new
// binary, and a wrong result that was handed out cannot.
func (t *tx) assertInvariants() {
	for _, job := range t.dirtyJobs.items {
		if broken := t.GameOf(job).Broken(t.jobs[IDOf(job)] != nil); broken != "" {
			panic(fmt.Sprintf("ledger: job %d of batch %d %s", job.Index, job.Batch, broken))
		}
	}
	for _, b := range t.dirtyBatches.items {
		// The counts are unsigned, so this also notices one that has gone below zero.
		if b.Accepted+b.BothWrong+b.Unresolved > b.Jobs || b.OpenRecalls > b.Accepted+b.Failed+b.Legs || len(b.open) == 0 && b.OpenDisputes+b.OpenRecalls+b.WantedOpponents > 0 {
			panic(fmt.Sprintf("ledger: the counts of batch %d do not add up: %v", b.Id, b.Batch))
		}
	}
}
