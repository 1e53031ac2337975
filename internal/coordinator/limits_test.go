package coordinator

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/blob"
	"github.com/twinstep/twinstep/internal/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func digestNumber(n int) blob.Digest { return blob.Digest{byte(n), byte(n >> 8), byte(n >> 16)} }

// An honest worker uploads in any order, tries again, and has questions withdrawn
// when it has sent all, some or none of their states.
func TestAnHonestWorkerNeverRunsOutOfUploads(t *testing.T) {
	account, r := new(node).workerAccount(1), rand.New(rand.NewPCG(1, 2))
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

func TestATokenMayUploadOnlySoMuchThatNoJobNames(t *testing.T) {
	const inputs = maxUnnamedBytes / maxInputBytes
	account, now, used := new(node).tokenAccount("lab"), time.Unix(1e9, 0), 0
	upload := func(n int) bool {
		return account.mayUpload(digestNumber(n), maxInputBytes, now, func(d blob.Digest) bool { return int(d[0]) < used })
	}
	for try := range 2 * inputs {
		if !upload(try / 2) {
			t.Fatalf("input %d was refused", try/2)
		}
	}
	if now = now.Add(time.Minute); upload(inputs) {
		t.Error("one too many was let in")
	}
	if now, used = now.Add(time.Minute), 1; !upload(inputs) || upload(inputs+1) {
		t.Error("a job that names one input should make room for one")
	}
	if now = now.Add(2 * orphanAge); !upload(inputs + 1) {
		t.Error("swept inputs still count")
	}
}

func TestOneTokensRequestsDoNotCrowdOutAnothers(t *testing.T) {
	var n node
	for token, most := range map[*pb.Token]int{{Id: "lab"}: requestsPerToken, {Id: "fleet", Role: pb.Role_ROLE_JOIN}: enrolmentsPerToken} {
		taken := 0
		for taken <= most && n.takeTurn(token) {
			taken++
		}
		if taken != most {
			t.Errorf("%s got %d turns, want %d", token.Id, taken, most)
		}
	}
}
