package referee

import (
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
