package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const slowMbit = 40e3 / bytesPerMbit

func slowTime(bytes int64) time.Duration { return time.Duration(bytes/40e3) * time.Second }

// wantNoTimeout objects to any suspicion, and to any job with more than its two runs.
func wantNoTimeout(t *testing.T, n *Night, batch uint32) {
	t.Helper()
	for _, w := range n.Fleet {
		if w.Record().SuspicionMilli > 0 {
			t.Errorf("%s is suspected", w.name)
		}
	}
	for i := range ledger.ReadBatchByID(n.Store, batch).Jobs {
		if job := ledger.ReadJob(n.Store, ledger.JobID{Batch: batch, Index: i}); len(job.Attempts) != 2 || job.Attempts[1].Party == game.Referee {
			t.Fatalf("job %d had %d runs, or a replay", i, len(job.Attempts))
		}
	}
}

// stagedAt notes when each of the fleet's workers has got its inputs, in order.
func stagedAt(n *Night, bytes int64, every time.Duration) *[]time.Duration {
	var times []time.Duration
	waiting, from := slices.Clone(n.Fleet), n.Now()
	n.Every(every, func() {
		waiting = slices.DeleteFunc(waiting, func(w *Worker) bool { return w.inputs.arrivedBytes >= bytes })
		for len(times)+len(waiting) < len(n.Fleet) {
			times = append(times, n.Now()-from)
		}
	})
	return &times
}

func TestStagingKeepsEveryKindOfLinkBusy(t *testing.T) {
	long.Test(t)
	const workers, bytes = 120, 40 * megabyte
	for _, c := range []struct {
		name       string
		site       func() *Site
		downMbit   float64
		firstShare float64 // of the time, by which the first workers have it
	}{
		{"a link each", func() *Site { return nil }, slowMbit, 1.2},
		{"three sites", func() *Site { return NewSite(workers/3*slowMbit, false) }, 0, 0.6},
		{"three caches", func() *Site { return NewSite(slowMbit, true) }, 0, 1.2},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			n, sites := New(1), []*Site{c.site(), c.site(), c.site()}
			n.AddTrusted(4)
			for i := range workers {
				n.Add(Machine{Owner: fmt.Sprint("lab", i%12)}).Link = Link{DownMbit: c.downMbit, Site: sites[i%3]}
			}
			n.DeclareAll()
			id := n.Submit(Batch{Name: "a", Jobs: 300, Run: 10 * time.Minute, SharedBytes: bytes})
			times := stagedAt(n, bytes, time.Second)
			n.Pass(time.Minute)
			if reason := n.log.leader.scheduler.Waits(n.Store)["a"]; !strings.Contains(reason, "it is staging") {
				t.Errorf("its status is %q", reason)
			}
			finish(t, n, 4*time.Hour)
			wantNoTimeout(t, n, id)
			share := func(i int) float64 { return float64((*times)[i]) / float64(slowTime(bytes)) }
			t.Logf("the first, the middle and the last worker took %.2f, %.2f and %.2f of the links' time", share(0), share(workers/2), share(workers-1))
			if share(0) > c.firstShare || share(workers-1) > 1.2 {
				t.Error("that is too long")
			}
		})
	}
}

// Each fetch takes half a second, as TCP needs to get up to speed from 50 ms away.
func TestASmallInputOnFastLinksDoesNotWaitForWaves(t *testing.T) {
	long.Test(t)
	const workers, bytes, fetch = 1000, 5 * megabyte, 500 * time.Millisecond
	for _, nodeMbit := range []float64{2_000, 10_000} {
		n := New(1)
		n.Connect(Network{NodeMbit: nodeMbit})
		n.AddTrusted(4)
		for i := range workers {
			n.Add(Machine{Owner: fmt.Sprint("lab", i%12)}).Link = Link{DownMbit: bytes / fetch.Seconds() / bytesPerMbit}
		}
		n.DeclareAll()
		n.Pass(5 * time.Second)
		n.Submit(Batch{Name: "a", Jobs: 3 * workers, Run: 10 * time.Minute, SharedBytes: bytes})
		times := stagedAt(n, bytes, 50*time.Millisecond)
		n.Pass(40 * time.Second)
		least := fetch + time.Duration(workers*bytes/(realNodes*nodeMbit*bytesPerMbit)*float64(time.Second))
		if len(*times) < workers {
			t.Fatalf("at %v Mbit/s, only %d have staged", nodeMbit, len(*times))
		}
		t.Logf("at %v Mbit/s, half had staged after %v, and the last after %v; the links need %v", nodeMbit, (*times)[workers/2], (*times)[workers-1], least)
		if (*times)[workers-1] > 2*least {
			t.Error("that is too long")
		}
	}
}

func TestADrawnPartyOnASlowLinkIsWaitedFor(t *testing.T) {
	for _, admitted := range []bool{false, true} {
		n := New(1)
		n.AddTrusted(2)
		n.Add(Machine{Slots: 2})
		n.Add(Machine{Slots: 2}).DownMbit = slowMbit
		if admitted {
			n.Submit(Batch{Name: "warm", Jobs: 4, Run: time.Second})
			finish(t, n, time.Hour)
		}
		id := n.Submit(Batch{Name: "a", Jobs: 12, Run: 10 * time.Second, SharedBytes: 100 * megabyte})
		n.Every(11*time.Minute, func() { n.log.depose(time.Second) })
		finish(t, n, 2*time.Hour)
		wantNoTimeout(t, n, id)
	}
}

func TestInputsThatNoOtherJobHasMayComeSlowlyToo(t *testing.T) {
	n := New(1)
	n.AddTrusted(2)
	for _, w := range n.AddMany(4, Machine{Slots: 4}) {
		w.DownMbit = slowMbit
	}
	n.Fleet[0].DownMbit = 0
	n.DeclareAll()
	id := n.Submit(Batch{Name: "a", Jobs: 100, Run: time.Second, OwnBytes: 2 * megabyte})
	finish(t, n, 2*time.Hour)
	wantNoTimeout(t, n, id)
}

func TestAWorkerMayBeDrownedOutByItsNeighboursDownloads(t *testing.T) {
	n := New(1)
	n.AddTrusted(2)
	for i := range 6 {
		n.Add(Machine{Owner: fmt.Sprint("site", i%3)}).DownMbit = float64(i/3) * slowMbit
	}
	n.DeclareAll()
	id := n.Submit(Batch{Name: "a", Jobs: 150, Run: time.Second, SharedBytes: 10 * megabyte})
	n.Pass(90 * time.Second)
	n.Fleet[0].cutUntil = n.Now() + 40*time.Second
	finish(t, n, time.Hour)
	wantNoTimeout(t, n, id)
}

func TestASlowUploadIsNoTimeout(t *testing.T) {
	n := New(1)
	n.AddTrusted(2)
	for _, w := range n.AddMany(4, Machine{}) {
		w.UpMbit = slowMbit
	}
	const outputBytes = 30 * megabyte
	id := n.Submit(Batch{
		Name: "a", Jobs: 2, Run: 10 * time.Second, Trial: 10 * time.Second, StepTime: time.Second, Executable: true,
		SizesOf: func(int) (int64, int64) { return 0, outputBytes },
	})
	finish(t, n, 2*time.Hour)
	wantNoTimeout(t, n, id)
}

// A trickler says for ever that one more byte has come.
func trickler() Machine {
	var bytes uint64
	return Machine{Behaviour: &gang.Behaviour{Reporting: func(_ *gang.Host, r *pb.Report) {
		bytes++
		r.Capacity.ReceivedBytes, r.Capacity.Preparing = bytes, true
	}}}
}

func TestAWorkerThatOnlyClaimsProgressHoldsAJobUpForABoundedTime(t *testing.T) {
	long.Test(t)
	const bytes = 50 * megabyte
	slowest := bytes / (16 << 10) * time.Second
	for _, c := range []struct {
		name     string
		honest   int
		admitted bool
		bound    time.Duration
	}{
		{"drawn before the others had staged", 4, true, 15 * time.Minute},
		{"the only checker", 1, true, slowest},
		{"the only checker, and never admitted", 1, false, slowest},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			n := New(1)
			n.AddTrusted(2)
			for i, w := range n.AddMany(c.honest, Machine{}) {
				w.DownMbit = float64(min(i, 1)) * 10
			}
			staller := n.Add(trickler())
			staller.DownMbit = 1e-6
			if c.admitted {
				n.Submit(Batch{Name: "warm", Jobs: 10, Run: time.Second})
				finish(t, n, time.Hour)
			}
			n.Submit(Batch{Name: "a", Jobs: 20, Run: time.Second, SharedBytes: bytes})
			if c.honest == 1 {
				n.Every(11*time.Minute, func() { n.log.depose(time.Second) })
			}
			r := finish(t, n, 4*time.Hour)
			if took := n.Took("a"); took < c.bound/2 || took > c.bound+10*time.Minute || r.Unresolved > 0 {
				t.Errorf("the batch took %v, and the bound is %v", took, c.bound)
			}
		})
	}
}

// The colluders have the input at once, and all others need as long as ten runs for it.
func TestColludersWhoHaveStagedFirstHaveNoBetterOdds(t *testing.T) {
	long.Test(t)
	const honest, hostile, run, bytes, jobs = 45, 5, 30 * time.Second, 12 * megabyte, 2000
	always := gang.Attacks[slices.IndexFunc(gang.Attacks, func(a gang.Attack) bool { return a.Name == "always" })]
	for _, admitted := range []bool{false, true} {
		t.Run(fmt.Sprint("admitted=", admitted), func(t *testing.T) {
			t.Parallel()
			var drawn, won int
			for seed := range uint64(6) {
				n := New(seed)
				n.AddTrusted(4)
				for _, w := range n.AddMany(honest, Machine{Slots: 4}) {
					w.DownMbit = slowMbit
				}
				if admitted {
					n.Submit(Batch{Name: "warm", Jobs: 4, Run: run})
					finish(t, n, time.Hour)
				}
				colluders := map[string]bool{}
				for _, w := range n.AddMany(hostile, Machine{Slots: 4, Behaviour: always.Plot()}) {
					colluders[w.Owner] = true
				}
				n.DeclareAll()
				id := n.Submit(Batch{Name: "a", Jobs: jobs, Run: run, SharedBytes: bytes})
				n.Pass(slowTime(bytes) - run)
				early := ledger.ReadBatchByID(n.Store, id).Started
				if early == 0 || early > 2*jobs*hostile/(honest+hostile)+hostile {
					t.Fatalf("they started %d jobs while the others were staging", early)
				}
				n.Pass(3 * run)
				for i := range early {
					job := ledger.ReadJob(n.Store, ledger.JobID{Batch: id, Index: i})
					if game.StoodIn(job) {
						t.Fatalf("the referee stood in for job %d", i)
					}
					if len(job.Draws) > 0 && job.Draws[0].Bounded {
						if drawn++; colluders[job.Draws[0].Party] {
							won++
						}
					}
				}
				if odds := ledger.ReadBatchByID(n.Store, id).Odds; odds.GetLeastWeight() < 4*honest/2 {
					t.Errorf("a draw was held among a weight of %d", odds.GetLeastWeight())
				}
			}
			if t.Logf("they checked %d of their %d early roots", won, drawn); drawn < 100 || gang.BeyondChance(won, drawn, 2.0*hostile/(honest+hostile)) {
				t.Error("want at most twice their share")
			}
		})
	}
}

func TestAPartyThatHasStagedFirstStartsOnlyTwiceItsShare(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	for _, w := range n.AddMany(10, Machine{Slots: 16})[1:] {
		w.DownMbit = slowMbit
	}
	n.DeclareAll()
	id := n.Submit(Batch{Name: "a", Jobs: 40, Run: time.Second, SharedBytes: 20 * megabyte})
	n.Pass(5 * time.Minute)
	if started := ledger.ReadBatchByID(n.Store, id).Started; started == 0 || started > 9 {
		t.Errorf("a tenth of the weight has started %d of 40 jobs", started)
	}
}

func TestAnInputOf50GBCountsOnceAgainstADisk(t *testing.T) {
	long.Test(t)
	n := New(1)
	n.AddTrusted(1)
	for range 2 {
		n.AddLimited(Machine{Slots: 32}, Limits{DiskBytes: 52_000 * megabyte})
	}
	n.DeclareAll()
	// Only one of the two inputs fits at a time.
	for _, name := range []string{"a", "b"} {
		n.Submit(Batch{Name: name, Jobs: 128, Run: 10 * time.Minute, SharedBytes: 50_000 * megabyte})
	}
	wantUnharmed(t, finish(t, n, 4*time.Hour), 1.15)
}
