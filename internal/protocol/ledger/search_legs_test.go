package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The other search plays one leg move by move. This one plays what happens between legs, and takes an attempt with its
// disputes as one move. It begins in leg 22, when every second start is kept. From leg 23 on only every fourth is.
const (
	relayLegs, stepsPerLeg, firstSearched = 23, 9, 22
	// Two colluders have run leg 19, rightly or not.
	gambledLeg = 19
)

func TestSearchEveryOrderOfEventsBetweenLegs(t *testing.T) {
	long.Test(t)
	events, searched := map[string]int{"quick": 1, "legs": 2, "four": 3}[*searchScope]
	if !searched {
		t.Skip("it is not in this scope")
	}
	for _, lied := range []bool{false, true} {
		for _, executable := range []bool{false, true} {
			t.Run(fmt.Sprintf("lied %v, executable %v", lied, executable), func(t *testing.T) {
				t.Parallel()
				c := newRelay(t, lied, executable)
				c.visit(events)
				t.Logf("%d positions", len(c.seen))
			})
		}
	}
}

// A relay is a position of one run in legs.
type relay struct {
	*Table
	t    *testing.T
	lied bool
	seen map[string]bool
	path *[]string
	// suspected says that the gambled leg has had a reason for a recall which nobody has taken back.
	suspected bool
}

// The workers, by id.
const (
	bonnie uint32 = iota + 1
	clyde
	replayer
	firstHonest
	lastHonest = firstHonest + 5
)

func newRelay(t *testing.T, lied, executable bool) *relay {
	c := &relay{t: t, lied: lied, seen: map[string]bool{}, path: new([]string)}
	c.Table = NewTable(func(err error) { c.fail("%v", err) })
	c.StartBytes = 1 << 20
	for id := bonnie; id <= lastHonest; id++ {
		owner, player := fmt.Sprint("owner", id), Player{}
		if id == replayer {
			owner = game.Referee
		} else if id <= clyde && lied {
			player = Player{Kind: Lie, Step: (gambledLeg-1)*stepsPerLeg + 4}
		}
		c.Seat(owner, "w", player)
	}
	spec := Spec(Lasting, 1, relayLegs*stepsPerLeg)
	if spec.Layout = searchSpec().Layout; executable {
		AsExecutable(spec, 1000, 0)
	}
	c.Do(Command(Stage("run", &pb.BatchOptions{LegSteps: stepsPerLeg}, spec)))
	for leg := 1; leg < firstSearched; leg++ {
		if leg == gambledLeg {
			c.give(theJob, bonnie, clyde)
		} else {
			c.give(theJob, firstHonest, firstHonest+1)
		}
	}
	if len(c.legs()) != firstSearched {
		c.fail("it has %d legs", len(c.legs()))
	}
	return c
}

func (c *relay) fail(format string, args ...any) {
	c.t.Helper()
	c.t.Fatalf("broken: %s\nafter: %s", fmt.Sprintf(format, args...), strings.Join(*c.path, "; "))
}

func (c *relay) legs() []*ledgerpb.Job {
	return ledger.ReadLegs(c.Store, ledger.ReadJob(c.Store, theJob))
}

// give has each worker run a job if it may, and everybody answer what comes of that. It reports whether any might.
func (c *relay) give(id ledger.JobID, workers ...uint32) bool {
	horizon := c.Horizon()
	for _, w := range workers {
		c.Do(c.Grant(id, w))
		c.settle()
	}
	return c.Horizon() > horizon
}

// settle has everybody run and answer all that they hold.
func (c *relay) settle() {
	for moved := true; moved; {
		moved = false
		for _, w := range c.Workers() {
			if i := slices.IndexFunc(w.Held, func(h ledger.Held) bool { return h.State == ledger.Granted || h.Ask() != nil }); i >= 0 {
				if moved = true; w.Held[i].Ask() != nil {
					c.Do(c.Answer(w.Held[i]))
				} else {
					c.Do(c.Run(w.Held[i]))
				}
			}
		}
	}
}

// advance gives a leg the run that it needs, by the first worker that may make it.
func (c *relay) advance(leg *ledgerpb.Job) {
	if c.Needs(leg).Replay && c.give(ledger.IDOf(leg), replayer) {
		return
	}
	for w := firstHonest; w <= lastHonest; w++ {
		if !c.GameOf(leg).Barred(c.Worker(w).Party()) && c.give(ledger.IDOf(leg), w) {
			return
		}
	}
	c.fail("promise 4: nobody may make the run that leg %d needs", leg.Spec.Leg.Number)
}

// events lists what may befall a run from outside.
func (c *relay) events() map[string]func(*relay) {
	events := map[string]func(*relay){
		"the job is cancelled": func(c *relay) { c.Do(Command(&ledgerpb.CancelJob{Batch: 1})) },
		"the batch is cancelled, with its audits": func(c *relay) {
			c.Do(Command(&ledgerpb.Stop{Batch: 1, Recalls: true}))
			c.suspected = c.suspected && c.Worker(bonnie).Faults > 0
		},
		"a colluder is caught elsewhere": func(c *relay) {
			c.Do(Command(Stage("other", &pb.BatchOptions{}, searchSpec())))
			if c.MayWork(c.Worker(bonnie)) {
				c.Cast(c.Horizon(), searchPlayers['A'])
				c.suspected = c.give(ledger.JobID{Batch: 2}, bonnie, firstHonest, firstHonest+1)
			}
			c.Do(Command(&ledgerpb.Stop{Batch: 2}))
		},
	}
	for _, leg := range c.legs()[gambledLeg-2:] {
		number := leg.Spec.Leg.Number
		if leg.Result != nil {
			events[fmt.Sprint("leg ", number, " is audited")] = func(c *relay) {
				c.Do(Command(&ledgerpb.Audit{Batch: 1, Jobs: []uint32{leg.Index}}))
				c.suspected = c.suspected || number == gambledLeg
			}
		}
		if !leg.StartFreed {
			events[fmt.Sprint("the start of leg ", number, " is lost")] = func(c *relay) {
				c.Do(Command(&ledgerpb.SetLost{Digest: game.RunSpec(leg).Leg.Start.Sha256, Lost: true}))
			}
		}
		if game.Recalled(leg) && c.Needs(leg).Runs > 0 {
			events[fmt.Sprint("a liar runs leg ", number, " again")] = func(c *relay) {
				liar := c.Seat(fmt.Sprint("liar", c.Horizon()), "w", Player{})
				c.Cast(c.Horizon(), Player{Kind: Lie, Step: int(leg.Spec.Leg.After) + 4, Seed: 7})
				if !c.give(ledger.IDOf(leg), liar) {
					c.Forget(c.Horizon())
				}
			}
		}
	}
	return events
}

func (c *relay) visit(eventsLeft int) {
	legs := c.legs()
	key := fmt.Sprint(eventsLeft, c.suspected, c.Worker(bonnie).Faults, ledger.ReadLost(c.Store))
	for _, leg := range legs {
		key += fmt.Sprint(leg.Recall, leg.Review, leg.Alarm, leg.StartFreed, game.Astray(leg), leg.Result.GetOutcome())
		for _, a := range leg.Attempts {
			key += fmt.Sprint(min(a.Worker, lastHonest+1), a.State, a.Verdict != 0, a.Refuted != nil)
		}
	}
	if c.seen[key] {
		return
	}
	c.seen[key] = true
	c.check(legs)
	try := func(name string, eventsLeft int, play func(*relay)) {
		next := *c
		next.Table, *c.path = c.Fork(), append(*c.path, name)
		play(&next)
		next.settle()
		next.visit(eventsLeft)
		*c.path = (*c.path)[:len(*c.path)-1]
	}
	atRest := true
	for _, leg := range legs {
		if c.Job(ledger.IDOf(leg)) != nil && c.Needs(leg) != (Need{}) {
			atRest = false
			try(fmt.Sprint("leg ", leg.Spec.Leg.Number, " is run"), eventsLeft, func(c *relay) { c.advance(leg) })
		}
	}
	if atRest {
		c.checkRest(legs)
	}
	for name, play := range c.events() {
		if eventsLeft > 0 {
			try(name, eventsLeft-1, play)
		}
	}
}

// check is what must hold in every position.
func (c *relay) check(legs []*ledgerpb.Job) {
	job, idle, kept := legs[len(legs)-1], 0, 0
	if err := CheckLegs(c.Store, job); err != nil {
		c.fail("%v", err)
	}
	for i, leg := range legs[1:] {
		stored, before := ledger.ReadBlob(c.Store, game.RunSpec(leg).Leg.Start.Sha256) != nil, legs[i]
		acceptedIsStored := ledger.ReadBlob(c.Store, leg.Spec.Leg.Start.Sha256) != nil
		switch {
		case !stored && (leg == job && !game.Astray(leg) || c.Needs(leg) != Need{}): // a false start is of no use
			c.fail("leg %d needs its start, which is not kept", i+2)
		case game.ReviewedFor(before, game.ForNextLeg) && leg.Recall != pb.Recall_RECALL_BLOCKED:
			c.fail("leg %d is computed again for nobody", i+1)
		case acceptedIsStored && leg.Recall == pb.Recall_RECALL_OPEN && c.lied && i+1 == gambledLeg:
			c.fail("the start of leg %d counts as stored again, although no run has given it", i+2)
		case stored && c.Job(ledger.IDOf(leg)) == nil && leg != job:
			idle++
		}
		if stored {
			kept++
		}
	}
	if most := map[int]int{firstSearched: 10, relayLegs: 5}[len(legs)]; idle > most || kept != len(slices.Collect(ledger.ReadBlobs(c.Store))) {
		c.fail("it keeps %d starts, of which %d are idle", kept, idle)
	}
	if b := ledger.ReadBatchByID(c.Store, 1); (b.Alarms == 1) != job.Alarm || (b.EndedMs != 0) != (job.Result != nil) || job.Alarm && job.Result == nil {
		c.fail("promise 4: the job is %s, and its batch says {%v}", Describe(job), b)
	}
	for id := replayer; id <= lastHonest; id++ {
		if w := c.Worker(id); !c.MayWork(w) || w.Faults > 0 || w.ConfirmsFrom > 0 || c.Owner(w.Owner).GetWrongResults() > 0 {
			c.fail("promise 3: honest worker %d is blamed", id)
		}
	}
}

// checkRest is what must hold once no leg needs a run.
func (c *relay) checkRest(legs []*ledgerpb.Job) {
	job := legs[len(legs)-1]
	if c.lied && c.suspected && !job.Alarm {
		c.fail("the lie was recalled, and the job has no alarm")
	}
	if pending := length(ledger.ReadPendingRecalls(c.Store, 1)); pending > 0 {
		c.fail("promise 4: %d recalls wait for nothing", pending)
	}
	if err := c.Auditor.Close(c.Ledger, c.Store); err != nil {
		c.fail("%v", err)
	}
	later := c.Fork()
	later.NowMs += trust.DayMs
	drop := Command(&ledgerpb.Drop{Batch: 1})
	later.Do(Command(&ledgerpb.Tick{ClockMs: trust.DayMs}))
	later.Do(drop, drop)
	if left := slices.Collect(ledger.ReadBlobs(later.Store)); len(left)+len(ledger.ReadLost(later.Store)) > 0 {
		c.fail("a drop leaves %d starts", len(left))
	}
}

func TestSearchedLegsWorkOffNoDoubtBeforeTheLast(t *testing.T) {
	c := newRelay(t, false, false)
	sibling := c.Seat(c.Worker(bonnie).Owner, "sibling", Player{})
	c.events()["a colluder is caught elsewhere"](c)
	for _, want := range []uint32{trust.ResultsPerGamble, trust.ResultsPerGamble - 1} {
		if c.give(theJob, firstHonest, sibling); c.PartyOf(c.Worker(sibling).Owner).Doubt != want {
			c.fail("its doubt is %d, not %d", c.PartyOf(c.Worker(sibling).Owner).Doubt, want)
		}
	}
}
