package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func (s Lab) Audit(ctx context.Context, req *pb.AuditRequest) (*pb.AuditResponse, error) {
	var err error
	switch req.Name, err = newName(ctx, "audit", req.Name); {
	case err != nil:
		return nil, err
	case req.Batch == "" && (req.Job != "" || req.Worker == "" && req.Owner == ""):
		return nil, apierror.Invalid("an audit needs a batch, a job and its batch, a worker or an owner")
	case req.Share != nil && !(*req.Share > 0 && *req.Share <= 1):
		return nil, apierror.Invalid("the share to audit is above 0, and 1 at most")
	}
	if req.Batch != "" {
		req.Batch = labs.Of(req.Name).FullName(req.Batch)
	}
	scope := scopeOf(req)
	if readBatch(s.Ledger, req.Name) == nil {
		jobs, leftOut, err := s.chooseForAudit(ctx, req)
		if err != nil {
			return nil, err
		}
		header := describe(&pb.SubmitRequest{Batch: req.Name}, jobs)
		header.Audit, header.LeftOut, header.Digest = true, leftOut, append(scope, header.Digest...)
		if err := s.stage(ctx, header, jobs); err != nil {
			return nil, err
		}
	}
	switch audit := readBatch(s.Ledger, req.Name); {
	case audit == nil:
		return nil, apierror.Unavailable("another audit named %q got in the way", req.Name)
	case !audit.Audit:
		return nil, apierror.Exists("batch %q already exists", req.Name)
	case !bytes.HasPrefix(audit.Digest, scope):
		return nil, apierror.Exists("audit %q already exists, and is about other jobs", req.Name)
	default:
		return &pb.AuditResponse{Audit: publicBatch(audit)}, nil
	}
}

// scopeOf digests what a request asks. An audit's digest starts with it, since its
// jobs cannot tell a repeat from another question: they may be drawn at random.
func scopeOf(req *pb.AuditRequest) []byte {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q %v", req.Batch, req.Job, req.Worker, req.Owner, cmp.Or(req.GetShare(), 1)))
	return digest[:]
}

// underAudit returns the workers whose word a request is about, or nil for all.
func (s Lab) underAudit(req *pb.AuditRequest) (workers map[uint32]bool, err error) {
	s.Ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		switch {
		case req.Worker != "":
			var w *ledger.Worker
			if w, err = findWorker(l, req.Worker); err == nil {
				workers = map[uint32]bool{w.Id: req.Owner == "" || req.Owner == w.Owner}
			}
		case req.Owner != "":
			workers, err = map[uint32]bool{}, checkOwner(l, req.Owner)
			for _, w := range l.Workers() {
				if w.Owner == req.Owner {
					workers[w.Id] = true
				}
			}
		}
	})
	return workers, err
}

// chooseForAudit reads only the batch that is named, or those in which the
// workers vouched, and does so on a snapshot: nothing waits for it.
func (s Lab) chooseForAudit(ctx context.Context, req *pb.AuditRequest) (jobs []*ledgerpb.StagedJob, leftOut uint32, err error) {
	workers, err := s.underAudit(req)
	if err != nil {
		return nil, 0, err
	}
	sizeBytes := 0
	consider := func(b *ledgerpb.Batch, job *ledgerpb.Job) error {
		if job.GetResult().GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED || req.Share != nil && rand.Float64() >= *req.Share ||
			workers != nil && !slices.ContainsFunc(ledger.Vouchers(job), func(id uint32) bool { return workers[id] }) {
			return ctx.Err()
		}
		if b.DroppedMs != 0 && len(content.InputBlobs(job.Spec)) > 0 {
			if req.Batch == "" {
				leftOut++
				return nil // the rest of the worker's work can still be audited
			}
			return errDropped("large inputs", b)
		}
		staged := &ledgerpb.StagedJob{Name: job.Name, Spec: job.Spec, Audited: &ledgerpb.Audited{Batch: job.Batch, Index: job.Index}}
		if req.Batch == "" {
			staged.Name = fmt.Sprintf("%d-%d", job.Batch, job.Index) // names differ only within a batch
		}
		jobs, sizeBytes = append(jobs, staged), sizeBytes+proto.Size(staged)
		if len(jobs) > batchfile.MaxJobs || sizeBytes > MaxSubmitBytes {
			return apierror.Invalid("that is too much for one audit; take a batch at a time, or a share")
		}
		return nil
	}
	considerAll := func(r ledger.Reader, b *ledgerpb.Batch) error {
		if !labs.Of(req.Name).Reaches(b.Name) {
			return nil // the audit's lab will be able to read the outputs
		}
		if req.Job != "" {
			return consider(b, ledger.ReadJobNamed(r, b, req.Job))
		}
		for _, job := range ledger.ReadJobs(r, b, nil) {
			if err := consider(b, job); err != nil {
				return err
			}
		}
		return nil
	}
	if req.Batch != "" {
		err = browseBatch(ctx, s.Ledger, req.Batch, considerAll)
	} else {
		err = s.Ledger.Browse(func(r ledger.Reader) error {
			for _, id := range batchesOf(r, workers) {
				if err := considerAll(r, ledger.ReadBatchByID(r, id)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	switch {
	case err != nil || len(jobs) > 0:
		return jobs, leftOut, err
	case leftOut > 0:
		return nil, 0, apierror.Precondition("no job that fits can be replayed, because the large input of each has been dropped")
	}
	return nil, 0, apierror.NotFound("no accepted job fits that, so there is nothing to audit")
}

func batchesOf(r ledger.Reader, workers map[uint32]bool) (ids []uint32) {
	seen := map[uint32]bool{}
	for worker := range workers {
		for _, id := range ledger.ReadVouchedBatches(r, worker) {
			if !seen[id] {
				seen[id], ids = true, append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	return ids
}

func (s Lab) ListAlarms(ctx context.Context, req *pb.ListAlarmsRequest) (*pb.ListAlarmsResponse, error) {
	var resp pb.ListAlarmsResponse
	return &resp, browseBatchOrAll(ctx, s.Ledger, req.Batch, func(r ledger.Reader, b *ledgerpb.Batch) error {
		resp.NextPage = fillPage(visibleAlarms(ctx, ledger.ReadAlarms(r, b, req.Page)), func(alarm *pb.Alarm) int {
			resp.Alarms = append(resp.Alarms, alarm)
			return proto.Size(alarm)
		})
		return nil
	})
}
