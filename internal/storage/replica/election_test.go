package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/hashicorp/raft"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/storage/replica/store"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

func startWithoutTimeouts(t *testing.T) *testCluster {
	c := newCluster(t, 3)
	c.tuning.silence = 10 * timeout
	c.start(c.all()...)
	c.settle()
	return c
}

func (c *testCluster) standForElection(number int) {
	n := c.nodes[number]
	if _, err := n.engine.Load().deliver(&raft.TimeoutNowRequest{RPCHeader: n.raftHeader()}); err != nil {
		c.Fatal(err)
	}
}

func TestASilentLeaderIsReplaced(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		leader := c.settle()
		call, cancel := c.nodes[c.others(leader)[0]].WhileLeads(t.Context(), leader)
		defer cancel()
		c.isolate(leader, true)
		c.put(c.others(leader)[0], "k", "v")
		c.eventually("calls to the old leader end", func() bool { return call.Err() != nil })
		c.eventually("the old leader stands down", func() bool { return !c.nodes[leader].Status().InTouch })
		c.isolate(leader, false)
		c.expect("k", "v")
	})
}

// stopRaftsTimer leaves a follower's Raft believing in its leader for ever.
func (c *testCluster) stopRaftsTimer(number int) {
	e := c.nodes[number].engine.Load()
	config := e.ReloadableConfig()
	config.HeartbeatTimeout, config.ElectionTimeout = 10*timeout, 10*timeout
	if err := e.ReloadConfig(config); err != nil {
		c.Fatal(err)
	}
}

// Raft's timer takes up to three silences, and an election needs it on a majority.
func TestReplacingASilentLeaderDoesNotWaitForRaftsTimer(t *testing.T) {
	long.Test(t)
	onFakeClock(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.tuning.silence = standard.silence
		c.start(c.all()...)
		leader := c.settle()
		c.put(leader, "k", "v")
		c.expect("k", "v")
		for _, follower := range c.others(leader) {
			c.stopRaftsTimer(follower)
		}
		c.isolate(leader, true)
		c.put(c.others(leader)[0], "other", "v")
	})
}

func TestAFollowerVotesOnceItsLeaderIsSilent(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startWithoutTimeouts(t)
		leader := c.settle()
		c.put(leader, "k", "v")
		c.expect("k", "v")
		c.isolate(leader, true)
		voter, candidate := c.nodes[c.others(leader)[0]], c.nodes[c.others(leader)[1]]
		own := voter.report()
		grants := func(last store.Position, term uint64) (preVote, vote bool) {
			a := voter.handle(&request{Nodes: 3, To: voter.number, History: own.History, PreVote: &raft.RequestPreVoteRequest{
				RPCHeader: candidate.raftHeader(), Term: term, LastLogTerm: last.Term, LastLogIndex: last.Index}}, nil)
			if !a.PreVote.Granted {
				return false, false
			}
			b := voter.handle(&request{Nodes: 3, To: voter.number, History: own.History, Vote: &raft.RequestVoteRequest{
				RPCHeader: candidate.raftHeader(), Term: term, LastLogTerm: last.Term, LastLogIndex: last.Index}}, nil)
			return true, b.Vote.Granted
		}
		if preVote, _ := grants(own.Last, own.Term+1); preVote {
			t.Fatal("it backed a rival of a leader that it has just heard")
		}
		silence := func() { voter.contact.at.Store(new(time.Now().Add(-c.tuning.silence))) }
		silence()
		if preVote, _ := grants(store.Position{Term: own.Last.Term, Index: own.Last.Index - 1}, own.Term+1); preVote {
			t.Fatal("it backed a candidate that lacks a confirmed write")
		}
		c.eventually("it votes", func() bool { // a message that was on its way may break the silence
			silence()
			_, vote := grants(own.Last, own.Term+1)
			return vote
		})
	})
}

func TestADeadLeaderIsReplacedWithoutAnyTimeout(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startWithoutTimeouts(t)
		leader := c.settle()
		c.put(leader, "k", "v")
		c.expect("k", "v") // an entry that lands while they compare logs can make both stand, which only a timeout ends
		c.crash(leader)
		c.put(c.others(leader)[0], "other", "v")
	})
}

func TestFollowersLearnOfACommitWithoutAnyTimeout(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startWithoutTimeouts(t)
		leader := c.settle()
		c.put(leader, "k", "v")
		for _, follower := range c.others(leader) {
			c.eventually("the follower applies it", func() bool { return read(c.nodes[follower].Replica, "k") == "v" })
		}
	})
}

func TestACutOffLeaderNeitherWritesNorServesStaleReads(t *testing.T) {
	long.Test(t)
	onFakeClock(t, func(t *testing.T) {
		// With no timeouts the leader goes on believing that it leads, as if it had been paused.
		c := startWithoutTimeouts(t)
		leader := c.settle()
		old, successor := c.nodes[leader], c.nodes[c.others(leader)[0]]
		c.put(leader, "k", "stale")
		c.expect("k", "stale")
		c.isolate(leader, true)
		forwarded := make(chan struct{})
		go func() {
			defer close(forwarded)
			c.put(successor.number, "k", "fresh") // must not hang on the old leader
		}()
		c.standForElection(successor.number)
		<-forwarded

		if old.Status().State != Leader {
			t.Fatal("the old leader has noticed, so this proves nothing")
		}
		if old.Sync(c.within(aWhile/2)) == nil {
			t.Fatal("the old leader served a read")
		}
		if _, err := old.Propose(c.within(aWhile/2), []byte("other=lost")); err == nil {
			t.Fatal("the old leader confirmed a write")
		}
		c.isolate(leader, false) // which releases answers from before the election
		c.expect("k", "fresh")
	})
}

func (c *testCluster) delaySyncs(number int, delay func()) {
	c.nodes[number].fault.Store(new(func(op errorfs.Op) error {
		if slices.Contains(syncOps, op.Kind) {
			delay()
		}
		return nil
	}))
}

// Raft deposes a leader whose heartbeats go unanswered for a lease. A busy machine could bring that about by itself. So no lease runs
// here, and the disks hang until a heartbeat has been answered, which makes them slower than any lease.
func TestDisksSlowerThanTheLeadersLeaseStillCommit(t *testing.T) {
	long.Test(t)
	t.Parallel()
	// If an append never times out, a heartbeat that waits behind it cannot slip through between two tries.
	for _, appendTimeout := range []time.Duration{standard.appendTimeout, 10 * timeout} {
		t.Run(appendTimeout.String(), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			c.tuning.silence, c.tuning.appendTimeout = 10*timeout, appendTimeout
			c.start(c.all()...)
			commitOnHangingDisks(t, c)
		})
	}
}

func commitOnHangingDisks(t *testing.T, c *testCluster) {
	leader := c.nodes[c.settle()]
	e, followers := leader.engine.Load(), c.others(leader.number)
	hanging, release := context.WithCancel(t.Context())
	defer release()
	var syncing [4]atomic.Bool
	for _, follower := range followers {
		c.delaySyncs(follower, func() {
			syncing[follower].Store(true)
			<-hanging.Done()
			notify.Sleep(t.Context(), callTimeout*3/2) // so that the append times out, and must be repeated
		})
	}
	ctx, committed := c.within(3*timeout), make(chan error, 1)
	go func() {
		_, err := leader.Propose(ctx, []byte("k=v"))
		committed <- err
	}()
	for _, follower := range followers {
		c.eventually("its disk hangs", syncing[follower].Load)
		c.eventually("it answers a heartbeat", func() bool {
			var response raft.AppendEntriesResponse
			heartbeat := &raft.AppendEntriesRequest{RPCHeader: leader.raftHeader(), Term: e.CurrentTerm()}
			return transport{leader.Replica, e}.AppendEntries(raft.ServerID(raftID(follower)), "", heartbeat, &response) == nil && response.Success
		})
	}
	// This has Raft send its own heartbeats now. Their answers are what renews its lease.
	var renewed atomic.Bool
	for deadline := time.Now().Add(timeout); !renewed.Load(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the leader's own heartbeats wait for the followers' disks")
		}
		go func() { renewed.CompareAndSwap(false, e.VerifyLeader().Error() == nil) }()
	}
	release()
	if err := <-committed; err != nil {
		t.Fatal(err)
	}
}

func TestALeaderWhoseDiskHangsIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader := c.settle()
	c.delaySyncs(leader, func() { <-t.Context().Done() })
	c.put(c.others(leader)[0], "k", "v")
}

// hashicorp/raft#695: a heartbeat that is handled beside the main loop raises
// the term under a leader that is about to append.
func TestAHeartbeatFromANewLeaderCannotPutEntriesInItsTerm(t *testing.T) {
	t.Parallel()
	c := startWithoutTimeouts(t)
	number := c.settle()
	old, term := c.nodes[number], c.nodes[number].Status().Term
	c.isolate(number, true)
	stalled, resume := make(chan struct{}), make(chan struct{})
	c.delaySyncs(number, sync.OnceFunc(func() { close(stalled); <-resume }))
	e := old.engine.Load()
	e.ApplyLog(raft.Log{}, 0)
	<-stalled // the main loop is inside an append
	for range 50 {
		e.ApplyLog(raft.Log{}, 0)
	}
	successor := c.nodes[c.others(number)[0]]
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		old.handle(&request{Nodes: 3, To: number, History: old.report().History,
			Append: &raft.AppendEntriesRequest{RPCHeader: successor.raftHeader(), Term: term + 100}}, nil)
	}()
	if await(c.within(aWhile/5), old.Replica, answered) == nil || e.State() != raft.Leader {
		t.Error("the heartbeat overtook the main loop")
	}
	close(resume)
	<-answered
	if last := old.report().Last; last.Term >= term+100 {
		t.Fatalf("the old leader appended in its successor's term: %+v", last)
	}
}

// hashicorp/raft#696.
func TestLeadershipIsNeverTransferred(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := startCluster(t, 3)
		leader := c.settle()
		if c.nodes[leader].engine.Load().LeadershipTransfer().Error() == nil {
			t.Fatal("the transfer went through")
		}
		c.put(leader, "k", "v")
	})
}

func TestOnlyTheFollowerWithTheLatestLogAndThenTheLowestNumberStands(t *testing.T) {
	t.Parallel()
	for lengths, want := range map[[2]uint64]int{{5, 5}: 1, {6, 5}: 1, {5, 6}: 2} {
		reports := map[int]report{}
		for i, length := range lengths {
			reports[i+1] = report{History: "h", Term: 1, Last: store.Position{Term: 1, Index: length}, Voting: true, Leaderless: true}
		}
		for node := range reports {
			r := &Replica{cfg: Config{Node: node, Peers: make([]string, 3)}}
			r.floor.Store(new(floor))
			if stands := r.shouldStand(reports); stands != (node == want) {
				t.Errorf("with logs of %v entries, node %d stands: %v", lengths, node, stands)
			}
		}
	}
}
