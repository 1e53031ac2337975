package game

import ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"

// This file says why a job cannot do without a trusted replay. state.proto explains each reason.

const (
	noReplay           = ledgerpb.Replay_REPLAY_UNSPECIFIED
	replayMarked       = ledgerpb.Replay_REPLAY_MARKED
	replayUpgraded     = ledgerpb.Replay_REPLAY_UPGRADED
	replayRequested    = ledgerpb.Replay_REPLAY_REQUESTED
	replayAlike        = ledgerpb.Replay_REPLAY_ALIKE
	replayTrustInDoubt = ledgerpb.Replay_REPLAY_TRUST_IN_DOUBT
	replayDefeated     = ledgerpb.Replay_REPLAY_DEFEATED
	replayStoodIn      = ledgerpb.Replay_REPLAY_STOOD_IN
)

// whyReplay gives each its place among the reasons for a want.
var whyReplay = [...]Reason{
	replayMarked: AllMarked, replayUpgraded: Upgraded, replayRequested: ReplayRequested, replayAlike: MayErrAlike,
	replayTrustInDoubt: TrustInDoubt, replayDefeated: TwoDefeated, replayStoodIn: DrawnForReferee,
}

// requireReplay is for good, unless the reason is only that all are marked.
func requireReplay(job *Job, why ledgerpb.Replay) { job.Replay = max(job.Replay, why) }

// NeedsReplay reports whether a job has such a reason. It may have had its replay.
func NeedsReplay(job *Job) bool { return job.Replay != noReplay }

// AwaitsReplay reports whether only a trusted replay can move a job on.
func AwaitsReplay(job *Job) bool { return NeedsReplay(job) && !Replayed(job) }

// AwaitsUnmarked reports whether the end of a worker's mark would spare a job its replay.
func AwaitsUnmarked(job *Job) bool { return job.Replay == replayMarked }

// StoodIn reports whether chance gave a job's check to the referee.
func StoodIn(job *Job) bool { return job.Replay == replayStoodIn }

// Replayed reports whether a trusted replay of a job stands.
func Replayed(job *Job) bool {
	return has(job, func(a *Attempt) bool { return Trusted(a) && Stands(job, a) })
}
