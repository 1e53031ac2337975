package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// The log stands in for Raft. Its own ledger never lags and never restarts, and
// is the one that the auditor watches.
type log struct {
	*Night
	length  int
	ticks   int     // entries that only log the time
	entries []entry // kept only for nodes that have a replica of their own
	term    uint64
	leader  *node // nil during an election
	ledger  *ledger.Ledger
	history ledgertest.History // kept only if the story is told

	recording    ledgertest.Recording
	leaderlessAt time.Duration
	owedReplays  map[uint64]bool   // whether promise 2 required each trusted attempt
	ousted       map[uint64]bool   // honest attempts that were not waited for
	forgiven     map[string]uint32 // the wrong results of each owner that the operator has seen to
	meddled      map[string]bool   // the owners that a fault has had the operator suspend
	tests        map[uint32]int    // sat, by worker
	idle         bool              // no batch is live
}

type entry struct {
	ledger.Entry
	writes uint32 // the checksum of what applying it writes
}

func newLog(n *Night) *log {
	return &log{
		Night: n, ledger: ledger.Load(n.Store),
		owedReplays: map[uint64]bool{}, ousted: map[uint64]bool{},
		forgiven: map[string]uint32{}, meddled: map[string]bool{}, tests: map[uint32]int{},
	}
}

// propose puts commands to the log through a node. It tells that node whether
// they are logged and applied there; they may be even if it says no.
func (l *log) propose(via *node, term uint64, commands []*ledgerpb.Command, done func(ok bool)) {
	proposal := &ledgerpb.Proposal{Term: term, Commands: commands}
	fail := func() { via.later(l.upTo(time.Second), func() { done(false) }) }
	if l.chance(l.weather.strayProposals) {
		l.After(l.upTo(pick(l, 50*time.Millisecond, 5*time.Second, 20*time.Second)), func() { l.append(proposal) })
		if l.tally["stray proposals"]++; l.chance(0.5) {
			fail()
			return
		}
	}
	life := via.life
	gap := l.commitGap()
	l.After(gap-l.now%gap+l.upTo(l.weather.logLatency), func() {
		logged := via.inTouch() && !l.chance(l.weather.strayProposals) && l.append(proposal)
		switch {
		case via.life != life:
		case logged:
			via.whenApplied(l.length, func() { done(true) })
		default:
			fail()
		}
	})
}

// commitGap is the time between the log's commits, which the scheduler sets.
func (l *log) commitGap() time.Duration {
	if s := l.Scheduler(); s != nil {
		return s.CommitInterval()
	}
	return proposalGap
}

// Do logs a command of the operator's or the lab's at once, and reports whether there
// was a leader to do it.
func (n *Night) Do(command proto.Message) bool {
	return n.log.append(&ledgerpb.Proposal{Commands: []*ledgerpb.Command{ledgertest.Command(command)}})
}

// append commits a proposal, if there is a leader to do it.
func (l *log) append(p *ledgerpb.Proposal) bool {
	if l.leader == nil {
		return false
	}
	if l.EntryPerCommand && len(p.Commands) > 1 {
		for _, c := range p.Commands {
			l.append(&ledgerpb.Proposal{Term: p.Term, Commands: []*ledgerpb.Command{c}})
		}
		return true
	}
	e := ledger.Entry{Term: l.term, NowMs: l.leader.clock().UnixMilli(), Proposal: p}
	binary.BigEndian.PutUint64(e.Seed[:], l.rand.Uint64())
	l.signLogged(p)
	l.narrate(e)
	l.recording.Entry(e)
	changes, writes := apply(l.ledger, l.Store, e)
	if l.story != nil {
		l.history.Add(l.Store.whole(), changes)
	}
	if l.length++; !l.nodes[0].sharesLedger() {
		l.entries = append(l.entries, entry{e, writes})
	}
	if len(p.Commands) == 1 && p.Commands[0].GetTick() != nil {
		l.ticks++
	}
	if p.Term != 0 && p.Term != l.term {
		if l.tally["plans of deposed leaders"]++; len(changes.Jobs) > 0 {
			l.fail(errors.New("fencing: a deposed leader's plan was carried out"))
		}
	}
	l.fail(l.auditor.Check(l.ledger, l.Store, changes))
	l.checkTests(p)
	l.checkTimeout(changes)
	l.noteOwedReplays(changes)
	if l.weather.lasts > 0 {
		l.resumeOwners(changes)
	}
	l.meter.account.notice(changes)
	l.download(changes)
	l.noteEnds()
	l.idle = !l.EntryPerCommand && len(l.ledger.Batches()) == 0 // or package growth would count this
	for _, n := range l.nodes {
		if n.sharesLedger() {
			n.notice(changes)
		}
		n.follow()
	}
	return true
}

func (l *log) narrate(e ledger.Entry) {
	if l.story == nil {
		return
	}
	for _, c := range e.Proposal.Commands {
		var text any = c
		switch kind := c.Kind.(type) {
		case *ledgerpb.Command_Stage:
			text = fmt.Sprintf("stage %s from job %d", kind.Stage.Batch.Name, kind.Stage.First)
		case *ledgerpb.Command_Enrol:
			text = "enrol " + kind.Enrol.Name
		case *ledgerpb.Command_Commit:
			text = fmt.Sprintf("attempt %d commits %.3x", kind.Commit.Attempt, kind.Commit.Root)
		case *ledgerpb.Command_Answered:
			a, f := kind.Answered, kind.Answered.Finding
			text = fmt.Sprintf("attempt %d answers question %d: unavailable %t, check failed %t, output %t, ruling %d at step %d",
				a.Attempt, a.Serial, f.Unavailable, f.FailedCheck != nil, f.Output != nil, f.Ruling.GetKind(), f.Ruling.GetStep())
		}
		l.tell("entry %d, term %d (%d), next attempt %d: %v", l.length, e.Term, e.Proposal.Term, l.ledger.Horizon(), text)
	}
}

// depose starts an election. The old leader is not told, and may go on planning.
func (l *log) depose(election time.Duration) {
	old := l.leader
	if old == nil {
		return
	}
	l.tell("%s loses the lead", old.name)
	l.leader, l.leaderlessAt = nil, l.now
	term := l.term
	old.later(l.upTo(3*time.Second), func() { old.resign(term) })
	l.After(election, l.elect)
}

func (l *log) elect() {
	n := pick(l, l.nodes...)
	if !n.up || n.now < max(n.pausedUntil, n.cutUntil) {
		l.After(100*time.Millisecond, l.elect)
		return
	}
	l.tell("%s leads", n.name)
	l.tally["elections"]++
	l.leader = n
	l.term++
	term := l.term
	n.whenApplied(l.length, func() { n.lead(term) })
}

// apply applies an entry, and returns a checksum of what it wrote.
func apply(l *ledger.Ledger, store *Store, e ledger.Entry) (ledger.Changes, uint32) {
	w := &summingStore{Store: store}
	changes := l.Apply(w, e)
	return changes, w.sum
}

type summingStore struct {
	*Store
	sum uint32
}

func (s *summingStore) Set(key, value []byte) {
	s.sum = crc32.Update(crc32.Update(s.sum, crc32.IEEETable, key), crc32.IEEETable, value)
	s.Store.Set(key, value)
}
