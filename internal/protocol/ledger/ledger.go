// Package ledger is the record of batches, jobs, attempts, disputes and
// standing, and the rules by which it changes.
//
// Every coordinator applies the same log to its own Ledger, so the package
// reads no clock, socket or random source: time and chance arrive in the Entry.
// Commands say only what happened ("this attempt committed that root"). Package
// game decides what follows for the job, writes its record, and is the place to
// start. This package finds the job that a command is for, stores and indexes
// it, and carries out the effects (effects.go). Its own rules are those that
// span jobs: draws, penalties, backlogs, alarms and drops.
//
// Open jobs, live batches and the fleet are held in memory and written through
// to a store. Everything else is only in the store, so memory does not grow
// with history.
package ledger

import (
	"math/rand/v2"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// StateVersion numbers the rules. Raise it with any change to what Apply makes of a command, so that nodes with
// different rules refuse each other instead of building different ledgers.
const StateVersion = 23

// A Ledger is not safe for concurrent use. The records that it hands out are
// its own: read them, and only until the next Apply.
type Ledger struct {
	*roster.Roster
	counters *ledgerpb.Counters
	batches  map[uint32]*Batch
	inOrder  []*Batch                          // the same, oldest first
	drawn    map[string]map[*ledgerpb.Job]bool // for each party, the open jobs for which it has been drawn
	census   census
	jobs     map[JobID]*ledgerpb.Job
	attempts map[uint64]Held // running or committed, in an open job
	workers  []*Worker       // by id, from 1
	lost     map[string]bool // blobs, by digest
	labs     map[labs.Lab]*ledgerpb.Lab
	logTail  logTail
	applying Reader // the store, during Apply
}

// JobID places a job in its batch.
type JobID struct{ Batch, Index uint32 }

// IDOf returns a job's id.
func IDOf(job *ledgerpb.Job) JobID { return JobID{job.Batch, job.Index} }

// Held is an attempt that a worker is running, or whose trace it must keep.
type Held struct {
	*ledgerpb.Attempt
	Job *ledgerpb.Job
}

// Task returns what the attempt's worker may know of it.
func (h Held) Task() *pb.Task {
	task := &pb.Task{Attempt: h.Id, Spec: trace.ForWorker(game.RunSpec(h.Job)), Platform: h.Platform, Jail: game.JailFor(h.Job.Spec, format.Current)}
	if h.Finishes != 0 {
		closed := game.WithID(h.Job.Attempts, h.Finishes)
		task.Finish = &pb.Finish{Prefix: game.PrefixOf(closed), Opened: closed.Opened}
	}
	if h.Span != nil {
		task.Finish, task.Until = h.Span.Start, h.Span.ToSection
	}
	if h.Inherits != 0 {
		task.Inherits = &pb.Inheritance{Attempt: h.Inherits, Prefix: game.PrefixOf(game.WithID(h.Job.Attempts, h.Inherits))}
	}
	return task
}

// Ask returns the question that the attempt has yet to answer, or nil.
func (h Held) Ask() *pb.Ask {
	if !game.Awaited(h.Attempt) {
		return nil
	}
	return &pb.Ask{Attempt: h.Id, Serial: h.Serial, Root: h.Root, Question: h.Question}
}

// An Entry is a proposal, with what the log adds to it.
type Entry struct {
	Term     uint64
	NowMs    int64
	Seed     [32]byte
	Proposal *ledgerpb.Proposal
}

// Changes says what an entry touched, so that nobody has to scan for it.
type Changes struct {
	// Jobs includes those that the entry closed.
	Jobs []*ledgerpb.Job
	// Batches that have changed, have become live, or have ceased to be.
	Batches []uint32
	// Workers whose record or orders may differ now.
	Workers []uint32
	// Owners and Parties whose records have changed.
	Owners, Parties []string
	// Blobs that the ledger has begun or ceased to name, in order.
	Blobs []BlobChange
}

// A BlobChange is a blob that has got its first record, or lost its last.
type BlobChange struct {
	*pb.Content
	Named bool
	// Evidence says instead that a verdict has come to need it.
	Evidence bool
}

// Load rebuilds the ledger from a store, which may be empty.
func Load(r Reader) *Ledger {
	l := &Ledger{
		Roster:   roster.Load(ReadTokens(r, nil), ReadParties(r, nil), ReadOwners(r, nil), ReadWorkers(r, nil)),
		counters: &ledgerpb.Counters{},
		batches:  map[uint32]*Batch{},
		jobs:     map[JobID]*ledgerpb.Job{},
		attempts: map[uint64]Held{},
		lost:     map[string]bool{},
		labs:     map[labs.Lab]*ledgerpb.Lab{},
		drawn:    map[string]map[*ledgerpb.Job]bool{},
		census:   census{workers: map[*Party]int{}, able: map[*Party]bool{}, trusted: map[*Worker]bool{}},
	}
	if c := get[ledgerpb.Counters](r, counters.key()); c != nil {
		l.counters = c
	}
	l.logTail.load(r, l.counters.Statements)
	l.addWorkers()
	for _, w := range l.workers {
		l.countWorker(w, &news{})
	}
	for _, lab := range scan[ledgerpb.Lab](r, labShares.key(), nil) {
		l.labs[labs.Lab(lab.Name)] = lab
	}
	for _, digest := range ReadLost(r) {
		l.lost[string(digest)] = true
	}
	for k := range r.Scan(liveBatches.key(), liveBatches.key().end()) {
		l.enliven(get[ledgerpb.Batch](r, batches.key().bytes(k[1:])))
	}
	for k := range r.Scan(openJobs.key(), openJobs.key().end()) {
		l.open(get[ledgerpb.Job](r, jobs.key().bytes(k[1:])))
	}
	return l
}

// Apply carries out an entry's commands and everything that follows from them.
// The caller commits w atomically, so a verdict, its blame and the job's next
// state are saved together or not at all. A command that no longer fits, being
// late or repeated, does nothing.
func (l *Ledger) Apply(w Writer, e Entry) Changes {
	if term := e.Proposal.Term; term != 0 && term != e.Term {
		return Changes{} // decided by a leader that has since been deposed
	}
	if l.Disowns(e.Proposal) || !admitCall(w, e.Proposal.Call) {
		return Changes{}
	}
	watched := &watchedWriter{Writer: w}
	if slices.ContainsFunc(e.Proposal.Commands, wasAsked) {
		w = watched
	}
	t := l.begin(w, e)
	defer func() { l.applying = nil }()
	for _, command := range e.Proposal.Commands {
		t.do(command)
		t.settleAll()
	}
	changes := t.finish()
	if watched.changed {
		t.recordAsked(e.Proposal.Commands)
	}
	return changes
}

func (l *Ledger) begin(w Writer, e Entry) *tx {
	l.applying = w
	t := &tx{Ledger: l, store: w, nowMs: e.NowMs, rand: rand.New(rand.NewChaCha8(e.Seed)), lostOrFound: map[string]bool{}}
	t.edit = roster.Editor{Roster: l.Roster, NowMs: e.NowMs, Changed: t.rosterChanged, Review: t.review}
	return t
}

// finish applies the rules that look at many jobs, and so wait for the end of an entry. Then it saves the entry.
func (t *tx) finish() Changes {
	if len(t.lostOrFound) > 0 {
		t.reviewParking()
	}
	t.settleAll()
	t.reviewBacklogs()
	for t.settleAll(); t.news.concerns(t.counters.RecallsRestOn); t.settleAll() {
		t.news = news{}
		t.reviewRecalls()
	}
	t.assertInvariants()
	return t.save()
}

// Disowns reports whether a proposal is void because its token has been revoked since the call began.
func (l *Ledger) Disowns(p *ledgerpb.Proposal) bool { return l.TokenRevoked(l.Token(p.TokenDigest)) }

func (t *tx) settleAll() {
	for len(t.unsettled) > 0 {
		job := t.unsettled[0]
		t.unsettled = t.unsettled[1:]
		if t.jobs[IDOf(job)] != nil {
			t.turn(job).Settle()
		}
	}
}

// tx is the ledger in the middle of one entry.
type tx struct {
	*Ledger
	edit  roster.Editor
	store Writer
	nowMs int64
	rand  *rand.Rand

	news        news
	lostOrFound map[string]bool // blobs, by digest

	unsettled    []*ledgerpb.Job
	closed       map[JobID]*ledgerpb.Job
	dirtyJobs    orderedSet[*ledgerpb.Job]
	dirtyBatches orderedSet[*Batch]
	dirtyWorkers orderedSet[*Worker]
	dirtyOwners  orderedSet[*ledgerpb.Owner]
	dirtyParties orderedSet[*Party]
	told         orderedSet[uint32]
	toldBatches  orderedSet[uint32]
	blobs        []BlobChange
}

func (t *tx) do(command *ledgerpb.Command) {
	if t.refuseCleared(command) {
		return
	}
	switch c := command.Kind.(type) {
	case *ledgerpb.Command_Stage:
		t.stage(c.Stage)
	case *ledgerpb.Command_Stop:
		t.stop(t.batches[c.Stop.Batch], c.Stop.Reason)
		if c.Stop.Recalls {
			t.cancelAudits(c.Stop.Batch)
		}
	case *ledgerpb.Command_Pause:
		t.pause(t.batches[c.Pause.Batch], c.Pause.Reason)
		t.setPriority(t.batches[c.Pause.Batch], c.Pause.Priority)
	case *ledgerpb.Command_CloseAccounts:
		t.closeAccounts(c.CloseAccounts)
	case *ledgerpb.Command_CancelJob:
		t.cancelJob(JobID{c.CancelJob.Batch, c.CancelJob.Index})
	case *ledgerpb.Command_GiveUp:
		t.giveUp(c.GiveUp)
	case *ledgerpb.Command_Age:
		t.age(t.batches[c.Age.Batch], c.Age.AgeMs)
	case *ledgerpb.Command_Discard:
		t.discard(t.batches[c.Discard.Batch])
	case *ledgerpb.Command_Drop:
		t.drop(c.Drop)
	case *ledgerpb.Command_Pin:
		t.pin(c.Pin)
	case *ledgerpb.Command_Audit:
		t.audit(c.Audit)
	case *ledgerpb.Command_SetLost:
		t.setLost(c.SetLost.Digest, c.SetLost.Lost)
	case *ledgerpb.Command_Clear:
		t.clear(c.Clear)
	case *ledgerpb.Command_Stored:
		t.stored(c.Stored)
	case *ledgerpb.Command_Sheet:
		t.keepSheet(c.Sheet)
	case *ledgerpb.Command_AddToken:
		t.edit.AddToken(c.AddToken)
	case *ledgerpb.Command_EndTokens:
		t.edit.EndTokens(c.EndTokens)
	case *ledgerpb.Command_Readmit:
		t.edit.Readmit(c.Readmit)
	case *ledgerpb.Command_RevokeTokens:
		t.edit.RevokeTokens(c.RevokeTokens)
	case *ledgerpb.Command_TakeAction:
		t.takeAction(c.TakeAction)
	case *ledgerpb.Command_SetOwner:
		t.setOwner(c.SetOwner)
	case *ledgerpb.Command_SetLab:
		t.setLab(c.SetLab)
	case *ledgerpb.Command_SetInvited:
		t.edit.SetInvited(c.SetInvited)
	case *ledgerpb.Command_AddProgram:
		t.addProgram(c.AddProgram)
	case *ledgerpb.Command_Enrol:
		t.enrol(c.Enrol)
	case *ledgerpb.Command_Volunteer:
		t.edit.Volunteer(c.Volunteer)
	case *ledgerpb.Command_Arrive:
		t.edit.Arrive(c.Arrive)
	case *ledgerpb.Command_Remove:
		t.edit.Remove(c.Remove)
	case *ledgerpb.Command_Tested:
		t.tested(c.Tested)
	case *ledgerpb.Command_Grant:
		t.grant(c.Grant)
	case *ledgerpb.Command_Commit:
		if h, ok := t.running(c.Commit.Attempt); ok {
			t.forgetClosedRuns(h)
			t.turn(h.Job).Commit(h.Attempt, c.Commit)
		}
	case *ledgerpb.Command_Close:
		t.closeRun(c.Close)
	case *ledgerpb.Command_Open:
		if job := t.jobs[JobID{c.Open.Batch, c.Open.Index}]; job != nil {
			t.turn(job).AskForState()
		}
	case *ledgerpb.Command_Answered:
		if h, ok := t.awaited(c.Answered.Attempt, c.Answered.Serial); ok {
			t.turn(h.Job).Answer(h.Attempt, c.Answered.Finding)
		}
	case *ledgerpb.Command_AddHint:
		if h, ok := t.running(c.AddHint.Attempt); ok {
			hint, key := c.AddHint.Hint, t.Worker(h.Worker).Key
			if hint.GetPrefix() == nil || trace.PrefixSigned(key, h.Task(), hint.Prefix) {
				t.turn(h.Job).AddHint(h.Attempt, hint, key)
			}
		}
	case *ledgerpb.Command_Silence:
		if h, ok := t.awaited(c.Silence.Attempt, c.Silence.Serial); ok {
			t.turn(h.Job).Silence(h.Attempt, c.Silence.Unjudged)
		}
	case *ledgerpb.Command_Bypass:
		if h, ok := t.awaited(c.Bypass.Attempt, c.Bypass.Serial); ok {
			t.turn(h.Job).Bypass(h.Attempt)
		}
	case *ledgerpb.Command_Tick:
		t.counters.ClockMs = max(t.counters.ClockMs, c.Tick.ClockMs)
	case *ledgerpb.Command_HoldDraws:
		t.holdDraws(c.HoldDraws)
	case *ledgerpb.Command_Deal:
		t.deal(c.Deal)
	case *ledgerpb.Command_LateRoot:
		t.noteLateRoot(c.LateRoot)
	case *ledgerpb.Command_Hasten:
		if h, ok := t.running(c.Hasten.Attempt); ok {
			t.turn(h.Job).Hasten(h.Attempt, c.Hasten.Overtakes)
		}
	case *ledgerpb.Command_FreeTrace:
		if h, ok := t.attempts[c.FreeTrace.Attempt]; ok {
			t.turn(h.Job).FreeTrace(h.Attempt)
		}
	case *ledgerpb.Command_Miss:
		if h, ok := t.running(c.Miss.Attempt); ok {
			t.turn(h.Job).Miss(h.Attempt, c.Miss.OverranTo)
		}
	case *ledgerpb.Command_Fade:
		t.fade(c.Fade)
	case *ledgerpb.Command_RecallMore:
		t.recallMore()
	}
}

// reconsider has the rules applied to a job once the current command is done.
func (t *tx) reconsider(job *ledgerpb.Job) {
	t.unsettled = append(t.unsettled, job)
	t.dirtyJobs.add(job)
}

// save writes each record that the entry changed, once.
func (t *tx) save() Changes {
	for _, job := range t.dirtyJobs.items {
		put(t.store, jobs.key().job(IDOf(job)), job)
	}
	for _, batch := range t.dirtyBatches.items {
		t.saveBatch(batch)
		t.toldBatches.add(batch.Id)
	}
	for _, worker := range t.dirtyWorkers.items {
		put(t.store, workers.key().u32(worker.Id), worker.Worker)
		t.told.add(worker.Id)
	}
	changes := Changes{Jobs: t.dirtyJobs.items, Batches: t.toldBatches.items, Workers: t.told.items, Blobs: t.blobs}
	for _, owner := range t.dirtyOwners.items {
		changes.Owners = append(changes.Owners, owner.Name)
		put(t.store, owners.key().name(owner.Name), owner)
	}
	for _, party := range t.dirtyParties.items {
		changes.Parties = append(changes.Parties, party.Name)
		put(t.store, parties.key().name(party.Name), party.Party)
	}
	t.logTail.save(t.store)
	put(t.store, counters.key(), t.counters)
	return changes
}

// orderedSet remembers the order of insertion, because a map's order would
// differ between nodes.
type orderedSet[T comparable] struct {
	items []T
	has   map[T]bool
}

func (s *orderedSet[T]) add(item T) {
	if s.has == nil {
		s.has = map[T]bool{}
	}
	if !s.has[item] {
		s.has[item] = true
		s.items = append(s.items, item)
	}
}

// Job returns an open job, or nil.
func (l *Ledger) Job(id JobID) *ledgerpb.Job { return l.jobs[id] }

// Attempt returns an attempt that its worker still holds.
func (l *Ledger) Attempt(id uint64) (Held, bool) {
	held, ok := l.attempts[id]
	return held, ok
}

// Horizon returns the id that the next attempt will get.
func (l *Ledger) Horizon() uint64 { return l.counters.Attempt + 1 }

// ClockMs returns the cluster's clock. It counts only the time during which there was a
// leader, so deadlines outlast elections and no wall clock has a say in them.
func (l *Ledger) ClockMs() int64 { return l.counters.ClockMs }
