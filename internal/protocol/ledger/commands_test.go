package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This plays nearly every kind of command, several to an entry, late and repeated, with legs, lost blobs and upgrades, in fleets
// of few parties. The moves need not make sense, so the promises are not judged. Its recordings reach much that no other test's do.
func TestNoMixOfCommandsLeavesAJobStuck(t *testing.T) {
	for seed := range *entrySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playEveryCommand(t, seed)
		})
	}
}

func playEveryCommand(t *testing.T, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 99))
	defer func() {
		if e := recover(); e != nil {
			t.Errorf("%v\n%s", e, debug.Stack())
		}
	}()
	y := &yard{t: t, Table: NewTable(func(error) {})}
	y.Keyed = true
	y.checkShortcutsAlways()
	checkShortcuts := y.Applied
	y.Applied = func(e ledger.Entry, changes ledger.Changes) {
		checkShortcuts(e, changes)
		for _, job := range changes.Jobs {
			if strings.Contains(job.Result.GetReason(), "has not been heard") && job.Obstacle != game.GivenUp {
				t.Fatal("the report would not know that its checks were given up:", Describe(job))
			}
		}
	}
	exe, legs := r.IntN(2) == 0, r.IntN(3) == 0
	if legs && r.IntN(2) == 0 {
		y.StartBytes = 40_000
	}
	kinds := Kinds
	if exe {
		kinds = ExecutableKinds
	}
	lie := Player{Kind: Lie, Step: 1 + r.IntN(60), Spares: float64(r.IntN(3)) / 3}
	var workers []uint32
	owners := []string{"north", "bonnie", "clyde", "south", "east", "west"}[:3+r.IntN(4)]
	seat := func(o string) {
		p := truthful
		switch {
		case o == "bonnie" || o == "clyde":
			p = lie
		case o == game.Referee && r.IntN(6) == 0:
			p = lie
		case o != game.Referee && r.IntN(4) == 0:
			p = Player{Kind: kinds[r.IntN(len(kinds))], Step: -1, Seed: r.Uint64N(3), Spares: 0.3}
		}
		workers = append(workers, y.Seat(o, fmt.Sprint("w", len(workers)), p))
	}
	for _, o := range append(slices.Concat(owners, owners[:r.IntN(3)]), game.Referee) {
		seat(o)
	}
	var batches uint32
	var blobs [][]byte
	submit := func() {
		batches++
		var specs []*pb.Spec
		for i := range 1 + r.IntN(3) {
			spec := Spec([]Nature{Lasting, Lasting, Lasting, Forgetful, Failing}[r.IntN(5)], uint16(seed)+uint16(i)+uint16(7*batches), 200)
			if exe {
				spec = AsExecutable(spec, 1000, 200)
				if r.IntN(3) == 0 {
					spec.Files = Ballast(fmt.Sprint("in", r.IntN(2)), 1<<20)
					for _, c := range content.InputBlobs(spec) {
						blobs = append(blobs, c.Sha256)
					}
				}
			}
			specs = append(specs, spec)
		}
		options := &pb.BatchOptions{BothAtOnce: r.IntN(3) == 0, TrustedShare: float64(r.IntN(5)/4) / 2}
		if legs {
			options.LegSteps = []uint64{70, 70, 16}[r.IntN(3)]
		}
		y.do(Stage(fmt.Sprint("b", batches), options, specs...))
		for i := range specs {
			y.Do(y.Grant(ledger.JobID{Batch: batches, Index: uint32(i)}, 0))
		}
	}
	submit()
	var pending, old []*ledgerpb.Command
	mischief, grouping, failing := []int{3, 10, 30}[r.IntN(3)], r.IntN(3), r.IntN(4) == 0
	add := func(c *ledgerpb.Command) { pending = append(pending, c) }
	for range 150 + r.IntN(250) {
		y.NowMs += r.Int64N(5000)
		workers = slices.DeleteFunc(workers, func(id uint32) bool { return y.Worker(id) == nil }) // its enrolment was refused
		w, batch := y.Worker(workers[r.IntN(len(workers))]), 1+r.Uint32N(batches)
		open := y.OpenJobs()
		if len(open) == 0 || r.IntN(100) < mischief {
			switch r.IntN(28) {
			case 0, 1, 2:
				add(Command(&ledgerpb.Audit{Batch: batch, Jobs: []uint32{r.Uint32N(3), r.Uint32N(6)}, Unasked: r.IntN(2) == 0}))
			case 3, 4, 5:
				add(Command(&ledgerpb.TakeAction{Worker: w.Id, Action: pb.Action(1 + r.IntN(6)), Faults: w.Faults, Key: w.Key}))
			case 6:
				add(Command(&ledgerpb.SetOwner{Name: owners[r.IntN(len(owners))], Suspended: new(r.IntN(3) == 0), Interchangeable: new(r.IntN(2) == 0)}))
			case 7:
				add(Command(&ledgerpb.SetOwner{Name: owners[r.IntN(len(owners))], Party: new(owners[r.IntN(len(owners))])}))
			case 8, 9, 10:
				if len(blobs) > 0 {
					add(Command(&ledgerpb.SetLost{Digest: blobs[r.IntN(len(blobs))], Lost: r.IntN(3) > 0}))
				}
			case 11:
				add(Command(&ledgerpb.Drop{Batch: batch}))
			case 12:
				y.NowMs += r.Int64N(3) * 86_400_000
				add(Command(&ledgerpb.Tick{ClockMs: y.ClockMs() + r.Int64N(2*86_400_000)}))
				add(Command(&ledgerpb.Discard{Batch: ledger.NextDrop(y.Store, y.NowMs)}))
			case 13:
				add(Command(&ledgerpb.CancelJob{Batch: batch, Index: r.Uint32N(3)}))
			case 14:
				add(Command(&ledgerpb.Stop{Batch: batch, Reason: "s", Recalls: r.IntN(2) == 0}))
			case 15:
				if r.IntN(2) == 0 && len(pending) == 0 {
					y.Upgrade(format.Releases[r.IntN(len(format.Releases))])
					for _, id := range workers {
						add(Command(&ledgerpb.Tested{Worker: id, Program: []byte("toy"), Passed: true}))
					}
				}
			case 16:
				add(Command(&ledgerpb.GiveUp{Batch: batch, Index: r.Uint32N(4), TakeBack: true}))
			case 17, 18:
				add(Command(&ledgerpb.RecallMore{}))
			case 19:
				if len(old) > 0 {
					add(old[r.IntN(len(old))])
				}
			case 20:
				seat(append(owners, game.Referee)[r.IntN(len(owners)+1)])
			case 22:
				if len(blobs) > 0 {
					d := blobs[r.IntN(len(blobs))]
					n := ledger.ReadClearing(y.Store, d).GetCount()
					add(Command([]proto.Message{&ledgerpb.Clear{Digest: d, Clearings: n}, &ledgerpb.Stored{Digest: d, Clearings: n}}[r.IntN(2)]))
				}
			case 23:
				add(Command(&ledgerpb.Enrol{Owner: w.Owner, Name: w.Name, Key: content.Of([]byte{byte(r.IntN(3))}).Sha256}))
				add(Command(&ledgerpb.Tested{Worker: w.Id, Program: []byte("toy"), Passed: r.IntN(4) > 0}))
			case 24:
				add(Command([]proto.Message{&ledgerpb.Remove{Workers: []uint32{w.Id}}, &ledgerpb.Hasten{Attempt: y.Horizon() - 1}, &ledgerpb.Fade{}}[r.IntN(3)]))
			case 25:
				hint := &pb.Hint{Step: 15 + 16*r.Uint64N(3), State: make([]byte, 16), Chunks: &pb.Content{Sha256: content.Of([]byte{byte(r.IntN(3))}).Sha256, Size: 1 << 20}}
				add(Command(&ledgerpb.AddHint{Attempt: y.Horizon() - 1, Hint: hint}))
			case 21:
				add(Command(&ledgerpb.Pause{Batch: batch, Reason: []string{"", "", "x"}[r.IntN(3)]}))
			default:
				if batches < 4 {
					submit()
				}
			}
		} else {
			id := open[r.IntN(len(open))]
			job := y.Job(id)
			if job.Result.GetOutput() != nil {
				blobs = append(blobs, job.Result.Output.Sha256)
			}
			if start := job.Spec.Leg.GetStart(); content.IsBlob(start) {
				blobs = append(blobs, start.Sha256)
			}
			var acts []ledger.Held
			for _, a := range job.Attempts {
				if game.Granted(a) || game.Awaited(a) {
					acts = append(acts, ledger.Held{Attempt: a, Job: job})
				}
			}
			bad := r.IntN(100) < mischief
			switch need := y.Needs(job); {
			case len(acts) > 0 && r.IntN(5) > 0:
				h := acts[r.IntN(len(acts))]
				switch n := r.IntN(6); {
				case game.Granted(h.Attempt) && (failing && game.Trusted(h.Attempt) && n < 5 || bad && n == 0):
					add(Command(BlameProgram(h.Id)))
				case game.Granted(h.Attempt) && bad && n == 1:
					add(Command(&ledgerpb.Miss{Attempt: h.Id, OverranTo: r.Uint64N(2) * 300}))
				case game.Granted(h.Attempt) && bad:
					if c := y.Run(h).GetCommit(); c != nil {
						old = append(old, Command(&ledgerpb.LateRoot{Worker: h.Worker, Attempt: h.Id, Root: c.Root, Outline: c.Outline}))
					}
					add(Command(y.Leave(h, 1+r.IntN(4))))
				case game.Granted(h.Attempt):
					add(y.Run(h))
				case bad && n < 2:
					add(Command(&ledgerpb.Silence{Attempt: h.Id, Serial: h.Serial, Unjudged: n == 0}))
				case bad && n < 4:
					add(Command(&ledgerpb.Bypass{Attempt: h.Id, Serial: h.Serial}))
				case bad:
					add(Command(&ledgerpb.Answered{Attempt: h.Id, Serial: h.Serial, Finding: &pb.Finding{Unavailable: true, Failure: []string{"", "x"}[n%2], Unsure: []string{"", "u"}[r.IntN(4)/3]}}))
				default:
					c := y.Answer(h)
					if out := c.GetAnswered().GetFinding().GetOutput(); out != nil && seed%2 == 0 && !content.IsBlob(out) && !legs {
						out.Size, out.Inline = 1<<20, nil
					}
					add(c)
				}
			case game.Opener(job, game.Finishable(job)) != nil:
				add(Command(&ledgerpb.Open{Batch: id.Batch, Index: id.Index}))
			case bad:
				switch r.IntN(4) {
				case 0:
					add(Command(&ledgerpb.GiveUp{Batch: id.Batch, Index: id.Index, After: uint32(len(job.Attempts)), Leg: job.Spec.Leg.GetNumber()}))
				case 1:
					y.Draw(job, w.Party())
					add(Command(&ledgerpb.Close{Reason: ledgerpb.Close_REASON_NOT_STARTED, Batch: id.Batch, Index: id.Index, Draw: uint32(max(len(job.Draws), 1) - 1), Leg: job.Spec.Leg.GetNumber()}))
				case 2:
					add(Command(&ledgerpb.FreeTrace{Attempt: 1 + r.Uint64N(y.Horizon())}))
				default:
					add(Command(&ledgerpb.HoldDraws{Ranking: []string{w.Party()}, StandIn: true, Jobs: []*ledgerpb.DrawFor{{Batch: id.Batch, Index: id.Index, After: uint32(len(job.Draws)), Checks: r.Uint64N(y.Horizon())}}}))
				}
			default:
				for tries := 0; tries < 8 && need.Replay != w.Trusted; tries++ {
					w = y.Worker(workers[r.IntN(len(workers))])
				}
				c := y.Grant(id, w.Id)
				g := c.GetGrant()
				if g.DeliverEarly, g.Hurried = r.IntN(2) == 0, r.IntN(8) == 0; exe {
					g.Platform, g.HintEvery = Platform, 16*r.Uint64N(2)
				}
				if job = y.Job(id); job != nil && w.Trusted && game.Finishable(job).GetOpened() != nil {
					g.Finishes = game.Finishable(job).Id
				}
				add(c)
			}
		}
		if len(pending) > 0 && r.IntN(1+grouping) == 0 {
			if r.IntN(10) == 0 {
				old = append(old, proto.CloneOf(pending[0]))
			}
			entry := pending
			pending = nil
			for i := range entry {
				entry[i] = proto.CloneOf(entry[i])
			}
			y.Do(entry...)
		}
	}
}
