// Package content decides how bytes travel: in a message if they are few, and
// as a blob beside it otherwise.
package content

import (
	"crypto/sha256"
	"errors"
	"iter"
	"slices"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// MaxInlineBytes is the most that a message, and so the log, carries itself.
const MaxInlineBytes = 32 << 10

// MaxPackBytes bounds one item of a job's files, which is never held in memory. MaxInputBytes bounds its input, which is.
const MaxPackBytes, MaxInputBytes = 64 << 30, 4 << 30

// ErrLargeInput refuses an input of over [MaxInputBytes].
var ErrLargeInput = errors.New("an input has at most 4 GiB, since it is held in memory: give a larger one as one of the job's files")

// Of names data, and holds on to it if it is small enough.
func Of(data []byte) *pb.Content {
	digest := sha256.Sum256(data)
	c := &pb.Content{Sha256: digest[:], Size: uint64(len(data))}
	if !IsBlob(c) {
		c.Inline = data
	}
	return c
}

// IsBlob reports whether the bytes that c names are kept apart from it.
func IsBlob(c *pb.Content) bool { return c.GetSize() > MaxInlineBytes }

// Valid reports whether c is well formed and, unless it is a blob, holds the
// bytes that it names.
func Valid(c *pb.Content) bool {
	switch {
	case len(c.GetSha256()) != sha256.Size:
		return false
	case IsBlob(c):
		return len(c.Inline) == 0
	default:
		return Names(c, c.Inline)
	}
}

// Names reports whether data is what c names.
func Names(c *pb.Content, data []byte) bool {
	digest := sha256.Sum256(data)
	return c.GetSize() == uint64(len(data)) && string(c.GetSha256()) == string(digest[:])
}

// Bytes returns the bytes that c names, having checked them.
func Bytes(c *pb.Content, load func(*pb.Content) ([]byte, error)) ([]byte, error) {
	if !Valid(c) {
		return nil, errors.New("it is malformed, or its bytes do not match its digest")
	}
	if !IsBlob(c) {
		return c.Inline, nil
	}
	data, err := load(c)
	if err == nil && !Names(c, data) {
		err = errors.New("its bytes do not match its digest")
	}
	return data, err
}

// Digest returns the digest of a valid c.
func Digest(c *pb.Content) [sha256.Size]byte { return [sha256.Size]byte(c.Sha256) }

// InputBlobs returns the blobs that a job is given: its input, and its [Packs].
func InputBlobs(spec *pb.Spec) (blobs []*pb.Content) {
	if IsBlob(spec.GetInput()) {
		blobs = append(blobs, spec.Input)
	}
	for pack := range Packs(spec) {
		if IsBlob(pack) {
			blobs = append(blobs, pack)
		}
	}
	return blobs
}

// Packs yields those in which a job finds chunks: that of its program's software, those of its files, and the start of its leg.
func Packs(spec *pb.Spec) iter.Seq[*pb.Content] {
	return func(yield func(*pb.Content) bool) {
		if software := spec.GetBundle().GetSoftware(); software != nil && !yield(software) {
			return
		}
		for _, m := range spec.GetFiles() {
			if !yield(m.Pack) {
				return
			}
		}
		if start := spec.GetLeg().GetStart(); start != nil {
			yield(start)
		}
	}
}

// TaskBlobs returns those, and the snapshot that a finish starts from.
func TaskBlobs(task *pb.Task) []*pb.Content {
	if snapshot := task.GetFinish().GetOpened().GetSnapshot(); IsBlob(snapshot) {
		return append(InputBlobs(task.Spec), snapshot)
	}
	return InputBlobs(task.GetSpec())
}

// Blobs returns all that a worker fetches for a job, each once: its program and its inputs.
func Blobs(spec *pb.Spec) []*pb.Content {
	if program := OfProgram(spec); program != nil {
		return append(DistinctInputs(spec), program)
	}
	return DistinctInputs(spec)
}

// DistinctInputs is [InputBlobs] with each only once.
func DistinctInputs(spec *pb.Spec) []*pb.Content {
	blobs := InputBlobs(spec)
	slices.SortFunc(blobs, func(a, b *pb.Content) int { return slices.Compare(a.Sha256, b.Sha256) })
	return slices.CompactFunc(blobs, func(a, b *pb.Content) bool { return a.Size == b.Size && slices.Equal(a.Sha256, b.Sha256) })
}

// Size returns the bytes of some blobs together.
func Size(blobs []*pb.Content) (bytes uint64) {
	for _, c := range blobs {
		bytes += c.Size
	}
	return bytes
}

// OfProgram names the bundle of a job's program, or returns nil if that is built in.
func OfProgram(spec *pb.Spec) *pb.Content {
	if spec.GetBundle() == nil {
		return nil
	}
	return &pb.Content{Sha256: spec.Program, Size: spec.Bundle.Size}
}

// OfResult returns the digest and size by which people know an accepted output. For
// files, those are the digest of their listing and their total size.
func OfResult(r *pb.Result) (digest []byte, size uint64) {
	if files := r.GetFiles(); files != nil {
		return files.Sha256, files.Size
	}
	return r.GetOutput().GetSha256(), r.GetOutput().GetSize()
}

// Failed reports whether a result, which may be nil, is an agreed failure of the program.
func Failed(r *pb.Result) bool { return r != nil && r.FailedStep != nil }

// PackBlobs returns those of an answer's packs that are blobs.
func PackBlobs(a *pb.Answer) (blobs []*pb.Content) {
	for _, c := range []*pb.Content{a.GetChunks(), a.GetOutput()} {
		if IsBlob(c) {
			blobs = append(blobs, c)
		}
	}
	return blobs
}

// AnswerBlobs returns all that an answer names.
func AnswerBlobs(a *pb.Answer) []*pb.Content {
	return append(slices.DeleteFunc(slices.Clone(a.GetStates()), func(c *pb.Content) bool { return !IsBlob(c) }), PackBlobs(a)...)
}
