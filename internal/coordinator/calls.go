package coordinator

import (
	"bytes"
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	api "github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

// finishCalls finishes a writing call that has been answered without a write, because it was refused or had nothing to
// do. Otherwise a try that a frozen node reads much later could find things changed, and take effect after all.
func (n *node) finishCalls() connect.HandlerOption {
	return connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			call := auth.CallOf(ctx)
			if call == nil {
				return next(ctx, request)
			}
			wasOpen := n.finisher(call) == nil
			response, err := next(ctx, request)
			isLast := mustFinish(request.Spec().Procedure, err)
			if isLast && n.finisher(call) == nil {
				answer := &ledgerpb.Call{Id: call.Id, Try: []byte{0}, Finishes: true}
				if err != nil {
					answer.Try[0] = byte(connect.CodeOf(err))
				}
				if err := n.record.writeNow(ctx, &ledgerpb.Proposal{Call: answer}); err != nil {
					return nil, err
				}
			}
			try := n.finisher(call)
			if isLast && err != nil && wasOpen && len(try) > 1 && !bytes.Equal(try, call.Try) {
				return nil, apierror.Unavailable("another try of this call has just taken effect") // and the next one will see that
			}
			// If the call has been refused, whatever this try wrote was void, though things may have changed since.
			if len(try) == 1 && try[0] != 0 && connect.CodeOf(err) != connect.Code(try[0]) {
				return nil, connect.NewError(connect.Code(try[0]), errors.New("an earlier try of this call was refused, so nothing was done; it may succeed if you ask again"))
			}
			return response, err
		}
	}))
}

// finisher returns the try that has finished a call, or nil. One that wrote nothing is a single byte: its error's code, or 0.
func (n *node) finisher(call *ledgerpb.Call) (try []byte) {
	n.record.View(func(_ *ledger.Ledger, r ledger.Reader) { try = ledger.ReadFinisher(r, call) })
	return try
}

// mustFinish reports whether an answer is a writing call's last, and leaves its other tries able to do harm.
func mustFinish(procedure string, err error) bool {
	var refused bool
	switch connect.CodeOf(err) {
	case connect.CodeNotFound, connect.CodeInvalidArgument, connect.CodeAlreadyExists:
		refused = true
	}
	switch procedure {
	// After a failed precondition, the clients upload again and repeat these under the same id.
	// Once a batch has been stored, its name makes a late try harmless.
	case api.LabServiceSubmitProcedure, api.LabServiceAddProgramProcedure:
		return refused
	case api.LabServiceCancelProcedure, api.LabServiceCancelJobProcedure, api.LabServicePauseProcedure, api.LabServiceRetryProcedure,
		api.LabServiceAuditProcedure, api.OperatorServiceDropOutputsProcedure, api.OperatorServiceCreateTokenProcedure,
		api.OperatorServiceRevokeTokensProcedure, api.OperatorServiceTakeActionProcedure, api.OperatorServiceRemoveWorkersProcedure,
		api.OperatorServiceSetOwnerProcedure, api.OperatorServiceReadmitProcedure:
		return err == nil || refused || connect.CodeOf(err) == connect.CodeFailedPrecondition
	}
	return false
}
