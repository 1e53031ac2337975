package kernel

import (
	"path"
	"strings"
	"sync"
	"time"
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

// isDeadline is true of a timer that would stop something. What a program's own handler does is unknown.
func (p *Process) isDeadline(t *timer) bool {
	if t.Until == never || t.Interval != 0 || t.Signal == 0 {
		return false
	}
	return path.Base(p.Executable()) == "timeout" || p.Actions[t.Signal].Handler == byDefault && !signal{Number: t.Signal}.isIn(usuallyIgnored|p.group.Threads[0].BlockedSignals)
}

// arm sets a timer, or with never takes it back.
func (p *Process) arm(t *timer, until, interval uint64) error {
	if p.isDeadline(t) && t.Work/max(t.Cores, 1) > t.Allowed {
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

// CountWork is told, at the end of a step, the time that one fast core would have taken for the lane's part of it.
// Lanes run side by side, so only the busiest should tell.
func (l *Lane) CountWork(nanoseconds uint64) {
	cores := sync.OnceValue(l.coresAtHome)
	for p := range l.job.processes {
		for i := range p.Timers {
			if t := &p.Timers[i]; t.Until != never && t.Interval == 0 {
				t.Work, t.Cores = t.Work+nanoseconds, max(t.Cores, cores())
			}
		}
	}
}

// coresAtHome counts the threads that compute, or only wait for one that does. A BLAS has one thread here, and at home one for each core.
func (l *Lane) coresAtHome() (cores uint64) {
	for _, p := range l.processes {
		for _, t := range p.group.Threads {
			if w := t.Wait; w == nil || w.Pipes != 0 || w.Bits != 0 || w.FileLock {
				cores++
			}
		}
		for name := range p.mm.image.Libraries {
			if strings.Contains(path.Base(name), "blas") {
				cores += uint64(p.fs.Home.JobsSession().UsableCores)
				break
			}
		}
	}
	return cores
}
