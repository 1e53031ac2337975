package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var ownPages = regexp.MustCompile(`(?m)^Rss(?:Anon|Shmem):\s+(\d+) kB`)

// memoryOf returns the memory of a process and its children, leaving out the
// pages of the binary, which they share.
func memoryOf(pid string) (total int) {
	status, _ := os.ReadFile("/proc/" + pid + "/status")
	for _, match := range ownPages.FindAllSubmatch(status, -1) {
		kB, _ := strconv.Atoi(string(match[1]))
		total += kB << 10
	}
	lists, _ := filepath.Glob("/proc/" + pid + "/task/*/children")
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for _, child := range strings.Fields(string(children)) {
			total += memoryOf(child)
		}
	}
	return total
}

// peakMemory follows a process until ctx ends.
func peakMemory(ctx context.Context, p *local.Process) (peak int) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		peak = max(peak, memoryOf(strconv.Itoa(p.ID())))
	}
	return peak
}

var stateMiBFlag = flag.Int("state-mib", 1, "the size of a large job's state")

// Small states bound only the runtime's own memory, so .ci/run repeats this with states
// that outweigh it. With -state-mib 256 it needs 12 GB of memory and 20 GB of disk.
func TestLargeStatesGoThroughADisputeInBoundedMemoryWhileSmallJobsFlow(t *testing.T) {
	long.Test(t)
	t.Parallel()
	stateMiB, nodes := *stateMiBFlag, 1
	if stateMiB > 1 {
		nodes = 3
	}
	const steps, wrongStep = 260, 150
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, dir := t.Context(), t.TempDir()
	cluster, err := local.Start(ctx, "twinstep", dir, nodes)
	must(err)
	defer cluster.Stop()
	c := cluster.Client
	code, err := os.ReadFile("testdata/wide.wasm")
	must(err)
	_, err = c.AddProgram(ctx, "wide", client.Program{Builds: map[string][]byte{"wasm": code}, StepLimit: time.Minute})
	must(err)

	measuring, stopMeasuring := context.WithCancel(ctx)
	var meters sync.WaitGroup
	defer meters.Wait()
	defer stopMeasuring()
	measure := func(p *local.Process, limitBytes int) {
		meters.Go(func() {
			peak := peakMemory(measuring, p)
			if t.Logf("%s peaked at %d MB, of %d allowed", p.Name, peak/1e6, limitBytes/1e6); peak == 0 || peak > limitBytes && !local.WithRaceDetector() {
				t.Fail()
			}
		})
	}
	hire := func(w local.Worker) *local.Process {
		w.Owner = w.Name
		p, err := cluster.AddWorker(ctx, w)
		must(err)
		return p
	}
	for _, node := range cluster.Coordinators {
		measure(node, 16*stateMiB<<20+300e6)
	}

	began := time.Now()
	var jobs []client.Job
	for i := range 3 {
		jobs = append(jobs, client.Job{Name: fmt.Sprint("j", i), Program: "wide", Steps: steps, Input: fmt.Append(nil, stateMiB, " ", i)})
	}
	_, err = c.Submit(ctx, "large", jobs, nil)
	must(err)
	hire(local.Worker{Name: "rogue", Misbehave: fmt.Sprint("lie:step=", wrongStep)})
	must(cluster.Until(ctx, "the liar to commit", func() (bool, error) {
		said, err := cluster.Workers()[0].Misdeeds()
		return len(said) > 0, err
	}))
	for _, name := range []string{"north", "south"} {
		measure(hire(local.Worker{Name: name}), 4*stateMiB<<20+100e6)
		must(c.DeclareOwner(ctx, name, 128)) // only they have room for the large jobs, so they must hold the weight for a draw
	}
	for _, name := range []string{"east", "west"} {
		hire(local.Worker{Name: name, MemoryBytes: 101e6})
	}

	var waits []time.Duration
	var large *pb.Batch
	for ; large == nil || client.Ended(large) < large.Jobs || large.OpenDisputes > 0; time.Sleep(200 * time.Millisecond) {
		name, submitted := fmt.Sprint("small-", len(waits)), time.Now()
		_, err = c.Submit(ctx, name, []client.Job{{Name: "j", Program: "ocean", Steps: 1000, Input: []byte("nx=16 ny=16 seed=7 wind=100")}}, nil)
		must(err)
		_, err = c.Wait(ctx, name)
		must(err)
		waits = append(waits, time.Since(submitted))
		large, err = c.Batch(ctx, "large")
		must(err)
	}
	slices.Sort(waits)
	t.Logf("the large jobs took %v; %d small ones took %v at the median, and %v at most", time.Since(began), len(waits), waits[len(waits)/2], waits[len(waits)-1])

	verdicts := 0
	for v, err := range c.Verdicts(ctx, "large") {
		must(err)
		if verdicts++; v.Worker != "rogue" || v.Ruling.Step != wrongStep {
			t.Errorf("the verdict is %v", v)
		}
	}
	if large.Accepted != large.Jobs || verdicts == 0 {
		t.Errorf("there are %d verdicts on %v", verdicts, large)
	}
	for _, job := range jobs {
		story, err := c.Job(ctx, "large", job.Name)
		must(err)
		for _, a := range story.Job.Attempts {
			if a.Silent || a.State == pb.AttemptState_ATTEMPT_STATE_TIMED_OUT {
				t.Errorf("an attempt was timed out in %v", story.Job)
			}
		}
	}
}
