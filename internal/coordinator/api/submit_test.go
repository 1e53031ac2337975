package api

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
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
		putInOrder(ordered, digest[:])
		putInOrder(again, digest[:])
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
