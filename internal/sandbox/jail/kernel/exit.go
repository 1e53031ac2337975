package kernel

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A job ends when all of its processes have, since one in the background may still be writing an output. Its status is
// that of the first process, and it ends at once if that is not 0. A crash, and whatever else the jail fails a program for,
// fails the whole job in any process: a script might go on without that process, and end well with half a result.

const (
	// initID is the parent of the first process, and of any whose own has ended.
	initID = 1
	// maxZombies bounds the children that one process has not waited for.
	maxZombies = 4096
)

// A zombie is a child that has ended. Its Status is as wait4 gives it, and its Time is the processor's.
type zombie struct {
	ID, Group, Session, Status uint32
	Time                       uint64
}

func (p *Process) exit(status uint8) error {
	if err := p.ringTimers(p.lane.clock.now()); err != nil || p.hasEnded {
		return err
	} else if err := p.disarm(); err != nil {
		return err
	} else if p.InMPI && status == 0 {
		return failure("it exited without calling MPI_Finalize, which mpirun takes for a failure")
	} else if err := p.group.checkStacks(p.group.Threads...); err != nil {
		return err
	}
	return cmp.Or(p.end(uint32(status)<<8), errNoReturn)
}

// end takes a status as wait4 gives it: a signal in the lowest byte, or that of an exit in the next.
func (p *Process) end(status uint32) error {
	l, id := p.lane, p.group.id
	switch isFirst := id == p.job.processID(); {
	case isFirst && uint8(status) != 0:
		return failure("it was ended by signal %d%s", status, causes[status])
	case isFirst && status != 0:
		return p.endJob(uint8(status >> 8))
	case p.job.processCount() == 1:
		return p.endJob(0)
	}
	z := zombie{ID: id, Group: p.Group, Session: p.Session, Status: status, Time: image.ProcessorTime(p.mm.memory)}
	if err := cmp.Or(p.leaveMemory(), p.closeRange(0, maxDescriptors, 0)); err != nil {
		return tooLate(err)
	}
	l.processes, p.hasEnded = slices.DeleteFunc(slices.Clone(l.processes), func(other *Process) bool { return other == p }), true
	for other := range p.job.processes {
		if other.Parent == id {
			other.Parent = initID
		}
	}
	if err := p.fs.releaseUnmapped(); err != nil {
		return tooLate(err)
	}
	if parent := p.job.process(p.Parent); parent != nil {
		return parent.bury(z)
	}
	return nil
}

func (p *Process) endJob(status uint8) error {
	p.job.dropEmptyLanes()
	return cmp.Or[error](p.fs.needTails(), p.mm.store(p.mm.Shared...), p.fs.checkScratch(status), p.fs.checkDropped(status), &Exit{status})
}

// bury tells a process that its child has ended.
func (p *Process) bury(z zombie) error {
	const noZombies = 2 // SA_NOCLDWAIT
	if a := p.Actions[childSignal]; a.Handler != ignored && a.Flags&noZombies == 0 {
		if len(p.Zombies) == maxZombies {
			return failure("it has more than %d children that have ended, and has not waited for them", maxZombies)
		}
		p.Zombies = append(p.Zombies, z)
	}
	for _, t := range p.group.Threads {
		if t.Wait != nil && t.Wait.Child {
			t.Wait = nil
		}
	}
	if p.Actions[childSignal].Handler == ignored { // Linux sends none then, even if it is blocked
		return nil
	}
	return p.send(z.signal(), nil)
}

func (z zombie) signal() signal {
	const exited, killed = 1, 2
	if uint8(z.Status) != 0 {
		return signal{Number: childSignal, Code: killed, Sender: z.ID, Value: uint64(z.Status)}
	}
	return signal{Number: childSignal, Code: exited, Sender: z.ID, Value: uint64(z.Status >> 8)}
}

// Options of wait4 and waitid.
const doNotHang, forExits, leaveZombie = 1, 4, 1 << 24

// awaitChild takes a child as wait4 names it. It returns a zero if none has ended, and the caller does not want to wait.
func (p *Process) awaitChild(who int32, options uint32, usageTo uint64) (zombie, error) {
	isMeant := func(id, group uint32) bool {
		return who == -1 || uint32(who) == id || cmp.Or(uint32(-who), p.Group) == group
	}
	i := slices.IndexFunc(p.Zombies, func(z zombie) bool { return isMeant(z.ID, z.Group) })
	switch {
	case i >= 0 && options&forExits != 0:
		z := p.Zombies[i]
		if options&leaveZombie == 0 {
			p.Zombies = slices.Delete(p.Zombies, i, i+1)
		}
		return z, p.mm.putIfAsked(usageTo, [18]uint64{z.Time / uint64(time.Second), z.Time % uint64(time.Second) / uint64(time.Microsecond)})
	case !p.job.hasProcess(func(c *Process) bool { return c.Parent == p.group.id && isMeant(c.group.id, c.Group) }):
		return zombie{}, noChild
	case options&doNotHang != 0:
		return zombie{}, nil
	}
	p.group.running.Wait = &wait{Until: never, Child: true}
	return zombie{}, errAgain
}

func (p *Process) wait4(a arguments) (uint64, error) {
	z, err := p.awaitChild(int32(a[0]), uint32(a[2])&doNotHang|forExits, a[3])
	if err != nil || z.ID == 0 {
		return 0, err
	}
	return uint64(z.ID), p.mm.putIfAsked(a[1], z.Status)
}

func (p *Process) waitid(a arguments) error {
	const all, byProcess, byGroup = 0, 1, 2
	who, ok := map[uint32]int32{all: -1, byProcess: int32(a[1]), byGroup: -int32(a[1])}[uint32(a[0])]
	if !ok {
		return invalid
	}
	z, err := p.awaitChild(who, uint32(a[3]), a[4])
	if err != nil {
		return err
	} else if z.ID == 0 {
		return p.mm.putIfAsked(a[2], signalInfo{})
	}
	return p.mm.putIfAsked(a[2], p.infoOn(z.signal()))
}

// target returns the process with an ID, where zero means the caller.
func (p *Process) target(id uint64) (*Process, error) {
	if other := p.job.process(cmp.Or(uint32(id), p.group.id)); other != nil {
		return other, nil
	}
	return nil, noSuchProcess
}

// A membership is the place of a process, which may have ended, in a group and a session.
type membership struct {
	id, parent, session uint32
	group               *uint32
}

func (j *Job) memberships() (all []membership) {
	for p := range j.processes {
		all = append(all, membership{p.group.id, p.Parent, p.Session, &p.Group})
		for i, z := range p.Zombies {
			all = append(all, membership{z.ID, p.group.id, z.Session, &p.Zombies[i].Group})
		}
	}
	return all
}

// onGroup answers the calls about process groups and sessions. There is no terminal, so they only say who gets a signal.
func (p *Process) onGroup(call string, a arguments) (uint64, error) {
	own, all := p.group.id, p.job.memberships()
	if call == "setsid" {
		if slices.ContainsFunc(all, func(m membership) bool { return *m.group == own }) {
			return 0, notPermitted
		}
		p.Group, p.Session = own, own
		return uint64(own), nil
	}
	i := slices.IndexFunc(all, func(m membership) bool { return m.id == cmp.Or(uint32(a[0]), own) })
	if i < 0 {
		return 0, noSuchProcess
	}
	other := all[i]
	group := cmp.Or(uint32(a[1]), other.id)
	isThere := slices.ContainsFunc(all, func(m membership) bool { return m.session == p.Session && *m.group == group })
	leadsSession := other.session == other.id && other.id != p.job.processID() // at home, the first process is in its shell's
	switch {
	case call == "getsid":
		return uint64(other.session), nil
	case call == "getpgid":
		return uint64(*other.group), nil
	case other.id != own && other.parent != own:
		return 0, noSuchProcess
	case other.session != p.Session, leadsSession, group != other.id && !isThere:
		return 0, notPermitted
	}
	*other.group = group
	return 0, nil
}
