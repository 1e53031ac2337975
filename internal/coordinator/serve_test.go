package coordinator

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAStoppingNodeDoesNotAnswerAsIfItHadServedACall(t *testing.T) {
	var requests inFlight
	server := httptest.NewUnstartedServer(requests.track(http.NotFoundHandler()))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	requests.wait()
	if answer, err := server.Client().Post(server.URL, "application/json", nil); err == nil {
		answer.Body.Close()
		t.Errorf("it answered %s", answer.Status)
	}
}

func TestAHandlersPanicIsLoggedAsAnErrorAndAnswersNothing(t *testing.T) {
	var logged strings.Builder
	server := httptest.NewServer(logPanics(slog.New(slog.NewTextHandler(&logged, nil)), http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("a bug") })))
	answer, err := server.Client().Post(server.URL, "application/json", nil)
	if server.Close(); err == nil {
		t.Errorf("it answered %s", answer.Status)
	}
	if line := logged.String(); !strings.Contains(line, "level=ERROR") || !strings.Contains(line, "serve_test.go") {
		t.Errorf("the log has %q", line)
	}
}
