package ledger_test

import (
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAnAnswerThatTheProgramFailsOnIsNotHeldAgainstItsWorker(t *testing.T) {
	table, job := ledgertest.NewTable(func(err error) { t.Error(err) }), ledger.JobID{Batch: 1}
	table.Do(ledgertest.Command(ledgertest.Stage("night", nil, ledgertest.Spec(0, 1, 100))))
	var held []ledger.Held
	for owner, kind := range map[string]string{"north": ledgertest.Honest, "south": ledgertest.Lie} {
		worker := table.Seat(owner, owner, ledgertest.Player{Kind: kind, Step: 5})
		grant := table.Grant(job, worker)
		grant.GetGrant().Platform = "wasm"
		table.Do(grant)
		h := table.Worker(worker).Held[0]
		if h.Task().Platform != "wasm" {
			t.Errorf("the task does not name the build that was granted: %v", h.Task())
		}
		table.Do(table.Run(h))
		held = append(held, h)
	}
	h := held[0]
	table.Do(ledgertest.Command(&ledgerpb.Answered{Attempt: h.Id, Serial: h.Serial, Finding: &pb.Finding{Unavailable: true, Failure: "it crashed"}}))
	if w := table.Worker(h.Worker); w.Suspect() || w.SuspicionMilli != 0 || !strings.HasSuffix(h.Error, "it crashed") {
		t.Errorf("the worker is %v, and the attempt %v", w.Worker, h.Attempt)
	}
}
