package schedule

import (
	"iter"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
)

// The scheduler reads the ledger's own records, so no entry can be applied while it works. It therefore pauses between
// one worker or job and the next. It learns what has changed meanwhile only before its next plan, so until then its
// pools and queues may list a job or an attempt that has moved on, or whose batch has gone.
//
// That is no new danger. Any of those entries could as well have been logged just after the plan was made, and before it
// was applied. A timeout is judged and proposed with no pause in between, and the ledger checks every command again.

// itemsPerPause makes a pause's look at the clock cost little.
const itemsPerPause = 8

func (s *Scheduler) pause() {
	if s.items++; s.items%itemsPerPause == 0 && s.Pause != nil {
		s.Pause()
	}
}

// each yields items, and may pause before any of them.
func each[T any](s *Scheduler, items []T) iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, item := range items {
			if s.pause(); !yield(item) {
				return
			}
		}
	}
}

// some reports whether an item passes a test. It may pause before each.
func some[T any](s *Scheduler, items []T, test func(T) bool) bool {
	for item := range each(s, items) {
		if test(item) {
			return true
		}
	}
	return false
}

// recordOfParty is for the party of a worker that is being served. The operator may have trusted that worker
// during a pause, and then it belongs to the referee, which has no record. The next plan serves it as a trusted one.
func (s *Scheduler) recordOfParty(name string) (_ *ledger.Party, isParty bool) {
	p := s.ledger.Party(name)
	return p, p != nil
}
