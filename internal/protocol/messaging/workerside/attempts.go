package workerside

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An attempt that is known to be over can come back in the orders of a node
// that lags. It can also come back for good, when the cluster is restored from
// a backup. Only time tells the two apart.
const doubtPeriod = 3 * time.Second

// An attempt is all that the worker has of one. It ends up with a commitment
// and a trace, or with a failure.
type attempt struct {
	id   uint64
	task *pb.Task // nil until orders bring it

	wanted     bool      // it is in Planner.wanted
	held       bool      // orders brought its task, and have listed it under run since
	mentioned  bool      // scratch for matchAttempts
	doubtUntil time.Time // zero unless it was known to be over

	fetch, run ID
	hasInput   bool
	startedAt  time.Time
	step       uint64
	stopAfter  uint64     // as in the latest orders
	prefix     *pb.Prefix // the latest
	prefixNews news
	hinting
	aside

	unfinished ID           // a trace from an earlier life or of a run that is set aside, until it resumes
	before     *pb.Progress // until then

	commitment *pb.Commitment
	trace      ID
	hasParts   bool // the driver has the blob that its answer about a step has named
	failure    *pb.Failure
	news       news
}

func (t *attempt) ended() bool  { return t.commitment != nil || t.failure != nil }
func (t *attempt) queued() bool { return t.task != nil && t.run == None && !t.ended() }
func (t *attempt) onDisk() bool { return t.trace != None || t.unfinished != None }

// Found takes in a finished trace from an earlier life, before any orders, and
// returns the ID to keep it under. The orders will say what becomes of it.
func (a *Planner) Found(task *pb.Task, c *pb.Commitment) ID {
	a.lastID++
	t := a.attemptOrNew(task.Attempt)
	a.clear(t)
	t.task, t.commitment, t.trace = task, c, a.lastID
	return t.trace
}

// Interrupted takes in an unfinished trace from an earlier life, before any
// orders, and returns the ID to keep it under. If the orders still want the
// attempt, its [Run] resumes from there.
func (a *Planner) Interrupted(task *pb.Task, before *pb.Progress) ID {
	a.lastID++
	t := a.attemptOrNew(task.Attempt)
	if t.trace != None || t.unfinished != None {
		a.freeing = append(a.freeing, a.lastID)
	} else {
		t.task, t.unfinished, t.before, t.step = task, a.lastID, before, before.GetStep()
	}
	return a.lastID
}

// runUs returns the time that a running attempt's steps so far have taken. A run
// that resumes passes its old checkpoints first, and would look very slow if it
// claimed all of its earlier life for the first of them.
func (t *attempt) runUs(now time.Time) uint64 {
	us := uint64(now.Sub(t.startedAt).Microseconds())
	if t.step < t.before.GetStep() {
		return max(us, uint64(float64(t.before.RunUs)*float64(t.step)/float64(t.before.Step)))
	}
	return us + t.before.GetRunUs()
}

func (a *Planner) matchAttempts(now time.Time, o *pb.Orders, tasks map[uint64]*pb.Task) {
	for _, task := range o.Tasks {
		if t := a.attempt(task.Attempt); t != nil && t.task != nil && !proto.Equal(t.task, task) {
			a.clear(t)
		}
	}

	before := a.wanted
	a.wanted = make([]*attempt, 0, len(o.Run))
	for _, id := range o.Run {
		a.want(now, id, tasks[id])
		t := a.attempt(id)
		t.stopAfter, t.overtakes = o.StopAfter[id], o.Overtakes[id]
	}
	for _, id := range o.Keep {
		a.keep(id)
	}
	for _, ask := range o.Asks {
		a.keep(ask.Attempt)
	}
	for _, t := range before {
		if t.wanted && !t.mentioned && t.id >= o.Horizon && !o.Current {
			t.held = false
			a.wanted = append(a.wanted, t)
		}
	}

	a.attempts = slices.DeleteFunc(a.attempts, func(t *attempt) bool {
		over := !t.mentioned && t.id < o.Horizon
		lost := !t.mentioned && o.Current // in a restore
		t.mentioned = false
		// What is committed in the log and has no trace here is of no use,
		// even half run: nothing says that it would reach the same root.
		if over || lost || !t.wanted && !t.onDisk() {
			a.clear(t)
			return true
		}
		return false
	})
	a.horizon = max(a.horizon, o.Horizon)
}

// want notes that the orders list an attempt under run. task may be nil.
func (a *Planner) want(now time.Time, id uint64, task *pb.Task) {
	t := a.attempt(id)
	if t == nil {
		t = a.attemptOrNew(id)
		if id < a.horizon {
			t.doubtUntil = now.Add(doubtPeriod)
		}
	}
	if t.mentioned {
		return
	}
	t.mentioned = true
	// What is here may be of another job with the same id. The node sends the
	// task of an attempt that is not held, and that settles it.
	if task == nil && !t.wanted && t.onDisk() {
		return
	}
	if task != nil && !t.held {
		// A node that did not know the attempt had no use for its news.
		t.task, t.held, t.news, t.prefixNews = task, true, news{}, news{}
	}
	t.wanted = true
	a.wanted = append(a.wanted, t)
}

func (a *Planner) keep(id uint64) {
	if t := a.attempt(id); t != nil && !t.mentioned {
		t.mentioned, t.wanted, t.held = true, false, false
	}
}

// clear stops an attempt's work, and forgets all but its place in the orders.
func (a *Planner) clear(t *attempt) {
	a.stop(&t.fetch)
	a.stop(&t.run)
	for i := range t.pieces {
		a.stop(&t.pieces[i].work)
	}
	if t.onDisk() {
		a.freeing = append(a.freeing, cmp.Or(t.trace, t.unfinished))
	}
	*t = attempt{id: t.id, wanted: t.wanted}
}

// attempt returns the attempt with an id, or nil.
func (a *Planner) attempt(id uint64) *attempt {
	if i, ok := a.search(id); ok {
		return a.attempts[i]
	}
	return nil
}

func (a *Planner) attemptOrNew(id uint64) *attempt {
	i, ok := a.search(id)
	if !ok {
		a.attempts = slices.Insert(a.attempts, i, &attempt{id: id})
	}
	return a.attempts[i]
}

func (a *Planner) search(id uint64) (int, bool) {
	return slices.BinarySearchFunc(a.attempts, id, func(t *attempt, id uint64) int { return cmp.Compare(t.id, id) })
}
