package coordinator

import (
	"context"

	"github.com/twinstep/twinstep/internal/content"
	"github.com/twinstep/twinstep/internal/desk"
	"github.com/twinstep/twinstep/internal/referee"
	"github.com/twinstep/twinstep/internal/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// examine has an answer judged and the finding logged. If anything goes wrong
// on our side, the answer counts as lost and the worker sends it again.
func (a *attendee) examine(ctx context.Context, answer desk.Answer) {
	finding, err := a.node.judge(ctx, answer, a.peer.Certificate)
	if err == nil {
		a.node.outbox.add(answer.Found(finding))
		return
	}
	a.account.charge(wasteReports)
	a.node.log.Debug("an answer came to nothing", "worker", a.peer.Name, "attempt", answer.Attempt, "error", err)
	select {
	case a.dropped <- answer:
	case <-ctx.Done():
	}
}

func (n *node) judge(ctx context.Context, answer desk.Answer, certificate []byte) (*pb.Finding, error) {
	spec := answer.Task.Spec
	leave, err := n.bench.enter(ctx, spec)
	if err != nil {
		return nil, err
	}
	defer leave()
	p, err := n.program(ctx, spec)
	if err != nil {
		return nil, err
	}
	input, err := n.read(ctx, spec.Input)
	if err != nil {
		return nil, err
	}
	finding, output, err := p.Examine(ctx, referee.Case{
		Job: trace.Job{Task: answer.Task, Input: input}, Ask: answer.Ask, Answer: answer.Answer,
		Certificate: certificate, Load: n.readUpload,
	})
	if err != nil {
		return nil, err
	}

	// The log may name only blobs that are durable on a majority.
	if content.IsBlob(finding.Output) {
		if err := n.write(finding.Output, output); err != nil {
			return nil, err
		}
	}
	for _, c := range append([]*pb.Content{finding.Output}, finding.Ruling.GetEvidence().GetAnswer().GetStates()...) {
		if err := n.spread(ctx, c); err != nil {
			return nil, err
		}
	}
	return finding, nil
}
