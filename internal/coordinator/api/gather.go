package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/spool"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A job may list more outputs than its task can name. Just before it is logged, each run of them is gathered into one
// ordinary input. Its record lists them as copied, with that input's root, so alarms and recalls reach it. See journal/gathering.md.

// maxGathered bounds the outputs that the jobs of one submission gather, since each takes about 100 bytes of the log.
const maxGathered = 1 << 20

func inlineBytesOf(files []*pb.Mount) (total uint64) {
	for _, m := range files {
		if !content.IsBlob(m.Pack) {
			total += m.Pack.Size
		}
	}
	return total
}

func fitInTask(files []*pb.Mount) bool {
	return len(files) <= folder.MaxMounts && inlineBytesOf(files) <= maxInlineMountBytes
}

// runsOf yields each run of outputs together, and each other mount by itself.
func runsOf(files []*pb.Mount) iter.Seq[[]*pb.Mount] {
	return func(yield func([]*pb.Mount) bool) {
		for len(files) > 0 {
			end := 1
			for end < len(files) && files[0].OutputOf != "" && files[end].OutputOf != "" {
				end++
			}
			if !yield(files[:end]) {
				return
			}
			files = files[end:]
		}
	}
}

// checkGathering refuses files that would not fit in a task even once they were gathered.
func (c *fileChecker) checkGathering(files []*pb.Mount) error {
	uploads := slices.DeleteFunc(slices.Clone(files), func(m *pb.Mount) bool { return m.OutputOf != "" })
	switch c.gathered += len(files) - len(uploads); {
	case len(slices.Collect(runsOf(files))) > folder.MaxMounts:
		return fmt.Errorf("it lists over %d inputs: list their directory instead, and put all earlier outputs side by side", folder.MaxMounts)
	case inlineBytesOf(uploads) > maxInlineMountBytes:
		return errors.New("it lists too many small inputs: list their directory instead")
	case c.gathered > maxGathered:
		return fmt.Errorf("the jobs up to this one gather over %d outputs in all: split the batch", maxGathered)
	}
	return nil
}

// gather returns the jobs as they are to be logged. The inputs that it makes are on this node only.
func (s Lab) gather(ctx context.Context, given []*ledgerpb.StagedJob, copies copies) ([]*ledgerpb.StagedJob, error) {
	jobs, made := slices.Clone(given), gatherings{}
	for i, original := range given {
		if fitInTask(original.Spec.Files) {
			continue
		}
		job := proto.CloneOf(original)
		jobs[i], job.Spec.Files = job, nil
		for run := range runsOf(original.Spec.Files) {
			if run[0].OutputOf == "" {
				job.Spec.Files = append(job.Spec.Files, run[0])
				continue
			}
			input, err := s.gatherOnce(ctx, made, job.Name, run, copies)
			if err != nil {
				return nil, err
			}
			job.Spec.Files = append(job.Spec.Files, input)
			for _, m := range run {
				job.Copied = append(job.Copied, &pb.Mount{Name: m.Name, From: m.From, OutputOf: m.OutputOf, ChangedNs: m.ChangedNs, Root: input.Root})
			}
		}
	}
	return jobs, nil
}

// gatherings are the inputs that one call has made, by the digest of their runs.
type gatherings map[[sha256.Size]byte]*pb.Mount

// gatherOnce makes one input of a run of outputs. The first may be an input that was gathered before, whose files under the others' names are then left out.
func (s Lab) gatherOnce(ctx context.Context, made gatherings, job string, run []*pb.Mount, copies copies) (*pb.Mount, error) {
	spelled, _ := proto.Marshal(&pb.Spec{Files: run}) // it has come out of a message
	key := sha256.Sum256(spelled)
	if made[key] != nil {
		return made[key], nil
	}
	m, err := s.gatherRun(ctx, run, copies, s.Blobs.Glance)
	if err != nil && !isJobsFault(err) && ctx.Err() == nil { // the bucket or a damaged copy may be at fault
		m, err = s.gatherRun(ctx, run, copies, s.Blobs.Spool)
	}
	if isJobsFault(err) {
		return nil, apierror.Invalid("job %q cannot gather its outputs: %w", job, err)
	} else if err != nil {
		return nil, apierror.Unavailable("cannot gather the outputs for %q: %w", job, err)
	}
	made[key] = m
	return m, nil
}

func isJobsFault(err error) bool {
	_, isRefusal := errors.AsType[folder.Error](err)
	return isRefusal || errors.Is(err, pack.ErrTooMuch) || errors.Is(err, pack.ErrNames) || errors.Is(err, pack.ErrFileAtTop) || errors.Is(err, blob.ErrLost)
}

func (s Lab) gatherRun(ctx context.Context, run []*pb.Mount, copies copies, open func(context.Context) *spool.Spool) (*pb.Mount, error) {
	// A bucket takes far longer to answer than to send a small file, so this many outputs are read at once.
	const atOnce, aheadBytes = 32, 2 << 20
	disk := s.Blobs.Spool(ctx)
	defer disk.Close()
	g := pack.NewGathering(disk)
	add := func(some []*pb.Mount) error {
		parts, errs := make([]pack.Part, len(some)), make([]error, len(some))
		var reading sync.WaitGroup
		for i, m := range some {
			source, filled := open(ctx), proto.CloneOf(m)
			defer source.Close()
			defer func() { source.Report(errs[i]) }()
			if s.Ledger.View(func(_ *ledger.Ledger, r ledger.Reader) { errs[i] = copies.putBack(r, filled) }); errs[i] == nil {
				reading.Go(func() { parts[i], errs[i] = pack.ReadPart(source, filled, aheadBytes) })
			}
		}
		reading.Wait()
		for i, m := range some {
			if m.OutputOf == "" {
				parts[i].LeavesOut = placesOf(run[1:]).hold
			}
			if errs[i] == nil {
				errs[i] = cmp.Or(ctx.Err(), g.Add(parts[i]))
			}
			if errs[i] != nil {
				return fmt.Errorf("%s of %s: %w", m.From, cmp.Or(m.OutputOf, "the outputs that were gathered before"), errs[i])
			}
		}
		return nil
	}
	for some := range slices.Chunk(run, atOnce) {
		if err := add(some); err != nil {
			return nil, err
		}
	}
	m, err := g.Finish()
	if err != nil {
		return nil, err
	}
	m.ChangedNs = run[len(run)-1].ChangedNs // for its directories
	data, err := pack.Bytes(disk, m.Pack)
	if err != nil {
		return nil, err
	}
	return m, s.Blobs.Write(m.Pack, data)
}

// isGathered tells such an item of copied from one that a submission has given, which has no time.
func isGathered(copied *pb.Mount) bool { return copied.ChangedNs != 0 }

// scatter undoes gather. The mounts that it puts back have no packs yet.
func scatter(job *ledgerpb.Job) {
	var files []*pb.Mount
	for _, m := range job.Spec.Files {
		before := len(files)
		for _, c := range job.Copied {
			if isGathered(c) && bytes.Equal(c.Root, m.Root) {
				files = append(files, &pb.Mount{Name: c.Name, From: c.From, OutputOf: c.OutputOf, ChangedNs: c.ChangedNs})
			}
		}
		if len(files) == before {
			files = append(files, m)
		}
	}
	job.Spec.Files, job.Copied = files, slices.DeleteFunc(job.Copied, isGathered)
}
