package ledger_test

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var entrySeeds = flag.Uint64("entry-seeds", 60, "how many runs of random entries to make")

// A panic in Apply stops every node for good, and so do nodes that disagree. These entries need not make sense:
// the operator trusts cheats and moves owners at will. So the promises are not judged here.
func TestNoOrderOfEntriesStopsANode(t *testing.T) {
	long.Test(t)
	for seed := range *entrySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playRandomEntries(t, seed)
		})
	}
}

const firstUnsureSeed = 1 << 32

func TestNoOrderOfEntriesStopsANodeWhoseRefereeIsUnsure(t *testing.T) {
	for seed := range *entrySeeds / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playRandomEntries(t, firstUnsureSeed+seed)
		})
	}
}

// These seeds begin with two wrong results. One has lost its inputs to a drop, and the other is being audited.
const firstDroppingSeed = 1 << 31

func TestNoOrderOfEntriesStopsANodeThatDropsInputs(t *testing.T) {
	for seed := range *entrySeeds / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playRandomEntries(t, firstDroppingSeed+seed)
		})
	}
}

// With these seeds, workers fail admission tests along the way.
const firstTestingSeed = 1 << 30

func TestNoOrderOfEntriesStopsANodeWhoseWorkersFailTests(t *testing.T) {
	for seed := range *entrySeeds / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playRandomEntries(t, firstTestingSeed+seed)
		})
	}
}

// With these seeds, workers leave after a prefix, trusted ones finish their runs, and some owners are interchangeable.
const firstClosingSeed = 1 << 27

func TestNoOrderOfEntriesStopsANodeThatFinishesRuns(t *testing.T) {
	for seed := range *entrySeeds / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playRandomEntries(t, firstClosingSeed+seed+seed%2*firstUpgradingSeed)
		})
	}
}

// With these seeds, the roots of closed runs come late, and most are false.
const firstLateSeed = 1 << 26

func TestNoOrderOfEntriesStopsANodeThatGetsLateRoots(t *testing.T) {
	for seed := range *entrySeeds / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playRandomEntries(t, firstLateSeed+seed+seed%2*firstClosingSeed+seed%3/2*firstUpgradingSeed)
		})
	}
}

func playRandomEntries(t *testing.T, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 1))
	y := &yard{t: t, Table: NewTable(func(error) {})}
	defer func() {
		if e := recover(); e != nil {
			t.Errorf("%v\n%s", e, debug.Stack())
		}
	}()
	if seed%4 == 3 {
		y.StateBytes = 9 << 16 // which comes in three parts
	}
	restarted := Store{}
	y.Applied = func(e ledger.Entry, _ ledger.Changes) {
		if err := y.CheckShortcuts(y.Store); err != nil {
			t.Fatalf("after %v: %v", e.Proposal, err)
		}
		if seed%10 != 0 {
			return
		}
		e.Proposal = proto.CloneOf(e.Proposal)
		if ledger.Load(restarted).Apply(restarted, e); !restarted.Equal(y.Store) {
			t.Fatalf("a node that has just started makes something else of %v", e.Proposal)
		}
	}
	var ws []*ledger.Worker
	for _, o := range []string{"north", "south", "east", "west", "lab", game.Referee} {
		ws = append(ws, y.join(o, o, truthful))
	}
	ws = append(ws, y.join("north", "x", truthful), y.join(game.Referee, "p2", truthful))
	closing := seed&firstClosingSeed != 0
	for i := 0; closing && i < len(ws); i++ {
		y.enrol(ws[i].Owner, ws[i].Name, string(KeyOf(ws[i].Id).Public().(ed25519.PublicKey)), ws[i].Token)
		y.do(&ledgerpb.SetOwner{Name: ws[i].Owner, Interchangeable: new(r.IntN(2) == 0)})
	}
	y.measure(ws[4], pb.Action_ACTION_TRUST)
	if r.IntN(3) == 0 {
		y.do(&ledgerpb.SetInvited{Party: "crowd", Slots: 2})
		y.do(&ledgerpb.SetOwner{Name: "west", Party: new("crowd")})
	}
	casts := []Player{{Kind: Lie, Step: 200}, {Kind: Lie, Step: 200}, {Kind: Mute, Step: 200}, {Kind: Drift, Step: 200}, {Kind: Drift, Step: 200}, {Kind: Mute, Step: 100}, {Kind: Lie, Step: 399}, {Kind: Throw, Step: 5}, {Kind: Fail, Step: 200}}
	fav, bad := casts[r.IntN(5)], r.Float64()*0.7
	ops := r.IntN(4)
	grant := func(id ledger.JobID, w *ledger.Worker, cheat bool) {
		c := y.Grant(id, w.Id)
		if job := y.Job(id); job != nil && job.Spec.Bundle != nil {
			c.GetGrant().Platform = Platform
		}
		if job := y.Job(id); closing && job != nil && w.Trusted && game.Finishable(job).GetOpened() != nil {
			c.GetGrant().Finishes = game.Finishable(job).Id
		}
		h := y.Horizon()
		y.Do(c)
		if cheat && y.Horizon() > h && r.Float64() < bad && (!w.Trusted || c.GetGrant().Finishes != 0) {
			p := fav
			if r.IntN(3) == 0 {
				p = casts[r.IntN(len(casts))]
			}
			if p.Kind == Drift && program.KindOf(y.Job(id).Spec) == program.Executable {
				return
			}
			y.Cast(h, p)
		}
	}
	if seed >= firstUnsureSeed {
		y.Program = gambler{}
	}
	var pending []*ledgerpb.Command
	lazy := r.Float64() * 0.6
	put := func(c *ledgerpb.Command) {
		if pending = append(pending, c); r.Float64() >= lazy {
			y.Do(pending...)
			pending = nil
		}
	}
	do := func(m proto.Message) { put(Command(m)) }
	advance := func(id ledger.JobID, fault bool) bool {
		attempts := y.Job(id).GetAttempts()
		for _, i := range r.Perm(len(attempts)) {
			switch h := (ledger.Held{Attempt: attempts[i], Job: y.Job(id)}); {
			case closing && h.State == ledger.Granted && !game.Trusted(h.Attempt) && r.IntN(3) == 0:
				do(y.Leave(h, 1+r.IntN(14)))
			case closing && game.Finishable(h.Job) == h.Attempt && game.Opener(h.Job, h.Attempt) != nil:
				y.do(&ledgerpb.Open{Batch: id.Batch})
			case h.State == ledger.Granted && fault:
				do([]proto.Message{TimeOut(h.Id), &ledgerpb.Miss{Attempt: h.Id}, &ledgerpb.Miss{Attempt: h.Id}, BlameProgram(h.Id)}[r.IntN(4)])
			case h.State == ledger.Granted:
				put(y.Run(h))
			case h.Ask() != nil && fault:
				do([]proto.Message{&ledgerpb.Silence{Attempt: h.Id, Serial: h.Serial}, &ledgerpb.Bypass{Attempt: h.Id, Serial: h.Serial}, &ledgerpb.Silence{Attempt: h.Id, Serial: h.Serial, Unjudged: true}, &ledgerpb.Answered{Attempt: h.Id, Serial: h.Serial, Finding: &pb.Finding{Excuse: "x"}}}[r.IntN(4)])
			case h.Ask() != nil:
				put(y.Answer(h))
			default:
				continue
			}
			return true
		}
		return false
	}
	if seed&firstDroppingSeed != 0 {
		for y.jobs < 2 {
			y.jobs++
			stage := Stage(fmt.Sprint("won", y.jobs), nil, AsExecutable(Spec(Lasting, uint16(y.jobs), 400), 400, 400))
			stage.Batch.Temporary = []*pb.Program{{Name: "exec", Digest: blobNamed("exec").Sha256, Bundle: &pb.Bundle{}, Temporary: true}}
			input := blobNamed(fmt.Sprint("forcing", y.jobs)) // which goes with the batch
			input.Inline, stage.Jobs[0].Spec.Input = stage.Jobs[0].Spec.Input.Inline, input
			y.do(stage.Batch.Temporary[0])
			y.do(stage)
			for _, w := range ws[:2] {
				y.Cast(y.Horizon(), colluder)
				y.again(y.jobs, w)
			}
		}
		y.dropAll(1)
		y.audit(2)
	}
	keys := 0
	for range 100 + r.IntN(400) {
		if seed&firstUpgradingSeed != 0 && r.IntN(100) == 0 {
			ws = y.upgrade(ws...)
			restarted = maps.Clone(y.Store)
		}
		w := ws[r.IntN(len(ws))]
		if seed&firstTestingSeed != 0 && r.IntN(30) == 0 {
			if r.IntN(2) == 0 {
				y.measure(w, pb.Action_ACTION_TRUST)
			} else {
				y.failOnce(w)
			}
		}
		if seed&firstLateSeed != 0 && len(w.ClosedRuns) > 0 {
			closed := w.ClosedRuns[r.IntN(len(w.ClosedRuns))]
			do(LateRoot(w.Id, closed.Attempt, y.job(closed.Batch).Spec, []Player{truthful, fav, {Kind: Lie, Step: 100}}[r.IntN(3)]))
		}
		open := y.OpenJobs()
		n := r.IntN(100)
		if y.jobs < 7 && (len(open) == 0 || n < 2) {
			y.jobs++
			spec := Spec([]Nature{Lasting, Forgetful}[r.IntN(2)], uint16(y.jobs), 400)
			switch r.IntN(5) {
			case 0:
				spec = AsExecutable(spec, 1000, 400)
			case 3:
				spec.Files = []*pb.Mount{{Pack: blobNamed("forcing")}}
			case 1, 2:
				spec.Bundle = &pb.Bundle{Platforms: []string{Platform}}
			}
			do(Stage(fmt.Sprint([]string{"", "ice:", "sea:"}[r.IntN(3)], "b", y.jobs), []*pb.BatchOptions{nil, {}, {}, {TrustedShare: 0.3}}[r.IntN(4)], spec))
			y.Do(y.Grant(ledger.JobID{Batch: y.jobs}, 0))
			continue
		}
		batch := 1 + r.Uint32N(y.jobs)
		if n < 4+ops*3 || len(open) == 0 {
			switch r.IntN(23) {
			case 20:
				do(&ledgerpb.SetLost{Digest: blobNamed("forcing").Sha256, Lost: r.IntN(3) == 0})
			case 21:
				if r.IntN(3) == 0 {
					do(&ledgerpb.RevokeTokens{Owner: w.Owner})
				} else { // a volunteer's, as a restore brings it back
					y.do(&pb.Token{SecretDigest: fmt.Append(nil, n), Role: pb.Role_ROLE_JOIN, Holder: []string{w.Owner, "nobody"}[n%2], Invitation: "gone", Revoked: true})
				}
			case 22:
				keys++
				y.enrol(w.Owner, w.Name, string(w.Key), y.token(pb.Role_ROLE_JOIN, w.Owner, fmt.Sprint(keys), 0))
			case 0, 1, 2, 3:
				y.audit(batch)
			case 4:
				do(&ledgerpb.Stop{Batch: batch, Recalls: r.IntN(2) == 0})
			case 5:
				y.pass(25 * time.Hour)
				for range 3 {
					do(&ledgerpb.Drop{Batch: batch})
				}
			case 6:
				y.measure(w, pb.Action_ACTION_QUARANTINE)
			case 7, 8, 9:
				y.measure(w, pb.Action_ACTION_REINSTATE)
			case 10, 11:
				y.measure(w, pb.Action_ACTION_TRUST)
			case 12:
				y.measure(w, pb.Action_ACTION_UNTRUST)
			case 13:
				do(&ledgerpb.SetOwner{Name: w.Owner, Suspended: new(r.IntN(3) == 0)})
			case 14:
				keys++
				y.enrol(w.Owner, w.Name, fmt.Sprint("k", keys), w.Token)
			case 15:
				do(&ledgerpb.Tick{ClockMs: y.ClockMs() + 3600_000})
			case 16:
				do(&ledgerpb.RecallMore{})
				do(&ledgerpb.CloseAccounts{UntilMs: y.NowMs})
			case 17:
				for _, h := range slices.Clone(w.Held) {
					do(&ledgerpb.FreeTrace{Attempt: h.Id})
				}
			case 18:
				do(&ledgerpb.SetOwner{Name: w.Owner, Party: new([]string{"north", "east", "new", w.Owner}[r.IntN(4)])})
			case 19:
				if job := y.Job(ledger.JobID{Batch: batch}); job != nil {
					do(&ledgerpb.GiveUp{Batch: batch, After: uint32(len(job.Attempts))})
				}
				do(&ledgerpb.GiveUp{Batch: w.Id % (batch + 2), TakeBack: true})
			}
			continue
		}
		id := open[r.IntN(len(open))]
		if n < 45 {
			need := y.Needs(y.Job(id))
			if w.Trusted && need.Replay || !w.Trusted && (need.Runs > 0 || n < 25) {
				grant(id, w, true)
			}
		} else {
			advance(id, r.IntN(8) == 0)
		}
	}
	// Mend: a fresh pool and fresh owners; nobody else needs to come back.
	lazy = 0
	do(&ledgerpb.SetLost{Digest: blobNamed("forcing").Sha256})
	for _, w := range ws {
		y.measure(w, pb.Action_ACTION_DRAIN)
	}
	fresh := []*ledger.Worker{func() *ledger.Worker {
		y.Seat(game.Referee, "p3", truthful)
		return y.enrol(game.Referee, "p3", "p3", y.token(pb.Role_ROLE_JOIN, game.Referee, "anew", 0))
	}(), y.join("f1", "f1", truthful), y.join("f2", "f2", truthful), y.join("f3", "f3", truthful)}
	for round := range 150 {
		y.do(&ledgerpb.Tick{ClockMs: y.ClockMs() + 3600_000})
		y.do(&ledgerpb.RecallMore{})
		if len(y.OpenJobs()) == 0 && !y.MayRecallMore(y.Store) {
			break
		}
		for _, id := range y.OpenJobs() {
			for advance(id, false) {
			}
			job := y.Job(id)
			if job == nil {
				continue
			}
			need := y.Needs(job)
			lapsed := false
			for i, d := range job.Draws {
				if game.Owed(d) {
					lapsed = true
					y.do(&ledgerpb.Close{Reason: ledgerpb.Close_REASON_NOT_STARTED, Batch: id.Batch, Draw: uint32(i)})
				}
			}
			switch {
			case lapsed:
			case need.Replay:
				grant(id, fresh[0], false)
			case need.Runs > 0:
				grant(id, fresh[1+round%3], false)
			}
		}
	}
	for _, id := range y.OpenJobs() {
		if job := y.Job(id); game.Older(job) {
			t.Errorf("an older job never closes, and needs %+v: %s", y.Needs(job), Describe(job))
		}
	}
	for b := range y.jobs {
		report.Gather(maps.Clone(y.Store), ledger.ReadBatchByID(y.Store, b+1))
	}
}
