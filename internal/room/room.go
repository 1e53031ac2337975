// Package room says how much of a worker's memory and disk a job takes.
//
// The leader and the worker do the same sums, so the leader grants only what the
// worker would accept. Both follow from the job alone: nothing is measured.
package room

import (
	"github.com/twinstep/twinstep/internal/content"
	"github.com/twinstep/twinstep/internal/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// A slot holds the machine that runs. Beside it, an answer may need a
	// second machine and the states that it opens.
	statesPerSlot = 4

	// mostBytes is more than any machine has, and a million of it can be added up.
	mostBytes = 1 << 44
)

// Room is what some attempts take.
type Room struct{ MemoryBytes, DiskBytes uint64 }

// ToKeep returns what a finished attempt takes until its job closes.
func ToKeep(spec *pb.Spec) Room {
	r := Room{DiskBytes: min(uint64(trace.MaxTapeBytes(spec)), mostBytes)}
	r.DiskBytes += min(spec.GetBundle().GetSize(), mostBytes)
	if content.IsBlob(spec.GetInput()) {
		r.DiskBytes += min(spec.Input.Size, mostBytes)
	}
	return r
}

// ToRun returns what an attempt takes while it runs.
func ToRun(spec *pb.Spec) Room {
	r := ToKeep(spec)
	r.MemoryBytes = MemoryBytes(spec)
	return r
}

// MemoryBytes returns the memory of [ToRun].
func MemoryBytes(spec *pb.Spec) uint64 {
	return DataBytes(spec) + min(spec.GetBundle().GetMemoryBytes(), mostBytes)
}

// DataBytes returns the part of that which is sure to be used: the states and
// the input, without what the program is allowed for itself.
func DataBytes(spec *pb.Spec) uint64 {
	inputs := uint64(1)
	if spec.GetBundle() != nil {
		inputs = 3 // in the worker, in its child, and in the program's own memory
	}
	return statesPerSlot*min(spec.GetStateBytes(), mostBytes/statesPerSlot) + inputs*min(spec.GetInput().GetSize(), mostBytes/inputs)
}

// Plus returns the two together.
func (r Room) Plus(other Room) Room {
	return Room{r.MemoryBytes + other.MemoryBytes, r.DiskBytes + other.DiskBytes}
}

// Within reports whether a worker's limits allow r.
func (r Room) Within(c *pb.Capacity) bool {
	within := func(bytes, limit uint64) bool { return limit == 0 || bytes <= limit }
	return within(r.MemoryBytes, c.GetMemoryBytes()) && within(r.DiskBytes, c.GetDiskBytes())
}

// Limited reports whether a worker has any limit, and so any need of these sums.
func Limited(c *pb.Capacity) bool { return c.GetMemoryBytes() != 0 || c.GetDiskBytes() != 0 }
