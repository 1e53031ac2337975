package coordinator_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	"github.com/twinstep/twinstep/internal/storage/evidence"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func trueOutput(input string, steps int) []byte {
	m := must(ocean.Program{}.Start(program.Job{Input: []byte(input)}))
	defer m.Close()
	for range steps {
		must(0, m.Step())
	}
	return bytes.Clone(m.Memory())
}

func (r *rig) outputs(batch string) map[string][]byte {
	outputs := map[string][]byte{}
	for output, err := range r.Outputs(r.ctx, batch) {
		outputs[must(output, err).Job] = output.Data
	}
	return outputs
}

func TestBlobsCarryAJobThroughADisputeToEvidenceAndAcceptance(t *testing.T) {
	long.Test(t)
	r := newRig(t, 3)
	input := "nx=64 ny=64 seed=" + strings.Repeat("0", content.MaxInlineBytes) + "7 wind=100"
	r.hire("north", "")
	r.hire("rogue", "lie:step=123")
	r.submit("night", nil, 300, input)
	r.until("the liar is named", func() bool { return len(collect(r.Verdicts(r.ctx, ""))) > 0 })
	r.hire("south", "")
	must(r.Wait(r.ctx, "night"))
	if got := r.outputs("night")["j0"]; len(got) <= content.MaxInlineBytes || !bytes.Equal(got, trueOutput(input, 300)) {
		t.Errorf("the output of %d bytes is wrong, or no blob", len(got))
	}

	var file bytes.Buffer
	must(0, r.WriteEvidence(r.ctx, &file, collect(r.Verdicts(r.ctx, ""))[0].Id))
	proof := must(evidence.Verify(r.ctx, &file, referee.By(ocean.Program{})))
	if proof.Owner != "rogue" || proof.Ruling.Step != 123 {
		t.Errorf("the evidence proves %+v", proof)
	}

	audit := must(last(r.Audit(r.ctx, &pb.AuditRequest{Owner: "south"})))
	if audit.Confirmed != 1 || audit.Alarms != 0 {
		t.Errorf("the audit is %v", audit)
	}
}

func TestAuditsFindColludersAndATrustedShareStopsThem(t *testing.T) {
	long.Test(t)
	r := newRig(t, 1)
	const jobs, steps = 6, 4000
	var inputs []string
	for seed := range jobs {
		inputs = append(inputs, fmt.Sprintf("nx=4 ny=4 seed=%d wind=100", seed))
	}
	// On a busy worker a trusted replay would race their slow runs, and catch them.
	const pool = "referee/node-1"
	r.until("the node's replays are drained", func() bool {
		_, err := r.TakeAction(r.ctx, pool, pb.Action_ACTION_DRAIN)
		return err == nil
	})
	r.hire("bonnie", "lie:seed=7,step=2000")
	r.hire("clyde", "lie:seed=7,step=2000")
	r.submit("open", nil, steps, inputs...)
	// A sampled stretch refutes one such job in a thousand.
	r.until("most are accepted", func() bool { return must(r.Batch(r.ctx, "open")).Accepted >= jobs/2 })
	accepted := must(r.Cancel(r.ctx, "open")).Accepted
	must(r.TakeAction(r.ctx, pool, pb.Action_ACTION_REINSTATE))
	results := collect(r.Results(r.ctx, "open"))

	audit := func(request *pb.AuditRequest) *pb.AuditResponse {
		return must(last(r.Audit(r.ctx, request)))
	}
	// A flipped bit can fade, and then only the trace is wrong.
	var wrong uint32
	for name, output := range r.outputs("open") {
		if i := must(strconv.Atoi(name[1:])); !bytes.Equal(output, trueOutput(inputs[i], steps)) {
			wrong++
		}
	}
	one := results[slices.IndexFunc(results, func(r *pb.JobResult) bool { return r.Result.Root != nil })].Name
	if b := audit(&pb.AuditRequest{Batch: "open", Job: one}); b.Jobs != 1 || b.Alarms+b.WrongTraces != 1 {
		t.Errorf("the audit of one job is %v", b)
	}
	if b := audit(&pb.AuditRequest{Worker: "bonnie"}); b.Jobs != accepted || b.Alarms != wrong || b.WrongTraces != accepted-wrong {
		t.Errorf("the audit of a worker is %v", b)
	}
	if n := len(collect(r.Alarms(r.ctx, "open"))); n != int(wrong) || must(r.Batch(r.ctx, "open")).Alarms != wrong {
		t.Errorf("there are %d alarms on %d wrong results", n, wrong)
	}
	if n := len(r.outputs("open")); n != int(accepted-wrong) {
		t.Errorf("%d outputs are handed over, of which only %d are right", n, accepted-wrong)
	}
	if !slices.EqualFunc(results, collect(r.Results(r.ctx, "open")), func(a, b *pb.JobResult) bool { return proto.Equal(a.Result, b.Result) }) {
		t.Error("an audit changed the results")
	}

	for _, owner := range []string{"bonnie", "clyde"} {
		must(0, r.SuspendOwner(r.ctx, owner, false))
	}
	r.submit("guarded", &pb.BatchOptions{TrustedShare: 1}, steps, inputs...)
	r.until("a colluder is named", func() bool { return len(collect(r.Verdicts(r.ctx, "guarded"))) > 0 })
	r.hire("north", "")
	r.hire("south", "")
	must(r.Wait(r.ctx, "guarded"))
	outputs := r.outputs("guarded")
	for i, input := range inputs {
		if !bytes.Equal(outputs[fmt.Sprint("j", i)], trueOutput(input, steps)) {
			t.Errorf("job %d was not accepted with the true output", i)
		}
	}
	if b := audit(&pb.AuditRequest{Batch: "guarded"}); b.Confirmed != jobs || b.Alarms != 0 {
		t.Errorf("the audit of the guarded batch is %v", b)
	}
	if _, err := last(r.Audit(r.ctx, &pb.AuditRequest{Batch: "open", Owner: "north"})); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("auditing an owner where it vouched for nothing got %v", err)
	}
}
