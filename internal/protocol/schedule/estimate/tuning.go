package estimate

import "time"

// Timeouts are the least time that the leader waits. It adds to them in proportion
// to a job's run time and size.
type Timeouts struct {
	// For a running attempt to make progress.
	Progress time.Duration
	// For the answer to a question.
	Answer time.Duration
}

// DefaultTimeouts outlast a starved worker on a link that loses a fifth of its messages.
var DefaultTimeouts = Timeouts{Progress: 10 * time.Second, Answer: 30 * time.Second}

// Delay is what a lost message or two may cost, which is no sign of trouble. It is
// longer on links for which the operator has raised the timeout for answers.
func (t Timeouts) Delay() time.Duration {
	return max(UsualDelay, t.Answer/(DefaultTimeouts.Answer/UsualDelay))
}

// The leader's own loop.
const (
	// The limits on the time between commits, while someone is waiting for the log.
	ShortCommitInterval, LongestRushInterval = 10 * time.Millisecond, 50 * time.Millisecond
	// While its runs only go on, a worker is refreshed this often in a run, and at least this often for each worker of the fleet.
	refreshesPerRun, refreshTimePerWorker = 8, 150 * time.Microsecond
	// A worker is refreshed when an estimate has changed by this share since it last was.
	negligibleChange = 1.0 / 8
	// So an estimate may have fallen to this share of what a worker's alarm was set by.
	LeastOfEstimate = (1 - negligibleChange) / (1 + negligibleChange)
	// A delay is negligible if this many of them would fit in a run.
	NegligibleDelaysPerRun = 256
	// A search among waiting jobs gives up after this many.
	MaxSearch = 64
	// A node that has not relayed for this long is down.
	NodeDownAfter = 2 * time.Second
)

// Handing out work.
const (
	// MaxSlots is the most that one worker may offer.
	MaxSlots = 1024
	// Lead is the work kept queued for each slot: enough to ride out a lost message
	// or an election. That is a dozen short runs, and nothing behind a long run until
	// it is nearly done.
	Lead = 2 * time.Second
	// As the work runs out, that shrinks to this or to one run, which still hides a trip through the log.
	leastAhead = Lead / 4
	// A slot's queue holds at most this many attempts, and this many before its worker
	// has shown how fast it is.
	maxQueuedPerSlot, firstQueuedPerSlot = 64, 2
	// A young batch may put this many attempts at the front of each slot's queue.
	UrgentPerSlot = 2
	// A batch is young until it has started this many jobs, or one for each slot if that is more.
	youngJobs = 64
	// Runs shorter than this cost less than the messages about them, so up to
	// MaxGrantsAtOnce of them are granted together.
	BriefRun, MaxGrantsAtOnce = 100 * time.Millisecond, 16
	// The whole fleet has at most this many attempts waiting for a slot. More would only queue at the nodes.
	maxAhead = 16_384
	// For the same reason, a batch has at most this many open jobs if its runs are brief, or if it has trusted
	// replays.
	maxOpenBriefJobs, maxOpenReplayedJobs = 12_288, 24_576
	// A worker that takes at most this many times as long as another is about as fast.
	AboutAsFast = 1.25
	// No claim makes a worker look more than this many times as fast as the typical one.
	maxSpeed = 2
	// A worker that has yet to finish a run may be this many times as slow as the typical one.
	UnknownSlowness = 4
)

// Budgets. A slot is one that the operator declared.
const (
	// DefaultSlots is the size that a budget assumes of an owner that has none declared.
	DefaultSlots = 32
	// Each slot may have this many attempts that have yet to commit: one that runs, and the next.
	OpenPerSlot = 2
	// A short run takes up only a part of a slot, and at least this much.
	LeastLoad = 1.0 / 16
	// An attempt that comes to nothing keeps its place in the budget for about this many runs.
	lossLastsRuns = 2
	// A lost run that needed a trusted replay keeps its place until so many results have paid for it, or fades over so many run times.
	resultsPerReplay, replayLastsRuns = 20, 32
	// A party that loses more than this many runs for each that is confirmed is drawn only as a last resort.
	failuresPerResult = 16
	// Trusted work keeps a place in the budget for this many times as long as it took.
	// So an owner can cause at most a hundredth of its declared size in trusted work.
	trustedWorkCosts = 100 * OpenPerSlot
	// The referee re-runs at most this share of a run to refute it.
	maxRerunShare = 1.0 / 32
	// New volunteers together get at least this share of their party's slots.
	newcomersShare = 1.0 / 8
)

// Critical jobs.
const (
	// Only runs of this length are worth the care. A mishap of a shorter one costs a batch little.
	LongRun = 5 * time.Second
	// A batch's lengths are judged by this many of its jobs, and this often in a run.
	profileJobs, outlooksPerRun = 32, 64
	// After a mishap, a job may need this many run times: a check, the rebuilding of states, and a finish or another check.
	RunsAfterMishap = 3
	// Critical runs are kept for interchangeable owners if those have this share of the weight.
	SurerShare = 0.75
	// The runs that are made only to end sooner stay within this share of a batch's work, or this many runs if that is more.
	hurriedShare, leastHurriedRuns = 0.01, 16
)

// A lab that cannot use its turns may later make up for its share of this many runs on every slot.
const wavesOfCredit = 2

// Crash loops.
const (
	// An owner is judged by this many of its latest new machines.
	newcomersJudged = 8
	// So many deaths in turn make one, or one fewer if the lives were this brief.
	deathsInTurn, briefLife = 3, time.Minute
	// Machines that all die before a run would end are tried this many times as seldom as those that live longer.
	restsPerBlindTry = 16
	// It is forgotten this long after the last machine came.
	crashLoopLasts = time.Hour
)

// Overtaking.
const (
	// A batch is small beside a run that takes this many times as long as all of the batch would.
	lengthPerSpan = 2
	// A run waits for one that has no more than this part of its own time left.
	runPerWorthWaiting = 4
	// A run is usually saved at this speed.
	savingBytesPerSecond = 256 << 20
)

// Timing.
const (
	// The referee times this many jobs of a batch, and tries at most this many if some fail.
	samplesWanted, maxSamples = 3, 12
	// A run is mostly overhead, and no guide to another, if that has this many times its steps.
	comparableSteps = 16
	// Each finished run keeps this much of the weight of a worker's earlier ones.
	paceMemory = 0.75
	// An executable's pace shows after this many steps.
	stepsForPace = 8
	// No worker's word makes a job more than this many times as short as its estimate.
	farFromGuess = 4
	// A run is taken to miss its estimate by this share at first. Each one that ends changes that by this factor.
	firstMiss, missStep = 0.25, 1.25
)

// Waiting.
const (
	UsualDelay = 400 * time.Millisecond
	// A deadline allows this many times the time in which the run should be finished, and
	// this share of a typical run besides.
	DeadlineFactor, DeadlineMargin = 1.5, 0.5
	// A run may go back to an earlier step this many times, and still count as making progress. That
	// allows for three restarts, and in each of those lives for the seven times that the jail may go back.
	maxRestarts = 3 + 7*(1+3)
	// Each answer moves the estimate of the fleet's lag by this share of itself.
	lagStep = 0.25
	// The slowest that a worker is expected to copy, hash and save a state.
	diskBytesPerSecond = 8 << 20
	// The slowest that a worker is expected to download or upload, and the usual speed.
	SlowLinkBytesPerSecond, UsualLinkBytesPerSecond = 128 << 10, 2 << 20
	// A worker that says that its bytes are moving is believed down to this speed, and through a lull of this length.
	// That is enough for it to give up a stalled connection twice.
	SlowestLinkBytesPerSecond, longestLull = 16 << 10, 75 * time.Second
	// If over this share of the workers is staging, they may fill the links of other parties too.
	crowdedShare = 0.2
	// Even the end of a batch waits this long for bytes that are moving.
	LeastLastTransfer = 15 * time.Minute
	// A worker that is not heard from for this long is offline. It is also how long a
	// worker gets to find another node, when its own or the leader has gone.
	AbsentAfter = 20 * time.Second
)
