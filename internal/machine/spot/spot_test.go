package spot

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/long"
)

// mock is all three clouds, on loopback. It has a notice from the second time that it is asked for one.
func mock(t *testing.T, asked *atomic.Int32, left time.Duration, azureEvent string) string {
	mux := http.NewServeMux()
	route := func(pattern, header, value string, answer func() string) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get(header) != value {
				w.WriteHeader(http.StatusUnauthorized)
			} else if text := answer(); text == "" {
				http.NotFound(w, r)
			} else {
				io.WriteString(w, text)
			}
		})
	}
	later := func(before, after string) func() string {
		return func() string { return map[bool]string{false: before, true: after}[asked.Add(1) > 1] }
	}
	end := time.Now().Add(left).UTC()
	event := func(kind, machine string) string {
		return fmt.Sprintf(`{"EventType": %q, "Resources": [%q], "NotBefore": %q}`, kind, machine, end.Format(http.TimeFormat))
	}
	route("PUT /latest/api/token", "X-aws-ec2-metadata-token-ttl-seconds", "60", func() string { return "secret" })
	route("GET /latest/meta-data/spot/instance-action", "X-aws-ec2-metadata-token", "secret",
		later("", fmt.Sprintf(`{"action": "terminate", "time": %q}`, end.Format(time.RFC3339))))
	route("GET /computeMetadata/v1/instance/preempted", "Metadata-Flavor", "Google", later("FALSE", "TRUE"))
	route("GET /metadata/instance/compute/name", "Metadata", "true", func() string { return "fleet_7" })
	route("GET /metadata/scheduledevents", "Metadata", "true",
		later(`{"Events": [`+event("Preempt", "fleet_8")+","+event("Freeze", "fleet_7")+`]}`, `{"Events": [`+event(azureEvent, "fleet_7")+`]}`))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

type lines chan string

func (l lines) Write(p []byte) (int, error) {
	l <- string(p)
	return len(p), nil
}

func watch(t *testing.T, flag string) (<-chan time.Duration, lines) {
	var s Service
	if err := s.Set(flag); err != nil {
		t.Fatal(err)
	}
	logged := make(lines, 100)
	return s.Watch(t.Context(), slog.New(slog.NewTextHandler(logged, nil))), logged
}

func TestEachCloudsNoticeIsHeardAndNothingElse(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		cloud, event string
		stated, want time.Duration
	}{
		{"aws", "", time.Hour, 115 * time.Second}, {"aws", "", -time.Hour, margin},
		{"gcp", "", 0, 25 * time.Second},
		{"azure", "Preempt", time.Hour, 25 * time.Second}, {"azure", "Preempt", -time.Hour, margin},
		{"azure", "Terminate", 5 * time.Minute, 295 * time.Second}, {"azure", "Terminate", time.Hour, 895 * time.Second},
	} {
		t.Run(fmt.Sprint(c.cloud, c.event, c.stated), func(t *testing.T) {
			t.Parallel()
			var asked atomic.Int32
			notice, logged := watch(t, c.cloud+"="+mock(t, &asked, c.stated, c.event))
			select {
			case left := <-notice:
				if left > c.want || left < c.want*4/5 || asked.Load() != 2 {
					t.Errorf("it has %v left, after %d questions", left, asked.Load())
				}
			case line := <-logged:
				t.Error(line)
			}
		})
	}
}

func TestAServiceOfAnotherKindIsNotIgnoredInSilence(t *testing.T) {
	for _, status := range []int{http.StatusNotFound, http.StatusOK} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "hello", status) }))
		defer server.Close()
		for cloud := range clouds {
			if notice, logged := watch(t, cloud+"="+server.URL); !strings.Contains(<-logged, "check --spot") || len(notice) > 0 {
				t.Errorf("%s: the answer %d was taken for something else", cloud, status)
			}
		}
	}
}

func TestNoAddressIsAssumed(t *testing.T) {
	for _, flag := range []string{"", "aws", "aws=", "aws=127.0.0.1", "ibm=http://127.0.0.1", "gcp=http://127.0.0.1/path", "gcp=ftp://127.0.0.1"} {
		if new(Service).Set(flag) == nil {
			t.Errorf("%q was taken", flag)
		}
	}
}
