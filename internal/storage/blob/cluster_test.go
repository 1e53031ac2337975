package blob

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
)

// A member is a node on an in-memory network, so that tests run on synctest's
// clock: a time measured here is a timeout waited for, never the machine's speed.
type member struct {
	*Cluster
	url     string
	handler *Server

	conns  chan net.Conn
	closed chan struct{}

	down       atomic.Bool  // refuses requests
	pauseAfter atomic.Int64 // falls silent once this many bytes have passed, either way
	passed     atomic.Int64
}

func (m *member) pause() { m.pauseAfter.Store(0) }

func (m *member) Accept() (net.Conn, error) {
	select {
	case conn := <-m.conns:
		return memberConn{conn, m}, nil
	case <-m.closed:
		return nil, net.ErrClosed
	}
}
func (m *member) Close() error   { close(m.closed); return nil }
func (m *member) Addr() net.Addr { return &net.TCPAddr{} }

type memberConn struct {
	net.Conn
	*member
}

func (c memberConn) Close() error                { return c.Conn.Close() }
func (c memberConn) Read(p []byte) (int, error)  { return c.pass(c.Conn.Read(p)) }
func (c memberConn) Write(p []byte) (int, error) { return c.pass(c.Conn.Write(p)) }

func (m *member) pass(n int, err error) (int, error) {
	if m.passed.Add(int64(n)) > m.pauseAfter.Load() {
		<-m.closed
	}
	return n, err
}

func inCluster(t *testing.T, size int, test func(t *testing.T, m []*member)) {
	synctest.Test(t, func(t *testing.T) {
		members, urls := make([]*member, size), make([]string, size)
		for i := range urls {
			urls[i] = fmt.Sprintf("http://node%d:80", i)
		}
		client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			m := members[slices.Index(urls, "http://"+address)]
			if m.down.Load() {
				return nil, errors.New("connection refused")
			}
			near, far := net.Pipe()
			m.conns <- far
			return near, nil
		}}}
		for i := range members {
			m := &member{url: urls[i], conns: make(chan net.Conn), closed: make(chan struct{})}
			m.pauseAfter.Store(1 << 60)
			m.Cluster = NewCluster(newStore(t), slices.Delete(slices.Clone(urls), i, i+1), client, slog.New(slog.DiscardHandler))
			m.handler = Handler(m.store, allowAll, func(ctx context.Context, d Digest) error { return m.Fetch(ctx, d) })
			m.handler.ForNodes, members[i] = true, m
			server := &http.Server{Handler: m.handler}
			go server.Serve(m)
			go m.Run(t.Context())
			t.Cleanup(func() { server.Close(); synctest.Wait() })
		}
		test(t, members)
		time.Sleep(time.Minute) // synctest now fails the test if any goroutine is stuck
	})
}

func (m *member) put(t *testing.T, b sample) {
	t.Helper()
	must(t, m.store.Put(b.digest, b.size, b.reader()))
}

func (m *member) spread(t *testing.T, b sample) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	return m.Spread(ctx, b.digest, b.size)
}

func copies(members []*member, b sample) (n int) {
	for _, m := range members {
		if holds(m.store, b) {
			n++
		}
	}
	return n
}

func TestSpreadNeedsAMajorityAndWaitsForNoMore(t *testing.T) {
	b := newSample(1, 100_000)
	for _, size := range []int{1, 3, 5} {
		for paused := range size {
			inCluster(t, size, func(t *testing.T, m []*member) {
				for _, peer := range m[size-paused:] {
					peer.pause()
				}
				m[0].put(t, b)
				start := time.Now()
				err := m[0].spread(t, b)
				if size-paused <= size/2 {
					wantError(t, err, context.DeadlineExceeded)
				} else if err != nil || copies(m, b) <= size/2 || time.Since(start) > 0 {
					t.Errorf("%d of %d paused: %d copies after %v: %v", paused, size, copies(m, b), time.Since(start), err)
				}
			})
		}
	}
}

func TestSpreadTrustsNoEarlierAcknowledgement(t *testing.T) {
	b := newSample(1, 100_000)
	inCluster(t, 3, func(t *testing.T, m []*member) {
		m[2].down.Store(true)
		m[0].put(t, b)
		for name, damage := range map[string]func(){
			"a wiped peer":         func() { must(t, m[1].store.lose(b.digest)) },
			"a rotten peer":        func() { rot(t, m[1].store, b) },
			"a wiped local copy":   func() { must(t, m[0].store.lose(b.digest)) },
			"a rotten local copy":  func() { rot(t, m[0].store, b) },
			"copies due for sweep": func() { time.Sleep(2 * time.Hour) },
		} {
			must(t, m[0].spread(t, b))
			synctest.Wait()
			damage()
			must(t, m[0].spread(t, b))
			for _, node := range m {
				must(t, node.Sweep(t.Context(), func(Digest) bool { return false }, time.Now().Add(-time.Hour)))
			}
			if n := copies(m, b); n != 2 {
				t.Errorf("%s: %d copies", name, n)
			}
		}
		m[1].down.Store(true)
		wantError(t, m[0].spread(t, b), context.DeadlineExceeded)
		time.AfterFunc(30*time.Second, func() { m[2].down.Store(false) })
		must(t, m[0].spread(t, b))
	})
}

func TestMissingIsSaidOnlyWhenEveryPeerSaysSo(t *testing.T) {
	b := newSample(1, 1000)
	inCluster(t, 3, func(t *testing.T, m []*member) {
		wantError(t, m[0].spread(t, b), transfer.ErrMissing)
		m[1].down.Store(true)
		if err := m[0].Fetch(t.Context(), b.digest); err == nil || errors.Is(err, transfer.ErrMissing) {
			t.Errorf("with a peer down: %v", err)
		}
	})
}

func TestFetchesShareOneDownloadAndIgnoreAPausedPeer(t *testing.T) {
	b := newSample(1, 500_000)
	inCluster(t, 3, func(t *testing.T, m []*member) {
		m[1].pause()
		m[2].put(t, b)
		m[2].handler.authorize = func(*http.Request, Digest, bool, int64) (string, error) { time.Sleep(time.Second); return "", nil }
		start := time.Now()
		var fetches sync.WaitGroup
		for i := range 10 {
			fetches.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				defer cancel()
				impatient := i%2 == 0
				if impatient {
					time.AfterFunc(time.Millisecond, cancel)
				}
				if err := m[0].Fetch(ctx, b.digest); (err != nil) != impatient {
					t.Errorf("impatient %v: %v", impatient, err)
				}
			})
		}
		fetches.Wait()
		if !holds(m[0].store, b) || m[2].passed.Load() >= 2*b.size || time.Since(start) >= transfer.StallTimeout {
			t.Errorf("%d bytes in %v", m[2].passed.Load(), time.Since(start))
		}
	})
}

func TestAFetchCarriesOnFromAnotherPeer(t *testing.T) {
	b := newSample(1, 500_000)
	inCluster(t, 3, func(t *testing.T, m []*member) {
		m[1].put(t, b)
		m[2].put(t, b)
		m[1].pauseAfter.Store(b.size * 3 / 4)
		m[2].handler.authorize = func(*http.Request, Digest, bool, int64) (string, error) { time.Sleep(time.Second); return "", nil }
		must(t, m[0].Fetch(t.Context(), b.digest))
		if !holds(m[0].store, b) || m[2].passed.Load() > b.size/2 {
			t.Errorf("the second peer sent %d bytes", m[2].passed.Load())
		}
	})
}

func TestAWipedNodeGetsBackAllItWants(t *testing.T) {
	inCluster(t, 3, func(t *testing.T, m []*member) {
		m[1].down.Store(true)
		var samples []sample
		for i := range 3 * repairers {
			b := newSample(byte(i), 40_000)
			samples = append(samples, b)
			m[1].put(t, b)
			m[0].Want(b.digest)
			m[0].Want(b.digest)
			m[1].Want(b.digest)
		}
		m[2].put(t, samples[1])
		rot(t, m[2].store, samples[1])
		time.Sleep(time.Minute)
		if m[0].Missing() != len(samples) || m[1].Missing() != 0 {
			t.Fatalf("%d and %d missing", m[0].Missing(), m[1].Missing())
		}
		m[0].Forget(samples[0].digest)
		m[1].down.Store(false)
		time.Sleep(2 * repairing.Max)
		for i, b := range samples {
			if holds(m[0].store, b) != (i > 0) || m[0].Missing() != 0 {
				t.Errorf("blob %d: held %v, with %d missing", i, holds(m[0].store, b), m[0].Missing())
			}
		}
		if !holds(m[2].store, samples[1]) {
			t.Error("the copy found corrupt was not replaced")
		}
	})
}

func TestABlobThatIsOnItsWayIsFetchedOnlyIfItsPushStalls(t *testing.T) {
	b := newSample(1, 100_000)
	for pause, fetched := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		inCluster(t, 3, func(t *testing.T, m []*member) {
			m[0].put(t, b)
			push, pusher := io.Pipe()
			go m[2].store.receive(t.Context(), uploadKey{"node 1", b.digest, b.size}, 0, push)
			time.AfterFunc(pause, func() {
				_, err := io.Copy(pusher, b.reader())
				pusher.CloseWithError(err)
			})
			synctest.Wait()
			m[2].Want(b.digest)
			time.Sleep(2 * uploadPatience)
			if sent := m[0].passed.Load(); !holds(m[2].store, b) || (sent > b.size) != fetched {
				t.Errorf("beside a push of %v, %d bytes were fetched", pause, sent)
			}
		})
	}
}

func TestABlobIsWorthWaitingForUntilEveryPeerHasSaidThatItLacksIt(t *testing.T) {
	inCluster(t, 3, func(t *testing.T, m []*member) {
		b := newSample(1, 1000)
		m[1].down.Store(true)
		m[0].Want(b.digest)
		if time.Sleep(time.Minute); !m[0].Fetching() {
			t.Error("it gave up on a peer that has not spoken")
		}
		m[1].down.Store(false)
		if time.Sleep(2 * repairing.Max); m[0].Fetching() || m[0].Missing() != 1 {
			t.Errorf("fetching is %v, with %d missing", m[0].Fetching(), m[0].Missing())
		}
	})
}

func TestASweepSparesABlobThatIsAboutToBeNamedAgain(t *testing.T) {
	old, again := newSample(1, 1000), newSample(2, 1000)
	inCluster(t, 3, func(t *testing.T, m []*member) {
		for _, node := range m {
			node.put(t, old)
			node.put(t, again)
		}
		time.Sleep(time.Hour)
		must(t, m[0].spread(t, again))
		for _, node := range m {
			must(t, node.Sweep(t.Context(), func(Digest) bool { return false }, time.Now().Add(-time.Minute)))
		}
		if copies(m, old) != 0 || copies(m, again) < 2 {
			t.Errorf("%d old copies, %d of the blob just spread", copies(m, old), copies(m, again))
		}
	})
}

func TestClientsGiveUpOnAPausedNode(t *testing.T) {
	b := newSample(1, 500_000)
	inCluster(t, 3, func(t *testing.T, m []*member) {
		m[1].pauseAfter.Store(b.size / 2)
		wantError(t, transfer.Upload(t.Context(), m[0].client, m[1].url, b.digest, b.size, b.reader()), transfer.ErrStalled)
		m[2].put(t, b)
		m[2].pauseAfter.Store(b.size / 2)
		wantError(t, transfer.Download(t.Context(), m[0].client, m[2].url, b.digest, b.size, io.Discard), transfer.ErrStalled)
	})
}

func TestClientsWaitForABusyNode(t *testing.T) {
	b := newSample(1, 1000)
	inCluster(t, 3, func(t *testing.T, m []*member) {
		m[2].put(t, b)
		fetch := m[1].handler.fetch
		m[1].handler.fetch = func(ctx context.Context, d Digest) error { time.Sleep(5 * transfer.StallTimeout); return fetch(ctx, d) }
		var got bytes.Buffer
		must(t, transfer.Download(t.Context(), m[0].client, m[1].url, b.digest, b.size, &got))
		if !bytes.Equal(got.Bytes(), b.data) {
			t.Error("wrong bytes")
		}
	})
}

func TestAnUploadResumesPastItsOwnDeadConnection(t *testing.T) {
	b := newSample(1, 100_000)
	inCluster(t, 1, func(t *testing.T, m []*member) {
		dead, far := net.Pipe()
		defer dead.Close()
		m[0].conns <- far
		head := fmt.Sprintf("PUT /blobs/%x HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n", b.digest, b.size)
		_, err := io.Copy(dead, io.MultiReader(strings.NewReader(head), bytes.NewReader(b.data[:90_000])))
		must(t, err)
		synctest.Wait()
		must(t, transfer.Upload(t.Context(), m[0].client, m[0].url, b.digest, b.size, b.reader()))
		if !holds(m[0].store, b) || m[0].passed.Load() > b.size*3/2 {
			t.Errorf("%d bytes travelled", m[0].passed.Load())
		}
	})
}
