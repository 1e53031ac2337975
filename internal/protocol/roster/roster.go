// Package roster records who may work: the tokens, the owners and their parties, and
// each worker's standing. It knows nothing of jobs.
//
// A roster is a part of the ledger, which stores its records and draws the consequences
// for jobs. Every node makes the same changes to its own, so nothing here may depend on
// a clock, on chance, or on the order of a map.
package roster

import (
	"iter"

	"google.golang.org/protobuf/proto"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Referee is the owner of the coordinators' own workers, and the party of every trusted one.
const Referee = "referee"

// A Roster answers questions. Only an [Editor] changes it.
type Roster struct {
	tokens     map[string]*pb.Token // by id
	parties    []*Party             // sorted by name
	partyNamed map[string]*Party
	owners     map[string]*ledgerpb.Owner
	members    []*Member // by id, from 1
	byName     map[memberName]*Member
	byOwner    map[string][]*Member
	byKey      map[string][]*Member // under their present and former keys
	marked     []*Member            // those that have a HeldKey
}

// Records are the stored records of one kind, each with its key.
type Records[T any] = iter.Seq2[[]byte, *T]

// Load rebuilds a roster. The workers must come in the order of their ids.
func Load(tokens Records[pb.Token], parties Records[ledgerpb.Party], owners Records[ledgerpb.Owner], workers Records[ledgerpb.Worker]) *Roster {
	r := &Roster{
		tokens: map[string]*pb.Token{}, partyNamed: map[string]*Party{}, owners: map[string]*ledgerpb.Owner{},
		byName: map[memberName]*Member{}, byOwner: map[string][]*Member{}, byKey: map[string][]*Member{},
	}
	for _, token := range tokens {
		r.tokens[token.Id] = token
	}
	for _, party := range parties {
		r.addParty(party)
	}
	for _, owner := range owners {
		r.owners[owner.Name] = owner
		if p := r.Party(owner.Party); p != nil {
			p.owners[owner.Name] = true
		}
	}
	for _, worker := range workers {
		r.addMember(worker)
	}
	return r
}

// An Editor carries out commands on a roster. One that no longer fits does nothing.
type Editor struct {
	*Roster
	NowMs int64
	// Changed is called with each record that has to be stored again.
	Changed func(record proto.Message)
	// Review is called with each worker whose standing or trust may have changed.
	Review func(id uint32)
}

// review follows a change to a worker, or to its owner or its token.
func (e Editor) review(members ...*Member) {
	for _, m := range members {
		e.Changed(m.Worker)
		e.Review(m.Id)
	}
}
