package estimate

import "github.com/twinstep/twinstep/internal/protocol/labs"

// A pastime names the runs whose pace is a guess at each other's.
type pastime struct {
	lab      labs.Lab
	program  string
	declared bool
}

func (t *Timing) pastime() pastime {
	return pastime{t.Queue.Lab.Name, string(t.Job.Spec.Program), t.Job.RunMs > 0}
}

// guess gives a small batch's timing the pace of its lab's last batch of that program, while the batches are many.
// It is timed only if that will not do, since a timing costs the referee a part of three runs.
func (s *State) guess(t *Timing) {
	if !s.Line.Many {
		clear(s.guesses)
		s.NeedTiming(t)
	} else if t.guess == 0 && t.Queue.Batch.Jobs <= youngJobs {
		t.guess = s.guesses[t.pastime()]
	}
}

// NeedTiming has the referee time a batch for which a guess will no longer do.
func (s *State) NeedTiming(t *Timing) {
	if t.needed = true; t.Live() {
		s.askForTiming(t)
	}
}

func (s *State) askForTiming(t *Timing) {
	if !t.asked {
		t.asked, s.untimed = true, append(s.untimed, t)
	}
}

// Guessed reports whether the only estimate is from another batch. It may be far too short, so no worker queues two such runs for a slot.
func (t *Timing) Guessed() bool { return t.guess > 0 && t.typical == 0 && t.referee == 0 }
