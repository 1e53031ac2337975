package coordinator

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/twinstep/twinstep/internal/replica"
)

// handleHealth adds all that a caller with no token may ask.
func (n *node) handleHealth(mux *http.ServeMux) {
	// A node whose disk fails exits, so one that answers should be left running:
	// restarting a node that waits for the others only makes them wait for it.
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if why := n.unready(n.replica.Status()); why != "" {
			http.Error(w, why, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	// For clients that cannot see a handshake's chain. They check it against their pin.
	mux.HandleFunc("GET /ca.pem", func(w http.ResponseWriter, _ *http.Request) { w.Write(n.cfg.CA.CertificatePEM()) })
}

// unready says why this node cannot serve, or nothing if it can.
func (n *node) unready(status replica.Status) string {
	switch {
	case len(status.WaitingFor) > 0:
		return fmt.Sprint("waiting to hear from nodes ", status.WaitingFor)
	case !n.ready.Load():
		return "catching up"
	case !status.InTouch:
		return "out of touch with a leader"
	}
	return ""
}

// tellReadiness looks seldom enough that an ordinary election mostly passes unseen.
func (n *node) tellReadiness(ctx context.Context) {
	for was := ""; sleep(ctx, 5*time.Second); {
		if !n.ready.Load() {
			continue // the replica says what it waits for
		}
		switch why := n.unready(n.replica.Status()); why {
		case was:
		case "":
			was = why
			n.log.Info("this node can serve again")
		default:
			was = why
			n.log.Warn("this node cannot serve", "reason", why)
		}
	}
}
