package api

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/sandbox/builtin"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A bundle of up to this size is left to the garbage collector.
const maxGarbageBytes = 64 << 20

var errProgramLost = errors.New("this node cannot read the program just now")

var errBuildsUnknown = errors.New("a node has yet to say whether it can referee executables")

func (s Lab) AddProgram(ctx context.Context, req *pb.AddProgramRequest) (_ *pb.AddProgramResponse, err error) {
	if req.Name, err = newName(ctx, "program", req.Name); err != nil {
		return nil, err
	}
	release, err := s.Memory.Take(ctx, int64(min(req.Bundle.GetSize(), bundle.MaxBytes)))
	if err != nil {
		return nil, err
	}
	defer func() {
		if req.Bundle.GetSize() > maxGarbageBytes {
			debug.FreeOSMemory() // or the next bundle would come on top of this one's garbage
		}
		release()
	}()
	b, err := s.checkProgram(ctx, req)
	if err != nil {
		return nil, err
	}
	blobs := []*pb.Content{req.Bundle}
	if b.Software() != nil {
		blobs = append(blobs, b.Software())
	}
	letGo, _, err := s.Blobs.SpreadAll(ctx, blobs)
	defer letGo()
	if err != nil {
		return nil, apierror.Unavailable("cannot store the program: %w", err)
	}
	add := &pb.Program{Name: req.Name, Digest: req.Bundle.Sha256, Bundle: b.Describe(req.Bundle.Size), Temporary: req.Temporary}
	entry := asked(ctx, "add program", fmt.Sprintf("%s@%.4x", add.Name, add.Digest))
	if err := s.Ledger.ProposeNow(ctx, &ledgerpb.Command{Asked: entry, Kind: &ledgerpb.Command_AddProgram{AddProgram: add}}); err != nil {
		return nil, err
	}
	for _, p := range s.versions(req.Name) {
		if bytes.Equal(p.Digest, add.Digest) {
			return &pb.AddProgramResponse{Program: p}, nil
		}
	}
	if len(s.versions(req.Name)) < ledger.MaxVersions {
		return nil, apierror.Unavailable("a node deleted the program's bytes as unused before they were logged")
	}
	return nil, apierror.Invalid("%q has %d versions already; choose another name", req.Name, ledger.MaxVersions)
}

// checkProgram loads each build that this node may run, so that one which could
// never work is refused now, and not in the night.
func (s Lab) checkProgram(ctx context.Context, req *pb.AddProgramRequest) (*bundle.Bundle, error) {
	if _, taken := builtin.ByName(labs.Short(req.Name)); taken {
		return nil, apierror.Invalid("%q is built in; choose another name", req.Name)
	}
	if !content.Valid(req.Bundle) || !content.IsBlob(req.Bundle) || req.Bundle.Size > bundle.MaxBytes {
		return nil, apierror.Invalid("a bundle is a blob of at most %d MiB", bundle.MaxBytes>>20)
	}
	var file []byte
	err := s.checkUpload(ctx, req.Bundle)
	if err == nil {
		file, err = s.Blobs.ReadUpload(req.Bundle)
	}
	if errors.Is(err, transfer.ErrMissing) || errors.Is(err, transfer.ErrMismatch) {
		return nil, apierror.Precondition("the bundle was not uploaded to this node")
	} else if err != nil {
		return nil, apierror.Unavailable("cannot read the bundle: %w", err)
	}
	b, err := bundle.Unpack(file)
	if err != nil {
		return nil, apierror.Invalid("%w", err)
	}
	if err := checkMemory(&pb.Spec{Bundle: b.Describe(req.Bundle.Size)}, config.PoolMemoryBytes()); err != nil {
		return nil, apierror.Invalid("%w", err)
	}
	if software := b.Software(); software != nil && s.checkUpload(ctx, software) != nil {
		return nil, apierror.Precondition("the program's software was not uploaded to this node")
	}
	if err := s.Referee.CheckBuilds(ctx, b); err != nil {
		return nil, apierror.Invalid("%w", err)
	}
	return b, nil
}

// checkMemory refuses a job that the node could not afford to replay, since such a job
// might never end. A program that is being added counts as a job with no input.
func checkMemory(spec *pb.Spec, poolBytes uint64) error {
	needed := resources.SizeOf(spec).MemoryBytes
	if program.KindOf(spec) == program.Executable { // the referee cannot set a replay aside, and takes a state beside it
		needed += resources.StateBytes(spec)
	}
	if needed <= poolBytes {
		return nil
	}
	return fmt.Errorf("a coordinator may have to replay it, which takes %d MiB of memory, and this one can spare %d MiB: "+
		"lower --memory-mib or the size of the state, or ask the operator for coordinators with %d MiB or more", needed>>20, poolBytes>>20, 2*needed>>20)
}

func (s Lab) ListPrograms(ctx context.Context, req *pb.ListProgramsRequest) (*pb.ListProgramsResponse, error) {
	var resp pb.ListProgramsResponse
	if len(req.Page) == 0 {
		for _, name := range builtin.Names() {
			resp.Programs = append(resp.Programs, s.versions(name)...)
		}
	}
	s.Ledger.View(func(_ *ledger.Ledger, r ledger.Reader) {
		own := keep(ledger.ReadPrograms(r, req.Page), func(v *ledgerpb.Versions) bool { return labOf(ctx).Reaches(v.Programs[0].Name) })
		resp.NextPage = fillPage(own, func(v *ledgerpb.Versions) int {
			resp.Programs = append(resp.Programs, v.Programs...)
			return proto.Size(v)
		})
	})
	return &resp, nil
}

func (s Lab) versions(name string) (versions []*pb.Program) {
	if digest, ok := builtin.ByName(name); ok {
		return []*pb.Program{{Name: name, Digest: digest}}
	}
	s.Ledger.View(func(_ *ledger.Ledger, r ledger.Reader) { versions = ledger.ReadVersions(r, name) })
	return versions
}

// programsNamed are those of one submission. A name means one version throughout
// it, whatever is added meanwhile.
type programsNamed struct {
	lab         labs.Lab // of the batch
	byReference map[string]*pinned
}

// temporary returns, in a fixed order, those that go when their batch is dropped.
func (n programsNamed) temporary() (programs []*pb.Program) {
	for _, reference := range slices.Sorted(maps.Keys(n.byReference)) {
		if p := n.byReference[reference]; p.Temporary {
			programs = append(programs, p.Program)
		}
	}
	return programs
}

type pinned struct {
	*pb.Program
	stateSizes func(ctx context.Context, inputs ...[]byte) ([]uint64, error)
}

// resolve finds the program that a job names, and makes sure that it can be refereed.
func (s Lab) resolve(ctx context.Context, reference string, known programsNamed) (*pinned, error) {
	if p := known.byReference[reference]; p != nil {
		return p, nil
	}
	const minDigits = 8
	name, digits, exact := strings.Cut(reference, "@")
	if _, isBuiltIn := builtin.ByName(name); !isBuiltIn {
		if name = known.lab.FullName(name); !known.lab.Reaches(name) {
			name = ""
		}
	}
	versions := s.versions(name)
	i := slices.IndexFunc(versions, func(p *pb.Program) bool {
		return !exact || len(digits) >= minDigits && strings.HasPrefix(hex.EncodeToString(p.Digest), digits)
	})
	if i < 0 {
		return nil, fmt.Errorf("unknown program %.200q", reference)
	}
	chosen := proto.CloneOf(versions[i])
	if err := s.keepRefereedBuilds(chosen); err != nil {
		return nil, err
	}
	spec := &pb.Spec{Program: chosen.Digest, Bundle: chosen.Bundle}
	stateSizes, err := s.Referee.StateSizer(ctx, spec)
	if err != nil {
		return nil, fmt.Errorf("%w: %v", errProgramLost, err)
	}
	known.byReference[reference] = &pinned{chosen, stateSizes}
	return known.byReference[reference], nil
}

// keepRefereedBuilds drops the builds that some node cannot run, as it last said.
// Each node referees the workers that happen to dial it, so a cheat that was granted
// such a build could not be convicted.
func (s Lab) keepRefereedBuilds(p *pb.Program) (err error) {
	if p.Bundle == nil {
		return nil
	}
	all := strings.Join(p.Bundle.Platforms, " and ")
	s.Ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		for node := 1; node <= len(s.Config.Nodes) && err == nil; node++ {
			platforms := []string{bundle.Wasm}
			pool := l.WorkerNamed(game.Referee, config.PoolName(node))
			if node == s.Config.Node {
				platforms = s.Config.Programs.Platforms()
			} else if pool != nil {
				platforms = append(platforms, pool.Platforms...)
			} else if !slices.Contains(p.Bundle.Platforms, bundle.Wasm) {
				err = fmt.Errorf("%w: is node %d running?", errBuildsUnknown, node)
				return
			}
			p.Bundle.Platforms = slices.DeleteFunc(p.Bundle.Platforms, func(build string) bool { return !slices.Contains(platforms, build) })
			if len(p.Bundle.Platforms) == 0 {
				err = fmt.Errorf("%q is built only for %s, which coordinator %s cannot referee: its log says why, and a WebAssembly build would run there",
					p.Name, all, config.PoolName(node))
			}
		}
	})
	return err
}
