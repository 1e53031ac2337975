package nodeside_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/network/limit"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The ways in which a saboteur spoils one report. It signs what it has spoiled.
const (
	untouched = iota
	addRaw
	onlyRaw
	rawStatement
	flipStatement
	rawState
	dropState
	speakForPartner
	sabotages
)

// A saboteur holds one attempt, and reaches the ledger only through a conversation.
type saboteur struct {
	t            *testing.T
	table        *ledgertest.Table
	conversation *nodeside.Conversation
	key          ed25519.PrivateKey
	prover       trace.Prover
	traceFile    trace.MemoryFile
	raw          []byte
	seq          uint64
}

func (s *saboteur) compose(h ledger.Held, how byte) *pb.Report {
	var report pb.Report
	if how%sabotages == addRaw || how%sabotages == onlyRaw {
		limit.Unmarshal(s.raw, &report, 64)
	}
	job := ledgertest.JobOf(h.Task())
	switch {
	case how%sabotages == onlyRaw:
	case h.State == ledger.Granted:
		root, _ := s.prover.Run(s.t.Context(), job, &s.traceFile, nil)
		outline, _ := trace.ReadOutline(h.Job.Spec, &s.traceFile, root)
		report.Commitments = append(report.Commitments, &pb.Commitment{Root: root, Outline: outline})
	default:
		answer, _, _ := s.prover.Reply(s.t.Context(), job, h.Ask(), &s.traceFile)
		s.spoil(answer, how)
		report.Answers = append(report.Answers, answer)
	}
	if how%sabotages == speakForPartner {
		h.Attempt = h.Job.Attempts[1]
	}
	for _, c := range report.Commitments {
		trace.SignCommitment(s.key, h.Task(), c)
	}
	for _, a := range report.Answers {
		trace.SignAnswer(s.key, h.Task(), h.Ask(), a)
	}
	s.seq++
	report.Seq = s.seq
	return &report
}

func (s *saboteur) spoil(a *pb.Answer, how byte) {
	switch how % sabotages {
	case rawStatement:
		a.Statement = s.raw
	case flipStatement:
		if len(a.Statement) > 0 {
			a.Statement[len(s.raw)%len(a.Statement)] ^= 1 << (how / sabotages % 8)
		}
	case rawState:
		a.States = append([]*pb.Content{content.Of(s.raw)}, a.States[min(1, len(a.States)):]...)
	case dropState:
		a.States = a.States[:max(0, len(a.States)-1)]
	}
}

// send takes a report down the path that a node does.
func (s *saboteur) send(report *pb.Report) {
	now := time.UnixMilli(s.table.NowMs)
	commands, answers := s.conversation.Check(s.conversation.Hear(s.table.Ledger, report, now))
	for _, a := range answers {
		finding, _, err := referee.Examine(s.t.Context(), ledgertest.Toy{}, referee.Case{Job: ledgertest.JobOf(a.Task), Ask: a.Ask, Answer: a.Answer})
		if err != nil {
			s.conversation.Dropped(a)
			continue
		}
		commands = append(commands, a.Found(finding))
	}
	orders, _ := s.conversation.Orders(s.table.Ledger, nil, now)
	for _, m := range []proto.Message{&ledgerpb.Proposal{Commands: commands}, s.conversation.Heartbeat(false), orders} {
		if _, err := proto.Marshal(m); err != nil {
			s.t.Fatalf("%T cannot be sent on: %v", m, err)
		}
	}
	s.table.Do(commands...)
}

// FuzzReports has one worker say anything at all. The job must still end with
// the true result, and nobody else be judged or suspected.
func FuzzReports(f *testing.F) {
	seed, _ := proto.Marshal(&pb.Report{
		Held: []*pb.Progress{{Attempt: 1, Started: true}}, Commitments: []*pb.Commitment{{Root: make([]byte, 32)}},
		Answers: []*pb.Answer{{Statement: []byte{0x0a, 0}, States: []*pb.Content{content.Of(nil)}}}, Failures: []*pb.Failure{{Attempt: 2}},
	})
	for how := range byte(sabotages) {
		for calm := range 4 {
			f.Add(seed, append(make([]byte, calm), how, untouched, untouched, untouched), uint8(100*calm))
		}
	}
	f.Fuzz(func(t *testing.T, raw, plan []byte, lieAt uint8) {
		// The table's own auditor knows only the cheats that confess.
		table, id, spec := ledgertest.NewTable(func(error) {}), ledger.JobID{Batch: 1}, ledgertest.Spec(ledgertest.Lasting, 1, 300)
		player, honest := ledgertest.Player{Kind: ledgertest.Lie, Step: int(lieAt)}, ledgertest.Player{Kind: ledgertest.Honest}
		if lieAt == 0 {
			player = honest
		}
		rogue, key := table.Seat("rogue", "r", player), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		s := &saboteur{
			t: t, table: table, conversation: nodeside.New(rogue, key.Public().(ed25519.PublicKey)), key: key,
			prover: player.Prover(table.Auditor.Confess), raw: raw,
		}
		table.Do(ledgertest.Command(ledgertest.Stage("night", nil, spec)), table.Grant(id, rogue))
		job := table.Job(id)
		for turn := 0; table.Job(id) != nil; turn++ {
			if turn > 200 {
				t.Fatalf("the job does not end: %v", job)
			}
			name := fmt.Sprint("w", turn)
			if need := table.Needs(job); need.Replay {
				table.Do(table.Grant(id, table.Seat(game.Referee, name, honest)))
			} else if need.Runs > 0 {
				table.Do(table.Grant(id, table.Seat(name, name, honest)))
			}
			for _, a := range job.Attempts {
				switch h, running := (ledger.Held{Attempt: a, Job: job}), a.State == ledger.Granted; {
				case !running && !game.Awaited(a):
				case a.Worker != rogue && running:
					table.Do(table.Run(h))
				case a.Worker != rogue:
					table.Do(table.Answer(h))
				case len(plan) > 0 && turn < 100:
					s.send(s.compose(h, plan[0]))
					plan = plan[1:]
				default:
					table.Do(ledgertest.Command(ledgertest.TimeOut(a.Id)), ledgertest.Command(&ledgerpb.Silence{Attempt: a.Id, Serial: a.Serial}))
				}
			}
		}
		if _, output := ledgertest.Replay(spec); !bytes.Equal(ledger.ReadOutput(table.Store, job), output) {
			t.Errorf("the job ended as %v", job)
		}
		for _, w := range table.Workers()[1:] {
			if w.Faults+w.Drifts+w.SuspicionMilli > 0 {
				t.Errorf("%v was framed in %v", w.Worker, job)
			}
		}
	})
}
