package main

import (
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/testbed/local"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func (l *loss) joinWithIdleSlots(name, misbehave string) *local.Process {
	return l.add(local.Worker{Name: name, Owner: name, Slots: 4, Misbehave: misbehave})
}

// neverLate adds a quarter of this timeout to deadlines. A checker is rightly started beside a first run that is late, and then gets no hints.
func neverLate(c *config.Config) { c.ProgressTimeoutMs = 4 * local.LongestWait.Milliseconds() }

func (l *loss) wantPiecesJoined(w *local.Process) {
	if log := w.Log(1 << 20); !strings.Contains(log, "joined a piece") || strings.Contains(log, "giving an attempt back") {
		l.t.Errorf("want pieces joined, and nothing given back:\n%s\n%s", log, l.twinstep("job", "night", "run"))
	}
}

func TestACheckerWithIdleSlotsJoinsPiecesToTheNativeOutput(t *testing.T) {
	l := newLoss(t, 3, true, neverLate)
	l.replays(false)
	first := l.joinWithIdleSlots("north", "")
	l.begin()
	l.awaitStep(first, 1)
	checker := l.joinWithIdleSlots("south", "")
	l.awaitJob("the first root", func(story *pb.GetJobResponse) bool { return story.Job.Attempts[0].Root != nil })
	first.Kill() // so the output is the checker's
	l.expect("north runs, south runs")
	l.wantPiecesJoined(checker)
}

func TestALiarThatGivesHintsIsConvictedAtItsStep(t *testing.T) {
	const step = 200
	l := newLoss(t, 1, true, neverLate)
	l.replays(false)
	liar := l.joinWithIdleSlots("north", "lie:step=200")
	l.begin()
	l.awaitStep(liar, 1)
	checker := l.joinWithIdleSlots("south", "")
	story := l.awaitJob("a verdict", func(story *pb.GetJobResponse) bool { return len(story.Verdicts) > 0 })
	if v := story.Verdicts[0]; len(story.Verdicts) != 1 || v.Worker != liar.Name || v.Ruling.Step != step {
		t.Errorf("the verdicts are %v", story.Verdicts)
	}
	l.wantPiecesJoined(checker)
}
