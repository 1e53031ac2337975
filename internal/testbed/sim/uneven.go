package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// In an uneven night, a job for which the fleet has room ends within this time of the last arrival.
	unevenBound = 20 * time.Minute
	// A batch that has had no run for this long must have a reason in `status`.
	unexplainedFor = time.Minute
)

// Uneven simulates a night with no faults and no cheats, whose machines and batches have all sizes and come at any time.
// Some jobs fit nowhere, some fit one party, and a stream of small ones may outlast the night. Every job for which
// enough parties have room must end within a bound, and `status` must explain every batch that stands still.
func Uneven(seed uint64, story io.Writer) (Tally, error) {
	n := New(seed)
	if n.story = story; n.chance(0.5) {
		n.AddTrusted(1)
	}
	for party := range pick(n, 2, 2, 3) { // so any two are enough for a draw
		owner := fmt.Sprint("lab", party)
		n.addUnevenMachine(owner)
		n.Declare(owner, 4)
		for range pick(n, 0, 0, 1, 2) {
			n.After(n.upTo(3*time.Minute), func() { n.addUnevenMachine(owner) })
		}
	}
	if n.chance(0.3) {
		n.Submit(Batch{Name: "stream", Jobs: 1500, Trial: 20 * time.Second, StepTime: time.Second, RunOf: func(i int) time.Duration { return time.Duration(14+i%13) * time.Second }})
	}
	for i := range pick(n, 1, 2, 3, 5) {
		n.After(n.upTo(2*time.Minute), func() { n.submitUneven(fmt.Sprint("batch", i)) })
	}
	explainedAt := map[uint32]time.Duration{}
	n.Every(2*time.Second, func() { n.checkReasons(explainedAt) })
	n.Pass(3 * time.Minute)
	for end := n.now + unevenBound; n.err == nil && n.jobWithRoom() != nil; n.Pass(10 * time.Second) {
		if job := n.jobWithRoom(); n.now >= end {
			n.fail(fmt.Errorf("two parties have room for job %d of %s, and it has not ended. Status says %q of %s",
				job.Index, n.Ledger().Batch(job.Batch).Name, n.waits(), ledgertest.Describe(job)))
		}
	}
	return n.tally, n.err
}

func (n *Night) addUnevenMachine(owner string) {
	limits := Limits{MemoryBytes: pick[uint64](n, 100, 300, 300, 1000) << 20, DiskBytes: pick[uint64](n, 300, 600, 1100, 4000) << 20}
	w := n.AddLimited(Machine{Owner: owner, Slots: pick(n, 1, 3, 4)}, limits)
	n.tell("%s has %d MiB of memory and %d MiB of disk", w.name, limits.MemoryBytes>>20, limits.DiskBytes>>20)
}

// submitUneven submits a batch whose last jobs have other sizes than its first.
func (n *Night) submitUneven(name string) {
	jobs, cores := pick(n, 1, 3, 12, 30), pick[uint32](n, 1, 1, 1, 3)
	memoryMiB, diskMiB := pick[uint64](n, 1, 40, 149, 400), pick[uint64](n, 1, 1, 20, 80)
	ownMiB, firstOfLast := [2]uint64{pick[uint64](n, 0, 0, 0, 200), pick[uint64](n, 0, 0, 100, 500)}, n.below(jobs)
	b := Batch{
		Name: name, Jobs: jobs, Run: 3 * time.Second, Trial: 3 * time.Second, StepTime: time.Second, SharedBytes: pick[int64](n, 0, 0, 2, 180, 350) << 20,
		Options: &pb.BatchOptions{Priority: pick[int32](n, 0, 0, 5), BothAtOnce: n.chance(0.25)},
		Shape: func(i int, spec *pb.Spec) {
			spec.Program = fmt.Append(nil, "toy", memoryMiB, diskMiB, cores)
			spec.Bundle.MemoryBytes, spec.Bundle.DiskBytes, spec.Bundle.Cores = memoryMiB<<20, diskMiB<<20, cores
			if own := ownMiB[min(i/max(firstOfLast, 1), 1)]; own > 0 {
				spec.Files = append(spec.Files, ledgertest.Ballast(fmt.Sprint(name, "/", i), own<<20)...)
			}
		},
	}
	n.tell("%s has %d jobs of %d cores, with %v. In MiB: memory %d, disk %d, shared %d, own %d", name, jobs, cores, b.Options, memoryMiB, diskMiB, b.SharedBytes>>20, ownMiB)
	n.Submit(b)
}

// jobWithRoom returns a job that has not ended, though one party could start it and another check it, or nil. It goes by the
// least that the job needs, as `status` names it, and asks nothing of the scheduler.
func (n *Night) jobWithRoom() *ledgerpb.Job {
	for _, b := range n.Ledger().Batches() {
		for i := uint32(0); i < b.Jobs && b.Name != "stream"; i++ {
			job := ledger.ReadJob(n.Store, ledger.JobID{Batch: b.Id, Index: i})
			if job.Result == nil && n.partiesWithRoom(resources.ToStart(job.Spec, b.Shared, resources.Smallest)) >= 1 &&
				n.partiesWithRoom(resources.ToRun(job.Spec, resources.Smallest)) >= 2 {
				return job
			}
		}
	}
	return nil
}

func (n *Night) partiesWithRoom(need resources.Usage) int {
	owners := map[string]bool{}
	for _, w := range n.Fleet {
		if need.MemoryBytes() <= w.limits.MemoryBytes && need.DiskBytes <= w.limits.DiskBytes {
			owners[w.Owner] = true
		}
	}
	return len(owners)
}

// checkReasons objects to a batch that stands still with no reason given.
func (n *Night) checkReasons(explainedAt map[uint32]time.Duration) {
	reasons := n.Scheduler().Waits(n.Store)
	for _, b := range n.Ledger().Batches() {
		runs := func(w *Worker) bool {
			return slices.ContainsFunc(w.Record().Queue(), func(h ledger.Held) bool { return h.Job.Batch == b.Id })
		}
		if at, seen := explainedAt[b.Id]; !seen || reasons[b.Name] != "" || slices.ContainsFunc(n.Fleet, runs) {
			explainedAt[b.Id] = n.now
		} else if n.now-at > unexplainedFor {
			n.fail(fmt.Errorf("%s stands still, and status gives no reason", b.Name))
		}
	}
}
