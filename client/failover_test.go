package client

import (
	"context"
	"errors"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

func readOnce(ctx context.Context, c *Client) error {
	_, err := c.Batch(ctx, "b")
	return err
}

func writeOnce(ctx context.Context, c *Client) error {
	_, err := c.Submit(ctx, "b", []Job{{Name: "a"}}, nil)
	return err
}

func TestACallMovesOnFromABadNodeAndStaysWithAGoodOne(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*testing.T, *Client, *fake){
		"down":        func(_ *testing.T, _ *Client, f *fake) { f.server.Close() },
		"unavailable": func(_ *testing.T, _ *Client, f *fake) { f.refuse = always(connect.CodeUnavailable, "no leader") },
		"paused":      func(_ *testing.T, _ *Client, f *fake) { f.paused.Store(true) },
		"behind the log": func(_ *testing.T, _ *Client, f *fake) {
			f.admit = func(ctx context.Context) { <-ctx.Done() }
		},
		"paused once connected": func(t *testing.T, c *Client, f *fake) {
			if _, err := c.nodes[0].GetNode(t.Context(), nil); err != nil {
				t.Fatal(err)
			}
			f.paused.Store(true)
		},
	}
	for fault, inject := range faults {
		for kind, do := range map[string]func(context.Context, *Client) error{"read": readOnce, "write": writeOnce} {
			t.Run(fault+"/"+kind, func(t *testing.T) {
				t.Parallel()
				c, nodes := fakeCluster(t, 2)
				inject(t, c, nodes[0])
				// Sooner than a try's own timeout, so hedging or pings must do it.
				ctx, cancel := context.WithTimeout(t.Context(), minTryTimeout-time.Second)
				defer cancel()
				if err := do(ctx, c); err != nil {
					t.Fatal(err)
				}
				if c.preferred.Load() != 1 {
					t.Error("it would try the bad node first again")
				}
			})
		}
	}
}

func TestAReadIsHedgedPastANodeThatIsAliveButStuck(t *testing.T) {
	t.Parallel()
	c, nodes := fakeCluster(t, 2)
	nodes[0].refuse = func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
	ctx, cancel := context.WithTimeout(t.Context(), minTryTimeout-time.Second)
	defer cancel()
	if err := readOnce(ctx, c); err != nil {
		t.Fatal(err)
	}
}

func TestASlowWriteIsNotMadeTwice(t *testing.T) {
	t.Parallel()
	c, nodes := fakeCluster(t, 2)
	if _, err := c.nodes[0].GetNode(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	nodes[0].refuse = func(context.Context) error { time.Sleep(3 * hedgeAfter); return nil }
	if err := writeOnce(t.Context(), c); err != nil || nodes[1].calls.Load() != 0 {
		t.Errorf("got %v, and %d calls to the second node", err, nodes[1].calls.Load())
	}
}

func TestAWriteGoesOnlyToTheFirstNodeThatIsReady(t *testing.T) {
	t.Parallel()
	c, nodes := fakeCluster(t, 2)
	offered, taken, dropped := make(chan struct{}), make(chan struct{}), make(chan struct{})
	nodes[0].admit = func(ctx context.Context) {
		close(offered)
		<-taken
		context.AfterFunc(ctx, func() { close(dropped) })
	}
	nodes[1].admit = func(context.Context) { <-offered }
	nodes[1].refuse = func(context.Context) error { close(taken); <-dropped; return nil }
	if err := writeOnce(t.Context(), c); err != nil || nodes[0].calls.Load() != 0 {
		t.Errorf("got %v, and %d calls to the node that was late", err, nodes[0].calls.Load())
	}
}

func TestACallSitsOutAnElection(t *testing.T) {
	t.Parallel()
	c, nodes := fakeCluster(t, 3)
	for _, n := range nodes {
		n.refuse = func(ctx context.Context) error {
			if n.calls.Load() <= 3 {
				return always(connect.CodeUnavailable, "no leader")(ctx)
			}
			return nil
		}
	}
	if err := writeOnce(t.Context(), c); err != nil {
		t.Fatal(err)
	}
}

func TestALongTransferThatBreaksGoesOnThoughOthersBrokeBefore(t *testing.T) {
	t.Parallel()
	for breaks, want := range map[int32]error{3: nil, 100: ErrUnavailable} {
		c, _ := fakeCluster(t, 1)
		c.Timeout = 30 * time.Second
		var tries atomic.Int32
		synctest.Test(t, func(t *testing.T) {
			_, err := call(t.Context(), c, shape{bytes: 1 << 30}, func(ctx context.Context, _ *node) (bool, error) {
				httptrace.ContextClientTrace(ctx).GotFirstResponseByte()
				if time.Sleep(time.Minute); tries.Add(1) <= breaks {
					return false, connect.NewError(connect.CodeUnavailable, errors.New("restarting"))
				}
				return true, nil
			})
			if !errors.Is(err, want) {
				t.Errorf("after %d tries: %v", tries.Load(), err)
			}
		})
	}
}

func TestGivingUpSaysWhatEachNodeSaid(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c, nodes := fakeCluster(t, 3)
	nodes[0].refuse = always(connect.CodeUnavailable, "no leader")
	nodes[1].server.Close()
	nodes[2].paused.Store(true)
	c.Timeout = delayedAfter + time.Second
	err := readOnce(t.Context(), c)
	if !errors.Is(err, ErrUnavailable) {
		t.Fatalf("got %v", err)
	}
	for i, want := range []string{"no leader", "", "no answer"} {
		if want = c.nodes[i].address + ": " + want; !strings.Contains(err.Error(), want) {
			t.Errorf("%q lacks %q", err, want)
		}
	}
}

func TestARefusalIsFinal(t *testing.T) {
	t.Parallel()
	for code, want := range map[connect.Code]error{
		connect.CodeUnauthenticated: ErrDenied, connect.CodePermissionDenied: ErrDenied, connect.CodeNotFound: ErrNotFound,
		connect.CodeAlreadyExists: ErrExists, connect.CodeInvalidArgument: ErrInvalid,
	} {
		c, nodes := fakeCluster(t, 1)
		nodes[0].refuse = always(code, "no")
		if err := writeOnce(t.Context(), c); !errors.Is(err, want) || nodes[0].calls.Load() != 1 {
			t.Errorf("%v: got %v after %d calls", code, err, nodes[0].calls.Load())
		}
	}
}

func TestAnotherClustersNodeNeverSeesTheSecret(t *testing.T) {
	t.Parallel()
	ca := newCA(t)
	ours, stranger := newFake(t, ca), newFake(t, newCA(t))
	if err := readOnce(t.Context(), clientOf(t, ca, stranger, ours)); err != nil {
		t.Errorf("beside a node of its own: %v", err)
	}
	alone := clientOf(t, ca, stranger)
	alone.Timeout = time.Hour // it must not wait that out
	if err := readOnce(t.Context(), alone); !errors.Is(err, identity.ErrWrongCluster) || stranger.calls.Load() != 0 {
		t.Errorf("got %v, and the stranger %d calls", err, stranger.calls.Load())
	}
}

func TestNodesReportsTheSilentWithoutWaitingForThem(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c, nodes := fakeCluster(t, 2)
	nodes[0].paused.Store(true)
	nodes[1].server.Close()
	for i, n := range c.Nodes(t.Context()) {
		if n.Number != i+1 || n.Status != nil || n.Err == nil {
			t.Errorf("got %+v", n)
		}
	}
}

func TestWaitReturnsOnlyOnceEveryJobHasEnded(t *testing.T) {
	t.Parallel()
	c, _ := fakeCluster(t, 1)
	if b, err := c.Wait(t.Context(), "b"); err != nil || b.Accepted != 3 {
		t.Errorf("got %v, %v", b, err)
	}
}
