package ledger

import (
	"iter"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Party is a group of owners that count as one voice.
type Party = roster.Party

// ReadParty returns a party's record, or nil.
func ReadParty(r Reader, name string) *ledgerpb.Party {
	return get[ledgerpb.Party](r, parties.key().name(name))
}

// ReadParties lists the parties, by name.
func ReadParties(r Reader, page []byte) iter.Seq2[[]byte, *ledgerpb.Party] {
	return scan[ledgerpb.Party](r, parties.key(), page)
}

// setOwner changes an owner, and handles a move to another party. The owner's attempts in open jobs then count for
// its new party. So two owners who are put in one party stop confirming each other at once, and an owner cannot
// confirm, from its new party, a root that it committed in its old one.
func (t *tx) setOwner(c *ledgerpb.SetOwner) {
	before := t.PartyOf(c.Name)
	if c.Suspended != nil {
		t.news.standIns, t.news.inputs = true, t.news.inputs || !*c.Suspended
	}
	if t.edit.SetOwner(c); before != nil && t.PartyOf(c.Name) != before {
		owner, after := t.Owner(c.Name), t.PartyOf(c.Name)
		if !slices.Contains(owner.FormerParties, before.Name) {
			owner.FormerParties = append(owner.FormerParties, before.Name)
			t.dirtyOwners.add(owner)
		}
		if !after.Invited && before.Doubt > after.Doubt { // a move ends no doubt
			if after.Doubt == 0 {
				after.Unsearched = after.Latest
			}
			after.Doubt = before.Doubt
		}
		after.DoubtHorizon = max(after.DoubtHorizon, before.DoubtHorizon)
		t.dirtyParties.add(after)
		t.news.noteParties(0) // any recall may bar other parties now
		for _, id := range t.OpenJobs() {
			t.turn(t.jobs[id]).FollowOwners()
		}
	}
}
