package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var asideMiB = flag.Int("aside-mib", 96, "the memory of the runs that are set aside")

// The model takes MIB, and after a quarter of its DAYS as much MORE, as fast as it can.
const growingModel = `#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int main(int n, char **v) {
  long mib = atol(v[1]), more = atol(v[2]), days = atol(v[3]);
  unsigned long x = atol(v[4]), *field = malloc(mib << 20), sum = 0;
  unsigned char *late = 0;
  memset(field, 1, mib << 20);
  FILE *log = fopen("log", "w");
  for (long day = 0; day < days; day++) {
    if (day == days / 4 && more) memset(late = malloc(more << 20), x | 1, more << 20);
    for (long i = 0; i < mib * 100000; i++) x ^= x << 13, x ^= x >> 7, x ^= x << 17, field[i] += x;
    fprintf(log, "%lu\n", x), fflush(log);
  }
  for (long i = 0; i < mib << 17; i++) sum += field[i];
  for (long i = 0; i < more << 20; i += 4096) sum += late[i];
  fprintf(log, "%lu\n", sum);
}
`

// A crowding is a cluster with that model, and a worker, north, whose memory is just enough for so many of its runs.
type crowding struct {
	*realProgram
	north *local.Process
	args  map[[2]string][]string // by batch and job
}

func newCrowding(t *testing.T, runs uint64) *crowding {
	long.Test(t)
	if _, err := exec.LookPath("gcc"); err != nil {
		t.Skip("it needs gcc")
	}
	jailtest.Require(t, jail.Probe())
	t.Parallel()
	c := &crowding{realProgram: &realProgram{site: startSite(t, 1), home: t.TempDir()}, args: map[[2]string][]string{}}
	c.must(os.WriteFile(filepath.Join(c.home, "model.c"), []byte(growingModel), 0o600))
	c.shell(fmt.Sprintf("gcc -O1 -o model model.c && twinstep program add model --jail-only --trial-time 10m --memory-mib %d -- ./model %d 0 8 1", *asideMiB*5/2, *asideMiB))
	added, err := c.Client.Program(t.Context(), "model")
	c.must(err)
	if peak := added.Bundle.PeakBytes >> 20; peak < uint64(*asideMiB) || peak > uint64(*asideMiB)+16 {
		t.Fatalf("the trial's peak is %d MiB", peak)
	}
	one := resources.ToRun(&pb.Spec{Bundle: added.Bundle}, nil)
	limit := worker.OwnBytes + one.MemoryBytes() + (runs-1)*one.RunBytes + 1<<20
	c.north, err = c.AddWorker(t.Context(), local.Worker{Name: "north", Owner: "north", Slots: 4, MemoryBytes: limit})
	c.must(err)

	var meter sync.WaitGroup
	meter.Go(func() {
		// The worker's own memory is left out, since the race detector multiplies it.
		peak := peakOfJails(t.Context(), c.north)
		if t.Logf("its jails held %d MB of the %d that are for jobs", peak/1e6, (limit-worker.OwnBytes)/1e6); peak == 0 || peak > limit-worker.OwnBytes {
			t.Fail()
		}
	})
	t.Cleanup(meter.Wait)
	return c
}

// peakOfJails follows the memory files of a worker's children until ctx ends. A pass takes time, in which
// one may go and another grow. So each file counts with the lesser of its sizes in two passes.
func peakOfJails(ctx context.Context, p *local.Process) (peak uint64) {
	var before map[uint64]uint64
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		now, total := map[uint64]uint64{}, uint64(0)
		lists, _ := filepath.Glob("/proc/" + strconv.Itoa(p.ID()) + "/task/*/children")
		for _, list := range lists {
			children, _ := os.ReadFile(list)
			for _, child := range strings.Fields(string(children)) {
				files, _ := filepath.Glob("/proc/" + child + "/fd/*")
				for _, file := range files {
					var stat syscall.Stat_t
					if name, _ := os.Readlink(file); strings.HasPrefix(name, "/memfd:") && syscall.Stat(file, &stat) == nil {
						now[stat.Ino] = uint64(stat.Blocks) * 512
					}
				}
			}
		}
		for file, bytes := range now {
			total += min(bytes, before[file])
		}
		peak, before = max(peak, total), now
	}
	return peak
}

func (c *crowding) begin(batch string, jobs, moreMiB, days int) {
	var lines []string
	for i := range jobs {
		args := strings.Fields(fmt.Sprint(*asideMiB, moreMiB, days, len(c.args)+1))
		c.args[[2]string{batch, fmt.Sprint("j", i)}] = args
		lines = append(lines, fmt.Sprintf(`{"name": "j%d", "program": "model", "args": ["%s"]}`, i, strings.Join(args, `", "`)))
	}
	c.must(os.WriteFile(filepath.Join(c.dir, batch+".jsonl"), []byte(strings.Join(lines, "\n")), 0o600))
	c.twinstep("submit", batch+".jsonl", "--batch", batch, "--run-time", "10m")
}

// await returns once done holds for north's attempt of each job of a batch. It gives up when those stand still.
func (c *crowding) await(batch, what string, done func(*pb.Attempt) bool) {
	c.t.Helper()
	furthest := map[uint64]uint64{}
	for all := false; !all; {
		c.must(c.Until(c.t.Context(), what, func() (moved bool, err error) {
			all = true
			for job := range c.args {
				story, err := c.Client.Job(c.t.Context(), job[0], job[1])
				if err != nil {
					return false, err
				}
				all = all && (job[0] != batch || slices.ContainsFunc(story.Job.Attempts, func(a *pb.Attempt) bool { return a.Owner == "north" && done(a) }))
				for _, a := range story.Job.Attempts {
					if step := a.Running.GetStep(); step > furthest[a.Id] {
						furthest[a.Id], moved = step, true
					}
				}
			}
			return moved || all, nil
		}))
	}
}

func hasRoot(a *pb.Attempt) bool { return a.Root != nil }

func (c *crowding) hasSetAside() bool { return strings.Contains(c.north.Log(1<<20), "set a run aside") }

// expectNoHarm requires the outputs of native runs, and that north has made each run, and in one attempt.
func (c *crowding) expectNoHarm() {
	c.t.Helper()
	for job, args := range c.args {
		c.twinstep("wait", job[0])
		c.shell(fmt.Sprintf("twinstep results %s --out out-%[1]s && ./model %s && cmp log out-%[1]s/%[3]s/log", job[0], strings.Join(args, " "), job[1]))
		story, err := c.Client.Job(c.t.Context(), job[0], job[1])
		c.must(err)
		own := slices.DeleteFunc(story.Job.Attempts, func(a *pb.Attempt) bool { return a.Owner != "north" })
		if len(own) != 1 || !slices.Equal(own[0].Root, story.Job.Result.Root) || own[0].Silent {
			c.t.Error(c.twinstep("job", job[0], job[1]))
		}
	}
	if strings.Contains(c.twinstep("verdicts", "--json"), `"worker":"north"`) {
		c.t.Error(c.twinstep("verdicts"))
	}
	c.t.Log(c.north.Log(1 << 12))
}

func TestRunsThatAllOutgrowTheirTrialKeepWithinTheWorkersMemoryAndOutliveAKill(t *testing.T) {
	c := newCrowding(t, 3)
	c.begin("night", 3, *asideMiB, 200)
	c.await("night", "a run to be set aside", func(a *pb.Attempt) bool { return c.hasSetAside() || hasRoot(a) })
	if !c.hasSetAside() {
		t.Fatalf("no run was set aside:\n%s", c.north.Log(1<<12))
	}
	c.must(c.north.Restart())
	c.await("night", "the roots", hasRoot)
	c.hire("south", "")
	c.expectNoHarm()
}

func TestADisputeOnAFullMachineSetsItsRunAside(t *testing.T) {
	c := newCrowding(t, 1)
	c.begin("first", 1, 0, 60)
	c.await("first", "a root", hasRoot)
	c.begin("second", 1, 0, 800)
	c.await("second", "the next run to start", func(a *pb.Attempt) bool { return a.Running.GetStep() > 0 })
	c.hire("liar", "lie:step=1")
	c.await("second", "a run to be set aside", func(a *pb.Attempt) bool { return c.hasSetAside() || hasRoot(a) })
	if !c.hasSetAside() {
		t.Fatalf("no run was set aside:\n%s", c.twinstep("job", "first", "j0"))
	}
	c.must(c.Until(t.Context(), "a verdict", func() (bool, error) { return strings.Contains(c.twinstep("verdicts"), "wrong-step"), nil }))
	c.hire("south", "")
	c.expectNoHarm()
}
