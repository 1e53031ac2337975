package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A mill has one long batch, whose jobs one owner's workers share with north's.
type mill struct {
	*yard
	north, south *ledger.Worker
	next         uint32
}

func newMill(t *testing.T, jobs int) *mill {
	m := &mill{yard: newYard(t)}
	m.north, m.south = m.join("north", "n", truthful), m.join("south", "s", truthful)
	stage := Stage("night", nil)
	for i := range jobs {
		stage.Jobs = append(stage.Jobs, &ledgerpb.StagedJob{Name: fmt.Sprint(i), Spec: Spec(Lasting, uint16(i), 400)})
	}
	stage.Batch.Jobs = uint32(jobs)
	m.do(stage)
	return m
}

// work has w and north run so many jobs, one after another.
func (m *mill) work(w *ledger.Worker, jobs int) (last *ledgerpb.Job) {
	for range jobs {
		id := ledger.JobID{Batch: 1, Index: m.next}
		m.next++
		m.Do(m.Grant(id, w.Id))
		last = m.finish(m.commit(m.Job(id)), m.north)
	}
	return last
}

// expose has a new worker of the owner caught in a lie that acceptance would have missed.
func (m *mill) expose(owner, kind string) {
	m.work(m.join(owner, fmt.Sprint("liar", m.next), Player{Kind: kind, Step: 200}), 1)
}

func (m *mill) wantRecalls(want uint32, why string) {
	m.t.Helper()
	if got := m.Batch(1).Recalls; got != want {
		m.t.Fatalf("%s, there have been %d recalls and not %d", why, got, want)
	}
}

func TestEachExposureRecallsOnlySoManyResultsAndEachResultOnce(t *testing.T) {
	m := newMill(t, 310)
	m.work(m.join("cloud", "good", truthful), 300)
	for _, want := range []uint32{256, 300, 300} {
		m.expose("cloud", Mute)
		m.wantRecalls(want, "after another exposure")
	}
}

func TestResultsOfMoreThanADayAgoAreNotRecalled(t *testing.T) {
	m := newMill(t, 10)
	w := m.join("cloud", "good", truthful)
	m.work(w, 3)
	m.NowMs += (24 * time.Hour).Milliseconds()
	m.work(w, 2)
	m.expose("cloud", Lie)
	m.wantRecalls(2, "a day later")
}

func TestBadHardwareExplainsOneExposureInAThousandResults(t *testing.T) {
	m := newMill(t, 2100)
	good := m.join("cloud", "good", truthful)
	m.work(good, 1000)
	m.expose("cloud", Flip)
	m.work(good, 1)
	m.wantRecalls(0, "with an excuse")

	m.expose("cloud", Flip)
	m.wantRecalls(256, "with none left")
	m.work(good, 1010)
	m.wantRecalls(256+999, "once the owner has worked off its doubt")
}

func TestAConvictedMachineCostsItsOwnerOneExcuseHoweverManyRunsItSpoilt(t *testing.T) {
	m := newMill(t, 1010)
	m.work(m.join("cloud", "good", truthful), 1000)
	broken := m.join("cloud", "broken", Player{Kind: Flip, Step: 200})
	var spoilt []*ledgerpb.Job
	for ; len(spoilt) < 3; m.next++ {
		id := ledger.JobID{Batch: 1, Index: m.next}
		m.Do(m.Grant(id, broken.Id))
		spoilt = append(spoilt, m.commit(m.Job(id)))
	}
	for _, job := range spoilt {
		m.finish(job, m.north)
	}
	if m.wantRecalls(0, "for one broken machine"); broken.Faults != 3 {
		t.Errorf("it is %v", broken.Worker)
	}
}

func TestTheOperatorCanEndAnOwnersDoubt(t *testing.T) {
	m := newMill(t, 10)
	good := m.join("cloud", "good", truthful)
	m.expose("cloud", Lie)
	m.work(good, 2)
	m.do(&ledgerpb.SetOwner{Name: "cloud", Suspended: new(false)})
	m.work(good, 2)
	m.wantRecalls(2, "after the owner was resumed")
}

func TestAnOwnerInDoubtRechecksOnlyIfAllOthersAreInDoubtToo(t *testing.T) {
	m := newMill(t, 10)
	m.expose("cloud", Lie)
	m.expose("east", Lie)
	east := m.join("east", "good", truthful)
	job := m.work(m.join("cloud", "good", truthful), 1)
	if m.finish(job, east); !ledger.Recalled(job) || len(job.Attempts) != 2 {
		t.Fatalf("while south is beyond doubt: %s", Describe(job))
	}
	m.expose("south", Lie)
	if m.finish(job, east); ledger.Recalled(job) {
		t.Fatalf("with nobody beyond doubt: %s", Describe(job))
	}
}

func TestAHostileOwnerCannotUseUpARecall(t *testing.T) {
	m := newMill(t, 10)
	m.expose("cloud", Lie)
	job := m.work(m.join("cloud", "good", truthful), 1)
	for i := 0; m.Needs(job).Runs > 0; i++ {
		m.Do(m.Grant(ledger.IDOf(job), m.join(fmt.Sprint("rogue", i), "r", truthful).Id))
		m.do(&ledgerpb.Fail{Attempt: m.Horizon() - 1})
	}
	if !m.Needs(job).Replay || ledger.Recalled(m.finish(job, m.join(ledger.Referee, "pool", truthful))) {
		t.Fatalf("want a trusted replay to end the recall of %s", Describe(job))
	}
}
