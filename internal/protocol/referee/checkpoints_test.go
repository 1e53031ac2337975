package referee

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/logbook"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const largeBookBytes = 176 << 20

// largeBookJob returns a job of the logbook that may use so much memory.
func largeBookJob() trace.Job {
	job := bookJob(nil)
	job.Task.Spec.Bundle = &pb.Bundle{MemoryBytes: largeBookBytes, DiskBytes: 16 << 20, StepMs: time.Hour.Milliseconds()}
	return job
}

// A slowBook is the logbook, whose steps take time on the test's clock.
type slowBook struct {
	logbook.Program
	run     time.Duration // of a whole job
	failsAt uint64        // or 0
	bytes   uint64        // of its state, or 0 if that fills its memory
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

func (m slowInstance) SavedBytes() uint64 { return cmp.Or(m.book.bytes, largeBookBytes) }

func (m slowInstance) Save(keep bool) ([]byte, error) {
	if keep {
		m.book.kept++
	}
	return m.Instance.Save(keep)
}

func TestAnExecutableKeepsCheckpointsByTheClockAndItsRootIsTheSame(t *testing.T) {
	job := largeBookJob()
	root := commit(trace.Honest(book), job).root
	for run, want := range map[time.Duration]int{time.Minute: 0, 15 * time.Minute: 2, 24 * time.Hour: 11} {
		synctest.Test(t, func(t *testing.T) {
			slow := &slowBook{run: run}
			if s := commit(trace.Honest(slow), job); slow.kept != want || !bytes.Equal(s.root, root) {
				t.Errorf("a run of %v keeps %d checkpoints, and has the root %x", run, slow.kept, s.root)
			}
		})
	}
}

func TestAStateFarBelowItsLimitIsOpenedFromANearbyCheckpoint(t *testing.T) {
	const run = 20 * time.Second
	synctest.Test(t, func(t *testing.T) {
		job := largeBookJob()
		s := commit(trace.Honest(&slowBook{run: run, bytes: 1 << 20}), job)
		began := time.Now()
		s.answer(question(step, trace.Span{First: bookSteps, Last: bookSteps}))
		if took := time.Since(began); took > run/2 {
			t.Errorf("the answer about the last step of a run of %v takes %v", run, took)
		}
	})
}

func TestNoAnswerReplaysForLongerThanTheLeaderAllows(t *testing.T) {
	long.Test(t)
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

// busyBookJob is largeBookJob with stretches of two steps, so that any step can be near a checkpoint.
func busyBookJob(checkpoints int) trace.Job {
	job := largeBookJob()
	job.Task.Spec.Layout, job.Checkpoints = &pb.Layout{StretchStates: 2, FingerprintBytes: 4}, checkpoints
	return job
}

func TestARestartLosesAnEighthOfALongRunOrAnHour(t *testing.T) {
	for _, checkpoints := range []int{1, 2, trace.MaxCheckpoints} {
		for _, run := range []time.Duration{4 * time.Hour, 48 * time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				job, prover := busyBookJob(checkpoints), trace.Honest(&slowBook{run: run})
				s, stretch := &side{job: job, prover: prover}, 2*run/bookSteps
				// Each life takes the run a fifth further, and so loses what is left of one leg.
				for reached := run / 5; reached < run; reached += run / 5 {
					ctx, cancel := context.WithCancel(t.Context())
					began := time.Now()
					prover.Run(ctx, job, &s.traceFile, func(step uint64) {
						if time.Duration(step)*run/bookSteps >= reached {
							cancel()
						}
					})
					cancel()
					if lost := time.Since(began) - run/5; lost > min((reached-run/5)/8, time.Hour)+2*stretch {
						t.Errorf("with %d checkpoints, a restart after %v lost %v", checkpoints, reached-run/5, lost)
					}
				}
				if !bytes.Equal(must(prover.Run(t.Context(), job, &s.traceFile, nil)), commit(trace.Honest(book), job).root) {
					t.Error("it has another root")
				}
			})
		}
	}
}

func TestARunHoldsNoMoreCheckpointsThanItsWorkerHasDiskFor(t *testing.T) {
	const run, allowed, memoryChunks = 24 * time.Hour, 2, 16
	synctest.Test(t, func(t *testing.T) {
		job, slow := busyBookJob(allowed), &slowBook{run: run}
		job.Task.Spec.Args[0] = fmt.Sprint(memoryChunks)
		withNone := commit(trace.Honest(book), job).traceFile.Size()
		s := &side{job: job, prover: trace.Honest(slow)}
		ctx, cancel := context.WithTimeout(t.Context(), run/2)
		defer cancel()
		s.prover.Run(ctx, job, &s.traceFile, nil)
		s.root = must(s.prover.Run(t.Context(), job, &s.traceFile, nil))
		// Each checkpoint also leaves the last chunk of the log behind.
		if held := (s.traceFile.Size() - withNone) / (memoryChunks * chunk.MaxBytes); held != allowed || slow.kept < 10*allowed {
			t.Errorf("over a restart it wrote %d, and its file has room for %d", slow.kept, held)
		}
		q, began := question(step, trace.Span{First: bookSteps, Last: bookSteps}), time.Now()
		if s.answer(q); time.Since(began) > trace.ReplayTime(job.Task.Spec, q, run) {
			t.Errorf("its answer took %v", time.Since(began))
		}
	})
}

// overwriting is a trace file that fails halfway through one of the writes over an old checkpoint.
type overwriting struct {
	*trace.MemoryFile
	writesLeft int
}

func (f *overwriting) WriteAt(p []byte, offset int64) (int, error) {
	if f.writesLeft--; f.writesLeft < 0 {
		f.MemoryFile.WriteAt(noise(1, len(p)/2), offset)
		return 0, errors.New("the power is cut")
	}
	return f.MemoryFile.WriteAt(p, offset)
}

func TestACrashWhileACheckpointIsWrittenOverCostsOnlyTime(t *testing.T) {
	long.Test(t)
	const run = 24 * time.Hour
	for _, checkpoints := range []int{1, 3} {
		for writes := 0; writes < 90; writes += 17 {
			synctest.Test(t, func(t *testing.T) {
				job := busyBookJob(checkpoints)
				s := &side{job: job, prover: trace.Honest(&slowBook{run: run})}
				began := time.Now()
				if _, err := s.prover.Run(t.Context(), job, &overwriting{&s.traceFile, writes}, nil); err == nil {
					t.Fatal("it did not crash")
				}
				// The run ends with no further checkpoint, so the damaged one is still there for the answers.
				reached, taken := time.Since(began), 0
				s.prover = trace.Honest(tampered{book, func(uint64, program.Instance) { taken++ }})
				if s.root = must(s.prover.Run(t.Context(), job, &s.traceFile, nil)); !bytes.Equal(s.root, commit(trace.Honest(book), job).root) {
					t.Fatal("it has another root")
				}
				if lost := reached - (run - time.Duration(taken)*run/bookSteps); checkpoints > 1 && lost > time.Hour+4*run/bookSteps {
					t.Errorf("a crash after %v lost %v", reached, lost)
				}
				s.prover = trace.Honest(book)
				for at := uint64(1); at < bookSteps; at += 13 {
					if f := examineWith(book, s.answer(question(step, trace.Span{First: at, Last: at}))); f.Unavailable || f.Ruling != nil {
						t.Fatalf("after %d writes, step %d is found to be %s", writes, at, describe(f))
					}
				}
			})
		}
	}
}
