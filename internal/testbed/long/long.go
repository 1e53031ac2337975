// Package long keeps a plain `go test ./...` within five minutes on two cores, compilation included.
package long

import (
	"flag"
	"os"
	"runtime/debug"
	"testing"
)

// Test marks a test that takes more than about a second, of the processor or of waiting.
//
// It runs whenever -run is given, so asking for it by name never passes without running it.
// `go test -run . ./...` runs every such test, and .ci/run does that with and without the race detector.
func Test(t testing.TB) {
	t.Helper()
	// TWINSTEP_THOROUGH=1 gains the long tests and the wider searches, and fails a test that lacks its tools. It is off so that a plain `go
	// test ./...` needs only Go, and ends in about five minutes on two cores. Turn it on as .ci/run does. What it gains was not measured. See
	// journal/test-time.md.
	if flag.Lookup("test.run").Value.String() == "" && os.Getenv("TWINSTEP_THOROUGH") != "1" {
		t.Skip("it takes long; name it with -run, or run all such tests with `-run .`")
	}
}

// Main is the TestMain of a package whose tests make much garbage on a small heap.
// Collecting it less often saves them about a fifth of their time.
func Main(m *testing.M) {
	const heapGrowthPercent = 400
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(heapGrowthPercent)
	}
	m.Run()
}
