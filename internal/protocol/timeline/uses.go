// Package timeline says where a batch's time has gone. It has two sources.
//
// The jobs' records say when each was granted, ran and ended, in batches of any release. jobs.go sums those up, and
// path.go says why one job took its time.
//
// No record says what a slot did meanwhile. So each worker keeps a stopwatch, and each node adds up those of its own
// workers (claim.go, meter.go), says what the idle ones waited for (awaited.go), and logs a sheet of a few kilobytes for each
// running batch (sheet.go). table.go puts it all together, and findings.go words it.
//
// Workers can lie about their time. What they say is bounded, and only people are shown it. See journal/timeline.md.
package timeline

import (
	"math"
	"strings"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Use is what a slot does.
type Use = pb.SlotUse

const (
	unexplained  = pb.SlotUse_SLOT_USE_UNSPECIFIED
	computing    = pb.SlotUse_SLOT_USE_COMPUTING
	fetching     = pb.SlotUse_SLOT_USE_FETCHING
	uploading    = pb.SlotUse_SLOT_USE_UPLOADING
	answering    = pb.SlotUse_SLOT_USE_ANSWERING
	otherBatches = pb.SlotUse_SLOT_USE_OTHER_BATCHES
	trustedBusy  = pb.SlotUse_SLOT_USE_TRUSTED_BUSY
	trustedIdle  = pb.SlotUse_SLOT_USE_TRUSTED_IDLE

	forAdmission    = pb.SlotUse_SLOT_USE_IDLE_ADMISSION
	forDisk         = pb.SlotUse_SLOT_USE_IDLE_DISK
	forMemory       = pb.SlotUse_SLOT_USE_IDLE_MEMORY
	forTurn         = pb.SlotUse_SLOT_USE_IDLE_TURN_TO_FETCH
	withheld        = pb.SlotUse_SLOT_USE_IDLE_WITHHELD
	forConnection   = pb.SlotUse_SLOT_USE_IDLE_CONNECTION
	forStanding     = pb.SlotUse_SLOT_USE_IDLE_STANDING
	unfit           = pb.SlotUse_SLOT_USE_IDLE_UNFIT
	forStart        = pb.SlotUse_SLOT_USE_IDLE_START
	forCoordinators = pb.SlotUse_SLOT_USE_IDLE_COORDINATORS
	forLastRuns     = pb.SlotUse_SLOT_USE_IDLE_LAST_RUNS
	forUploads      = pb.SlotUse_SLOT_USE_IDLE_UPLOADS
	forCheckers     = pb.SlotUse_SLOT_USE_IDLE_CHECKERS
	forTrusted      = pb.SlotUse_SLOT_USE_IDLE_TRUSTED_REPLAYS
	forDisputes     = pb.SlotUse_SLOT_USE_IDLE_DISPUTES
	forLostRuns     = pb.SlotUse_SLOT_USE_IDLE_LOST_RUNS
	paused          = pb.SlotUse_SLOT_USE_IDLE_PAUSED
	heldUp          = pb.SlotUse_SLOT_USE_IDLE_HELD_UP
	noBatch         = pb.SlotUse_SLOT_USE_IDLE_NO_BATCH

	// A worker can claim only the uses below this.
	claimedUses = forConnection + 1
	uses        = trustedIdle + 1
)

// Amounts has a number for each use.
type Amounts [uses]float64

// useWords is in the order in which uses are shown. Those of idle slots follow "waiting for".
var useWords = []struct {
	use   Use
	words string
}{
	{computing, "computing"},
	{fetching, "fetching programs and inputs"},
	{uploading, "uploading outputs and states"},
	{answering, "packing outputs, or answering the referee"},
	{otherBatches, "working for other batches"},
	{forStart, "the batch's first grant"},
	{forAdmission, "an admission test"},
	{forTurn, "their turn to fetch the shared inputs"},
	{forCoordinators, "the coordinators to hand out work"},
	{heldUp, "the end of a holdup"},
	{forCheckers, "other parties to check results"},
	{forLastRuns, "the last runs, on other machines"},
	{forUploads, "outputs to be uploaded"},
	{forLostRuns, "runs that were lost or late"},
	{forDisputes, "disputes"},
	{forTrusted, "trusted replays"},
	{forMemory, "their machine's memory"},
	{forDisk, "their machine's disk"},
	{forConnection, "a connection to a coordinator"},
	{paused, "the batch to be resumed"},
	{noBatch, "a batch"},
	{unfit, "a job that their machine can run"},
	{forStanding, "their machine to be let work"},
	{withheld, "their machine to stop pausing or draining"},
	{trustedBusy, "trusted, and busy"},
	{trustedIdle, "trusted, and idle"},
}

func idle(use Use) bool { return forAdmission <= use && use <= noBatch }

// ByName gives amounts the words that they have in JSON and in metrics. The sum of those in waits is "idle" in all.
func (a *Amounts) ByName() (all, waits, trusted map[string]float64) {
	all, waits, trusted = map[string]float64{"idle": 0}, map[string]float64{}, map[string]float64{}
	for _, u := range useWords {
		switch name, amount := strings.ToLower(strings.TrimPrefix(u.use.String(), "SLOT_USE_")), a[u.use]; {
		case idle(u.use):
			waits[strings.TrimPrefix(name, "idle_")], all["idle"] = amount, all["idle"]+amount
		case Trusted(u.use):
			trusted[strings.TrimPrefix(name, "trusted_")] = amount
		default:
			all[name] = amount
		}
	}
	return all, waits, trusted
}

// Trusted reports whether a use is that of a trusted slot. Those are in no share, and do not count toward the limit.
func Trusted(use Use) bool { return use == trustedBusy || use == trustedIdle }

// busy reports whether a use is work for some batch.
func busy(use Use) bool { return computing <= use && use <= answering }

// offered reports whether a slot with this use counts as being there.
func offered(use Use) bool { return !Trusted(use) && use != withheld && use != forStanding }

// Count sums up the slots that have each use.
func (a *Amounts) Count() *pb.SlotCount {
	var rest float64
	for use, slots := range a {
		if Use(use) != forTurn && idle(Use(use)) && offered(Use(use)) {
			rest += slots
		}
	}
	// Rounding the running sum keeps the whole right.
	var sum, rounded float64
	next := func(slots float64) uint32 {
		before := rounded
		sum += max(slots, 0)
		rounded = math.Round(sum)
		return uint32(rounded - before)
	}
	return &pb.SlotCount{
		Running: next(a[computing] + a[answering]), Staging: next(a[fetching] + a[forTurn]), Uploading: next(a[uploading]), Idle: next(rest),
		TrustedBusy: next(a[trustedBusy]), TrustedIdle: next(a[trustedIdle]),
	}
}
