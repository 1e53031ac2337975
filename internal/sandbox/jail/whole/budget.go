package whole

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A budget is what a lane may spend before it stops. It goes from process to process with the turn.
type budget struct {
	work, calls int64
	// prepare comes before a process's first turn, and fills in its share. finish, unless it is nil, follows its last.
	prepare func(*share)
	finish  func(*share) error
	// afterCall may be nil too.
	afterCall func()
	// isBoundary, unless it is nil, says where a process may trap, in place of its meters.
	isBoundary func(*process) bool
	// Among several lanes, it spends at most a slice of its work between two standstills. Zero stands for no such bound.
	firstSlice, slice int64

	shares  []*share
	current *share
}

// A share is what one process spends of a budget.
type share struct {
	*process
	// With counts, it spends the instructions of its translation. Otherwise it spends the weight
	// of its meters, halved as often as doublings says, or the calls of the named function.
	translator *image.Translator
	counts     bool
	doublings  int
	began      time.Duration // its own time, if that is wanted
	// bound is nil unless it runs at full speed, and must not pass a limit on instructions.
	bound *bound

	given, spent int64
}

// turnTo takes what is left from the last process, and gives it to this one, unless that is nil.
func (b *budget) turnTo(p *process) {
	if s := b.current; s != nil {
		left := s.counter()
		if s.counts {
			left = s.translator.Left()
		}
		spent := max(s.given-left, 0)
		s.spent, b.work, b.current = s.spent+spent, max(b.work-spent>>s.doublings, 1), nil
		s.setCounter(0)
	}
	if p == nil {
		return
	}
	i := slices.IndexFunc(b.shares, func(s *share) bool { return s.process == p })
	if i < 0 {
		i, b.shares = len(b.shares), append(b.shares, &share{process: p})
		b.prepare(b.shares[i])
	}
	s := b.shares[i]
	if b.current, s.given = s, min(b.work, cmp.Or(b.slice, unlimited))<<s.doublings; s.counts {
		s.translator.Allow(s.given)
		s.setCounter(unlimited)
	} else {
		s.setCounter(s.given)
	}
}

// drop is for a process that will have no further turn. It returns the error of finish.
func (b *budget) drop(p *process) (err error) {
	if b.current != nil && b.current.process == p {
		b.turnTo(nil)
	}
	if i := slices.IndexFunc(b.shares, func(s *share) bool { return s.process == p }); i >= 0 {
		if b.finish != nil {
			err = b.finish(b.shares[i])
		}
		b.shares = slices.Delete(b.shares, i, i+1)
	}
	return err
}

func (b *budget) mayTrap(p *process) bool {
	if b.isBoundary != nil {
		return b.isBoundary(p)
	}
	// A stub in generated code has no fixed place. It traps only when the count has run out, at which no other honest trap can come.
	return p.image.IsAfterMeter(p.Regs.Rip) || p.image.IsGenerated(p.Regs.Rip) && p.counter() <= 0
}

// slicesPerStep says how short the first slice is, beside a [Pace.Step].
const slicesPerStep = 64

// sliceAfter takes [kernel.Job.QuietStandstills]. A rank that reads a file, or waits for any other, must not wait a
// whole step for each call while the others compute. But a standstill costs time too. So slices grow while none is of use. See journal/lanes.md.
func (b *budget) sliceAfter(quiet uint64) int64 {
	slice := b.firstSlice
	for ; quiet > 0 && slice > 0 && slice < min(b.work, math.MaxInt64/2); quiet-- {
		slice += slice / 4
	}
	return slice
}
