package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/parallel"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/piece"
	"github.com/twinstep/twinstep/internal/storage/secret"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const parallelUploads = 8

// A Job is one run of a program, to be submitted.
type Job struct {
	// Name is unique in its batch, and safe as a file name.
	Name    string
	Program string
	// For an executable, which runs to its exit, Steps is only an upper bound. Zero means 600,000.
	Steps uint64
	Input []byte
	// InputFile, if set, is read in place of Input. A large file is streamed,
	// and uploaded once however many jobs use it.
	InputFile string
	// RunTime is about how long one run takes. Give it to all jobs of a batch, or to none. The longest then start first.
	RunTime time.Duration
	// Cells is what `twinstep sweep` writes for a row of a table. It comes back in the job's result.
	Cells string

	// Args and Files are for an executable, whose input is its standard input. Where
	// files overlap, the last counts. Those that jobs share are uploaded once.
	Args  []string
	Files []File
	// Variables, as NAME=VALUE, are for an executable too. They overrule those that its program was added with.
	Variables []string
	// BuiltOn are jobs, as BATCH/JOB, whose outputs have gone into this one in some other way, such as with its
	// program. It inherits their alarms and recalls, but cannot be retried on their new outputs.
	// BATCH/ stands for all of a batch's jobs. It is refused if one of them has an alarm already, unless AlarmsLeftOut covers that.
	BuiltOn []string
	// AlarmsLeftOut has, for a BATCH/ of BuiltOn, the count of its alarms when the caller made sure that it uses none of those outputs.
	AlarmsLeftOut map[string]uint32
}

// Submit durably stores all of the jobs as a batch, or none. options may be nil.
//
// The same jobs under the same name again change nothing and succeed; other jobs
// under that name are [ErrExists]. A repeat does not change the options either: those
// in force are the returned batch's. A job that is refused is a [*JobError].
func (c *Client) Submit(ctx context.Context, batch string, jobs []Job, options *pb.BatchOptions) (*pb.Batch, error) {
	if err := identity.CheckFullName("batch", batch); err != nil {
		return nil, &failure{ErrInvalid, err.Error()}
	}
	s := submission{
		request: &pb.SubmitRequest{Batch: batch, Options: options, Jobs: make([]*pb.NewJob, 0, min(len(jobs), batchfile.MaxJobs))},
		files:   map[string]*pb.Content{},
		packs:   map[packKey]*packed{},
		lists:   map[*pb.Content]piece.List{},
		reading: c.newMeter("reading"),
		blobs:   map[[sha256.Size]byte]sender{},
	}
	s.requestBytes = proto.Size(s.request)
	err := parallel.Ranges(len(jobs), 1024, func(from, to int) error {
		for i := from; i < to; i++ {
			if err := secret.RefuseWords(jobs[i].Args, jobs[i].Variables, jobs[i].Input); err != nil {
				return &JobError{i, err.Error()}
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	batches, gatheredBytes := newSpreader(), uint64(0)
	for i, job := range jobs {
		var err error
		if job.Files, err = batches.spread(ctx, c, i, job); err != nil {
			return nil, err
		} else if len(job.Files) > folder.MaxMounts {
			gatheredBytes += bytesPerGathered * uint64(len(job.Files))
		}
		if err := s.add(job); err != nil {
			return nil, &JobError{i, err.Error()}
		}
	}

	s.reading.pause()
	for _, p := range s.packs {
		if content.IsBlob(p.Content) {
			s.addBlob(p.Content, p.send)
		}
	}

	return call(ctx, c, shape{write: true, bytes: uint64(s.requestBytes) + s.blobBytes + gatheredBytes}, func(ctx context.Context, n *node) (*pb.Batch, error) {
		if err := s.upload(ctx, n, c.newMeter("uploading")); err != nil {
			return nil, err
		}
		response, err := n.Submit(ctx, s.request)
		if connect.CodeOf(err) == connect.CodeFailedPrecondition && len(s.blobs) > 0 {
			// The node has lost a blob since, perhaps with its disk. Start over.
			return nil, cause(err)
		}
		c.Expect(batch, response.GetBatch())
		return response.GetBatch(), refusal(err, len(jobs))
	})
}

// refusal returns the job that err blames, or else err.
func refusal(err error, jobs int) error {
	if e, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range e.Details() {
			value, _ := detail.Value() // nil for a detail from a later version
			if refused, ok := value.(*pb.RefusedJob); ok && uint64(refused.Index) < uint64(jobs) {
				return &JobError{int(refused.Index), refused.Reason}
			}
		}
	}
	return err
}

// A submission is a request, and the blobs that must reach a node before it.
type submission struct {
	request      *pb.SubmitRequest
	requestBytes int
	files        map[string]*pb.Content // by path
	packs        map[packKey]*packed
	blobs        map[[sha256.Size]byte]sender
	blobBytes    uint64
	lists        map[*pb.Content]piece.List // of the files
	reading      *meter
}

type sender struct {
	size uint64
	send func(context.Context, *node, *share) error
}

func (s *submission) addBlob(c *pb.Content, send func(context.Context, *node, *share) error) {
	if _, known := s.blobs[content.Digest(c)]; !known {
		s.blobs[content.Digest(c)] = sender{c.Size, send}
		s.blobBytes += c.Size
	}
}

type upload struct {
	content *pb.Content
	index   int // of the first job that needs it
	job     Job
	list    piece.List
}

func (s *submission) add(job Job) error {
	index := len(s.request.Jobs)
	if index == batchfile.MaxJobs {
		return fmt.Errorf("a batch holds at most %d jobs: split it into several", batchfile.MaxJobs)
	}
	input, err := s.input(job)
	if err != nil {
		return err
	}
	message := &pb.NewJob{Name: job.Name, Program: job.Program, Steps: job.Steps, RunMs: job.RunTime.Milliseconds(), Cells: job.Cells, Args: job.Args, Variables: job.Variables, Source: &pb.NewJob_Input{Input: input.Inline}}
	if content.IsBlob(input) {
		message.Source = &pb.NewJob_InputBlob{InputBlob: input}
		u := upload{input, index, job, s.lists[input]}
		if _, known := s.blobs[content.Digest(input)]; !known && job.InputFile == "" {
			u.list = piecesOf(job.Input)
		}
		s.addBlob(input, u.send)
	}
	for _, f := range job.Files {
		m, err := s.mount(f, index)
		if err != nil {
			return err
		}
		if message.Files = append(message.Files, m); f.Path != "" && f.OutputOf != "" {
			message.Copied = append(message.Copied, &pb.Mount{Name: m.Name, Root: m.Root, OutputOf: f.OutputOf, From: cmp.Or(f.From, ".")})
		}
	}
	for _, source := range job.BuiltOn {
		message.Copied = append(message.Copied, &pb.Mount{OutputOf: source, AlarmsLeftOut: job.AlarmsLeftOut[source]})
	}
	const tagBytes = 1
	if s.requestBytes += tagBytes + protowire.SizeBytes(proto.Size(message)); s.requestBytes > batchfile.MaxRequestBytes {
		return fmt.Errorf("with this job the batch is over %d MiB: split it into several", batchfile.MaxRequestBytes>>20)
	}
	s.request.Jobs = append(s.request.Jobs, message)
	return nil
}

func (s *submission) input(job Job) (*pb.Content, error) {
	if job.InputFile == "" && len(job.Input) <= content.MaxInlineBytes {
		return &pb.Content{Inline: job.Input}, nil // the node takes its digest
	} else if job.InputFile == "" {
		return content.Of(job.Input), nil
	}
	if c, ok := s.files[job.InputFile]; ok {
		return c, nil
	}
	// A pipe or a device could not be read again to upload it, or might never end.
	if info, err := os.Stat(job.InputFile); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("the input %s is not a regular file", job.InputFile)
	} else if err == nil && info.Size() > content.MaxInputBytes {
		return nil, content.ErrLargeInput
	}
	file, err := os.Open(job.InputFile)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := cmp.Or(secret.RefusePath(job.InputFile), secret.Refuse(job.InputFile, io.NewSectionReader(file, 0, math.MaxInt64))); err != nil {
		return nil, err
	}
	head, err := io.ReadAll(io.LimitReader(file, content.MaxInlineBytes+1))
	if err != nil {
		return nil, err
	}
	c := content.Of(head)
	if content.IsBlob(c) {
		hash, cutter := sha256.New(), piece.ByContent()
		size, err := io.Copy(io.MultiWriter(hash, cutter), io.MultiReader(bytes.NewReader(head), file))
		if err != nil {
			return nil, err
		}
		c = &pb.Content{Sha256: hash.Sum(nil), Size: uint64(size)}
		s.lists[c] = cutter.List()
	}
	s.files[job.InputFile] = c
	return c, nil
}

// upload sends n only the bytes that it lacks, so a second go is cheap.
func (s *submission) upload(ctx context.Context, n *node, m *meter) error {
	defer m.pause()
	m.add(0, int64(s.blobBytes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelUploads)
	for _, blob := range s.blobs {
		group.Go(func() error {
			share := m.share(blob.size)
			defer share.finish()
			return blob.send(ctx, n, share)
		})
	}
	return group.Wait()
}

func (u upload) send(ctx context.Context, n *node, share *share) error {
	if u.job.InputFile == "" {
		return n.putBlob(ctx, u.content, u.list, meteredSource{bytes.NewReader(u.job.Input), share})
	}
	file, err := os.Open(u.job.InputFile)
	if err != nil {
		return &JobError{u.index, err.Error()}
	}
	defer file.Close()
	err = n.putBlob(ctx, u.content, u.list, meteredSource{file, share})
	if errors.Is(err, ErrDamaged) {
		return &JobError{u.index, "the input " + u.job.InputFile + " changed while it was being submitted"}
	}
	return err
}
