package identity

import (
	"regexp"
	"runtime/debug"
	"sync"
)

// VersionHeader is on a worker's stream, and has its [Version].
const VersionHeader = "Twinstep-Version"

// CommitmentHeader is on a worker's stream and on every response of a node. It has the
// version of their commitment and their jail, and each refuses the other unless those are the same.
const CommitmentHeader = "Twinstep-Commitment"

// Version is the tag or the commit that the go command stamped on this binary.
var Version = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
})

var plausibleVersion = regexp.MustCompile(`^[0-9A-Za-z.+()-]{1,64}$`)

// CleanVersion returns a version that a stranger claims, or "" unless it is fit to
// store and to show.
func CleanVersion(claimed string) string { return plausibleVersion.FindString(claimed) }
