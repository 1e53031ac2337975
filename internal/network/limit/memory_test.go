package limit

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestWhenMemoryRunsOutOnlyTheGreediestPartyLosesConnections(t *testing.T) {
	const unit = 1 << 20
	limiter := &ConnLimiter{Listener: pipes{}, MaxStrangers: 8, StrangerStay: time.Hour, MaxBytes: 21 * unit}
	var conns []net.Conn
	for _, c := range []struct {
		Holder
		units int
	}{
		{Holder{Name: "ada 1", Party: "ada"}, 9}, {Holder{Name: "node", Exempt: true}, 100},
		{Holder{Name: "eve 1", Party: "eve"}, 4}, {Holder{Name: "eve 2", Party: "eve"}, 7},
		{Holder{Name: "eve 3", Party: "eve"}, 6}, {Holder{Name: "eve 4", Party: "eve"}, 5},
	} {
		conn, _ := limiter.Accept()
		ctx := ConnContext(t.Context(), conn)
		c.Connections = 1
		Recognised(ctx, c.Holder)
		Hold(ctx, c.units*unit)
		conns = append(conns, conn)
	}
	limiter.arrive(unit)
	var got strings.Builder
	for _, conn := range conns {
		got.WriteString(map[bool]string{true: "x", false: "o"}[isClosed(conn)])
	}
	if got.String() != "oooxxo" {
		t.Errorf("those marked x were closed: %s", &got)
	}
}

// survives sends an HTTP/2 server with 512 KiB of memory a body of this size, and
// reports whether the caller got a response.
func survives(t *testing.T, bodyBytes int64, meter func(http.Handler) http.Handler, handle func(context.Context, io.Reader)) bool {
	server := httptest.NewUnstartedServer(meter(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { handle(r.Context(), r.Body) })))
	server.Listener = &ConnLimiter{Listener: server.Listener, MaxStrangers: 1, StrangerStay: time.Hour, MaxBytes: 512 << 10}
	server.EnableHTTP2, server.Config.ConnContext = true, ConnContext
	server.StartTLS()
	defer server.Close()
	response, err := server.Client().Post(server.URL, "", strings.NewReader(strings.Repeat("x", int(bodyBytes))))
	if err == nil {
		response.Body.Close()
	}
	return err == nil
}

func TestBytesCountWhetherOrNotTheHandlerReadsThem(t *testing.T) {
	wait := func(ctx context.Context) {
		select {
		case <-ctx.Done():
		case <-time.After(time.Minute):
		}
	}
	if survives(t, 4<<20, Buffered, func(ctx context.Context, body io.Reader) { io.Copy(io.Discard, body); wait(ctx) }) {
		t.Error("a message larger than all memory was read")
	}
	if survives(t, 4<<20, Streamed, func(ctx context.Context, _ io.Reader) { wait(ctx) }) {
		t.Error("unread bytes piled up")
	}
}

type talkative struct{ net.Conn }

func (talkative) Read(p []byte) (int, error) { return len(p), nil }

func TestBytesCountEvenIfTheyComeBeforeTheirHandlerStarts(t *testing.T) {
	limiter := &ConnLimiter{Listener: pipes{}, MaxStrangers: 1, StrangerStay: time.Hour, MaxBytes: 1 << 30}
	conn, _ := limiter.Accept()
	v := conn.(*visit)
	v.Conn = talkative{v.Conn}
	for range 3 {
		v.Read(make([]byte, 1000))
	}
	if v.tab.bytes() != connectionBytes+3000 {
		t.Errorf("it is charged %d", v.tab.bytes())
	}
}

func TestALongStreamIsChargedOnlyForWhatItHasInHand(t *testing.T) {
	limiter := &ConnLimiter{Listener: pipes{}, MaxStrangers: 1, StrangerStay: time.Hour, MaxBytes: 1 << 30}
	conn, _ := limiter.Accept()
	tab := &conn.(*visit).tab
	request := httptest.NewRequestWithContext(ConnContext(t.Context(), conn), "POST", "/", strings.NewReader(strings.Repeat("x", 3000)))
	Buffered(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		for range 3 {
			Digested(r.Context())
			if io.CopyN(io.Discard, r.Body, 1000); tab.bytes() != connectionBytes+requestBytes+1000 {
				t.Errorf("with one message in hand it is charged %d", tab.bytes())
			}
		}
	})).ServeHTTP(httptest.NewRecorder(), request)
	if tab.bytes() != connectionBytes {
		t.Errorf("afterwards it is charged %d", tab.bytes())
	}
}
