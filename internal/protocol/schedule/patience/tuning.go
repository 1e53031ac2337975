package patience

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
)

// The leader's own loop.
const (
	// The limits on how often the cluster's clock is logged when there is nothing else to log.
	ShortestTick, longestTick = time.Second, 8 * time.Second
	// A plan, and so an entry of the log, has at most this many commands.
	MaxCommands = 4096
	// A plan compares this many runs' prefixes with their jobs' roots. Each takes a read of the store.
	maxComparisons = 512
	// A new leader hears within this time from every node that is up.
	RollCall = time.Second
)

// Budgets. A slot is one that the operator declared.
const (
	// A member gets no more heirs after this many in a row that added nothing: one machine, an interchangeable owner, and
	// either of them if no trusted worker could run the job.
	barrenHeirs, barrenInterchangeableHeirs, BarrenHeirsWithNoReplay = 1, 3, 15
	// A run is finished, and not replayed, if that spares at least this share of it, and this share of the time to handle its state.
	leastSignedShare, leastShareOfHandling = 1.0 / 16, 1.0 / 8
	// A finish is given up after this many times the time of a whole run.
	longestFinishRuns = 8
	// A job that no trusted worker can run waits at least this long for a root that it is owed.
	leastBoundOnDebt = time.Hour
	// A dispute is kept open this long for a refuted worker that is away. Its opponent has to keep its trace meanwhile.
	timeToReturn = 15 * time.Minute
)

// Critical jobs.
const (
	// A root is too quick to be true if it took this share of its job's declared time.
	tooQuickShare = 1.0 / 16
	// However long a run is, a job that nears its batch's end waits only this long for it to get going.
	longestStall = 5 * time.Minute
	// A late run that is about to end has this part of a run before it gets a spare.
	runPerLateWait = 2
	// A dispute takes about this part of a run.
	runPerDispute = 2
	// In a batch of up to so many jobs, idle trusted workers also take some that have had no mishap.
	smallBatchJobs = 256
)

// Waiting.
const (
	// A deadline also allows this share of Timeouts.Progress, for messages that are lost.
	deadlineSlack = 0.25
	// A deadline allows for a worker that is at most this many times as slow as the typical
	// one, and for a wait of at most this many runs before a drawn party starts.
	MaxAllowedSlowness, MaxAllowedWaitRuns = 2, 4
	// A run of unknown length can put off its deadline by this much, and by this many times its program's trial.
	mostEarned, mostEarnedTrials = 15 * time.Minute, 512
	// It is believed for this many steps before it signs any.
	unsignedSteps = 8
	// A run that is this many times as slow as the typical one is not waited for at the end of a batch.
	crawlingSlowness = 1.5 * estimate.UnknownSlowness
	// A check waits for weight that is away for one run, and at least AbsentAfter. It waits this many
	// times as long for weight that is likely to come.
	LongGrace = 16
	// Deadlines double with each miss after this many. The first few are likelier to be
	// stallers' than the job's own doing, and stallers would gain from longer deadlines.
	missesBeforeDoubling, MaxDoublings = 2, 10
	// While a batch has much left to do, a deadline may be this share of that time, up
	// to maxRelaxed times its usual length.
	relaxedShare, maxRelaxed = 0.25, 8
	// A worker that has gone is waited for, at least, for a run divided by this.
	GracesPerRun = 16
	// A job that no trusted worker can run waits this many run times for a late run.
	giveUpAfterDeadlines = 128
	// A run shows progress at least this often in each typical run, and for each this many steps.
	progressPerRun, stepsPerProgress = 2, 3
	// An answer that is always on its way is given up after this many of its timeouts.
	giveUpAfterAnswers = 6
	// Once a job has its outcome and one side is silent, the others get this share of the time to answer.
	shareOfWaitAfterSilence = 0.25
	// A side of a dispute is evasive once it has let this share of the time to answer pass.
	evasiveShare = 0.05
	// An output's other holder is asked too if it would be this many times as quick. The first has then sent at most half in vain.
	quickerBy = 2
	// The referee takes a wrong step twice, and once in a checking translation. With loading the state, that is at most so many steps.
	stepsPerHearing = 16
	// Answers are not late while they may be waiting behind a backlog of disputes.
	timePerDispute = time.Millisecond
	// When the whole fleet is slow to answer, timeouts grow by this many times its lateness.
	congestionFactor, mostCongestion = 24, time.Minute
	// A rented machine is replaced, and has staged, within this time.
	replacedWithin = 15 * time.Minute
	// A worker that is stopped and started again is back within this time.
	usualRestart = 15 * time.Second
	// Most workers find another node within this time.
	usualReconnection = 5 * time.Second
)
