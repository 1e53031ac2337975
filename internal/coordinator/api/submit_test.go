package api

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/coordinator/blobsync"
	"github.com/twinstep/twinstep/internal/coordinator/verifier"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The bad jobs come first in the file, and are also the longest.
func TestABatchBeginsWithASampleOfAllItsJobs(t *testing.T) {
	const jobs, bad, batches = 2000, 100, 100
	submitted := make([]*ledgerpb.StagedJob, jobs)
	for i := range submitted {
		submitted[i] = &ledgerpb.StagedJob{Name: fmt.Sprintf("%04d", i), Spec: &pb.Spec{Steps: uint64(jobs - i)}}
	}
	badInSamples := 0
	for batch := range byte(batches) {
		digest := sha256.Sum256([]byte{batch})
		ordered, again := slices.Clone(submitted), slices.Clone(submitted)
		schedule.PutInOrder(ordered, digest[:])
		schedule.PutInOrder(again, digest[:])
		sample, rest := ordered[:ledger.SampleJobs], ordered[ledger.SampleJobs:]
		others := slices.DeleteFunc(slices.Clone(submitted), func(job *ledgerpb.StagedJob) bool { return slices.Contains(sample, job) })
		if !slices.Equal(ordered, again) || !slices.Equal(rest, others) {
			t.Fatal("the order differs between nodes, or the other jobs have moved")
		}
		for _, job := range sample {
			if job.Spec.Steps > jobs-bad {
				badInSamples++
			}
		}
	}
	if expected := batches * ledger.SampleJobs * bad / jobs; badInSamples < expected/2 || badInSamples > 2*expected {
		t.Errorf("the samples held %d bad jobs, where chance gives %d", badInSamples, expected)
	}
}

func TestDeclaredLengthsDecideTheOrderAndTheDigest(t *testing.T) {
	batch := func(lengths ...int64) (jobs []*ledgerpb.StagedJob, digest []byte) {
		for i, ms := range lengths {
			jobs = append(jobs, &ledgerpb.StagedJob{Name: fmt.Sprint(i), RunMs: ms, Spec: &pb.Spec{Steps: uint64(9 - i), Input: &pb.Content{}}})
		}
		return jobs, digestOfJobs(jobs, (*pb.Mount).GetRoot)
	}
	jobs, digest := batch(1, 3, 2)
	if _, other := batch(1, 2, 3); slices.Equal(digest, other) {
		t.Error("a submission in another order could complete this one")
	}
	if schedule.PutInOrder(jobs, digest); jobs[0].Name+jobs[1].Name+jobs[2].Name != "120" {
		t.Errorf("the longest do not start first: %v", jobs)
	}
}

func TestAllJobsDeclareTheirLengthOrNone(t *testing.T) {
	for _, c := range []struct {
		first, job int64
		ok         bool
	}{{0, 0, true}, {5, 7, true}, {0, 7, false}, {5, 0, false}, {5, -1, false}, {5, maxRunTime.Milliseconds() + 1, false}} {
		if err := checkRunTime(&pb.NewJob{RunMs: c.job}, &pb.NewJob{RunMs: c.first}); (err == nil) != c.ok {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// interruptedLedger calls then after its first entry, and returns what that does.
type interruptedLedger struct {
	tableLedger
	then *func() error
}

func (l interruptedLedger) ProposeEach(_ context.Context, commands ...*ledgerpb.Command) error {
	for _, command := range commands {
		l.Do(command)
		then := *l.then
		*l.then = func() error { return nil }
		if err := then(); err != nil {
			return err
		}
	}
	return nil
}

func TestAllJobsOfABatchCountFromOneSecondHoweverManyTriesLoggedThem(t *testing.T) {
	const jobs, early, late = 5000, 1_800_000_000, 1_800_000_100
	try := func(table *ledgertest.Table, second int64, afterFirstEntry func() error) error {
		lab := Lab{Ledger: interruptedLedger{tableLedger{table}, &afterFirstEntry}}
		var staged []*ledgerpb.StagedJob
		for i := range jobs {
			staged = append(staged, &ledgerpb.StagedJob{Name: fmt.Sprint(i), Spec: ledgertest.AsExecutable(ledgertest.Spec(ledgertest.Lasting, 1, 10), 100, 10)})
		}
		(&fileChecker{nowNs: second * 1e9}).setClocks(staged, 0)
		_, err := lab.enter(anOperator{t.Context()}, describe(&pb.SubmitRequest{Batch: "mon"}, staged), staged, copies{})
		return err
	}
	dies, goesOn := func() error { return errors.New("the node has died") }, func() error { return nil }
	for name, play := range map[string]func(*ledgertest.Table) error{
		"after a crash": func(table *ledgertest.Table) error {
			try(table, early, dies)
			return try(table, late, goesOn)
		},
		"on a node whose clock is behind": func(table *ledgertest.Table) error {
			try(table, late, dies)
			return try(table, early, goesOn)
		},
		"overtaken by a try that then crashes": func(table *ledgertest.Table) error {
			return try(table, early, func() error { try(table, late, dies); return nil })
		},
	} {
		table := ledgertest.NewTable(func(err error) { t.Fatal(err) })
		if err := play(table); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		seconds := map[uint32]int{}
		for _, job := range ledger.ReadJobs(table.Store, ledger.ReadBatch(table.Store, "mon"), nil) {
			seconds[job.Spec.Submitted]++
		}
		if seconds[late] != jobs { // the earlier second might be before the inputs of the later try
			t.Errorf("%s: the jobs count from %v", name, seconds)
		}
	}
}

func TestANodesOwnFailureIsNeverCalledTheJobsMistake(t *testing.T) {
	for _, failure := range []error{blob.ErrFull, blob.ErrUnreadable, &fs.PathError{Op: "open", Err: syscall.EMFILE}} {
		table := ledgertest.NewTable(func(err error) { t.Fatal(err) })
		lab := Lab{Ledger: tableLedger{table}, Blobs: failingBlobs{failure: failure}, Guard: openGuard{}, Referee: idleReferee{}}
		job := &pb.NewJob{Name: "a", Program: "ocean", Steps: 1, Source: &pb.NewJob_InputBlob{InputBlob: content.Of(make([]byte, 1<<20))}}
		_, err := lab.Submit(anOperator{t.Context()}, &pb.SubmitRequest{Batch: "mon", Jobs: []*pb.NewJob{job}})
		if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("no other node would be tried after: %v", err)
		}
	}
}

type failingBlobs struct {
	*blobsync.Syncer
	failure error
}

func (b failingBlobs) Size(blob.Digest) (uint64, error) { return 0, b.failure }

type openGuard struct{ *auth.Guard }

func (openGuard) MayName(*pb.Token, blob.Digest) bool { return true }

type idleReferee struct{ *verifier.Verifier }

func (idleReferee) SumsBytes(context.Context, *pb.Spec) (int, error) { return 0, nil }

func (idleReferee) StateSizer(context.Context, *pb.Spec) (func(context.Context, ...[]byte) ([]uint64, error), error) {
	return nil, nil
}

// watchedUploads fails if an input is read while no memory has been set aside for it.
type watchedUploads struct {
	*blobsync.Syncer
	idleReferee
	size     uint64
	reserved *bool
}

func (u watchedUploads) Size(blob.Digest) (uint64, error) { return u.size, nil }

func (u watchedUploads) AwaitMemory(context.Context, *pb.Spec) (func(), error) {
	*u.reserved = true
	return func() { *u.reserved = false }, nil
}

func (u watchedUploads) ReadUpload(*pb.Content) ([]byte, error) {
	if !*u.reserved {
		return nil, errors.New("it was read outside every budget")
	}
	return nil, nil
}

func TestALargeInputIsReadOnlyOnceThereIsMemoryForIt(t *testing.T) {
	uploads := watchedUploads{size: 100 << 20, reserved: new(bool)}
	lab := Lab{Blobs: uploads, Referee: uploads, Guard: openGuard{}}
	job := &pb.NewJob{Name: "a", Program: "p", Steps: 1, Source: &pb.NewJob_InputBlob{InputBlob: &pb.Content{Sha256: make([]byte, sha256.Size), Size: uploads.size}}}
	specify := func(b *pb.Bundle) error {
		p := &pinned{&pb.Program{Bundle: b}, func(context.Context, ...[]byte) ([]uint64, error) { return []uint64{8}, nil }}
		_, err := lab.specify(anOperator{t.Context()}, job, inputsOf([]*pb.NewJob{job})[0], programsNamed{byReference: map[string]*pinned{"p": p}})
		return err
	}
	for _, b := range []*pb.Bundle{nil, {MemoryBytes: 1 << 20, DiskBytes: 1 << 20}} {
		if err := specify(b); err != nil || *uploads.reserved {
			t.Errorf("%v: %v, and memory is still reserved: %v", b, err, *uploads.reserved)
		}
	}
	if err := specify(&pb.Bundle{MemoryBytes: 1 << 43}); err == nil || !strings.Contains(err.Error(), "can spare") {
		t.Errorf("a job that fits no coordinator: %v", err)
	}
}
