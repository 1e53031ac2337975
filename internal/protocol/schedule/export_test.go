package schedule

import ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"

// CheckCalmWorkers applies the rules of waiting to the workers that the last plan left alone. It
// returns how many runs those have, and what the rules would have proposed.
func (s *Scheduler) CheckCalmWorkers() (runs int, missed []*ledgerpb.Command) {
	p := s.parts
	planned := p.Commands
	p.Commands = nil
	for _, w := range p.Workers {
		if !w.Uneasy && !w.Stale {
			runs += len(w.Queue)
			p.Check(w)
		}
	}
	missed, p.Commands = p.Commands, planned
	return runs, missed
}
