package ledger

import (
	"cmp"
	"fmt"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Do carries out an effect of a job's game. Package game says what each is for.
func (t clerk) Do(job *ledgerpb.Job, effect game.Effect) {
	switch e := effect.(type) {
	case game.Reconsider:
		t.reconsider(job)
	case game.Reopen:
		t.reopen(job)
	case game.Archive:
		t.archive(job)
	case game.OpenNextLeg:
		t.openNextLeg(job, e.Next)

	case game.Hold:
		t.hold(Held{e.Attempt, job})
		t.Worker(e.Worker).jobs = append(t.Worker(e.Worker).jobs, job)
	case game.Tell:
		t.told.add(e.Worker)
	case game.LetGo:
		t.letGo(e.Attempt)
	case game.ExpectLateRoot:
		t.expectLateRoot(Held{e.Attempt, job})

	case game.UseBlob:
		t.useBlob(e.Content, t.batches[job.Batch].Name)
	case game.UseBlobUnseen:
		t.useBlob(e.Content, "")
	case game.ReleaseBlob:
		t.releaseBlob(e.Content)
	case game.KeepOutput:
		t.keepOutput(job, e.Content)
	case game.FindOutput:
		t.setLost(job.Result.Output.GetSha256(), false)
	case game.KeepOutline:
		t.store.Set(outlineKey(job, game.CommitmentOf(e.Commit)), e.Outline)
	case game.KeepClaims:
		t.keepClaims(t.attempts[e.Attempt], e.Commit)
	case game.ForgetOutline:
		t.store.Delete(outlineKey(job, game.CommitmentOf(e.Attempt)))
	case game.ForgetClaims:
		t.store.Delete(claimsKey(job, game.CommitmentOf(e.Attempt)))

	case game.LogOutcome:
		t.logOutcome(job)
	case game.LogAlarm:
		t.logAlarm(job, e.Alarm)
	case game.SpreadAlarm:
		t.spreadAlarm(job, e.Reason)
	case game.Tally:
		b := t.batches[job.Batch]
		b.OpenDisputes += uint32(e.OpenDisputes)
		b.Recalls += uint32(e.Recalls)
		b.OpenRecalls += uint32(e.OpenRecalls)
		b.WantedOpponents += uint32(e.WantedOpponents)
		t.dirtyBatches.add(b)
	case game.Account:
		t.account(t.batches[job.Batch])
	case game.ListDispute:
		t.indexDispute(job)
	case game.ListDraws:
		t.indexDraws(job)
	case game.UnlistDraws:
		t.unindexDraws(job)
	case game.ListRecall:
		t.listRecall(job, e.PendingRecall)
	case game.PutOffSearch:
		t.store.Set(putOff.key().job(IDOf(job)), nil)

	case game.RestOn:
		t.noteVoucher(job, e.Attempt)
	case game.AcceptOn:
		t.noteAccepted(job, e.Attempt)
	case game.Credit:
		t.credit(job)
	case game.Stake:
		t.Party(e.Party).ReplayDebt += trust.ReplayStake
		t.dirtyParties.add(t.Party(e.Party))
	case game.Suspect:
		t.suspectOf(e.Attempt, e.Of)
	case game.Verdict:
		t.issue(Held{e.Attempt, job}, e.Ruling, e.Rounds)
	case game.Accuse:
		t.accuse(Held{e.Attempt, job}, e.Of)
	case game.FollowUp:
		t.followUpUndecided(job)

	default:
		panic(fmt.Sprintf("ledger: nothing carries out the effect %T", effect))
	}
}

func (t *tx) keepOutput(job *ledgerpb.Job, output *pb.Content) {
	if len(output.GetInline()) > 0 {
		t.store.Set(outputs.key().job(IDOf(job)), output.Inline)
	}
	if content.IsBlob(output) {
		t.setLost(output.Sha256, false) // an earlier job may have had the same output
		t.store.Set(producers.key().bytes(output.Sha256).job(IDOf(job)), nil)
	}
	t.useBlob(output, t.batches[job.Batch].Name)
}

func (t *tx) logOutcome(job *ledgerpb.Job) {
	b := t.batches[job.Batch]
	t.log(outcomeStatement(b.Batch, job, t.legsUpTo, t.workerRecord))
	if game.IsEarlierLeg(job) {
		t.dirtyBatches.add(b)
		return
	}
	if job.Result.FailedStep != nil || game.Unfinishable(job) != nil {
		t.countFailure(b, job)
	}
	switch job.Result.Outcome {
	case pb.Outcome_OUTCOME_ACCEPTED:
		b.Accepted++
		b.UnreadBy = cmp.Or(b.UnreadBy, unreadBy(b.Batch, job))
	case pb.Outcome_OUTCOME_BOTH_WRONG:
		b.BothWrong++
	default:
		b.Unresolved++
	}
	t.tally(b)
	t.indexOutcome(b.Batch, job)
}
