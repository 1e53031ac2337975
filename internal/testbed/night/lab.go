package night

import (
	"fmt"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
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
	n.Add(Machine{Owner: ledger.Referee, Slots: 24, Speed: meanSpeed})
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

// RealNight returns the lab's night, about to begin: 40,000 runs of 15 minutes on
// 3,000 slots, of which 5% leave each hour. Another 2% are hostile, claim a
// thousand slots a machine, and share out the [Attacks] among their owners.
func RealNight(seed uint64, declared bool) *Night {
	n := New(seed)
	const hostile = LabSlots / 50
	n.Leave(n.AddLabFleet(LabSlots-hostile), 0.05)
	owners := 2 * len(Attacks)
	for i, attack := range Attacks {
		plot := attack.Plot()
		for j := range 2 {
			slots := (hostile + 2*i + j) / owners
			n.Add(Machine{Owner: fmt.Sprint(attack.Name, j), Slots: slots, Claims: 1000, Speed: meanSpeed, Hostile: true, Behaviour: plot})
		}
	}
	if declared {
		n.DeclareAll()
	}
	n.Submit(Batch{Name: "night", Jobs: LabJobs, Run: LabRun})
	return n
}
