package timekeeper

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/timeline"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// An entry costs far more than a sheet in it. So sheets wait to ride with the node's other proposals, and have an entry of
// their own only at a batch's end, or if no ride has come for [timeline.LongestLogGap].

const (
	offerGap = time.Second
	// However many batches run, no more of their sheets than this are logged in a second.
	logBytes = 64 << 10
)

// An offer is the sheets that are due.
type offer struct {
	at       time.Time
	commands []*ledgerpb.Command
	pressing bool // it cannot wait for a ride
	full     bool // there are more
}

// TakeSheets returns the commands that may ride with another proposal, once. It is no harm if they are lost.
func (k *Keeper) TakeSheets() []*ledgerpb.Command {
	if o := k.offer.Swap(nil); o != nil {
		return o.commands
	}
	return nil
}

// Log offers or proposes the sheets that are due, until ctx ends. It is apart from Count, which goes on while there is no leader.
func (k *Keeper) Log(ctx context.Context) {
	const rest = 250 * time.Millisecond // so that batches which end together share an entry
	var offered *offer
	for k.closed.Wait(ctx, notify.UntilBeat(offerGap)) {
		if k.offer.Swap(nil) == nil && offered != nil {
			k.noteLogged(offered)
		}
		switch o := k.due(time.Now()); {
		case len(o.commands) == 0:
			offered = nil
		case !o.pressing:
			offered = o
			k.offer.Store(o)
		default:
			if offered = nil; k.ledger.Propose(ctx, o.commands...) == nil {
				k.noteLogged(o)
			}
			if notify.Sleep(ctx, rest); o.full {
				notify.Sleep(ctx, offerGap-rest)
			}
		}
	}
}

// noteLogged also forgets the batches whose last sheets those were.
func (k *Keeper) noteLogged(o *offer) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, c := range o.commands {
		if s := c.GetSheet(); s.Closed {
			delete(k.batches, s.Batch)
		} else {
			k.batches[s.Batch].loggedAt = o.at
		}
	}
}

// due puts last sheets first, and then the stalest.
func (k *Keeper) due(now time.Time) *offer {
	k.mu.Lock()
	defer k.mu.Unlock()
	var due []uint32
	gapOf := func(b *batch) time.Duration {
		return time.Duration(timeline.LongestLogGap(b.secondAt(now)) * float64(time.Second))
	}
	for id, b := range k.batches {
		if b.ended() {
			b.loggedAt = time.Time{}
		}
		if now.Sub(b.loggedAt) > gapOf(b)/4 {
			due = append(due, id)
		}
	}
	slices.SortFunc(due, func(a, b uint32) int {
		return cmp.Or(k.batches[a].loggedAt.Compare(k.batches[b].loggedAt), cmp.Compare(a, b))
	})
	o, size := &offer{at: now}, 0
	for _, id := range due {
		if o.full = size >= logBytes; o.full {
			break
		}
		// An empty last sheet tells those who read that this node has no more to say.
		if b, sheet := k.batches[id], k.batches[id].sheet.Record(); len(sheet.Rows)+len(sheet.Holdups) > 0 || b.ended() {
			sheet.Batch, sheet.Node, sheet.Closed = id, uint32(k.node), b.ended()
			o.commands, size = append(o.commands, &ledgerpb.Command{Kind: &ledgerpb.Command_Sheet{Sheet: sheet}}), size+proto.Size(sheet)
			o.pressing = o.pressing || now.Sub(b.loggedAt) > gapOf(b)-offerGap/2
		}
	}
	return o
}
