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

// Patience returns how long this binary waits before it takes something for hung, if an ordinary one waits for usual.
func Patience(usual time.Duration) time.Duration {
	const raceSlowdown = 3
	if WithRaceDetector() {
		return raceSlowdown * usual
	}
	return usual
}

var maxWait = Patience(2 * time.Minute)
