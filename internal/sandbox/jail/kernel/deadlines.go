package kernel

import (
	"path"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// The job's clock is slow while it computes (time.go), so a command can end in time here that would have been stopped at home.
// To ring its timer early would be a guess, and a wrong one would cut a run short in silence. So each timer also counts the work
// since it was set. A job fails by name if it takes back a deadline that this work would have passed. See journal/deadlines.md.

// An effort is what has been done since a timer was set.
type effort struct {
	// Allowed is the length of the timer, and Work the time that one fast core would have taken, both in nanoseconds.
	Allowed, Work uint64
	// Cores is the most threads that could have shared the work at home.
	Cores uint64
}

func (e effort) isOverdue() bool { return e.Work/max(e.Cores, 1) > e.Allowed }

// isDeadline is true of a timer that would stop something. What a program's own handler does is unknown.
func (p *Process) isDeadline(t *timer) bool {
	if t.Until == never || t.Interval != 0 || t.Signal == 0 {
		return false
	}
	return path.Base(p.Executable()) == "timeout" || p.Actions[t.Signal].Handler == byDefault && !signal{Number: t.Signal}.isIn(usuallyIgnored|p.group.Threads[0].BlockedSignals)
}

// arm sets a timer, or with never takes it back.
func (p *Process) arm(t *timer, until, interval uint64) error {
	if p.isDeadline(t) && t.isOverdue() {
		return failure("it ended within a time limit of %v only because a job's clock is slow, and at home it would have been stopped: "+
			"raise that limit, or end the run by a count of steps", time.Duration(t.Allowed))
	}
	if t.Until, t.Interval, t.effort = until, interval, (effort{}); until != never {
		t.Allowed = until - min(until, p.lane.clock.now())
	}
	p.job.observed.HasDeadline = p.job.observed.HasDeadline || p.isDeadline(t)
	return nil
}

// disarm is for a process that exits.
func (p *Process) disarm() error {
	for i := range p.Timers {
		if err := p.arm(&p.Timers[i], never, 0); err != nil {
			return err
		}
	}
	return nil
}

// CountWork is told, at the end of a step, the time that one fast core would have taken for each process's part of it.
//
// A timer counts only the work of its own process and of those below it. While one of them sleeps or watches the clock, they may
// be working only because that clock is slow. While one has had no turn, it may have ended at home. So the count then begins again, unless the timer is overdue already.
func (j *Job) CountWork(nanosecondsOf func(Memory) uint64) {
	mindsTime := map[*Process]bool{}
	for p := range j.processes {
		for i := range p.Timers {
			t := &p.Timers[i]
			if t.Until == never || t.Interval != 0 || t.isOverdue() {
				continue
			}
			var most uint64 // of one lane, since those run side by side
			isInDoubt := false
			for _, l := range j.lanes {
				var work, cores uint64
				for _, other := range l.processes {
					if other.hasLent || !other.isAtOrBelow(p) {
						continue
					} else if _, isKnown := mindsTime[other]; !isKnown {
						mindsTime[other] = image.SeeReading(other.mm.memory) || slices.ContainsFunc(other.group.Threads, (*thread).sleeps)
					}
					own := nanosecondsOf(other.mm.memory)
					work, cores = work+own, cores+other.coresAtHome()
					isInDoubt = isInDoubt || mindsTime[other] || own == 0 && other.isReady()
				}
				most, t.Cores = max(most, work), max(t.Cores, cores)
			}
			if t.Work += most; isInDoubt {
				t.Work = 0
			}
		}
	}
}

func (t *thread) sleeps() bool { return t.Wait != nil && t.Wait.Until != never }

// isAtOrBelow has a bound, since a hostile state may have a process that is its own ancestor.
func (p *Process) isAtOrBelow(ancestor *Process) bool {
	const mostGenerations = 16
	for n := 0; p != nil && p != ancestor && n < mostGenerations; n++ {
		p = p.job.process(p.Parent)
	}
	return p == ancestor
}

// coresAtHome counts the threads that compute, or only wait for one that does. A BLAS has one thread here, and at home one for each core.
func (p *Process) coresAtHome() (cores uint64) {
	for _, t := range p.group.Threads {
		if w := t.Wait; w == nil || w.Pipes != 0 || w.Bits != 0 || w.FileLock {
			cores++
		}
	}
	for name := range p.mm.image.Libraries {
		if strings.Contains(path.Base(name), "blas") {
			return cores + uint64(p.fs.Home.JobsSession().UsableCores)
		}
	}
	return cores
}
