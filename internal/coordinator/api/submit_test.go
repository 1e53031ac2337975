package api

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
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
