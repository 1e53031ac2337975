package whole

import (
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
)

// A host is the [kernel.Host] of an instance: it has the lanes, with their processes.
type host struct {
	crew
	lanes []*lane // in the kernel's order
	// find lays out an executable.
	find       func(path string) (executable, error)
	isChecking bool
	total      *reach
	// These are from the processes that have ended: what they had observed, and the first error of a budget's finish.
	ended     Observed
	finishErr error
}

const (
	// A script runs the same few programs again and again. So each core keeps this many processes of the host's, empty, when the
	// job's have ended. That saves starting them, and copying their code for a translation. See journal/processes.md.
	maxSpares = 16
	// maxCopiedBytes bounds the translations of all a lane's processes but the running one.
	maxCopiedBytes = 64 << 20
)

func (h *host) processes(yield func(*process) bool) {
	for _, l := range h.lanes {
		for _, p := range l.processes {
			if !yield(p) {
				return
			}
		}
	}
}

func (h *host) Image(path string) (*image.Image, error) {
	e, err := h.find(path)
	return e.image, err
}

func (h *host) Wake(lane uint32) { h.wake(h.laneWith(lane)) }

// laneWith adds the lane if it is new. It then gets no more of the step's budget and time than any other has left.
func (h *host) laneWith(id uint32) *lane {
	i, isThere := slices.BinarySearchFunc(h.lanes, id, func(l *lane, id uint32) int { return cmp.Compare(l.id, id) })
	if isThere {
		return h.lanes[i]
	}
	l := &lane{id: id, core: h.coreFor(id)}
	l.Stay = &l.core.stay
	for _, other := range h.lanes {
		l.CatchUp(&other.Allowance)
		if b := other.budget; b != nil {
			l.budget = cmp.Or(l.budget, new(*b))
			l.budget.work, l.budget.calls, l.budget.shares, l.budget.current = min(l.budget.work, b.work), min(l.budget.calls, b.calls), nil, nil
		}
	}
	h.lanes = slices.Insert(h.lanes, i, l)
	return l
}

// coreFor takes the one with the fewest ranks. The job's first lane does not count, since it mostly waits for them.
func (h *host) coreFor(lane uint32) *core {
	c := slices.MinFunc(h.cores, func(a, b *core) int { return cmp.Compare(h.ranksOn(a), h.ranksOn(b)) })
	if lane != 0 && h.ranksOn(c) > 0 && len(h.cores) < h.most {
		return h.add()
	}
	return c
}

func (h *host) ranksOn(c *core) (n int) {
	for _, l := range h.lanes {
		if l.core == c && l.id != 0 && len(l.processes) > 0 {
			n++
		}
	}
	return n
}

func (h *host) Start(lane uint32, img *image.Image) (kernel.Memory, error) {
	p, err := h.startIn(h.laneWith(lane), img)
	if err != nil {
		return nil, err
	}
	return p, nil
}

func (h *host) startIn(l *lane, img *image.Image) (*process, error) {
	p, c := &process{image: img, lane: l}, l.core
	p.reached.begin(h.total, img)
	if i := slices.IndexFunc(c.spares, func(spare *process) bool { return spare.image == img }); i >= 0 {
		p.Process, c.spares = c.spares[i].Process, slices.Concat(c.spares[:i], c.spares[i+1:])
		p.Allowance = &l.Allowance
		p.Renew()
	} else {
		e, err := h.find(img.Path)
		if err == nil && h.isChecking {
			e.jail, err = e.jail.ForChecking()
		}
		if err == nil {
			c.do(func() { p.Process, err = e.jail.StartWithin(&l.Allowance) })
		}
		if err != nil {
			p.reached.end()
			return nil, err
		}
	}
	if l.running != nil && l.running.image.Path == img.Path {
		p.gait = l.running.gait
	}
	l.processes = append(l.processes, p)
	return p, p.SetFloats(jail.InitialFloats)
}

func (h *host) End(memory kernel.Memory) {
	p := memory.(*process)
	l, c := p.lane, p.lane.core
	if l.budget != nil {
		h.finishErr = cmp.Or(h.finishErr, l.budget.drop(p))
	}
	h.ended = p.observed(h.ended)
	p.reached.end()
	l.processes = slices.DeleteFunc(l.processes, func(other *process) bool { return other == p })
	if h.isChecking { // its copies know what was undefined in the last program
		c.do(p.Close)
		return
	}
	p.Empty()
	if c.spares = append(c.spares, p); len(c.spares) > maxSpares {
		c.do(c.spares[0].Close)
		c.spares = c.spares[1:]
	}
}

// limitCopies is for a change of turns, at which every process is at its own code.
func (l *lane) limitCopies() {
	var total uint64
	for _, p := range slices.Concat(l.processes, l.core.spares) {
		if size := p.CopiedBytes(); p != l.running && total+size > maxCopiedBytes {
			p.DropCopies()
		} else if p != l.running {
			total += size
		}
	}
}

// limitLoose follows a process's turn. The host keeps the pages that a process has freed, and any that a call has read. The job's
// limit counts neither, so each process in turn could leave as much as that behind. No state depends on this.
func (l *lane) limitLoose(last *process) {
	const looksPerLimit = 4
	limit := last.image.MemoryBytes
	if l.looseBytes, last.looseBytes = l.looseBytes+last.looseBytes, 0; l.looseBytes < limit/looksPerLimit {
		return
	}
	var held uint64
	for _, p := range l.processes {
		held += p.touchedBytes()
	}
	if l.looseBytes = 0; held > limit {
		for _, p := range l.processes {
			p.releaseZeros()
		}
	}
	for _, p := range l.processes {
		p.recount()
	}
}

func (h *host) close() {
	for p := range h.processes {
		p.lane.core.do(p.Close)
		p.reached.end()
	}
	h.lanes = nil
	h.crew.close()
}
