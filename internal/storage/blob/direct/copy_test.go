package direct

import (
	"net/http"
	"testing"

	"github.com/twinstep/twinstep/internal/storage/blob/s3"
)

func refuseCopies(w http.ResponseWriter, r *http.Request, store http.Handler) {
	if r.Header.Get("X-Amz-Copy-Source") != "" {
		w.WriteHeader(http.StatusForbidden)
	} else {
		store.ServeHTTP(w, r)
	}
}

func TestAStoreThatRefusesCopiesGetsNoSignedWrites(t *testing.T) {
	r := newRig(t)
	r.misbehave(refuseCopies)
	if check(t, r.probe(t.Context())); r.Abilities().Writes || !r.Abilities().Reads {
		t.Errorf("the probe found %+v", r.Abilities())
	}
}

func TestAnUploadThatTheStoreWillNotCopyIsPutByTheNode(t *testing.T) {
	r, s := newRig(t), newSample(small)
	check(t, r.caller("worker", "").send(t.Context(), s))
	r.misbehave(refuseCopies)
	check(t, r.accept(s))
	if left := r.count(s3.Incoming); left != 0 {
		t.Errorf("%d incoming objects are left", left)
	}
	r.start()
	check(t, r.caller("lab", "").fetch(s))
}
