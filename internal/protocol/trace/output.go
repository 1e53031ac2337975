package trace

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An executable's output is a pack of its files. The run's last step goes through that pack once, to hash it for the
// [End], and does not write it. The trace file has its chunks already, and gets a docket:
//
//	the name of the pack's [pack.Recipe]
//	what a delivery says of the output, as an Answer with no other fields
//
// The note names the docket. So a delivery hashes nothing, and [OpenOutput] reads any part of the pack straight from
// the trace file. See journal/each-byte-once.md.

// A docket has at most an inline output, a report and a paused state.
const maxDocketBytes = content.MaxInlineBytes + folder.MaxReportBytes + 4<<10

// describeOutput returns what a delivery says of the machine's files, and of its state if that is to be paused.
func (m *Machine) describeOutput(paused bool) (_ *pb.Answer, err error) {
	var recipe *pack.Recipe
	if m.dockets != nil {
		if _, err := m.files.Save(true); err != nil { // first, so that the docket takes none of their room
			return nil, err
		}
		recipe = pack.NewRecipe(m.dockets)
	}
	said := new(pb.Answer)
	var more []func(chunk.Store) error
	if paused {
		var chunks []chunk.Digest
		if said.PausedState, chunks, err = m.keepState(); err != nil {
			return nil, err
		}
		more = append(more, func(into chunk.Store) error { return m.copyState(into, chunks) })
	}
	if said.Output, said.Files, err = pack.OutputWith(pack.Discard, m.files, recipe, more...); err != nil {
		return nil, err
	}
	if said.Asked, err = m.files.Report(); err != nil || recipe == nil {
		return said, err
	}
	name, err := recipe.Save()
	if err != nil {
		return nil, err
	}
	docket, err := proto.MarshalOptions{}.MarshalAppend(name.Append(nil), said)
	if err == nil {
		m.docket, err = chunk.SaveBytes(m.dockets, docket, true)
	}
	return said, err
}

// writeNote ends the trace file of a run that is over, and whose files have been kept.
func (m *Machine) writeNote(traceFile File) error {
	if m.dockets != nil && m.docket == (chunk.Ref{}) { // it ended at its start, or in a piece
		if _, err := m.describeOutput(m.end.Paused); err != nil {
			return err
		}
	}
	_, err := traceFile.Write(encodeNote(note{m.endState, m.reason, m.docket}))
	return err
}

// readDocket makes sure that the docket describes the output that is under the root.
func (r *reader) readDocket() (said *pb.Answer, recipe chunk.Ref, err error) {
	if r.end == nil || !r.chunked {
		return nil, recipe, errors.New("the run has not come to an end with files")
	}
	docket, err := chunk.LoadBytes(pack.NewStack(r.chunks), r.docket, maxDocketBytes)
	if err != nil {
		return nil, recipe, err
	}
	said = new(pb.Answer)
	if recipe, err = chunk.ParseRef(docket[:min(len(docket), chunk.RefBytes)]); err == nil {
		err = proto.Unmarshal(docket[chunk.RefBytes:], said)
	}
	if err != nil || NameOfOutput(said.Output, said.Files, said.Asked) != r.end.Output {
		return nil, recipe, fmt.Errorf("%w: the trace file describes another output than that of its end", chunk.ErrMalformed)
	}
	return said, recipe, nil
}

// addOutput gives a delivery the names of the output.
func (r *reader) addOutput(answer *pb.Answer) error {
	said, _, err := r.readDocket()
	if err == nil {
		answer.Output, answer.Files, answer.Asked, answer.PausedState = said.Output, said.Files, said.Asked, said.PausedState
	}
	return err
}

// ReadOutput returns what a delivery from a finished trace file would say of an executable's output.
func ReadOutput(spec *pb.Spec, traceFile File) (*pb.Answer, error) {
	g, _ := LayoutOf(spec)
	r, err := newReader(g, traceFile)
	if err != nil {
		return nil, err
	}
	said, _, err := r.readDocket()
	return said, err
}

// OpenOutput returns the pack that a delivery from a finished trace file names. It takes no program, and is safe for
// concurrent use. The disk must have the job's inputs, since an output may be made of their chunks.
//
// Each chunk is checked as it is read. If one is damaged, that read fails with [chunk.ErrMissing], and gives none of its bytes.
func OpenOutput(spec *pb.Spec, disk pack.Disk, traceFile File) (*io.SectionReader, error) {
	g, _ := LayoutOf(spec)
	r, err := newReader(g, traceFile)
	if err != nil {
		return nil, err
	}
	_, recipe, err := r.readDocket()
	if err != nil {
		return nil, err
	}
	inputs, err := pack.Inputs(disk, spec)
	if err != nil {
		return nil, err
	}
	return pack.Assemble(slices.Insert(inputs, 0, chunk.Source(r.chunks)), recipe)
}
