package throughput

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file estimates progress from what workers say of their runs, because jobs that have ended say
// nothing for the first two run times. A worker can lie here, so only people may be shown the result.

const (
	runsPerJob = 2
	// The usual length of a run is taken from this many jobs.
	sampledJobs = 32
	// Below this length, much of a run's cost is in starting it and in handing it out. So a run that
	// has only just begun says nothing of its length, and a batch of such runs goes by its rate of results.
	shortRun = 200 * time.Millisecond
	// That rate is taken over this long, once results have come for the shorter time.
	rateWindowMs, leastRateWindowMs = 30_000, 3000
	// No estimate goes beyond this, whatever is claimed.
	longest = 365 * 24 * time.Hour
)

// A Length is that of a whole run. It is zero if it is unknown, and may have only its time.
type Length struct {
	Steps uint64
	Time  time.Duration
	// If the batch has legs, those are of one leg, and this is how many a job has.
	Legs float64
}

// lengthOf returns the length of a job's first finished run, unless that has failed.
func lengthOf(job *ledgerpb.Job) Length {
	for _, a := range job.GetAttempts() {
		if a.State == ledger.Committed && a.Failure == "" {
			return Length{Steps: a.Steps, Time: time.Duration(a.RunUs+1) * time.Microsecond}
		}
	}
	return Length{}
}

// UsualLength returns the mean length of some of a batch's finished runs or, if there are none, what the lab
// has said. It reads them from the ledger, so a new leader knows as much as the last one did.
func UsualLength(r ledger.Reader, b *ledgerpb.Batch) Length {
	var sum Length
	var sampled []*ledgerpb.Job
	runs := 0
	for index := uint32(0); index < b.Started; index += 1 + b.Started/sampledJobs {
		job := ledger.ReadJob(r, ledger.JobID{Batch: b.Id, Index: index})
		sampled = append(sampled, job)
		if run := lengthOf(ledger.ReadFirstLeg(r, job)); run.Time > 0 {
			sum, runs = Length{Steps: sum.Steps + run.Steps, Time: sum.Time + run.Time}, runs+1
		}
	}
	if runs == 0 {
		return Length{Time: time.Duration(ledger.LeastRunMs(b.Options)) * time.Millisecond, Legs: usualLegs(b, sampled)}
	}
	return Length{sum.Steps / uint64(runs), sum.Time / time.Duration(runs), usualLegs(b, sampled)}
}

// A Claim is how far a worker says that its run of a job is.
type Claim struct {
	Job      *ledgerpb.Job
	Step     uint64
	Ran      time.Duration
	SetAside bool
}

// share returns how much of the run is done, or false if its length is unknown.
//
// An executable runs to its exit, so it is compared with its job's other run, or else with the
// usual one. Its steps grow longer as it goes, so their share is ahead of the truth, and on a
// slow machine so is the share of the time. The smaller one counts.
func (c Claim) share(usual Length) (float64, bool) {
	if spec := c.Job.Spec; program.KindOf(spec) == program.StepFunction || c.Step >= spec.Steps {
		return float64(c.Step) / float64(max(spec.Steps, 1)), true
	}
	if own := lengthOf(c.Job); own.Time > 0 {
		usual = own
	}
	if usual.Time == 0 {
		return 0, false
	}
	share := float64(c.Ran) / float64(usual.Time)
	if usual.Steps > 0 {
		share = min(share, float64(c.Step)/float64(usual.Steps))
	}
	return share, share <= 1
}

// Progress returns what to show of a run, in a batch whose runs usually have this length.
func (c Claim) Progress(usual Length) *pb.Running {
	p := &pb.Running{Step: c.Step, RanMs: c.Ran.Milliseconds(), SetAside: c.SetAside}
	behind, ahead, counted := legsOf(c.Job, usual)
	if share, known := c.share(usual); known && counted {
		p.Share = new(float32((behind + share) / (behind + 1 + ahead)))
	}
	return p
}

// An Activity is what the fleet is doing for one batch.
type Activity struct {
	Batch *ledgerpb.Batch
	jobs  map[*ledgerpb.Job][]Claim // those that workers hold
	slots map[string]int            // by party: those that run it, or are idle and could
	// TrustedOwed is the time that one trusted slot would need for the runs that the batch is owed so far.
	TrustedOwed  time.Duration
	TrustedSlots int
}

// NewActivity returns one in which nothing happens yet.
func NewActivity(b *ledgerpb.Batch) *Activity {
	return &Activity{Batch: b, jobs: map[*ledgerpb.Job][]Claim{}, slots: map[string]int{}}
}

// AddJob notes a job that a worker holds, but is not running.
func (a *Activity) AddJob(job *ledgerpb.Job) {
	if _, noted := a.jobs[job]; !noted {
		a.jobs[job] = nil
	}
}

// AddRun notes a run that is under way.
func (a *Activity) AddRun(c Claim) { a.jobs[c.Job] = append(a.jobs[c.Job], c) }

// AddSlots notes slots that the batch can count on.
func (a *Activity) AddSlots(party string, slots int) { a.slots[party] += slots }

// usableSlots allows for the rule that no party makes both runs of a job.
func (a *Activity) usableSlots() int {
	total, largest := 0, 0
	for _, slots := range a.slots {
		total, largest = total+slots, max(largest, slots)
	}
	return min(total, runsPerJob*(total-largest))
}

// Outlook returns how far the batch is, and the time that it has left: its remaining
// runs spread over its slots, but no less than one job needs for its runs in turn, or than the trusted slots need.
func (a *Activity) Outlook(r ledger.Reader, usual Length, nowMs int64) *pb.Outlook {
	b, o := a.Batch, new(pb.Outlook)
	untouched := int(b.Jobs - b.Accepted - b.BothWrong - b.Unresolved)
	var runsLeft, mostOfOneJob float64
	var speeds, timed float64 // the runs a nanosecond that some slots make together, and how many those are
	var lastRun, openEnded time.Duration
	var legs, legsAhead, held float64 // of the jobs that workers hold
	endless := false
	for job, claims := range a.jobs {
		if job.Result != nil {
			continue
		}
		left, computing := float64(runsPerJob-ledger.Commitments(job)), false
		for _, c := range claims {
			share, known := c.share(usual)
			if !known {
				share, openEnded = min(share, 1), max(openEnded, c.Ran, time.Millisecond)
			} else if share > 0 && c.Ran >= shortRun {
				speeds, timed = speeds+share/float64(c.Ran), timed+1
				// One that crawls will be run again elsewhere, so none is given longer than it has had.
				lastRun = max(lastRun, time.Duration(float64(c.Ran)*min(1/share-1, 1)))
			}
			left, computing = left-share, computing || c.Step < job.Spec.Steps
		}
		if computing {
			o.Running++
		}
		behind, ahead, counted := legsOf(job, usual)
		left, legs, legsAhead, held, endless = max(left, 0)+runsPerJob*ahead, legs+behind+1+ahead, legsAhead+ahead, held+1, endless || !counted
		untouched, runsLeft, mostOfOneJob = untouched-1, runsLeft+max(left, 0), max(mostOfOneJob, left)
	}
	legs = max(legs/max(held, 1), 1)
	if unstarted := min(int(b.Jobs-b.Started), untouched); untouched > 0 { // the others wait for a worker, and are taken to be as far as those that have one
		waiting := 1 + legsAhead/max(held, 1)
		runsLeft += runsPerJob * (legs*float64(unstarted) + waiting*float64(untouched-unstarted))
		mostOfOneJob = max(mostOfOneJob, runsPerJob*waiting, runsPerJob*legs*float64(min(unstarted, 1)))
	}
	if b.Options.GetBothAtOnce() {
		mostOfOneJob /= runsPerJob
	}
	o.Share = float32(1 - runsLeft/(runsPerJob*legs*float64(b.Jobs)))
	if endless || held == 0 && ledger.HasLegs(b.Options) {
		o.Share = float32(b.Accepted+b.BothWrong+b.Unresolved) / float32(b.Jobs)
		return o
	}

	// Speeds are averaged, and not lengths, since a machine that crawls costs a batch only its own slot.
	// A slot whose run is too young to be timed goes at the usual speed, and so does one in any case.
	slots := a.usableSlots()
	if untimed := max(min(held, float64(slots))-timed, 1); usual.Time > 0 {
		speeds, timed = speeds+untimed/float64(usual.Time), timed+untimed
	}
	var left time.Duration
	if slots > 0 && timed > 0 {
		run := timed / speeds
		ns := run * max(runsLeft/float64(slots), mostOfOneJob)
		if run < float64(shortRun) {
			if rate := recentRate(b, ledger.ReadMilestones(r, b), nowMs); rate > 0 {
				ns = runsLeft / runsPerJob / rate * float64(time.Second)
			}
		}
		if b.Started == b.Jobs {
			ns = max(ns, float64(lastRun))
		}
		if a.TrustedSlots > 0 {
			ns = max(ns, (float64(a.TrustedOwed)+run*float64(untouched)*b.Options.GetTrustedShare())/float64(a.TrustedSlots))
		}
		left = time.Duration(min(ns, float64(longest))) + time.Millisecond
	}
	// A run that is longer than the usual one matters once it is over by more than the batch has left.
	if openEnded-usual.Time > left {
		o.OpenEndedMs = openEnded.Milliseconds()
	} else if b.Paused == "" {
		o.LeftMs = left.Milliseconds()
	}
	return o
}

// recentRate returns the jobs that have ended in a second of late, or zero if it is too early to say.
// It leaves out the time before the first result, which made the first estimates many times too long.
func recentRate(b *ledgerpb.Batch, milestones []*ledgerpb.Milestone, nowMs int64) float64 {
	if len(milestones) == 0 || nowMs-milestones[0].AtMs < leastRateWindowMs {
		return 0
	}
	c := curveOf(b, milestones, nowMs)
	return float64(c.rate(float64(max(c[1].AtMs, nowMs-rateWindowMs)), float64(nowMs)))
}
