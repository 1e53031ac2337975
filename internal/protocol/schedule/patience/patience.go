// Package patience decides when to stop waiting: for a run (deadline.go), for an answer (answers.go), or for a
// member that owes a root (heard.go). It looks at a run only when its worker's alarm rings (alarm.go).
//
// It also decides which of a job's wants are due, and files the job in a lane (file.go). It never chooses a worker.
package patience

import (
	"math/rand/v2"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/view"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A Supervisor is not safe for concurrent use.
type Supervisor struct {
	estimate.State
	Rand     *rand.Rand
	Commands []*ledgerpb.Command // of this plan

	// The lanes that belong to no batch, beside the replays.
	Audits   estimate.Lane // jobs that wait for a trusted worker with nothing else to do
	Hurried  estimate.Lane // those that an idle trusted slot would end sooner
	Troubled estimate.Lane // those that are owed a root, have had a mishap, or wait for a replay that only accuses
	Old      oldRecalls    // those that wait for idle slots

	Unheard     int  // jobs that are owed a root
	OwedReplays int  // that trusted workers may have to make for those
	WorkForAll  bool // has come up since the last plan
	Young       bool // a young batch has runs to give, in this plan

	// Whether there were spare trusted machines at the last sweep, and whether one had a free slot.
	hasSpare, spareIsIdle bool

	alarms                 alarms
	questions              []*estimate.Attempt // see [Supervisor.noteQuestion]
	peakCongestion, peakAt time.Duration       // the most of late that the lag has added to timeouts
	tickedAt               time.Duration

	forgotten  map[view.Stillness]int // by how many searches in a row
	searchedAt time.Duration
}

// New returns one that waits for nothing yet. The seed only shuffles the order in which jobs and workers are served.
func New(state estimate.State, seed [32]byte) Supervisor {
	return Supervisor{
		State: state, Rand: rand.New(rand.NewChaCha8(seed)),
		Audits: estimate.Lane{Kind: estimate.ForReplay}, Hurried: estimate.Lane{Kind: estimate.ForReplay}, Troubled: estimate.Lane{Kind: estimate.ForWatch},
	}
}
