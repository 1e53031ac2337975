package referee

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/logbook"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// largeBookJob returns a job of the logbook that may use 176 MiB.
func largeBookJob() trace.Job {
	job := bookJob(nil)
	job.Task.Spec.Bundle = &pb.Bundle{MemoryBytes: 176 << 20, DiskBytes: 16 << 20, StepMs: time.Hour.Milliseconds()}
	return job
}

// A slowBook is the logbook, whose steps take time on the test's clock.
type slowBook struct {
	logbook.Program
	run     time.Duration // of a whole job
	failsAt uint64        // or 0
	kept    int           // counts the states whose chunks were kept
}

type slowInstance struct {
	program.Instance
	book *slowBook
}

func (p *slowBook) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	return slowInstance{m, p}, err
}

func (m slowInstance) Step() error {
	time.Sleep(m.book.run / bookSteps)
	before := must(m.Save(false))
	if taken := binary.LittleEndian.Uint64(before[len(before)-8:]); taken+1 == m.book.failsAt {
		return errors.New("it blew up")
	}
	return m.Instance.Step()
}

func (m slowInstance) StepWith([]byte) (bool, error) { return true, m.Step() }

func (m slowInstance) Save(keep bool) ([]byte, error) {
	if keep {
		m.book.kept++
	}
	return m.Instance.Save(keep)
}

func TestAnExecutableKeepsCheckpointsByTheClockAndItsRootIsTheSame(t *testing.T) {
	job := largeBookJob()
	root := commit(trace.Honest(book), job).root
	for run, want := range map[time.Duration]int{time.Minute: 0, 15 * time.Minute: 2, 24 * time.Hour: 7} {
		synctest.Test(t, func(t *testing.T) {
			slow := &slowBook{run: run}
			if s := commit(trace.Honest(slow), job); slow.kept != want || !bytes.Equal(s.root, root) {
				t.Errorf("a run of %v keeps %d checkpoints, and has the root %x", run, slow.kept, s.root)
			}
		})
	}
}

func TestNoAnswerReplaysForLongerThanTheLeaderAllows(t *testing.T) {
	for _, run := range []time.Duration{time.Minute, 15 * time.Minute, 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			job, prover := largeBookJob(), trace.Honest(&slowBook{run: run})
			s, spec := commit(prover, job), job.Task.Spec
			g, _ := trace.LayoutOf(spec)
			questions := []*pb.Question{Opening(spec, nil, nil), Delivery(spec, spec.Steps, false, 0)}
			for i, states := range g.Sections() {
				last := trace.Span{First: states.Last, Last: states.Last}
				questions = append(questions, Section(states), Delivery(spec, spec.Steps, true, uint64(i)),
					question(marks, states), question(digests, states), question(step, last))
			}
			for _, q := range questions {
				began := time.Now()
				c := s.answer(q)
				if took, allowed := time.Since(began), trace.ReplayTime(spec, q, run); took > allowed || examineWith(book, c).Unavailable {
					t.Errorf("after a run of %v, the answer to {%v} takes %v of its %v: %v", run, q, took, allowed, c.Answer.Unavailable)
				} else if run > time.Minute && took > run*3/4 { // the leader allows for a worker with no disk for checkpoints
					t.Errorf("after a run of %v, the answer to {%v} takes %v in spite of its checkpoints", run, q, took)
				}
			}
		})
	}
}

func TestALongRunResumesPastTheCheckpointsThatItSkipped(t *testing.T) {
	const run, cutAt, mostLost = 15 * time.Minute, 14 * time.Minute, 6 * time.Minute
	synctest.Test(t, func(t *testing.T) {
		job, prover := largeBookJob(), trace.Honest(&slowBook{run: run})
		s := &side{job: job, prover: prover}
		ctx, cancel := context.WithTimeout(t.Context(), cutAt)
		defer cancel()
		prover.Run(ctx, job, &s.traceFile, nil)
		began := time.Now()
		s.root = must(prover.Run(t.Context(), job, &s.traceFile, nil))
		if lost := time.Since(began) - (run - cutAt); lost > mostLost || !bytes.Equal(s.root, commit(trace.Honest(book), job).root) {
			t.Errorf("the restart cost %v, and gave the root %x", lost, s.root)
		}
		if f := examineWith(book, s.answer(question(step, trace.Span{First: bookSteps, Last: bookSteps}))); f.Unavailable || f.Ruling != nil {
			t.Errorf("its last step is found to be %s", describe(f))
		}
	})
}

// A worker takes a failed step again before it commits to it, which may mean the whole run again.
func TestARunThatConfirmsItsFailureGoesOnReportingProgress(t *testing.T) {
	const run, longestSilence = time.Minute, 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		job, slow := largeBookJob(), &slowBook{run: run, failsAt: bookSteps - 1}
		last := time.Now()
		heard := func(uint64) {
			if time.Since(last) > longestSilence {
				t.Errorf("it reported nothing for %v", time.Since(last))
			}
			last = time.Now()
		}
		must(trace.Honest(slow).Run(t.Context(), job, new(trace.MemoryFile), heard))
		heard(bookSteps)
	})
}

func TestARunKeepsNoMoreCheckpointsThanItsWorkerHasDiskFor(t *testing.T) {
	const run, allowed = 24 * time.Hour, 2
	synctest.Test(t, func(t *testing.T) {
		job, slow := largeBookJob(), &slowBook{run: run}
		job.Checkpoints = allowed
		s := &side{job: job, prover: trace.Honest(slow)}
		ctx, cancel := context.WithTimeout(t.Context(), run/2)
		defer cancel()
		s.prover.Run(ctx, job, &s.traceFile, nil)
		if s.root = must(s.prover.Run(t.Context(), job, &s.traceFile, nil)); slow.kept != allowed {
			t.Errorf("over a restart, it kept %d", slow.kept)
		}
		q, began := question(step, trace.Span{First: bookSteps, Last: bookSteps}), time.Now()
		if s.answer(q); time.Since(began) > trace.ReplayTime(job.Task.Spec, q, run) {
			t.Errorf("its answer took %v", time.Since(began))
		}
	})
}
