package api

import (
	"context"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Retry waits for the batch's end because only then is the choice of jobs the
// same each time, which is what makes the call safe to repeat.
func (s Lab) Retry(ctx context.Context, req *pb.RetryRequest) (*pb.RetryResponse, error) {
	name, err := newName(ctx, "batch", req.Name)
	if err != nil {
		return nil, err
	}
	var jobs []*ledgerpb.StagedJob
	var options pb.BatchOptions
	err = browseBatch(ctx, s.Ledger, req.Batch, func(r ledger.Reader, b *ledgerpb.Batch) error {
		switch {
		case name == b.Name:
			return apierror.Invalid("a retry is a new batch, and needs a name of its own")
		case !labs.Of(name).Reaches(b.Name):
			return apierror.Invalid("a retry of %s cannot belong to another lab", b.Name)
		case b.Audit:
			return apierror.Invalid("%s is an audit; start another audit instead", b.Name)
		case ledger.Working(b):
			return apierror.Precondition("%s is still running; wait for it or cancel it first", b.Name)
		}
		options.Priority, options.TrustedShare = b.Options.GetPriority(), b.Options.GetTrustedShare()
		for _, job := range ledger.FindJobs(r, b, pb.JobFilter_JOB_FILTER_NOT_ACCEPTED, nil) {
			if b.DroppedMs != 0 && len(content.InputBlobs(job.Spec)) > 0 {
				return errDropped("large inputs", b)
			}
			for _, m := range job.Spec.Files {
				if _, source := ledger.ReadSource(r, m); source != nil && ledger.Alarmed(r, ledger.IDOf(source)) {
					return apierror.Precondition("%s was built on the output of %s, which has an alarm; submit it again on a sound one", job.Name, m.OutputOf)
				}
			}
			jobs = append(jobs, &ledgerpb.StagedJob{Name: job.Name, Spec: job.Spec})
		}
		return nil
	})
	if err != nil || len(jobs) == 0 {
		return &pb.RetryResponse{}, err
	}
	batch, err := s.enter(ctx, describe(&pb.SubmitRequest{Batch: name, Options: &options}, jobs), jobs)
	return &pb.RetryResponse{Batch: publicBatch(batch)}, err
}
