package schedule

import (
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule/explain"
	"github.com/twinstep/twinstep/internal/protocol/throughput"
	"github.com/twinstep/twinstep/internal/protocol/view"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file tells a person what the leader has heard. It changes no plan.

// KnowsWhoIsOnline reports whether a cluster of so many nodes has had time to tell this leader.
func (s *Scheduler) KnowsWhoIsOnline(nodes int) bool { return s.parts.KnowsWhoIsOnline(nodes) }

// Present returns the slots of each worker that is in touch, by id.
func (s *Scheduler) Present() map[uint32]uint32 { return s.current().Present() }

// Muster is that, with what else is known of those workers.
func (s *Scheduler) Muster() *ledgerpb.ListPresentResponse { return s.current().Muster() }

// CrashLoops returns the owners whose new machines keep dying, by name.
func (s *Scheduler) CrashLoops() []string { return s.current().CrashLoops() }

// MissingParties returns them without their dates, the largest first.
func (s *Scheduler) MissingParties() []*pb.MissingParty { return s.current().MissingParties() }

// Waits says what holds up each running batch that is held up, by its name.
func (s *Scheduler) Waits(store ledger.Reader) map[string]string { return s.reading(store).Waits() }

// LacksParties reports whether the return of a missing party could end one of [Scheduler.Waits].
func LacksParties(reason string) bool { return explain.LacksParties(reason) }

// ShortOfWeight counts the batches that wait because too little of the weight is online for a draw.
func (s *Scheduler) ShortOfWeight(store ledger.Reader) int { return s.reading(store).ShortOfWeight() }

// TrustedHoursOwed returns, by batch, how long one trusted slot would need for all that it is owed but audits.
func (s *Scheduler) TrustedHoursOwed() map[string]float64 { return s.current().TrustedHoursOwed() }

// TrustedJobsWaiting counts, by batch, the replays and finishes that no trusted worker has been given yet.
func (s *Scheduler) TrustedJobsWaiting() map[string]uint32 { return s.current().TrustedJobsWaiting() }

// WouldGainByLegs returns the hours of a run in each batch that should have been submitted with legs, by its name.
func (s *Scheduler) WouldGainByLegs() map[string]float64 { return s.current().WouldGainByLegs() }

// Activities returns what the fleet is doing for each batch that has started a job and has not ended.
// They point to the ledger's records, so no entry may be applied while they are read.
func (s *Scheduler) Activities() map[uint32]*throughput.Activity {
	all := map[uint32]*throughput.Activity{}
	for id, activity := range s.current().Activities() {
		all[id] = view.Records(activity)
	}
	return all
}

// Claim returns how far an attempt says that it is, and its worker's node, if it is running. It points to a record too.
func (s *Scheduler) Claim(attempt uint64) (_ throughput.Claim, node uint32, running bool) {
	claim, heard := s.lastHeard(attempt)
	return claim, heard.Node, heard.Running
}

// Away returns an attempt's last claim, if it may still commit and its worker is out of touch.
func (s *Scheduler) Away(attempt uint64) (last throughput.Claim, away bool) {
	claim, heard := s.lastHeard(attempt)
	return claim, heard.Away
}

func (s *Scheduler) lastHeard(attempt uint64) (throughput.Claim, explain.Heard) {
	var h ledger.Held
	var worker uint32
	s.hold(func(ledger.Reader, func()) {
		h, _ = s.ledger.Attempt(attempt)
		worker = h.GetWorker()
	})
	heard := s.current().LastHeard(worker, attempt)
	return throughput.Claim{Job: h.Job, Step: heard.Step, Ran: heard.Ran, SetAside: heard.SetAside}, heard
}
