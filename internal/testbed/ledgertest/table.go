package ledgertest

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Table is one ledger, with players around it who move only when told to.
type Table struct {
	*ledger.Ledger
	Store   Store
	Auditor *Auditor
	// The term and the time of the next entry.
	Term  uint64
	NowMs int64
	// Applied, if set, is called after each entry.
	Applied func(ledger.Entry, ledger.Changes)
	// Program is the referee's copy of the toy, which a test may wrap.
	Program program.Program
	// Keyed gives each player that is seated a key, which it needs to sign a prefix.
	Keyed bool
	// StartBytes is the size that the start of a leg stands for: see [Weigh].
	StartBytes uint64
	// StateBytes is the size that the state of a dispute stands for: see [NameParts].
	StateBytes uint64

	broken     func(error)
	entries    uint64
	recording  Recording
	provers    map[uint32]trace.Prover // by worker
	cast       map[uint64]trace.Prover // by attempt, in place of its worker's
	traceFiles map[uint64]*trace.MemoryFile
	roots      map[uint64][]byte      // of those files
	snapshots  map[uint64]*pb.Content // by heir
}

// NewTable returns an empty ledger. It calls broken if a promise is.
func NewTable(broken func(error)) *Table {
	store := Store{}
	return &Table{
		Ledger: ledger.Load(store), Store: store, Auditor: NewAuditor(), Term: 1, NowMs: 1_000_000, Program: Toy{},
		broken: broken, provers: map[uint32]trace.Prover{}, cast: map[uint64]trace.Prover{}, traceFiles: map[uint64]*trace.MemoryFile{},
		roots: map[uint64][]byte{}, snapshots: map[uint64]*pb.Content{},
	}
}

// Log applies a proposal as the next entry.
func (t *Table) Log(p *ledgerpb.Proposal) ledger.Changes {
	t.entries++
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], t.entries)
	return t.log(p, seed)
}

func (t *Table) log(p *ledgerpb.Proposal, seed [32]byte) ledger.Changes {
	e := ledger.Entry{Term: t.Term, NowMs: t.NowMs, Seed: seed, Proposal: p}
	after := t.recording.watch(t.Store)
	t.recording.Entry(e)
	changes := t.Apply(t.Store, e)
	after()
	if err := t.Auditor.Check(t.Ledger, t.Store, changes); err != nil {
		t.broken(err)
	}
	if t.Applied != nil {
		t.Applied(e, changes)
	}
	return changes
}

// Upgrade converts the store as that of an earlier release, and loads the ledger from it.
func (t *Table) Upgrade(from format.Numbers) {
	defer t.recording.watch(t.Store)()
	t.recording.upgrade(from)
	if err := ledger.Upgrade(from, func(change func(ledger.Writer)) error { change(t.Store); return nil }); err != nil {
		panic(err) // only an update can fail
	}
	t.Ledger = ledger.Load(t.Store)
}

// Do logs the commands, as one entry.
func (t *Table) Do(commands ...*ledgerpb.Command) ledger.Changes {
	return t.Log(&ledgerpb.Proposal{Commands: commands})
}

// Seat enrols and admits a worker for a player, and returns its id.
func (t *Table) Seat(owner, name string, p Player) uint32 {
	id := uint32(len(t.Workers()) + 1)
	t.provers[id] = p.Prover(t.Auditor.Confess)
	t.Do(
		Command(&ledgerpb.Enrol{Owner: owner, Name: name, Key: t.publicKey(id)}),
		Command(&ledgerpb.Tested{Worker: id, Program: []byte("toy"), Passed: true}),
	)
	return id
}

// KeyOf returns the key of the worker with an id.
func KeyOf(worker uint32) ed25519.PrivateKey {
	key, known := keys.Load(worker)
	if !known {
		key, _ = keys.LoadOrStore(worker, ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint32(make([]byte, ed25519.SeedSize-4), worker)))
	}
	return key.(ed25519.PrivateKey)
}

var keys sync.Map

func (t *Table) publicKey(worker uint32) []byte {
	if !t.Keyed {
		return nil
	}
	return KeyOf(worker).Public().(ed25519.PublicKey)
}

// Leave returns the command that closes an attempt whose player has signed so many sections.
func (t *Table) Leave(h ledger.Held, sections int) *ledgerpb.Close {
	c := TimeOut(h.Id)
	if outline := trace.Outline(t.Run(h).GetCommit().GetOutline()).Whole(h.Job.Spec); sections < trace.Prefix(outline).Sections() {
		c.Prefix = &pb.Prefix{Outline: trace.Prefix(outline).Cut(sections)}
		trace.SignPrefix(KeyOf(h.Worker), h.Task(), c.Prefix)
	}
	return c
}

// Bequeath has an honest heir go on from the checkpoint that its leaver had after so many sections.
func (t *Table) Bequeath(heir ledger.Held, sections int) {
	leaver := ledger.Held{Attempt: game.WithID(heir.Job.Attempts, heir.Inherits), Job: heir.Job}
	job := JobOf(leaver.Task())
	ask := &pb.Ask{Root: t.roots[heir.Inherits], Question: referee.State(job.Task.Spec, trace.Origin(heir.Task()).Cut(sections))}
	answer, _, err := t.prover(leaver).Reply(context.Background(), job, ask, t.traceFiles[heir.Inherits])
	if t.snapshots[heir.Id] = answer.GetChunks(); answer.GetChunks() == nil {
		t.broken(errors.Join(errors.New("the leaver has no such checkpoint"), err))
	}
	t.Auditor.Confess(heir.Id, t.Auditor.Deed(heir.Inherits))
	t.Auditor.Inherit(heir.Id, heir.Inherits)
}

// Grant returns the command that gives a worker a job as it now stands. If the
// job needs a draw for that, one is logged first, and is rigged for the worker's party.
func (t *Table) Grant(job ledger.JobID, worker uint32) *ledgerpb.Command {
	if open, w := t.Job(job), t.Worker(worker); open != nil && w != nil && t.MayWork(w) && (game.Recalled(open) || len(t.Checkable(open)) > 0) {
		t.Draw(open, w.Party())
	}
	after := uint32(len(t.Job(job).GetAttempts()))
	return Command(&ledgerpb.Grant{Batch: job.Batch, Index: job.Index, After: after, Worker: worker})
}

// Draw logs a draw for a job that this party wins, if it may. The draw is for the
// earliest root that the party may check.
func (t *Table) Draw(job *ledgerpb.Job, party string) ledger.Changes {
	var checked *ledgerpb.Attempt
	if i := slices.IndexFunc(t.Checkable(job), func(a *ledgerpb.Attempt) bool { return t.Independent(a.Party, party) }); i >= 0 {
		checked = t.Checkable(job)[i]
	}
	c := RiggedDraw(t.Ledger, job, checked, party)
	if c == nil {
		return ledger.Changes{}
	}
	return t.log(&ledgerpb.Proposal{Commands: []*ledgerpb.Command{Command(c)}}, FirstWins())
}

// RiggedDraw returns a command that ranks a party first, or nil if it could not win even so.
func RiggedDraw(l *ledger.Ledger, job *ledgerpb.Job, checked *ledgerpb.Attempt, party string) *ledgerpb.HoldDraws {
	c := &ledgerpb.HoldDraws{
		Ranking: []string{party},
		Jobs:    []*ledgerpb.DrawFor{{Batch: job.Batch, Index: job.Index, After: uint32(len(job.Draws)), Checks: checked.GetId()}},
	}
	for _, p := range l.Parties() {
		c.Ranking = append(c.Ranking, p.Name)
	}
	// The ledger ranks a party last if it has failed the job, so the list ends with as few others as will do.
	for n := 1; n <= len(c.Ranking); n++ {
		if list, ok := l.Shortlist(job, checked, l.Ranks(c.Ranking[:n])); ok && l.Parties()[list.Pick(0)].Name == party {
			c.Ranking = c.Ranking[:n]
			return c
		}
	}
	return nil
}

// FirstWins returns a seed with which an entry's first draw goes to the best-ranked party.
var FirstWins = sync.OnceValue(func() (seed [32]byte) {
	for i := uint64(0); rand.NewChaCha8(seed).Uint64() > math.MaxUint64>>12; i++ {
		binary.BigEndian.PutUint64(seed[8:], i)
	}
	return seed
})

// Run has an attempt's player run it. It returns the command that comes of
// that, which for a run that never ends is the leader's.
func (t *Table) Run(h ledger.Held) *ledgerpb.Command {
	t.traceFiles[h.Id] = &trace.MemoryFile{}
	job := JobOf(h.Task())
	job.Inherited = t.snapshots[h.Id]
	root, err := t.prover(h).Run(context.Background(), job, t.traceFiles[h.Id], nil)
	switch t.roots[h.Id] = root; {
	case errors.Is(err, ErrNever):
		return Command(TimeOut(h.Id))
	case errors.Is(err, trace.ErrProgram):
		return Command(&ledgerpb.Close{Reason: ledgerpb.Close_REASON_FAILED, Attempt: h.Id, Error: err.Error()})
	case err != nil:
		return Command(&ledgerpb.Close{Reason: ledgerpb.Close_REASON_GIVEN_BACK, Attempt: h.Id, Error: err.Error()})
	}
	c, err := trace.ReadCommitment(h.Task(), t.traceFiles[h.Id], root)
	if err != nil {
		t.broken(err)
	}
	return Command(&ledgerpb.Commit{Attempt: h.Id, Outline: c.Outline, Claims: c.Claims, Root: root, Failure: c.Failure})
}

// LateRoot returns what p would send for a closed run of a job.
func LateRoot(worker uint32, attempt uint64, spec *pb.Spec, p Player) *ledgerpb.LateRoot {
	traceFile := &trace.MemoryFile{}
	root, _ := p.Prover(func(uint64, Deed) {}).Run(context.Background(), JobOf(&pb.Task{Attempt: attempt, Spec: spec}), traceFile, nil)
	outline, _ := trace.ReadOutline(spec, traceFile, root) // the ledger ignores a root that has none
	return &ledgerpb.LateRoot{Worker: worker, Attempt: attempt, Root: root, Outline: outline}
}

// Cast has p play one attempt, whoever its worker was seated as.
func (t *Table) Cast(attempt uint64, p Player) { t.cast[attempt] = p.Prover(t.Auditor.Confess) }

func (t *Table) prover(h ledger.Held) trace.Prover {
	if p := t.cast[h.Id]; p != nil {
		return p
	}
	return t.provers[h.Worker]
}

// Forget frees what the table keeps for an attempt that will be asked no more.
func (t *Table) Forget(attempt uint64) {
	delete(t.cast, attempt)
	delete(t.traceFiles, attempt)
	delete(t.roots, attempt)
}

// LoseTrace empties an attempt's trace file.
func (t *Table) LoseTrace(attempt uint64) { t.traceFiles[attempt] = &trace.MemoryFile{} }

// Answer has an attempt's player answer its question, and the referee examine
// that. It returns the command that comes of it, or of waiting in vain.
func (t *Table) Answer(h ledger.Held) *ledgerpb.Command {
	finding, err := t.find(h)
	if err != nil {
		return Command(&ledgerpb.Silence{Attempt: h.Id, Serial: h.Serial})
	}
	Weigh(h.Job.Spec, finding, t.StartBytes)
	return Command(&ledgerpb.Answered{Attempt: h.Id, Serial: h.Serial, Finding: finding})
}

func (t *Table) find(h ledger.Held) (*pb.Finding, error) {
	ask := h.Ask()
	if ask.Question.Kind == pb.QuestionKind_QUESTION_KIND_PART {
		ask = h.Signed.Ask // a player that can still give that answer has its parts
	}
	answer, _, err := t.prover(h).Reply(context.Background(), JobOf(h.Task()), ask, t.traceFiles[h.Id])
	if err != nil {
		return nil, err
	}
	if h.Purpose != game.Supplying || answer.Unavailable {
		NameParts(ask.Question, answer, t.StateBytes)
		f, err := t.examine(h, ask, answer)
		return Defer(ask, answer, f), err
	}
	f := &pb.Finding{Part: h.Question.Part}
	for _, side := range game.ToBeHeard(h.Job, h.Attempt) {
		heard, err := t.examine(ledger.Held{Attempt: side, Job: h.Job}, side.Signed.Ask, side.Signed.Answer)
		if f.Heard = append(f.Heard, heard); err != nil {
			return nil, err
		}
	}
	return f, nil
}

func (t *Table) examine(h ledger.Held, ask *pb.Ask, answer *pb.Answer) (*pb.Finding, error) {
	f, _, err := referee.Examine(context.Background(), t.Program, referee.Case{Job: JobOf(h.Task()), Ask: ask, Answer: answer, Accused: t.Accused(t.Store, ask)})
	return f, err
}

// Stage returns the command that submits a whole batch. Its jobs are named after
// it, and numbered from 0. With no options, both attempts of a job may run at once,
// which suits a test that places attempts by hand.
func Stage(name string, options *pb.BatchOptions, specs ...*pb.Spec) *ledgerpb.Stage {
	if options == nil {
		options = &pb.BatchOptions{BothAtOnce: true}
	}
	stage := &ledgerpb.Stage{Batch: &ledgerpb.Batch{
		Name: name, Digest: []byte(name), Options: options, Programs: [][]byte{[]byte("toy")}, Jobs: uint32(len(specs)),
	}}
	for i, spec := range specs {
		stage.Jobs = append(stage.Jobs, &ledgerpb.StagedJob{Name: fmt.Sprint(name, i), Spec: spec})
		if options.LegSteps > 0 {
			stage.Jobs[i].LegPlan = &ledgerpb.LegPlan{Steps: options.LegSteps}
		}
	}
	return stage
}
