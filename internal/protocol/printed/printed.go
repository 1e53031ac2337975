// Package printed keeps the end of what a run prints, for a person who wants to watch it.
//
// None of it is part of a state, and no rule reads it. It stays on the worker until
// somebody asks, and then travels beside the log, never through it.
package printed

import (
	"bytes"
	"sync"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// MaxBytes is how much of each stream is kept.
const MaxBytes = 16 << 10

// The streams, by the numbers of their descriptors.
const (
	Stdout = 1
	Stderr = 2
)

// Tails are the ends of one run's two streams. They are safe for concurrent use.
type Tails struct {
	mu             sync.Mutex
	stdout, stderr pb.Tail
}

// Print notes a write at an offset. A run that goes back to an earlier state prints the same
// bytes again, and one that resumes from a checkpoint begins in the middle.
func (t *Tails) Print(stream int, offset uint64, data []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	tail := &t.stdout
	if stream == Stderr {
		tail = &t.stderr
	}
	offset, data = lastOf(offset, data)
	if offset < tail.Offset || offset-tail.Offset > uint64(len(tail.Data)) {
		tail.Offset = offset
	}
	tail.Offset, tail.Data = lastOf(tail.Offset, append(tail.Data[:offset-tail.Offset], data...))
}

func lastOf(offset uint64, data []byte) (uint64, []byte) {
	excess := max(0, len(data)-MaxBytes)
	return offset + uint64(excess), data[excess:]
}

// Read returns a copy of the tails.
func (t *Tails) Read(attempt uint64) *pb.Printed {
	t.mu.Lock()
	defer t.mu.Unlock()
	copyOf := func(tail *pb.Tail) *pb.Tail { return &pb.Tail{Data: bytes.Clone(tail.Data), Offset: tail.Offset} }
	return &pb.Printed{Attempt: attempt, Stdout: copyOf(&t.stdout), Stderr: copyOf(&t.stderr)}
}

// Plausible reports whether a worker's reply keeps within the bound.
func Plausible(p *pb.Printed) bool {
	return max(len(p.GetStdout().GetData()), len(p.GetStderr().GetData())) <= MaxBytes
}
