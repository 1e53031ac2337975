package verifier

import (
	"context"

	"github.com/twinstep/twinstep/internal/network/limit"
)

// keptPlaces in each line can be had only with a party's own pass. Three
// leave one over when two parties collude.
const keptPlaces = 3

// passes keep a few parties from filling a line with answers that are slow to examine.
// An answer needs a pass to join a line. Each party has one of its own, and all parties
// share the rest.
type passes struct {
	// A channel holds one item for each pass that is in use.
	own    limit.Accounts[partyLine, chan struct{}]
	shared limit.Accounts[sizedLine, chan struct{}]
}

type partyLine struct {
	party string
	line  *line
}

// A sizedLine is a line as it is for jobs of one size, of which it has room for so many.
type sizedLine struct {
	line   *line
	places int64
}

// take waits for the party's own pass or a shared one, whichever is free first.
func (p *passes) take(ctx context.Context, party string, l *line, places int64) (handBack func(), err error) {
	own := *p.own.Of(partyLine{party, l}, func() *chan struct{} { return new(make(chan struct{}, 1)) })
	var shared chan struct{} // nil, and so never ready, if there are none
	if places > keptPlaces {
		shared = *p.shared.Of(sizedLine{l, places}, func() *chan struct{} { return new(make(chan struct{}, places-keptPlaces)) })
	}
	select {
	case own <- struct{}{}:
		return func() { <-own }, nil
	case shared <- struct{}{}:
		return func() { <-shared }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
