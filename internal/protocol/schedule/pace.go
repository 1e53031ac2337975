package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// longest caps every estimate, so that sums of them cannot overflow.
	longest = 30 * 24 * time.Hour

	// A run's own progress is a better guide than its worker's past runs once
	// it has gone on this long.
	telling = 50 * time.Millisecond
)

// Work is a job's size, in units that only compare within one program.
func Work(spec *pb.Spec) float64 { return float64(spec.Steps) * float64(max(spec.StateBytes, 1)) }

// A pace is a worker's recent time per unit of work. Keeping the two sums apart
// lets long runs outweigh short ones, which are mostly overhead.
type pace struct{ ns, work float64 }

func (p *pace) add(ran time.Duration, work float64) {
	const kept = 0.75
	p.ns, p.work = p.ns*kept+float64(ran), p.work*kept+work
}

// A median is that of the latest samples, which no few workers can move by
// lying, even if they are the first to speak.
type median struct {
	samples, sorted [63]float64
	seen            int
	value           float64
}

func (m *median) add(sample float64) {
	oldest, sorted := &m.samples[m.seen%len(m.samples)], m.sorted[:min(m.seen, len(m.samples))]
	if m.seen >= len(m.samples) {
		i, _ := slices.BinarySearch(sorted, *oldest)
		sorted = slices.Delete(sorted, i, i+1)
	}
	i, _ := slices.BinarySearch(sorted, sample)
	sorted = slices.Insert(sorted, i, sample)
	*oldest, m.seen, m.value = sample, m.seen+1, sorted[len(sorted)/2]
}

// learnFrom takes in the run times of a job's newly committed attempts.
func (d *Scheduler) learnFrom(job *ledgerpb.Job) {
	for _, a := range job.Attempts {
		m := d.machine(a.Worker)
		if a.State != ledger.Committed || a.Id <= m.learnedTo {
			continue
		}
		m.learnedTo = a.Id
		program := string(job.Spec.Program)
		p := m.paces[program]
		if p == nil {
			if m.paces == nil {
				m.paces = map[string]*pace{}
			}
			p = &pace{}
			m.paces[program] = p
		}
		p.add(time.Duration(max(a.RunUs, 1))*time.Microsecond, Work(job.Spec))
		// Fast replays must not make the whole fleet look like stragglers.
		if q := d.queues[job.Batch]; q != nil && a.Owner != ledger.Referee {
			q.typical.add(float64(max(a.RunUs, 1)) * 1000 / Work(job.Spec))
		}
		if d.typical[program] == nil {
			d.typical[program] = &median{}
		}
		d.typical[program].add(p.ns / p.work)
	}
}

// recall takes in a few of the runs that a batch had under earlier leaders. At its
// end there may be no others to go by.
func (d *Scheduler) recall(store ledger.Reader, b *ledgerpb.Batch) {
	const few = 4
	for index := range min(b.Started, few) {
		d.learnFrom(ledger.ReadJob(store, ledger.JobID{Batch: b.Id, Index: index}))
	}
}

// observe takes in the pace of one of the batch's runs that is under way.
func (q *queue) observe(spec *pb.Spec, w *watch) {
	if w.step == 0 || w.ran < telling {
		return
	}
	whole := duration(float64(w.ran) / float64(w.step) * float64(spec.Steps))
	pace := float64(whole) / Work(spec)
	q.run, q.fastest = min(cmp.Or(q.run, whole), whole), min(cmp.Or(q.fastest, pace), pace)
}

// runTime returns how long a job takes going by its own batch, if that has been
// seen at all. A program's cost can depend on its input as much as on its size.
func (q *queue) runTime(spec *pb.Spec) (time.Duration, bool) {
	pace := cmp.Or(q.typical.value, q.fastest)
	return duration(pace * Work(spec)), pace > 0
}

// typicalRun returns how long a job takes on the fleet's median worker, if
// anything has been measured.
func (d *Scheduler) typicalRun(spec *pb.Spec) (time.Duration, bool) {
	typical := d.typical[string(spec.Program)]
	if typical == nil {
		return 0, false
	}
	return duration(typical.value * Work(spec)), true
}

// runTime returns how long a job should take on m. With nothing measured it
// guesses just long enough that nothing is queued behind the job.
func (d *Scheduler) runTime(m *machine, spec *pb.Spec) time.Duration {
	if p := m.paces[string(spec.Program)]; p != nil {
		return duration(p.ns / p.work * Work(spec))
	}
	if typical, known := d.typicalRun(spec); known {
		return typical
	}
	return lead
}

// timeLeft estimates the rest of an attempt's run. One that should have ended
// by now is expected to take as long again as it is overdue.
func (d *Scheduler) timeLeft(m *machine, spec *pb.Spec, w *watch) time.Duration {
	share := float64(w.step) / float64(spec.Steps)
	whole := d.runTime(m, spec)
	typical, known := d.typicalRun(spec)
	measured := w.step > 0 && w.ran >= telling
	if measured {
		whole = duration(float64(w.ran) / share)
	}
	left := duration(float64(whole)*(1-share)) - (d.now - w.since)
	left = max(left, -left)
	if !measured && !known {
		left = max(left, lead) // it may take hours, and what is queued behind it stays there
	}
	// A worker can claim for ever to be nearly done. Well past the usual time its
	// word is no guide, and the run is worth racing.
	if known && w.started {
		left = max(left, d.now-w.began-8*typical-d.timeouts.Progress)
	}
	return left
}

func duration(ns float64) time.Duration { return time.Duration(min(ns, float64(longest))) }
