package duplex

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/long"
)

func TestACallerThatStopsInMidMessageCannotKeepItsConnection(t *testing.T) {
	long.Test(t)
	for name, handler := range map[string]http.HandlerFunc{
		"refused at once": func(http.ResponseWriter, *http.Request) {},
		"ended during a read": func(_ http.ResponseWriter, r *http.Request) {
			go io.Copy(io.Discard, r.Body)
			time.Sleep(50 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewServer(Handler("/stream", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				handler(w, r)
				io.WriteString(w, "the reason")
			})))
			defer server.Close()
			conn, err := net.Dial("tcp", server.Listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(time.Minute))
			io.WriteString(conn, "POST /stream HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n\r\nff\r\nhalf")
			if answer, err := io.ReadAll(conn); err != nil || !strings.Contains(string(answer), "the reason") {
				t.Errorf("got %q, and %v", answer, err)
			}
		})
	}
}
