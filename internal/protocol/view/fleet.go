package view

import (
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/fit"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Party is one voice in the draws.
type Party struct {
	Name                       string
	Weight                     uint32
	Invited, InDoubt, MayStart bool
}

func ofParty(l *ledger.Ledger, p *ledger.Party) Party {
	return Party{Name: p.Name, Weight: p.Weight(), Invited: p.Invited, InDoubt: p.InDoubt(), MayStart: l.MayStart(p.Name)}
}

// An Owner is as the operator has declared it.
type Owner struct {
	Name, Party     string
	Declared        uint32 // slots, or zero
	Interchangeable bool
}

func ofOwner(o *ledgerpb.Owner) Owner {
	return Owner{Name: o.Name, Party: o.Party, Declared: o.Slots, Interchangeable: o.Interchangeable}
}

// A Worker is one's standing.
type Worker struct {
	Id                         uint32
	SuspicionMilli, KeyChanges uint32

	Trusted, Suspect, Removed bool
	MayWork, MayStage         bool
	HasVouched                bool // for a result
	IsNode                    bool // it is a coordinator's own

	OwnerName, PartyName string
	tests                *ledger.Worker
}

// tests are copies of all that decides which jobs a worker may run. Most workers have the same, and share one, which stays in the processor's cache.
type tests struct {
	copies map[string]*ledger.Worker
	key    []byte
}

func (t *tests) of(r *ledger.Worker) *ledger.Worker {
	flags := func(set ...bool) (b byte) {
		for _, is := range set {
			if b <<= 1; is {
				b++
			}
		}
		return b
	}
	t.key = append(t.key[:0], flags(r.Owner == Referee, r.Trusted, trust.HasDrifted(r.Worker)))
	for _, a := range r.Admissions {
		t.key = append(append(t.key, flags(a.PassesNeeded > 0, a.HasFailed), byte(len(a.Program))), a.Program...)
	}
	if known := t.copies[string(t.key)]; known != nil {
		return known
	}
	const mostCopies = 4096
	if t.copies == nil || len(t.copies) >= mostCopies {
		t.copies = map[string]*ledger.Worker{}
	}
	record := &ledgerpb.Worker{Trusted: r.Trusted, SharesDrift: r.SharesDrift, ShowedDrift: r.ShowedDrift}
	if r.Owner == Referee {
		record.Owner = Referee
	}
	for _, a := range r.Admissions {
		record.Admissions = append(record.Admissions, proto.CloneOf(a))
	}
	t.copies[string(t.key)] = &ledger.Worker{Member: &roster.Member{Worker: record}}
	return t.copies[string(t.key)]
}

func ofWorker(l *ledger.Ledger, r *ledger.Worker, tests *tests) Worker {
	return Worker{
		Id: r.Id, SuspicionMilli: r.SuspicionMilli, KeyChanges: r.KeyChanges, Trusted: r.Trusted, Suspect: r.Suspect(), Removed: r.Removed,
		MayWork: l.MayWork(r), MayStage: l.MayStage(r), HasVouched: r.Vouched > 0, IsNode: r.Owner == Referee,
		OwnerName: r.Owner, PartyName: r.Party(), tests: tests.of(r),
	}
}

// Admitted reports whether a worker may run a program.
func (w *Worker) Admitted(program []byte) bool { return w.tests.Admitted(program) }

// Drifts reports whether it has lost that right, until it has passed more tests.
func (w *Worker) Drifts(program []byte) bool { return w.tests.Admission(program).GetPassesNeeded() > 0 }

// HasDrifted reports whether it ever has.
func (w *Worker) HasDrifted() bool { return trust.HasDrifted(w.tests.Worker) }

// TrustedWith reports whether its run of a job would be a trusted replay.
func (w *Worker) TrustedWith(job *pb.Spec) bool { return trust.With(w.tests.Worker, job) }

// Fit is [fit.Of].
func (w *Worker) Fit(c *pb.Capacity, job, shared *pb.Spec) fit.Fit {
	return fit.Of(w.tests, c, job, shared)
}

// FitToCheck is [fit.ToCheck].
func (w *Worker) FitToCheck(c *pb.Capacity, job *pb.Spec) fit.Fit {
	return fit.ToCheck(w.tests, c, job)
}
