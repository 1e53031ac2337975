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

// An unevenNight is drawn whole before it is played, so that a change to the scheduler leaves its machines and batches as they are.
type unevenNight struct {
	trusted, stream bool
	machines        []unevenMachine
	batches         []unevenBatch
}

type unevenMachine struct {
	atMs               int
	owner              string
	slots              int
	memoryMiB, diskMiB uint64
}

// An unevenBatch has last jobs whose inputs are of another size than those of its first.
type unevenBatch struct {
	atMs, jobs         int
	cores              uint32
	memoryMiB, diskMiB uint64
	sharedMiB          int64
	ownMiB             [2]uint64
	firstOfLast        int
	priority           int32
	bothAtOnce         bool
}

// Uneven simulates a night with no faults and no cheats, whose machines and batches have all sizes and come at any time.
// Some jobs fit nowhere, some fit one party, and a stream of small ones may outlast the night. Every job for which
// enough parties have room must end within a bound, and `status` must explain every batch that stands still.
func Uneven(seed uint64, story io.Writer) (Tally, error) {
	n := newNight(seed, nil) // only for its dice
	u := unevenNight{trusted: n.chance(0.5), stream: n.chance(0.3)}
	for party := range pick(n, 2, 2, 3) { // so any two are enough for a draw
		for i := range pick(n, 1, 1, 2, 3) {
			u.machines = append(u.machines, unevenMachine{
				min(i, 1) * n.below(180_000), fmt.Sprint("lab", party), pick(n, 1, 3, 4), pick[uint64](n, 100, 300, 300, 1000), pick[uint64](n, 300, 600, 1100, 4000),
			})
		}
	}
	for range pick(n, 1, 2, 3, 5) {
		jobs := pick(n, 1, 3, 12, 30)
		u.batches = append(u.batches, unevenBatch{
			n.below(120_000), jobs, pick[uint32](n, 1, 1, 1, 3), pick[uint64](n, 1, 40, 149, 400), pick[uint64](n, 1, 1, 20, 80), pick[int64](n, 0, 0, 2, 180, 350),
			[2]uint64{pick[uint64](n, 0, 0, 0, 200), pick[uint64](n, 0, 0, 100, 500)}, n.below(jobs), pick[int32](n, 0, 0, 5), n.chance(0.25),
		})
	}
	return u.play(seed, story)
}

func (u unevenNight) play(seed uint64, story io.Writer) (Tally, error) {
	n := New(seed)
	if n.story = story; u.trusted {
		n.AddTrusted(1)
	}
	n.tell("%+v", u)
	for _, m := range u.machines {
		add := func() {
			n.AddLimited(Machine{Owner: m.owner, Slots: m.slots}, Limits{MemoryBytes: m.memoryMiB << 20, DiskBytes: m.diskMiB << 20})
		}
		if m.atMs > 0 {
			n.After(time.Duration(m.atMs)*time.Millisecond, add)
		} else {
			add()
			n.Declare(m.owner, 4)
		}
	}
	if u.stream {
		n.Submit(Batch{Name: "stream", Jobs: 1500, Trial: 20 * time.Second, StepTime: time.Second, RunOf: func(i int) time.Duration { return time.Duration(14+i%13) * time.Second }})
	}
	for i, b := range u.batches {
		n.After(time.Duration(b.atMs)*time.Millisecond, func() { n.Submit(b.named(fmt.Sprint("batch", i))) })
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

func (b unevenBatch) named(name string) Batch {
	return Batch{
		Name: name, Jobs: b.jobs, Run: 3 * time.Second, Trial: 3 * time.Second, StepTime: time.Second, SharedBytes: b.sharedMiB << 20,
		Options: &pb.BatchOptions{Priority: b.priority, BothAtOnce: b.bothAtOnce},
		Shape: func(i int, spec *pb.Spec) {
			spec.Program = fmt.Append(nil, "toy", b.memoryMiB, b.diskMiB, b.cores)
			spec.Bundle.MemoryBytes, spec.Bundle.DiskBytes, spec.Bundle.Cores = b.memoryMiB<<20, b.diskMiB<<20, b.cores
			if own := b.ownMiB[min(i/max(b.firstOfLast, 1), 1)]; own > 0 {
				spec.Files = append(spec.Files, ledgertest.Ballast(fmt.Sprint(name, "/", i), own<<20)...)
			}
		},
	}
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
