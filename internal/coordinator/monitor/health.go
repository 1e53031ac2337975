package monitor

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/outage"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/storage/replica"
)

// HandleHealth adds all that a caller with no token may ask.
func (m *Monitor) HandleHealth(mux *http.ServeMux) {
	// A node whose disk fails exits, so one that answers should be left running:
	// restarting a node that waits for the others only makes them wait for it.
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if why := m.unready(m.Ledger.Status()); why != "" {
			http.Error(w, why, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	// For clients that cannot see a handshake's chain. They check it against their pin.
	mux.HandleFunc("GET /ca.pem", func(w http.ResponseWriter, _ *http.Request) { w.Write(m.Config.CA.CertificatePEM()) })
}

// unready says why this node cannot serve or cannot be counted on, or nothing if it can.
func (m *Monitor) unready(status replica.Status) string {
	switch {
	case len(status.WaitingFor) > 0:
		return fmt.Sprint("waiting to hear from nodes ", status.WaitingFor)
	case !m.Ledger.Ready():
		return "catching up"
	case !m.Ledger.Open():
		return m.WhyClosed()
	case status.SlowDisk:
		return "its disk is much slower than the others'"
	case m.Outages.Any(outage.Noting):
		return "it cannot write its notes"
	case !status.InTouch:
		return "out of touch with a leader"
	}
	return m.Blobs.Unsettled()
}

// TellReadiness looks seldom enough that an ordinary election mostly passes unseen.
func (m *Monitor) TellReadiness(ctx context.Context) {
	for was := ""; notify.Sleep(ctx, 5*time.Second); {
		if !m.Ledger.Open() {
			continue // the replica says what it waits for
		}
		switch why := m.unready(m.Ledger.Status()); why {
		case was:
		case "":
			was = why
			m.Log.Info("this node can serve again")
		default:
			was = why
			m.Log.Warn("this node cannot serve", "reason", why)
		}
	}
}
