package view

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/throughput"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Batch is how one stood after some entry. Only its id is set unless it is live, and only the first group unless it is staged.
type Batch struct {
	Id           uint32
	Live, Staged bool
	SubmittedMs  int64 // by the wall clock

	Running      bool // some jobs need an outcome
	Starting     bool // and it is not paused
	Working      bool // it may have work to give out, if only recalls
	NeedsStaging bool

	Jobs, Started, Ended      uint32
	OpenDisputes, OpenRecalls uint32
	// SampleFailures is how many of its sample are said to have failed, while none has succeeded.
	SampleFailures      int
	AgeMs, BegunClockMs int64

	Name                            string
	Programs                        [][]byte
	Shared                          *pb.Spec
	Priority, Rank                  int32 // see [ledger.Ledger.Rank]
	LabWeight                       uint32
	BothAtOnce, Legs, BuiltOnOthers bool
	DrawShare, TrustedShare         float64
	DeadlineAfterMs                 int64
	// By the lab's word: the length of a job, and the least for one run, which may be a leg.
	Run, LeastRun time.Duration

	record *ledgerpb.Batch
}

func ofBatch(l *ledger.Ledger, id uint32) Batch {
	live := l.Batch(id)
	if live == nil {
		return Batch{Id: id}
	} else if !ledger.FullyStaged(live.Batch) {
		return Batch{Id: id, Live: true, SubmittedMs: live.SubmittedMs}
	}
	r, o := live.Batch, live.Options
	return Batch{
		Id: id, Live: true, Staged: true, SubmittedMs: r.SubmittedMs,
		Running: ledger.Running(r), Starting: ledger.Starting(r), Working: ledger.Working(r), NeedsStaging: live.NeedsStaging(),
		Jobs: r.Jobs, Started: r.Started, Ended: r.Accepted + r.BothWrong + r.Unresolved, OpenDisputes: r.OpenDisputes, OpenRecalls: r.OpenRecalls,
		SampleFailures: l.SampleFailures(r), AgeMs: r.AgeMs, BegunClockMs: r.BegunClockMs,
		Name: r.Name, Programs: r.Programs, Shared: r.Shared, Priority: o.GetPriority(), Rank: l.Rank(r), LabWeight: l.Lab(labs.Of(r.Name)).Weight,
		BothAtOnce: o.GetBothAtOnce(), Legs: ledger.HasLegs(o), BuiltOnOthers: r.BuiltOnOthers,
		DrawShare: ledger.DrawShare(r), TrustedShare: o.GetTrustedShare(), DeadlineAfterMs: o.GetDeadlineAfterMs(),
		Run: time.Duration(o.GetRunMs()) * time.Millisecond, LeastRun: time.Duration(ledger.LeastRunMs(o)) * time.Millisecond, record: r,
	}
}

// An Activity gathers what the fleet is doing for a batch. The scheduler can only add to it.
type Activity struct{ of *throughput.Activity }

// NewActivity returns one in which nothing happens yet. One trusted slot would need so long for what the batch is owed.
func (b *Batch) NewActivity(trustedOwed time.Duration) Activity {
	a := throughput.NewActivity(b.record)
	a.TrustedOwed = trustedOwed
	return Activity{a}
}

// AddJob notes a job that a worker holds, but is not running.
func (a Activity) AddJob(job *Job) { a.of.AddJob(job.Key.record) }

// AddRun notes a run that says that it has got so far.
func (a Activity) AddRun(job *Job, step uint64, ran time.Duration) {
	a.of.AddRun(throughput.Claim{Job: job.Key.record, Step: step, Ran: ran})
}

// AddSlots notes slots of a worker's that the batch can count on.
func (a Activity) AddSlots(w *Worker, slots int) {
	if w.Trusted {
		a.of.TrustedSlots += slots
	} else {
		a.of.AddSlots(w.PartyName, slots)
	}
}

// Records returns what an activity has gathered. That points to records, which may be read only while no entry is applied.
func Records(a Activity) *throughput.Activity { return a.of }
