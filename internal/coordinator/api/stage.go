package api

import (
	"context"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/storage/blob"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// spreadInputs makes the inputs durable, and keeps them until release is called.
func (s Lab) spreadInputs(ctx context.Context, temporary []*pb.Program, jobs []*ledgerpb.StagedJob) (release func(), err error) {
	var inputs []*pb.Content
	var users []string
	// A temporary program is like an input: the last batch that has it may give it up before this one is logged.
	for _, p := range temporary {
		inputs, users = append(inputs, &pb.Content{Sha256: p.Digest, Size: p.Bundle.GetSize()}), append(users, p.Name)
	}
	durable := map[blob.Digest]bool{}
	for _, job := range jobs {
		// An accepted output is durable already, and the ledger checks that it is still kept.
		for _, m := range job.Spec.Files {
			if m.OutputOf != "" {
				durable[content.Digest(m.Pack)] = true
			}
		}
		for _, input := range content.InputBlobs(job.Spec) {
			if durable[content.Digest(input)] {
				continue
			}
			inputs, users = append(inputs, input), append(users, job.Name)
			durable[content.Digest(input)] = true
		}
	}
	if len(inputs) == 0 {
		return func() {}, nil
	}
	release, failed, err := s.Blobs.SpreadAll(ctx, inputs)
	if err != nil {
		return release, apierror.Unavailable("cannot store the input of %q: %w", users[failed], err)
	}
	return release, nil
}

// entriesAtOnce share a round of the log. Other news waits while the nodes apply them, which takes about 50 ms.
const entriesAtOnce = 8

// stage logs the jobs. If the node dies midway, nobody has seen the batch, and a
// retry completes it.
func (s Lab) stage(ctx context.Context, batch *ledgerpb.Batch, jobs []*ledgerpb.StagedJob, copies copies) error {
	jobs, err := s.gather(ctx, jobs, copies)
	if err != nil {
		return err
	}
	release, err := s.spreadInputs(ctx, batch.Temporary, jobs)
	defer release()
	if err == nil {
		err = s.planLegs(ctx, batch, jobs, copies)
	}
	if err != nil {
		return err
	}
	schedule.PutInOrder(jobs, batch.Digest)
	for first := 0; first < len(jobs); {
		var commands []*ledgerpb.Command
		for next := first; next < len(jobs) && len(commands) < entriesAtOnce; {
			filled, err := copies.fill(s.Ledger, jobs[next:][:ledger.Fitting(jobs[next:])])
			if err != nil {
				return err
			}
			stage := &ledgerpb.Stage{Batch: batch, First: uint32(next), Jobs: filled[:ledger.Fitting(filled)]}
			command := &ledgerpb.Command{Kind: &ledgerpb.Command_Stage{Stage: stage}}
			if next += len(stage.Jobs); next == len(jobs) {
				command.Asked = askedOfBatch(ctx, "submit", batch)
			}
			commands = append(commands, command)
		}
		// The batch's name makes a late try harmless, and a try that another submission got in the way of is repeated.
		// An entry that does not begin where the batch has got to changes nothing.
		if err := s.Ledger.ProposeEach(auth.Unfinished(ctx), commands...); err != nil {
			return err
		}
		// Two tries at once go on from each other's jobs, so neither can keep the other from ending.
		before := first
		s.Ledger.View(func(_ *ledger.Ledger, r ledger.Reader) { first = int(ledger.ReadStaged(r, batch)) })
		if first == before || first == 0 {
			break
		}
	}
	return nil
}
