package demo

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	"github.com/twinstep/twinstep/internal/storage/evidence"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	"github.com/twinstep/twinstep/internal/testbed/promise"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An exhibit is a cheat's first verdict, and its evidence.
type exhibit struct {
	verdict *pb.Verdict
	file    []byte
}

func (d *demo) judge(ctx context.Context) error {
	d.tell.Scene("Who was caught")
	var verdicts []*pb.Verdict
	for v, err := range d.cluster.Client.Verdicts(ctx, batchName) {
		if err != nil {
			return err
		}
		verdicts = append(verdicts, v)
	}
	confessions := map[string][]cheat.Misdeed{}
	for name, p := range d.workers {
		var err error
		if confessions[name], err = p.Misdeeds(); err != nil {
			return err
		}
	}
	matched, err := matchConfessions(verdicts, confessions)
	if err != nil {
		return err
	}

	var rows [][]any
	for _, m := range fleet {
		if m.misbehave == "" {
			continue
		}
		i := slices.IndexFunc(verdicts, func(v *pb.Verdict) bool { return v.Worker == m.name })
		if i < 0 {
			return fmt.Errorf("%s was never caught", m.name)
		}
		v := verdicts[i]
		var file bytes.Buffer
		if err := d.cluster.Client.WriteEvidence(ctx, &file, v.Id); err != nil {
			return err
		}
		d.evidence = append(d.evidence, exhibit{v, file.Bytes()})
		rows = append(rows, []any{v.Worker, v.Job, v.Rounds, fmt.Sprint("wrong at step ", v.Ruling.Step),
			fmt.Sprintf("%s at step %d", matched[i].Misdeed, matched[i].Step)})
	}
	d.tell.Say("When two workers disagree, the referee narrows their runs down to the first")
	d.tell.Say("step that differs, and re-runs only that one.")
	d.tell.Table([]string{"WORKER", "JOB", "ROUNDS", "THE VERDICT", "ITS OWN CONFESSION"}, rows)
	d.tell.Confirm("All %d verdicts name the exact step, and no honest worker was blamed.", len(verdicts))
	return nil
}

// matchConfessions returns the misdeed behind each verdict, or an error if one
// has none at its step.
func matchConfessions(verdicts []*pb.Verdict, confessions map[string][]cheat.Misdeed) ([]cheat.Misdeed, error) {
	var matched []cheat.Misdeed
	for _, v := range verdicts {
		own := confessions[v.Worker]
		i := slices.IndexFunc(own, func(m cheat.Misdeed) bool {
			return m.Attempt == strconv.FormatUint(v.Attempt, 10) && m.Step == v.Ruling.GetStep()
		})
		if i < 0 || v.Ruling.GetKind() != pb.VerdictKind_VERDICT_KIND_WRONG_STEP {
			return nil, fmt.Errorf("an unjust verdict: %v, while the worker confessed to %v", v, own)
		}
		matched = append(matched, own[i])
	}
	return matched, nil
}

func (d *demo) prove(ctx context.Context) error {
	d.tell.Scene("Proof")
	if err := d.cluster.Check(); err != nil {
		return err
	}
	d.cluster.Stop()
	token, err := identity.ParseToken(d.cluster.Token)
	if err != nil {
		return err
	}
	d.tell.Say("The cluster is now shut down. Evidence needs no cluster, and no trust in it.")
	for _, e := range d.evidence {
		proof, err := evidence.Verify(ctx, bytes.NewReader(e.file), referee.By(ocean.Program{}))
		if err != nil {
			return fmt.Errorf("the evidence against %s proves nothing: %w", e.verdict.Worker, err)
		}
		if proof.CA != token.Pin || proof.Worker != e.verdict.Worker || proof.Ruling.Step != e.verdict.Ruling.Step {
			return fmt.Errorf("the evidence proves %+v, not the verdict %v", proof, e.verdict)
		}
		d.tell.Confirm("%d KB, signed by %s itself, prove that it got step %d wrong.", len(e.file)/1000, proof.Worker, proof.Ruling.Step)
	}
	return nil
}

func (d *demo) replay(ctx context.Context) error {
	d.tell.Scene("The results")
	d.tell.Say("A lab would stop here. To check, we run all %d jobs again ourselves.", len(d.jobs))
	if err := compare(ctx, d.jobs, d.outputs); err != nil {
		return err
	}
	d.tell.Confirm("Every accepted output is identical, bit for bit.")
	return nil
}

// compare runs the bare model on each job, and requires the same output.
func compare(ctx context.Context, jobs []client.Job, outputs map[string][]byte) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, job := range jobs {
		group.Go(func() error {
			output, err := promise.Job{Input: string(job.Input), Steps: job.Steps}.Replay(ctx)
			if err == nil && !bytes.Equal(output, outputs[job.Name]) {
				return fmt.Errorf("the output of %s differs from a local replay", job.Name)
			}
			return err
		})
	}
	return group.Wait()
}
