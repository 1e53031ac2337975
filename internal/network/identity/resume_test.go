package identity

import (
	"crypto/tls"
	"errors"
	"testing"
)

func TestAWorkerResumesWithAnyNodeOfItsClusterAndNoOtherServer(t *testing.T) {
	c, other := newTestCluster(t), newTestCluster(t)
	worker := WorkerTLS(c.ca.Pin(), c.worker)
	if state, err := handshake(t, c.api, worker); err != nil || state.DidResume {
		t.Fatalf("the first handshake: %v, resumed: %v", err, state.DidResume)
	}
	restarted, peerServer, _, err := c.ca.NodeTLS(3)
	if err != nil {
		t.Fatal(err)
	}
	worker.ServerName = "another.example"
	state, err := handshake(t, restarted, worker)
	if p, _ := PeerOf(&state); err != nil || !state.DidResume || p.Name != "laptop" {
		t.Fatalf("with another node: %v, resumed: %v, as %+v", err, state.DidResume, p)
	}
	if _, err := handshake(t, peerServer, worker); err == nil {
		t.Error("a worker's ticket opened the port for nodes")
	}
	crowded := c.api.Clone()
	crowded.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, errors.New("later") }
	handshake(t, crowded, worker)
	if state, err := handshake(t, c.api, worker); err != nil || !state.DidResume {
		t.Fatalf("after it was turned away: %v, resumed: %v", err, state.DidResume)
	}
	other.api.VerifyConnection = nil // it would take anybody
	for range 2 {
		if _, err := handshake(t, other.api, worker); !errors.Is(err, ErrWrongCluster) {
			t.Errorf("with a false node: %v", err)
		}
	}
}

func TestACertificateThatWasRefusedGetsNoTicket(t *testing.T) {
	c := newTestCluster(t)
	impostor := WorkerTLS(c.ca.Pin(), newTestCluster(t).worker)
	for range 2 {
		if _, err := handshake(t, c.api, impostor); err == nil {
			t.Error("another cluster's worker was let in")
		}
	}
}

// Both ends are timed together.
func BenchmarkAWorkersHandshake(b *testing.B) {
	c := newTestCluster(b)
	for name, config := range map[string]*tls.Config{"full": ClientTLS(c.ca.Pin(), c.worker), "resumed": WorkerTLS(c.ca.Pin(), c.worker)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := handshake(b, c.api, config); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
