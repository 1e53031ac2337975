package identity

import (
	"crypto/tls"
	"sync/atomic"
)

// A worker offers one of these beside its real protocols (ALPN). So a node knows whose handshake may wait before it
// computes anything. A false claim gains only an earlier turn.
const (
	ProtoBusyWorker = "twinstep-busy"
	ProtoIdleWorker = "twinstep-idle"
)

// shareTickets lets every node of the cluster resume the sessions of every other, also after a restart.
//
// A ticket says only that its holder has proved a certificate, and those never expire. Whether the holder is still
// welcome is asked of the ledger at each request, so a revocation holds for resumed sessions too. The key needs no
// rotation: whoever has it has the CA's key, and each resumed session still makes a fresh key exchange.
func (ca *CA) shareTickets(config *tls.Config) error {
	key, err := ca.derive("twinstep session tickets 1")
	if err == nil {
		config.SetSessionTicketKeys([][32]byte{[32]byte(key)})
	}
	return err
}

// WorkerTLS is [ClientTLS] for a worker that connects again and again. The configuration and its clones resume their
// latest session, with any node. A server that is no node cannot open the ticket, so it must show its certificate.
func WorkerTLS(pin Pin, cert *tls.Certificate) *tls.Config {
	config := ClientTLS(pin, cert)
	config.ClientSessionCache = new(latestSession)
	return config
}

// latestSession ignores the server's name.
type latestSession struct {
	state atomic.Pointer[tls.ClientSessionState]
}

func (s *latestSession) Get(string) (*tls.ClientSessionState, bool) {
	state := s.state.Load()
	return state, state != nil
}

// Put keeps the session when a handshake fails. A crowded node turns workers away, and that is when they most need it.
func (s *latestSession) Put(_ string, state *tls.ClientSessionState) {
	if state != nil {
		s.state.Store(state)
	}
}
