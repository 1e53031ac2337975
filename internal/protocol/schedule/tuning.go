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
	// The time between commits while someone is waiting for the log. Otherwise it is MaxTick.
	shortCommitInterval = 10 * time.Millisecond
	// A plan, and so an entry of the log, has at most this many commands.
	maxCommands = 4096
	// Sweeps are this far apart for each worker and attempt, which keeps them to a
	// few percent of a core on any fleet.
	sweepTimePerItem = 10 * time.Microsecond
	// A batch that is half submitted for this long has lost its submitter.
	abandonedAfter = time.Hour
)

// Handing out work.
const (
	// MaxSlots is the most that one worker may offer.
	MaxSlots = 1024
	// lead is the work kept queued for each slot: enough to ride out a lost message
	// or an election. That is a dozen short runs, and nothing behind a long run until
	// it is nearly done.
	lead = 2 * time.Second
	// A slot's queue holds at most this many attempts. A worker's window also starts
	// at this many slots.
	maxQueued = 64
	// Runs shorter than this cost less than the messages about them, so several are
	// granted together.
	briefRun = 100 * time.Millisecond
	// The whole fleet has at most this many attempts waiting for a slot, and a batch of
	// brief runs this many jobs open. More would only queue at the nodes.
	maxAhead = 16_384
	// A batch's last jobs, this many for each slot of the fleet, all start before any
	// more second attempts do. Those then keep the fleet busy until the end.
	lastJobsPerSlot = 2
)

// The draw for second attempts.
const (
	// A draw has one extra ticket for this many jobs, so that it does not wait for its slowest owner.
	jobsPerExtraTicket = 5
	// The fleet counts as idle when owners with this share of its weight have nothing to run.
	idleShare = 0.75
)

// Waiting.
const (
	usualDelay = 400 * time.Millisecond
	// A lease allows this many times the expected run time.
	leaseRuns = 3
	// Timeouts make a job's lease at most this many times as long, or stallers could hold it all night.
	maxLeaseFactor = 16
	// A worker that has yet to finish a run may be this many times as slow as the typical one.
	unknownSlowness = 4
	// A run is late once it has taken this many times what was expected.
	lateRuns = 1.25
	// Answers are not late while they may be waiting behind a backlog of disputes.
	timePerDispute = time.Millisecond
	// The slowest that a worker is expected to copy, hash and save a state.
	diskBytesPerSecond = 8 << 20
	// The slowest that a worker is expected to download or upload.
	linkBytesPerSecond = 128 << 10
	// When the whole fleet is slow to answer, timeouts grow by this many times its lateness.
	congestionFactor = 24
	// A worker that is not heard from for this long is offline. It is also how long a
	// worker gets to find another node, when its own or the leader has gone.
	absentAfter = 20 * time.Second
)
