package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/local"
)

func TestALiarThatNeverAnswersIsNamedInAnExecutable(t *testing.T) {
	for _, misdeed := range []string{"flip:seed=3,step=2500", "lie:seed=7,step=5"} {
		t.Run(misdeed, func(t *testing.T) {
			d := newDesk(t).replays(false)
			eve, err := d.AddWorker(t.Context(), local.Worker{Name: "eve", Owner: "eve", Slots: 1, Misbehave: misdeed})
			d.must(err)
			d.sh(0, "echo warm >forcing; twinstep program add model"+inDays+"-- ./model 0 forcing")
			d.sh(0, `echo '{"name": "run", "program": "model", "args": ["0", "forcing"]}' >jobs; twinstep submit jobs --batch night`)
			d.until("the liar has committed", func() bool { return strings.Contains(d.sh(0, "twinstep job night run --json"), `"committed"`) })
			done, err := eve.Misdeeds()
			d.must(err)
			eve.Kill()

			d.staffed().replays(true).until("there is a verdict", func() bool { return strings.Contains(d.sh(0, "twinstep verdicts --json"), "eve") })
			var verdict struct {
				ID, Kind string
				Step     uint64
			}
			if d.must(json.Unmarshal([]byte(d.sh(0, "twinstep verdicts --json")), &verdict)); len(done) != 1 || verdict.Kind != "wrong-step" || verdict.Step != done[0].Step {
				t.Fatalf("the worker did %+v, and the verdict is %+v", done, verdict)
			}
			var checkpoint struct{ CA string }
			d.must(json.Unmarshal([]byte(d.sh(0, "twinstep checkpoint --json 2>/dev/null")), &checkpoint))
			said := d.sh(0, fmt.Sprintf("twinstep wait night && twinstep evidence %s >proof && env -u TWINSTEP_TOKEN twinstep verify proof --ca %s", verdict.ID, checkpoint.CA))
			if t.Log(said); !strings.Contains(said, fmt.Sprintf("eve, owned by eve, got step %d wrong", verdict.Step)) || !strings.Contains(said, "absence") {
				t.Error("the evidence does not name the step")
			}
		})
	}
}
