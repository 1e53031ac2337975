package kernel

import "github.com/twinstep/twinstep/internal/sandbox/jail/image"

// A job's limit on memory is for all of its processes together. Each has addresses for all of it, and the host keeps it from those
// that it has not been given. So a stack is given bit by bit: it doubles whenever the process touches a page that it may not.
// Which page that was is left out, because processors differ in the one that they report.

const firstStackBytes = 1 << 20

// GrowStack reports whether the process, which has touched a page that it may not, has been given more stack.
func (p *Process) GrowStack() (bool, error) {
	if len(p.mm.Places) > 0 {
		return p.growAmongPlaces()
	} else if p.mm.StackBytes == p.mm.image.Stack.Size {
		return false, nil
	}
	p.mm.growStackTo(p.mm.image.Stack.End() - p.mm.StackBytes - 1)
	return true, p.job.checkMemory(0)
}

func (mm *addressSpace) growStackTo(addr uint64) {
	mm.growPlaceTo(addr)
	for stack := mm.image.Stack; stack.Holds(addr, 1) && addr < stack.End()-mm.StackBytes; {
		mm.StackBytes, mm.forbidden = min(2*mm.StackBytes, stack.Size), nil
	}
}

// chargedBytes is all the memory that the process could touch.
func (mm *addressSpace) chargedBytes() uint64 {
	if len(mm.forbiddenPages()) >= maxForbidden {
		return mm.image.MemoryBytes + mm.placedBytes()
	}
	return mm.usedBytes() + mm.StackBytes + mm.placedBytes()
}

// neededBytes is the least limit on memory with which the process would have had room, if it were alone.
func (mm *addressSpace) neededBytes() uint64 {
	var stackBytes uint64
	for addr := range mm.memory.Touched(mm.image.Stack) {
		stackBytes = max(stackBytes, mm.image.Stack.End()-addr)
	}
	staticBytes := mm.image.MemoryBytes - mm.image.Heap.Size - mm.image.Stack.Size
	return max((staticBytes+mm.mostHeapBytes)*image.StackShare/(image.StackShare-1), stackBytes*image.StackShare)
}

// chargedBytes is the sum for all of the job's processes, and all that its queues may hold.
func (j *Job) chargedBytes() uint64 {
	total := j.queueBytes()
	for mm := range j.spaces {
		total += mm.chargedBytes()
	}
	return total
}

func (j *Job) queueBytes() (total uint64) {
	for _, w := range j.worlds {
		room, _ := w.RoomBytes()
		total += room
	}
	return total
}

// checkMemory fails a job whose processes would have too much, with this many more bytes. One alone can only with its places.
func (j *Job) checkMemory(more uint64) error {
	isAlone := j.processCount() == 1 && more == 0 && !j.HasRanks()
	if isAlone && !j.hasProcess(func(p *Process) bool { return len(p.mm.Places) > 0 }) {
		return nil
	}
	total, limit := j.chargedBytes()+more, j.limitBytes
	switch j.observed.MemoryBytes = max(j.observed.MemoryBytes, total); {
	case total <= limit:
		return nil
	case isAlone:
		return failure("it needs more than its %d MiB of memory: it has %d MiB with the stacks of its threads; raise --memory-mib", limit>>20, total>>20+1)
	case j.HasRanks():
		return failure("it needs more than its %d MiB of memory: all of its ranks have %d MiB together, with %d MiB for messages that wait; raise --memory-mib", limit>>20, total>>20+1, j.queueBytes()>>20)
	}
	return failure("it needs more than its %d MiB of memory: its processes have %d MiB together, since each fork has a whole copy; raise --memory-mib", limit>>20, total>>20+1)
}

// Some calls take far longer than the rest. They count as one call for each callsBytes that they may have to copy,
// whatever they really take on this machine. To start a process counts as startBytes.
const callsBytes, startBytes = 32 << 10, 2 << 20

func (l *Lane) charge(bytes uint64) { l.cost += int64(bytes / callsBytes) }

// chargeCopy is for bytes that are compared, or copied to memory that is in use. That is much quicker than to fill new memory.
func (l *Lane) chargeCopy(bytes uint64) { l.charge(bytes / 8) }

// TakeCost returns as how many ordinary calls the others have counted, since it was last asked.
func (l *Lane) TakeCost() (calls int64) {
	l.chargeCopy(l.private.copiedBytes)
	calls, l.cost, l.private.copiedBytes = l.cost, 0, 0
	return calls
}
