package replica

import (
	"context"
	"crypto/tls"
	"testing"

	"github.com/twinstep/twinstep/internal/storage/replica/peer"
)

type idleMachine struct{}

func (idleMachine) Load(Reader) error          { return nil }
func (idleMachine) Apply(Writer, Entry) []byte { return nil }

// viewingWatch reads the state, as a real one does.
type viewingWatch struct{ replica *Replica }

func (w *viewingWatch) MilestoneForRivals() string { w.Meet(""); return "" }
func (w *viewingWatch) Meet(string)                { w.replica.View(func(Reader) {}) }
func (w *viewingWatch) Serving() bool              { return false }

func TestACallToARivalThatOutlivesCloseFailsWithoutAPanic(t *testing.T) {
	watch := &viewingWatch{}
	r, err := Open(Config{Cluster: "ours", Node: 1, Peers: []string{"127.0.0.1:0"}, Dir: t.TempDir(), StateVersion: 1, Watch: watch}, idleMachine{})
	if err != nil {
		t.Fatal(err)
	}
	watch.replica = r
	if err := r.Close(); err != nil {
		t.Fatal(err)
	}
	l := &link{replica: r, node: 2, client: peer.NewClient[request, reply]("127.0.0.1:0", &tls.Config{}, standard.dial)}
	l.rival.Store(true)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := l.call(ended, &request{Report: true}, nil); err == nil {
		t.Error("the call succeeded")
	}
	r.meetUnlessStopped("") // as if the call had been answered
}
