package fleet

import (
	"net/http"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/release"
)

// The others wait, so that some of an owner's machines are back at work soon.
const releasesPerOwner = 8

// Nothing else in the operator's folder is served.
var releaseFile = regexp.MustCompile("^" + release.FileName("[a-z0-9]+-[a-z0-9]+") + "(" + regexp.QuoteMeta(release.NoteSuffix) + ")?$")

// ServeRelease gives an enrolled worker of any version the files that the operator has signed.
func (f *Fleet) ServeRelease(w http.ResponseWriter, r *http.Request) {
	peer, _ := identity.PeerOf(r.TLS)
	if !peer.IsWorker() {
		http.Error(w, "this is for workers", http.StatusUnauthorized)
		return
	}
	id, party, err := f.recognise(r.Context(), peer)
	if err != nil {
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	}
	recogniseWorker(r.Context(), id, party)
	name := strings.TrimPrefix(r.URL.Path, release.PathPrefix)
	if f.cfg.ReleaseDir == "" || !releaseFile.MatchString(name) {
		http.NotFound(w, r)
		return
	}
	if done, err := f.releases.Take(r.Context(), peer.Owner, releasesPerOwner); err == nil {
		defer done()
		http.ServeFile(w, r, filepath.Join(f.cfg.ReleaseDir, name))
	}
}
