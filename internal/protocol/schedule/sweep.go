package schedule

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// Several heartbeats of an idle worker.
	absentAfter = 15 * time.Second
	// Several of a node's relays.
	nodeLostAfter = 2 * time.Second
	// How long a worker may take to notice that its node or the leader is gone,
	// and to find another. An idle one notices only at its next heartbeat.
	findingUs = 20 * time.Second
	// One step of a program that has never been timed may take this long.
	untimedStep = 5 * time.Minute
	// Without a limit, a dozen stallers in a row could hold a job all night.
	maxDoublings = 4
	// An answer that seems to be on its way gets the time to upload its states at
	// this rate, and a little more.
	slowestUploadBytesPerSecond = 32 << 10
	excused                     = 2 * time.Minute
)

// sweepInterval keeps sweeping to a few percent of a core on any fleet, and to
// less when every run is so long that nothing turns on a second.
func (d *Scheduler) sweepInterval(queues []*queue) time.Duration {
	const sweepsPerRun, slowest = 256, time.Second
	var unhurried time.Duration
	if len(queues) > 0 {
		unhurried = slowest
	}
	for _, q := range queues {
		unhurried = min(unhurried, q.run/sweepsPerRun)
	}
	const perWorker, perAttempt = 20 * time.Microsecond, 5 * time.Microsecond
	return max(50*time.Millisecond, unhurried, time.Duration(len(d.ledger.Workers()))*perWorker, time.Duration(d.swept)*perAttempt)
}

// sweep visits every worker, for all that depends only on time passing.
func (d *Scheduler) sweep(queues []*queue) {
	d.sweptAt, d.slots, d.detours = d.now, 0, len(d.replays.entries)
	d.swept = 0
	var tail []ledger.Held
	sharing := 0 // batches
	for _, q := range queues {
		if q.held {
			sharing++
		}
		q.fastest, q.run, q.held = 0, 0, false
	}
	for _, w := range d.ledger.Workers() {
		m := d.machine(w.Id)
		d.swept += len(w.Held)
		d.checkPresence(m)
		if m.present && !w.Trusted && d.ledger.MayWork(w) {
			d.slots += m.slots
		}
		for id := range m.watches {
			if _, held := d.ledger.Attempt(id); !held {
				delete(m.watches, id)
			}
		}
		queue, listed := d.forecast(m), len(tail)
		for _, h := range queue {
			q := d.queues[h.Job.Batch]
			if q != nil && !w.Trusted {
				q.held = true
				q.observe(h.Job.Spec, m.watches[h.Id])
			}
			if d.overdue(m, m.watches[h.Id], d.progressTimeout(h)) {
				d.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Revoke{Revoke: &ledgerpb.Revoke{Attempt: h.Id}}})
			} else if q.ending() && w.Trusted {
				d.checkReplay(m, h)
			} else if q.ending() {
				tail = append(tail, h)
			}
		}
		if len(tail) > listed {
			d.noteTurns(m, queue, sharing > 1)
		}
		d.checkAnswers(m, w)
	}
	d.listStragglers(queues, tail)
	d.standIn(queues)
}

// checkPresence notices a worker that has gone quiet. If its node went quiet
// too, the fault is ours, and its timeouts wait until it is back.
func (d *Scheduler) checkPresence(m *machine) {
	if !m.present {
		return
	}
	if d.now-d.nodeHeard[m.node] > nodeLostAfter {
		m.present, m.excusedUntil = false, d.now+findingUs
	}
	if d.now-m.heardAt > absentAfter {
		m.present = false
	}
}

func (d *Scheduler) overdue(m *machine, w *watch, timeouts time.Duration) bool {
	return d.now-w.since > timeouts+d.slack(m, w) && d.now >= m.excusedUntil && !d.full()
}

// progressTimeout lets a long run survive its worker's restart, and doubles the
// first few times that a job times out, in case the job is to blame. Claimed run
// times only add to it, so no worker can cut another's lease short of a step.
func (d *Scheduler) progressTimeout(h ledger.Held) time.Duration {
	spec := h.Job.Spec
	timeouts := max(d.timeouts.Progress, 2*time.Duration(spec.Bundle.GetStepMs())*time.Millisecond) + handling(spec)
	if run, known := d.typicalRun(spec); known {
		timeouts += run/4 + 4*run/time.Duration(spec.Steps)
	} else {
		timeouts += untimedStep
	}
	if w := d.watchOf(h.Attempt); w.started {
		timeouts += (w.since - w.began) / 4 // the more there is to lose, the longer
	}
	doublings := 0
	for _, a := range h.Job.Attempts {
		if timedOut(a) {
			doublings++
		}
	}
	return timeouts << min(doublings, maxDoublings)
}

func timedOut(a *ledgerpb.Attempt) bool { return a.State == pb.AttemptState_ATTEMPT_STATE_TIMED_OUT }

// answerTimeout is shorter once a job has its outcome and has waited out one
// silence. Its other sides are asked in turn, and may well have vanished too.
func (d *Scheduler) answerTimeout(job *ledgerpb.Job) time.Duration {
	if job.Result != nil && slices.ContainsFunc(job.Attempts, (*ledgerpb.Attempt).GetSilent) {
		return d.timeouts.Answer / 4
	}
	return d.timeouts.Answer
}

// checkAnswers gives up on questions that have gone unanswered. An answer may
// mean rebuilding states from a checkpoint, and may wait behind others.
func (d *Scheduler) checkAnswers(m *machine, worker *ledger.Worker) {
	var rebuilding, uploading time.Duration
	m.lateRounds = 0
	for _, h := range worker.Held {
		if !ledger.Awaited(h.Attempt) {
			continue
		}
		w := d.watch(m, h.Id)
		if w.serial != h.Serial {
			w.serial, w.since, w.began, w.slack = h.Serial, d.now, d.now, 0
		}
		run := time.Duration(h.RunUs) * time.Microsecond
		rebuilding += run/16 + replaying(h.Job.Spec, run) + handling(h.Job.Spec) + 10*time.Millisecond
		if late := d.lateness(m, h, w, rebuilding); late >= 0 {
			d.checkLateAnswer(m, h, late)
		}
		timeouts := d.answerTimeout(h.Job) + run/2 + rebuilding
		// The clock stops while an answer arrives or is examined, and a worker can
		// arrange for that to go on. So there is an end to it.
		uploading += duration(float64(h.Job.Spec.StateBytes) * 4 / slowestUploadBytesPerSecond * float64(time.Second))
		spent := d.now-w.began > excused+4*timeouts+uploading && !d.full()
		if spent || d.overdue(m, w, timeouts) {
			silence := &ledgerpb.Silence{Attempt: h.Id, Serial: h.Serial}
			d.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Silence{Silence: silence}})
		}
	}
}
