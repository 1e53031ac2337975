package schedule

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// maxPreparation is how long an attempt may wait for a download or a test
	// on its worker's word alone.
	maxPreparation = 12 * time.Hour

	// The slowest that a worker is expected to copy, hash and sync a state.
	slowestStateBytesPerSecond = 8 << 20
)

// measure adds up the room that a worker's attempts take.
func (m *machine) measure(w *ledger.Worker) {
	m.used = resources.Usage{}
	if !resources.Limited(m.capacity) {
		return
	}
	for _, h := range w.Held {
		if h.State == ledger.Granted {
			m.used = m.used.Plus(resources.ToRun(h.Job.Spec))
		} else {
			m.used = m.used.Plus(resources.ToKeep(h.Job.Spec))
		}
	}
}

// fits reports whether a worker can run a job beside what it holds.
func (m *machine) fits(w *ledger.Worker, spec *pb.Spec) bool {
	return m.mayRun(w, spec) && (!resources.Limited(m.capacity) || m.used.Plus(resources.ToRun(spec)).Within(m.capacity))
}

// fitsFirst reports whether a worker can take a job's first attempt, and still
// have the disk for another job's second. A trace stays until its job closes, so
// a fleet whose disks were full of first attempts would wait for ever.
func (m *machine) fitsFirst(w *ledger.Worker, spec *pb.Spec) bool {
	return m.mayRun(w, spec) && (!resources.Limited(m.capacity) || m.used.Plus(toStart(spec)).Within(m.capacity))
}

func toStart(spec *pb.Spec) resources.Usage {
	return resources.ToRun(spec).Plus(resources.ToKeep(spec))
}

// toJoin returns the room that a job's next attempt needs.
func toJoin(job *ledgerpb.Job) resources.Usage {
	if len(job.Attempts) == 0 {
		return toStart(job.Spec)
	}
	return resources.ToRun(job.Spec)
}

// couldFit reports whether a worker that held nothing would have room for a job.
func (m *machine) couldFit(job *ledgerpb.Job) bool { return toJoin(job).Within(m.capacity) }

func lackOfRoom(job *ledgerpb.Job) string {
	need := toJoin(job)
	return fmt.Sprintf("no worker has room for a job that needs %s of memory and %s of disk",
		humanize.Bytes(need.MemoryBytes()), humanize.Bytes(need.DiskBytes))
}

// hearPreparing renews the leases of the attempts that a worker is not running,
// while it says that it is getting ready to.
func (d *Scheduler) hearPreparing(m *machine, p *ledgerpb.Heartbeat) {
	if !p.Capacity.GetPreparing() {
		return
	}
	for _, h := range d.ledger.Worker(m.id).Queue() {
		running := slices.ContainsFunc(p.Progress, func(p *pb.Progress) bool { return p.Attempt == h.Id })
		if w := d.watch(m, h.Id); !running && w.excused < maxPreparation {
			w.excused, w.since = w.excused+d.now-w.since, d.now
		}
	}
}

// hearAnswering stops the clock on all of a worker's answers about large states
// while a node has one of them in hand: the worker keeps that one in memory until
// it is logged, and the others wait for the room.
func (d *Scheduler) hearAnswering(m *machine, p *ledgerpb.Heartbeat) {
	if len(p.Answering) == 0 {
		return
	}
	large := func(h ledger.Held) bool {
		return h.Job.Spec.StateBytes > content.MaxInlineBytes && ledger.Awaited(h.Attempt)
	}
	held := d.ledger.Worker(m.id).Held
	if !slices.ContainsFunc(held, func(h ledger.Held) bool { return large(h) && slices.Contains(p.Answering, h.Id) }) {
		return
	}
	for _, h := range held {
		if large(h) {
			d.watch(m, h.Id).since = d.now
		}
	}
}

// handling returns the time that a worker is allowed for moving one of a job's
// states about, and for reading its input.
func handling(spec *pb.Spec) time.Duration {
	return duration((float64(spec.StateBytes) + float64(spec.Input.GetSize())) / slowestStateBytesPerSecond * float64(time.Second))
}

// replaying returns how long an answer may take that replays a stretch of a run,
// and hashes each state. In a run of few steps, a stretch is the whole of it.
func replaying(spec *pb.Spec, run time.Duration) time.Duration {
	const slowdown = 4
	g, ok := trace.LayoutOf(spec)
	if !ok {
		return 0
	}
	return duration(slowdown * float64(run) * float64(g.Stretch(spec.Steps/2).Len()) / float64(spec.Steps+1))
}

// mayRun reports whether a worker has a build of a job's program, and has passed its test.
func (m *machine) mayRun(w *ledger.Worker, spec *pb.Spec) bool {
	return w.Admitted(spec.Program) && platform.Runs(m.capacity.GetPlatforms(), spec)
}
