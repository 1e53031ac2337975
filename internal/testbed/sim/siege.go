package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The tricks of a gang that attacks the scheduler.
const (
	// Liars are honest in each run that no accomplice is making too.
	careful trick = "careful"
	// Liars draw the same lot for a job, so the second tells the lie that the first did.
	gambling trick = "gambling"
	// Liars commit at once.
	hurrying trick = "hurrying"
	// A staller returns each job at once.
	givingBack trick = "giving back"
	// A staller reports one more step now and then.
	creeping trick = "creeping"
	// A staller says that it is about to start.
	preparing trick = "preparing"
)

const siegeSteps = 200

// Siege is [Run] for a night with machines of many slots, runs of a second to a day,
// and a gang that attacks the scheduler. Faults strike throughout.
func Siege(seed uint64, story io.Writer) (Tally, error) {
	return simulate(seed, story, (*world).besiege)
}

func (w *world) besiege() {
	// A simulated second costs the same however long the runs are, so long ones are rare.
	run := pick(w, time.Second, 10*time.Second, 10*time.Second, 2*time.Minute)
	jobs := 4 + w.rand.IntN(30)
	if w.chance(0.02) {
		run, jobs = 15*time.Minute, 8
	}
	if w.chance(0.001) {
		run, jobs = 24*time.Hour, 2
	}
	w.tally[fmt.Sprint("nights with runs of ", run)]++
	w.log = newLog(w)
	w.forecast(run * time.Duration(2+w.rand.IntN(4)))
	// Each hostile attempt may cost its job a lease, and each lease is twice the last.
	w.grace, w.maxEntries = w.grace+200*run, 10*w.maxEntries

	stepTime := run / siegeSteps
	w.addNodes(stepTime)
	for i := range pick(w, 2, 3, 5) {
		honest := w.newWorker(fmt.Sprint("lab-", i), fmt.Sprint(ledgertest.Honest, "-", i), ledgertest.Player{Kind: ledgertest.Honest}, stepTime)
		honest.slots, honest.stepTime = pick(w, 2, 8, 32), stepTime*pick[time.Duration](w, 1, 1, 2)
		w.workers = append(w.workers, honest)
	}
	w.recruitGang(stepTime)
	w.startAll()

	specs := make([]*pb.Spec, jobs)
	for i := range specs {
		specs[i] = ledgertest.Spec(ledgertest.Lasting, uint16(i), siegeSteps)
		specs[i].Layout = &pb.Layout{StretchStates: 8, FingerprintBytes: 8}
	}
	w.setTest(specs[0])
	w.submitSoon(ledgertest.Stage("a", &pb.BatchOptions{}, specs...))
}

// recruitGang adds two to four hostile owners, who all play one trick.
func (w *world) recruitGang(stepTime time.Duration) {
	trick := pick(w, careful, gambling, gambling, gambling, hurrying, givingBack, creeping, preparing, noTrick)
	p := ledgertest.Player{Kind: ledgertest.Stall, Step: siegeSteps / 2}
	switch trick {
	case gambling:
		p.Kind, p.Spares = pick(w, ledgertest.Lie, ledgertest.Mute), pick(w, 0.5, 0.8)
	case careful:
		p.Kind = ledgertest.Lie
	case hurrying:
		p.Kind, stepTime = pick(w, ledgertest.Lie, ledgertest.Mute), time.Microsecond
	}
	slots, renames := pick(w, 2, 8, 1024), pick(w, 0, 0, 3)
	w.tell("the gang is %+v %s, with %d slots each and %d fresh names", p, trick, slots, renames)
	w.tally[fmt.Sprintf("gangs %q", trick)]++
	for i := range pick(w, 2, 2, 4) {
		if p.Kind == ledgertest.Mute && trick == hurrying {
			p.Seed++ // roots that agree with nobody
		}
		member := w.newWorker(fmt.Sprint("gang-", i), fmt.Sprint("hostile-", i), p, stepTime)
		member.trick, member.slots, member.stepTime = trick, slots, stepTime
		w.workers = append(w.workers, member)
		for range renames {
			w.after(w.upTo(w.weather.lasts), member.rename)
		}
	}
}

// rename has a worker throw its disk away, and enrol under a fresh name.
func (w *worker) rename() {
	if w.up {
		w.crash()
		w.name, w.disk, w.backup = w.name+"'", workerDisk{}, workerDisk{}
		w.start()
	}
}

// accompliceRuns reports whether another careful worker is running this job now.
func (w *worker) accompliceRuns(attempt uint64) bool {
	h, held := w.log.ledger.Attempt(attempt)
	return held && slices.ContainsFunc(w.workers, func(other *worker) bool {
		return other != w && other.trick == careful && slices.ContainsFunc(other.runs, func(r *run) bool {
			return proto.Equal(r.task.Spec, h.Job.Spec)
		})
	})
}

// stall has a staller's report say what its trick calls for.
func (w *worker) stall(report *pb.Report) {
	for _, p := range report.Held {
		i := slices.IndexFunc(w.runs, func(r *run) bool { return r.task.Attempt == p.Attempt })
		switch {
		case i < 0:
		case w.trick == preparing:
			p.Started, p.RunUs, report.Capacity.Preparing = false, 0, true
		case w.trick == creeping:
			p.Step = uint64((w.now - w.runs[i].began) / (20 * w.stepTime))
		}
	}
}

// givesBack reports whether the worker has returned a run at once.
func (w *worker) givesBack(a workerside.Run) bool {
	if w.trick == givingBack {
		w.ending(0, func() { w.planner.Failed(w.clock(), a.ID, "given back", false) })
	}
	return w.trick == givingBack
}
