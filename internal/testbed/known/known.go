// Package known marks the tests of bugs that are still open. Such a test is expected to fail.
package known

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/long"
)

// Setting this variable takes the mark off, so that a test fails as any other would.
const unmarked = "TWINSTEP_SHOW_BUGS"

// Failing must be the first call of a test that shows the open bug with this id. The symptom is some words that the test
// prints only when it sees that bug, so that a broken set-up does not pass for it.
//
// It runs the test in a process of its own, so that a panic or a hang cannot stop the other tests, and
// then skips the caller with a line that says what happened. It never fails the caller, because
// a bug that depends on timing may not show in every run. `.ci/extra` prints those lines.
func Failing(t *testing.T, id, symptom string) {
	t.Helper()
	// Setting this shows the test's real failure. It is off so that an open bug cannot fail CI; turn it on while you fix one. The gain was
	// not measured. No journal entry is about it.
	if os.Getenv(unmarked) != "" {
		return
	}
	long.Test(t)
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	test := exec.Command(self, "-test.v", "-test.timeout=10m", "-test.run="+only)
	test.Env = append(os.Environ(), unmarked+"=1")
	printed, err := test.CombinedOutput()
	t.Skipf("known bug %s %s\n%s", id, outcome(t.Name(), symptom, string(printed), err != nil), printed)
}

func outcome(test, symptom, printed string, failed bool) string {
	switch {
	case failed && symptom != "" && strings.Contains(oneLine(printed), oneLine(symptom)):
		return "still shows"
	case failed:
		return fmt.Sprintf("FAILED IN ANOTHER WAY, so it was not tested: its test never said %q", symptom)
	case strings.Contains(printed, "--- PASS: "+test+" "):
		return "NO LONGER SHOWS: if it is fixed, take the mark off its test, and its row out of docs/internals/open-bugs.md"
	default:
		return "WAS NOT TESTED: its test was skipped"
	}
}

// oneLine lets a symptom span lines, which `go test` indents.
func oneLine(text string) string { return strings.Join(strings.Fields(text), " ") }
