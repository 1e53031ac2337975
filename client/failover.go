package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/retry"
)

const (
	hedgeAfter     = 300 * time.Millisecond
	delayedAfter   = 2 * time.Second
	minTryTimeout  = 30 * time.Second
	minBytesPerSec = 32 << 10
	maxBroken      = 8       // long transfers of one call, after which its timeout runs on
	pageBytes      = 4 << 20 // a guess, which only sets a timeout
)

// betweenPasses is the pause after every node has been tried in vain.
var betweenPasses = retry.Backoff{First: 15 * time.Millisecond, Max: 375 * time.Millisecond}

var (
	errNoAnswer  = errors.New("no answer")
	errOvertaken = errors.New("another node was ready sooner")
)

// A shape says what a call costs.
type shape struct {
	// A write is too dear to make twice at once. It is offered, and sent only to
	// the first node that asks for it, which a node does once it has caught up.
	write bool
	// Bulky reads go to each node in turn, so that a download has the links and processors of all.
	bulky bool
	// A blob's transfer ends by itself when no bytes move. It gets no time limit, since any number may share a slow link.
	endsBySilence bool
	bytes         uint64
}

// read makes one reading call of the API.
func read[Q, A any](ctx context.Context, c *Client, method func(*node, context.Context, Q) (A, error), request Q) (A, error) {
	return call(ctx, c, shape{bytes: pageBytes}, func(ctx context.Context, n *node) (A, error) { return method(n, ctx, request) })
}

// write makes one small writing call of the API.
func write[Q, A any](ctx context.Context, c *Client, method func(*node, context.Context, Q) (A, error), request Q) (A, error) {
	return call(ctx, c, shape{write: true}, func(ctx context.Context, n *node) (A, error) { return method(n, ctx, request) })
}

// A try is one call's standing with one node.
type try struct {
	running  bool
	began    time.Time
	engaged  atomic.Bool // the node has begun to answer, so there is no need to hedge
	hopeless bool
	err      error // the latest
}

// call runs do on one node after another until it succeeds, fails for good or
// outlasts the client's timeout. Runs on different nodes may overlap; all have
// ended when call returns.
func call[T any](ctx context.Context, c *Client, s shape, do func(context.Context, *node) (T, error)) (T, error) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	type answer struct {
		node  int
		value T
		err   error
	}
	var (
		none     T
		answers  = make(chan answer, len(c.nodes))
		tries    = make([]try, len(c.nodes))
		taker    atomic.Pointer[try] // of a write
		id       = rand.Text()
		first    = c.firstNode(s)
		next     = first
		since    = time.Now()
		failures int
		broken   int
		told     bool
	)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return none, ctx.Err()

		case a := <-answers:
			if a.err == nil {
				if a.node != first {
					c.nodes[first].passedOver.Store(time.Now().Unix())
				}
				if !s.bulky {
					c.preferred.Store(int32(a.node))
				}
				c.learn(c.nodes[a.node])
				return a.value, nil
			}
			if err := ctx.Err(); err != nil {
				return none, err
			}
			if err := final(a.err); err != nil {
				return none, err
			}
			t := &tries[a.node]
			// A long transfer that breaks deserves another go, since a node was serving it until now.
			long := s.bytes > pageBytes && time.Since(t.began) > min(delayedAfter, c.Timeout)
			if failures++; t.engaged.Load() && (failures == 1 || long && broken < maxBroken) {
				since, broken = time.Now(), broken+1
			}
			t.running, t.hopeless, t.err = false, hopeless(a.err), cause(a.err)
			// A node that calls a blob lost has asked the others, so one try at each is enough.
			lost := anyTry(tries, func(t *try) bool { return errors.Is(t.err, ErrLost) })
			if !anyTry(tries, func(t *try) bool { return !t.hopeless && !(lost && t.err != nil) }) {
				return none, c.unavailable("no coordinator can serve this", tries)
			}
			timer.Reset(betweenPasses.Pause(failures / len(tries)))

		case <-timer.C:
			timer.Reset(hedgeAfter)
			if anyTry(tries, func(t *try) bool { return t.running && t.engaged.Load() }) {
				continue
			}
			started := failures > 0 || anyTry(tries, func(t *try) bool { return t.running })
			if waited := time.Since(since); started && waited > c.Timeout {
				return none, c.unavailable(fmt.Sprintf("no coordinator could serve this for %v", c.Timeout), tries)
			} else if waited > delayedAfter && !told && c.Delayed != nil {
				told = true
				c.Delayed(c.unavailable("no coordinator can serve this yet", tries))
			}
			for range tries {
				i, t := next, &tries[next]
				next = (next + 1) % len(tries)
				if t.running || t.hopeless {
					continue
				}
				t.running, t.began = true, time.Now()
				t.engaged.Store(false)
				running.Go(func() {
					ctx, cancel := s.watch(ctx, t, &taker, id, c.Addresses())
					defer cancel()
					value, err := do(ctx, c.nodes[i])
					taker.CompareAndSwap(t, nil)
					answers <- answer{i, value, err}
				})
				break
			}
		}
	}
}

func (c *Client) firstNode(s shape) int {
	const restSeconds = 30
	for i := 0; s.bulky && i < len(c.nodes); i++ {
		if next := int(c.turn.Add(1) % uint32(len(c.nodes))); time.Now().Unix()-c.nodes[next].passedOver.Load() > restSeconds {
			return next
		}
	}
	return int(c.preferred.Load())
}

// watch returns the context of one try.
func (s shape) watch(ctx context.Context, t *try, taker *atomic.Pointer[try], id string, knownNodes []string) (context.Context, context.CancelFunc) {
	trace := &httptrace.ClientTrace{GotFirstResponseByte: func() { t.engaged.Store(true) }}
	if s.write {
		var info connect.CallInfo
		ctx, info = connect.NewClientContext(ctx)
		info.RequestHeader().Set("Expect", "100-continue")
		info.RequestHeader().Set(identity.CallHeader, id)
		info.RequestHeader().Set(identity.KnownNodesHeader, identity.FormatNodes(knownNodes))
		trace.Got1xxResponse = func(code int, _ textproto.MIMEHeader) error {
			if code == http.StatusContinue && !taker.CompareAndSwap(nil, t) {
				return errOvertaken
			}
			return nil
		}
	}
	if s.endsBySilence {
		return context.WithCancel(httptrace.WithClientTrace(ctx, trace))
	}
	// Pings find a dead node sooner. This is for one that is alive but stuck.
	timeout := minTryTimeout + time.Duration(s.bytes/minBytesPerSec)*time.Second
	return context.WithTimeout(httptrace.WithClientTrace(ctx, trace), timeout)
}

func anyTry(tries []try, is func(*try) bool) bool {
	for i := range tries {
		if is(&tries[i]) {
			return true
		}
	}
	return false
}

// unavailable says what each node last said. It wraps that too, so that the
// caller can tell damaged bytes from silence.
func (c *Client) unavailable(summary string, tries []try) error {
	kinds := []error{ErrUnavailable}
	var reasons []string
	for i := range tries {
		err := tries[i].err
		if err == nil {
			err = errNoAnswer
		}
		kinds = append(kinds, err)
		reasons = append(reasons, fmt.Sprintf("%s: %v", c.nodes[i].address, err))
	}
	return &failure{errors.Join(kinds...), fmt.Sprintf("%s (%s)", summary, strings.Join(reasons, "; "))}
}
