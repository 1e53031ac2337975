package sim

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var miniatureFile = flag.String("miniature", "", "play the nights in this `FILE`, which measure/simulator.py writes")

// A miniature is a night that measure/accept runs on real processes. Times are in seconds, and speeds in real cores.
type miniature struct {
	Network
	Seed                      uint64
	Loss, NodeSpeed           float64
	SharedBytes               int64
	Jail, StartUp             float64
	Executable                bool
	TrialSeconds, StepSeconds float64 // of an executable
	CheckingTakes             float64
	// Attack is played by so many more machines, each of its own owner and of the fleet's mean speed.
	Attack    string
	Attackers int
	Batches   []miniatureBatch
	Machines  []miniatureMachine
}

type miniatureBatch struct {
	At   float64
	Jobs []struct {
		Seconds, Declared       float64
		StateBytes, OutputBytes int64
	}
}

type miniatureMachine struct {
	Link
	Owner                    string
	Slots, Declared          int
	Speed                    float64
	Trusted, Interchangeable bool
	// It is such a player in this share of its runs.
	Kind                 string
	Rate                 float64
	Seed                 uint64
	Joins, Leaves, Turns float64 // 0 is from the first, never, and from the first
	Notice               float64 // before it leaves
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// atSpeedOne converts a real core's time. Such a core has the lab's mean speed.
func atSpeedOne(s float64) time.Duration { return seconds(s * meanSpeed) }

func (m miniatureMachine) join(n *Night) {
	machine := Machine{Owner: m.Owner, Slots: m.Slots, Speed: m.Speed * meanSpeed}
	player := ledgertest.Player{Kind: m.Kind, Step: -1, Seed: m.Seed, Spares: 1 - m.Rate}
	if m.Kind == ledgertest.Drift {
		player.Step = 1
	}
	if m.Kind != "" && m.Turns == 0 {
		machine.Player = player
	}
	w := n.Add(machine)
	if w.Link = m.Link; m.Trusted {
		w.Trust()
	}
	if w.Shares = m.Interchangeable; w.Shares {
		n.Interchange(m.Owner)
	}
	if m.Turns > 0 {
		n.After(seconds(m.Turns-m.Joins), func() { turn(w, player) })
	}
	if m.Notice > 0 {
		n.After(seconds(m.Leaves-m.Notice-m.Joins), func() { w.Evict(seconds(m.Notice)) })
	}
	if m.Leaves > 0 { // the kernel closes the connections of a process that is killed
		n.After(seconds(m.Leaves-m.Joins), w.HangUp)
	}
}

func (m miniature) batch(name string, b miniatureBatch) Batch {
	const stepsPerSecond = 256
	const leastLimitBytes = 64 << 20 // that `program add` gives
	return Batch{
		Name: name, Jobs: len(b.Jobs), Jail: m.Jail, StartUp: atSpeedOne(m.StartUp), SharedBytes: m.SharedBytes,
		Executable: m.Executable, Trial: atSpeedOne(m.TrialSeconds), StepTime: atSpeedOne(cmp.Or(m.StepSeconds, 1)),
		RunOf:      func(i int) time.Duration { return atSpeedOne(b.Jobs[i].Seconds) },
		DeclaredOf: func(i int) time.Duration { return seconds(b.Jobs[i].Declared) },
		StepsOf:    func(i int) uint64 { return uint64(b.Jobs[i].Seconds * stepsPerSecond) },
		Shape: func(i int, spec *pb.Spec) {
			if m.Executable { // a worker then makes and sends one such answer at a time
				spec.Bundle.MemoryBytes, spec.Bundle.DiskBytes = max(spec.Bundle.MemoryBytes, leastLimitBytes), max(spec.Bundle.DiskBytes, leastLimitBytes)
				spec.Bundle.PeakBytes = uint64(b.Jobs[i].StateBytes + leastStateBytes)
			}
		},
		SizesOf: func(i int) (int64, int64) { return b.Jobs[i].StateBytes, b.Jobs[i].OutputBytes },
	}
}

// play returns the night's report, and the seconds that each batch took.
func (m miniature) play(t *testing.T) (r Report, took []float64, tally Tally) {
	n := New(m.Seed)
	n.checkingTakes = m.CheckingTakes
	n.weather.loss, n.weather.latency = m.Loss, time.Millisecond
	n.Connect(m.Network)
	nodes := n.Add(Machine{Owner: game.Referee, Slots: realNodes, Speed: m.NodeSpeed * meanSpeed})
	n.Do(&ledgerpb.TakeAction{Worker: nodes.Record().Id, Action: pb.Action_ACTION_DRAIN})
	for _, machine := range m.Machines {
		if n.Declare(machine.Owner, machine.Declared); machine.Joins > 0 {
			n.After(seconds(machine.Joins), func() { machine.join(n) })
		} else {
			machine.join(n)
		}
	}
	m.addAttackers(n)
	run := seconds(m.Batches[0].Jobs[0].Seconds)
	account := n.KeepAccount(max(time.Second, run/10))
	for i, b := range m.Batches {
		n.Pass(seconds(b.At) - n.Now())
		n.Submit(m.batch(fmt.Sprint("b", i), b))
	}
	r = finish(t, n, max(time.Hour, 10_000*run))
	if testing.Verbose() {
		t.Log(account)
	}
	if m.Attack == "" {
		wantRight(t, r)
	}
	for _, b := range ledger.ReadBatches(n.Store, nil) {
		for _, job := range ledger.ReadRecords(n.Store, b, nil) {
			n.tally["spans"] += game.Count(job.Attempts, func(a *game.Attempt) bool { return a.Span != nil })
			if slices.ContainsFunc(job.Draws, (*ledgerpb.Draw).GetTwin) {
				n.tally["twins"]++
			}
			if root, _ := ledgertest.Replay(job.Spec); game.Agreed(job) && !bytes.Equal(root, job.Result.Root) {
				n.tally["wrong"]++
			}
			if first := job.Attempts[0]; !n.auditor.Deed(first.Id).Honest() && n.worker(first.Worker).Behaviour != nil {
				n.tally["lies"]++
			}
		}
	}
	for _, b := range n.batches {
		took = append(took, n.Took(b.Name).Seconds())
	}
	return r, took, n.tally
}

// TestMiniature prints a line for each night.
func TestMiniature(t *testing.T) {
	if *miniatureFile == "" {
		t.Skip("needs -miniature")
	}
	text, err := os.ReadFile(*miniatureFile)
	if err != nil {
		t.Fatal(err)
	}
	var nights []miniature
	if err := json.Unmarshal(text, &nights); err != nil {
		t.Fatal(err)
	}
	for i, m := range nights {
		t.Run(fmt.Sprint("seed", m.Seed), func(t *testing.T) {
			t.Parallel()
			r, took, tally := m.play(t)
			line, _ := json.Marshal(map[string]any{"play": i, "took_s": took, "ratio": r.Ratio(), "trusted_work": r.TrustedShare(), "idle": r.Idle,
				"twins": tally["twins"], "spans": tally["spans"], "lies": tally["lies"], "wrong": tally["wrong"]})
			fmt.Printf("%s\n", line)
		})
	}
}

func (m miniature) addAttackers(n *Night) {
	if m.Attack == "" {
		return
	}
	var speed float64
	for _, machine := range m.Machines {
		speed += machine.Speed * meanSpeed / float64(len(m.Machines))
	}
	all := gang.Attacks
	i := slices.IndexFunc(all, func(a gang.Attack) bool { return a.Name == m.Attack })
	if m.Attack == "*" { // each in turn
		i = int(m.Seed) % len(all)
	}
	plot := all[i].Plot()
	for i := range m.Attackers {
		owner := fmt.Sprint("gang-", i)
		n.Declare(owner, 1)
		n.Add(Machine{Owner: owner, Slots: 1, Speed: speed, Behaviour: plot}).Link = Link{UpMbit: 95, DownMbit: 100}
	}
}
