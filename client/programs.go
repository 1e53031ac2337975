package client

import (
	"bytes"
	"context"
	"encoding/hex"
	"iter"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/storage/spool"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Program is a model of your own, written to twinstep.h.
type Program struct {
	// Builds holds the code for each platform: "wasm" or "linux/amd64".
	Builds map[string][]byte
	// MemoryBytes is what it may use beyond its input and state. Zero means 256 MiB.
	MemoryBytes uint64
	// StepLimit is the processor time that one step may take. Zero means 5 s.
	StepLimit time.Duration
	// DiskBytes is the size of all the files that an unmodified executable may write.
	DiskBytes uint64
	// ExpectedSteps is about how many steps an executable's jobs take, or zero if that is
	// not known. It only sets the first deadlines, and one that is too low does little harm.
	ExpectedSteps uint64
	// PeakBytes is about how much memory an executable's jobs take, or zero if that is not known. Workers then set all of
	// MemoryBytes aside for each. One that is too low costs time, and fails no job.
	PeakBytes uint64 `json:",omitzero"`
	// Cores is how many a job of an executable asks for, to run its ranks of MPI side by side. Zero means one.
	Cores uint32 `json:",omitzero"`
	// Temporary has it removed when a batch that runs it is dropped. Otherwise it is kept for ever.
	Temporary bool
	// Software, unless it is nil, has the files of an executable that are not in its build. `twinstep program add` makes it.
	Software *spool.Input `json:"-"`
}

func (p Program) pack() ([]byte, error) {
	b := bundle.Bundle{Limits: bundle.DefaultLimits, Builds: p.Builds}
	b.DiskBytes, b.ExpectedSteps, b.PeakBytes = p.DiskBytes, p.ExpectedSteps, p.PeakBytes
	if p.Cores > 1 {
		b.Cores = p.Cores
	}
	if p.Software != nil {
		b.SetSoftware(p.Software.Content)
	}
	if p.MemoryBytes != 0 {
		b.MemoryBytes = p.MemoryBytes
	}
	if p.StepLimit != 0 {
		b.StepMs = p.StepLimit.Milliseconds()
	}
	return b.Pack()
}

// RestoreProgram uploads a version of a program again, if the cluster lacks it and remake returns exactly that version.
// Its name goes on standing for the latest version. It reports whether it has uploaded anything.
func (c *Client) RestoreProgram(ctx context.Context, version *pb.Program, remake func() Program) (bool, error) {
	stored := &pb.Content{Sha256: version.Digest, Size: version.Bundle.GetSize()}
	return call(ctx, c, shape{write: true, bytes: stored.Size}, func(ctx context.Context, n *node) (bool, error) {
		if _, err := transfer.NewRemote(n.web, n.url, content.Digest(stored)).Head(ctx); err == nil {
			return false, nil
		}
		file, err := remake().pack()
		if err != nil || !bytes.Equal(content.Of(file).Sha256, stored.Sha256) {
			return false, nil
		}
		return true, n.putBlob(ctx, stored, piecesOf(file), bytes.NewReader(file))
	})
}

// AddProgram durably stores a program, and makes it the one that name stands for
// in later submissions. Adding the same again changes nothing.
func (c *Client) AddProgram(ctx context.Context, name string, p Program) (*pb.Program, error) {
	file, err := p.pack()
	if err != nil {
		return nil, &failure{ErrInvalid, err.Error()}
	}
	request := &pb.AddProgramRequest{Name: name, Temporary: p.Temporary}
	var hashing sync.WaitGroup
	hashing.Go(func() { request.Bundle = content.Of(file) })
	pieces, size := piecesOf(file), uint64(len(file))
	hashing.Wait()
	if p.Software != nil {
		size += p.Software.Content.Size
	}
	return call(ctx, c, shape{write: true, bytes: size}, func(ctx context.Context, n *node) (*pb.Program, error) {
		if p.Software != nil {
			if err := n.putBlob(ctx, p.Software.Content, p.Software.Pieces, p.Software); err != nil {
				return nil, err
			}
		}
		if err := n.putBlob(ctx, request.Bundle, pieces, bytes.NewReader(file)); err != nil {
			return nil, err
		}
		response, err := n.AddProgram(ctx, request)
		if connect.CodeOf(err) == connect.CodeFailedPrecondition {
			return nil, cause(err) // the node has lost the blob since, so start over
		}
		return response.GetProgram(), err
	})
}

// Programs yields every version of every program, the latest of each name first.
func (c *Client) Programs(ctx context.Context) iter.Seq2[*pb.Program, error] {
	return each(pages(ctx, func(ctx context.Context, page []byte) ([]*pb.Program, []byte, error) {
		r, err := read(ctx, c, (*node).ListPrograms, &pb.ListProgramsRequest{Page: page})
		return r.GetPrograms(), r.GetNextPage(), err
	}))
}

// Program returns the added version that a job's NAME or NAME@DIGEST stands for, or nil if there is none.
func (c *Client) Program(ctx context.Context, program string) (*pb.Program, error) {
	name, digest, _ := strings.Cut(program, "@")
	lab, err := c.Lab(ctx)
	if err != nil {
		return nil, err
	}
	for p, err := range c.Programs(ctx) {
		if err != nil || labs.Lab(lab).FullName(p.Name) == labs.Lab(lab).FullName(name) && strings.HasPrefix(hex.EncodeToString(p.Digest), digest) && p.Bundle != nil {
			return p, err
		}
	}
	return nil, nil
}
