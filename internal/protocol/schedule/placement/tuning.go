package placement

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
)

// The leader's own loop.
const (
	// MaxTick is the most that one Plan advances the scheduler's clock. If the
	// leader is paused or overloaded, its timeouts slow down with it.
	MaxTick = 200 * time.Millisecond
	// While someone is waiting for the log, this many commits fit in one of their runs. A job
	// needs six in a row. Otherwise they are MaxTick apart.
	commitsPerRun = 6
	// From the end of one run to the start of its check, the log takes about as long as this many plans.
	plansPerCheck = 4
	// Each plan moves the estimate of how late plans come by this share of the difference.
	overdueStep = 0.25
	// With this many disputes open in a batch, someone is waiting for the log.
	backlogOfDisputes = 64
	// A batch with a deadline has its age logged this many times, and at least this often.
	agesPerDeadline, longestBetweenAges = 100, 30 * time.Second
	// Sweeps are this far apart for each worker and attempt, and so many times as far once things
	// have settled. That keeps them to a few percent of a core on any fleet. Rankings are a cheaper kind of sweep.
	settledSweeps                       = 4
	sweepTimePerItem, rankTimePerWorker = 10 * time.Microsecond, 4 * time.Microsecond
	// Up to this many batches are all looked at in every plan. More stand in line, which is put in order this seldom for each.
	FewBatches, lineTimePerBatch = 32, 20 * time.Microsecond
	// This many workers that have found no work are still offered some in every plan.
	mostAwake = 64
	// A smaller fleet than this is ranked afresh each time.
	leastToAmend = 1000
	// A node that is down must be noticed well before its workers count as absent.
	longestSweepInterval = estimate.AbsentAfter / 4
	// While no node is, runs of over 20 minutes can do with still fewer sweeps.
	longestCalmSweepInterval = estimate.AbsentAfter
	// A smaller fleet than this stays in the processor's cache.
	leastToWarm = 4096
	// In a fleet of this size, a party is ranked by as many of its workers as it owes runs, and this many more: those that come free first.
	leastToSample, sampledWorkers = 256, 4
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
)

// Handing out work.
const (
	// A batch's last jobs, this many for each slot of the fleet, all start before any
	// more checks do. The checks then keep the fleet busy until the end. No job ends
	// while these run, so with more of them a batch would seem stuck for several runs.
	lastJobsPerSlot = 1
	// If they are short, they are as many as take this long. Their checks have to be drawn before the queues are empty.
	lastJobsLast = estimate.Lead / 2
	// A batch waits for its sample once this many of those jobs are said to have failed
	// and none has succeeded, but for no longer than this.
	failuresToHold, longestHold = 3, 30 * time.Second
	// A party that has lost this many runs of a job is not waited for again, if the referee can stand in.
	lossesOfOneJob = 2
	// One ranking serves until its draws have added about one run to this share of the slots.
	drawsPerSlot = 1.0 / 8
	// Parties in doubt start no jobs while the others hold this share of the weight that is online.
	leastStarters = 0.4
	// After that, the others rank so many runs later in the draws.
	keptForRuns = 2
	// A party that would have to set a run aside ranks this part of a run later than an idle one.
	runPerOvertaking = 8
	// A small batch of so few jobs chooses its workers.
	mostJobsToChoose = estimate.MaxSearch / 4
)

// Offers.
const (
	// A job is offered when the run before it has this part left, and the time for so many fetches on a usual link, and for the offer to arrive.
	runPerOffer, fetchesAhead, offerDelay = 4, 2, 5 * time.Second
)

// Budgets. A slot is one that the operator declared.
const (
	// An owner starts no new job while it has this many unconfirmed attempts for each slot.
	unconfirmedPerSlot = 4
	// A heartbeat reaches the leader at most this long after what its report has had logged, unless a node is in trouble.
	heartbeatLag = time.Second
	// A volunteer is served after the others until it has been there for this many runs.
	newForRuns = 8
	// Until then it leaves each run to the others for this part of its length.
	newcomerWaitsPerRun = 4
)

// Critical jobs.
const (
	// From this length on, a run is kept from owners that have shown nothing.
	costlyRun = 5 * time.Minute
	// An owner on probation starts one run for each this many of its slots, and this many more for each that has signed a section.
	slotsPerFirstRun, runsPerSigned = 64, 8
	// One whose runs all come to nothing rests this many times as long after each further try.
	restPerTry = 4
	// Among at least this many workers, a wide job waits for a good place. It takes one that costs this many times its wait so far.
	workersToChooseFrom, delayPerWait = 4, 2
	// A batch goes on to its later jobs until one such is waiting for each this many places.
	placesPerPassedJob = 32
	// A draw that bounds no odds is held among one party in this many, unless its job has had so many draws.
	partiesPerQuickOne, quickDrawsPerJob = 8, 2
)

// Waiting.
const (
	// A batch that stands still turns unstaged workers away for this long, unless one of them is staging.
	longestRefusal = time.Minute
)

// backlogInterval is the least time between two parts of a backlog of recalls. Each reads thousands of records on every node.
const backlogInterval = time.Second

// givenUpInterval is the time between two searches for recalls that were given up. Each reads the index of all pending recalls.
const givenUpInterval = time.Minute
