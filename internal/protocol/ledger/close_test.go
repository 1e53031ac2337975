package ledger_test

import (
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A loss is a job whose first attempt has committed, and whose checker is running.
type loss struct {
	*yard
	job            *ledgerpb.Job
	checker        ledger.Held
	first, trusted *ledger.Worker
}

// The colluders' lie is in a later section than this.
const earlySections = 4

func newLoss(t *testing.T, first Player, options *pb.BatchOptions) *loss {
	l := &loss{yard: newYard(t)}
	l.Keyed = true
	l.first, l.trusted = l.seat("south", first), l.seat("lab", truthful)
	l.measure(l.trusted, pb.Action_ACTION_TRUST)
	l.job = l.finish(l.open(options, Spec(Lasting, 1, 400)), l.first)
	l.checker = l.give(l.job, l.seat("north", truthful))
	return l
}

func (l *loss) seat(owner string, p Player) *ledger.Worker { return l.Worker(l.Seat(owner, "w", p)) }

// grantFinish closes the checker, and has its state opened for the trusted worker.
func (l *loss) grantFinish() ledger.Held {
	l.do(l.Leave(l.checker, earlySections))
	l.do(&ledgerpb.Open{Batch: 1})
	l.answerAll(l.job)
	l.do(&ledgerpb.Grant{Batch: 1, After: 2, Worker: l.trusted.Id, Finishes: l.checker.Id})
	return l.trusted.Held[0]
}

func TestOnlyAnAttemptsOwnPrefixIsLogged(t *testing.T) {
	for name, sign := range map[string]func(*loss, *pb.Prefix){
		"":                func(*loss, *pb.Prefix) {},
		"another key":     func(l *loss, p *pb.Prefix) { trace.SignPrefix(KeyOf(l.first.Id), l.checker.Task(), p) },
		"another attempt": func(l *loss, p *pb.Prefix) { trace.SignPrefix(KeyOf(l.checker.Worker), l.first.Held[0].Task(), p) },
		"other sections":  func(_ *loss, p *pb.Prefix) { p.Outline = trace.Prefix(p.Outline).Cut(1) },
		"a second close":  func(l *loss, _ *pb.Prefix) { l.do(TimeOut(l.checker.Id)) },
	} {
		l := newLoss(t, truthful, &pb.BatchOptions{})
		c := l.Leave(l.checker, earlySections)
		sign(l, c.Prefix)
		if l.do(c); !game.Is(l.checker.Attempt, game.Closed) || game.Partial(l.checker.Attempt) != (name == "") {
			t.Error(name, Describe(l.job))
		}
	}
}

func TestAFinishThatDiffersCallsForAReplayWhoeverElseIsHeard(t *testing.T) {
	l := newLoss(t, colluder, &pb.BatchOptions{})
	finish := l.grantFinish()
	if need := l.Needs(l.job); need != (Need{}) {
		t.Errorf("beside its finish it needs %+v", need)
	}
	l.Do(l.Run(finish))
	if need := l.Needs(l.job); need != (Need{Replay: true}) || l.checker.Root != nil {
		t.Fatalf("%s needs %+v", Describe(l.job), need)
	}
	if l.finish(l.finish(l.job, l.trusted), l.seat("west", truthful)); !game.Agreed(l.job) || l.first.Faults != 1 {
		t.Error(Describe(l.job))
	}
}

func TestAFinishIsNoReplayForATrustedShareOrAnAudit(t *testing.T) {
	for _, share := range []float64{0, 1} {
		l := newLoss(t, truthful, &pb.BatchOptions{TrustedShare: share})
		l.Do(l.Run(l.grantFinish()))
		if l.answerAll(l.job); game.Agreed(l.job) != (share == 0) || slices.Contains(l.job.Result.GetOwners(), game.Referee) {
			t.Error(Describe(l.job))
		}
		if l.audit(1); !l.Needs(l.Job(theJob)).Replay {
			t.Error(Describe(l.job))
		}
	}
}

func TestAResultIsRecalledWithItsFinisher(t *testing.T) {
	l := newLoss(t, truthful, &pb.BatchOptions{})
	l.Do(l.Run(l.grantFinish()))
	l.answerAll(l.job)
	l.Cast(l.Horizon(), liar)
	l.finish(l.start(l.trusted, l.seat("west", truthful)))
	if job := l.Job(theJob); l.trusted.Faults != 1 || job == nil || !game.Recalled(job) || !l.Needs(job).Replay {
		t.Error(Describe(ledger.ReadJob(l.Store, theJob)))
	}
}

func TestAnOpenedStateIsKeptOnlyForItsFinish(t *testing.T) {
	state := &pb.Content{Sha256: make([]byte, 32), Size: 1 << 20}
	grant := func(l *loss) { l.do(&ledgerpb.Grant{Batch: 1, After: 2, Worker: l.trusted.Id, Finishes: l.checker.Id}) }
	for name, end := range map[string]func(*loss){
		"a cancel":      func(l *loss) { l.do(&ledgerpb.CancelJob{Batch: 1}) },
		"a replay":      func(l *loss) { l.finish(l.job, l.trusted) },
		"a lost finish": func(l *loss) { grant(l); l.do(TimeOut(l.Horizon() - 1)) },
		"a finish": func(l *loss) {
			grant(l)
			l.do(&ledgerpb.Commit{Attempt: l.Horizon() - 1, Root: l.job.Attempts[0].Root})
		},
	} {
		l := newLoss(t, truthful, &pb.BatchOptions{})
		l.do(l.Leave(l.checker, earlySections))
		l.do(&ledgerpb.Open{Batch: 1})
		l.do(&ledgerpb.Answered{Attempt: l.job.Attempts[0].Id, Serial: 1, Finding: &pb.Finding{Opened: &pb.Opened{Snapshot: state}}})
		kept := ledger.ReadBlob(l.Store, state.Sha256) != nil
		if end(l); !kept || ledger.ReadBlob(l.Store, state.Sha256) != nil {
			t.Errorf("it was kept: %v; after %s it is {%v}", kept, name, ledger.ReadBlob(l.Store, state.Sha256))
		}
	}
}

func TestATrustedRunOfACancelledJobNeedOnlyBearOutWhatWasSigned(t *testing.T) {
	spec := Spec(Lasting, 1, 400)
	layout, _ := trace.LayoutOf(spec)
	last := len(layout.Sections()) - 1
	for name, c := range map[string]struct {
		first            Player
		signed, replayed int
		enough           bool
	}{
		"as far":         {truthful, earlySections, earlySections, true},
		"further":        {truthful, earlySections, last, true},
		"not as far":     {truthful, earlySections, earlySections - 1, false},
		"a false prefix": {colluder, last, last, false},
		"a whole root":   {truthful, 0, last, false},
	} {
		l := &loss{yard: newYard(t)}
		l.Keyed = true
		job := l.open(&pb.BatchOptions{}, spec)
		if first := l.give(job, l.seat("south", c.first)); c.signed == 0 {
			l.Do(l.Run(first))
		} else {
			l.do(l.Leave(first, c.signed))
		}
		l.do(TimeOut(l.give(job, l.seat("north", truthful)).Id))
		l.do(&ledgerpb.CancelJob{Batch: 1})
		replay := l.give(job, l.seat(game.Referee, truthful))
		closing := l.Leave(replay, c.replayed)
		closing.Reason = ledgerpb.Close_REASON_LATE
		stopped := game.HasCheckedEnough(job, replay.Attempt, closing.Prefix.Outline)
		if l.do(closing); stopped != c.enough || (l.Job(theJob) == nil) != c.enough || l.Needs(job).Replay == c.enough || job.Obstacle == game.GivenUp {
			t.Error(name, stopped, Describe(job))
		}
	}
}

func TestAVolunteerIsNeverInterchangeable(t *testing.T) {
	y := newYard(t)
	y.do(&ledgerpb.SetInvited{Party: "public", Slots: 4})
	y.do(&ledgerpb.SetOwner{Name: "cloud", Party: new("cloud"), Interchangeable: new(true)})
	was := y.Owner("cloud").Interchangeable
	y.do(&ledgerpb.SetOwner{Name: "cloud", Party: new("public")})
	y.do(&ledgerpb.SetOwner{Name: "anon", Party: new("public"), Interchangeable: new(true)})
	if !was || y.Owner("cloud").Interchangeable || y.Owner("anon").Interchangeable {
		t.Error(y.Owner("cloud"), y.Owner("anon"))
	}
}

func TestAGambleThatIsLostAsAnHeirRecallsWhatItsMachineHasWon(t *testing.T) {
	l := &loss{yard: newYard(t)}
	l.Keyed = true
	heir, pawn := l.seat("cloud", colluder), l.Worker(l.Seat("cloud", "pawn", colluder))
	l.do(&ledgerpb.SetOwner{Name: "cloud", Interchangeable: new(true)})
	l.finish(l.open(nil, AsExecutable(Spec(Lasting, 1, 3000), 10_000, 3000)), heir, l.seat("clyde", colluder))
	l.NowMs += 1000
	job := l.open(&pb.BatchOptions{}, Spec(Lasting, 2, 400))
	layout, _ := trace.LayoutOf(job.Spec)
	l.do(l.Leave(l.give(job, pawn), len(layout.Sections())-1))
	l.finish(l.finish(job, heir), l.seat("north", truthful))
	if won := ledger.ReadJob(l.Store, theJob); !game.WrongByInheritance(job, job.Attempts[1]) || !game.Recalled(won) {
		t.Errorf("%s, after %s", Describe(won), Describe(job))
	}
}

// The trusted worker shares the first one's fault, so only the check can save the job.
func TestAHurriedReplayDoesNotTakeThePlaceOfACheckThatIsOnTime(t *testing.T) {
	faulty := Player{Kind: Lie, Step: 200}
	l := newLoss(t, faulty, &pb.BatchOptions{})
	alike := l.seat("depot", faulty)
	l.measure(alike, pb.Action_ACTION_TRUST)
	l.do(&ledgerpb.Grant{Batch: 1, After: 2, Worker: alike.Id, Hurried: true})
	l.Do(l.Run(alike.Held[0]))
	if l.answerAll(l.job); l.job.Result != nil || !game.UnderWay(l.checker.Attempt) {
		t.Fatal(Describe(l.job))
	}
	l.Do(l.Run(l.checker))
	if l.answerAll(l.job); game.Agreed(l.job) || !game.Refuted(l.job.Attempts[0]) {
		t.Error(Describe(l.job))
	}
}
