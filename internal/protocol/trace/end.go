package trace

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An End is the state of a run that is over. A step that fails makes one, and every later
// step repeats it. So a trace has the same shape whether or not its run failed, and a false
// claim of failure is a wrong step like any other. An executable also makes one when it
// exits, so that its output can be proved against the root without running the program.
//
// It holds only what every honest machine finds alike. Memory and registers after a
// crash differ between processors. The reason differs between builds, and may quote
// what the process printed in earlier steps.
type End struct {
	// Step is the one that ended the run, or 0 if the program failed on its input.
	Step   uint64
	Failed bool
	// Paused says that only a leg of an executable is over, and that the run goes on (leg.go).
	Paused bool
	// Listing is the digest of what sha256sum prints for the output, if the job has files. If the run is paused, it is [nameOfStart].
	Listing Hash
	// Output is the [NameOfOutput]. The ends in earlier releases' receipts have another hash here, or none.
	Output Hash
	// files is the state of the job's folder, if it has one.
	files []byte
}

// The label says why the run ended.
const failedLabel, finishedLabel, pausedLabel = "twinstep failed\n", "twinstep finished\n", "twinstep paused\n"

// MaxEndBytes bounds the bytes of an [End].
const MaxEndBytes = len(finishedLabel) + 8 + folder.StateBytes + 2*sha256.Size + 1

// LargestState bounds the bytes of any state of a job, which may be an end.
func LargestState(spec *pb.Spec) uint64 {
	if program.KindOf(spec) == program.Executable {
		return max(spec.GetStateBytes(), uint64(MaxEndBytes))
	}
	return max(spec.GetStateBytes(), uint64(MaxEndBytes-folder.StateBytes-2*sha256.Size))
}

// encodeEnd returns the bytes of e. They never have the size of the program's own
// states, so no program can make a state that passes for an end.
func (g Layout) encodeEnd(e End) []byte {
	label := finishedLabel
	if e.Failed {
		label = failedLabel
	} else if e.Paused {
		label = pausedLabel
	}
	state := binary.BigEndian.AppendUint64([]byte(label), e.Step)
	if g.chunked {
		state = slices.Concat(state, e.files, e.Listing[:])
	}
	if e.Output != (Hash{}) {
		state = append(state, e.Output[:]...)
	}
	if uint64(len(state)) == g.stateBytes {
		state = append(state, 0)
	}
	return state
}

// ParseEnd returns false unless the bytes are exactly those of an end that a run of this job can have.
func (g Layout) ParseEnd(state []byte) (e End, ok bool) {
	fields, failed := bytes.CutPrefix(state, []byte(failedLabel))
	paused := bytes.HasPrefix(state, []byte(pausedLabel))
	if paused {
		fields = state[len(pausedLabel):]
	} else if !failed {
		fields = bytes.TrimPrefix(state, []byte(finishedLabel))
	}
	if len(fields) < 8 {
		return End{}, false
	}
	e = End{Step: binary.BigEndian.Uint64(fields), Failed: failed, Paused: paused}
	if fields = fields[8:]; g.chunked && len(fields) >= folder.StateBytes+sha256.Size {
		e.files, e.Listing = fields[:folder.StateBytes], Hash(fields[folder.StateBytes:])
		if rest := fields[folder.StateBytes+sha256.Size:]; len(rest) >= sha256.Size {
			e.Output = Hash(rest)
		}
	}
	possible := (failed || g.chunked) && e.Step <= g.bound && (!paused || g.pauses && e.Step == g.bound)
	return e, possible && g.chunked == (e.files != nil) && bytes.Equal(state, g.encodeEnd(e))
}

// NameOfOutput hashes all that a result says of an output: its pack, the files in that, and the job's report of
// what it asked for. Since it is under the root, the referee can accept an output without reading it.
func NameOfOutput(output *pb.Content, files *pb.Files, report []byte) Hash {
	return sha256.Sum256(message("twinstep output\n").content(output).files(files).bytes(report))
}

// MountsRead is that of the job's [folder.Folder].
func (e End) MountsRead() uint64 {
	f := folder.New(nil, nil, 0)
	f.Restore(e.files) // it has the right size, and nothing else can be wrong with it
	return f.MountsRead()
}

// endMark returns the mark of an end with these bytes. Its sums are zeros.
func (g Layout) endMark(state []byte, sumsBytes int) []byte {
	return append(g.AppendFingerprint(nil, program.Declared(state).Fingerprint()), make([]byte, sumsBytes)...)
}

// A padding is the stretches that follow the one in which a run ended. They hold nothing
// but the end, so they are not stored, and subtrees of one shape have one hash. That
// makes the root of a run that ended early cost about log(steps) hashes.
type padding struct {
	Layout
	first uint64 // the first stretch of the padding
	state []byte
	mark  []byte
	// even has the hashes of complete subtrees whose stretches have one length, by that length and by height.
	even map[uint64][]Hash
}

func (g Layout) paddingAfter(e End, sumsBytes int) *padding {
	state := g.encodeEnd(e)
	return &padding{Layout: g, first: g.stretchOf(e.Step) + 1, state: state, mark: g.endMark(state, sumsBytes), even: map[uint64][]Hash{}}
}

func (p *padding) evenHash(stretchStates uint64, height int) Hash {
	hashes := p.even[stretchStates]
	if hashes == nil {
		hashes = []Hash{p.leafOf(stretchStates).hash()}
	}
	for len(hashes) <= height {
		below := hashes[len(hashes)-1]
		hashes = append(hashes, subtreeHash(below, below))
	}
	p.even[stretchStates] = hashes
	return hashes[height]
}

func (p *padding) marksOf(states uint64) []byte { return bytes.Repeat(p.mark, int(states)) }

func (p *padding) leafOf(states uint64) Leaf {
	return Leaf{sha256.Sum256(p.marksOf(states)), sha256.Sum256(p.state)}
}

// hash returns the hash of any subtree. It asks recorded for those that lie wholly
// before the padding, from left to right.
func (p *padding) hash(subtree Span, recorded func(Span) Hash) Hash {
	// Stretches only grow, except that the last two may be short. So before those, a subtree's ends tell whether it is even.
	const unevenStretches = 2
	even := func(s Span) bool {
		full := s.First >= p.first && s.Last+unevenStretches < p.stretches() && bits.OnesCount64(s.Len()) == 1
		return full && p.states(s.First).Len() == p.states(s.Last).Len()
	}
	return fold(subtree, func(s Span) bool { return s.Last >= p.first && !even(s) }, func(s Span) Hash {
		if s.Last < p.first {
			return recorded(s)
		}
		return p.evenHash(p.states(s.First).Len(), bits.TrailingZeros64(s.Len()))
	})
}

// complete returns the hash of a subtree whose leaves before the padding are in f.
func (p *padding) complete(subtree Span, f frontier) Hash {
	if subtree.Last < p.first {
		return f.root()
	}
	return p.hash(subtree, func(Span) Hash { return pop(&f.peaks) })
}

// The trace file of a run that ended stops after the hashes of its last recorded stretch, with a note. The note has the size of the
// end's bytes, those bytes, the name of an executable's docket (output.go), and the reason for a failure, padded with zeros.
// Its own digest follows, so that nothing else passes for it.
type note struct {
	state  []byte
	reason string
	docket chunk.Ref
}

const (
	// MaxReasonBytes is where the reason for a failure is cut off.
	MaxReasonBytes = 500
	// NoteBytes is the size of the note, with its digest.
	NoteBytes = 1 + MaxEndBytes + chunk.RefBytes + MaxReasonBytes + sha256.Size
)

// appendEnd appends the size of an end's bytes, and those bytes, padded with zeros to one size.
func appendEnd(to, state []byte) []byte {
	return append(append(append(to, byte(len(state))), state...), make([]byte, MaxEndBytes-len(state))...)
}

func encodeNote(n note) []byte {
	reason := make([]byte, MaxReasonBytes)
	copy(reason, n.reason)
	encoded := append(n.docket.Append(appendEnd(nil, n.state)), reason...)
	digest := sha256.Sum256(encoded)
	return append(encoded, digest[:]...)
}

// readNote returns false if the trace file does not end with a sound note.
func readNote(traceFile File) (n note, ok bool) {
	encoded := make([]byte, NoteBytes)
	if at := traceFile.Size() - int64(NoteBytes); at >= 0 {
		traceFile.ReadAt(encoded, at) // if this fails, the digest will not fit
	}
	encoded, digest := encoded[:NoteBytes-sha256.Size], encoded[NoteBytes-sha256.Size:]
	if sha256.Sum256(encoded) != Hash(digest) {
		return n, false
	}
	rest := encoded[1+MaxEndBytes:]
	docket, err := chunk.ParseRef(rest[:chunk.RefBytes])
	return note{encoded[1:][:encoded[0]], string(bytes.TrimRight(rest[chunk.RefBytes:], "\x00")), docket}, err == nil
}
