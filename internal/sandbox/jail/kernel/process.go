package kernel

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A Process is what Linux keeps for one.
type Process struct {
	job  *Job
	lane *Lane
	fs   *fileSystem

	group  *threadGroup
	mm     *addressSpace
	fds    *descriptorTable
	paths  *fsContext
	limits *limits

	// hasLent is set while a child has a Loan. hasEnded is for the call that is being answered.
	hasLent, hasEnded bool

	// These are IDs of processes.
	Parent, Group, Session uint32
	Zombies                []zombie
	Loan                   *loan
	// Command has the arguments of its last exec, each with a zero after it. Path is where that found the executable, which may be a copy.
	Command, Path []byte
	// Text is where that exec has left its strings.
	Text startingText

	Actions map[uint32]action // by signal
	Pending []signal          // for whichever thread first stops blocking them
	Timers  []timer
	// InMPI is set between MPI_Init and MPI_Finalize, if the command had a launcher.
	InMPI   bool
	Copying copying
}

// newProcess returns one that has a thread, the three standard streams, and the job's folder as its working directory.
func newProcess(l *Lane, id uint32, mm *addressSpace) *Process {
	p := &Process{job: l.job, lane: l, fs: l.job.fs, mm: mm, limits: new(limits), Parent: initID, Group: id, Session: id, Actions: map[uint32]action{}}
	p.group = &threadGroup{id: id, lane: l, mm: mm, Threads: []*thread{{ID: id, Context: image.FirstContextAddr}}}
	p.fds = &descriptorTable{fs: p.fs, limits: p.limits, owner: id, Descriptors: []int{0, 1, 2}}
	p.paths = &fsContext{process: p, fs: p.fs, Directory: []byte(p.fs.Home.Folder), Umask: p.fs.firstUmask()}
	return p
}

func (p *Process) isSound() bool {
	if p.Loan != nil && !p.Loan.Registers.AreSound() {
		return false
	}
	return p.mm.isSound() && p.fds.isSound() && p.group.isSound()
}

// ownPath is where /proc/self/exe leads. The dynamic linker takes $ORIGIN from that.
func (p *Process) ownPath() string { return cmp.Or(string(p.Path), p.fs.Home.Executable) }

// Executable returns the path at which the program has the one that it runs.
func (p *Process) Executable() string { return p.mm.image.Path }

// Memory returns what the job's [Host] has started for the process.
func (p *Process) Memory() Memory { return p.mm.memory }

func (p *Process) isReady() bool {
	return !p.hasLent && slices.ContainsFunc(p.group.Threads, func(t *thread) bool { return t.Wait == nil })
}

// callBytes is the length of the instruction syscall.
const callBytes = 2

// call answers the running thread's system call in its registers. That may leave the thread waiting, or ended.
func (p *Process) call(r *jail.Registers) error {
	if err := cmp.Or(p.job.createOutputs(), p.group.findRunning()); err != nil {
		return err
	}
	t := p.group.running
	t.mask = nil
	call, a := r.Orig_rax, argumentsIn(r)
	result, err := p.answer(r, a)
	err = answerForHome(cmp.Or(p.checkLimits(), err))
	if refusal, ok := errors.AsType[folder.Error](err); ok {
		err = answerTo(refusal)
	}
	if !p.lane.isPoll(call, a, result, err) {
		p.job.noteChange()
	}
	if number, ok := err.(errno); ok {
		result, err = number.result(), nil
	}
	if len(p.mm.Places) > 0 { // any buffer may have made one grow, or have failed to
		err = cmp.Or(p.job.checkMemory(0), err)
	}
	if err != nil && err != errAgain && err != errNoReturn {
		return err
	}
	if p.mm.forbidden == nil { // it may have been given more
		if err := p.job.checkMemory(0); err != nil {
			return err
		}
	}
	switch {
	case p.hasEnded || p.group.running != t:
		return nil
	case err == errAgain:
		r.Rax, r.Rip = r.Orig_rax, r.Rip-callBytes
	case err == nil:
		r.Rax, t.Begun = result, nil
	}
	if t.Wait != nil {
		return p.beginWait(r, err == errAgain)
	}
	return p.deliverSignals(r)
}

func (fs *fileSystem) user() uint32  { return fs.Home.JobsSession().UserID }
func (fs *fileSystem) group() uint32 { return fs.Home.JobsSession().GroupID }

// idFor returns the one of those that a call is about.
func (fs *fileSystem) idFor(call string) uint32 {
	if strings.HasSuffix(call, "gid") {
		return fs.group()
	}
	return fs.user()
}

// keepID answers a call that sets IDs. A job has one user and one group, as if it were not root.
func keepID(own uint32, ids []uint64) error {
	const unchanged = 1<<32 - 1
	if slices.ContainsFunc(ids, func(id uint64) bool { return uint32(id) != own && uint32(id) != unchanged }) {
		return notPermitted
	}
	return nil
}
