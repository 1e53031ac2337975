package limit

import (
	"context"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/notify"
)

const (
	// A handler holds a message about this many times over, as it checks it and makes records of it.
	copiesInAHandler = 4
	// A message that needs under this fraction of the memory never waits.
	smallShare = 16
)

// Large is the memory for messages that are too large to charge after they have been decoded: to close a connection frees
// nothing that its handler holds. Such a message waits, still encoded, until there is room for it. One alone always has room.
type Large struct {
	MaxBytes int64

	mu    sync.Mutex
	taken int64
}

// Messages serves each request by a handler that is made with the option that it is given, which is otherwise as [Messages].
// The caller bounds how many requests there are at once.
func (l *Large) Messages(maxBytes, maxNested int, handler func(connect.HandlerOption) http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := &claim{Large: l, ctx: r.Context(), maxNested: maxNested}
		defer c.release()
		handler(messages(maxBytes, maxNested, c)).ServeHTTP(w, r)
	})
}

// Take is for a small request whose handler makes a message of so many bytes itself. A nil Large always has room.
func (l *Large) Take(ctx context.Context, sizeBytes int64) (release func(), err error) {
	if l == nil {
		return func() {}, nil
	}
	c := &claim{Large: l, ctx: ctx}
	return c.release, c.await(sizeBytes)
}

// A claim is what one request has of that memory.
type claim struct {
	*Large
	ctx       context.Context
	maxNested int
	bytes     int64
}

func (c *claim) await(sizeBytes int64) error {
	for bytes := copiesInAHandler * sizeBytes; bytes > c.MaxBytes/smallShare && !c.take(bytes); {
		if !notify.Sleep(c.ctx, 20*time.Millisecond) {
			return c.ctx.Err()
		}
	}
	return nil
}

func (c *claim) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.taken -= c.bytes
}

func (c *claim) take(bytes int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.taken > c.bytes && c.taken+bytes > c.MaxBytes {
		return false
	}
	c.taken, c.bytes = c.taken+bytes, c.bytes+bytes
	return true
}

// before returns a codec that makes the claim before it decodes. The claim may be nil.
func (c *claim) before(codec connect.Codec) connect.Codec {
	if c == nil {
		return codec
	}
	return claimingCodec{codec, c}
}

type claimingCodec struct {
	connect.Codec
	claim *claim
}

func (c claimingCodec) Unmarshal(data []byte, m any) error {
	all := room{c.claim.maxNested, elementsPerMessage * c.claim.maxNested}
	left := all
	if _, isJSON := c.Codec.(jsonCodec); isJSON {
		left.takeJSON(data)
	} else {
		left.take(data, m.(proto.Message).ProtoReflect().Descriptor())
	}
	if left.exceeded() {
		return tooMany(c.claim.maxNested)
	}
	if err := c.claim.await(int64(len(data) + messageBytes*(all.messages-left.messages) + elementBytes*(all.elements-left.elements))); err != nil {
		return err
	}
	return c.Codec.Unmarshal(data, m)
}
