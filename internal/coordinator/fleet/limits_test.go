package fleet

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/blob"
)

func digestNumber(n int) blob.Digest { return blob.Digest{byte(n), byte(n >> 8), byte(n >> 16)} }

// An honest worker uploads in any order, tries again, and has questions withdrawn
// when it has sent all, some or none of their states.
func TestAnHonestWorkerNeverRunsOutOfUploads(t *testing.T) {
	account, r := new(Fleet).account(1), rand.New(rand.NewPCG(1, 2))
	var owed []question
	sent := map[question]int{}
	for attempt := range 5000 {
		if len(owed) == 0 || r.IntN(4) == 0 {
			owed = append(owed, question{attempt: uint64(attempt), stateBytes: 1 << (16 + r.IntN(8))})
		}
		i := r.IntN(len(owed))
		q := owed[i]
		if sent[q] == trace.MaxReruns || r.IntN(4) == 0 {
			owed = slices.Delete(owed, i, i+1)
			continue
		}
		sent[q]++
		for try := range 3 {
			if !account.mayUpload(digestNumber(attempt), q.stateBytes, owed) {
				t.Fatalf("try %d of state %d for %v was refused", try, sent[q], q)
			}
		}
	}
}

func TestAnUploadIsRememberedForAsLongAsItsQuestionIsOpen(t *testing.T) {
	const size = 1 << 20
	account, slow := new(Fleet).account(1), question{stateBytes: size}
	send := func(n int, owed ...question) {
		if !account.mayUpload(digestNumber(n), size, owed) {
			t.Fatalf("upload %d was refused", n)
		}
		account.noteSent(digestNumber(n))
	}
	send(0, slow)
	for n := 1; n < 1000; n++ {
		send(n, slow, question{attempt: uint64(n), stateBytes: size})
	}
	if !account.hasSent(digestNumber(0)) {
		t.Error("later uploads have pushed out one whose answer is still owed")
	}
	send(1000, question{attempt: 1000, stateBytes: size})
	if len(account.sent) != 1 {
		t.Errorf("%d uploads are remembered for one question", len(account.sent))
	}
}
