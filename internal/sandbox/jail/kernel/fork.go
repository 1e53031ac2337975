package kernel

import (
	"cmp"
	"maps"
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// MaxProcesses bounds those that a job has at once.
const MaxProcesses = 256

// A loan has the registers of a process whose child, made by vfork, runs in its memory. None of the parent's threads runs meanwhile.
type loan struct {
	Registers jail.Registers
	Floats    jail.FloatRegisters
}

// fork adds a process that has a copy of the running thread, and goes on from these registers.
func (p *Process) fork(r *jail.Registers, c cloneArguments) (uint64, error) {
	child, err := p.forkInto(p.lane, r, c)
	if err != nil || child.Loan != nil { // the registers are then the child's
		return 0, err
	}
	return uint64(child.group.id), nil
}

func (p *Process) forkInto(l *Lane, r *jail.Registers, c cloneArguments) (*Process, error) {
	if p.job.Host == nil {
		return nil, otherProcess()
	} else if p.job.processCount() == MaxProcesses {
		return nil, failure("it has more than %d processes at once: they share one core, so use fewer", MaxProcesses)
	}
	id, err := p.job.newID()
	floats, floatsErr := p.mm.memory.Floats()
	if err := cmp.Or(err, floatsErr, p.mm.dropFlags(r)); err != nil {
		return nil, err
	}
	p.lane.clock.pass(startTime)
	mm := p.mm
	if c.Flags&asVfork == 0 {
		if mm, err = p.copyMemory(l); err != nil {
			return nil, err
		}
	}
	child := newProcess(l, id, mm)
	child.inherit(p)
	l.processes = append(l.processes, child)
	p.job.observed.Processes = max(p.job.observed.Processes, p.job.processCount())
	if c.Flags&resetHandlers != 0 {
		child.resetHandlers()
	}
	if c.Flags&tellParent != 0 {
		p.mm.put(c.ParentID, id)
	}
	if c.Flags&tellChild != 0 {
		mm.put(c.ChildID, id)
	}
	if c.Flags&clearAtEnd != 0 {
		child.group.Threads[0].ClearAtEnd = c.ChildID
	}
	own := r.Canonical()
	if mm == p.mm {
		child.Loan, p.hasLent = &loan{own, floats}, true
		child.Loan.Registers.Rax, r.Rsp = uint64(id), cmp.Or(c.Stack+c.StackBytes, r.Rsp)
		return child, nil
	}
	own.Rax, own.Rsp = 0, cmp.Or(c.Stack+c.StackBytes, r.Rsp)
	*mm.memory.Registers() = own
	mm.put(p.group.running.Context+image.WaitedOffset, uint64(0))
	p.lane.clock.start(mm, 0)
	return child, mm.memory.SetFloats(floats)
}

func otherProcess() error {
	return failure("it started another process, which a step function may not: add the model as an executable")
}

// inherit gives a new process what Linux copies from its parent.
func (p *Process) inherit(parent *Process) {
	p.Parent, p.Group, p.Session = parent.group.id, parent.Group, parent.Session
	p.Actions, p.limits.Set = maps.Clone(parent.Actions), maps.Clone(parent.limits.Set)
	p.Command, p.Path, p.Text, p.Copying = parent.Command, parent.Path, parent.Text, parent.Copying
	p.fds.Descriptors, p.fds.CloseOnExec = slices.Clone(parent.fds.Descriptors), slices.Clone(parent.fds.CloseOnExec)
	p.paths.Directory, p.paths.Umask = parent.paths.Directory, parent.paths.Umask
	t, from := p.group.Threads[0], parent.group.running
	t.Context, t.BlockedSignals, t.Guard, t.SignalStack, t.Cores, t.Name = from.Context, from.BlockedSignals, from.Guard, from.SignalStack, from.Cores, from.Name
}

// copyMemory returns a new address space for a lane, which holds what the process's does.
func (p *Process) copyMemory(l *Lane) (*addressSpace, error) {
	mm := p.mm
	if err := cmp.Or(mm.shareAnonymous(), p.job.checkMemory(mm.chargedBytes())); err != nil {
		return nil, err
	}
	memory, err := p.job.Host.Start(l.id, mm.image)
	if err != nil {
		return nil, err
	}
	other := *mm
	other.memory, other.Shared, other.Loaded, other.Meters = memory, slices.Clone(mm.Shared), slices.Clone(mm.Loaded), slices.Clone(mm.Meters)
	other.Places = slices.Clone(mm.Places)
	for _, spans := range []*[]image.Span{&other.Mapped, &other.WereWritable, &other.Unknown, &other.FromFiles, &other.Closed, &other.ReadOnly, &other.Kept, &other.Runnable} {
		*spans = slices.Clone(*spans)
	}
	for _, s := range mm.image.Writable {
		if len(s.Data) > 0 {
			first, _ := memory.Memory(s.DataAddr, uint64(len(s.Data)))
			clear(first)
		}
	}
	for addr, run := range mm.memory.Touched(image.Span{Size: mm.image.Stack.End()}) {
		to, _ := memory.Memory(addr, uint64(len(run)))
		for at := 0; at < len(run); at += image.PageBytes {
			if page := (*[image.PageBytes]byte)(run[at:]); *page != emptyPage {
				copy(to[at:], page[:])
			}
		}
	}
	p.lane.charge(startBytes + mm.usedBytes())
	return &other, nil
}

// leaveMemory is for an exec or an exit. Memory that vfork has lent goes back to the parent.
func (p *Process) leaveMemory() error {
	if running := p.lane.clock.mm; running == p.mm {
		p.lane.chargeCopy(running.publish())
	} else { // one call may end hundreds, and must not copy to all for each
		running.publishTo(p.mm, running.image.Heap)
	}
	for _, t := range p.group.Threads {
		p.group.abandonLocks(t)
	}
	if loan := p.Loan; loan != nil {
		p.job.process(p.Parent).hasLent, p.Loan = false, nil
		*p.mm.memory.Registers() = loan.Registers
		return p.mm.memory.SetFloats(loan.Floats)
	}
	p.job.observed.MemoryBytes = max(p.job.observed.MemoryBytes, p.mm.neededBytes())
	p.lane.retired = append(p.lane.retired, p.mm.memory)
	return p.mm.store(p.mm.Shared...)
}
