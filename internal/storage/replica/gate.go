package replica

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// Raft assumes that a node remembers what it acknowledged and whom it voted for.
// A node cannot tell whether its disk is intact or a copy from last week, so at
// every start, before Raft runs, it learns a floor from the others: a bound on
// everything it might have promised. It then votes as if it remembered that much.
// This holds as long as only a minority of the disks are bad at once.

// floor is the highest term, and the most recent log, that this node may have known.
type floor struct {
	Term uint64
	Last store.Position
}

// admitsPreVote ignores the term: a pre-vote binds nobody, and refusing it for
// its term would keep a cluster that has restarted from ever raising it.
func (f *floor) admitsPreVote(candidate store.Position) bool { return candidate.Reaches(f.Last) }

// admitsVote refuses every term in which this node may have voted before.
func (f *floor) admitsVote(term uint64, candidate store.Position) bool {
	return term > f.Term && candidate.Reaches(f.Last)
}

// overrideTerms is how far an override lifts the term. The lost nodes may have
// used terms that the others never saw, and no term may ever have two leaders.
const overrideTerms = 1 << 32

// growthTerms is how far growth lifts it, past the terms that an old copy of a lone node might use.
// It is much less, so that growth, which gives nothing up, does not count among [Status.Overrides].
const growthTerms = 1 << 20

const (
	gateRetry      = 50 * time.Millisecond
	gateWarnAfter  = 3 * time.Second
	barrierTimeout = 5 * time.Second
)

// ruling is what the reports allow: to pass with a floor, or to wait.
type ruling struct {
	floor      floor
	history    string // empty if this node is to found the cluster
	overridden bool
	committed  store.Position // the latest entry that any report knows to be committed
	givesUp    bool           // the override passes over a loss that the reports show
	forgets    bool           // a majority of the machines have neither their disks nor their [Memory]

	waitingFor []int
	why        string
}

// judge decides from this start's reports, by node, the node's own included. For the last two, see [Config].
func judge(self, nodes int, reports map[int]report, override []int, noMachine ...int) ruling {
	var r ruling
	var silent, otherSize, strangers, empty []int
	members := 0 // the size of the cluster at the latest write that any report knows of
	r.history = reports[self].History
	for node := 1; node <= nodes; node++ {
		report, ok := reports[node]
		switch {
		case !ok:
			silent = append(silent, node)
		case report.OtherSize:
			otherSize = append(otherSize, node)
		case report.History == "":
			empty = append(empty, node)
		case r.history != "" && report.History != r.history:
			strangers = append(strangers, node)
		default:
			if r.history = report.History; report.Used {
				members = max(members, report.WrittenBy)
			}
			r.floor.Term = max(r.floor.Term, report.Term, report.WaivedTerm)
			r.floor.Last, r.committed = r.floor.Last.Max(report.Last), r.committed.Max(report.Committed)
		}
	}
	// A disk that was empty has a history before it has any entry. If no log holds what
	// it was waiting for, it is still as lost as the disk that it replaced.
	for node, report := range reports {
		if report.History == r.history && !r.floor.Last.Reaches(report.Refill) {
			empty = append(empty, node)
		}
	}
	slices.Sort(empty)
	unexcused := func(nodes []int) []int {
		return slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return slices.Contains(override, node) })
	}
	// The nodes that a cluster is growing by have had nothing to lose.
	empty = slices.DeleteFunc(empty, func(node int) bool { return node > members })
	majorityLost, commitLost := len(empty) > members/2, !r.floor.Last.Reaches(r.committed)
	noted, elsewhere := weighNotes(r.history, reports)
	notedLost := elsewhere || !r.floor.Last.Reaches(noted)
	awaited := slices.DeleteFunc(slices.Clone(silent), func(node int) bool { return slices.Contains(noMachine, node) })
	switch {
	case len(otherSize) > 0: // they may be serving, so no override passes them
		return ruling{waitingFor: slices.Concat(otherSize, silent), why: "the cluster is growing; restart each old node on its own disk, with its new configuration"}
	case len(strangers) > 0:
		return ruling{waitingFor: strangers, why: whyStrangers(nodes, reports)}
	case len(unexcused(silent)) > 0:
		return ruling{waitingFor: unexcused(silent), why: "they may hold writes that this node lacks; start them with this version of twinstep, on an empty disk if need be, or declare them lost"}
	case len(awaited) > 0 && namesOldDisks(override, nodes, reports):
		return ruling{waitingFor: awaited, why: "their disks may be the newest; start them, on an empty disk if need be, or name in --no-machine those that can never start"}
	case len(silent) > nodes/2 || len(silent) > 0 && r.history == "":
		return ruling{waitingFor: silent, why: "even an override needs a majority to be running, and some node to have data"}
	case majorityLost && len(unexcused(empty)) > 0:
		return ruling{waitingFor: empty, why: "a majority have lost their disks, and confirmed writes may be gone; bring one of those disks back, or declare them lost"}
	case commitLost && len(override) == 0:
		return ruling{waitingFor: behind(self, reports, r.committed), why: "a confirmed write is on no disk, so a majority are old or empty; bring a newer disk back, or declare the bad ones lost"}
	case notedLost && len(override) <= nodes/2:
		return ruling{waitingFor: slices.Sorted(maps.Keys(reports)), why: whyNoted(r.history, nodes)}
	case r.history == "" && self != 1:
		return ruling{waitingFor: []int{1}, why: "it founds a new cluster"}
	}
	r.forgets = countForgotten(slices.Concat(silent, empty), members, reports, r.history, r.floor.Last) > members/2
	growing := 0 < members && members < nodes
	r.givesUp = majorityLost || commitLost
	if nodes > 1 || (book{notes: reports[self].notes()}).of(r.history).Nodes == 1 {
		r.floor.Term = max(r.floor.Term, noted.Term) // so that a log that is given up never reaches a later note
	}
	// If every disk is old or empty, no report may show the loss that the operator is giving up. A lone
	// node is not lifted: it may be a copy from before the cluster grew, and must stay below that one's terms.
	if r.overridden = r.givesUp || len(silent) > 0; r.overridden || nodes > 1 && len(override) > nodes/2 {
		r.floor.Term += overrideTerms
	} else if growing {
		r.floor.Term += growthTerms
	}
	if commitLost {
		r.committed = store.Position{}
	}
	r.givesUp = r.givesUp || notedLost
	return r
}

// countForgotten counts those of some nodes without disks that were members, and whose machines have no notes of a history.
// So it does one whose notes are of an override that no disk has. That machine may have come only then, in a lost one's place.
func countForgotten(diskless []int, members int, reports map[int]report, history string, last store.Position) (count int) {
	for _, node := range diskless {
		_, ran := reports[node].Memory.Reached[history]
		later := (book{notes: reports[node].notes()}).of(history).Committed.Term/overrideTerms > last.Term/overrideTerms
		if node <= members && (!ran || later) {
			count++
		}
	}
	return count
}

// namesOldDisks reports whether an override names every node, or a majority of which one is running with data. That
// is no list of disks that are gone. It gives up only what no disk has, and does not say that the silent nodes will stay so.
func namesOldDisks(override []int, nodes int, reports map[int]report) bool {
	named := slices.Compact(slices.Sorted(slices.Values(override)))
	return len(named) == nodes || len(named) > nodes/2 && slices.ContainsFunc(named, func(node int) bool { return reports[node].Used })
}

func whyNoted(history string, nodes int) string {
	why := "the cluster has confirmed writes that are on no disk, so the disks are old"
	if history == "" {
		why = "every disk is empty, but the cluster has run before, or its files are over a day old"
	}
	return why + "; start on the right disks, or restore a backup; to give up what is missing, start every node once with --lost " + EveryNode(nodes)
}

// behind lists the nodes that know nothing of a committed entry. One of them had it.
func behind(self int, reports map[int]report, committed store.Position) (nodes []int) {
	for _, node := range slices.Sorted(maps.Keys(reports)) {
		if !reports[node].Committed.Reaches(committed) {
			nodes = append(nodes, node)
		}
	}
	if nodes == nil {
		return []int{self}
	}
	return nodes
}

// whyStrangers names both ways out of a restore that is half done. Only the
// operator knows whether the backup or the other disks are to be kept.
func whyStrangers(nodes int, reports map[int]report) string {
	for node := 1; node <= nodes; node++ {
		if reports[node].Restored {
			return fmt.Sprintf("node %d holds a restored backup, which other data cannot join; to complete the restore, start every other node on an empty directory; to give it up, empty that of node %[1]d", node)
		}
	}
	return "they hold the data of another cluster, or of this one before or after a restore"
}

// passGate learns the floor, for as long as that takes, and raises the term to it.
func (r *Replica) passGate() error {
	reports, claim := map[int]report{}, r.claim()
	started, warned := time.Now(), ""
	for {
		if now := r.claim(); now != claim {
			clear(reports) // their makers may have gone on to serve the machine that had the seat
			claim = now
		}
		fresh := r.poll(r.ctx)
		maps.Copy(reports, fresh) // any report made since this start will do
		if err := cmp.Or(r.refuseIfStranger(fresh), r.refuseWithoutBucket(fresh)); err != nil {
			return err
		}
		verdict := judge(r.cfg.Node, len(r.cfg.Peers), reports, r.cfg.Override, r.cfg.NoMachine...)
		if verdict.waitingFor == nil && r.rebuilding && !slices.Contains(r.cfg.Override, r.cfg.Node) {
			verdict = r.awaitLeader()
		}
		if verdict.waitingFor != nil || verdict.overridden {
			if vouched, ok := r.askLeaderForFloor(fresh); ok {
				verdict = vouched
			}
		}
		r.ruling.Store(&verdict)
		if verdict.waitingFor == nil {
			if !r.takeSeat(claim) {
				continue
			}
			if err := r.amendRestored(reports); err != nil {
				return err
			}
			if err := r.passOnForgetting(verdict, reports); err != nil {
				return err
			}
			return r.enter(verdict)
		}
		if warning := fmt.Sprintf("waiting for nodes %v: %s", verdict.waitingFor, verdict.why); warning != warned && time.Since(started) > gateWarnAfter {
			r.cfg.Log.Warn(warning)
			warned = warning
		}
		if !notify.Sleep(r.ctx, min(gateRetry+time.Since(started)/50, 10*gateRetry)) {
			return r.Err()
		}
	}
}

// passOnForgetting tells [Config.Forgetting]. Only the first nodes through the gate see the disks as they were, so later ones take their word.
func (r *Replica) passOnForgetting(verdict ruling, reports map[int]report) error {
	if r.cfg.Forgetting == nil {
		return nil
	}
	var term uint64
	if verdict.forgets {
		term = verdict.floor.Last.Term
	}
	kept := [][]byte{r.cfg.Kept}
	for _, report := range reports {
		if report.History == verdict.history {
			term = max(term, report.Forgotten)
		}
		for _, text := range append(report.Recalled, report.Memory.Kept) {
			if len(r.cfg.Override) > 0 && !slices.ContainsFunc(kept, func(known []byte) bool { return bytes.Equal(known, text) }) {
				kept = append(kept, text)
				r.cfg.Forgetting.Recall(text)
			}
		}
	}
	if len(r.cfg.Override) > 0 {
		r.noting.recalled.Store(&kept)
	}
	if term == 0 {
		return nil
	}
	return r.cfg.Forgetting.Forget(term)
}

// refuseIfStranger fails if a majority share a history that is not this disk's.
// A disk that has just been restored waits instead: the majority may be the stale ones.
func (r *Replica) refuseIfStranger(reports map[int]report) error {
	if reports[r.cfg.Node].Restored {
		return nil
	}
	own, holders := reports[r.cfg.Node].History, map[string]int{}
	for _, report := range reports {
		holders[report.History]++
		if own != "" && report.History != "" && report.History != own && holders[report.History] >= r.majority() {
			return fmt.Errorf("%s belongs to another cluster, or to this one before or after a restore: if the other nodes hold the data to keep, give this one an empty directory", r.cfg.Dir)
		}
	}
	return nil
}

// ErrLacksBucket is why a node on an empty disk stops, if its configuration is from before the cluster had a bucket.
var ErrLacksBucket = errors.New("this node's configuration has no bucket")

// refuseWithoutBucket keeps new machines from taking for lost all that only the bucket has. A node with
// data may go on, since the nodes get their bucket one at a time.
func (r *Replica) refuseWithoutBucket(reports map[int]report) error {
	for node, report := range reports {
		if report.HasBucket && !r.cfg.HasBucket && r.History() == "" {
			return fmt.Errorf(`%w, but node %d keeps its blobs in one: copy the "bucket" of that node's file`, ErrLacksBucket, node)
		}
	}
	return nil
}

// askLeaderForFloor has a leader commit a barrier. This node takes no part in
// Raft yet, so a majority of the others vouch that the barrier follows all that
// was ever committed.
func (r *Replica) askLeaderForFloor(reports map[int]report) (ruling, bool) {
	own := reports[r.cfg.Node]
	for _, l := range r.links {
		leader := reports[l.node]
		if !leader.Leading || own.History != "" && own.History != leader.History {
			continue
		}
		ctx, cancel := context.WithTimeout(r.ctx, barrierTimeout)
		answer, err := l.call(ctx, &request{Barrier: true, History: leader.History}, nil)
		cancel()
		if err == nil {
			barrier := answer.Position
			return ruling{floor: floor{max(barrier.Term, own.Term), barrier}, history: leader.History, committed: barrier}, true
		}
	}
	return ruling{}, false
}

func (r *Replica) enter(verdict ruling) error {
	id := r.afterRuling(verdict)
	if id.History = verdict.history; id.History == "" {
		id.History = rand.Text()
		r.cfg.Log.Info("every disk is empty: founding a new cluster")
	}
	if verdict.overridden {
		r.cfg.Log.Warn("override: going on without the data of some nodes; empty their disks before they return", "nodes", r.cfg.Override)
	}
	if err := r.noteRuling(verdict, id.History); err != nil {
		return err
	}
	// The term goes first: once the history is set, others count on this disk.
	r.disk.Log.RaiseTerm(verdict.floor.Term)
	r.disk.Log.SetIdentity(id)
	r.floor.Store(&verdict.floor)
	return nil
}

// afterRuling returns the disk's identity, with what a ruling has shown it to lack. The
// floor itself is learnt anew at each start, from disks that may have been lost meanwhile.
func (r *Replica) afterRuling(verdict ruling) store.Identity {
	id := r.disk.Log.Identity()
	if id.History == "" || !r.disk.Log.Last().Reaches(id.Refill) {
		id.Refill = verdict.floor.Last
	}
	id.Committed = verdict.committed
	return id
}

// reviewFloor lowers a floor that no log reaches any more. It may have come from entries
// that were never committed, on a disk that has since been lost, and then nobody could ever
// be elected. Judging fresh reports is as safe as a restart, which would do the same.
func (r *Replica) reviewFloor() {
	for notify.Sleep(r.ctx, r.tuning.silence) && !r.disk.Log.Last().Reaches(r.floor.Load().Last) {
		if !r.leaderless() {
			continue
		}
		verdict, before := judge(r.cfg.Node, len(r.cfg.Peers), r.poll(r.ctx), r.cfg.Override, r.cfg.NoMachine...), r.floor.Load()
		if verdict.waitingFor == nil && !verdict.givesUp && !verdict.floor.Last.Reaches(before.Last) {
			r.cfg.Log.Warn("a disk that had the longest log has been lost; the others hold every confirmed write")
			r.disk.Log.SetIdentity(r.afterRuling(verdict))
			r.floor.Store(&floor{before.Term, verdict.floor.Last})
		}
	}
}

// catchUp ends recovery once the node has applied all that was committed at
// some moment after it started, and is fit to lead by its own floor.
func (r *Replica) catchUp() {
	for r.Sync(r.ctx) == nil {
		if r.disk.Log.Last().Reaches(r.floor.Load().Last) {
			r.finishRebuilding()
			r.caughtUp.Store(true)
			r.cfg.Log.Info("caught up", "applied", r.disk.State.Applied().Index)
			return
		}
		notify.Sleep(r.ctx, retryPause)
	}
}
