package monitor

import (
	"net/http"
	"net/http/pprof"
)

// ProfilePrefix is the path that Profiles serves.
const ProfilePrefix = "/debug/pprof/"

// Profiles serves Go's profiles.
func Profiles() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc(ProfilePrefix, pprof.Index)
	mux.HandleFunc(ProfilePrefix+"profile", pprof.Profile)
	mux.HandleFunc(ProfilePrefix+"trace", pprof.Trace)
	return mux
}
