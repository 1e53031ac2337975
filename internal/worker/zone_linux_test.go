package worker

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// A process reads TZ only once, so each case has its own.
func TestHoursAreNeverTakenInUTCForWantOfAZone(t *testing.T) {
	if os.Getenv("TWINSTEP_TEST_ZONE") != "" {
		if err := new(Hours).Set("9-17"); err != nil {
			t.Fatal(err)
		}
		return
	}
	for tz, isRefused := range map[string]bool{"": false, "UTC0": false, "Etc/UTC": false, ":Asia/Tokyo": false, "Asia/Tokio": true, "JST-9": true} {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "TWINSTEP_TEST_ZONE=1", "TZ="+tz)
		if said, err := child.CombinedOutput(); (err != nil) != isRefused || strings.Contains(string(said), "no known time zone") != isRefused {
			t.Errorf("with TZ=%s: %v, %s", tz, err, said)
		}
	}
	if imports, err := exec.Command("go", "list", "-f", "{{.Imports}}").Output(); err != nil || !strings.Contains(string(imports), "time/tzdata") {
		t.Errorf("the worker has no zones of its own: %v", err)
	}
}
