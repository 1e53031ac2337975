package known

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const playing = "TWINSTEP_PLAY_MARKED_TESTS"

func TestMarked(t *testing.T) {
	if os.Getenv(playing) == "" {
		return // the next test runs this one
	}
	for name, body := range map[string]func(*testing.T){
		"fails":    func(t *testing.T) { t.Error("wrong") },
		"panics":   func(*testing.T) { panic("wrong") },
		"stumbles": func(t *testing.T) { t.Fatal("no port is free") },
		"crashes":  func(*testing.T) { panic("no port is free") },
		"passes":   func(t *testing.T) { t.Log("wrong") },
		"skips":    func(t *testing.T) { t.SkipNow() },
	} {
		t.Run(name, func(t *testing.T) {
			Failing(t, name, "wrong")
			body(t)
		})
	}
}

func TestAMarkedTestRunsAndSaysWhenItStopsFailing(t *testing.T) {
	marked := exec.Command(os.Args[0], "-test.v", "-test.run=^TestMarked$")
	marked.Env = append(os.Environ(), playing+"=1", unmarked+"=")
	printed, err := marked.CombinedOutput()
	if err != nil {
		t.Errorf("a marked test failed its package: %v", err)
	}
	for _, want := range []string{
		"fails still shows", "panics still shows", "passes NO LONGER SHOWS", "skips WAS NOT TESTED",
		"stumbles FAILED IN ANOTHER WAY", "crashes FAILED IN ANOTHER WAY",
	} {
		if !strings.Contains(string(printed), "known bug "+want) {
			t.Errorf("%q is not in:\n%s", want, printed)
		}
	}
}
