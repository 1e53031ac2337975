package coordinator_test

import (
	"net/http"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
	api "github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

func (r *rig) health(service string) (grpchealth.Status, error) {
	response, err := grpchealth.NewClient(r.web(nil, nil), r.url(), connect.WithGRPC()).Check(r.ctx, &grpchealth.CheckRequest{Service: service})
	if err != nil {
		return 0, err
	}
	return response.Status, nil
}

func TestGRPCToolsCanCheckHealthAndReadTheSchema(t *testing.T) {
	r := newRig(t, 1)
	reader := r.token(pb.Role_ROLE_READER, "grpcurl", 0)
	// A node answers calls before it is ready, which is once it has looked for its blobs.
	r.until("it is ready", func() bool { status, _ := r.get("/readyz", ""); return status == http.StatusOK })
	if status, err := r.health(api.LabServiceName); status != grpchealth.StatusServing {
		t.Errorf("health: %v, %v", status, err)
	}
	if _, err := r.health("other.Service"); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("the health of an unknown service: %v", err)
	}

	stream := grpcreflect.NewClient(r.web(&reader, nil), r.url(), connect.WithGRPC()).NewStream(r.ctx)
	defer stream.Close()
	if services := must(stream.ListServices()); !slices.Contains(services, api.LabServiceName) || len(must(stream.FileContainingSymbol(api.LabServiceName))) == 0 {
		t.Errorf("reflection lists %v", services)
	}
	stranger := grpcreflect.NewClient(r.web(nil, nil), r.url(), connect.WithGRPC()).NewStream(r.ctx)
	defer stranger.Close()
	if _, err := stranger.ListServices(); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("reflection with no token: %v", err)
	}
}

func TestANodeThatWaitsForOthersIsNotServing(t *testing.T) {
	r := newRig(t, 1, func(c *config.Config) { c.Nodes = []string{c.Nodes[0], "127.0.0.1:1", "127.0.0.1:11"} })
	r.until("it says so", func() bool { status, _ := r.health(""); return status == grpchealth.StatusNotServing })
}
