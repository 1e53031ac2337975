package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// These tests lose real workers in the middle of one job, whose run takes some seconds.

const (
	// The executable has memory, a file that it appends to, one that it rewrites, and a scratch file that it reads back at the end.
	modelWithFiles = `#include <stdio.h>
#include <stdlib.h>
static unsigned long field[1 << 16];
int main(int n, char **v) {
  FILE *log = fopen("log", "w"), *scratch = tmpfile();
  unsigned long x = 1, sum = 0;
  for (long day = atol(v[1]); day > 0; day--) {
    for (long i = 0; i < 10000000; i++) x ^= x << 13, x ^= x >> 7, x ^= x << 17, field[i & 65535] += x;
    FILE *restart = fopen("restart", "w");
    fwrite(field, 8, 1 << 13, restart), fclose(restart), fwrite(field, 8, 99, scratch), fprintf(log, "%lu\n", x), fflush(log);
  }
  for (rewind(scratch); fread(&x, 8, 1, scratch);) sum += x;
  fprintf(log, "%lu\n", sum);
}
`
	oceanInput = "nx=64 ny=64 seed=1 wind=100"
	modelDays  = "400"
)

// A loss is a cluster with that one job.
type loss struct {
	*realProgram
	executable bool
	oceanSteps uint64
	// midway is a step well into the run, and well before its end.
	midway uint64
}

func newLoss(t *testing.T, nodes int, executable bool, edits ...func(*config.Config)) *loss {
	long.Test(t)
	if _, err := exec.LookPath("gcc"); executable && err != nil {
		t.Skip("it needs gcc")
	} else if executable {
		jailtest.Require(t, jail.Probe())
	}
	t.Parallel()
	l := &loss{realProgram: &realProgram{site: startSite(t, nodes, edits...), home: t.TempDir()}, executable: executable}
	// The race detector slows a built-in program many times over, so its length comes from a trial.
	const trialSteps, runTime = 5000, 9 * time.Second
	trial := l.site.command("run", "--program", "ocean", "--steps", fmt.Sprint(trialSteps), "--input", oceanInput)
	l.must(trial.Run())
	l.oceanSteps = uint64(trialSteps * runTime / (trial.ProcessState.UserTime() + trial.ProcessState.SystemTime()))
	l.midway = l.oceanSteps / 4
	job := fmt.Sprintf(`{"name": "run", "program": "ocean", "steps": %d, "input": %q}`, l.oceanSteps, oceanInput)
	if executable {
		l.must(os.WriteFile(filepath.Join(l.home, "model.c"), []byte(modelWithFiles), 0o600))
		l.shell("gcc -O1 -o model model.c && twinstep program add model --jail-only --memory-mib 32 -- ./model 1")
		job, l.midway = `{"name": "run", "program": "model", "args": ["`+modelDays+`"]}`, 70
	}
	l.must(os.WriteFile(filepath.Join(l.dir, "night.jsonl"), []byte(job), 0o600))
	return l
}

func forBothKinds(t *testing.T, test func(*testing.T, *loss), edits ...func(*config.Config)) {
	t.Parallel()
	t.Run("step function", func(t *testing.T) { test(t, newLoss(t, 1, false, edits...)) })
	t.Run("executable", func(t *testing.T) { test(t, newLoss(t, 1, true, edits...)) })
}

func (l *loss) begin() { l.twinstep("submit", "night.jsonl", "--batch", "night", "--run-time", "30s") }

func (l *loss) add(w local.Worker) *local.Process {
	p, err := l.AddWorker(l.t.Context(), w)
	l.must(err)
	return p
}

// join is hire without the wait for the worker to enrol.
func (l *loss) join(name, misbehave string) *local.Process {
	return l.add(local.Worker{Name: name, Owner: name, Misbehave: misbehave})
}

// awaitJob gives up once the job stands still. How long its runs take depends on the machine's load.
func (l *loss) awaitJob(what string, done func(*pb.GetJobResponse) bool) (story *pb.GetJobResponse) {
	l.t.Helper()
	furthest := map[uint64]uint64{} // by attempt
	for story == nil || !done(story) {
		if err := l.Until(l.t.Context(), what, func() (moved bool, err error) {
			story, err = l.Client.Job(l.t.Context(), "night", "run")
			for _, a := range story.GetJob().GetAttempts() {
				if step := a.Running.GetStep(); step > furthest[a.Id] {
					furthest[a.Id], moved = step, true
				}
			}
			return err == nil && (moved || done(story)), err
		}); err != nil {
			l.t.Fatalf("%v\n%s%s", err, l.twinstep("job", "night", "run"), l.twinstep("status", "night"))
		}
	}
	return story
}

// awaitStep waits until the leader has heard that a worker has come so far, and returns how far it is.
func (l *loss) awaitStep(w *local.Process, step uint64) (reached uint64) {
	l.t.Helper()
	l.awaitJob(fmt.Sprint(w.Name, " to pass step ", step), func(story *pb.GetJobResponse) bool {
		return slices.ContainsFunc(story.Job.Attempts, func(a *pb.Attempt) bool {
			reached = a.Running.GetStep()
			return story.Workers[a.Worker] == w.Name && reached >= step
		})
	})
	return reached
}

func (l *loss) lose(w *local.Process) {
	l.t.Helper()
	l.awaitStep(w, l.midway)
	w.Kill()
}

// expect waits for the result, and requires these attempts, the right output, a sound receipt and no verdict.
// It returns what the receipt and the report say.
func (l *loss) expect(attempts string) (said string) {
	l.t.Helper()
	story := l.awaitJob("a result", func(story *pb.GetJobResponse) bool { return story.Job.Result != nil })
	var got []string
	for _, a := range story.Job.Attempts {
		got = append(got, nodeName.ReplaceAllString(story.Workers[a.Worker], "node")+" "+partOf(a))
	}
	if story.Job.Result.Outcome != pb.Outcome_OUTCOME_ACCEPTED || len(story.Verdicts) > 0 || strings.Join(got, ", ") != attempts {
		l.t.Fatalf("got %s\nwant %s\n%s", strings.Join(got, ", "), attempts, l.twinstep("job", "night", "run"))
	}
	return l.checkOutput()
}

func (l *loss) checkOutput() (said string) {
	l.t.Helper()
	l.shell("twinstep results night --out out")
	if l.executable {
		l.shell("./model " + modelDays + " && cmp log out/run/log && cmp restart out/run/restart")
	} else {
		l.shell(fmt.Sprintf("twinstep run --program ocean --steps %d --input '%s' --out truth && cmp truth out/run*", l.oceanSteps, oceanInput))
	}
	var checkpoint struct{ CA string }
	l.must(json.Unmarshal([]byte(l.twinstep("checkpoint", "--json")), &checkpoint))
	return l.shell("twinstep receipt night >receipt && twinstep verify receipt --output out --ca " + checkpoint.CA + " && twinstep report night")
}

var nodeName = regexp.MustCompile(`^node-\d$`)

func partOf(a *pb.Attempt) string {
	switch {
	case a.Refuted != nil:
		return "is refuted"
	case a.FinishedBy != 0:
		return "is finished"
	case a.State == pb.AttemptState_ATTEMPT_STATE_FINISHED:
		return "finishes"
	case a.Finishes != 0:
		return "fails to finish"
	case a.Root == nil:
		return "is lost"
	case a.Owner == "referee":
		return "replays"
	case a.Inherits != 0:
		return "takes over"
	}
	return "runs"
}

func TestALostFirstRunIsFinished(t *testing.T) {
	forBothKinds(t, func(t *testing.T, l *loss) {
		first := l.join("north", "")
		l.begin()
		l.lose(first)
		l.join("south", "")
		if said := l.expect("north is finished, south runs, node finishes"); !strings.Contains(said, "a trusted worker took the steps") {
			t.Error(said)
		}
	})
}

func TestALostCheckIsFinished(t *testing.T) {
	forBothKinds(t, func(_ *testing.T, l *loss) {
		first := l.join("north", "")
		l.begin()
		l.awaitStep(first, 1)
		l.lose(l.join("south", ""))
		l.expect("north runs, south is finished, node finishes")
	})
}

func TestALostPairIsReplayed(t *testing.T) {
	l := newLoss(t, 1, false)
	first := l.join("north", "")
	l.begin()
	l.lose(first)
	l.lose(l.join("south", ""))
	l.join("east", "")
	l.expect("north is lost, south is lost, east runs, node replays")
}

func TestALostLiarIsRefutedByItsPrefix(t *testing.T) {
	forBothKinds(t, func(t *testing.T, l *loss) {
		lie := l.midway / 2
		liar := l.join("liar", fmt.Sprint("lie:step=", lie))
		l.begin()
		l.lose(liar)
		l.join("south", "")
		l.join("east", "")
		story := l.awaitJob("a result", func(story *pb.GetJobResponse) bool { return story.Job.Result != nil })
		l.checkOutput()
		if steps := story.Job.Attempts[0].Refuted; steps.GetFirst() > lie || steps.GetLast() < lie {
			t.Errorf("it lied in step %d, and is refuted in {%v}", lie, steps)
		}
	})
}

func TestALostRunIsReplayedIfItsFinisherFlipsABit(t *testing.T) {
	l := newLoss(t, 1, false)
	l.hire("faulty", fmt.Sprint("flip:step=", l.oceanSteps-100))
	l.twinstep("workers", "trust", "faulty")
	l.replays(false)
	first := l.join("north", "")
	l.begin()
	l.awaitStep(first, 1)
	// In a fleet that is mostly rented, a trusted worker waits for the finish. In any other it replays the job at once.
	l.hire("south", "")
	l.twinstep("owner", "add", "south", "--slots", "1000", "--interchangeable")
	l.lose(first)
	l.awaitJob("a finish", func(story *pb.GetJobResponse) bool { return len(story.Job.Attempts) == 3 })
	l.replays(true)
	l.expect("north is lost, south runs, faulty fails to finish, node replays")
}

func TestALostRunIsReplayedIfItsStateIsWithheld(t *testing.T) {
	l := newLoss(t, 1, false)
	first := l.join("north", "")
	l.begin()
	l.lose(first)
	l.join("south", "withhold")
	l.expect("north is lost, south runs, node replays")
}

func TestALostRunIsFinishedUnderANewLeader(t *testing.T) {
	l := newLoss(t, 3, false)
	first := l.join("north", "")
	l.begin()
	depose := func() {
		leader, err := l.Healthy(t.Context())
		l.must(err, leader.Restart())
	}
	l.awaitStep(first, 1)
	depose()
	l.lose(first)
	l.awaitStep(l.join("south", ""), 1)
	depose()
	l.expect("north is finished, south runs, node finishes")
}

// spotFleet starts the first machine of an interchangeable owner, and returns the way to start its heir.
func (l *loss) spotFleet(flags ...string) (first *local.Process, heir func() *local.Process) {
	l.replays(false)
	l.twinstep("owner", "add", "cloud", "--slots", "32", "--interchangeable")
	first = l.add(local.Worker{Name: "spot-1", Owner: "cloud", Flags: flags})
	l.begin()
	l.awaitStep(first, l.midway)
	return first, func() *local.Process {
		heir := l.add(local.Worker{Name: "spot-2", Owner: "cloud", Flags: flags})
		l.awaitJob("an heir", func(story *pb.GetJobResponse) bool { return len(story.Job.Attempts) > 1 })
		l.join("south", "")
		return heir
	}
}

const inherited = "going on from another machine's checkpoint"

func TestALostMachinesHeirGoesOnFromTheSharedFolderAndEmptiesIt(t *testing.T) {
	forBothKinds(t, func(t *testing.T, l *loss) {
		shared := t.TempDir()
		first, startHeir := l.spotFleet("--shared", shared)
		if l.executable {
			l.must(first.StopWith(syscall.SIGTERM))
		}
		first.Kill()
		heir := startHeir()
		said := l.expect("spot-1 is lost, spot-2 takes over, south runs")
		if strings.Count(said, "interchangeable") != 2 {
			t.Errorf("the receipt and the report say:\n%s", said)
		}
		left, err := os.ReadDir(shared)
		if log := heir.Log(1 << 16); !strings.Contains(log, inherited) || strings.Contains(log, "cannot") || len(left) > 0 || err != nil {
			t.Errorf("it left %v (%v), and said:\n%s", left, err, log)
		}
	})
}

func TestALostMachinesHeirStartsAgainIfTheSharedCheckpointsAreForged(t *testing.T) {
	l, shared := newLoss(t, 1, false), t.TempDir()
	first, startHeir := l.spotFleet("--shared", shared)
	first.Kill()
	files, err := filepath.Glob(filepath.Join(shared, "*", strings.Repeat("?", 64)+".*"))
	l.must(err)
	for _, path := range files {
		data, err := os.ReadFile(path)
		data[len(data)-1000] ^= 1
		l.must(err, os.WriteFile(path, data, 0o600))
	}
	heir := startHeir()
	l.expect("spot-1 is lost, spot-2 takes over, south runs")
	if log := heir.Log(1 << 16); !strings.Contains(log, "its state is not that of its last leaf") {
		t.Error(log)
	}
}

// neverGiveUp has a cluster wait for a worker that has gone. By default it rightly closes the run of one whose restart takes a few seconds.
func neverGiveUp(c *config.Config) {
	c.ProgressTimeoutMs, c.AnswerTimeoutMs = local.LongestWait.Milliseconds(), 3*local.LongestWait.Milliseconds()
}

func TestALostWorkerThatHadNoticeGoesOnFromWhereItWas(t *testing.T) {
	forBothKinds(t, func(t *testing.T, l *loss) {
		l.replays(false)
		first := l.add(local.Worker{Name: "north", Owner: "north", Flags: []string{"--grace", "2s"}})
		l.begin()
		warned := l.awaitStep(first, l.midway)
		l.must(first.StopWith(syscall.SIGTERM), first.Start())
		l.join("south", "")
		l.expect("north runs, south runs")
		var saved uint64
		log := first.Log(1 << 16)
		_, after, _ := strings.Cut(log, "does not end in time\" attempt=1 step=")
		if fmt.Sscan(after, &saved); saved < warned || !strings.Contains(log, "resuming") || strings.Contains(log, "cannot") {
			t.Errorf("it had notice at step %d, and said:\n%s", warned, log)
		}
	}, neverGiveUp)
}
