package ledger_test

import (
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func (y *yard) move(w *ledger.Worker, party string) *ledger.Worker {
	y.do(&ledgerpb.SetOwner{Name: w.Owner, Party: &party})
	return w
}

func (y *yard) wantWeight(party string, want uint32, when string) {
	y.t.Helper()
	if got := y.Party(party).Weight(); got != want {
		y.t.Fatalf("%s, the weight of %s is %d, want %d", when, party, got, want)
	}
}

func TestOwnersOfOnePartyOrOfInvitedPartiesNeverCheckEachOther(t *testing.T) {
	for _, parties := range [][2]string{{"campus", "campus"}, {"public", "public"}, {"public", "friends"}} {
		y := newYard(t)
		y.do(&ledgerpb.SetInvited{Party: "public", Slots: 10})
		y.do(&ledgerpb.SetInvited{Party: "friends", Slots: 10})
		ada, bob := y.move(y.join("ada", "a", truthful), parties[0]), y.move(y.join("bob", "b", truthful), parties[1])
		job := y.finish(y.start(ada, bob))
		if y.finish(job, bob); job.Result != nil || len(job.Attempts) > 1 || y.Needs(job).Runs != 1 {
			t.Fatalf("with %v: %s", parties, Describe(job))
		}
		if y.finish(job, y.join("north", "n", truthful)); len(job.Result.GetOwners()) != 2 || job.Result.Owners[0] != "ada" {
			t.Fatalf("with %v, want the result to name ada and north: %s", parties, Describe(job))
		}
	}
}

func TestOwnersWhoAreJoinedStopConfirmingEachOtherAtOnce(t *testing.T) {
	y := newYard(t)
	ada, bob := y.join("ada", "a", truthful), y.join("bob", "b", truthful)
	delivering, running := y.commit(y.start(ada, bob)), y.start(ada, bob)
	y.move(bob, "ada")
	for _, job := range []*ledgerpb.Job{delivering, running} {
		if y.finish(job); job.Result != nil || y.Needs(job).Runs != 1 {
			t.Fatal(Describe(job))
		}
	}
	if y.move(bob, "bob"); y.finish(delivering).Result == nil {
		t.Fatalf("once they are apart again: %s", Describe(delivering))
	}
}

func TestAnOwnerThatMovesCannotConfirmOrRecheckItself(t *testing.T) {
	y := newYard(t)
	ada, second := y.join("ada", "a", truthful), y.join("ada", "a2", truthful)
	job := y.commit(y.start(ada))
	y.move(ada, "campus")
	if y.finish(job, second); len(job.Attempts) > 1 {
		t.Fatal(Describe(job))
	}
	p := newPlot(t, Lasting)
	p.catchBonnie()
	p.move(p.clyde, "elsewhere")
	if p.move(p.join("heir", "h", truthful), "clyde"); !p.GameOf(p.job(1)).Barred("elsewhere") || !p.GameOf(p.job(1)).Barred("clyde") {
		t.Fatal("a party that vouched, then or now, may recheck the result")
	}
}

func TestOnlyTheOperatorRaisesAWeight(t *testing.T) {
	y := newYard(t)
	first, second := y.join("rogue", "first", liar), y.join("rogue", "second", liar)
	y.wantWeight("rogue", 1, "undeclared")
	y.do(&ledgerpb.SetOwner{Name: "rogue", Slots: new(uint32(8)), Party: new("campus")})
	y.move(y.join("ada", "a", truthful), "campus")
	y.wantWeight("rogue", 0, "after its owner left")
	y.wantWeight("campus", 9, "with two owners")

	y.finish(y.start(first, y.join("north", "n", truthful)))
	y.wantWeight("campus", 9, "with one of two machines convicted")
	y.finish(y.start(second, y.WorkerNamed("north", "n")))
	y.wantWeight("campus", 1, "with both convicted")
	y.join("rogue", "third", truthful)
	y.wantWeight("campus", 1, "after a new machine enrolled")
	y.measure(first, pb.Action_ACTION_REINSTATE)
	y.wantWeight("campus", 9, "after a pardon")

	for _, step := range []struct {
		set  *ledgerpb.SetOwner
		want uint32
	}{
		{&ledgerpb.SetOwner{Name: "rogue", Suspended: new(true)}, 1}, {&ledgerpb.SetOwner{Name: "rogue", Suspended: new(false)}, 9},
		{&ledgerpb.SetOwner{Name: "rogue", Slots: new(uint32(0))}, 1}, {&ledgerpb.SetOwner{Name: "rogue", Slots: new(uint32(4))}, 5},
	} {
		y.do(step.set)
		y.wantWeight("campus", step.want, "after "+step.set.String())
	}
	y.do(&ledgerpb.RevokeTokens{Owner: "rogue"})
	y.wantWeight("campus", 1, "with its tokens revoked")
	y.token(pb.Role_ROLE_JOIN, "rogue", "another", 0)
	y.wantWeight("campus", 5, "with a new token")
}
