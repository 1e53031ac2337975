package coordinator

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/rollback"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

// checkMilestone refuses every request once a caller has shown that this node's disk is old or empty.
func (n *node) checkMilestone(r *http.Request) error {
	n.hearWitness(r)
	if r.URL.Path == twinstepv1connect.OperatorServiceGetNodeProcedure && (len(n.cfg.Nodes) > 1 || !n.record.Ready()) {
		return nil // it may still say what it is waiting for
	}
	err := n.judge.Check(r.Context(), r.Header.Get(identity.MarkHeader))
	if !errors.Is(err, rollback.ErrBehind) {
		return err
	}
	refuse := apierror.Precondition
	if len(n.cfg.Nodes) > 1 {
		refuse = apierror.Unavailable // so that the caller shows the other nodes too
	}
	return refuse("node %d is stopping, and needs the operator: %w", n.cfg.Node, err)
}

// giveMilestones puts a milestone on each answer. It is made after the call, so it covers all that the answer shows.
func (n *node) giveMilestones() connect.HandlerOption {
	return connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			response, err := next(ctx, request)
			if request.Spec().Procedure == twinstepv1connect.OperatorServiceGetNodeProcedure {
				return response, err // the caller's milestone may not have been checked, so it must not be replaced
			}
			if latest := n.judge.Milestone(); err == nil && latest != "" {
				response.Header().Set(identity.MarkHeader, latest)
			}
			return response, err
		}
	}))
}

// A peerWatch is the node in its role as the [replica.Watch].
type peerWatch struct {
	*rollback.Judge
	record *record
}

func (w peerWatch) Serving() bool { return w.record.Open() && w.Err() == nil }
