package monitor

import (
	"context"
	"slices"

	"connectrpc.com/grpchealth"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

// Check is /readyz in the words of gRPC's health protocol. A node serves all of its
// services or none.
func (m *Monitor) Check(_ context.Context, req *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if req.Service != "" && !slices.Contains(Services, req.Service) {
		return nil, apierror.NotFound("there is no such service")
	}
	if m.unready(m.Ledger.Status()) != "" {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

// Services are those of the public API.
var Services = []string{
	twinstepv1connect.LabServiceName, twinstepv1connect.OverviewServiceName,
	twinstepv1connect.OperatorServiceName, twinstepv1connect.FleetServiceName,
}
