package referee

import (
	"bytes"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
)

// furthest notes the last step that any instance of the logbook has taken.
type furthest struct {
	program.Program
	step *byte
}

func (p furthest) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	return moodyInstance{m, func() error {
		state := must(m.Save(false)) // it ends in the count of steps
		*p.step = max(*p.step, state[len(state)-8])
		return nil
	}}, err
}

func TestAnAnswerAboutAnExecutablesStepTakesNoLaterOne(t *testing.T) {
	job := bookJob(nil)
	job.Task.Spec.Args[2] = "41"
	worker := commit(trace.Honest(book), job)
	for _, s := range []uint64{1, 7, 8, 17, 31, 32} {
		var taken byte
		worker.prover = trace.Honest(furthest{book, &taken})
		if f := examineWith(book, worker.answer(stepAt(s))); f.Ruling != nil || f.Unavailable || uint64(taken) != s {
			t.Errorf("asked about step %d, the worker goes on to step %d, and the referee finds %s", s, taken, describe(f))
		}
	}
}

// unsteady is a machine whose first instance has a wrong bit in each state that it saves. No mark shows that.
type unsteady struct {
	program.Program
	started *bool
	at      int
}

type unsteadyInstance struct {
	program.Instance
	at int
}

func (p unsteady) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	if *p.started {
		return m, err
	}
	*p.started = true
	return unsteadyInstance{m, p.at}, err
}

func (m unsteadyInstance) Save(keep bool) ([]byte, error) {
	state, err := m.Instance.Save(keep)
	state = bytes.Clone(state)
	state[(m.at+len(state))%len(state)] ^= 1
	return state, err
}

func TestABitThatFlipsDuringAnAnswerDoesNotConvictATrueRun(t *testing.T) {
	job := bookJob(nil)
	job.Task.Spec.Args[2] = "41"
	worker := commit(trace.Honest(book), job)
	for _, s := range []uint64{0, 1, 7, 8, 9, 31, 40, 41} {
		for _, at := range []int{0, 20, -1, -9} {
			worker.prover = trace.Honest(unsteady{book, new(bool), at})
			if f := examineWith(book, worker.answer(stepAt(s))); f.Ruling != nil {
				t.Errorf("step %d, byte %d: %s", s, at, describe(f))
			}
		}
	}
}
