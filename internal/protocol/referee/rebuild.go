package referee

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// rebuild gets the state that an answer opens by a run from the start, in place of its upload. That run need not be trusted:
// the state counts only if it has the digest that the worker signed, and is then judged as an uploaded one is.
// See journal/small-evidence.md.
func (c *Case) rebuild(ctx context.Context, p program.Program) (err error) {
	q := c.Ask.GetQuestion()
	var signed *pb.Content
	switch kind, leg := q.GetKind(), c.Job.Task.GetSpec().GetLeg(); {
	case kind != step && kind != section || len(c.Answer.GetStates()) > 1:
		return errors.New("it is not about one step")
	case q.FirstState > 0 && len(c.Answer.GetStates()) == 1:
		signed = c.Answer.States[0]
	case q.FirstState == 0 && len(leg.GetState()) > 0: // the start of a later leg, which is in the signed task
		signed = content.Of(leg.State)
	default:
		return nil
	}
	job, last := c.Job, trace.InWholeRun(c.Job.Task.GetSpec(), max(q.FirstState, 1)-1)
	job.Task = proto.CloneOf(job.Task)
	if job.Task.Spec = trace.WholeRun(job.Task.Spec); last > job.Task.GetSpec().GetSteps() {
		return trace.ErrBadQuestion
	}
	if program.KindOf(job.Task.Spec) == program.Executable {
		c.rebuilt = job.Scratch()
		if job, err = job.WithChunks(c.rebuilt); err != nil {
			return err
		}
	}
	m, err := trace.Start(p, job)
	if err != nil {
		return err
	}
	defer m.Close()
	m.Expect(program.Plan{Steps: last})
	for s := uint64(0); s < last && m.End() == nil; s++ {
		if err := errors.Join(m.Step(), ctx.Err()); err != nil {
			return err
		}
	}
	state, err := m.Save(true)
	if err != nil {
		return err
	} else if !content.Names(signed, state) {
		return fmt.Errorf("a run from the start comes to another state after step %d than the worker signed", last)
	}
	state = bytes.Clone(state) // it must outlast the instance
	c.Load = func(*pb.Content) ([]byte, error) { return state, nil }
	return nil
}
