package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/draw"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/blob"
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

// checkRunTime refuses a batch in which only some jobs declare their length, since the others could not be compared with them.
func checkRunTime(job, first *pb.NewJob) error {
	switch {
	case job.RunMs < 0 || job.RunMs > maxRunTime.Milliseconds():
		return errors.New("the run time lies between 0 and 30 days")
	case (job.RunMs == 0) != (first.RunMs == 0):
		return errors.New("only some jobs have a run time: give one to each job, or to none")
	}
	return nil
}

func (s Lab) checkJobs(ctx context.Context, batch string, jobs []*pb.NewJob, programs programsNamed, files *fileChecker) ([]*ledgerpb.StagedJob, error) {
	staged := make([]*ledgerpb.StagedJob, len(jobs))
	names := make(map[string]bool, len(jobs))
	sizes := stateSizes{}
	s.askSizesAhead(ctx, jobs, programs, sizes)
	poolBytes := config.PoolMemoryBytes()
	for i, job := range jobs {
		spec, err := s.specify(ctx, job, programs, sizes)
		if err == nil {
			err = cmp.Or(checkRunTime(job, jobs[0]), checkMemory(spec, poolBytes), files.give(spec, job))
		}
		folded := strings.ToLower(job.Name) // as some file systems do
		if names[folded] {
			err = fmt.Errorf("the name %q is used twice", job.Name)
		}
		if isNodesFault(err) || ctx.Err() != nil {
			return nil, apierror.Unavailable("%w", cmp.Or(ctx.Err(), err))
		}
		if errors.Is(err, transfer.ErrMissing) {
			return nil, apierror.Precondition("the input of %q was not uploaded to this node", job.Name)
		}
		if err != nil {
			refusal := connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("job %d: %w", i+1, err))
			if detail, err := connect.NewErrorDetail(&pb.RefusedJob{Index: uint32(i), Reason: err.Error()}); err == nil {
				refusal.AddDetail(detail)
			}
			return nil, refusal
		}
		if names[folded] = true; program.KindOf(spec) == program.Executable {
			spec.Seed = labs.Seed(batch, i)
			files.beginAfterSources(i)
		}
		staged[i] = &ledgerpb.StagedJob{Name: job.Name, Spec: spec, RunMs: job.RunMs, Copied: job.Copied}
	}
	return staged, nil
}

// isNodesFault reports whether another node, or this one later, might take the job. No mistake in a job makes a system call fail.
func isNodesFault(err error) bool {
	_, ofSystem := errors.AsType[syscall.Errno](err)
	known := []error{errProgramLost, errBuildsUnknown, program.ErrUnfit, transfer.ErrUnavailable, blob.ErrDisk, blob.ErrUnreadable}
	return ofSystem || slices.ContainsFunc(known, func(fault error) bool { return errors.Is(err, fault) })
}

// stateSizes are those that programs have given for inputs.
type stateSizes map[sharedInput]uint64

type sharedInput struct {
	program string
	digest  blob.Digest
	size    uint64
}

func share(program string, input *pb.Content) sharedInput {
	return sharedInput{program, content.Digest(input), input.Size}
}

// askSizesAhead fills in the state sizes for small inputs. The fleet is idle meanwhile, and a call to the program's
// process costs more than one check does, so each call asks for many. It stops at the first error. The jobs' own
// checks then find that error, in their order.
func (s Lab) askSizesAhead(ctx context.Context, jobs []*pb.NewJob, programs programsNamed, sizes stateSizes) {
	// A check may take 256 MiB. With one for each GiB of the pool's memory, four
	// submissions together take at most half of the node's.
	const mostAtOnce, poolBytesEach, inputsEach = 8, 1 << 30, 256
	inputs := map[string][][]byte{} // by the program's name, and each only once
	seen := map[sharedInput]bool{}
	for _, job := range jobs {
		if c := content.Of(job.GetInput()); job.GetInputBlob() == nil && !content.IsBlob(c) && !seen[share(job.Program, c)] {
			seen[share(job.Program, c)], inputs[job.Program] = true, append(inputs[job.Program], job.GetInput())
		}
	}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	defer group.Wait()
	group.SetLimit(min(mostAtOnce, int(config.PoolMemoryBytes()/poolBytesEach), runtime.GOMAXPROCS(0)))
	for name, all := range inputs {
		p, err := s.resolve(ctx, name, programs)
		for some := range slices.Chunk(all, inputsEach) {
			if err != nil || ctx.Err() != nil {
				return
			}
			group.Go(func() error {
				found, err := p.stateSizes(ctx, some...)
				mu.Lock()
				defer mu.Unlock()
				for i, size := range found {
					sizes[share(name, content.Of(some[i]))] = size
				}
				return err
			})
		}
	}
}

func (s Lab) specify(ctx context.Context, job *pb.NewJob, programs programsNamed, sizes stateSizes) (*pb.Spec, error) {
	if err := batchfile.CheckJobName(job.Name); err != nil {
		return nil, err
	}
	p, err := s.resolve(ctx, job.Program, programs)
	if err != nil {
		return nil, err
	}

	input := job.GetInput()
	spec := &pb.Spec{Program: p.Digest, Bundle: p.Bundle, Steps: job.Steps, Input: cmp.Or(job.GetInputBlob(), content.Of(input))}
	if spec.Steps == 0 && program.KindOf(spec) == program.Executable {
		spec.Steps = trace.DefaultBound
	}
	if spec.Steps < 1 || spec.Steps > maxSteps {
		return nil, fmt.Errorf(`"steps" must be 1 to %d; only the job of an executable may leave it out`, uint64(maxSteps))
	}
	if !content.Valid(spec.Input) || content.IsBlob(spec.Input) != (job.GetInputBlob() != nil) {
		return nil, fmt.Errorf("an input is uploaded as a blob if, and only if, it is over %d bytes", content.MaxInlineBytes)
	}
	shared := share(job.Program, spec.Input)
	if size, known := sizes[shared]; known {
		spec.StateBytes = size
		return spec, nil
	}
	if spec.StateBytes, err = s.stateSize(ctx, p, spec); err != nil {
		return nil, err
	}
	sizes[shared] = spec.StateBytes
	return spec, nil
}

// stateSize has a program check a job's input. A large one is read only if it has to be, and once there is memory for it.
func (s Lab) stateSize(ctx context.Context, p *pinned, spec *pb.Spec) (uint64, error) {
	input := spec.Input.Inline
	if content.IsBlob(spec.Input) {
		if spec.Input.Size > content.MaxInputBytes {
			return 0, content.ErrLargeInput
		}
		if err := cmp.Or(s.checkUpload(ctx, spec.Input), checkMemory(spec, config.PoolMemoryBytes())); err != nil {
			return 0, err
		}
	}
	if content.IsBlob(spec.Input) && program.KindOf(spec) == program.StepFunction { // an executable takes any input
		release, err := s.Referee.AwaitMemory(ctx, spec)
		if err != nil {
			return 0, err
		}
		defer release()
		if input, err = s.Blobs.ReadUpload(spec.Input); err != nil {
			return 0, err
		}
	}
	found, err := p.stateSizes(ctx, input)
	if err != nil {
		return 0, err
	}
	return found[0], nil
}

// checkUpload is the gate for every blob that a caller names. It treats a blob as missing if
// the caller may know no more than its digest. It refuses any size but the stored one, because
// the ledger keeps one size for each digest, which every other lab's jobs then rely on.
func (s Lab) checkUpload(ctx context.Context, c *pb.Content) error {
	if !content.IsBlob(c) {
		return nil
	}
	if !s.Guard.MayName(auth.CallerOf(ctx).Token, content.Digest(c)) {
		return transfer.ErrMissing
	}
	size, err := s.Blobs.Size(content.Digest(c))
	if err == nil && size != c.Size {
		err = fmt.Errorf("%w: the blob %x has %d bytes, not %d", transfer.ErrMismatch, c.Sha256, size, c.Size)
	}
	return err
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
		filled, err := copies.fill(s.Ledger, jobs[first:][:ledger.Fitting(jobs[first:])])
		if err != nil {
			return err
		}
		count := ledger.Fitting(filled)
		stage := &ledgerpb.Stage{Batch: batch, First: uint32(first), Jobs: filled[:count]}
		command := &ledgerpb.Command{Kind: &ledgerpb.Command_Stage{Stage: stage}}
		if first+count == len(jobs) {
			command.Asked = askedOfBatch(ctx, "submit", batch)
		}
		// The batch's name makes a late try harmless, and a try that another submission got in the way of is repeated.
		if err := s.Ledger.ProposeNow(auth.Unfinished(ctx), command); err != nil {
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
