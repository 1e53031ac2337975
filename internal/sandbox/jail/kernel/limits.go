package kernel

import (
	"cmp"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A program may set limits on itself, and reads back what it has set. At home, one that passes a limit gets
// a signal or a refusal, at a point that depends on the machine. So here it fails by name. The job's own limits hold too.

// Linux's numbers for some of them, and how many there are.
const timeLimit, fileSizeLimit, dataLimit, stackLimit, descriptorsLimit, memoryLimit, limitKinds = 0, 1, 2, 3, 7, 9, 16

// A limit is Linux's struct rlimit.
type limit struct{ Soft, Hard uint64 }

// limits has those that a process has set itself, by their numbers.
type limits struct{ Set map[uint32]limit }

func (p *Process) limitOn(resource uint32) limit {
	set, isSet := p.limits.Set[resource]
	switch labs := p.fs.Home.StackBytes; {
	case isSet:
		return set
	case resource == stackLimit && labs != 0: // its threads then have the room that they have at home
		return limit{labs, max(labs, p.mm.image.Stack.Size)}
	case resource == stackLimit:
		return limit{min(usualStackBytes, p.mm.image.Stack.Size), p.mm.image.Stack.Size}
	case resource == descriptorsLimit:
		return limit{maxDescriptors, maxDescriptors}
	}
	return limit{never, never}
}

// prlimit lets it raise a hard limit, because the lab's may be higher than ours.
func (p *Process) prlimit(of *Process, resource uint32, from, oldTo uint64) error {
	old, next := of.limitOn(resource), limit{}
	switch {
	case resource >= limitKinds:
		return invalid
	case from == 0:
	case p.mm.get(from, &next) != nil:
		return badAddress
	case next.Soft > next.Hard:
		return invalid
	case of.limits.Set == nil:
		of.limits.Set = map[uint32]limit{resource: next}
	default:
		of.limits.Set[resource] = next
	}
	return p.mm.putIfAsked(oldTo, old)
}

func (ls *limits) within(resource uint32, used uint64) error {
	if set, isSet := ls.Set[resource]; !isSet || used <= set.Soft {
		return nil
	}
	what := map[uint32]string{timeLimit: "processor time", fileSizeLimit: "the size of a file", descriptorsLimit: "open files"}[resource]
	return failure("it passed a limit on %s that it had set itself, with setrlimit: have it set a higher one, or none", cmp.Or(what, "memory"))
}

func (p *Process) checkLimits() error {
	if len(p.limits.Set) == 0 {
		return nil
	}
	seconds, memory := image.ProcessorTime(p.mm.memory)/uint64(time.Second), p.mm.usedBytes()
	return cmp.Or(p.limits.within(timeLimit, seconds), p.limits.within(dataLimit, memory), p.limits.within(memoryLimit, memory))
}

// boundMemory reports whether the process has set itself a limit on that.
func (ls *limits) boundMemory() bool {
	return ls.within(dataLimit, never-1) != nil || ls.within(memoryLimit, never-1) != nil
}
