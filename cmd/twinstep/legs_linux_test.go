package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/local"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Two parties run every leg, so the losses and the lie fall where they are meant to. The liar's conviction
// then recalls all its earlier legs, and some of those must first have their starts computed again.
func TestARunInLegsOutlastsLostMachinesAndALiar(t *testing.T) {
	if thorough, _ := condition("thorough"); !thorough {
		t.Skip("it takes most of a minute; set TWINSTEP_THOROUGH=1")
	}
	const legs, lyingLeg = 20, 14
	l := newLoss(t, 1, true)
	north, trial := l.add(local.Worker{Name: "north-0", Owner: "north"}), l.add(local.Worker{Name: "sound", Owner: "liar"})
	l.twinstep("submit", "night.jsonl", "--batch", "whole", "--both-at-once", "--run-time", "30s", "--wait")
	whole, err := l.Client.Job(t.Context(), "whole", "run")
	l.must(err, trial.Stop())
	leg := whole.Job.Result.Steps / legs
	lie := (lyingLeg-1)*leg + leg/2
	l.join("liar", fmt.Sprint("lie:step=", lie))
	l.twinstep("submit", "night.jsonl", "--batch", "night", "--leg", fmt.Sprint(leg))

	for lost := uint32(3); lost <= legs; lost += 3 {
		if lost == lyingLeg+1 {
			l.awaitJob("a verdict", func(story *pb.GetJobResponse) bool { return len(story.Verdicts) > 0 })
			l.shell("twinstep job night run --out so-far; test $? = 3")
			l.join("east", "")
		}
		l.awaitJob(fmt.Sprint(north.Name, " to be given leg ", lost), func(story *pb.GetJobResponse) bool {
			return story.Job.Leg.Number >= lost && slices.ContainsFunc(story.Job.Attempts, func(a *pb.Attempt) bool {
				return story.Workers[a.Worker] == north.Name && a.State == pb.AttemptState_ATTEMPT_STATE_RUNNING
			})
		})
		north.Kill()
		north = l.add(local.Worker{Name: fmt.Sprint("north-", lost), Owner: "north"})
	}
	story := l.awaitJob("a result", func(story *pb.GetJobResponse) bool { return story.Job.Result != nil })
	l.twinstep("wait", "night")
	told := l.twinstep("job", "night", "run")
	t.Log(told)
	if len(story.EarlierLegs) < legs-1 || story.Job.Result.Steps != whole.Job.Result.Steps || len(story.Verdicts) != 1 || story.Verdicts[0].Ruling.Step != lie {
		t.Fatalf("the lie was in step %d:\n%s", lie, told)
	}
	if said := l.checkOutput(); strings.Count(said, "every pair") != 2 {
		t.Errorf("the receipt and the report say:\n%s", said)
	}
	l.shell("test -s so-far/log && cmp -n $(stat -c %s so-far/log) so-far/log log && ! cmp -s so-far/log log")
	if proof := l.shell(fmt.Sprintf("twinstep evidence %d >proof && twinstep verify proof --ca $(sed -n 's/^cluster  //p' proof)", story.Verdicts[0].Id)); !strings.Contains(proof, fmt.Sprint("step ", lie)) {
		t.Errorf("the lie was in step %d:\n%s", lie, proof)
	}
}
