package sim

import (
	"io"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// RunInLegs is [Run] for fewer jobs, each in up to 30 legs. Their states stand for blobs, so most are freed, and some computed again.
func RunInLegs(seed uint64, story io.Writer) (Tally, error) {
	return simulate(seed, story, func(n *draft) {
		n.toExit, n.mostLegs = seed%2 == 0, 30
		n.populate()
	})
}

// SiegeInLegs is [Siege] for such jobs.
func SiegeInLegs(seed uint64, story io.Writer) (Tally, error) {
	return simulate(seed, story, func(n *draft) {
		n.mostLegs = 4
		n.besiege()
	})
}

// cutIntoLegs makes a batch one of about as many legs as it had jobs, or a few times more.
func (n *draft) cutIntoLegs(stage *ledgerpb.Stage) {
	const stateBytes = 40_000
	legs := 2 + n.rand.Uint64N(n.mostLegs-1)
	stage.Jobs = stage.Jobs[:min(len(stage.Jobs), 1+2*len(stage.Jobs)/int(legs))]
	stage.Batch.Jobs, stage.Batch.Options.LegSteps = uint32(len(stage.Jobs)), 1
	for _, job := range stage.Jobs {
		job.LegPlan = &ledgerpb.LegPlan{Steps: (ledgertest.Length(job.Spec) + legs - 1) / legs}
		n.sizesOf[string(job.Spec.Input.Sha256)] = sizes{stateBytes: stateBytes}
	}
}

// countLegs is count for each of a job's legs, whose fortunes it passes to add. The job itself counts once.
func (n *Night) countLegs(r *Report, job *ledgerpb.Job, alarmed bool, caught map[uint32]bool, add func(Fortunes, time.Duration)) {
	var legs Report
	for _, leg := range ledger.ReadLegs(n.Store, job) {
		add(n.count(&legs, leg, alarmed, caught))
	}
	r.WrongFlagged, r.WrongUnflagged = r.WrongFlagged+min(legs.WrongFlagged, 1), r.WrongUnflagged+min(legs.WrongUnflagged, 1)
	if r.Unrecalled, r.Unresolved = r.Unrecalled+legs.Unrecalled, r.Unresolved+legs.Unresolved; legs.WrongFlagged == 0 {
		r.FalseAlarms += min(legs.FalseAlarms, 1)
	}
}
