package ledger_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A scope bounds a search.
type scope struct {
	attempts int
	traces   string // the letters of searchPlayers that attempts may commit
	only     string // or else the one lineup to play
	// Both sides answer the rounds before a dispute's last at once.
	briefDisputes bool
	// No owner has two attempts.
	strangers bool
	// A worker that has lost its attempt may be given another.
	reruns bool
	// The batch does without blind pairing.
	bothAtOnce bool
	// How many runs may miss their deadlines, and how many draws may be followed by no run.
	misses, idleDraws int
	// How many attempts may be closed with a prefix. A finish takes a place in the lineup. With T it is
	// sound. With another letter it commits that trace from any state, and is later stopped by the operator.
	prefixes int
	// Nobody signs a bad proof, answers late, evades, or blames the program.
	meek bool
	// The first owner's machines are interchangeable.
	interchangeable bool
	// The lab may cancel the job at any time.
	cancels bool
	// The first attempt delivers while the second runs.
	early bool
	// The job is an executable's, and its first attempt may give a hint at any time.
	hints bool
	// The job is the first leg of a longer run, so its record moves when it is accepted.
	leg bool
	// A dispute's state comes in two parts. A hostile side may list others, which then fail it.
	parts bool
	// The job is an executable's, and its first attempt may give so many cuts.
	cuts int
}

// "quick" and "closings" take half a minute of one core each, "three" nine minutes, and "four" many hours.
var scopes = map[string][]scope{
	"quick": {
		{attempts: 2, traces: "TABD"},
		{attempts: 2, traces: "TABD", bothAtOnce: true},
		{attempts: 2, traces: "TAD", briefDisputes: true, parts: true},
		{attempts: 2, traces: "TA", briefDisputes: true, misses: 1, idleDraws: 1},
		{attempts: 3, traces: "TA", briefDisputes: true, strangers: true, reruns: true},
		{attempts: 3, only: "TAA", briefDisputes: true, strangers: true, misses: 1},
		{attempts: 3, only: "TAA", briefDisputes: true},
		{attempts: 2, only: "AA", briefDisputes: true, idleDraws: 1},
		{attempts: 2, traces: "TAD", briefDisputes: true, misses: 1, cancels: true, early: true},
		{attempts: 2, traces: "TA", briefDisputes: true, misses: 1, cancels: true, early: true, hints: true},
	},
	"hurried": {
		{attempts: 3, traces: "TA", briefDisputes: true, strangers: true, reruns: true, early: true, hints: true},
		{attempts: 3, traces: "TA", briefDisputes: true, strangers: true, prefixes: 1, meek: true, early: true},
	},
	"spans": {
		{attempts: 3, traces: "TA", briefDisputes: true, strangers: true, meek: true, cuts: 1},
		{attempts: 3, only: "AAA", briefDisputes: true, strangers: true, meek: true, cuts: 1, idleDraws: 1},
	},
	"debts": {
		{attempts: 3, only: "ATT", briefDisputes: true, strangers: true, meek: true, cuts: 1, idleDraws: 1},
	},
	"twocuts": {
		{attempts: 4, only: "AAAA", briefDisputes: true, strangers: true, meek: true, cuts: 2},
		{attempts: 4, only: "AATA", briefDisputes: true, strangers: true, meek: true, cuts: 2},
	},
	"heirs": {
		{attempts: 4, only: "AATT", briefDisputes: true, strangers: true, meek: true, cuts: 1, reruns: true},
	},
	"hostile": {
		{attempts: 3, traces: "TA", briefDisputes: true, cuts: 1, cancels: true},
	},
	"parts": {
		{attempts: 2, traces: "TABD", briefDisputes: true, parts: true, bothAtOnce: true, cancels: true},
		{attempts: 3, traces: "TA", briefDisputes: true, strangers: true, parts: true},
		{attempts: 3, only: "TAB", briefDisputes: true, strangers: true, parts: true, bothAtOnce: true},
	},
	"three": {
		{attempts: 3, only: "TAB", briefDisputes: true, strangers: true, misses: 1, bothAtOnce: true},
		{attempts: 3, traces: "TABD", briefDisputes: true, strangers: true},
		{attempts: 3, traces: "TA", briefDisputes: true, strangers: true, idleDraws: 1},
		{attempts: 3, traces: "TA", briefDisputes: true, strangers: true, misses: 1, bothAtOnce: true},
		{attempts: 3, traces: "TA", briefDisputes: true, bothAtOnce: true},
		{attempts: 3, traces: "TA", briefDisputes: true, strangers: true, misses: 1},
		{attempts: 3, traces: "TA", briefDisputes: true, strangers: true, prefixes: 1},
	},
	"closings": {
		{attempts: 3, traces: "TA", briefDisputes: true, strangers: true, reruns: true, prefixes: 1, meek: true},
		{attempts: 3, only: "AAA", briefDisputes: true, prefixes: 1, meek: true, interchangeable: true},
		{attempts: 3, traces: "TA", briefDisputes: true, strangers: true, prefixes: 1, meek: true, cancels: true},
		{attempts: 4, only: "ATAT", briefDisputes: true, strangers: true, prefixes: 2, meek: true, bothAtOnce: true},
		{attempts: 4, only: "TADD", briefDisputes: true, meek: true, interchangeable: true},
	},
	"legs": {
		{attempts: 2, traces: "TAD", leg: true},
		{attempts: 3, traces: "TA", briefDisputes: true, strangers: true, leg: true},
		{attempts: 3, only: "AAT", briefDisputes: true, strangers: true, prefixes: 1, meek: true, leg: true},
	},
	"four": {
		{attempts: 4, traces: "TA", briefDisputes: true, strangers: true, misses: 1},
		{attempts: 3, traces: "TABD", misses: 2, idleDraws: 1},
		{attempts: 4, traces: "TAD", briefDisputes: true, reruns: true, prefixes: 2, interchangeable: true},
	},
}

var searchScope = flag.String("search", "quick", "how far the exhaustive search goes: quick, closings, hurried, legs, parts, three or four")

// The search plays one job on the real ledger, and tries every move in every position
// that it reaches. The moves are in this file, and what must hold after each of them is
// in search_checks_test.go. journal/search.md says what is left out, and why.
func TestSearchEveryOrderOfMoves(t *testing.T) {
	long.Test(t)
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	var failed atomic.Bool
	for _, sc := range scopes[*searchScope] {
		var positions, moves atomic.Int64
		t.Run(fmt.Sprint(sc.attempts, " attempts"), func(t *testing.T) {
			all := lineups(sc.attempts, sc.traces)
			if sc.only != "" {
				all = []string{sc.only}
			}
			for _, lineup := range all {
				t.Run(lineup, func(t *testing.T) {
					t.Parallel()
					if failed.Load() {
						t.Skip("one failure is enough to read")
					}
					defer func() { failed.CompareAndSwap(false, t.Failed()) }()
					s := newSearch(t, sc, lineup)
					s.visit(s.start())
					positions.Add(int64(len(s.seen)))
					moves.Add(s.moves)
				})
			}
		})
		if t.Failed() {
			return
		}
		t.Logf("%+v: %d moves between %d positions", sc, moves.Load(), positions.Load())
	}
}

// The job has five stretches. Every wrong trace goes wrong in the two that acceptance
// does not check: A and B by different lies in one step, and D by drift, later on.
var searchPlayers = map[byte]Player{
	'T': honest, 'A': {Kind: Lie, Step: 4, Seed: 1}, 'B': {Kind: Lie, Step: 4, Seed: 2}, 'D': {Kind: Drift, Step: 6},
}

func searchSpec() *pb.Spec {
	spec := Spec(Lasting, 1, 9)
	spec.Layout = &pb.Layout{StretchStates: 2, FingerprintBytes: 8}
	return spec
}

// lineups lists the traces that a job's attempts could commit, in the order of their
// grants. A and B are alike, so A always comes first.
func lineups(attempts int, traces string) (all []string) {
	if attempts == 0 {
		return []string{""}
	}
	for _, start := range lineups(attempts-1, traces) {
		for _, next := range traces {
			if next != 'B' || strings.Contains(start, "A") {
				all = append(all, start+string(next))
			}
		}
	}
	return all
}

// A run is one of the traces, with the referee's findings on the answers about it so far.
type run struct {
	spec          *pb.Spec
	prover        trace.Prover
	file          trace.MemoryFile
	root, outline []byte
	findings      map[string]*pb.Finding
}

// A search is over the positions that one lineup can reach.
type search struct {
	scope
	t      *testing.T
	lineup string
	runs   map[byte]*run
	seen   map[string]bool // true while the position is on the path
	path   []string
	moves  int64
}

// A position is a ledger. Each move loads it afresh from its store, as after a restart.
type position struct {
	*ledger.Ledger
	search *search
	store  Store
	job    *ledgerpb.Job
	// The draws that the search has asked for and got, by its own record.
	draws []drawn
	// How many of the scope's misses, idle draws and prefixes it has used.
	misses, idleDraws, prefixes int
}

// drawn is a party that was drawn, and the root that it was to check: one that had been logged, or that a logged prefix leads to.
type drawn struct {
	party, root string
	lapsed      bool
	logged      string // the hashes to which the checked attempt was bound by then, if the job has cuts
}

type move struct {
	name string
	play func(p *position) // on a copy
	// The attempt whose worker or whose timeout the move is, if any.
	by *ledgerpb.Attempt
}

func newSearch(t *testing.T, sc scope, lineup string) *search {
	s := &search{scope: sc, t: t, lineup: lineup, runs: map[byte]*run{}, seen: map[string]bool{}}
	for letter, player := range searchPlayers {
		r := &run{spec: s.spec(), prover: player.Prover(func(uint64, Deed) {}), findings: map[string]*pb.Finding{}}
		var err error
		if r.root, err = r.prover.Run(t.Context(), r.job(), &r.file, nil); err == nil {
			r.outline, err = trace.ReadOutline(r.spec, &r.file, r.root)
		}
		if err != nil {
			t.Fatal(err)
		}
		if s.runs[letter] = r; r.finding(referee.Delivery(r.spec, Length(r.spec), false, 0)).Output == nil {
			t.Fatalf("every delivery catches trace %c, so the search would never see it accepted", letter)
		}
	}
	return s
}

func (s *search) spec() *pb.Spec {
	if s.hints || s.cuts > 0 {
		return AsExecutable(searchSpec(), 12, 9)
	}
	return searchSpec()
}

func (r *run) job() trace.Job { return JobOf(&pb.Task{Attempt: 1, Spec: r.spec}) }

// finding returns what the real referee makes of the real prover's answer.
func (r *run) finding(q *pb.Question) *pb.Finding {
	question, _ := proto.Marshal(q)
	if r.findings[string(question)] == nil {
		ask := &pb.Ask{Root: r.root, Question: q}
		answer, _, _ := r.prover.Reply(context.Background(), r.job(), ask, &r.file)
		r.findings[string(question)], _, _ = referee.Examine(context.Background(), Toy{}, referee.Case{Job: r.job(), Ask: ask, Answer: answer})
	}
	return proto.CloneOf(r.findings[string(question)])
}

func (s *search) start() *position {
	p := (&position{search: s, store: Store{}}).copy()
	p.enrol("bystander")
	if s.interchangeable {
		p.do(&ledgerpb.SetOwner{Name: "ada", Party: new("ada"), Interchangeable: new(true)})
	}
	// With so small a share the best-ranked party always wins, so the search can choose the winner.
	options, spec := &pb.BatchOptions{BothAtOnce: s.bothAtOnce, DrawShare: 1e-9}, s.spec()
	if s.leg {
		options.LegSteps, spec.Steps = spec.Steps, 2*spec.Steps
	}
	p.do(Stage("job", options, spec), &ledgerpb.Grant{Batch: 1})
	return p
}

func (p *position) copy() *position {
	store := maps.Clone(p.store)
	return &position{Ledger: ledger.Load(store), store: store, job: p.job, draws: slices.Clone(p.draws), misses: p.misses, idleDraws: p.idleDraws, prefixes: p.prefixes, search: p.search}
}

// do applies one entry. Its seed draws no stretch for a delivery: that is a move of its own.
func (p *position) do(commands ...proto.Message) {
	proposal := &ledgerpb.Proposal{}
	for _, c := range commands {
		proposal.Commands = append(proposal.Commands, Command(c))
	}
	for _, job := range p.Apply(p.store, ledger.Entry{NowMs: 1, Proposal: proposal}).Jobs {
		if ledger.RunOf(job) == theJob && job.Spec.Leg.GetStart() == nil {
			p.job = job
		}
	}
}

func (p *position) enrol(owner string) uint32 {
	id := uint32(len(p.Workers()) + 1)
	p.do(&ledgerpb.Enrol{Owner: owner, Name: fmt.Sprint(id), Key: KeyOf(id).Public().(ed25519.PublicKey)})
	return id
}

func (p *position) open() bool { return p.Job(ledger.IDOf(p.job)) != nil }

func (s *search) visit(p *position) {
	key := p.key()
	if onPath, seen := s.seen[key]; onPath {
		s.fail(p, "promise 4: these moves can go round for ever")
	} else if seen {
		return
	}
	s.seen[key] = true
	s.checkPosition(p)
	for _, m := range s.movesFrom(p) {
		next := p.copy()
		s.path, s.moves = append(s.path, m.name), s.moves+1
		m.play(next)
		if m.by != nil || len(next.job.Attempts) > len(p.job.Attempts) || len(next.draws) > len(p.draws) || next.inDoubt("ada") != p.inDoubt("ada") {
			s.checkMove(p, m, next)
			s.skipEarlyRounds(next)
			s.visit(next)
		} // otherwise the ledger has refused a draw or a grant
		s.path = s.path[:len(s.path)-1]
	}
	s.seen[key] = false
}

func (s *search) skipEarlyRounds(p *position) {
	for i := 0; s.briefDisputes && i < len(p.job.Attempts); i++ {
		a := p.job.Attempts[i]
		if game.Awaited(a) && a.Purpose == ledgerpb.Purpose_PURPOSE_DISPUTE && a.Question.Kind != pb.QuestionKind_QUESTION_KIND_STEP {
			p.do(&ledgerpb.Answered{Attempt: a.Id, Serial: a.Serial, Finding: s.runs[s.lineup[i]].finding(a.Question)})
			i = -1
		}
	}
}

func (p *position) inDoubt(owner string) bool {
	return p.PartyOf(owner) != nil && p.PartyOf(owner).InDoubt()
}

func (s *search) fail(p *position, format string, args ...any) {
	s.t.Helper()
	s.t.Fatalf("broken: %s\nin %s\nafter: %s", fmt.Sprintf(format, args...), Describe(p.job), strings.Join(s.path, "; "))
}

var searchOwners = []string{"ada", "bob", "cy", "dee", "eve"}

func (s *search) movesFrom(p *position) (moves []move) {
	// A new owner, another worker of any earlier one, or a trusted replay.
	known := 0
	for known < len(p.job.Attempts) && slices.ContainsFunc(p.job.Attempts, func(a *ledgerpb.Attempt) bool { return a.Owner == searchOwners[known] }) {
		known++
	}
	if p.open() && len(p.job.Attempts) < len(s.lineup) {
		for i, owner := range searchOwners[:known+1] {
			if i == known || !s.strangers {
				moves = slices.Concat(moves, grants(p, owner), s.rangedGrants(p, owner))
			}
		}
		if s.lineup[len(p.job.Attempts)] == 'T' {
			moves = append(moves, grants(p, game.Referee)...)
		}
	}
	for _, a := range p.job.Attempts {
		if s.reruns && a.Root == nil && a.State != ledger.Granted && a.Owner != game.Referee && len(p.job.Attempts) < len(s.lineup) {
			moves = append(moves, move{name: fmt.Sprintf("grant to the worker of #%d again", a.Id), play: func(p *position) {
				p.do(&ledgerpb.Grant{Batch: 1, Index: p.job.Index, After: uint32(len(p.job.Attempts)), Worker: a.Worker})
			}})
		}
	}
	if s.cancels && p.job.Result == nil && len(p.job.Attempts) > 0 {
		moves = append(moves, move{"the lab cancels it", func(p *position) { p.do(&ledgerpb.CancelJob{Batch: 1}) }, &ledgerpb.Attempt{}})
	}
	if p.open() && p.idleDraws < s.idleDraws {
		moves = append(moves, drawsWithNoRun(p)...)
	}
	if !p.inDoubt("ada") && (len(p.job.Attempts) == 0 || !p.open() && len(p.job.Attempts) < len(s.lineup)) {
		moves = append(moves, move{name: "ada is exposed on another job", play: s.exposeAda})
	}
	for i, a := range p.job.Attempts {
		moves = slices.Concat(moves, s.movesOf(p, a, i), s.closings(p, a, i), s.hintings(p, a), s.cuttings(p, a, i))
		if a.State == ledger.Granted && !a.Late && p.misses < s.misses {
			moves = append(moves, move{fmt.Sprintf("#%d misses its deadline", a.Id), func(p *position) {
				p.misses++
				p.do(&ledgerpb.Miss{Attempt: a.Id})
			}, a})
		}
	}
	return moves
}

// grants lists the ways in which an owner might get the job: with no draw, or by being
// drawn for a recall or to check any one of the attempts. The ledger refuses most.
func grants(p *position, owner string) []move {
	grant := func(p *position, worker uint32) {
		c := &ledgerpb.Grant{Batch: 1, Index: p.job.Index, After: uint32(len(p.job.Attempts)), Worker: worker, DeliverEarly: p.search.early}
		if c.Cuts = p.search.cuts > 0; p.search.hints || c.Cuts {
			c.HintEvery = 2
		}
		p.do(c)
	}
	moves := []move{{name: "grant to " + owner, play: func(p *position) { grant(p, p.enrol(owner)) }}}
	for i := -1; i < len(p.job.Attempts) && owner != game.Referee; i++ {
		if (i < 0) != (p.job.Result != nil) && p.misses == 0 {
			continue // a draw that checks nothing is like a grant with no draw, and is tried only after a miss
		}
		moves = append(moves, move{name: fmt.Sprintf("draw %s to check place %d, and grant", owner, i+1), play: func(p *position) {
			draws, worker := len(p.draws), p.enrol(owner)
			if p.draw(owner, i); len(p.draws) > draws {
				grant(p, worker)
			}
		}})
	}
	return moves
}

// drawsWithNoRun lists the draws that fall on a party which has had the job already, or
// on one that never starts.
func drawsWithNoRun(p *position) (moves []move) {
	for i := range p.job.Attempts {
		parties := []string{"bystander"}
		for _, a := range p.job.Attempts {
			parties = append(parties, a.Party)
		}
		for _, party := range parties {
			moves = append(moves, move{name: fmt.Sprintf("draw %s to check place %d, and no run", party, i+1), play: func(p *position) {
				p.idleDraws++
				if p.draw(party, i); len(p.draws) > 0 && game.Owed(p.job.Draws[len(p.draws)-1]) {
					p.do(&ledgerpb.Close{Reason: ledgerpb.Close_REASON_NOT_STARTED, Batch: 1, Index: p.job.Index, Leg: p.job.Spec.Leg.GetNumber(), Draw: uint32(len(p.draws) - 1)})
					p.draws[len(p.draws)-1].lapsed = true
				}
			}})
		}
	}
	return moves
}

// draw asks for a party to be drawn to check attempt i, or none if i is negative.
func (p *position) draw(party string, i int) { p.drawRange(party, i, 0, false) }

func (p *position) drawRange(party string, i int, to uint32, twin bool) {
	var checked *ledgerpb.Attempt
	if i >= 0 {
		checked = p.job.Attempts[i]
	}
	root := string(checked.GetRoot())
	if checked.GetPrefix() != nil && root == "" {
		root = string(p.search.leadsTo(checked, i).root)
	}
	p.do(&ledgerpb.HoldDraws{Ranking: []string{party}, Jobs: []*ledgerpb.DrawFor{{Batch: 1, Index: p.job.Index, After: uint32(len(p.draws)), Checks: checked.GetId(), ToSection: to, Twin: twin}}})
	if len(p.job.Draws) > len(p.draws) {
		p.draws = append(p.draws, drawn{party: party, root: root, logged: p.boundTo(checked, root)})
	}
}

// movesOf lists all that the worker of attempt i, or the leader's timeouts, can do to it.
func (s *search) movesOf(p *position, a *ledgerpb.Attempt, i int) (moves []move) {
	add := func(what string, c proto.Message) {
		moves = append(moves, move{fmt.Sprintf("#%d %s", a.Id, what), func(p *position) { p.do(c) }, a})
	}
	answer := func(what string, f *pb.Finding) {
		add(what, &ledgerpb.Answered{Attempt: a.Id, Serial: a.Serial, Finding: f})
	}
	letter, hostile := s.lineup[i], a.Owner != game.Referee && !s.meek
	r := s.runs[letter]
	if closed := game.WithID(p.job.Attempts, a.Finishes); closed != nil && letter == 'T' {
		r = s.leadsTo(closed, slices.Index(p.job.Attempts, closed))
	}
	if a.Span != nil && a.State == ledger.Granted {
		return s.movesOfSpan(p, a, letter)
	}
	switch {
	case a.State == ledger.Granted:
		commit := &ledgerpb.Commit{Attempt: a.Id, Root: r.root, Outline: r.outline}
		if add("commits "+string(letter), commit); a.Finishes != 0 && letter != 'T' && !p.endsWith(commit) {
			stop := &ledgerpb.TakeAction{Worker: a.Worker, Action: pb.Action_ACTION_QUARANTINE, Key: p.Worker(a.Worker).Key}
			moves = append(moves, move{fmt.Sprintf("#%d commits %c, and is quarantined", a.Id, letter), func(p *position) { p.do(commit, stop) }, a})
		}
		add("times out", TimeOut(a.Id))
		if hostile {
			add("says that the program fails", BlameProgram(a.Id))
		}
	case game.Awaited(a):
		f := s.finding(p, a, r)
		if answer("answers", f); f.Signed != nil && hostile {
			other := proto.CloneOf(f)
			other.Signed.Answer.Parts[0].Sha256[0]++
			answer("answers, and lists another part", other)
		}
		if len(f.Heard) > 0 && hostile {
			answer("has supplied the wrong parts", &pb.Finding{Unavailable: true})
		}
		add("falls silent", &ledgerpb.Silence{Attempt: a.Id, Serial: a.Serial})
		if !a.Bypassed && !s.meek {
			add("is late", &ledgerpb.Bypass{Attempt: a.Id, Serial: a.Serial})
		}
		if hostile {
			answer(throws, &pb.Finding{Ruling: &pb.Ruling{Kind: pb.VerdictKind_VERDICT_KIND_BAD_PROOF, Evidence: &pb.Evidence{Task: &pb.Task{}}}})
		}
		if f.Ruling != nil && !s.meek {
			answer("evades", &pb.Finding{Summary: f.Summary})
		}
		if f.Output != nil && letter != 'T' {
			step := uint64(searchPlayers[letter].Step)
			answer("fails the sampled check", &pb.Finding{FailedCheck: &pb.Steps{First: step, Last: step + 1}})
		}
	}
	return moves
}

// finding returns that on the true answer to an attempt's question.
func (s *search) finding(p *position, a *ledgerpb.Attempt, r *run) *pb.Finding {
	if a.Purpose == game.Supplying {
		f := &pb.Finding{Part: a.Question.Part}
		for _, side := range game.ToBeHeard(p.job, a) {
			f.Heard = append(f.Heard, s.runs[s.lineup[slices.Index(p.job.Attempts, side)]].finding(side.Signed.Ask.Question))
		}
		return f
	}
	f := r.finding(a.Question)
	if !s.parts {
		return f
	}
	answer := &pb.Answer{States: []*pb.Content{{Sha256: f.Summary}}}
	NameParts(a.Question, answer, 4<<16)
	return Defer(&pb.Ask{Question: a.Question}, answer, f)
}

// Every wrong trace is true in its first two sections, and A and B are wrong in the third.
const trueSections, lyingSections = 2, 3

// leadsTo returns the trace that a sound machine makes from the end of the prefix of attempt i.
func (s *search) leadsTo(closed *ledgerpb.Attempt, i int) *run {
	if game.PrefixOf(closed).Sections() == trueSections || s.cuts > 0 && bytes.HasPrefix(s.runs['T'].outline, game.PrefixOf(closed)) || s.lineup[i] == 'D' {
		return s.runs['T']
	}
	return s.runs[s.lineup[i]]
}

// closings lists the moves by which attempt i is closed with a prefix, has its state opened, and gets its finish.
func (s *search) closings(p *position, a *ledgerpb.Attempt, i int) (moves []move) {
	for sections := trueSections; sections <= lyingSections && a.State == ledger.Granted && a.Owner != game.Referee && p.prefixes < s.prefixes; sections++ {
		moves = append(moves, move{fmt.Sprintf("#%d is closed after section %d", a.Id, sections), func(p *position) {
			c := TimeOut(a.Id)
			c.Prefix = &pb.Prefix{Outline: trace.Prefix(s.runs[s.lineup[i]].outline).Cut(sections)}
			trace.SignPrefix(KeyOf(a.Worker), ledger.Held{Attempt: a, Job: p.job}.Task(), c.Prefix)
			p.prefixes++
			p.do(c)
		}, a})
	}
	if game.Finishable(p.job) == a && game.Opener(p.job, a) != nil {
		moves = append(moves, move{fmt.Sprintf("the state of #%d is asked for", a.Id), func(p *position) { p.do(&ledgerpb.Open{Batch: 1, Index: p.job.Index}) }, a})
	}
	if a.Prefix != nil && len(p.job.Attempts) < len(s.lineup) {
		moves = append(moves, move{name: fmt.Sprintf("grant the finish of #%d", a.Id), play: func(p *position) {
			p.do(&ledgerpb.Grant{Batch: 1, Index: p.job.Index, After: uint32(len(p.job.Attempts)), Worker: p.enrol(game.Referee), Finishes: a.Id})
		}})
	}
	return moves
}

const throws = "signs a bad proof"

// exposeAda has a worker of the first owner refuted on another job, which puts that
// owner in doubt and recalls what it has vouched for.
func (s *search) exposeAda(p *position) {
	p.do(Stage("other", nil, s.spec()))
	liar := p.Horizon()
	for i, owner := range []string{"ada", "bystander"} {
		r := s.runs["AT"[i]]
		p.do(&ledgerpb.Grant{Batch: 2, After: uint32(i), Worker: p.enrol(owner)})
		p.do(&ledgerpb.Commit{Attempt: p.Horizon() - 1, Root: r.root, Outline: r.outline})
	}
	p.do(&ledgerpb.Silence{Attempt: liar, Serial: 1})
	witness, _ := p.Attempt(liar + 1)
	p.do(&ledgerpb.Answered{Attempt: witness.Id, Serial: witness.Serial, Finding: s.runs['T'].finding(witness.Question)})
	p.do(&ledgerpb.Stop{Batch: 2})
}

// key is all of a position that the rules read. It leaves out what only counts or
// names things, such as serials, suspicion and the rounds of a dispute that is over.
func (p *position) key() string {
	job := proto.CloneOf(p.job)
	job.Spec = nil
	for _, cut := range job.Hints {
		if cut.Prefix != nil {
			cut.Prefix.Signature = nil
		}
	}
	place := func(id uint64) uint64 {
		return uint64(slices.IndexFunc(p.job.Attempts, func(a *ledgerpb.Attempt) bool { return a.Id == id }) + 1)
	}
	var standing []byte
	for _, d := range job.Draws {
		d.Checks, d.Attempt = place(d.Checks), place(d.Attempt)
	}
	// The rules only count a job's draws, so their order does not matter. Once it has its result, nor do those for checks.
	job.Draws = slices.DeleteFunc(job.Draws, func(d *ledgerpb.Draw) bool { return job.Result != nil && d.Attempt != 0 })
	slices.SortFunc(job.Draws, func(a, b *ledgerpb.Draw) int {
		return cmp.Or(cmp.Compare(a.Checks, b.Checks), cmp.Compare(a.Attempt, b.Attempt), cmp.Compare(a.Party, b.Party))
	})
	for _, a := range job.Attempts {
		w := p.Worker(a.Worker)
		standing = fmt.Append(standing, p.MayWork(w), p.inDoubt(w.Owner))
		first := slices.IndexFunc(p.job.Attempts, func(b *ledgerpb.Attempt) bool { return b.Worker == a.Worker })
		a.Id, a.Worker, a.Serial, a.Verdict = 0, uint32(first), 0, min(a.Verdict, 1)
		a.Late = a.Late && a.State == ledger.Granted
		a.EarlierOfWorker, a.EarlierOfParty, a.CommittedAt, a.StretchDraw = nil, nil, nil, nil
		a.Opener, a.FinishedBy, a.Finishes, a.Inherits, a.Key = place(a.Opener), place(a.FinishedBy), place(a.Finishes), place(a.Inherits), nil
		if a.Prefix != nil {
			a.Prefix.Signature = nil
		}
		if a.Logged != nil {
			a.Logged.Signature = nil
		}
		if a.Finding != nil {
			a.Finding = &pb.Finding{Unavailable: a.Finding.Ruling != nil, Signed: a.Finding.Signed}
		}
	}
	var disputes []uint64
	for _, d := range job.Disputes {
		left, right := place(d.Left), place(d.Right)
		if d.State == pb.DisputeState_DISPUTE_STATE_OPEN {
			disputes = append(disputes, 100*uint64(len(d.Rounds))+10*left+right)
		} else {
			disputes = append(disputes, 10*min(left, right)+max(left, right))
		}
	}
	slices.Sort(disputes)
	job.Disputes = nil
	key, _ := proto.MarshalOptions{Deterministic: true}.MarshalAppend(fmt.Append(standing, p.open(), p.inDoubt("ada"), p.misses, p.idleDraws), job)
	if p.search.cuts > 0 {
		key = fmt.Append(key, p.draws)
	}
	key, _ = binary.Append(key, binary.BigEndian, disputes)
	digest := sha256.Sum256(key)
	return string(digest[:16])
}
