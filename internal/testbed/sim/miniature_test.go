package sim

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var miniatureFile = flag.String("miniature", "", "play the night in this `FILE`, which measure/simulator.py writes")

// A miniature is a night that measure/accept runs on real processes. Times are in seconds.
type miniature struct {
	Network
	Loss                      float64
	SharedBytes               int64
	Jail, StartUp             float64
	Executable                bool
	TrialSeconds, StepSeconds float64 // of an executable
	Jobs                      []struct {
		Seconds, Declared       float64
		StateBytes, OutputBytes int64
	}
	Machines []miniatureMachine
}

type miniatureMachine struct {
	Link
	Owner                    string
	Slots, Declared          int
	Speed, Drifts, Lies      float64 // the last two are shares of its runs
	Trusted, Interchangeable bool
	Joins, Leaves, Turns     float64 // 0 is from the first, never, and from the first
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// atSpeedOne converts a real core's time. Such a core has the lab's mean speed.
func atSpeedOne(s float64) time.Duration { return seconds(s * meanSpeed) }

func (m miniatureMachine) join(n *Night) {
	machine := Machine{Owner: m.Owner, Slots: m.Slots, Speed: m.Speed * meanSpeed}
	liar := ledgertest.Player{Kind: ledgertest.Lie, Step: -1, Seed: n.Rand.Uint64(), Spares: 1 - m.Lies}
	if m.Drifts > 0 {
		machine.Player = ledgertest.Player{Kind: ledgertest.Drift, Step: 1, Seed: n.Rand.Uint64(), Spares: 1 - m.Drifts}
	} else if m.Lies > 0 && m.Turns == 0 {
		machine.Player = liar
	}
	w := n.Add(machine)
	if w.Link = m.Link; m.Trusted {
		w.Trust()
	}
	if w.Shares = m.Interchangeable; w.Shares {
		n.Interchange(m.Owner)
	}
	if m.Turns > 0 {
		n.After(seconds(m.Turns-m.Joins), func() { turn(w, liar) })
	}
	if m.Leaves > 0 { // the kernel closes the connections of a process that is killed
		n.After(seconds(m.Leaves-m.Joins), w.HangUp)
	}
}

func (m miniature) play(t *testing.T, seed uint64) Report {
	n := New(seed)
	n.weather.loss, n.weather.latency = m.Loss, time.Millisecond
	n.Connect(m.Network)
	nodes := n.Add(Machine{Owner: ledger.Referee, Slots: realNodes, Speed: meanSpeed})
	n.Do(&ledgerpb.TakeAction{Worker: nodes.Record().Id, Action: pb.Action_ACTION_DRAIN})
	for _, machine := range m.Machines {
		if machine.Joins > 0 {
			n.After(seconds(machine.Joins), func() { machine.join(n) })
		} else {
			machine.join(n)
			n.Declare(machine.Owner, machine.Declared)
		}
	}
	const stepsPerSecond = 256
	n.Submit(Batch{
		Name: "night", Jobs: len(m.Jobs), Jail: m.Jail, StartUp: atSpeedOne(m.StartUp), SharedBytes: m.SharedBytes,
		Executable: m.Executable, Trial: atSpeedOne(m.TrialSeconds), StepTime: atSpeedOne(cmp.Or(m.StepSeconds, 1)),
		RunOf:      func(i int) time.Duration { return atSpeedOne(m.Jobs[i].Seconds) },
		DeclaredOf: func(i int) time.Duration { return seconds(m.Jobs[i].Declared) },
		StepsOf:    func(i int) uint64 { return uint64(m.Jobs[i].Seconds * stepsPerSecond) },
		SizesOf:    func(i int) (int64, int64) { return m.Jobs[i].StateBytes, m.Jobs[i].OutputBytes },
	})
	account := n.KeepAccount(time.Second)
	r := finish(t, n, time.Hour)
	t.Log(account)
	wantRight(t, r)
	return r
}

// TestMiniature prints a line for each seed. The seeds differ only in the draws, the drifts and the lost messages.
func TestMiniature(t *testing.T) {
	if *miniatureFile == "" {
		t.Skip("needs -miniature")
	}
	text, err := os.ReadFile(*miniatureFile)
	if err != nil {
		t.Fatal(err)
	}
	var m miniature
	if err := json.Unmarshal(text, &m); err != nil {
		t.Fatal(err)
	}
	const seeds = 15
	for i := range uint64(seeds) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			r := m.play(t, *seed+i)
			fmt.Printf("{\"ratio\": %.4f, \"trusted_work\": %.4f, \"idle\": %.4f}\n", r.Ratio(), r.TrustedShare(), r.Idle)
		})
	}
}
