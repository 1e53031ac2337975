// Package trace commits to every state of a run, answers questions about those
// states later, and checks such answers.
//
// Hashing every state cryptographically would cost more than computing it, so a
// trace has two tiers. Each state gets a mark: a cheap fingerprint, and the sums
// that its step declared. Each stretch of states gets a leaf in a Merkle tree of
// RFC 6962's shape: the SHA-256 of its marks, and the SHA-256 of its last state.
//
//	             root
//	      ┌───────┴───────┐
//	  ┌───┴───┐          ...
//	leaf     leaf = SHA-256(marks), SHA-256(last state)
//	                  ┌──┬──┴─┬──┐               │
//	                mark mark ... mark           │
//	                  │  │        │              │
//	                states ...... last state ────┘
//
// Assume that a cheat can forge any fingerprint. They serve only to find a step
// quickly, and to pin an accident to its step. An output rests on the digest of
// the last state, and a ruling on states and digests that the accused has signed.
//
// A worker keeps the marks, the tree and a few checkpoints on a [File]. That
// lets it show what it committed to even where it cannot compute it again, as
// after a flipped bit, rebuild any other state, and carry on after a restart
// (checkpoints.go).
//
// The state of an executable is a digest that names its memory and its files, as
// chunks. Nothing above changes for it. Its chunks are kept on the trace file too
// (chunkfile.go), and an answer comes with those that the referee will need (chunks.go).
//
// If the program fails or exits, the run's remaining states are all one [End] (end.go). So an
// executable's job needs no number of steps, only a bound (exit.go).
//
// A worker signs the beginning of its trace as it goes (prefix.go). If it is lost, another machine gets the whole
// state at that point (snapshot.go), and goes on from there (inherit.go). A checker with idle slots can take
// several parts of its run at once (hint.go, piece.go).
//
// A long run may be cut into legs. Each has a trace of its own, whose state 0 is the last state of the leg before (leg.go).
//
// Every answer is the whole tree, pruned to what the question needs, so [Check]
// needs only the question and the root. A [Prover] runs the same check before
// it answers: whatever has happened to its disk, and whatever it is asked, an
// honest worker never signs a bad proof.
package trace

import (
	"context"
	"errors"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Bounds on what can be traced. They keep every offset on a trace file within int64.
const (
	MaxSteps      = 1 << 48
	MaxStateBytes = 1 << 40
	MaxSumsBytes  = 64
)

// ErrProgram marks a failure of the program that comes with no root: one that another
// machine might not meet, such as a step that ran out of time, or any failure in a probe.
var ErrProgram = errors.New("the program failed")

// A Job is a task with the bytes of its input. Attempt 0 marks a probe: a run for
// an admission test or a timing, whose root nobody signs.
type Job struct {
	Task  *pb.Task
	Input []byte

	// A job that is [Chunked] needs a Disk that has its input files. Each of its
	// instances needs Chunks, which [Job.WithChunks] sets.
	Disk   pack.Disk
	Chunks *pack.Stack
	// Checkpoints is the most that the run of an executable holds at once. Zero means [MaxCheckpoints].
	Checkpoints int
	// NoteResumptions has the run of a step function write down where it goes on from a checkpoint. See [Resumptions].
	NoteResumptions bool
	// Checking is that of [program.Job].
	Checking bool
	// NotesChunks is as in [program.Job].
	NotesChunks bool
	// Cores is as in [program.Job].
	Cores int
	// Print is that of [program.Job]. It may be told of several writes at once, and only of their end.
	Print func(stream int, offset uint64, data []byte)

	// Keeper, unless it is nil, gets the run's prefixes and snapshots. It needs a Disk, as Own and Inherited do.
	Keeper Keeper
	// Own is the last snapshot that this attempt made on this machine, if its run was interrupted.
	Own *pb.Content
	// Inherited is a snapshot that an heir has found. It may be hostile.
	Inherited *pb.Content
	// Hints are those that the run is to give, or whose pieces it may join. They need a Keeper.
	Hints *pb.Hints
	// With a Piece, Run takes only the steps from that hint on, counting from 1. It has no trace file and no root.
	Piece int

	rebuilt func(state uint64) // see [program.Job]
	// These are two parts of Chunks.
	top    *topStore
	inputs pack.Sources
}

// A Prover is a worker's side of the game. It is safe for concurrent use.
type Prover interface {
	// Run computes the job onto trace file and returns the root. If the trace file holds an
	// earlier run of the job, it carries on from the last sound checkpoint. Otherwise it starts from the snapshot
	// that the job inherits, if any. It returns [ErrSnapshot] if that or the job's own is of no use.
	//
	// It reports progress every few milliseconds, or every step if those take
	// longer, and stops as promptly when ctx ends. The progress goes back if the program
	// has to (see [program.Job]). A run in which the program fails
	// has a root too, and [ReadFailure] then gives the reason.
	Run(ctx context.Context, job Job, traceFile File, progress func(step uint64)) (root []byte, err error)

	// Reply answers from a finished trace file, whatever has become of it. The answer
	// is unsigned, and states[i] are the bytes of answer.States[i]. The job's
	// disk has the answer's chunks, and [OpenOutput] gives its output. If it would not fit ask.Root, the answer says only
	// that it is unavailable, with an excuse if the program may be the cause.
	Reply(ctx context.Context, job Job, ask *pb.Ask, traceFile File) (answer *pb.Answer, states [][]byte, err error)
}

// Honest returns the prover that runs p and tells the truth about it.
func Honest(p program.Program) Prover { return honest{p} }

type honest struct{ program program.Program }
