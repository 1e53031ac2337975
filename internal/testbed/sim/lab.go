package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// The lab's real night.
const (
	LabJobs  = 40_000
	LabSlots = 3000
	// Speeds are spread evenly from 1 to 4, so a run takes 15 minutes on a slot of
	// the mean speed.
	LabRun    = 15 * time.Minute * 5 / 2
	meanSpeed = 2.5
)

// AddLabFleet adds 24 trusted cores, and so many honest slots on machines of 1 to 32
// slots and speeds 1 to 4. A few large owners hold half of the machines, and each of
// the others has an owner of its own.
func (n *Night) AddLabFleet(slots int) (honest []*Worker) {
	n.Add(Machine{Owner: game.Referee, Slots: cmp.Or(n.TrustedSlots, 24), Speed: meanSpeed})
	for slots > 0 {
		m := n.LabMachine(slots)
		if n.Rand.IntN(2) == 0 {
			m.Owner = fmt.Sprint("centre", n.Rand.IntN(5))
		}
		honest = append(honest, n.Add(m))
		slots -= m.Slots
	}
	return honest
}

// LabMachine draws one of the lab's machines, of at most so many slots.
func (n *Night) LabMachine(most int) Machine {
	return Machine{Slots: min(1<<n.Rand.IntN(6), most), Speed: 1 + 3*n.Rand.Float64()}
}

// Leave has this share of the workers lose power for good in each hour.
func (n *Night) Leave(workers []*Worker, sharePerHour float64) {
	for _, w := range workers {
		n.After(time.Duration(n.Rand.ExpFloat64()/sharePerHour*float64(time.Hour)), w.Down)
	}
}

// AddGang adds an attack's owners, with so many slots in all.
func (n *Night) AddGang(slots int, a gang.Attack) {
	const usualOwners, machinesEach = 10, 3
	owners, pawns, speed := cmp.Or(a.Strategy.Owners, usualOwners), a.Strategy.Pawns, meanSpeed
	if a.Strategy.Slow {
		speed = 1
	}
	plot := a.Plot()
	add := func(owner, slots int) {
		uneven := 0.9 + n.Rand.Float64()/5 // or all would finish their runs in step
		n.Add(Machine{Owner: fmt.Sprint("gang", owner), Slots: slots, Speed: speed * uneven, Behaviour: plot})
	}
	machines := min(slots-pawns, (owners-pawns)*machinesEach)
	for i := range machines {
		add(i%(owners-pawns), (slots-pawns+i)/machines)
	}
	for i := range pawns {
		add(owners-pawns+i, 1)
	}
}

// Declare is `owner add --slots`.
func (n *Night) Declare(owner string, slots int) {
	n.Do(&ledgerpb.SetOwner{Name: owner, Slots: new(uint32(slots))})
}

// Interchange is `owner add --interchangeable`.
func (n *Night) Interchange(owner string) {
	if !n.Ledger().Owner(owner).GetInterchangeable() {
		n.Do(&ledgerpb.SetOwner{Name: owner, Interchangeable: new(true)})
	}
}

// Invite is `owner invite`.
func (n *Night) Invite(party string, slots int) {
	n.Do(&ledgerpb.SetInvited{Party: party, Slots: uint32(slots)})
}

// AddVolunteers adds so many honest slots to an invited party.
func (n *Night) AddVolunteers(party string, slots int) (volunteers []*Worker) {
	const mostSlots = 8
	for slots > 0 {
		m := n.LabMachine(min(slots, mostSlots))
		m.Invited = party
		volunteers, slots = append(volunteers, n.Add(m)), slots-m.Slots
	}
	return volunteers
}

// DeclareAll declares every owner's true size.
func (n *Night) DeclareAll() {
	slots := n.sizes()
	for _, owner := range slices.Sorted(maps.Keys(slots)) {
		n.Declare(owner, slots[owner])
	}
}

// sizes returns the slots of each owner that is not a volunteer.
func (n *Night) sizes() map[string]int {
	slots := map[string]int{}
	for _, w := range n.Fleet {
		if w.Invited == "" {
			slots[w.Owner] += w.Slots
		}
	}
	return slots
}
