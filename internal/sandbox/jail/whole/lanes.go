package whole

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
)

// This file takes a job's lanes from standstill to standstill (see package kernel), until one of them has spent its budget.

// allow gives this much processor time to each lane.
func (m *instance) allow(limit time.Duration) {
	for _, l := range m.lanes {
		l.Allow(limit)
	}
}

// onEachProcess runs a task on the core of each. It lets the cores sleep whose ranks have ended.
func (m *instance) onEachProcess(task func(*process)) {
	onCore := func(c *core) {
		for p := range m.processes {
			if p.lane.core == c {
				task(p)
			}
		}
	}
	if len(m.cores) == 1 {
		onCore(m.cores[0])
		return
	}
	isUnused := func(c *core) bool { return !slices.ContainsFunc(m.lanes, func(l *lane) bool { return l.core == c }) }
	m.onEach(slices.DeleteFunc(slices.Clone(m.cores), isUnused), onCore)
}

// run gives each lane a budget like this one, and runs the job to a place at which a step may end.
func (m *instance) run(b budget) error {
	for _, l := range m.lanes {
		l.budget, l.stop, l.ran, l.known = new(b), 0, 0, 0
	}
	m.lane = m.lanes[0] // a failure names it, and must be the same after a restore
	err := m.runLanes()
	if m.kernel.HasRanks() && err != nil { // a trial may go on, and an exit leaves a state
		m.kernel.Pause()
	}
	for _, l := range m.kernel.Lanes() {
		m.Passed += l.TakeTimeOfCalls()
	}
	for _, l := range m.lanes {
		for len(l.budget.shares) > 0 {
			m.finishErr = cmp.Or(m.finishErr, l.budget.drop(l.budget.shares[0].process))
		}
		l.budget = nil
	}
	m.dropEmptyLanes()
	err, m.finishErr = cmp.Or(m.finishErr, err), nil
	return err
}

func (m *instance) runLanes() error {
	if l := m.lanes[0]; !m.kernel.HasRanks() {
		l.isAlone = true
		l.budget.turnTo(l.running)
		if l.advance(); !m.kernel.HasRanks() {
			return l.takeError()
		}
	}
	for {
		if failed, err := m.kernel.Resume(); err != nil {
			if failed != nil {
				m.lane = m.laneWith(failed.ID())
			}
			return err
		}
		if m.follow(); m.lane.budget.afterCall != nil {
			m.lane.budget.afterCall()
		}
		for _, l := range m.lanes {
			l.resume(m.kernel.QuietStandstills(), len(m.lanes) == 1)
		}
		if err := m.reachStandstill(); err != nil {
			return err
		} else if err := m.kernel.Pause(); err != nil {
			return err
		}
		isSpent, mayEnd := false, true
		for _, l := range m.lanes {
			if l.stop == jail.Alarm { // which makes no state
				return nil
			}
			if mayEnd = mayEnd && l.kernel.MayBeSaved(); l.pause() && !isSpent {
				isSpent, m.lane = true, l
			}
		}
		if isSpent && mayEnd {
			return nil
		}
	}
}

// reachStandstill deals with faults on the way, which the other lanes do not notice. A process that has faulted may be
// anywhere, even in a copy of its code, so no standstill may see it.
func (m *instance) reachStandstill() error {
	for again := true; again; {
		m.runToStandstill()
		// After an error that another machine might not meet, the other lanes' failures may be this machine's too.
		var unsure, failure error
		again = false
		for _, l := range m.lanes {
			err := l.takeError()
			if err != nil && !l.isAlone {
				if err = l.running.afterFault(l.kernel.Running(), err); err == nil {
					m.wake(l)
					again = true
				}
			}
			if _, failed := errors.AsType[*jail.Failure](err); failed && !errors.Is(err, program.ErrUnrepeatable) {
				if failure == nil {
					failure, m.lane = err, l
				}
			} else {
				unsure = cmp.Or(unsure, err)
			}
		}
		if err := cmp.Or(unsure, failure); err != nil {
			return err
		}
	}
	return nil
}

// follow finds the lanes that the kernel has, and the processes to which it has given the turn.
func (m *instance) follow() {
	m.dropEmptyLanes()
	for i, k := range m.kernel.Lanes() {
		m.lanes[i].kernel = k
		m.lanes[i].follow()
	}
	if !slices.Contains(m.lanes, m.lane) {
		m.lane = m.lanes[0]
	}
}

// dropEmptyLanes keeps the time that they have used. Or else a step could go on for ever, in one launch after another.
func (m *instance) dropEmptyLanes() {
	isEmpty := func(l *lane) bool { return len(l.processes) == 0 }
	for _, ended := range m.lanes {
		for i := 0; isEmpty(ended) && i < len(m.lanes); i++ {
			m.lanes[i].CatchUp(&ended.Allowance)
		}
	}
	m.lanes = slices.DeleteFunc(m.lanes, isEmpty)
}
