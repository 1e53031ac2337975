package replica

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/testbed/memdisk"
)

// Writers count upward, each under its own key, while nodes lose power, lose or
// roll back their disks, and are cut off. No read may miss a confirmed write.
func TestConfirmedWritesSurviveRandomFaults(t *testing.T) {
	long.Test(t)
	t.Parallel()
	faults, thorough := 6, os.Getenv("TWINSTEP_THOROUGH") == "1"
	if thorough {
		faults = 150
	}
	for _, size := range []int{3, 5, 7} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) { playRandomFaults(t, size, faults) })
		})
		if thorough { // work takes no time on the fake clock, so there a fault meets a call only half as often
			t.Run(fmt.Sprint(size, " nodes on the real clock"), func(t *testing.T) {
				t.Parallel()
				playRandomFaults(t, size, faults)
			})
		}
	}
}

func playRandomFaults(t *testing.T, size, faults int) {
	c := newCluster(t, size)
	c.tuning.windowEntries = 16
	c.start(c.all()...)
	c.settle()
	load := startCounters(c)
	oldDisks := map[int]*memdisk.Disk{}
	for range faults {
		victim := 1 + rand.N(size)
		if leader := c.settle(); rand.N(2) == 0 {
			victim = leader
		}
		fault := []string{"power", "all power", "wipe", "roll back", "cut off"}[rand.N(5)]
		t.Logf("%s: node %d", fault, victim)
		switch fault {
		case "cut off":
			c.isolate(victim, true)
			time.Sleep(rand.N(4 * c.tuning.silence))
			c.isolate(victim, false)
		case "all power":
			c.crash(c.all()...)
			c.start(c.all()...)
		default:
			c.crash(victim)
			old := oldDisks[victim]
			oldDisks[victim] = c.copyDisk(victim)
			if fault == "wipe" {
				c.wipe(victim)
			} else if fault == "roll back" && old != nil {
				c.nodes[victim].disk = old
			}
			time.Sleep(rand.N(c.tuning.silence))
			c.start(victim)
		}
		load.follow()
		c.put(victim, "alive", fault)
	}
	load.finish()
}

type counters struct {
	*testCluster
	replicas  atomic.Pointer[[]*Replica]
	confirmed [4]int
	cancel    context.CancelFunc
	writers   sync.WaitGroup
}

func startCounters(c *testCluster) *counters {
	ctx, cancel := context.WithCancel(c.Context())
	l := &counters{testCluster: c, cancel: cancel}
	l.follow()
	for i := range l.confirmed {
		l.writers.Go(func() {
			for next := 1; notify.Sleep(ctx, 10*time.Millisecond); next++ {
				l.step(ctx, i, next)
			}
		})
	}
	c.Cleanup(l.writers.Wait)
	return l
}

func (l *counters) follow() {
	var replicas []*Replica
	for _, n := range l.nodes[1:] {
		replicas = append(replicas, n.Replica)
	}
	l.replicas.Store(&replicas)
}

// step writes on one node and reads on another. Each value has its own key,
// since a write whose outcome is unknown may land late.
func (l *counters) step(ctx context.Context, writer, next int) {
	ctx, cancel := context.WithTimeout(ctx, l.tuning.silence)
	defer cancel()
	replicas := *l.replicas.Load()
	command := fmt.Appendf(nil, "%d/%d=%d", writer, next, l.confirmed[writer])
	if _, err := replicas[rand.N(len(replicas))].Propose(ctx, command); err == nil {
		l.confirmed[writer] = next
	}
	if reader := replicas[rand.N(len(replicas))]; reader.Sync(ctx) == nil && l.confirmed[writer] > 0 {
		_ = reader.Browse(func(keys Reader) error { // it fails if the node has just been stopped
			if _, ok := keys.Get(fmt.Appendf(nil, "k/%d/%d", writer, l.confirmed[writer])); !ok {
				l.Errorf("node %d misses the confirmed write %d/%d", reader.cfg.Node, writer, l.confirmed[writer])
			}
			return nil
		})
	}
}

// finish follows each writer's chain of confirmed writes back to its start.
func (l *counters) finish() {
	l.cancel()
	l.writers.Wait()
	l.expect("absent", "")
	total := 0
	for writer, at := range l.confirmed {
		for ; at > 0; total++ {
			previous, err := strconv.Atoi(read(l.nodes[1].Replica, fmt.Sprint(writer, "/", at)))
			if err != nil {
				l.Fatalf("the confirmed write %d/%d is lost", writer, at)
			}
			at = previous
		}
	}
	l.Logf("%d confirmed writes, none lost", total)
}
