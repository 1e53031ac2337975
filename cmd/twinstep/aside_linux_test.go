package main

import (
	"cmp"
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

	"github.com/twinstep/twinstep/client"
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

// workerOnDisk starts a worker whose directory, the last argument, is a disk of $0.
const workerOnDisk = `for data; do :; done; mount -t tmpfs -o size="$0" none "$data" && exec twinstep worker "$@"`

// newCrowding puts north on a disk of this size, unless that is empty.
func newCrowding(t *testing.T, runs uint64, disk string) *crowding {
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
	command := []string{"twinstep", "worker"}
	if disk != "" {
		jailtest.Require(t, exec.Command("unshare", "-rm", "mount", "-t", "tmpfs", "none", c.dir).Run())
		command = []string{"unshare", "-rm", "sh", "-c", workerOnDisk, disk}
	}
	command = append(command, "--name", "north", "--slots", fmt.Sprint(runs+1), "--nice", "0", "--memory", fmt.Sprint(limit), "--disk", "100GB")
	token, err := c.Client.AddOwner(t.Context(), client.Owner{Name: "north", Slots: new(uint32(32))})
	c.north = local.Command(command[0], filepath.Join(c.dir, "north"), token, command[1:]...)
	c.must(err, c.north.Start())
	t.Cleanup(c.north.Kill)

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

// growAll has so many runs double their memory. A short one may end before the others have started, so they get longer until one is set aside.
func (c *crowding) growAll(runs int, then func()) {
	for days := 120; !c.hasSetAside(); days *= 2 {
		if days > 4000 {
			c.t.Fatalf("no run was set aside:\n%s", c.north.Log(1<<12))
		}
		batch := fmt.Sprint("days", days)
		c.begin(batch, runs, *asideMiB, days)
		if c.await(batch, "a run to be set aside", func(a *pb.Attempt) bool { return c.hasSetAside() || hasRoot(a) }); c.hasSetAside() {
			then()
			c.await(batch, "the roots", hasRoot)
		}
	}
}

// expectSameRoots requires that north has made each run in one attempt, and as a worker with no limit does.
func (c *crowding) expectSameRoots() {
	c.t.Helper()
	c.hire("south", "")
	for job := range c.args {
		c.twinstep("wait", job[0])
		story, err := c.Client.Job(c.t.Context(), job[0], job[1])
		c.must(err)
		own := slices.DeleteFunc(story.Job.Attempts, func(a *pb.Attempt) bool { return a.Owner != "north" })
		if len(own) != 1 || !slices.Equal(own[0].Root, story.Job.Result.Root) || own[0].Silent || len(story.Verdicts) > 0 {
			c.t.Error(c.twinstep("job", job[0], job[1]))
		}
	}
	c.t.Log(c.north.Log(1 << 12))
}

func TestRunsThatAllOutgrowTheirTrialKeepWithinTheWorkersMemoryAndOutliveAKill(t *testing.T) {
	c := newCrowding(t, 3, "")
	c.growAll(3, func() { c.must(c.north.Restart()) })
	c.expectSameRoots()
}

func TestARunIsSetAsideThoughTheDiskHasNoRoomToSaveIt(t *testing.T) {
	c := newCrowding(t, 3, "32m")
	c.growAll(3, func() {})
	if c.expectSameRoots(); strings.Contains(c.north.Log(1<<20), "saved=true") {
		t.Error("the disk had room")
	}
}

func TestADisputeOnAFullMachineSetsItsRunAside(t *testing.T) {
	c := newCrowding(t, 1, "")
	c.replays(false)
	c.begin("disputed", 1, 0, 40)
	c.await("disputed", "a root", hasRoot)
	c.begin("endless", 1, 0, 1e9)
	c.await("endless", "the next run to start", func(a *pb.Attempt) bool { return a.Running.GetStep() > 0 })
	_, err := c.AddWorker(t.Context(), local.Worker{Name: "liar", Owner: "liar", Slots: 2, Misbehave: "lie:step=1"})
	c.must(err)
	var verdicts string
	c.must(c.Until(t.Context(), "a verdict", func() (bool, error) {
		verdicts = c.twinstep("verdicts", "--json")
		return verdicts != "", nil
	}))
	if !c.hasSetAside() || !strings.Contains(verdicts, "wrong-step") || !strings.Contains(verdicts, `"worker":"liar"`) {
		t.Fatalf("%s\n%s", verdicts, c.north.Log(1<<12))
	}
	var before *pb.Attempt
	c.await("endless", "the run to go on", func(a *pb.Attempt) bool {
		before = cmp.Or(before, a)
		return a.Running.GetStep() > before.Running.GetStep()+1
	})
	if story, err := c.Client.Job(t.Context(), "endless", "j0"); err != nil || story.Job.Attempts[0].Running == nil {
		t.Errorf("%v\n%s", err, c.twinstep("job", "endless", "j0"))
	}
}
