package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Unattended is [Run] for a night with no operator. It mixes run lengths, batches and their options, declared
// and undeclared sizes, limits on memory and disk, a few cheats, and parties that are away or leave.
//
// Two honest parties and a trusted worker stay. So every job must be agreed on, no honest owner may be suspended,
// and `status` must give a reason whenever the night is at a stand.
func Unattended(seed uint64, story io.Writer) (Tally, error) {
	n := New(seed)
	n.story, n.unattended = story, true
	defer n.tellHistory()
	run := pick(n, 300*time.Millisecond, 2*time.Second, 2*time.Second, 10*time.Second)
	batches, work := n.anyBatches(run)
	n.AddTrusted(pick(n, 1, 1, 2))
	n.anyFleet(run, slices.ContainsFunc(batches, func(b Batch) bool { return b.Trial > 0 }))
	for range pick(n, 0, 0, 1, 3) {
		n.After(n.upTo(100*run), func() { n.ChangeLeader(time.Second) })
	}
	n.watchStatus()
	for _, b := range batches {
		n.Pass(n.upTo(pick(n, run, 30*run)))
		n.tell("batch %s has %d jobs of %v, a trial of %v, and the options %v", b.Name, b.Jobs, b.Run, b.Trial, b.Options)
		n.Submit(b)
	}
	// That is many times what one slow slot would need for all of the runs.
	if _, err := n.Finish(time.Hour + 30*work); err != nil {
		return n.tally, fmt.Errorf("%w, and status gives the reasons %q", err, n.waits())
	}
	n.checkUnattended()
	return n.tally, n.err
}

// anyBatches draws some batches, and returns the time of one run of all their jobs.
func (n *Night) anyBatches(run time.Duration) (batches []Batch, work time.Duration) {
	for i := range pick(n, 1, 2, 2, 4) {
		b := Batch{Name: fmt.Sprintf("%c", 'a'+i), Jobs: 1 + n.below(pick(n, 4, 20, 80)), Run: run * pick[time.Duration](n, 1, 1, 1, 5), Steps: 255}
		runs := slices.Repeat([]time.Duration{b.Run}, b.Jobs)
		if n.chance(0.4) {
			n.tally["batches with long members"]++
			b.Trial, b.StepTime = b.Run/4, b.Run/4
			for range 1 + n.below(6) {
				runs[n.below(b.Jobs)] = min(b.Run*pick[time.Duration](n, 10, 100, 1000), 20*time.Minute)
			}
		}
		for _, run := range runs {
			work += run
		}
		b.RunOf = func(i int) time.Duration { return runs[i] }
		b.Options = &pb.BatchOptions{
			Priority: pick[int32](n, 0, 0, 1), BothAtOnce: n.chance(0.25), DrawShare: pick(n, 0, 0, 0, 0.8, 1), TrustedShare: pick(n, 0, 0, 0, 0, 0.2),
		}
		batches = append(batches, b)
	}
	return batches, work
}

func (n *Night) anyFleet(run time.Duration, executables bool) {
	largest := ledgertest.Spec(ledgertest.Lasting, 0, 255)
	if largest.Layout = (&pb.Layout{StretchStates: stretchStates, FingerprintBytes: 4}); executables {
		ledgertest.AsExecutable(largest, trace.DefaultBound, 4)
	}
	largest.Input.Size++ // as in Submit
	need := resources.ToRun(largest, nil)
	tight, declared := n.chance(0.4), pick(n, 0, 0.5, 1, 1)
	for party := range pick(n, 2, 2, 3, 4, 7) {
		owner, slots, fate := fmt.Sprint("lab", party), 0, "stays"
		if party >= 2 {
			fate = pick(n, "stays", "stays", "is away", "leaves", "comes late", "cheats")
		}
		n.tell("%s %s", owner, fate)
		n.tally["times that a party "+fate]++
		for range pick(n, 1, 1, 2, 3) {
			m, limits := Machine{Owner: owner, Slots: pick(n, 1, 1, 2, 4), Speed: pick(n, 1, 1, 2, 0.5)}, Limits{}
			if tight && n.chance(0.7) {
				limits.MemoryBytes = need.AnswerBytes + need.RunBytes*pick[uint64](n, 1, 2)
			}
			if tight && n.chance(0.5) {
				limits.DiskBytes = need.DiskBytes * pick[uint64](n, 2, 3, 8)
				if party > 0 && n.chance(0.3) { // it can only check
					limits.DiskBytes = need.DiskBytes
				}
			}
			if fate == "cheats" {
				m.Player = ledgertest.Player{Kind: pick(n, ledgertest.Kinds...), Step: -1, Seed: n.rand.Uint64N(2), Spares: pick(n, 0, 0.5, 0.9)}
			}
			w := n.AddLimited(m, limits)
			n.tell("%s has the limits %+v", w.name, limits)
			switch slots += m.Slots; fate {
			case "is away":
				w.Down()
			case "comes late":
				w.Down()
				n.After(n.upTo(200*run), w.Up)
			case "leaves":
				n.After(n.upTo(100*run), w.Down)
			}
		}
		if n.chance(declared) {
			n.Declare(owner, pick(n, slots, slots, 1, 3*slots))
		}
	}
}

// watchStatus objects if nothing has run or been asked for minutes, and a batch that waits has no reason.
func (n *Night) watchStatus() {
	const every, mostLooks = 30 * time.Second, 6
	unexplained := map[string]int{}
	n.Every(every, func() {
		s := n.Scheduler()
		if s == nil || slices.ContainsFunc(n.Ledger().Workers(), func(w *ledger.Worker) bool {
			return slices.ContainsFunc(w.Held, func(h ledger.Held) bool { return h.State == ledger.Granted || game.Awaited(h.Attempt) })
		}) {
			clear(unexplained)
			return
		}
		reasons := s.Waits(n.Store)
		for _, b := range n.batches {
			if unexplained[b.Name]++; b.whole != Forever || reasons[b.Name] != "" {
				unexplained[b.Name] = 0
			} else if unexplained[b.Name] > mostLooks {
				n.fail(fmt.Errorf("nothing runs, and status does not say why batch %s waits", b.Name))
			}
		}
	})
}

func (n *Night) checkUnattended() {
	for _, b := range ledger.ReadBatches(n.Store, nil) {
		for _, job := range ledger.ReadJobs(n.Store, b, nil) {
			n.checkJob(b, job)
		}
	}
	for _, w := range n.Fleet {
		if !n.hasCheat(w.Owner) && n.Ledger().Owner(w.Owner).Suspended {
			n.fail(fmt.Errorf("%s is suspended, and has only honest machines", w.Owner))
		}
	}
	if r := n.Report(); r.Ousted > 0 {
		n.fail(fmt.Errorf("%d honest attempts timed out, though their workers were up", r.Ousted))
	}
}
