package demo

import (
	"strings"
	"testing"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The whole demo is tested through its command, in cmd/twinstep.

func TestTheCheatsNeverGoWrongInTheSameStep(t *testing.T) {
	for range 100 {
		plans, steps := drawPlans(2), map[string]bool{}
		for _, plan := range plans {
			_, step, _ := strings.Cut(plan, "step=")
			steps[step] = true
		}
		if len(plans) != 2 || !steps["1"] || !steps["2"] {
			t.Fatalf("the plans for jobs of two steps are %v", plans)
		}
	}
}

func TestAVerdictWithoutItsConfessionFailsTheDemo(t *testing.T) {
	confessions := map[string][]cheat.Misdeed{"liar": {{Misdeed: "lie", Attempt: "4", Step: 70}}}
	check := func(worker string, attempt, step uint64) error {
		ruling := &pb.Ruling{Kind: pb.VerdictKind_VERDICT_KIND_WRONG_STEP, Step: step}
		_, err := matchConfessions([]*pb.Verdict{{Worker: worker, Attempt: attempt, Ruling: ruling}}, confessions)
		return err
	}
	if err := check("liar", 4, 70); err != nil {
		t.Error(err)
	}
	if check("honest", 4, 70) == nil || check("liar", 5, 70) == nil || check("liar", 4, 71) == nil {
		t.Error("a verdict on another worker, attempt or step passed")
	}
}

func TestAWrongOrMissingOutputFailsTheDemo(t *testing.T) {
	jobs := []client.Job{{Name: "a", Steps: 1, Input: []byte("nx=2 ny=2 seed=1 wind=1")}}
	m, err := ocean.Program{}.Start(program.Job{Input: jobs[0].Input})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	outputs := map[string][]byte{"a": m.Memory()}
	if compare(t.Context(), jobs, outputs) == nil || compare(t.Context(), jobs, nil) == nil {
		t.Error("it passed")
	}
	if err := m.Step(); err != nil {
		t.Fatal(err)
	}
	if err := compare(t.Context(), jobs, outputs); err != nil {
		t.Error(err)
	}
}
