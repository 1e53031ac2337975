package schedule

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A new leader hears within this time from every node that is up.
const rollCall = lead / 2

// KnowsWhoIsOnline reports whether a cluster of so many nodes has had time to tell this leader.
func (s *Scheduler) KnowsWhoIsOnline(nodes int) bool {
	return s.now >= rollCall || len(s.nodeHeard) >= nodes
}

// Waits says what holds up each running batch that is held up, by its name. It
// changes nothing, and looks at the whole fleet only for a batch that is stuck.
func (s *Scheduler) Waits(store ledger.Reader) map[string]string {
	reasons := map[string]string{}
	if s.now < rollCall {
		return reasons
	}
	replays := map[uint32]int{}
	for _, e := range s.replays.entries {
		replays[e.job.Batch]++
	}
	var ahead *queue // the first that can use every worker it is offered
	for _, q := range slices.SortedFunc(maps.Values(s.queues), func(a, b *queue) int {
		return cmp.Or(cmp.Compare(b.priority(), a.priority()), cmp.Compare(a.batch.Id, b.batch.Id))
	}) {
		if !ledger.Working(q.batch) || q.batch.Audit { // an audit is meant to wait
			continue
		}
		var reason string
		switch next := s.nextJobs(store, q); {
		case len(next) > 0:
			reason = s.commonObstacle(next)
			if reason == "" && ahead != nil && ahead.priority() > q.priority() {
				reason = fmt.Sprintf("it is behind %s, which has a higher priority", nameFor(q.batch.Name, ahead.batch.Name))
			}
			if reason == "" && ahead == nil && !q.allStarted() {
				ahead, reason = q, s.heldBack()
			}
		case replays[q.batch.Id] == 1:
			reason = "1 job is waiting for a trusted replay"
		case replays[q.batch.Id] > 1:
			reason = fmt.Sprintf("%d jobs are waiting for a trusted replay", replays[q.batch.Id])
		}
		if reason != "" {
			reasons[q.batch.Name] = reason
		}
	}
	return reasons
}

// nextJobs returns a few of the jobs of q that lack a run on an untrusted worker.
func (s *Scheduler) nextJobs(store ledger.Reader, q *queue) (jobs []*ledgerpb.Job) {
	const few = 4
	var drawn []waiting
	for _, d := range q.draws[:min(few, len(q.draws))] {
		drawn = append(drawn, d.entries[:min(1, len(d.entries))]...)
	}
	for _, entries := range [][]waiting{q.untried.entries, q.undrawn.entries, drawn} {
		for _, e := range entries[:min(few, len(entries))] {
			jobs = append(jobs, e.job)
		}
	}
	if !q.allStarted() {
		jobs = append(jobs, ledger.ReadJob(store, ledger.JobID{Batch: q.batch.Id, Index: q.batch.Started}))
	}
	return slices.DeleteFunc(jobs, func(job *ledgerpb.Job) bool { return s.ledger.Needs(job).Runs == 0 })
}

// commonObstacle returns why none of the jobs can have its runs, or "" if one can.
func (s *Scheduler) commonObstacle(jobs []*ledgerpb.Job) (reason string) {
	for _, job := range jobs {
		if reason = s.obstacle(job); reason == "" {
			break
		}
	}
	return reason
}

// obstacle puts the fleet through each test that a grant must pass, and names
// the one that leaves a job too few owners.
func (s *Scheduler) obstacle(job *ledgerpb.Job) string {
	var working, hasBuild, fitting, admitted bool
	online, able := map[string]bool{}, map[string]bool{}
	lacking := s.ledger.Needs(job).Runs
	if len(job.Attempts) == 0 {
		lacking = 2
	}
	for _, w := range s.workers {
		if !w.present || w.Trusted {
			continue
		}
		online[w.Owner] = true
		if !s.working(w) {
			continue
		}
		if working = true; !platform.Runs(w.capacity.GetPlatforms(), job.Spec) {
			continue
		}
		// Usage comes before admission, since a worker without it is never tested.
		if hasBuild = true; !toJoin(job).Within(w.capacity) {
			continue
		}
		if fitting = true; !w.Admitted(job.Spec.Program) {
			continue
		}
		admitted = true
		if !s.ledger.Barred(job, w.Owner) {
			if able[w.Owner] = true; len(able) >= lacking {
				return ""
			}
		}
	}
	switch {
	case len(online) == 0:
		return "no worker is online"
	case !working:
		return "every worker that is online is draining or kept from work"
	case !hasBuild:
		return "no worker may run a build of its program, which is for " + strings.Join(job.Spec.Bundle.GetPlatforms(), ", ")
	case !fitting:
		return fmt.Sprintf("no worker has room for a job that needs %s of memory and %s of disk",
			humanize.Bytes(toJoin(job).MemoryBytes()), humanize.Bytes(toJoin(job).DiskBytes))
	case !admitted:
		return "no worker with room for it has passed the admission test for its program"
	case len(online) == 1:
		return "only one owner is online"
	}
	return "only one owner has a worker that may run it"
}

// heldBack names the owner that has the most slots outside its window, if a tenth of the
// fleet's slots are held back.
func (s *Scheduler) heldBack() string {
	var most *owner
	outside := func(o *owner) int { return o.slots - int(math.Ceil(max(o.window(), 0))) }
	total := 0
	for _, o := range s.owners {
		if total += max(0, outside(o)); most == nil || outside(o) > outside(most) {
			most = o
		}
	}
	if total == 0 || total < s.slots/10 {
		return ""
	}
	return fmt.Sprintf("%d slots are held back until their owners' results are confirmed, %d of them from %s; "+
		"if it really has %d, run `twinstep owner add %[3]s --slots %[4]d`", total, outside(most), most.Name, most.slots)
}

// nameFor returns what those who can read one batch may be told of another.
func nameFor(reader, other string) string {
	if labs.Of(reader).Reaches(other) {
		return other
	}
	return "another lab's batch"
}
