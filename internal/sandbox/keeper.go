package sandbox

import (
	"bytes"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A run waits for its parent's wish, so it asks only this often. A shorter run never does.
const wishGap = 250 * time.Millisecond

// A farKeeper is the child's end of a run's [trace.Keeper].
type farKeeper struct {
	wire    *wire
	untold  trace.Prefix
	wish    trace.Wish
	askedAt time.Time
}

func (k *farKeeper) Reached(p trace.Prefix) { k.untold = p }

func (k *farKeeper) Wish() trace.Wish {
	if time.Since(k.askedAt) >= wishGap {
		k.wish, k.askedAt = trace.Wish(numberIn(k.ask(askWish))), time.Now()
	}
	return k.wish
}

func (k *farKeeper) Saved(s trace.Saved) {
	k.send(saved, number(s.State), encode(s.Snapshot))
	k.wish = trace.NoState
}

func (k *farKeeper) Hinted(h *pb.Hint) {
	k.send(hinted, encode(h))
	k.wish = trace.NoState
}

func (k *farKeeper) Piece(n int, same bool) *pb.Hint {
	h := new(pb.Hint)
	if proto.Unmarshal(k.ask(askPiece, number(uint64(n)), truth(same)), h) != nil || h.Step == 0 {
		return nil
	}
	return h
}

func (k *farKeeper) ask(request kind, parts ...[]byte) []byte {
	k.send(request, parts...)
	_, size, _ := k.wire.next()
	answer, _ := k.wire.read(size) // if the parent has gone, the guard will notice
	return answer
}

func (k *farKeeper) send(request kind, parts ...[]byte) {
	if k.untold != nil {
		k.wire.queue(reached, k.untold)
		k.untold = nil
	}
	k.wire.send(request, parts...)
}

// serveKeeper is the parent's end.
func (c *child) serveKeeper(k kind, request []byte, keeper trace.Keeper) error {
	switch k {
	case reached:
		keeper.Reached(bytes.Clone(request))
	case askWish:
		c.send(field, number(uint64(keeper.Wish())))
	case askPiece:
		c.send(field, encode(keeper.Piece(int(numberIn(request)), numberIn(afterNumber(request)) != 0)))
	case hinted:
		h := new(pb.Hint)
		if proto.Unmarshal(request, h) != nil || !content.Valid(h.Chunks) {
			return errGarbled
		}
		keeper.Hinted(h)
	case saved:
		name, err := contentIn(afterNumber(request))
		if err != nil {
			return err
		}
		keeper.Saved(trace.Saved{Snapshot: name, State: numberIn(request)})
	}
	return nil
}

// snapshotIn returns nil if the field names none.
func snapshotIn(field []byte) *pb.Content {
	name, _ := contentIn(field)
	return name
}
