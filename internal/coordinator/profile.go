package coordinator

import (
	"net/http"
	"net/http/pprof"

	"connectrpc.com/connect"
)

const profilePrefix = "/debug/pprof/"

// profiles serves Go's profiles to the operator. It takes a leader, since a node
// that lags may not have heard that a token was revoked.
func (n *node) profiles() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc(profilePrefix, pprof.Index)
	mux.HandleFunc(profilePrefix+"profile", pprof.Profile)
	mux.HandleFunc(profilePrefix+"trace", pprof.Trace)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch _, err := n.admit(r, mayOperate); {
		case err == nil:
			mux.ServeHTTP(w, r)
		case connect.CodeOf(err) == connect.CodeUnavailable:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			http.Error(w, err.Error(), http.StatusUnauthorized)
		}
	})
}
