package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/protocol/draw"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// MaxSubmitBytes bounds a submission.
const MaxSubmitBytes = 128 << 20

const maxSteps, maxRunTime = 1 << 40, 30 * 24 * time.Hour

func (s Lab) Submit(ctx context.Context, req *pb.SubmitRequest) (_ *pb.SubmitResponse, err error) {
	if req.Batch, err = newName(ctx, "batch", req.Batch); err != nil {
		return nil, err
	}
	if err := cmp.Or(checkBatch(req), checkLegs(req.Options)); err != nil {
		return nil, apierror.Invalid("%w", err)
	}
	programs := programsNamed{labs.Of(req.Batch), map[string]*pinned{}}
	files := s.newFileChecker(ctx, req.Batch)
	jobs, err := s.checkJobs(ctx, req.Batch, req.Jobs, programs, files)
	if err != nil {
		return nil, err
	}
	files.setClocks(jobs, req.Options.GetClockAfter())
	// The batch may exist already, and be submitted again only to bring a lost input back.
	var anyLost bool
	if s.Ledger.View(func(_ *ledger.Ledger, r ledger.Reader) { anyLost = ledger.ReadLost(r) != nil }); anyLost && files.repeat {
		asLogged, err := s.gather(ctx, jobs, files.copies)
		if err != nil { // the outputs may have been dropped
			asLogged = jobs
		}
		release, err := s.spreadInputs(ctx, nil, asLogged)
		defer release()
		if err != nil {
			return nil, err
		}
	}
	if !files.repeat {
		s.measureSums(ctx, jobs)
	}
	header := describe(req, jobs)
	header.Temporary = programs.temporary()
	if err := s.overlookTimes(header, jobs, files); err != nil {
		return nil, err
	}
	batch, err := s.enter(ctx, header, jobs, files.copies)
	if err != nil {
		return nil, err
	}
	now, err := judgedNow(s.Ledger, batch)
	return &pb.SubmitResponse{Batch: now}, err
}

// enter returns the batch that header describes, once it is whole in the ledger.
func (s Lab) enter(ctx context.Context, header *ledgerpb.Batch, jobs []*ledgerpb.StagedJob, copies copies) (*ledgerpb.Batch, error) {
	batch := readBatch(s.Ledger, header.Name)
	if batch == nil {
		if err := s.stage(ctx, header, jobs, copies); err != nil {
			return nil, err
		}
		batch = readBatch(s.Ledger, header.Name)
	}
	switch {
	case batch == nil:
		return nil, apierror.Unavailable("another submission named %q got in the way, or an output that it uses has just been dropped or had an alarm", header.Name)
	case !bytes.Equal(batch.Digest, header.Digest), batch.RetryOf != header.RetryOf && slices.ContainsFunc(jobs, isSeeded):
		return nil, apierror.Exists("batch %q already exists with other jobs", header.Name)
	}
	if lacking := protectionLacking(batch.Options, header.Options); lacking != "" {
		return nil, apierror.Exists("batch %q already exists with %s, so its results would not have the protection that you asked for", header.Name, lacking)
	}
	return batch, nil
}

// isSeeded reports whether a job's output depends on a seed and a clock. A batch's digest has neither, and a retry takes them from its original.
func isSeeded(job *ledgerpb.StagedJob) bool { return program.KindOf(job.Spec) == program.Executable }

// protectionLacking names an option that protects a batch from colluders less than was asked for, if there is one.
func protectionLacking(kept, asked *pb.BatchOptions) string {
	drawShare := func(o *pb.BatchOptions) float64 { return cmp.Or(o.GetDrawShare(), draw.DefaultShare) }
	switch {
	case kept.GetTrustedShare() < asked.GetTrustedShare():
		return fmt.Sprintf("a trusted share of %v", kept.GetTrustedShare())
	case kept.GetTrustedShare() == 1: // no draw matters
		return ""
	case ledger.HasLegs(kept) && !ledger.HasLegs(asked):
		return "legs"
	case kept.GetBothAtOnce() && !asked.GetBothAtOnce():
		return "both attempts at once"
	case !asked.GetBothAtOnce() && drawShare(kept) < drawShare(asked):
		return fmt.Sprintf("a draw share of %v", drawShare(kept))
	}
	return ""
}

func checkBatch(req *pb.SubmitRequest) error {
	drawShare := cmp.Or(req.Options.GetDrawShare(), draw.DefaultShare)
	switch share := req.Options.GetTrustedShare(); {
	case len(req.Jobs) == 0 || len(req.Jobs) > batchfile.MaxJobs:
		return fmt.Errorf("a batch has 1 to %d jobs, not %d", batchfile.MaxJobs, len(req.Jobs))
	case !(share >= 0 && share <= 1):
		return errors.New("the trusted share lies between 0 and 1")
	case !(drawShare >= draw.LeastShare && drawShare <= 1):
		return fmt.Errorf("the draw's share lies between %v and 1", draw.LeastShare)
	case req.Options.GetRunMs() < 0 || req.Options.GetRunMs() > maxRunTime.Milliseconds():
		return errors.New("the run time lies between 0 and 30 days")
	case req.Options.GetDeadlineAfterMs() < 0:
		return errors.New("the deadline has passed already")
	}
	return nil
}

// describe returns the record that a batch starts with.
func describe(req *pb.SubmitRequest, jobs []*ledgerpb.StagedJob) *ledgerpb.Batch {
	batch := &ledgerpb.Batch{Name: req.Batch, Options: req.Options, Jobs: uint32(len(jobs))}
	batch.Digest = digestOfJobs(jobs, func(m *pb.Mount) []byte { return m.Root })
	for _, job := range jobs {
		batch.ClockSecond = max(batch.ClockSecond, job.Spec.Submitted)
		if !slices.ContainsFunc(batch.Programs, func(p []byte) bool { return bytes.Equal(p, job.Spec.Program) }) {
			batch.Programs = append(batch.Programs, job.Spec.Program)
		}
	}
	return batch
}

// digestOfJobs leaves out the time of each mount, which differs when a submission is repeated.
func digestOfJobs(jobs []*ledgerpb.StagedJob, rootOf func(*pb.Mount) []byte) []byte {
	hash := sha256.New()
	var line []byte
	for _, job := range jobs {
		line = append(append(line[:0], job.Name...), 0)
		line = append(append(line, job.Spec.Program...), job.Spec.Input.Sha256...)
		for _, arg := range job.Spec.Args {
			line = fmt.Appendf(line, "%q", arg)
		}
		for _, variable := range job.Spec.Variables {
			line = fmt.Appendf(line, "$%q", variable)
		}
		for _, m := range slices.Concat(job.Spec.Files, job.Copied) {
			line = fmt.Appendf(line, "(%q %x %q %q)", m.Name, rootOf(m), m.From, m.OutputOf)
		}
		if job.RunMs != 0 { // it decides the order, which must not change if another node completes the submission
			line = fmt.Appendf(line, "~%d~", job.RunMs)
		}
		hash.Write(binary.BigEndian.AppendUint64(line, job.Spec.Steps))
	}
	return hash.Sum(nil)
}
