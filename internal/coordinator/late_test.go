package coordinator_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/coordinator"
	"github.com/twinstep/twinstep/internal/coordinator/blobsync"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/storage/backup"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
	api "github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

func TestALateTryOfACallDoesNotUndoTheNextCall(t *testing.T) {
	r := newRig(t, 1)
	r.submit("night", nil, 100, "nx=4 ny=4 seed=1 wind=100")
	other := r.token(pb.Role_ROLE_OPERATOR, "other", 0)
	try := func(token *identity.Token, id string, paused bool) (isPaused bool) {
		return must(patiently(r, func() (*pb.PauseResponse, error) {
			ctx, call := connect.NewClientContext(r.ctx)
			call.RequestHeader().Set(identity.CallHeader, id)
			return api.NewLabServiceClient(r.web(token, nil), r.url()).Pause(ctx, &pb.PauseRequest{Batch: "night", Paused: paused})
		})).Batch.Paused != ""
	}
	try(&r.admin, "first", true)
	try(&r.admin, "changes nothing", true)
	try(&r.admin, "second", false)
	for _, id := range []string{"first", "changes nothing"} {
		if try(&r.admin, id, true) {
			t.Fatalf("a late try of the call %q has paused the batch again", id)
		}
	}
	if !try(&other, "first", true) {
		t.Error("a call was void because another token had used its id")
	}
}

func TestALateTryOfACallThatWasRefusedDoesNothing(t *testing.T) {
	r := newRig(t, 1)
	cancel := func(id string) (*pb.CancelResponse, error) {
		return patiently(r, func() (*pb.CancelResponse, error) {
			ctx, call := connect.NewClientContext(r.ctx)
			call.RequestHeader().Set(identity.CallHeader, id)
			return api.NewLabServiceClient(r.web(&r.admin, nil), r.url()).Cancel(ctx, &pb.CancelRequest{Batch: "night"})
		})
	}
	if _, err := cancel("too early"); connect.CodeOf(err) != connect.CodeNotFound {
		t.Fatal(err)
	}
	r.submit("night", nil, 100, "nx=4 ny=4 seed=1 wind=100")
	if _, err := cancel("too early"); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("a try that can do nothing was answered with %v, and its caller may never have heard the refusal", err)
	}
	listed := must(patiently(r, func() (*pb.ListBatchesResponse, error) {
		return api.NewLabServiceClient(r.web(&r.admin, nil), r.url()).ListBatches(r.ctx, &pb.ListBatchesRequest{Batch: "night"})
	}))
	if b := listed.Batches[0]; b.Stopped != "" {
		t.Errorf("a late try of a call that was refused has cancelled the batch: %v", b)
	}
	if b := must(cancel("next")).Batch; b.Stopped == "" {
		t.Errorf("the next call has not cancelled the batch: %v", b)
	}
}

func TestARevocationThatWasRefusedIsNotConfirmedByItsNextTry(t *testing.T) {
	r := newRig(t, 1)
	revoke := func() (*pb.RevokeTokensResponse, error) {
		ctx, call := connect.NewClientContext(r.ctx)
		call.RequestHeader().Set(identity.CallHeader, "too early")
		request := &pb.RevokeTokensRequest{Which: &pb.RevokeTokensRequest_Owner{Owner: "east"}}
		return api.NewOperatorServiceClient(r.web(&r.admin, nil), r.url()).RevokeTokens(ctx, request)
	}
	if _, err := patiently(r, revoke); connect.CodeOf(err) != connect.CodeNotFound {
		t.Fatal(err)
	}
	r.hire("east", "")
	if _, err := patiently(r, revoke); err == nil {
		t.Error("a try that can revoke nothing was confirmed")
	}
}

func TestARefusedRestoreLeavesNoNoteOfABucket(t *testing.T) {
	r, path, dir := newRig(t, 1), filepath.Join(t.TempDir(), "backup.tar"), t.TempDir()
	must(r.Backup(r.ctx, path))
	file := must(os.Open(path))
	defer file.Close()
	_, err := coordinator.Restore(r.ctx, dir, file, coordinator.RestoreOptions{List: func(backup.Manifest) ([]byte, error) {
		return nil, errors.Join(blobsync.NoteBucket(filepath.Join(dir, "blobs")), errors.New("refused")) // as a restore into a bucket has done by now
	}})
	if left := must(os.ReadDir(dir)); err == nil || len(left) > 0 {
		t.Errorf("after %v, the next restore would find %v", err, left)
	}
}
