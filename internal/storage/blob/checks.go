package blob

import (
	"context"
	"os"
	"runtime"
	"sync"

	"github.com/twinstep/twinstep/internal/network/limit"
)

// A request of a hundred bytes can make a node hash gigabytes. So the checks that one party asks for get
// a quarter of the cores, the rest wait only while their caller does, and those that wait for one blob share a check.

// A blob of this size costs less to check than its request does.
const cheapCheckBytes = 256 << 10

var checksPerParty = max(1, runtime.GOMAXPROCS(0)/4)

type checks struct {
	turns limit.Turns[string]

	mu     sync.Mutex
	wanted map[Digest]*wanted
}

// wanted counts the requests for one blob, and the checks that it has passed while there were any.
type wanted struct{ requests, passed int }

// takeTurn waits until the party that made a request may have d checked.
func (s *Store) takeTurn(ctx context.Context, d Digest) (release func(), err error) {
	if info, err := os.Stat(s.path(d)); err != nil || info.Size() <= cheapCheckBytes {
		return func() {}, nil
	}
	return s.checks.turn(ctx)
}

func (c *checks) turn(ctx context.Context) (release func(), err error) {
	if party, limited := limit.Party(ctx); limited {
		return c.turns.Take(ctx, party, checksPerParty)
	}
	return func() {}, nil
}

// Suspect is for whoever has read parts of a copy, and found them wrong. The reader may be mistaken, so the
// copy's digest alone decides. It reports whether the copy is gone, and so will be fetched again or called lost.
func (s *Store) Suspect(ctx context.Context, d Digest) (gone bool) {
	f, err := s.openFor(ctx, d)
	if err == nil {
		f.Close()
	}
	return NeedsCopy(err)
}

// openFor is [Store.Open] for a request. A check that ends after the request has come is good for it.
func (s *Store) openFor(ctx context.Context, d Digest) (*os.File, error) {
	passed := s.checks.note(d, 1, 0)
	defer s.checks.note(d, -1, 0)
	release, err := s.takeTurn(ctx, d)
	if err != nil {
		return nil, err
	}
	defer release()
	if s.checks.note(d, 0, 0) > passed {
		return s.OpenUnchecked(d)
	}
	f, err := s.Open(d)
	if err == nil {
		s.checks.note(d, 0, 1)
	}
	return f, err
}

// note adds to the counts of a blob, and returns how many checks it has passed.
func (c *checks) note(d Digest, requests, passed int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wanted == nil {
		c.wanted = map[Digest]*wanted{}
	}
	if c.wanted[d] == nil {
		c.wanted[d] = new(wanted)
	}
	w := c.wanted[d]
	if w.requests, w.passed = w.requests+requests, w.passed+passed; w.requests == 0 {
		delete(c.wanted, d)
	}
	return w.passed
}
