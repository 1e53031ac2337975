package trace

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"math"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A File is the storage of one trace. Nothing read from it is trusted, so it needs no
// checksums and no fsync. It gets a write for each stretch, so one on a disk should buffer them.
type File interface {
	// Write appends.
	io.Writer
	// WriteAt replaces bytes that have been written. It cannot make the file longer.
	io.WriterAt
	io.ReaderAt
	Size() int64
	// Truncate drops all but the first size bytes. Writing goes on from there.
	Truncate(size int64) error
}

// A MemoryFile is a [File] for short runs. Its zero value is empty.
type MemoryFile struct{ data []byte }

func (t *MemoryFile) Write(p []byte) (int, error) {
	t.data = append(t.data, p...)
	return len(p), nil
}

func (t *MemoryFile) WriteAt(p []byte, offset int64) (int, error) {
	if offset < 0 || offset > t.Size()-int64(len(p)) {
		return 0, io.ErrShortWrite
	}
	return copy(t.data[offset:], p), nil
}

func (t *MemoryFile) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(t.data).ReadAt(p, offset)
}

// Size returns the number of bytes written.
func (t *MemoryFile) Size() int64 { return int64(len(t.data)) }

// Truncate implements [File].
func (t *MemoryFile) Truncate(size int64) error {
	t.data = t.data[:min(size, t.Size())]
	return nil
}

// ForRootOnly returns a file for a run that nobody will ask about. It keeps nothing.
func ForRootOnly() File { return new(emptyFile) }

// IsForRootOnly reports whether f comes from [ForRootOnly].
func IsForRootOnly(f File) bool {
	_, is := f.(*emptyFile)
	return is
}

type emptyFile struct{ MemoryFile }

func (*emptyFile) Write(p []byte) (int, error) { return len(p), nil }

// MaxFileBytes bounds the trace file of a run. It leaves out
// an executable's marks after [DefaultBound], which take 5 bytes a step, so that a job with a generous
// bound still fits on a worker's disk.
func MaxFileBytes(spec *pb.Spec) int64 { return MaxFileBytesWith(spec, MaxCheckpoints) }

// MaxFileBytesWith is [MaxFileBytes] if an executable keeps at most so many checkpoints.
func MaxFileBytesWith(spec *pb.Spec, checkpoints int) int64 {
	g, ok := LayoutOf(spec)
	if !ok {
		return math.MaxInt64
	}
	if !g.chunked {
		return g.maxStepsFileBytes(SumsBytesAtMost(spec))
	}
	return g.maxFileBytes(checkpoints)
}

// SumsBytesAtMost returns what is known of the size of a step function's sums.
func SumsBytesAtMost(spec *pb.Spec) int {
	return MaxSumsBytes - int(min(spec.GetSpareSumsBytes(), MaxSumsBytes))
}

// SumsBytes finds that size, by a run of no steps.
func SumsBytes(ctx context.Context, prover Prover, job Job) (int, error) {
	job.Task = &pb.Task{Spec: Beginning(job.Task.Spec, 0)}
	var traceFile MemoryFile
	if _, err := prover.Run(ctx, job, &traceFile, func(uint64) {}); err != nil {
		return 0, err
	}
	g, _ := LayoutOf(job.Task.Spec)
	l, _, err := readFileLayout(g, &traceFile)
	return l.sumsBytes, err
}

func (g Layout) maxStepsFileBytes(sumsBytes int) int64 {
	return newFileLayout(g, sumsBytes).stretchAt(g.stretches()) + int64(NoteBytes)
}

func (g Layout) maxFileBytes(checkpoints int) int64 {
	if !g.chunked {
		return g.maxStepsFileBytes(MaxSumsBytes)
	}
	marked := g.StretchesUpTo(min(g.bound, DefaultBound))
	return newFileLayout(g, 0).stretchAt(marked) + int64(NoteBytes) + g.maxKeptBytes(checkpoints) // an executable declares no sums
}

// maxKeptBytes bounds the chunks on an executable's trace file.
func (g Layout) maxKeptBytes(checkpoints int) int64 {
	states := uint64(min(checkpoints, g.checkpointsWithin(Forever)))
	if g.pauses {
		states++
	}
	return int64(g.chunkBytes(states))
}

// A fileLayout says where things are on a trace file. That follows from the job, so a
// trace file has no index. After one byte that gives the size of the sums, it holds
// for each stretch:
//
//	its marks
//	the digest of its last state
//	its leaf's hash, and those of the subtrees that the leaf completes
//	if it is a checkpoint: a seal on the trace file so far, and its last state
//
// Any stretch of an executable may be a checkpoint. Most states are of no use, since their chunks were not kept (checkpoints.go).
// That of a run with an [End] stops there, with a note in place of the last state (end.go).
//
// If the run has inherited its first stretches, the first byte says so. In their place the file has their number (8
// bytes), the two digests of each, a seal, and their last state.
type fileLayout struct {
	Layout
	sumsBytes int
	inherited uint64

	// The stretches first, first+every, ... are checkpoints, but never the last.
	first, every uint64
}

const (
	traceFileHeaderBytes = 1
	inheritsBit          = 0x80
)

var errDamagedHeader = errors.New("the trace file's header is damaged")

// readFileLayout also returns the inherited leaves.
func readFileLayout(g Layout, traceFile File) (l fileLayout, leaves []byte, err error) {
	in := io.NewSectionReader(traceFile, 0, traceFile.Size())
	var first byte
	if binary.Read(in, binary.BigEndian, &first) != nil || first&^inheritsBit > MaxSumsBytes {
		return l, nil, errDamagedHeader
	}
	if l = newFileLayout(g, int(first&^inheritsBit)); first&inheritsBit == 0 {
		return l, nil, nil
	}
	if binary.Read(in, binary.BigEndian, &l.inherited) != nil || l.inherited == 0 || l.inherited > min(g.stretches()-1, maxSnapshotLeaves) {
		return l, nil, errDamagedHeader
	}
	leaves = make([]byte, l.inherited*leafBytes)
	_, err = io.ReadFull(in, leaves)
	return l, leaves, err
}

// headerBytes counts those that [readFileLayout] reads.
func (l fileLayout) headerBytes() int64 {
	if l.inherited == 0 {
		return traceFileHeaderBytes
	}
	return traceFileHeaderBytes + 8 + int64(l.inherited)*leafBytes
}

func newFileLayout(g Layout, sumsBytes int) fileLayout {
	l := fileLayout{Layout: g, sumsBytes: sumsBytes}
	if g.chunked {
		l.every = 1
		return l
	}
	l.every = (g.stretches() + g.checkpointParts() - 1) / g.checkpointParts()
	if ending := g.stretchOf(g.Ending().First); ending > 0 {
		// Every job of a step function is asked for the state before its ending, so one checkpoint is there.
		l.first = (ending - 1) % l.every
	}
	return l
}

func (l fileLayout) markBytes() uint64 { return uint64(l.fingerprintBytes + l.sumsBytes) }

func (l fileLayout) marksBytes(stretch uint64) uint64 { return l.states(stretch).Len() * l.markBytes() }

// checkpointsBefore counts the checkpoints among all earlier stretches.
func (l fileLayout) checkpointsBefore(stretch uint64) uint64 {
	return (min(stretch, l.stretches()-1) + l.every - 1 - l.first) / l.every
}

func (l fileLayout) isCheckpoint(stretch uint64) bool {
	return l.checkpointsBefore(stretch+1) > l.checkpointsBefore(stretch)
}

// stretchAt is for a stretch that is not inherited.
func (l fileLayout) stretchAt(stretch uint64) int64 {
	if l.inherited == 0 {
		return l.headerBytes() + l.bytesBefore(stretch)
	}
	return l.headerBytes() + sha256.Size + int64(l.stateBytes) + l.bytesBefore(stretch) - l.bytesBefore(l.inherited)
}

// bytesBefore counts those that a whole run writes for all earlier stretches.
func (l fileLayout) bytesBefore(stretch uint64) int64 {
	marks := l.statesBefore(stretch)
	checkpoints := l.checkpointsBefore(stretch)
	hashes := stretch + subtreesBefore(stretch) + checkpoints
	return int64(marks*l.markBytes() + hashes*sha256.Size + checkpoints*l.stateBytes)
}

func (l fileLayout) lastDigestAt(stretch uint64) int64 {
	return l.stretchAt(stretch) + int64(l.marksBytes(stretch))
}

// subtreeAt locates the subtree over the 2^height stretches that end with this one.
func (l fileLayout) subtreeAt(stretch uint64, height int) int64 {
	return l.lastDigestAt(stretch) + int64(1+height)*sha256.Size
}

func (l fileLayout) checkpointAt(stretch uint64) int64 {
	return l.stretchAt(stretch+1) - int64(l.stateBytes)
}

// restore brings a machine that has not ended to the last state of a stretch that is a checkpoint.
func (l fileLayout) restore(m *Machine, traceFile File, stretch uint64) error {
	if m.end != nil {
		return errCannotReproduce
	}
	m.at = l.states(stretch).Last
	return m.instance.Restore(io.NewSectionReader(traceFile, l.checkpointAt(stretch), int64(l.stateBytes)))
}
