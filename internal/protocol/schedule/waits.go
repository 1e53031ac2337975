package schedule

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A new leader hears within this time from every node that is up.
const rollCall = time.Second

// KnowsWhoIsOnline reports whether a cluster of so many nodes has had time to tell this leader.
func (d *Scheduler) KnowsWhoIsOnline(nodes int) bool {
	return d.now >= rollCall || len(d.nodeHeard) >= nodes
}

// Waits says what holds up each running batch that is held up, by its name. It
// changes nothing, and looks at the whole fleet only for a batch that is stuck.
func (d *Scheduler) Waits(store ledger.Reader) map[string]string {
	reasons := map[string]string{}
	if d.now < rollCall {
		return reasons
	}
	replays := map[uint32]int{}
	for _, e := range d.replays.entries {
		replays[e.job.Batch]++
	}
	var ahead *queue // the first that can use every worker it is offered
	for _, q := range slices.SortedFunc(maps.Values(d.queues), func(a, b *queue) int {
		return cmp.Or(cmp.Compare(b.priority(), a.priority()), cmp.Compare(a.batch.Id, b.batch.Id))
	}) {
		if !ledger.Running(q.batch) || q.batch.Audit { // an audit is meant to wait
			continue
		}
		var reason string
		switch next := d.nextJobs(store, q); {
		case len(next) > 0:
			reason = d.commonObstacle(next)
			if reason == "" && ahead != nil && ahead.priority() > q.priority() {
				reason = fmt.Sprintf("it is behind %s, which has a higher priority", ahead.batch.Name)
			}
			if reason == "" && ahead == nil && q.batch.Started < q.batch.Jobs {
				ahead = q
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
func (d *Scheduler) nextJobs(store ledger.Reader, q *queue) (jobs []*ledgerpb.Job) {
	const few = 4
	for _, entries := range [][]waiting{q.repairs.entries, q.halves.entries} {
		for _, e := range entries[:min(few, len(entries))] {
			jobs = append(jobs, e.job)
		}
	}
	if q.batch.Started < q.batch.Jobs {
		jobs = append(jobs, ledger.ReadJob(store, ledger.JobID{Batch: q.batch.Id, Index: q.batch.Started}))
	}
	return slices.DeleteFunc(jobs, func(job *ledgerpb.Job) bool { return d.ledger.Needs(job).Runs == 0 })
}

// commonObstacle returns why none of the jobs can have its runs, or "" if one can.
func (d *Scheduler) commonObstacle(jobs []*ledgerpb.Job) (reason string) {
	for _, job := range jobs {
		if reason = d.obstacle(job); reason == "" {
			break
		}
	}
	return reason
}

// obstacle puts the fleet through each test that a grant must pass, and names
// the one that leaves a job too few owners.
func (d *Scheduler) obstacle(job *ledgerpb.Job) string {
	var working, hasBuild, fitting, admitted bool
	online, able := map[string]bool{}, map[string]bool{}
	runs := d.ledger.Needs(job).Runs
	for _, m := range d.machines {
		w := d.ledger.Worker(m.id)
		if !m.present || w.Trusted {
			continue
		}
		online[w.Owner] = true
		if !d.working(m) {
			continue
		}
		if working = true; !platform.Runs(m.capacity.GetPlatforms(), job.Spec) {
			continue
		}
		// Usage comes before admission, since a worker without it is never tested.
		if hasBuild = true; !m.couldFit(job) {
			continue
		}
		if fitting = true; !w.Admitted(job.Spec.Program) {
			continue
		}
		admitted = true
		if d.ledger.Kinship(job, w) != ledger.Barred {
			if able[w.Owner] = true; len(able) >= runs {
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
		return lackOfRoom(job)
	case !admitted:
		return "no worker with room for it has passed the admission test for its program"
	case len(online) == 1:
		return "only one owner is online"
	}
	return "only one owner has a worker that may run it"
}
