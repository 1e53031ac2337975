package ledger_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var (
	truthful = Player{Kind: Honest}
	liar     = Player{Kind: Lie, Step: 5}
)

// A yard is a table with keys and tokens, and a job for every occasion.
type yard struct {
	*Table
	t    *testing.T
	jobs uint32

	capacity *pb.Capacity // of each worker, in its heartbeats
}

func newYard(t *testing.T) *yard {
	y := &yard{Table: NewTable(func(err error) { t.Helper(); t.Fatal(err) }), t: t}
	// Whatever a test does must survive a restart. A small ledger is checked after every entry.
	y.Applied = func(e ledger.Entry, _ ledger.Changes) {
		if len(y.Store) > 100 {
			return
		}
		if err := y.CheckShortcuts(y.Store); err != nil {
			t.Fatalf("after %v: %v", e.Proposal, err)
		}
		if got, want := inMemory(ledger.Load(y.Store)), inMemory(y.Ledger); got != want {
			t.Fatalf("after %v a restart gives\n%s\nin place of\n%s", e.Proposal, got, want)
		}
	}
	t.Cleanup(func() {
		for i, w := range ledger.Load(y.Store).Workers() {
			if live := y.Workers()[i]; !proto.Equal(w.Worker, live.Worker) || w.SuspicionMilli != live.SuspicionMilli {
				t.Errorf("%s is {%v} in memory and {%v} in the store", w.Name, live.Worker, w.Worker)
			}
		}
	})
	return y
}

func (y *yard) do(command proto.Message) { y.t.Helper(); y.Do(Command(command)) }

func (y *yard) token(role pb.Role, holder, secret string, expiresMs int64) string {
	digest := sha256.Sum256([]byte(secret))
	y.do(&pb.Token{SecretDigest: digest[:], Role: role, Holder: holder, ExpiresMs: expiresMs})
	return y.Token(digest[:]).Id
}

func (y *yard) joinToken(owner string) string { return y.token(pb.Role_ROLE_JOIN, owner, owner, 0) }

// join seats a player, whose key is its name, under its owner's usual token.
func (y *yard) join(owner, name string, p Player) *ledger.Worker {
	token := y.joinToken(owner)
	y.Seat(owner, name, p)
	return y.enrol(owner, name, name, token)
}

func (y *yard) enrol(owner, name, key, token string) *ledger.Worker {
	y.do(&ledgerpb.Enrol{Owner: owner, Name: name, Key: []byte(key), Token: token})
	return y.WorkerNamed(owner, name)
}

func (y *yard) measure(w *ledger.Worker, m pb.Action) {
	y.do(&ledgerpb.TakeAction{Worker: w.Id, Action: m, Faults: w.Faults, Key: w.Key})
}

// start gives a new job to each of the workers.
func (y *yard) start(workers ...*ledger.Worker) *ledgerpb.Job {
	y.jobs++
	y.do(Stage(fmt.Sprint("batch", y.jobs), nil, Spec(Lasting, uint16(y.jobs), 20)))
	id := ledger.JobID{Batch: y.jobs}
	y.Do(y.Grant(id, 0))
	for _, w := range workers {
		y.Do(y.Grant(id, w.Id))
	}
	return y.Job(id)
}

// commit has every running attempt of a job finish.
func (y *yard) commit(job *ledgerpb.Job) *ledgerpb.Job {
	for _, a := range job.Attempts {
		if a.State == ledger.Granted {
			y.Do(y.Run(ledger.Held{Attempt: a, Job: job}))
		}
	}
	return job
}

// finish gives a job to more workers, and has everyone do all that is asked.
func (y *yard) finish(job *ledgerpb.Job, more ...*ledger.Worker) *ledgerpb.Job {
	for _, w := range more {
		y.Do(y.Grant(ledger.IDOf(job), w.Id))
	}
	y.commit(job)
	for asked := true; asked; {
		asked = false
		for _, a := range job.Attempts {
			if game.Awaited(a) {
				asked = true
				y.Do(y.Answer(ledger.Held{Attempt: a, Job: job}))
			}
		}
	}
	return job
}

// convict returns a new worker of the owner that has been caught lying.
func (y *yard) convict(owner, name string) *ledger.Worker {
	w := y.join(owner, name, liar)
	y.finish(y.start(w, y.join("witness", owner+name, truthful)))
	y.want(w, "convicted")
	return w
}

func (y *yard) want(w *ledger.Worker, standing string) {
	y.t.Helper()
	if got := w.Standing().Reason; got != standing {
		y.t.Fatalf("%s is %q, want %q", w.Name, got, standing)
	}
}

func TestEnrollingAgainDoesNotWashAConviction(t *testing.T) {
	y := newYard(t)
	w := y.convict("rogue", "first")
	y.want(y.enrol("rogue", "first", "wiped disk", w.Token), "convicted")
	y.want(y.enrol("rogue", "second", "first", w.Token), "quarantined")
	y.want(y.enrol("rogue", "third", "wiped disk", w.Token), "quarantined")
	y.want(y.enrol("front", "fourth", "first", y.joinToken("front")), "quarantined")
	y.want(y.enrol("front", "fifth", "unrelated", y.joinToken("front")), "")
	y.want(y.enrol("front", "fifth", "first", y.joinToken("front")), "quarantined")
	if job := y.start(w, y.WorkerNamed("rogue", "second")); len(job.Attempts) != 0 {
		t.Errorf("they were granted %v", job.Attempts)
	}
}

func TestANewNameGetsNoWorkForAnOwnerWhoseWorkersAreAllConvicted(t *testing.T) {
	y := newYard(t)
	y.convict("rogue", "first")
	w := y.join("rogue", "second", truthful)
	if y.want(w, "no-weight"); y.MayStart(w.Party()) {
		t.Fatal("it may start a job")
	}
	y.do(&ledgerpb.SetOwner{Name: "rogue", Slots: new(uint32(1))})
	y.want(w, "")
}

func TestOneBadWorkerDoesNotCondemnALargeOwner(t *testing.T) {
	y := newYard(t)
	early := y.join("cloud", "early", truthful)
	y.convict("cloud", "bad")
	y.want(early, "")
	y.want(y.join("cloud", "late", truthful), "")
}

func TestANewKeyCannotSpeakForTheOldKeysAttempts(t *testing.T) {
	for answers := range 3 {
		y := newYard(t)
		victim := y.join("north", "victim", truthful)
		job, running := y.commit(y.start(victim, y.join("rogue", "liar", liar))), y.start(victim)
		honest := ledger.Held{Attempt: job.Attempts[0], Job: job}
		for _, a := range job.Attempts[:answers] {
			y.Do(y.Answer(ledger.Held{Attempt: a, Job: job}))
		}

		y.enrol("north", "victim", "thief", victim.Token)
		framing := &pb.Finding{Ruling: &pb.Ruling{Kind: pb.VerdictKind_VERDICT_KIND_BAD_PROOF, Evidence: &pb.Evidence{}}}
		y.do(&ledgerpb.Answered{Attempt: honest.Id, Serial: honest.Serial, Finding: framing})
		y.do(&ledgerpb.Commit{Attempt: running.Attempts[0].Id, Root: []byte("false")})
		if victim.Faults > 0 || running.Attempts[0].Root != nil {
			t.Fatalf("after %d answers, the thief spoke for %v and %v", answers, honest.Attempt, running.Attempts[0])
		}

		// The honest root still stands in the way of the liar and an accomplice.
		if y.finish(job, y.join("accomplice", "a", liar)); job.Result != nil {
			t.Fatalf("after %d answers, the honest root was outvoted: %v", answers, job)
		}
		if y.finish(job, y.join(game.Referee, "pool", truthful)); !bytes.Equal(job.Result.GetRoot(), honest.Root) {
			t.Fatalf("after %d answers, the honest root lost: %v", answers, job)
		}
	}
}

func TestAStolenTokenReachesOnlyTheWorkersThatEnrolledWithIt(t *testing.T) {
	y := newYard(t)
	w := y.join("north", "n", truthful)
	own, other := w.Token, y.token(pb.Role_ROLE_JOIN, "north", "another", y.NowMs+1000)
	theft := &ledgerpb.Enrol{Owner: "north", Name: "n", Key: []byte("thief"), Token: other}
	if y.do(theft); string(w.Key) != "n" || !errors.Is(y.MayEnrol(theft, y.NowMs), roster.ErrNameTaken) {
		t.Fatalf("the worker is now %v", w.Worker)
	}
	if y.enrol("south", "n", "thief", y.joinToken("south")) == w {
		t.Fatal("another owner's token reached it")
	}

	// The worker itself may move to another token, and a lost disk is no dead end.
	if y.enrol("north", "n", "n", other); w.Token != other {
		t.Fatal("it could not change tokens")
	}
	y.NowMs += 1000
	if y.enrol("north", "n", "new disk", own); string(w.Key) != "new disk" {
		t.Fatal("an expired token held on to its name")
	}
}

func TestTrustDoesNotPassToANewKey(t *testing.T) {
	y := newYard(t)
	w := y.join("lab", "ours", truthful)
	trust := &ledgerpb.TakeAction{Worker: w.Id, Action: pb.Action_ACTION_TRUST, Key: w.Key}
	if y.do(trust); !w.Trusted {
		t.Fatal("it is not trusted")
	}
	y.enrol("lab", "ours", "thief", w.Token)
	if y.do(trust); w.Trusted {
		t.Fatal("the thief is trusted")
	}
}

func TestRevokingAJoinTokenCutsOffItsWorkersUntilTheyEnrolWithAnother(t *testing.T) {
	y := newYard(t)
	w, partner := y.join("north", "n", truthful), y.join("south", "s", truthful)
	agreed, running := y.commit(y.start(w, partner)), y.start(w)
	y.do(&ledgerpb.RevokeTokens{Owner: "north"})
	y.want(w, "revoked")
	y.want(partner, "")
	if y.finish(agreed); agreed.Result != nil || running.Attempts[0].State == ledger.Granted {
		t.Fatalf("it still counts in %v, or runs %v", agreed, running)
	}
	if y.enrol("north", "late", "late", w.Token) != nil {
		t.Fatal("the token still enrols")
	}

	y.want(y.enrol("north", "n", "n", y.token(pb.Role_ROLE_JOIN, "north", "fresh", 0)), "")
	if y.finish(agreed); agreed.Result == nil {
		t.Fatal("its word does not count again")
	}
}

func TestOneOperatorTokenThatNeverExpiresAlwaysRemains(t *testing.T) {
	y := newYard(t)
	revoked := func(id string) bool { y.do(&ledgerpb.RevokeTokens{Id: id}); return y.TokenByID(id).Revoked }
	first := y.token(pb.Role_ROLE_OPERATOR, "a", "first", 0)
	brief := y.token(pb.Role_ROLE_OPERATOR, "b", "brief", y.NowMs+1000)
	y.token(pb.Role_ROLE_SUBMITTER, "c", "submitter", 0)
	if revoked(first) || !revoked(brief) {
		t.Fatal("want the lasting token kept, and the brief one revoked")
	}
	if second := y.token(pb.Role_ROLE_OPERATOR, "d", "second", 0); !revoked(first) || revoked(second) {
		t.Fatal("want the first token revoked, and its successor kept")
	}
	if y.token(pb.Role_ROLE_OPERATOR, "a", "first", 0); !y.TokenByID(first).Revoked {
		t.Fatal("adding a token again brought it back")
	}
}

func TestAnOwnerEnrolsNoMoreThanItsLimit(t *testing.T) {
	y := newYard(t)
	w := y.join("north", "one", truthful)
	y.do(&ledgerpb.SetOwner{Name: "north", MaxWorkers: new(uint32(2))})
	if y.enrol("north", "two", "two", w.Token) == nil || y.enrol("north", "three", "three", w.Token) != nil {
		t.Fatal("want two workers")
	}
	if y.enrol("north", "one", "new disk", w.Token); string(w.Key) != "new disk" {
		t.Fatal("a known worker could not enrol again")
	}
}
