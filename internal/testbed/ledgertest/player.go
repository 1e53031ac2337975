package ledgertest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The kinds of player: those of package cheat, and three more.
const (
	Honest    = "honest"
	Lie       = "lie"
	Flip      = "flip"
	Lazy      = "lazy"
	Fail      = "fail"
	Early     = "early"
	Unending  = "endless"
	BadProof  = "badproof"
	BadOutput = "badoutput"
	Mute      = "mute"
	Stall     = "stall"
	Slow      = "slow"
	Drift     = "drift" // what reorder is to the ocean
	Throw     = "throw" // holds the true root, and loses on purpose
)

// Kinds lists those that a step function's players can be.
var Kinds = []string{Honest, Lie, Flip, Lazy, Fail, BadProof, BadOutput, Mute, Stall, Slow, Drift, Throw}

// ExecutableKinds lists those that an executable's players can be. It cannot drift, and has an exit to lie about.
var ExecutableKinds = []string{Honest, Lie, Flip, Lazy, Fail, Early, Unending, BadProof, BadOutput, Mute, Stall, Slow, Throw}

// ErrNever is what a player returns in place of waiting for ever.
var ErrNever = errors.New("it never comes")

// A Deed is what a player did to one attempt, and from which step.
type Deed struct {
	Kind string
	Step uint64
}

// Honest reports whether the attempt is a true run, truly defended.
func (d Deed) Honest() bool { return d.Kind == Honest || d.Kind == Slow }

// A Player is a worker's side of the game. Two that are equal collude. The zero Player is honest.
type Player struct {
	Kind string
	// Step is where it misbehaves. If negative, that differs from job to job.
	Step int
	Seed uint64
	// Spares is the share of jobs that it runs honestly.
	Spares float64
}

// Prover returns the player's prover for the toy program, which confesses what
// it has done to each attempt that it does not leave alone.
func (p Player) Prover(confess func(attempt uint64, deed Deed)) trace.Prover {
	switch p.Kind {
	case Honest, "":
		return trace.Honest(Toy{})
	case Drift, Throw:
		return extra{p, confess}
	}
	return p.Plan().Prover(Toy{}, func(m cheat.Misdeed) {
		attempt, _ := strconv.ParseUint(m.Attempt, 10, 64)
		confess(attempt, Deed{m.Misdeed, m.Step})
	}, func(_ context.Context, d time.Duration) error {
		if d < 0 {
			return ErrNever
		}
		return nil
	})
}

// Plan returns the player as package cheat knows it, for any program.
func (p Player) Plan() cheat.Plan {
	text := fmt.Sprintf("%s:seed=%d,rate=%g", p.Kind, p.Seed, 1-p.Spares)
	if p.Step >= 0 {
		text += fmt.Sprintf(",step=%d", p.Step)
	}
	plan, err := cheat.Parse(text)
	if err != nil {
		panic(err)
	}
	return plan
}

// extra plays the kinds that package cheat does not have.
type extra struct {
	Player
	confess func(uint64, Deed)
}

func (e extra) deed(spec *pb.Spec) Deed {
	draw := uint64(crc32.ChecksumIEEE(fmt.Append(nil, spec.Input.Sha256, spec.Steps, e.Seed)))
	switch {
	case spec.Steps == 0, e.Kind == Drift && program.KindOf(spec) == program.Executable, float64(draw>>16)/(1<<16) < e.Spares:
		return Deed{Kind: Honest}
	case e.Step < 0:
		return Deed{e.Kind, 1 + draw%spec.Steps}
	}
	return Deed{e.Kind, min(max(uint64(e.Step), 1), spec.Steps)}
}

func (e extra) Run(ctx context.Context, job trace.Job, traceFile trace.File, progress func(uint64)) ([]byte, error) {
	deed, toy := e.deed(job.Task.Spec), Toy{}
	if deed.Kind == Drift {
		toy.driftsAt = deed.Step
	}
	e.confess(job.Task.Attempt, Deed{deed.Kind, trace.InWholeRun(job.Task.Spec, deed.Step)})
	return trace.Honest(toy).Run(ctx, job, traceFile, progress)
}

func (e extra) Reply(ctx context.Context, job trace.Job, ask *pb.Ask, traceFile trace.File) (*pb.Answer, [][]byte, error) {
	answer, states, err := trace.Honest(Toy{}).Reply(ctx, job, ask, traceFile)
	if err == nil && e.deed(job.Task.Spec).Kind == Throw {
		answer.Statement = append(answer.Statement, 0xff)
	}
	return answer, states, err
}

var ballastRoot = content.Of([]byte("ballast")).Sha256

// Ballast returns a job's files that only stand for their size. Workers fetch them, and the toy never reads them.
func Ballast(name string, size uint64) []*pb.Mount {
	return []*pb.Mount{{Root: ballastRoot, Pack: &pb.Content{Sha256: content.Of([]byte(name)).Sha256, Size: size}}}
}

// JobOf returns a task of the toy program with its input. It leaves out any [Ballast].
func JobOf(task *pb.Task) trace.Job {
	if len(task.Spec.Files) > 0 && bytes.Equal(task.Spec.Files[0].Root, ballastRoot) {
		task = proto.CloneOf(task)
		task.Spec.Files = nil
	}
	return trace.Job{Task: unweighed(task), Input: task.Spec.Input.Inline, Disk: pack.MemoryDisk{}} // its packs are small enough to travel inline
}
