package rollback

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/storage/blob/s3"
)

// The other tests make their notebooks by hand.
func TestAStartKnowsWhetherItHasReadEveryNote(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "mock")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "mock")
	ca, err := identity.NewCA()
	if err != nil {
		t.Fatal(err)
	}
	for _, status := range []int{http.StatusOK, http.StatusForbidden} {
		store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			io.WriteString(w, "<ListBucketResult></ListBucketResult>")
		}))
		defer store.Close()
		cfg := &config.Config{Node: 1, Nodes: []string{"127.0.0.1:7400"}, CA: ca, Bucket: &s3.Config{URL: store.URL + "/outputs", Region: "us-east-1"}}
		var logged strings.Builder
		notes, err := OpenNotebook(t.Context(), cfg, t.TempDir(), slog.New(slog.NewTextHandler(&logged, nil)))
		if err != nil {
			t.Fatal(err)
		}
		gaveUp := strings.Contains(logged.String(), "cannot read the bucket") // as it may on a machine that has stalled
		if notes.shelvedAll != (status == http.StatusOK && !gaveUp) {
			t.Errorf("after the status %d, it has read every note: %v\n%s", status, notes.shelvedAll, &logged)
		}
	}
}
