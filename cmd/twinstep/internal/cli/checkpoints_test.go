package cli

import (
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/network/identity"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
	"github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

func checkpointOfSize(n int64) *client.Checkpoint {
	return &client.Checkpoint{Signed: fmt.Sprintf("twinstep/%s\n%d\n%s=\n\n", identity.Pin{}, n, strings.Repeat("A", 43))}
}

func newUser(t *testing.T) *client.Client {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	c, err := client.New(identity.Token{Nodes: []string{"localhost:1"}}.String())
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestASlowCommandDoesNotPutBackAnOlderCheckpoint(t *testing.T) {
	c := newUser(t)
	slow := recall(c)
	recall(c).replace(t.Context(), checkpointOfSize(2))
	if err := slow.replace(t.Context(), checkpointOfSize(1)); err != nil || recall(c).checkpoint.N != 2 {
		t.Errorf("got %v and %q", err, recall(c).text)
	}
}

func TestConcurrentCommandsAlwaysFindAWholeCheckpoint(t *testing.T) {
	c := newUser(t)
	recall(c).replace(t.Context(), checkpointOfSize(1))
	var commands sync.WaitGroup
	for range 8 {
		commands.Go(func() {
			for last, i := int64(0), 0; i < 10; i++ {
				m := recall(c)
				if m.checkpoint == nil || m.checkpoint.N < last {
					t.Errorf("after %d, found %q", last, m.text)
					return
				}
				last = m.checkpoint.N
				m.replace(t.Context(), checkpointOfSize(last+1))
			}
		})
	}
	commands.Wait()
}

func TestADamagedCheckpointIsReplaced(t *testing.T) {
	c := newUser(t)
	recall(c).replace(t.Context(), checkpointOfSize(1))
	os.WriteFile(recall(c).path, []byte("twinstep/00"), 0o666)
	if err := recall(c).replace(t.Context(), checkpointOfSize(2)); err != nil || recall(c).checkpoint.N != 2 {
		t.Errorf("got %v and %q", err, recall(c).text)
	}
}

// A forgetful node answers any call but the one for its checkpoint.
type forgetful struct {
	twinstepv1connect.UnimplementedLabServiceHandler
	hasAnswered atomic.Bool
}

func (f *forgetful) ListBatches(context.Context, *pb.ListBatchesRequest) (*pb.ListBatchesResponse, error) {
	f.hasAnswered.Store(true)
	return &pb.ListBatchesResponse{}, nil
}

func TestACommandThatVouchesFailsIfItsLastCheckOfHistoryGetsNoAnswer(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	ca, err := identity.NewCA()
	if err != nil {
		t.Fatal(err)
	}
	node := new(forgetful)
	_, handler := twinstepv1connect.NewLabServiceHandler(node)
	server := httptest.NewUnstartedServer(handler)
	if server.TLS, _, _, err = ca.NodeTLS(1); err != nil {
		t.Fatal(err)
	}
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	t.Setenv(TokenVariable, identity.Token{Pin: ca.Pin(), Secret: identity.NewSecret(), Nodes: []string{server.Listener.Addr().String()}}.String())
	a := NewApp()
	command := a.InsistOnHistory(a.Remote(&cobra.Command{SilenceErrors: true, SilenceUsage: true}, func(ctx context.Context, c *client.Client, _ []string) error {
		_, err := c.Lab(ctx)
		return err
	}))
	command.SetArgs([]string{})
	if err := command.Execute(); err == nil || !node.hasAnswered.Load() {
		t.Error("got", err)
	}
}
