package ledger

import (
	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// What a recall lacks depends on facts outside its job, and a blocked one is not even in memory. So when such a fact
// changes, all pending recalls are read again. A storm has thousands of convictions and tens of thousands of
// recalls, so that must not follow each conviction. The recalls note which facts they rest on, an entry notes
// which it has changed, and there is a review only if the two meet. See journal/stalls-in-the-ledger.md.

// news is what an entry has changed of those facts.
type news struct {
	// parties is set if one has begun or ceased to be able to work. The fewest is how many registered ones were able throughout.
	parties       bool
	fewestParties int
	// standIns is for what decides a recall with no third party: the trusted workers, and which owners may have colluded.
	standIns bool
	// inputs is for a blob that is lost, found or named again, and for a pardon, which may end a recall whose inputs are gone.
	inputs bool
}

func (n *news) noteParties(able int) {
	if !n.parties || able < n.fewestParties {
		n.parties, n.fewestParties = true, able
	}
}

func (n news) concerns(r *ledgerpb.RecallsRestOn) bool {
	if r == nil { // an earlier release did not note it
		return n != news{}
	}
	return n.parties && n.fewestParties < int(r.Parties) || n.standIns && r.StandIns || n.inputs && r.Inputs
}

// restOn notes the facts that a pending recall rests on.
func (t *tx) restOn(job *ledgerpb.Job) {
	if r := t.counters.RecallsRestOn; r != nil {
		r.Parties = max(r.Parties, uint32(2*len(job.Attempts)+1)) // an attempt bars the party that it was made for, and its owner's present one
		r.StandIns = r.StandIns || !t.GameOf(job).AnyThirdParty()
		r.Inputs = r.Inputs || job.Obstacle == game.InputsGone || job.StartFreed || t.Parked(job.Spec)
	}
}

// reviewRecalls settles again each recall that now lacks something else, which may block it or open it.
func (t *tx) reviewRecalls() {
	t.counters.RecallsRestOn = &ledgerpb.RecallsRestOn{}
	var stale []JobID // the store cannot be written while it is scanned
	for id, was := range ReadPendingRecalls(t.store, 0) {
		job := t.findJob(id)
		if t.restOn(job); t.turn(job).Stale(was) {
			stale = append(stale, id)
		}
	}
	for _, id := range stale {
		t.turn(t.findJob(id)).Reopen() // afresh, since the recall of one leg may have opened another
	}
}
