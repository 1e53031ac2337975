package coordinator

import (
	"net/http"
	"net/http/httptest"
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
