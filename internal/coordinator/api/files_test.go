package api

import (
	"context"
	"fmt"
	"testing"

	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/spool"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

type anOperator struct{ context.Context }

func (anOperator) Value(any) any { return auth.Caller{Token: &pb.Token{}} }

type tableLedger struct{ *Table }

func (l tableLedger) View(look func(*ledger.Ledger, ledger.Reader)) { look(l.Ledger, l.Store) }
func (l tableLedger) Browse(look func(ledger.Reader) error) error   { return look(l.Store) }

func (l tableLedger) ProposeNow(_ context.Context, commands ...*ledgerpb.Command) error {
	l.Do(commands...)
	return nil
}

func (l tableLedger) ProposeEach(_ context.Context, commands ...*ledgerpb.Command) error {
	for _, command := range commands {
		l.Do(command)
	}
	return nil
}

func TestASubmissionHoldsNoCopyOfTheOutputsThatItUses(t *testing.T) {
	table := NewTable(func(err error) { t.Fatal(err) })
	pair := []uint32{table.Seat("north", "n", Player{}), table.Seat("south", "s", Player{})}
	newSpec := func() *pb.Spec { return AsExecutable(Spec(Lasting, 1, 10), 100, 10) }
	table.Do(Command(Stage("mon", nil, newSpec())))
	for _, id := range pair {
		table.Do(table.Grant(ledger.JobID{Batch: 1}, id))
		table.Do(table.Run(table.Worker(id).Held[0]))
	}
	table.Do(table.Answer(table.Worker(pair[1]).Held[0]))
	source := ledger.ReadJob(table.Store, ledger.JobID{Batch: 1})
	if len(ledger.ReadOutput(table.Store, source)) == 0 {
		t.Fatalf("the job has no small output: %v", source.Result)
	}

	lab := Lab{Ledger: tableLedger{table}}
	checker := lab.newFileChecker(t.Context(), "tue")
	checker.glance = func() *spool.Spool { return new(spool.Spool) }
	next := func() *pb.NewJob {
		return &pb.NewJob{Files: []*pb.Mount{{Name: ".", From: ".", OutputOf: "mon/" + source.Name, AlarmsLeftOut: 1}}}
	}
	var jobs []*ledgerpb.StagedJob
	for i := range 3 {
		job := &ledgerpb.StagedJob{Name: fmt.Sprint(i), Spec: newSpec()}
		if err := checker.give(job.Spec, next()); err != nil || job.Spec.Files[0].Pack.Inline != nil {
			t.Fatalf("it holds %d bytes of the output: %v", len(job.Spec.Files[0].Pack.Inline), err)
		}
		jobs = append(jobs, job)
	}
	batch, err := lab.enter(anOperator{t.Context()}, describe(&pb.SubmitRequest{Batch: "tue"}, jobs), jobs, checker.copies)
	if err != nil || batch.Jobs != 3 {
		t.Fatal(batch, err)
	}
	for _, job := range ledger.ReadJobs(table.Store, batch, nil) {
		if !content.Valid(job.Spec.Files[0].Pack) {
			t.Errorf("%s was logged without its input", job.Name)
		} else if job.Spec.Files[0].AlarmsLeftOut != 0 {
			t.Errorf("the spec of %s has a field that nobody signs", job.Name)
		}
	}
	if checker.copiedBytes = maxCopiedBytes; checker.give(newSpec(), next()) == nil {
		t.Error("the copies have no bound")
	}
}
