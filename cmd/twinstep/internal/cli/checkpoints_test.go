package cli

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/network/identity"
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
