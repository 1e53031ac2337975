package sim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A run is work in a slot and, once it has finished or been interrupted, a trace.
type run struct {
	*gang.Run
	id         workerside.ID
	traceFile  trace.MemoryFile
	commitment *pb.Commitment
	progress   *pb.Progress // when it was last interrupted
	stopped    bool
	offers     bool // to give way, at the end of its step
	stands     bool // aside
	saving     bool

	foresight *foresight
	prefix    *pb.Prefix
	signsAt   uint64 // the step at which that grows, unless it then has another player
	signsAs   ledgertest.Player
	shareAt   time.Duration // the age at which its next shared checkpoint is due
	inherited *pb.Content
	skipped   time.Duration // the part that other machines have made
	startedAt time.Duration
	wakesAt   time.Duration // for its next cut, or the end of its span
	hinting   *hinting      // nil unless it gives or has hints
}

func (r *run) job() trace.Job {
	job := ledgertest.JobOf(r.Task)
	if job.Inherited = r.inherited; r.hinting != nil {
		job.Hints, job.Keeper = r.hinting.hints, r.hinting
	}
	return job
}

func (w *Worker) run(a workerside.Run) {
	from := w.disk.traces[a.Resume]
	delete(w.disk.traces, a.Resume)
	if w.now < w.fullUntil {
		w.ending(0, func() { w.planner.Failed(w.clock(), a.ID, "the disk is full", false) })
		return
	}
	r := &run{id: a.ID, startedAt: w.now}
	if from != nil {
		w.tell("%s resumes attempt %d", w.name, a.Task.Attempt)
		w.tally["runs resumed"]++
		r.traceFile, r.progress = beginning(&from.traceFile, from.traceFile.Size()), from.progress
	}
	w.runs = append(w.runs, r)
	stretch := 1 + w.weather.unevenness*w.rand.Float64()
	r.Run = w.host.Take(a.Task, r.ranBefore(), stretch*float64(resources.Turns(a.Task.Spec, w.Slots)), func() {
		w.ending(0, func() { w.finish(r) })
	})
	r.Sign = func() *pb.Prefix { return w.sign(r) }
	if _, work := checkpointsOf(a.Task.Spec, r.Takes, w.sizesOf[string(a.Task.Spec.Input.Sha256)].stateBytes); work > 0 && w.executables[string(a.Task.Spec.Input.Sha256)] {
		r.Skip(0, time.Duration(float64(work)/w.Speed))
	}
	w.skipAhead(r)
	w.foreseeHints(r, a.Hints)
	w.fillMemory(r, from != nil)
}

func (r *run) ranBefore() time.Duration {
	return time.Duration(r.progress.GetRunUs()) * time.Microsecond
}

func beginning(file *trace.MemoryFile, size int64) (copied trace.MemoryFile) {
	io.Copy(&copied, io.NewSectionReader(file, 0, size))
	return copied
}

// compute makes the whole of a run's trace, in no simulated time.
func (w *Worker) compute(r *run) (root []byte, err error) {
	if f := r.foresight; f != nil && f.root != nil && f.player == r.Player && !w.cheats() && r.hinting == nil && r.traceFile.Size() == 0 {
		r.traceFile = f.file
		return f.root, nil
	}
	return r.Player.Prover(w.auditor.Confess).Run(context.Background(), r.job(), &r.traceFile, nil)
}

// save leaves on the disk as much of a run as had been done.
func (w *Worker) save(r *run) {
	if _, err := w.compute(r); err == nil {
		r.traceFile = beginning(&r.traceFile, r.traceFile.Size()*int64(r.Step())/int64(ledgertest.Length(r.Task.Spec)))
		r.progress, r.stopped = &pb.Progress{Step: r.Step(), RunUs: uint64(r.Ran().Microseconds())}, true
		w.disk.traces[r.id] = r
	}
}

// finish ends a run that still has its slot. It reports whether the player was willing.
func (w *Worker) finish(r *run) bool {
	if !slices.Contains(w.runs, r) {
		return true
	}
	root, err := w.compute(r)
	if errors.Is(err, ledgertest.ErrNever) {
		return false
	}
	w.endRun(r)
	var c *pb.Commitment
	if err == nil {
		c, err = trace.ReadCommitment(r.Task, &r.traceFile, root)
	}
	if err != nil {
		w.planner.Failed(w.clock(), r.id, err.Error(), errors.Is(err, trace.ErrProgram))
		return true
	}
	w.Finished++
	delete(w.legacies, w.Owner+r.Job())
	w.commit(r, c)
	w.disk.traces[r.id] = r
	w.planner.Finished(r.id, r.commitment)
	return true
}

func (w *Worker) commit(r *run, c *pb.Commitment) {
	r.commitment = &pb.Commitment{Root: c.Root, Outline: c.Outline, Claims: c.Claims, RunUs: uint64(r.Ran().Microseconds())}
	r.commitment.Failure = trace.ReadFailure(r.Task.Spec, &r.traceFile)
	trace.SignCommitment(w.disk.key, r.Task, r.commitment)
}

// endRun frees a run's slot, and reports whether it still had one.
func (w *Worker) endRun(r *run) bool {
	i := slices.Index(w.runs, r)
	if i >= 0 {
		w.runs = slices.Delete(w.runs, i, i+1)
		r.Drop()
		w.release(r.id)
		w.meter.spend(w, r.Task.Attempt, (r.Ran()-r.ranBefore()-r.skipped)*time.Duration(resources.Slots(r.Task.Spec, w.Slots)))
	}
	return i >= 0
}

// stop cuts a run short, or finds that it is too late to. Other work is brief,
// and ends by itself.
func (w *Worker) stop(id workerside.ID) {
	if p := w.endPiece(id); p != nil {
		p.since = 0
	}
	if delete(w.replying, id); w.dropUpload(id) != nil {
		w.ending(0, func() { w.planner.Stopped(id) })
	}
	i := slices.IndexFunc(w.runs, func(r *run) bool { return r.id == id })
	if i < 0 {
		if w.release(id) { // an answer that has not begun
			w.ending(0, func() { w.planner.Stopped(id) })
		}
		return
	}
	r := w.runs[i]
	r.stopped = true
	w.ending(w.upTo(5*time.Millisecond), func() {
		if tooLate := w.Behaviour == nil && w.chance(0.1) && w.finish(r); !tooLate && w.endRun(r) {
			w.planner.Stopped(id)
		}
	})
}

// compose returns the answer to a question, or nil if there is none, and what that costs.
func (w *Worker) compose(a workerside.Reply) (*pb.Answer, bill) {
	ask, part, isPart := a.Ask, a.Ask.Question.Part, a.Ask.Question.Kind == pb.QuestionKind_QUESTION_KIND_PART
	if isPart && (part == nil || w.hasParts[a.Trace]) {
		return &pb.Answer{}, bill{uploadedBytes: int64(part.GetSize())}
	} else if isPart {
		ask = &pb.Ask{Attempt: ask.Attempt, Serial: ask.Serial, Root: ask.Root, Question: trace.StepOf(ask.Question)}
	}
	answer := &pb.Answer{Unavailable: true}
	if r := w.disk.traces[a.Trace]; r != nil {
		var err error
		if answer, _, err = r.Player.Prover(w.auditor.Confess).Reply(context.Background(), ledgertest.JobOf(a.Task), ask, &r.traceFile); err == nil {
			answer = r.Defend(ask, answer)
		}
		if answer == nil {
			return nil, bill{}
		}
	}
	_, cost, _ := w.examine(a.Task, ask, answer, nil, w.Speed)
	if ledgertest.NameParts(ask.Question, answer, uint64(cost.uploadedBytes)); len(answer.Parts) > 0 {
		w.hasParts[a.Trace], cost.uploadedBytes = true, int64(part.GetSize())
	}
	if isPart && !answer.Unavailable {
		return &pb.Answer{}, cost
	}
	return answer, cost
}

// reply answers a question.
func (w *Worker) reply(a workerside.Reply) {
	answer, cost := w.compose(a)
	if answer == nil {
		w.release(a.ID)
		w.ending(0, func() { w.planner.Stopped(a.ID) })
		return
	}
	trace.SignAnswer(w.disk.key, a.Task, a.Ask, answer)
	making := w.besideRuns(time.Duration(float64(cost.worker) / w.Speed))
	w.allowForRebuilding(a.Task, making)
	w.replying[a.ID] = true
	w.ending(w.upTo(10*time.Millisecond)+making, func() {
		w.release(a.ID)
		u := &upload{reply: a.ID, bytes: cost.uploadedBytes, judgedBytes: cost.uploadedBytes - w.outputBytes(a)}
		if u.done = func() { w.planner.Replied(a.ID, answer, nil) }; w.replying[a.ID] {
			w.upload(u)
		} else {
			u.done()
		}
		delete(w.replying, a.ID)
	})
}

// besideRuns returns how long some work takes that has no slot. If no core is idle, it takes its time from the runs.
func (w *Worker) besideRuns(work time.Duration) time.Duration {
	busy := 0
	for _, r := range w.runs {
		busy += resources.Slots(r.Task.Spec, w.Slots)
	}
	if busy < w.Slots || work == 0 || w.Behaviour != nil {
		return work
	}
	delay := work / time.Duration(busy)
	for _, r := range w.runs {
		r.Skip(0, delay)
	}
	return work + delay
}

// damage returns the disk as a loss of power may leave it: trace files are not synced.
func (w *Worker) damage(d workerDisk) workerDisk {
	damaged := workerDisk{key: d.key, traces: map[workerside.ID]*run{}}
	for _, id := range slices.Sorted(maps.Keys(d.traces)) {
		r := *d.traces[id]
		data := make([]byte, r.traceFile.Size())
		r.traceFile.ReadAt(data, 0)
		if at := w.rand.IntN(len(data) + 1); w.chance(0.5) {
			data = data[:at]
		} else {
			copy(data[at:], bytes.Repeat([]byte{0}, 64))
		}
		r.traceFile = trace.MemoryFile{}
		r.traceFile.Write(data)
		damaged.traces[id] = &r
	}
	return damaged
}
