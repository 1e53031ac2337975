package ledger_test

import (
	"errors"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestARemovedWorkerFreesItsPlaceAndReturnsOnlyIfThereIsOne(t *testing.T) {
	y := newYard(t)
	old, token := y.join("north", "old", truthful), y.joinToken("north")
	y.do(&ledgerpb.SetOwner{Name: "north", MaxWorkers: new(uint32(1))})
	y.do(&ledgerpb.Remove{Workers: []uint32{old.Id, old.Id}})
	if y.MayWork(old) || old.Standing().Reason != "removed" || y.Owner("north").Workers != 0 {
		t.Fatalf("removed, it is {%v} of {%v}", old.Worker, y.Owner("north"))
	}

	young := y.enrol("north", "young", "young", token)
	y.do(&ledgerpb.Arrive{Worker: old.Id})
	if err := y.MayEnrol(&ledgerpb.Enrol{Owner: "north", Name: "old", Token: token}, y.NowMs); !old.Removed || !errors.Is(err, roster.ErrOwnerFull) {
		t.Errorf("past its owner's limit, it is {%v}, and enrolling gives %v", old.Worker, err)
	}
	y.do(&ledgerpb.Remove{Workers: []uint32{young.Id}})
	y.do(&ledgerpb.Arrive{Worker: old.Id})
	y.do(&ledgerpb.Arrive{Worker: old.Id})
	if !y.MayWork(old) || y.Owner("north").Workers != 1 {
		t.Errorf("back again, it is {%v} of {%v}", old.Worker, y.Owner("north"))
	}
}

func TestRemovalLiftsNoHoldFromANameOrAKey(t *testing.T) {
	y := newYard(t)
	w, token := y.join("north", "held", truthful), y.joinToken("north")
	y.do(&ledgerpb.TakeAction{Worker: w.Id, Action: pb.Action_ACTION_QUARANTINE})
	if w.Expires() {
		t.Error("it would free its place by staying away")
	}
	y.do(&ledgerpb.Remove{Workers: []uint32{w.Id}})
	for name, key := range map[string]string{"held": "new key", "new-name": "held"} {
		if back := y.enrol("north", name, key, token); back.Removed || back.Standing().Reason != "quarantined" {
			t.Errorf("it came back as {%v}", back.Worker)
		}
	}
}

// A Slurm site's machines all expire by day. To quarantine one of them must not take the site out of the next night's draws.
func TestAnOwnerWhoseOtherMachinesAreAwayKeepsItsWeight(t *testing.T) {
	y := newYard(t)
	bad, sound := y.join("north", "bad", truthful), y.join("north", "sound", truthful)
	y.do(&ledgerpb.Remove{Workers: []uint32{bad.Id, sound.Id}})
	y.measure(bad, pb.Action_ACTION_QUARANTINE)
	if y.do(&ledgerpb.Arrive{Worker: sound.Id}); y.PartyOf("north").Weight() == 0 {
		t.Error(y.Owner("north"))
	}
}
