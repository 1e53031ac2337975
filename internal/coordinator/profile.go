package coordinator

import (
	"net/http"
	"net/http/pprof"
)

const profilePrefix = "/debug/pprof/"

// profiles serves Go's profiles to the operator. It needs no leader, since a
// node in trouble is the one worth looking at.
func (n *node) profiles() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc(profilePrefix, pprof.Index)
	mux.HandleFunc(profilePrefix+"profile", pprof.Profile)
	mux.HandleFunc(profilePrefix+"trace", pprof.Trace)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := n.admit(r, rule{roles: mayOperate.roles, local: true}); err != nil {
			http.Error(w, err.Error(), http.StatusUnauthorized)
			return
		}
		mux.ServeHTTP(w, r)
	})
}
