package schedule

import "time"

// This file has every tuning constant of the scheduler.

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

// delay is what a lost message or two may cost, which is no sign of trouble. It is
// longer on links for which the operator has raised the timeout for answers.
func (t Timeouts) delay() time.Duration {
	return max(usualDelay, t.Answer/(DefaultTimeouts.Answer/usualDelay))
}

// The leader's own loop.
const (
	// MaxTick is the most that one Plan advances the scheduler's clock. If the
	// leader is paused or overloaded, its timeouts slow down with it.
	MaxTick = 200 * time.Millisecond
	// While someone is waiting for the log, this many commits fit in one of their runs. A job
	// needs six in a row. The time between them stays within these limits. Otherwise it is MaxTick.
	commitsPerRun                            = 6
	shortCommitInterval, longestRushInterval = 10 * time.Millisecond, 50 * time.Millisecond
	// With this many disputes open in a batch, someone is waiting for the log.
	backlogOfDisputes = 64
	// The limits on how often the cluster's clock is logged when there is nothing else to log.
	shortestTick, longestTick = time.Second, 8 * time.Second
	// A batch with a deadline has its age logged this many times, and at least this often.
	agesPerDeadline, longestBetweenAges = 100, 30 * time.Second
	// A plan, and so an entry of the log, has at most this many commands.
	maxCommands = 4096
	// Sweeps are this far apart for each worker and attempt, and so many times as far once things
	// have settled. That keeps them to a few percent of a core on any fleet. Rankings are a cheaper kind of sweep.
	settledSweeps                       = 4
	sweepTimePerItem, rankTimePerWorker = 10 * time.Microsecond, 4 * time.Microsecond
	// Up to this many batches are all looked at in every plan. More stand in line, which is put in order this seldom for each.
	fewBatches, lineTimePerBatch = 32, 20 * time.Microsecond
	// Of more, one question has the waits of this many worked out. The answer for each is given again for so long.
	waitsPerQuestion, waitLasts = 8, time.Minute
	// This many workers that have found no work are still offered some in every plan.
	mostAwake = 64
	// A smaller fleet than this is ranked afresh each time.
	leastToAmend = 1000
	// A node that is down must be noticed well before its workers count as absent.
	longestSweepInterval = absentAfter / 4
	// While no node is, runs of over 20 minutes can do with still fewer sweeps.
	longestCalmSweepInterval = absentAfter
	// A delay is negligible if this many of them would fit in a run.
	negligibleDelaysPerRun = 256
	// A search among waiting jobs gives up after this many.
	maxSearch = 64
	// One search for jobs that lack room looks at this many batches.
	maxReservingBatches = 4
	// A batch whose next jobs fit nobody has this many of its later ones read, this often.
	lookAheadJobs, lookAheadEvery = 1024, time.Second
	// A plan holds up the log, so its work has limits. It offers one party's workers this many
	// batches in vain, and begins no ranking for grants, or for draws, after so many visits to workers.
	maxRefusals, maxVisits = 512, 50_000
	// A worker's refusals are counted apart from those of the idle ones for this many runs after a grant.
	busyForRuns = 8
	// A batch that is half submitted for this long has lost its submitter.
	abandonedAfter = time.Hour
	// A new leader hears within this time from every node that is up.
	rollCall = time.Second
	// A node that has not relayed for this long is down.
	nodeDownAfter = 2 * time.Second
)

// Handing out work.
const (
	// MaxSlots is the most that one worker may offer.
	MaxSlots = 1024
	// lead is the work kept queued for each slot: enough to ride out a lost message
	// or an election. That is a dozen short runs, and nothing behind a long run until
	// it is nearly done.
	lead = 2 * time.Second
	// As the work runs out, that shrinks to this or to one run, which still hides a trip through the log.
	leastAhead = lead / 4
	// A slot's queue holds at most this many attempts, and this many before its worker
	// has shown how fast it is.
	maxQueuedPerSlot, firstQueuedPerSlot = 64, 2
	// A young batch may put this many attempts at the front of each slot's queue.
	urgentPerSlot = 2
	// A batch is young until it has started this many jobs, or one for each slot if that is more.
	youngJobs = 64
	// Runs shorter than this cost less than the messages about them, so up to
	// maxGrantsAtOnce of them are granted together.
	briefRun, maxGrantsAtOnce = 100 * time.Millisecond, 16
	// The whole fleet has at most this many attempts waiting for a slot. More would only queue at the nodes.
	maxAhead = 16_384
	// For the same reason, a batch has at most this many open jobs if its runs are brief, or if it has trusted
	// replays.
	maxOpenBriefJobs, maxOpenReplayedJobs = 12_288, 24_576
	// A batch's last jobs, this many for each slot of the fleet, all start before any
	// more checks do. The checks then keep the fleet busy until the end. No job ends
	// while these run, so with more of them a batch would seem stuck for several runs.
	lastJobsPerSlot = 1
	// If they are short, they are as many as take this long. Their checks have to be drawn before the queues are empty.
	lastJobsLast = lead / 2
	// A batch waits for its sample once this many of those jobs are said to have failed
	// and none has succeeded, but for no longer than this.
	failuresToHold, longestHold = 3, 30 * time.Second
	// One ranking serves until its draws have added about one run to this share of the slots.
	drawsPerSlot = 1.0 / 8
	// Parties in doubt start no jobs while the others hold this share of the weight that is online.
	leastStarters = 0.4
	// A worker that takes at most this many times as long as another is about as fast.
	aboutAsFast = 1.25
	// No claim makes a worker look more than this many times as fast as the typical one.
	maxSpeed = 2
	// A worker that has yet to finish a run may be this many times as slow as the typical one.
	unknownSlowness = 4
)

// Budgets. A slot is one that the operator declared.
const (
	// DefaultSlots is the size that a budget assumes of an owner that has none declared.
	DefaultSlots = 32
	// Each slot may have this many attempts that have yet to commit: one that runs, and the next.
	openPerSlot = 2
	// An owner starts no new job while it has this many unconfirmed attempts for each slot.
	unconfirmedPerSlot = 4
	// A short run takes up only a part of a slot, and at least this much.
	leastLoad = 1.0 / 16
	// An attempt that comes to nothing keeps its place in the budget for about this many runs.
	lossLastsRuns = 2
	// A lost run that needed a trusted replay keeps its place until so many results have paid for it, or fades over so many run times.
	resultsPerReplay, replayLastsRuns = 20, 32
	// A member gets no more heirs after this many in a row that added nothing: one machine, an interchangeable owner, and
	// either of them if no trusted worker could run the job.
	barrenHeirs, barrenInterchangeableHeirs, barrenHeirsWithNoReplay = 1, 3, 15
	// A heartbeat reaches the leader at most this long after what its report has had logged, unless a node is in trouble.
	heartbeatLag = time.Second
	// A run is finished, and not replayed, if that spares at least this share of it, and this share of the time to handle its state.
	leastSignedShare, leastShareOfHandling = 1.0 / 16, 1.0 / 8
	// A finish is given up after this many times the time of a whole run.
	longestFinishRuns = 8
	// A job that no trusted worker can run waits at least this long for a root that it is owed.
	leastBoundOnDebt = time.Hour
	// A dispute is kept open this long for a refuted worker that is away. Its opponent has to keep its trace meanwhile.
	timeToReturn = 15 * time.Minute
	// A party that loses more than this many runs for each that is confirmed is drawn only as a last resort.
	failuresPerResult = 16
	// Trusted work keeps a place in the budget for this many times as long as it took.
	// So an owner can cause at most a hundredth of its declared size in trusted work.
	trustedWorkCosts = 100 * openPerSlot
	// The referee re-runs at most this share of a run to refute it.
	maxRerunShare = 1.0 / 32
	// New volunteers together get at least this share of their party's slots.
	newcomersShare = 1.0 / 8
	// A volunteer is served after the others until it has been there for this many runs.
	newForRuns = 8
	// An owner has far more slots than were declared if it does this many times their work. The
	// operator is told once such owners do this share of all the work.
	farMore, shareToReport = 1.5, 0.1
)

// Critical jobs.
const (
	// Only runs of this length are worth the care. A mishap of a shorter one costs a batch little.
	longRun = 5 * time.Second
	// From this length on, a run is kept from owners that have shown nothing.
	costlyRun = 5 * time.Minute
	// A batch's lengths are judged by this many of its jobs, and this often in a run.
	profileJobs, outlooksPerRun = 32, 64
	// After a mishap, a job may need this many run times: a check, the rebuilding of states, and a finish or another check.
	runsAfterMishap = 3
	// The runs that are made only to end sooner stay within this share of a batch's work.
	hurriedShare = 0.01
	// Critical runs are kept for interchangeable owners if those have this share of the weight.
	surerShare = 0.75
	// An owner on probation starts one run for each this many of its slots, and this many more for each that has signed a section.
	slotsPerFirstRun, runsPerSigned = 64, 8
	// One whose runs all come to nothing rests this many times as long after each further try.
	restPerTry = 4
	// A root is too quick to be true if it took this share of its job's declared time.
	tooQuickShare = 1.0 / 16
	// Among at least this many workers, a wide job waits for a good place. It takes one that costs this many times its wait so far.
	workersToChooseFrom, delayPerWait = 4, 2
	// A batch goes on to its later jobs until one such is waiting for each this many places.
	placesPerPassedJob = 32
	// However long a run is, a job that nears its batch's end waits only this long for it to get going.
	longestStall = 5 * time.Minute
)

// Timing.
const (
	// The referee times this many jobs of a batch, and tries at most this many if some fail.
	samplesWanted, maxSamples = 3, 12
	// A run is mostly overhead, and no guide to another, if that has this many times its steps.
	comparableSteps = 16
	// Each finished run keeps this much of the weight of a worker's earlier ones.
	paceMemory = 0.75
)

// Waiting.
const (
	usualDelay = 400 * time.Millisecond
	// A deadline allows this many times the time in which the run should be finished, and
	// this share of a typical run besides.
	deadlineFactor, deadlineMargin = 1.5, 0.5
	// A deadline also allows this share of Timeouts.Progress, for messages that are lost.
	deadlineSlack = 0.25
	// A deadline allows for a worker that is at most this many times as slow as the typical
	// one, and for a wait of at most this many runs before a drawn party starts.
	maxAllowedSlowness, maxAllowedWaitRuns = 2, 4
	// A run of unknown length can put off its deadline by this much, and by this many times its program's trial.
	mostEarned, mostEarnedTrials = 15 * time.Minute, 512
	// It is believed for this many steps before it signs any.
	unsignedSteps = 8
	// A run that is this many times as slow as the typical one is not waited for at the end of a batch.
	crawlingSlowness = 1.5 * unknownSlowness
	// A check waits for weight that is away for one run, and at least absentAfter. It waits this many
	// times as long for weight that is likely to come.
	longGrace = 16
	// Deadlines double with each miss after this many. The first few are likelier to be
	// stallers' than the job's own doing, and stallers would gain from longer deadlines.
	missesBeforeDoubling, maxDoublings = 2, 10
	// While a batch has much left to do, a deadline may be this share of that time, up
	// to maxRelaxed times its usual length.
	relaxedShare, maxRelaxed = 0.25, 8
	// A worker that has gone is waited for, at least, for a run divided by this.
	gracesPerRun = 16
	// A job that no trusted worker can run waits this many run times for a late run.
	giveUpAfterDeadlines = 128
	// A run may go back to an earlier step this many times, and still count as making progress. That
	// allows for three restarts, and in each of those lives for the seven times that the jail may go back.
	maxRestarts = 3 + 7*(1+3)
	// A run shows progress at least this often in each typical run, and for each this many steps.
	progressPerRun, stepsPerProgress = 2, 3
	// An answer that is always on its way is given up after this many of its timeouts.
	giveUpAfterAnswers = 6
	// Once a job has its outcome and one side is silent, the others get this share of the time to answer.
	shareOfWaitAfterSilence = 0.25
	// A side of a dispute is evasive once it has let this share of the time to answer pass.
	evasiveShare = 0.05
	// Each answer moves the estimate of the fleet's lag by this share of itself.
	lagStep = 0.25
	// Answers are not late while they may be waiting behind a backlog of disputes.
	timePerDispute = time.Millisecond
	// The slowest that a worker is expected to copy, hash and save a state.
	diskBytesPerSecond = 8 << 20
	// The slowest that a worker is expected to download or upload, and the usual speed.
	slowLinkBytesPerSecond, usualLinkBytesPerSecond = 128 << 10, 2 << 20
	// A worker that says that its bytes are moving is believed down to this speed, and through a lull of this length.
	// That is enough for it to give up a stalled connection twice.
	slowestLinkBytesPerSecond, longestLull = 16 << 10, 75 * time.Second
	// If over this share of the workers is staging, they may fill the links of other parties too.
	crowdedShare = 0.2
	// Even the end of a batch waits this long for bytes that are moving.
	leastLastTransfer = 15 * time.Minute
	// A batch that stands still turns unstaged workers away for this long, unless one of them is staging.
	longestRefusal = time.Minute
	// When the whole fleet is slow to answer, timeouts grow by this many times its lateness.
	congestionFactor = 24
	// A worker that is not heard from for this long is offline. It is also how long a
	// worker gets to find another node, when its own or the leader has gone.
	absentAfter = 20 * time.Second
	// A rented machine is replaced, and has staged, within this time.
	replacedWithin = 15 * time.Minute
	// A worker that is stopped and started again is back within this time.
	usualRestart = 15 * time.Second
	// Most workers find another node within this time.
	usualReconnection = 5 * time.Second
)

// backlogInterval is the least time between two parts of a backlog of recalls. Each reads thousands of records on every node.
const backlogInterval = time.Second

// givenUpInterval is the time between two searches for recalls that were given up. Each reads the index of all pending recalls.
const givenUpInterval = time.Minute
