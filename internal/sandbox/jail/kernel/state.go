package kernel

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/asked"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/mail"
)

// This file says how the kernel's part of a state is stored. Each object has a function that lists its fields in
// their order, with a bound on each list. A new field needs a place here, which a test checks.
//
// Every root depends on these bytes. To add, drop or move a field changes them, and so the jail's version in package
// format. To rename one does not. A state has only one encoding, since two workers must get the same digest for it.

// stateVersion comes first. Raise it if a state of an earlier release could be read with another meaning.
const stateVersion = 1

// MaxSavedBytes bounds what [Job.Save] returns. A job whose tables outgrow it must fail before that state is used.
const MaxSavedBytes = 32 << 20

// anyBytes is for a text that has no bound of its own. It takes no more room in memory than in the state.
const anyBytes = MaxSavedBytes

// Save returns the kernel's tables. It does not save the files, or the memory.
func (j *Job) Save() []byte {
	const usualBytes = 512
	c := coder{data: make([]byte, 0, usualBytes)}
	codeJob(&c, j)
	return c.data
}

// CheckTables fails a job whose tables [Job.Restore] would refuse, since an honest worker could not defend that state.
func (j *Job) CheckTables() error {
	var c coder
	codeJob(&c, j)
	if err := j.checkMemory(0); err != nil { // any call can make a stack grow
		return err
	} else if c.fragments > MaxFragments {
		return failure("its ranks have sent more than %d messages that none has received", MaxFragments)
	} else if len(c.data) > MaxSavedBytes {
		return failure("its pipes, open files and mappings take more than %d MiB", MaxSavedBytes>>20)
	} else if j.fs.experiment == "" && (c.isTooLong || !j.isSound()) {
		return failure("it has a path, an open file or a mapping that the jail cannot save")
	}
	return nil
}

// Restore sets the tables, and has the job's [Host] start the processes that they name, in place of all others. It takes
// only bytes that [Job.Save] could return, and refuses any others with [ErrUnsound], after which the job is as it was.
func (j *Job) Restore(saved []byte) (err error) {
	if len(saved) > MaxSavedBytes {
		return ErrUnsound
	}
	mm := j.Lane().running.mm
	spare, c := newJob(mm.image, mm.memory, j.Config), &coder{isReading: true, data: saved}
	if codeJob(c, spare); c.err != nil {
		return c.err
	} else if !spare.isSound() || !bytes.Equal(spare.Save(), saved) {
		return ErrUnsound
	}
	old := slices.Collect(j.Memories)
	if codeJob(&coder{isReading: true, data: saved}, j); j.Host == nil {
		return nil
	}
	for _, w := range j.worlds {
		w.Recount()
	}
	for _, memory := range old {
		j.Host.End(memory)
	}
	for p := range j.processes {
		if p.Loan != nil {
			continue
		} else if p.mm.memory, err = j.Host.Start(p.lane.id, p.mm.image); err != nil {
			return err
		}
	}
	return nil
}

// ErrUnsound is for tables that no job can have.
var ErrUnsound = errors.New("the state's tables of memory, files and threads make no sense")

// fixed is for a number that no state can change.
func fixed(c *coder, n int) { number(c, &n) }

func codeJob(c *coder, j *Job) {
	fixed(c, stateVersion)
	number(c, &j.LastThread)
	c.bytes(&j.LastOutput, lastWordsBytes)
	c.bytes(&j.LastError, lastWordsBytes)
	numbers(c, &j.Repetition.Looks, &j.Repetition.Polls, &j.Repetition.Memory, &j.Repetition.Registers)
	codeDoubts(c, &j.doubts)
	codeFileSystem(c, j.fs)
	codeWorlds(c, j)
	for _, l := range j.lanes {
		if codeLane(c, l); c.err != nil {
			return
		}
	}
	codeRare(c, j)
}

// codeWorlds says which lanes there are. For a job with no ranks it is the number 1.
func codeWorlds(c *coder, j *Job) {
	count := uint64(len(j.worlds) + 1)
	if number(c, &count); j.Host == nil {
		return
	} else if c.isReading {
		j.worlds, j.lanes, j.quiet, j.silentRings, j.isStarved = nil, []*Lane{newLane(j, 0)}, 0, 0, false
		j.fs.clock = j.lanes[0].clock
	}
	if count--; count == 0 || count > mail.MaxRanks+1 {
		return
	}
	numbers(c, &j.quiet, &j.silentRings)
	c.flags(&j.isStarved)
	for i := range count {
		if c.isReading {
			j.addWorld(max(c.length(0, mail.MaxRanks), 1))
		} else {
			c.length(len(j.worlds[i].lanes), mail.MaxRanks)
		}
		for rank := range j.worlds[i].Boxes {
			codeBox(c, &j.worlds[i].Boxes[rank])
		}
	}
	for n := c.length(len(j.lanes), mail.MaxRanks+1); len(j.lanes) < n; {
		j.lanes = append(j.lanes, newLane(j, 0))
	}
	for _, l := range j.lanes {
		world, rank := uint32(slices.Index(j.worlds, l.world)), uint32(l.rank)
		numbers(c, &l.id, &world, &rank, &l.held.process)
		numbers(c, &l.held.addr, &l.held.newsAddr)
		optional(c, &l.waitingCall, number)
		if c.flags(&l.isIdle); c.isReading && uint64(world) < count && int(rank) < len(j.worlds[world].lanes) && j.worlds[world].lanes[rank] == nil {
			l.join(j.worlds[world], int(rank))
		}
	}
}

// MaxFragments bounds what [Job.Messages] yields.
const MaxFragments = 1 << 19

func codeBox(c *coder, b *mail.Box) {
	c.flags(&b.IsClosed)
	for i := range b.Queues {
		number(c, &b.Queues[i].Doublings)
	}
	list(c, &b.Settled, max(MaxFragments-c.fragments, 0), func(c *coder, f *mail.Fragment) {
		number(c, &f.From)
		numbers(c, &f.Tag, &f.Offset, &f.Size, &f.Total)
	})
	c.fragments += len(b.Settled)
}

// codeRare comes last. It has parts that most jobs lack, and ends with the last one that this job has.
func codeRare(c *coder, j *Job) {
	threads := slices.DeleteFunc(slices.Collect(j.threads), func(t *thread) bool { return t == nil }) // as a hostile state may have
	spaces := slices.Collect(j.spaces)
	generates := slices.ContainsFunc(spaces, func(mm *addressSpace) bool { return len(mm.Runnable)+len(mm.Meters) > 0 })
	hasPlaces := slices.ContainsFunc(spaces, func(mm *addressSpace) bool { return len(mm.Places) > 0 })
	hasChoices := slices.ContainsFunc(threads, func(t *thread) bool { return len(t.Cores)+len(t.Name) > 0 })
	goesOn := func(hasMore bool) bool { return c.isReading && len(c.data) > 0 || !c.isReading && hasMore }
	if !goesOn(hasChoices || generates || hasPlaces) {
		return
	}
	for _, t := range threads {
		list(c, &t.Cores, home.MaxCores/64, number)
		c.bytes(&t.Name, maxNameBytes+1)
	}
	if !goesOn(generates || hasPlaces) {
		return
	}
	for _, mm := range spaces {
		list(c, &mm.Runnable, maxForbidden, codeSpan)
		list(c, &mm.Meters, maxMeters, func(c *coder, m *meter) {
			numbers(c, &m.Addr, &m.Stub)
			codeSpan(c, &m.Copied)
			c.bytes(&m.Replaced, image.JumpBytes)
		})
	}
	if !goesOn(hasPlaces) {
		return
	}
	for _, mm := range spaces {
		list(c, &mm.Places, home.MaxCores, func(c *coder, u *placeUse) { numbers(c, &u.Size, &u.Given) })
	}
}

func codeDoubts(c *coder, d *doubts) {
	list(c, (*[]home.Look)(&d.Looks), home.MaxLooks, func(c *coder, l *home.Look) {
		c.bytes(&l.Path, anyBytes)
		number(c, &l.Time)
		number(c, &l.Role)
		number(c, &l.Mount)
	})
	optional(c, &d.Again, func(c *coder, again *SecondRun) {
		for _, text := range []*[]byte{&again.Given, &again.Labs, &again.Outputs, &again.Order} {
			c.bytes(text, anyBytes)
		}
		number(c, &again.Later)
		numbers(c, &again.Mount, &again.Steps)
		c.flags(&again.HasOtherHostName)
	})
}

func codeFileSystem(c *coder, fs *fileSystem) {
	c.flags(&fs.HasOutputs, &fs.Displaced[0], &fs.Displaced[1])
	numbers(c, &fs.Made, &fs.Unlinked)
	number(c, &fs.FolderTime)
	list(c, (*[]uint32)(&fs.Asked), asked.MaxLength, number)
	list(c, &fs.Fifos, maxPipes, number)
	table(c, &fs.Modes, maxModes, number)
	table(c, &fs.ModeTimes, maxModes, number)
	list(c, &fs.NamesAtHome, maxNamesAtHome, func(c *coder, name *string) {
		text := []byte(*name)
		c.bytes(&text, maxPathBytes)
		*name = string(text)
	})

	places(c, &fs.opened.Files, maxOpenFiles, codeOpenFile)
	places(c, &fs.opened.Pipes, maxPipes, codePipe)
	list(c, &fs.opened.Locks, maxLocks, func(c *coder, l *rangeLock) {
		number(c, &l.Inode)
		numbers(c, &l.Owner, &l.From, &l.To)
		number(c, &l.Kind)
	})
	number(c, &fs.opened.EpollSets)
}

func codeOpenFile(c *coder, f *openFile) {
	number(c, &f.Kind)
	c.bytes(&f.Name, maxPathBytes)
	c.bytes(&f.RemovedName, maxPathBytes)
	c.bytes(&f.Listed, maxPathBytes)
	numbers(c, &f.Flags, &f.Offset, &f.HomeSize, &f.Serial, &f.FirstMeeting)
	c.flags(&f.AtEnd)
	number(c, &f.Pipe)
	number(c, &f.Lock)
	optional(c, &f.Interest, func(c *coder, i *interest) {
		numbers(c, &i.Set, &i.Data)
		numbers(c, &i.Events, &i.Descriptor)
	})
}

func codePipe(c *coder, p *pipe) {
	c.bytes(&p.Data[0], socketBytes)
	c.bytes(&p.Data[1], socketBytes)
	numbers(c, &p.Count, &p.Inode, &p.Meetings)
	c.flags(&p.IsSemaphore, &p.Ended[0], &p.Ended[1], &p.IsReset)
}

func codeLane(c *coder, l *Lane) {
	numbers(c, &l.CallsLeft, &l.Checks, &l.Tickets, &l.RandomCalls, &l.Lingered)
	if l.job.Host != nil {
		codeFamily(c, l)
	}
	for _, p := range l.processes {
		codeProcess(c, p)
	}
}

// A member is what it takes to make a process, into which the rest can then be read. It has an Executable, or else a Lender.
type member struct {
	ID, Lender uint32
	Executable []byte
}

// codeFamily says which processes there are, and whose turn it is.
func codeFamily(c *coder, l *Lane) {
	var members []member
	for _, p := range l.processes {
		if p.Loan != nil {
			members = append(members, member{ID: p.group.id, Lender: p.Parent})
		} else {
			members = append(members, member{ID: p.group.id, Executable: []byte(p.mm.image.Path)})
		}
	}
	running, most := uint32(0), MaxProcesses
	if c.isReading {
		most -= l.job.processCount()
	} else {
		running = l.running.group.id
	}
	number(c, &running)
	list(c, &members, most, func(c *coder, m *member) {
		numbers(c, &m.ID, &m.Lender)
		c.bytes(&m.Executable, maxPathBytes)
	})
	if !c.isReading {
		return
	}
	for _, m := range members {
		if c.err = l.add(m); c.err != nil {
			return
		} else if l.job.chargedBytes() > l.job.limitBytes { // before it lays out any more
			c.err = ErrUnsound
			return
		}
	}
	if p := l.job.process(running); p != nil && p.lane == l {
		l.running, l.clock.mm = p, p.mm
	}
}

func (l *Lane) add(m member) error {
	if lender := l.job.process(m.Lender); lender != nil && lender.lane == l && !lender.hasLent {
		p := newProcess(l, m.ID, lender.mm)
		l.processes, p.Parent, p.Loan, lender.hasLent = append(l.processes, p), m.Lender, new(loan), true
		return nil
	}
	img, err := l.job.Host.Image(string(m.Executable))
	if _, isNone := errors.AsType[*jail.Failure](answerForHome(err)); isNone {
		return ErrUnsound
	} else if err == nil {
		l.processes = append(l.processes, newProcess(l, m.ID, newAddressSpace(img, nil, l.job.fs)))
	}
	return err
}

func codeProcess(c *coder, p *Process) {
	numbers(c, &p.Group, &p.Session)
	list(c, &p.Zombies, maxZombies, func(c *coder, z *zombie) {
		numbers(c, &z.ID, &z.Group, &z.Session, &z.Status)
		number(c, &z.Time)
	})
	if c.bytes(&p.Command, maxCommandBytes); len(p.Command) > 0 {
		numbers(c, &p.Text.Random, &p.Text.Variables, &p.Text.File)
	} else if c.isReading {
		p.Text = startingText{}
	}
	c.bytes(&p.Path, anyBytes)
	table(c, &p.Actions, maxSignal, func(c *coder, a *action) { numbers(c, &a.Handler, &a.Flags, &a.Restorer, &a.Mask) })
	list(c, &p.Pending, maxPending, codeSignal)
	list(c, &p.Timers, maxTimers+1, func(c *coder, t *timer) {
		numbers(c, &t.ID, &t.Signal, &t.Thread)
		numbers(c, &t.Until, &t.Interval, &t.Value, &t.Allowed, &t.Work, &t.Cores)
	})
	c.flags(&p.InMPI)
	number(c, &p.Copying)

	places(c, &p.group.Threads, maxThreads, codeThread)
	number(c, &p.group.WaitsNoted)
	if p.Loan != nil {
		codeLoan(c, p.Loan)
	} else {
		number(c, &p.Parent)
		codeAddressSpace(c, p.mm)
	}
	list(c, &p.fds.CloseOnExec, maxDescriptors, number)
	list(c, &p.fds.Descriptors, maxDescriptors, number)
	c.bytes(&p.paths.Directory, maxPathBytes)
	number(c, &p.paths.Umask)
	table(c, &p.limits.Set, limitKinds, func(c *coder, l *limit) { numbers(c, &l.Soft, &l.Hard) })
}

func codeLoan(c *coder, l *loan) {
	data, _ := binary.Append(nil, binary.LittleEndian, l)
	c.bytes(&data, len(data))
	binary.Decode(data, binary.LittleEndian, l)
}

func codeSignal(c *coder, s *signal) {
	numbers(c, &s.Number, &s.Code, &s.Sender)
	number(c, &s.Value)
}

func codeThread(c *coder, t *thread) {
	number(c, &t.ID)
	numbers(c, &t.Context, &t.BlockedSignals, &t.Guard, &t.ClearAtEnd, &t.RobustList, &t.SignalStack.Addr, &t.SignalStack.Flags, &t.SignalStack.Size)
	list(c, &t.Pending, maxPending, codeSignal)
	optional(c, &t.Wait, func(c *coder, w *wait) {
		numbers(c, &w.Until, &w.Futex, &w.Ticket, &w.Pipes, &w.Signals, &w.Call)
		number(c, &w.Bits)
		c.flags(&w.FileLock, &w.Child)
	})
	optional(c, &t.Begun, func(c *coder, b *begun) {
		numbers(c, &b.Written, &b.Until, &b.Descriptor, &b.Meetings)
		c.flags(&b.IsOpening)
	})
}

func codeAddressSpace(c *coder, mm *addressSpace) {
	numbers(c, &mm.Break, &mm.StackBytes)
	list(c, &mm.Mapped, maxMapped, codeSpan)
	list(c, &mm.FromFiles, maxDescriptors, codeSpan)
	for _, pages := range []*[]image.Span{&mm.Closed, &mm.ReadOnly, &mm.Kept, &mm.WereWritable, &mm.Unknown} {
		list(c, pages, maxForbidden, codeSpan)
	}
	list(c, &mm.Loaded, len(mm.image.Libraries), number)
	list(c, &mm.Shared, maxDescriptors, func(c *coder, m *mapping) {
		codeSpan(c, &m.Span)
		c.bytes(&m.Name, maxPathBytes)
		numbers(c, &m.Object, &m.Offset, &m.FileBytes)
		number(c, &m.Opened)
		c.flags(&m.MayWrite, &m.Private)
	})
	if c.isReading {
		mm.forbidden, mm.Runnable, mm.Meters, mm.Places = nil, nil, nil, nil // see [codeRare]
	}
}

func codeSpan(c *coder, s *image.Span) { numbers(c, &s.Addr, &s.Size) }
