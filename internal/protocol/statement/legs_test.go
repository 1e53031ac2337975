package statement_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/statement"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// statementsInLegs runs a job in four legs, and returns the statement of each. The last is the job's.
func statementsInLegs(t *testing.T, seed uint16, executable bool) (all []*statement.Statement) {
	table, id, spec := ledgertest.NewTable(func(err error) { t.Fatal(err) }), ledger.JobID{Batch: 1}, ledgertest.Spec(ledgertest.Lasting, seed, 38)
	if table.Keyed = true; executable {
		ledgertest.AsExecutable(spec, 1000, 0)
	}
	workers := []uint32{table.Seat("north", "n", ledgertest.Player{}), table.Seat("south", "s", ledgertest.Player{})}
	table.Do(ledgertest.Command(ledgertest.Stage("mon", &pb.BatchOptions{LegSteps: 10}, spec)))
	for attempt := uint64(1); attempt <= 8; attempt++ {
		table.Do(table.Grant(id, workers[attempt%2]))
		h, _ := table.Attempt(attempt)
		run, key := table.Run(h), ledgertest.KeyOf(h.Worker)
		signed := &pb.Commitment{Root: run.GetCommit().Root}
		trace.SignCommitment(key, h.Task(), signed)
		run.GetCommit().Key, run.GetCommit().Signature = key.Public().(ed25519.PublicKey), signed.Signature
		table.Do(run)
		for _, a := range h.Job.Attempts {
			if h.Attempt = a; h.Ask() != nil {
				table.Do(table.Answer(h))
			}
		}
	}
	for _, leg := range ledger.ReadLegs(table.Store, ledger.ReadJob(table.Store, id)) {
		s, _ := ledger.ReadStatement(table.Store, ledger.ReadBatchByID(table.Store, 1), leg)
		all = append(all, s)
	}
	return all
}

func TestAStatementHoldsOnlyIfItsLegsLeadFromTheStartToTheOutput(t *testing.T) {
	for _, executable := range []bool{false, true} {
		own, other := statementsInLegs(t, 1, executable), statementsInLegs(t, 2, executable)
		for name, forge := range map[string]func(*statement.Statement){
			"":                          func(*statement.Statement) {},
			"no earlier legs":           func(s *statement.Statement) { s.EarlierLegs = nil },
			"no first leg":              func(s *statement.Statement) { s.EarlierLegs = s.EarlierLegs[1:] },
			"no third leg":              func(s *statement.Statement) { s.EarlierLegs = s.EarlierLegs[:2] },
			"legs out of order":         func(s *statement.Statement) { slices.Reverse(s.EarlierLegs[:2]) },
			"a leg of another job":      func(s *statement.Statement) { s.EarlierLegs[0] = other[3].EarlierLegs[0] },
			"a leg with one signature":  func(s *statement.Statement) { s.EarlierLegs[1].Commitments = s.EarlierLegs[1].Commitments[1:] },
			"a leg that ends elsewhere": func(s *statement.Statement) { s.EarlierLegs[1].OutputPath[0] ^= 1 },
			"the third leg as the last": func(s *statement.Statement) {
				earlier := s.EarlierLegs[:2]
				*s = *own[2]
				s.Kind, s.EarlierLegs = statement.Accepted, earlier
			},
		} {
			s, err := statement.Decode(own[3].Encode())
			if err != nil {
				t.Fatal(err)
			}
			if forge(s); (s.Check() == nil) != (name == "") {
				t.Errorf("executable %v, with %q: %v", executable, name, s.Check())
			}
		}
		if steps := own[3].Steps(); steps != 38 {
			t.Errorf("executable %v: it says that the run took %d steps", executable, steps)
		}
	}
}
