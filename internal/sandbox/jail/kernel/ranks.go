package kernel

import (
	"cmp"
	"errors"
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/mail"
)

// This file has the eight calls that Linux lacks, on which our MPI is built. docs/internals/jail.md describes them.
const launchCall, rankCall, exchangeCall, printsCall, holdCall, staggerCall, partCall, watchCall = 7400, 7401, 7402, 7403, 7404, 7405, 7406, 7407

// A world is the ranks of one launch. The job's first lane gets a world of one, when it first needs a standstill.
type world struct {
	*mail.World
	lanes []*Lane // by rank, with nil for one that has ended
}

func (j *Job) addWorld(ranks int) *world {
	w := &world{mail.NewWorld(ranks), make([]*Lane, ranks)}
	w.Wake = func(rank int) {
		if l := w.lanes[rank]; l != nil {
			j.Host.Wake(l.id)
		}
	}
	j.worlds = append(j.worlds, w)
	return w
}

func (l *Lane) join(w *world, rank int) { l.world, l.rank, w.lanes[rank] = w, rank, l }

// HasRanks reports whether the job has used any of these calls. Until then it has one lane, which never waits for a standstill.
func (j *Job) HasRanks() bool { return len(j.worlds) > 0 }

// rankCount includes those that have ended, while their world lasts. It leaves out the job's first lane.
func (j *Job) rankCount() (n int) {
	for _, w := range j.worlds {
		if len(w.lanes) > 1 || w.lanes[0] == nil || w.lanes[0].id != 0 {
			n += len(w.lanes)
		}
	}
	return n
}

// Messages yields the bytes in the queues, part by part, in an order that follows from the state.
// [Job.Save] leaves them out, and after [Job.Restore] the caller must fill them in.
func (j *Job) Messages(yield func([]byte) bool) {
	for _, w := range j.worlds {
		for data := range w.Contents {
			if !yield(data) {
				return
			}
		}
	}
}

// launch forks this many times, and gives each child a lane in a new world. A child gets its rank, and the parent their number.
func (p *Process) launch(r *jail.Registers, ranks, idsTo uint64) (uint64, error) {
	j := p.job
	switch {
	case j.Host == nil:
		return 0, otherProcess()
	case ranks == 0:
		return 0, invalid
	case ranks > uint64(mail.MaxRanks-j.rankCount()):
		return 0, failure("it has more than %d ranks of MPI at once: use fewer", mail.MaxRanks)
	case len(p.mm.Kept) > 0 || slices.ContainsFunc(p.mm.Shared, p.mm.isWrittenThrough):
		return 0, sharesWithRank()
	}
	w, ids := j.addWorld(int(ranks)), make([]uint32, ranks)
	for rank := range ids {
		l := newLane(j, j.LastThread+1)
		child, err := p.forkInto(l, r, cloneArguments{})
		if err != nil {
			return 0, tooLate(err)
		}
		l.running, l.clock.mm, j.lanes = child, child.mm, append(j.lanes, l)
		l.join(w, rank)
		child.mm.memory.Registers().Rax, ids[rank] = uint64(rank), child.group.id
	}
	j.observed.Ranks = max(j.observed.Ranks, j.rankCount())
	return ranks, cmp.Or(j.checkMemory(0), p.mm.putIfAsked(idsTo, ids))
}

func sharesWithRank() error {
	return failure("two of its ranks share memory that can be written to, and ranks may share only messages and files: read and write the file, in place of mapping it")
}

// noteSignal comes before the process is sent one.
func (p *Process) noteSignal(s signal) error {
	const terminateSignal = 15
	if p.job.isStarved && p.lane.id != 0 && s.Number != childSignal { // at home, the rank might have ended by now
		return p.job.lackOfQueues()
	}
	p.InMPI = p.InMPI && s.Number != terminateSignal // whose handler may end it
	return nil
}

// place returns the number of ranks in its upper half, and the lane's own in the lower.
func (l *Lane) place() uint64 {
	if l.world == nil {
		return 1 << 32
	}
	return uint64(len(l.world.lanes))<<32 | uint64(l.rank)
}

// A real launcher gives its ranks pipes, and passes on what they print. Ours gives them its own streams, which saves three
// standstills for each line, and keeps the last words of a rank that crashes. The next two make up for what a script could notice of that.

// mayPrintIn reports whether any process of the lane with this ID has one of our streams open.
func (p *Process) mayPrintIn(lane uint64) bool {
	return p.job.hasProcess(func(other *Process) bool {
		return uint64(other.lane.id) == lane && slices.ContainsFunc(p.streams(), func(index int) bool { return index >= 0 && slices.Contains(other.fds.Descriptors, index) })
	})
}

// hasFromLauncher reports whether the process is in a rank, and a file is a stream of some process outside its world.
func (p *Process) hasFromLauncher(f *openFile) bool {
	index := slices.Index(p.fs.opened.Files, f)
	return p.job.hasProcess(func(other *Process) bool {
		return other.lane.id < p.lane.id && other.lane.world != p.lane.world && slices.Contains(other.streams(), index)
	})
}

// streams returns what the descriptors 1 and 2 stand for.
func (p *Process) streams() []int {
	all := p.fds.Descriptors
	return all[min(len(all), 1):min(len(all), 3)]
}

// errStays is the answer to an exchange in which the whole lane goes on waiting.
var errStays = errors.New("the lane stays at its call")

// exchange is what a standstill does for that call.
func (p *Process) exchange(r *jail.Registers) error {
	l := p.lane
	if l.world == nil {
		return unanswered("exchange")
	}
	x, err := readExchange(p.mm, l.world.World, l.rank, r.Rdi, r.Rsi, modeOf(r))
	if err := cmp.Or(err, p.mm.dropFlags(r)); err != nil {
		return err
	}
	moved := x.Advance()
	if l.lacks = x.Lacks(); l.lacks != nil && !moved {
		l.isInVain = true
	}
	if p.job.isStarved {
		l.lacks = x.Needs()
	}
	switch {
	case l.lacks == nil || (x.Mode == mail.Test || slices.ContainsFunc(x.Transfers, isUrgent)) && l.lacks.Flags&mail.Send == 0:
	case l.hasOtherWork():
		l.endTurn()
		err = errAgain
	case x.isApart():
		l.private.exchange = x
		return errStays
	default:
		err = errStays
	}
	l.chargeCopy(x.store())
	return err
}

// resultOfExchange is for one that ends at a standstill. It counts the fragments that wait for the rank. If the caller has asked, it also
// says whether any rank has lately done more than poll. Our library then answers no test by itself, since that rank may need the next standstill.
func (l *Lane) resultOfExchange(r *jail.Registers) uint64 {
	const asksIfBusy, isBusy, lately = 1 << 48, 1 << 32, fewPolls / 2
	waiting := uint64(len(l.world.Boxes[l.rank].Settled))
	if seen := l.job.Repetition; r.Rdx&asksIfBusy != 0 && seen.Looks == 0 && seen.Polls < lately {
		return waiting | isBusy
	}
	return waiting
}

// isUrgent is for a message that ends an exchange at a standstill, as [mail.Test] would. Its sender waits for an answer, as in MPI_Ssend.
func isUrgent(t mail.Transfer) bool {
	return t.Flags&(mail.Send|mail.Done) == mail.Done && t.Tag>>63 != 0
}

// hasOtherWork reports whether the lane could do anything but wait in its running thread's call.
func (l *Lane) hasOtherWork() bool {
	for _, p := range l.processes {
		if !p.hasLent && slices.ContainsFunc(p.group.Threads, func(t *thread) bool { return t.Wait == nil && t != l.running.group.running }) {
			return true
		}
	}
	return l.running.hasSignal()
}

// hasSignal reports whether a thread that is ready would get one at its next call.
func (p *Process) hasSignal() bool {
	return slices.ContainsFunc(p.group.Threads, func(t *thread) bool {
		isDue := func(s signal) bool { return t.Wait == nil && s.isIn(^t.BlockedSignals) }
		return slices.ContainsFunc(t.Pending, isDue) || slices.ContainsFunc(p.Pending, isDue)
	})
}
