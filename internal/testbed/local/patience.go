package local

import (
	"runtime/debug"
	"slices"
	"time"
)

// WithRaceDetector reports whether this binary takes several times its usual time and memory.
func WithRaceDetector() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// Lenient is set by the tests whose usual waits have run out on a busy host, which has made ten seconds last over two minutes.
// They leave it unset if StrictVariable is, as in .ci/extra. See journal/waiting-in-tests.md.
var Lenient bool

const (
	StrictVariable = "TWINSTEP_TEST_STRICT"
	// LongestWait is also in the scripts of check/bugs.
	LongestWait = 15 * time.Minute
)

// Patience returns how long this binary waits before it takes something for hung, if an ordinary one on an idle machine waits for usual.
func Patience(usual time.Duration) time.Duration {
	const raceSlowdown = 3
	switch {
	case Lenient:
		return LongestWait
	case WithRaceDetector():
		return raceSlowdown * usual
	}
	return usual
}

func maxWait() time.Duration { return Patience(2 * time.Minute) }
