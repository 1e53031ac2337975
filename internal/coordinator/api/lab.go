package api

import (
	"context"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/network/limit"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/receipt"
	"github.com/twinstep/twinstep/internal/storage/spool"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Lab serves those who submit and read. Every field must be set.
type Lab struct {
	Config *config.Config
	Ledger Ledger
	Leader Leader
	Issuer *receipt.Issuer
	// Memory is what large submissions and retries share.
	Memory *limit.Large
	Blobs  interface {
		ReadUpload(*pb.Content) ([]byte, error)
		Size(blob.Digest) (uint64, error)
		Spool(context.Context) *spool.Spool
		Glance(context.Context) *spool.Spool
		Write(*pb.Content, io.Reader) error
		Spread(context.Context, *pb.Content) error
		SpreadAll(context.Context, []*pb.Content) (release func(), failed int, err error)
	}
	Referee interface {
		StateSizer(context.Context, *pb.Spec) (func(ctx context.Context, inputs ...[]byte) ([]uint64, error), error)
		SumsBytes(context.Context, *pb.Spec) (int, error)
		AwaitMemory(context.Context, *pb.Spec) (release func(), err error)
		StepLengths(context.Context, labs.Lab, *pb.Spec) (sandbox.StepLengths, error)
		CheckBuilds(context.Context, *bundle.Bundle) error
		List(ctx context.Context, c *pb.Content, root []byte, shared bool) ([]sandbox.File, error)
	}
	Guard interface {
		MayName(*pb.Token, blob.Digest) bool
		TurnForReceipt(context.Context) (release func(), err error)
	}
}

func (s Lab) Cancel(ctx context.Context, req *pb.CancelRequest) (*pb.CancelResponse, error) {
	b, err := findBatch(ctx, s.Ledger, req.Batch)
	if err != nil {
		return nil, err
	}
	entry := askedOfBatch(ctx, "cancel", b)
	stop := &ledgerpb.Stop{Batch: b.Id, Reason: "the batch was cancelled", Recalls: true}
	if err := s.Ledger.ProposeNow(ctx, &ledgerpb.Command{Asked: entry, Kind: &ledgerpb.Command_Stop{Stop: stop}}); err != nil {
		return nil, err
	}
	now, err := judgedNow(s.Ledger, b)
	return &pb.CancelResponse{Batch: now}, err
}

func (s Lab) CancelJob(ctx context.Context, req *pb.CancelJobRequest) (*pb.CancelJobResponse, error) {
	var command ledgerpb.Command
	err := browseJob(ctx, s.Ledger, req.Batch, req.Job, func(_ ledger.Reader, b *ledgerpb.Batch, job *ledgerpb.Job) error {
		command.Asked = askedOfBatch(ctx, "cancel job "+job.Name, b)
		command.Kind = &ledgerpb.Command_CancelJob{CancelJob: &ledgerpb.CancelJob{Batch: b.Id, Index: job.Index}}
		return nil
	})
	if err == nil {
		err = s.Ledger.ProposeNow(ctx, &command)
	}
	if err != nil {
		return nil, err
	}
	after, err := s.GetJob(ctx, &pb.GetJobRequest{Batch: req.Batch, Job: req.Job})
	return &pb.CancelJobResponse{Job: after.GetJob()}, err
}

func (s Lab) Pause(ctx context.Context, req *pb.PauseRequest) (*pb.PauseResponse, error) {
	b, err := findBatch(ctx, s.Ledger, req.Batch)
	if err != nil {
		return nil, err
	}
	entry, pause := askedOfBatch(ctx, "resume", b), &ledgerpb.Pause{Batch: b.Id, Priority: req.Priority}
	if req.Paused {
		entry.Action, pause.Reason = "pause", entry.Holder+" asked for it"
	}
	if req.Priority != nil {
		entry.Action += fmt.Sprint(" at priority ", *req.Priority)
	}
	if err := s.Ledger.ProposeNow(ctx, &ledgerpb.Command{Asked: entry, Kind: &ledgerpb.Command_Pause{Pause: pause}}); err != nil {
		return nil, err
	}
	now, err := judgedNow(s.Ledger, b)
	return &pb.PauseResponse{Batch: now}, err
}

func (s Lab) ListBatches(ctx context.Context, req *pb.ListBatchesRequest) (*pb.ListBatchesResponse, error) {
	resp := pb.ListBatchesResponse{Lab: string(labOf(ctx))}
	return &resp, browseBatchOrAll(ctx, s.Ledger, req.Batch, func(r ledger.Reader, only *ledgerpb.Batch) error {
		recalls := report.NewRecalls(r)
		add := func(b *ledgerpb.Batch) int {
			resp.Batches = append(resp.Batches, judgedBatch(recalls, b))
			return proto.Size(b)
		}
		if only != nil {
			add(only)
		} else {
			resp.NextPage = fillPage(visibleBatches(ctx, ledger.ReadBatches(r, req.Page)), add)
		}
		return nil
	})
}

func (s Lab) ListVerdicts(ctx context.Context, req *pb.ListVerdictsRequest) (*pb.ListVerdictsResponse, error) {
	var resp pb.ListVerdictsResponse
	return &resp, browseBatchOrAll(ctx, s.Ledger, req.Batch, func(r ledger.Reader, b *ledgerpb.Batch) error {
		resp.NextPage = fillPage(visibleVerdicts(ctx, req.Kinds, ledger.ReadVerdicts(r, b, req.Page)), func(v *pb.Verdict) int {
			if auth.CallerOf(ctx).Owner() != "" {
				v.Batch, v.Job = "", "" // a worker never learns these
			}
			resp.Verdicts = append(resp.Verdicts, v)
			return proto.Size(v)
		})
		return nil
	})
}

func (s Lab) GetJob(ctx context.Context, req *pb.GetJobRequest) (*pb.GetJobResponse, error) {
	story, err := s.storyOf(ctx, req)
	addRunning(ctx, s.Leader, story.Job)
	if req.Explain && err == nil {
		story.WaitsFor = waitsFor(s.Ledger, story.Job)
	}
	return story, err
}

// storyOf returns what the ledger has of a job.
func (s Lab) storyOf(ctx context.Context, req *pb.GetJobRequest) (*pb.GetJobResponse, error) {
	resp := pb.GetJobResponse{Workers: map[uint32]string{}}
	return &resp, browseJob(ctx, s.Ledger, req.Batch, req.Job, func(r ledger.Reader, b *ledgerpb.Batch, job *ledgerpb.Job) error {
		legs, superseded := ledger.ReadLegs(r, job), false
		if req.Leg > uint32(len(legs)) {
			return apierror.NotFound("%s has no leg %d: its latest is leg %d", job.Name, req.Leg, len(legs))
		} else if req.Leg > 0 {
			legs, superseded = legs[:req.Leg], int(req.Leg) < len(legs) && game.Astray(legs[req.Leg])
		}
		if req.Explain {
			resp.Use = useOf(r, report.NewRecalls(r).In(b), job)
		}
		alarm := job.Alarm
		switch job = legs[len(legs)-1]; {
		case !req.Output:
		case job.Result.GetOutput() == nil || alarm:
			return apierror.Precondition("%s has no output, or its output has an alarm", job.Name)
		case superseded:
			return apierror.Precondition("the output of leg %d of %s is withheld, because a replay has come to another state by then; ask for the job's own output", req.Leg, job.Name)
		case b.DroppedMs != 0:
			return errDropped("outputs", b)
		case game.IsEarlierLeg(job) && content.IsBlob(job.Result.Output) && ledger.ReadBlob(r, job.Result.Output.Sha256) == nil:
			return apierror.Precondition("the output of leg %d of %s is no longer kept; that of its last accepted leg is", req.Leg, job.Name)
		default:
			job.Result.Output.Inline = ledger.ReadOutput(r, job)
		}
		for _, leg := range legs {
			if resp.Job = publicJob(leg); leg != job {
				resp.Job.Spec, resp.EarlierLegs = nil, append(resp.EarlierLegs, resp.Job)
			}
			for _, a := range slices.Concat(leg.EarlierAttempts, leg.Attempts) {
				resp.Workers[a.Worker] = ledger.ReadWorker(r, a.Worker).Name
				if a.Verdict != 0 {
					resp.Verdicts = append(resp.Verdicts, ledger.ReadVerdict(r, leg, a))
				}
			}
		}
		return nil
	})
}

func (s Lab) GetEvidence(ctx context.Context, req *pb.GetEvidenceRequest) (*pb.GetEvidenceResponse, error) {
	resp := pb.GetEvidenceResponse{CaCertificate: s.Config.CA.Certificate()}
	s.Ledger.View(func(_ *ledger.Ledger, r ledger.Reader) {
		if v := ledger.ReadVerdictByID(r, req.Verdict); v != nil && seesVerdict(ctx, v) {
			if resp.Evidence = ledger.ReadEvidence(r, req.Verdict); resp.Evidence != nil {
				var err error
				if resp.WithoutState, err = ledger.WithoutState(r, v, resp.Evidence); err != nil {
					resp.NeedsState = err.Error()
				}
			}
		}
	})
	if resp.Evidence == nil {
		return nil, apierror.NotFound("there is no fault verdict %d; a drift verdict blames nobody and has no evidence", req.Verdict)
	}
	return &resp, nil
}
