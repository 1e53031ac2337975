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

// Patience is how long a test waits for something that must happen, before it takes it for hung. It is no guess of how long the thing
// takes: a busy host has made ten seconds last over two minutes. A limit that checks a promise about time is the test's own.
// The tests in Python, JavaScript and the shell have the same figure under the same name.
const Patience = 15 * time.Minute
