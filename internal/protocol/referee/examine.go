package referee

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Case is one answer, with all that it takes to judge it.
type Case struct {
	Job trace.Job
	Ask *pb.Ask
	// The caller has checked it with [trace.AnswerSigned].
	Answer *pb.Answer
	// The worker's, for the evidence.
	Certificate []byte
	// Accused is set if the answer opens a section so that another attempt can be judged. It has that
	// attempt's task, certificate and signed commitment. Any ruling on a step is then about that attempt.
	Accused *pb.Evidence
	// Load returns the bytes of a state that is a blob.
	Load func(*pb.Content) ([]byte, error)
	// Rebuilds is for evidence that comes without its state. The job then has all of its inputs.
	Rebuilds bool
	// NoRoom is for a retake, which is then judged with no run of the program, not even a search for hidden state.
	NoRoom bool

	rebuilt chunk.Store // has the chunks of that state, once it has been rebuilt
}

// Examine judges one answer by itself. For a delivery that passes its checks,
// it also returns the bytes of the finding's output, unless that is a pack of files.
// The job's disk then has it, as it has the chunks of any evidence.
//
// An error means that the answer counts as lost: what arrived is not what was
// signed, ctx ended, or this machine cannot run the program just now. If the
// program fails in a way that is no result, the finding is unavailable and says why.
func Examine(ctx context.Context, p program.Program, c Case) (f *pb.Finding, output []byte, err error) {
	if c.Answer.GetUnavailable() {
		return &pb.Finding{Unavailable: true, Excuse: brief(c.Answer.Excuse)}, nil, nil
	}
	if c.Ask.GetQuestion().GetKind() == wholeState {
		f, err = c.examineSnapshot()
		return f, nil, err
	}
	if c.Rebuilds {
		if err := c.rebuild(ctx, p); errors.Is(err, program.ErrUnfit) || ctx.Err() != nil {
			return nil, nil, cmp.Or(ctx.Err(), err)
		} else if err != nil {
			return Failed(err), nil, nil
		}
	}
	// Even a bad proof's states are loaded first, so that evidence never names
	// bytes that nobody has.
	states, err := c.loadStates()
	if err != nil {
		return nil, nil, err
	}
	h := hearing{Case: c, program: p, states: states}
	h.disclosed, err = c.disclose(states)
	switch {
	case errors.Is(err, trace.ErrBadProof):
		ruling := &pb.Ruling{Kind: pb.VerdictKind_VERDICT_KIND_BAD_PROOF, Step: c.Ask.Question.FirstState, Evidence: c.evidence()}
		return &pb.Finding{Ruling: ruling}, nil, nil
	case err != nil:
		return &pb.Finding{Unavailable: true}, nil, nil
	case h.disclosed.Retaken != nil:
		return &pb.Finding{Ruling: h.retake()}, nil, nil
	}
	if program.KindOf(c.Job.Task.Spec) == program.Executable && RunsProgram(c.Ask.Question) {
		f, err = h.hearWithChunks(ctx)
	} else {
		f, output, err = h.hear(ctx)
	}
	switch {
	case ctx.Err() != nil:
		return nil, nil, ctx.Err()
	case errors.Is(err, program.ErrUnfit):
		return nil, nil, err
	case err != nil:
		return Failed(err), nil, nil
	}
	return f, output, nil
}

// Failed returns the finding on an answer that the referee could not judge, because
// the program failed. A cheat's state can cause that, but so can the program alone.
func Failed(err error) *pb.Finding {
	return &pb.Finding{Unavailable: true, Failure: brief(err.Error())}
}

// brief makes a reason fit for the log.
func brief(reason string) string { return strings.ToValidUTF8(fmt.Sprintf("%.400s", reason), "?") }

// An Examiner is [Examine] with its program, wherever that runs.
type Examiner func(context.Context, Case) (f *pb.Finding, output []byte, err error)

// By returns the examiner that runs p in this process.
func By(p program.Program) Examiner {
	return func(ctx context.Context, c Case) (*pb.Finding, []byte, error) { return Examine(ctx, p, c) }
}

// Reexamine returns the fault that a signed answer shows, or an error if it shows none.
// The disk has the blobs that e names, the program among them.
func (examine Examiner) Reexamine(ctx context.Context, e *pb.Evidence, disk pack.Disk) (*pb.Ruling, error) {
	if e.Commitment == nil && trace.IsRetake(e.Task.GetSpec(), e.Ask, e.Answer) {
		f, _, err := Examine(ctx, nil, Case{Job: trace.Job{Task: e.Task}, Ask: e.Ask, Answer: e.Answer, Certificate: e.WorkerCertificate})
		if err == nil && f.Ruling == nil {
			err = errors.New("the answer shows no fault")
		}
		return f.GetRuling(), err
	}
	load := func(c *pb.Content) ([]byte, error) { return pack.ReadAll(disk, c) }
	input, err := content.Bytes(e.Task.GetSpec().GetInput(), load)
	if err != nil {
		return nil, fmt.Errorf("the job's input: %w", err)
	}
	task, answer := onItsOwnChunks(e)
	c := Case{Job: trace.Job{Task: task, Input: input, Disk: disk}, Ask: e.Ask, Answer: answer, Certificate: e.WorkerCertificate, Load: load}
	if c.Rebuilds = e.Carries != pb.Carries_CARRIES_UNSPECIFIED; e.Commitment != nil {
		c.Accused = e
	}
	f, _, err := examine(ctx, c)
	switch {
	case err != nil:
		return nil, err
	case f.Failure != "":
		return nil, fmt.Errorf("the answer cannot be judged here: %s", f.Failure)
	case f.Unavailable:
		return nil, errors.New("the answer cannot be judged: it is empty, its question is invalid, or a part of its state is missing")
	case f.Ruling.GetEvidence() == nil:
		return nil, errors.New("the answer shows no fault")
	}
	return f.Ruling, nil
}

// RunsProgram reports whether examining an answer to q takes the program.
func RunsProgram(q *pb.Question) bool {
	return q.GetKind() == step || q.GetKind() == section || len(q.GetReruns()) > 0
}

// loadStates returns the bytes of the answer's states. It refuses an answer too
// large to be honest, since that would have to go into the log as evidence. Its pack is
// measured by itself: a hearing puts another in its place, and an answer that has passed once must pass again.
func (c Case) loadStates() ([][]byte, error) {
	const maxAnswerBytes = trace.MaxStatementBytes + trace.MaxReruns*content.MaxInlineBytes
	if proto.Size(c.Answer)-proto.Size(&pb.Answer{Chunks: c.Answer.GetChunks()}) > maxAnswerBytes || len(c.Answer.GetStates()) > trace.MaxReruns {
		return nil, errors.New("the answer is too large")
	}
	for _, p := range []*pb.Content{c.Answer.Chunks, c.Answer.Output} {
		if p != nil && (!content.Valid(p) || p.Size > trace.MaxPackBytes(c.Job.Task.GetSpec())) {
			return nil, errors.New("a pack of the answer is malformed, or too large")
		}
	}
	var states [][]byte
	for _, state := range c.Answer.GetStates() {
		if state.GetSize() > trace.LargestState(c.Job.Task.GetSpec()) {
			return nil, errors.New("the answer has a state that is too large")
		}
		data, err := content.Bytes(state, c.Load)
		if err != nil {
			return nil, fmt.Errorf("a state of the answer: %w", err)
		}
		states = append(states, data)
	}
	return states, nil
}

func (c Case) evidence() *pb.Evidence {
	task, answer := withoutPacks(c.Job.Task, c.Answer)
	return &pb.Evidence{Task: task, Ask: c.Ask, Answer: answer, WorkerCertificate: c.Certificate}
}

// A hearing is the examination of an answer that fits its root.
type hearing struct {
	Case
	program   program.Program
	states    [][]byte
	disclosed *trace.Disclosure
	// ofWitness is the same hearing, but the chunks that it uses are not kept for evidence.
	ofWitness *hearing
}

func (h *hearing) hear(ctx context.Context) (f *pb.Finding, output []byte, err error) {
	switch q := h.Ask.Question; q.Kind {
	case split:
		return &pb.Finding{Summary: concat(h.disclosed.Parts)}, nil, nil
	case marks:
		return &pb.Finding{Summary: h.disclosed.Marks.Bytes()}, nil, nil
	case digests:
		var all []trace.Hash
		for s := q.FirstState; s <= q.LastState; s++ {
			all = append(all, h.disclosed.Digests[s])
		}
		return &pb.Finding{Summary: concat(all)}, nil, nil
	case step:
		f, err = h.judgeStep(q.FirstState)
		return f, nil, err
	case section:
		if h.Accused != nil {
			f, err = h.nameAbsent(ctx, trace.Span{First: q.FirstState, Last: q.LastState})
			return f, nil, err
		}
		f, err = h.hashSection(ctx, trace.Span{First: q.FirstState, Last: q.LastState})
		return f, nil, err
	case delivery:
		if len(q.Reruns) == 0 {
			f, err = h.deliverFiles()
			return f, nil, err
		}
	}
	return h.checkReruns(ctx, h.Ask.Question)
}

func concat(hashes []trace.Hash) (all []byte) {
	for _, h := range hashes {
		all = append(all, h[:]...)
	}
	return all
}
