package trace

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A leg is a job whose state 0 is the accepted last state of the leg before. Its trace counts steps from there, so
// its sections, claims and disputes are those of a short run, however late it comes.
//
// A step function's output is its state already. An executable's leg ends in an [End] that is paused. Its output
// has the files so far, as any other has, and then the chunks of the state. The End names that blob by its SHA-256,
// so one honest member of the pair makes it true and whole, and no node has to read it. See journal/legs.md.

// MayGoOn reports whether a job is a leg that ends before the last step of its run.
func MayGoOn(spec *pb.Spec) bool {
	leg := spec.GetLeg()
	return leg != nil && leg.After+spec.Steps < leg.Whole
}

// InWholeRun returns the number that people know a step of a job by.
func InWholeRun(spec *pb.Spec, step uint64) uint64 { return spec.GetLeg().GetAfter() + step }

// WholeRun returns the job of which this may be a leg.
func WholeRun(spec *pb.Spec) *pb.Spec {
	if spec.GetLeg() == nil {
		return spec
	}
	return withLeg(spec, spec.Leg.Whole, nil)
}

// FirstLeg returns that of a run, with at most so many steps.
func FirstLeg(whole *pb.Spec, steps uint64) *pb.Spec {
	return withLeg(whole, min(steps, whole.Steps), &pb.Leg{Number: 1, Whole: whole.Steps})
}

// NextLeg returns the one that goes on from a leg's output, with at most so many steps.
func NextLeg(spec *pb.Spec, steps uint64, output *pb.Content, pausedState []byte) *pb.Spec {
	start := &pb.Content{Sha256: output.Sha256, Size: output.Size, Inline: output.Inline} // a worker's message may have unknown fields
	leg := &pb.Leg{Number: spec.Leg.Number + 1, After: spec.Leg.After + spec.Steps, Whole: spec.Leg.Whole, Start: start, State: pausedState}
	return withLeg(spec, min(steps, leg.Whole-leg.After), leg)
}

func withLeg(spec *pb.Spec, steps uint64, leg *pb.Leg) *pb.Spec {
	spec = proto.CloneOf(spec)
	spec.Steps, spec.Leg = steps, leg
	return spec
}

func nameOfStart(output *pb.Content, state []byte) Hash {
	return sha256.Sum256(message("twinstep start\n").content(output).bytes(state))
}

// LeadsTo reports whether the run is paused, and goes on from just this output and state.
func (e End) LeadsTo(output *pb.Content, state []byte) bool {
	return e.Paused && len(state) <= maxPausedStateBytes && e.Listing == nameOfStart(output, state)
}

// An executable's state is only a digest or two.
const maxPausedStateBytes = 256

// Names reports whether a delivery has the listing, or else the paused state, that the end has the digest of.
func (e End) Names(delivery *pb.Answer) bool {
	if len(delivery.PausedState) > 0 {
		return e.LeadsTo(delivery.Output, delivery.PausedState)
	}
	return !e.Paused && bytes.Equal(delivery.Files.GetSha256(), e.Listing[:])
}

// atStartOfLeg reports whether the machine's state is the last of an earlier leg. The mark and the digest of that
// state follow from the job alone. So evidence needs no more of it than the disputed step does.
func (m *Machine) atStartOfLeg() bool { return m.at == 0 && m.end == nil && m.layout.laterLeg }

func fingerprintOfStart(digest Hash) uint64 { return program.Declared(digest[:]).Fingerprint() }

// fingerprintOf returns that of state s of a step function.
func (g Layout) fingerprintOf(s uint64, state []byte) uint64 {
	if s == 0 && g.laterLeg && uint64(len(state)) == g.stateBytes {
		return fingerprintOfStart(sha256.Sum256(state))
	}
	return program.Declared(state).Fingerprint()
}

func (m *Machine) digestOfStart() (digest Hash) {
	leg := m.job.Task.Spec.Leg
	if m.files != nil {
		return sha256.Sum256(leg.State)
	}
	copy(digest[:], leg.Start.Sha256)
	return digest
}

func (m *Machine) bytesOfStart() ([]byte, error) {
	leg := m.job.Task.Spec.Leg
	if m.files != nil {
		return leg.State, nil
	}
	return content.Bytes(leg.Start, func(c *pb.Content) ([]byte, error) { return pack.ReadAll(m.job.Disk, c) })
}

// loadStart brings the instance to the start of its leg, unless it is there or beyond. Two colluders may have invented that
// state. If it does not load, the job has no result, so that nobody commits to a failure which is not the program's.
func (m *Machine) loadStart() error {
	if m.unloaded && m.at == 0 {
		m.unloaded = false
		if err := m.restoreStart(); err != nil {
			m.loadErr = m.failedAt(0, fmt.Errorf("the last state of the leg before does not load: %w", err))
		}
	}
	return m.loadErr
}

func (m *Machine) restoreStart() error {
	leg := m.job.Task.Spec.Leg
	if m.files != nil {
		return m.instance.Restore(bytes.NewReader(leg.State))
	}
	state, err := pack.Bytes(m.job.Disk, leg.Start)
	if err != nil {
		return fmt.Errorf("%w: %w", program.ErrUnfit, err)
	}
	read := sha256.New()
	if err = m.instance.Restore(io.TeeReader(state, read)); err == nil && !bytes.Equal(read.Sum(nil), leg.Start.Sha256) {
		return fmt.Errorf("%w: %w: the copy of it is damaged", program.ErrUnfit, chunk.ErrMissing)
	}
	return err
}

// keepState puts an executable's state in the job's store. It returns that state, and its chunks.
func (m *Machine) keepState() (state []byte, chunks []chunk.Digest, err error) {
	if _, err := m.files.Save(true); err != nil {
		return nil, nil, err
	}
	m.job.Chunks.OnPut = func(d chunk.Digest) { chunks = append(chunks, d) }
	defer func() { m.job.Chunks.OnPut = nil }()
	if state, err = m.instance.Save(true); err == nil {
		err = m.job.Chunks.Put(chunk.Sum(state), state) // so the blob's digest alone tells two starts apart
	}
	return bytes.Clone(state), chunks, err
}

// copyState copies the chunks of the job's own files, and then those of a state that has been kept. It does not
// leave out those that an input has too: evidence comes without the inputs, and must give the same blob.
func (m *Machine) copyState(into chunk.Store, chunks []chunk.Digest) error {
	copier := pack.Recorder{From: m.job.Chunks, Into: into}
	files := folder.New(pack.NewStack(chunk.Map{}, copier), nil, m.layout.diskBytes)
	state, err := m.files.Save(true)
	if err := errors.Join(err, files.Restore(state), files.ReadOwn()); err != nil {
		return err
	}
	for _, d := range chunks {
		if _, err := copier.Get(d); err != nil {
			return err
		}
	}
	return nil
}
