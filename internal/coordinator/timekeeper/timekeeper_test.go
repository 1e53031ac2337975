package timekeeper

import (
	"context"
	"fmt"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/timeline"
	"github.com/twinstep/twinstep/internal/storage/replica"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A cluster is one ledger that all its nodes share.
type cluster struct {
	mu sync.Mutex
	*ledgertest.Table
	t              *testing.T
	skew           time.Duration // of the leader's clock
	leaderless     bool
	keepers        []*Keeper
	entries, bytes int // of sheets
}

func inCluster(t *testing.T, play func(*cluster)) {
	synctest.Test(t, func(t *testing.T) {
		play(&cluster{t: t, Table: ledgertest.NewTable(func(err error) { t.Error(err) })})
	})
}

func (c *cluster) View(f func(*ledger.Ledger, ledger.Reader)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f(c.Ledger, c.Store)
}

func (c *cluster) Browse(f func(ledger.Reader) error) error { return f(c.Store) }
func (*cluster) Status() replica.Status                     { return replica.Status{InTouch: true} }
func (*cluster) Ready() bool                                { return true }

func (c *cluster) Propose(_ context.Context, commands ...*ledgerpb.Command) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leaderless {
		return context.DeadlineExceeded
	}
	p := &ledgerpb.Proposal{Commands: commands}
	if c.NowMs = time.Now().Add(c.skew).UnixMilli(); commands[0].GetSheet() != nil {
		c.entries, c.bytes = c.entries+1, c.bytes+proto.Size(p)
	}
	changes := c.Log(p)
	for _, k := range c.keepers {
		k.Notice(c.Ledger, p, changes)
	}
	return nil
}

// start runs a node that has one idle worker of so many slots, and returns the function that kills it.
func (c *cluster) start(node int, slots uint32) (kill func()) {
	k := New(node, 2, c)
	c.View(func(l *ledger.Ledger, _ ledger.Reader) {
		c.keepers = append(c.keepers, k)
		id := c.Seat("ada", fmt.Sprint("w", len(c.keepers)), ledgertest.Player{})
		k.Hear(l, &timeline.Stream{Worker: id}, &pb.Report{Seq: 1, Capacity: &pb.Capacity{Slots: slots}, Stopwatch: &pb.Stopwatch{SlotsNow: []uint32{slots}}}, false)
	})
	ctx, kill := context.WithCancel(c.t.Context())
	go k.Count(ctx)
	go k.Log(ctx)
	return kill
}

func (c *cluster) submit(name string) {
	c.Propose(c.t.Context(), ledgertest.Command(ledgertest.Stage(name, nil, ledgertest.Spec(0, 1, 40))))
}

// end stops the first batch, and checks at once how many slot-seconds it has.
func (c *cluster) end(least, most float64) {
	c.t.Helper()
	c.Propose(c.t.Context(), ledgertest.Command(&ledgerpb.Stop{Batch: 1}))
	c.check(least, most)
}

func (c *cluster) check(least, most float64) {
	c.t.Helper()
	var b *ledgerpb.Batch
	c.View(func(_ *ledger.Ledger, r ledger.Reader) { b = ledger.ReadBatchByID(r, 1) })
	k := c.keepers[len(c.keepers)-1]
	k.awaitLastSheets(c.t.Context(), b)
	synctest.Wait()
	t, _ := k.Timeline(c.t.Context(), b)
	var sum float64
	for _, s := range t.SlotTime {
		sum += s.SlotSeconds
	}
	if sum = math.Round(100*sum) / 100; sum < least || sum > most {
		c.t.Errorf("it has %v slot-seconds, want %v to %v", sum, least, most)
	}
}

func TestABatchIsCountedFromItsSubmissionToItsEndWhateverTheLeadersClock(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Hour, -time.Second} {
		for phase := time.Duration(0); phase < slowGap; phase += 7 * time.Millisecond { // of the submission, among the readings
			inCluster(t, func(c *cluster) {
				c.skew = skew
				c.start(1, 3)
				c.start(2, 7)
				time.Sleep(5*time.Second + phase)
				c.submit("night")
				time.Sleep(2400 * time.Millisecond)
				if c.end(24, 24); c.t.Failed() {
					c.t.Logf("the leader is %v ahead, and the phase is %v", skew, phase)
				}
			})
		}
	}
}

func TestANodeThatDiesLosesOnlyWhatItHadNotLogged(t *testing.T) {
	inCluster(t, func(c *cluster) {
		kill := c.start(1, 1)
		c.submit("night")
		time.Sleep(20 * time.Second)
		kill()
		c.start(1, 1)
		time.Sleep(10 * time.Second)
		c.end(27, 30)
	})
}

func TestSheetsTakeNoEntryWhileThereAreOthersToRideWith(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.start(1, 1)
		c.submit("night")
		for range 100 {
			time.Sleep(300 * time.Millisecond)
			c.Propose(t.Context(), append([]*ledgerpb.Command{ledgertest.Command(new(ledgerpb.Tick))}, c.keepers[0].TakeSheets()...)...)
		}
		if c.check(28, 30); c.entries > 0 {
			t.Errorf("they took %d", c.entries)
		}
	})
}

func TestTheTimeWithNoLeaderIsLoggedAfterwards(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.start(1, 1)
		c.submit("night")
		time.Sleep(10 * time.Second)
		c.Propose(t.Context(), ledgertest.Command(&ledgerpb.Stop{Batch: 1}))
		for _, leaderless := range []bool{true, false} {
			c.View(func(*ledger.Ledger, ledger.Reader) { c.leaderless = leaderless })
			time.Sleep(time.Minute)
		}
		c.check(10, 10)
	})
}

func TestTheLogGetsLittleFromManyBatchesAndNothingFromNone(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const batches, seconds = 2000, 20
		c.start(1, 1)
		logged := func(after time.Duration) (entries, bytes int) {
			time.Sleep(after)
			c.View(func(*ledger.Ledger, ledger.Reader) { entries, bytes, c.entries, c.bytes = c.entries, c.bytes, 0, 0 })
			return entries, bytes
		}
		for i := range batches {
			c.submit(fmt.Sprint("b", i))
		}
		if entries, bytes := logged(seconds * time.Second); entries == 0 || entries > seconds || bytes > seconds*(logBytes+16<<10) {
			t.Errorf("%d entries of %d bytes in all", entries, bytes)
		}
		for i := range uint32(batches) {
			c.Propose(t.Context(), ledgertest.Command(&ledgerpb.Stop{Batch: i + 1}))
		}
		logged(time.Minute)
		if entries, _ := logged(10 * time.Minute); entries > 0 {
			t.Errorf("%d entries with no batch", entries)
		}
		c.check(seconds, seconds)
	})
}
