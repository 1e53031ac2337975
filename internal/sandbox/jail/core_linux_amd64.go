package jail

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A stop takes several times as long if the process and its parent wake each other on two idle cores. So while stops
// follow each other closely, both keep to the core on which the parent is. They leave it as soon as the program computes
// for a while, and after stayFor in any case, so that the host can part two jobs that have met on one core.
// No state depends on this. See journal/processes.md.

const (
	stopsBeforeStay = 32
	stayFor         = 50 * time.Millisecond
)

// A Stay is that of one thread, and of all the processes that it runs.
type Stay struct {
	// all is the thread's own set of cores, and only is the one that it keeps to. That is empty between stays.
	all, only unix.CPUSet
	core      int // the one in only
	since     time.Time
	stops     int
}

// consider comes before each resumption.
func (s *Stay) consider(wasLong bool) {
	switch s.stops++; {
	case wasLong || s.stops > stopsBeforeStay && time.Since(s.since) > stayFor:
		s.leave()
	case s.stops == stopsBeforeStay:
		s.since = time.Now()
		s.begin()
	}
}

// taken has the cores to which threads of this process keep. Two ranks that met on one would both wait while another core was idle.
var taken struct {
	sync.Mutex
	unix.CPUSet
}

// begin takes the core on which the thread is, or else the next that is free.
func (s *Stay) begin() {
	var own uint32
	if _, _, errno := unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&own)), 0, 0); errno != 0 || unix.SchedGetaffinity(0, &s.all) != nil || s.all.Count() == 1 {
		return
	}
	const cores = 8 * int(unsafe.Sizeof(s.all))
	taken.Lock()
	for i := range cores {
		if s.core = (int(own) + i) % cores; s.all.IsSet(s.core) && !taken.IsSet(s.core) {
			taken.Set(s.core)
			s.only.Set(s.core)
			break
		}
	}
	taken.Unlock()
	if s.only != (unix.CPUSet{}) && unix.SchedSetaffinity(0, &s.only) != nil {
		s.leave()
	}
}

func (s *Stay) leave() {
	if s.only != (unix.CPUSet{}) {
		unix.SchedSetaffinity(0, &s.all)
		taken.Lock()
		taken.Clear(s.core)
		taken.Unlock()
	}
	s.only, s.stops = unix.CPUSet{}, 0
}

// followParent has the twin that is about to run set its own cores. A confined parent may not set another's, which could be any process of its user.
func (p *Process) followParent() {
	if p.Stay.consider(p.waiter.long&1 != 0); p.cores == p.Stay.only {
		return
	}
	wanted := p.Stay.only
	if p.cores = wanted; wanted == (unix.CPUSet{}) {
		wanted = p.Stay.all
	}
	const setOffset, setBytes = callsOffset + 2*callBytes, unsafe.Sizeof(wanted)
	calls := []call{{"choosing its cores", unix.SYS_SCHED_SETAFFINITY, [6]uint64{0, uint64(setBytes), setupAddr + setOffset}}}
	writeSetup(p.memory, calls)
	*(*unix.CPUSet)(unsafe.Pointer(&p.memory[setOffset])) = wanted
	regs := p.Regs
	p.runSetup(calls) // a refusal costs only time, and the next stop reports a process that has died
	p.Regs = regs
	clear(p.memory[:setOffset+setBytes])
}

// Yield lets any other thread have the caller's core.
func Yield() { unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
