package report

import (
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// jobsPerPage is about a second's reading. A page ends with a whole batch.
const jobsPerPage = 100_000

// Accounts returns one page of what was earned in a lab's batches over a period.
func Accounts(r ledger.Reader, lab labs.Lab, req *pb.ListAccountsRequest) (accounts []*pb.Account, nextPage []byte) {
	type key struct {
		worker  uint32
		lab     labs.Lab
		program string
	}
	found, read := map[key]*pb.Account{}, uint32(0)
	within := func(ms int64) bool { return ms != 0 && ms >= req.SinceMs && (req.UntilMs == 0 || ms < req.UntilMs) }
	for at, b := range ledger.ReadBatches(r, req.Page) {
		if read >= jobsPerPage {
			return accounts, at
		}
		if !lab.Reaches(b.Name) || b.AccountedMs < req.SinceMs || req.UntilMs != 0 && b.FirstAccountedMs >= req.UntilMs {
			continue
		}
		read += b.Jobs + b.Legs
		for _, job := range ledger.ReadRecords(r, b, nil) {
			for _, a := range job.Attempts {
				confirmedMs, reversedMs := ledger.Earned(job, a)
				if !within(confirmedMs) && !within(reversedMs) {
					continue
				}
				k := key{a.Worker, labs.Of(b.Name), string(job.Spec.Program)}
				if found[k] == nil {
					w := ledger.ReadWorker(r, a.Worker)
					found[k] = &pb.Account{Owner: w.Owner, Worker: w.Name, Lab: string(k.lab), Program: job.Spec.Program, Confirmed: &pb.Work{}, Reversed: &pb.Work{}}
					accounts = append(accounts, found[k])
				}
				if within(confirmedMs) {
					addRun(found[k].Confirmed, job.Spec, stepsTaken(job, a))
				}
				if within(reversedMs) {
					addRun(found[k].Reversed, job.Spec, stepsTaken(job, a))
				}
			}
		}
	}
	return accounts, nil
}

// stepsTaken stops at a failure. The states after it only repeat the last one.
func stepsTaken(job *ledgerpb.Job, a *ledgerpb.Attempt) uint64 {
	if job.Result.FailedStep != nil && game.HoldsAccepted(job, a) {
		return min(*job.Result.FailedStep-job.Spec.Leg.GetAfter(), game.Steps(job, a))
	}
	return game.Steps(job, a)
}

func addRun(sum *pb.Work, spec *pb.Spec, steps uint64) {
	weight := float64(spec.StateBytes) / (1 << 20)
	if program.KindOf(spec) == program.Executable {
		weight = float64(resources.Cores(spec)) // its declared state is only a digest of the process
	}
	sum.Jobs++
	sum.Steps += steps
	sum.Units += weight * float64(steps)
}
