package ledger_test

import (
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

func TestAnOutputThatWasClearedOnItsWayIsAskedForAgainAtNoCostToItsWorker(t *testing.T) {
	y := unaudited(t)
	checkRecovery(t, y.Table)
	job := y.commit(y.start(y.join("north", "n", truthful), y.join("south", "s", truthful)))
	asked := ledger.Held{Attempt: job.Attempts[slices.IndexFunc(job.Attempts, game.Awaited)], Job: job}
	output := blobNamed("output")
	deliver := func() {
		answer := y.Answer(asked)
		answer.GetAnswered().Finding.Output = output
		y.Do(answer)
	}
	sweep := func(before uint64) { y.do(&ledgerpb.Clear{Digest: output.Sha256, Clearings: before}) }
	sweep(0)
	sweep(1)
	y.do(&ledgerpb.Stored{Digest: output.Sha256, Clearings: 1}) // it began before the second sweep
	serial := asked.Serial
	if deliver(); job.Result != nil || !game.Awaited(asked.Attempt) || asked.Serial == serial || y.names("output") {
		t.Fatal(Describe(job))
	}
	y.do(&ledgerpb.Stored{Digest: output.Sha256, Clearings: 2})
	if deliver(); !game.Agreed(job) || !y.names("output") {
		t.Fatal(Describe(job))
	}
	if sweep(2); ledger.ReadClearing(y.Store, output.Sha256).Cleared {
		t.Error("an accepted output may be deleted")
	}
}
