package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// catch looks often, since it has to act in the middle of a transfer. It returns the index of the pattern that has matched.
func (s *site) catch(patterns ...string) int {
	s.t.Helper()
	for began := time.Now(); time.Since(began) < local.Patience(2*time.Minute); time.Sleep(time.Millisecond) {
		for i, pattern := range patterns {
			if found, _ := filepath.Glob(pattern); found != nil {
				return i
			}
		}
	}
	s.t.Fatalf("there never was a file like %v", patterns)
	return 0
}

// catchUpload returns a node that is taking a large blob from a sender whose name, in hex, begins so.
func (s *site) catchUpload(sender string) *local.Process {
	s.t.Helper()
	var parts []string
	for _, node := range s.Coordinators {
		parts = append(parts, filepath.Join(node.Disk(), "blobs/parts/*-by-2e"+sender+"*"))
	}
	return s.Coordinators[s.catch(parts...)]
}

func TestKillsInTheMiddleOfTransfersLoseNothingAndLeaveNothing(t *testing.T) {
	long.Test(t)
	jailtest.Require(t, jail.Probe())
	const jobs, ofALab, ofAWorker = 12, "74", "3" // "token ...", and a number
	s, model := newSite(t, 3), jailtest.Compile(t, "testdata/stir.c", "-static")
	s.twinstep("program", "add", "stir", "--memory-mib", "16", "--disk-mib", "32", "--", model, "0")
	forcing, night := make([]byte, 60<<20), ""
	rand.NewChaCha8([32]byte{}).Read(forcing)
	for i := range jobs {
		night += fmt.Sprintf(`{"name": "%d", "program": "stir", "args": ["%[1]d"], "files": ["forcing"]}`+"\n", i)
	}
	s.must(os.WriteFile(filepath.Join(s.dir, "forcing"), forcing, 0o666), os.WriteFile(filepath.Join(s.dir, "night"), []byte(night), 0o666))
	submit := strings.Fields("submit night --batch mon --out runs")
	killLabAfter := func(meanwhile func()) {
		lab := s.command(submit...)
		s.must(lab.Start())
		defer lab.Wait()
		defer lab.Process.Kill()
		meanwhile()
	}

	killLabAfter(func() { s.catchUpload(ofALab) })
	s.twinstep("submit", "night", "--batch", "mon")
	waiting := s.command(strings.Fields("submit night --batch mon --out aside/runs")...) // lives through the faults
	s.must(os.Mkdir(filepath.Join(s.dir, "aside"), 0o777), waiting.Start())
	defer waiting.Process.Kill()
	s.catchUpload(ofAWorker)
	s.must(s.north.Restart(), s.south.Restart(), s.catchUpload(ofAWorker).Restart())
	s.twinstep("backup", "midway.tar")
	killLabAfter(func() { s.catch(filepath.Join(s.dir, ".partial-*/*/.partial-download-*/.partial-*")) })
	s.twinstep(submit...)
	s.must(waiting.Wait())
	if left, _ := filepath.Glob(filepath.Join(s.dir, ".partial-*")); left != nil {
		t.Errorf("the lab has %v left", left)
	}
	blame := s.twinstep("verdicts", "--json")

	s.twinstep("backup", "backup.tar")
	s.restore("backup.tar", false)
	s.twinstep("results", "mon", "--out", "restored")
	for i := range jobs {
		native := exec.Command(model, fmt.Sprint(i))
		native.Dir = s.dir
		s.must(native.Run())
		want, _ := os.ReadFile(filepath.Join(s.dir, "out"))
		for _, folder := range []string{"runs", "aside/runs", "restored"} {
			got, err := os.ReadFile(filepath.Join(s.dir, folder, fmt.Sprint(i), "out"))
			if all, _ := os.ReadDir(filepath.Join(s.dir, folder)); err != nil || !bytes.Equal(got, want) || len(all) != jobs+1 { // with the record of their origins
				t.Errorf("%s has %d entries, or another output of job %d: %v", folder, len(all), i, err)
			}
		}
	}
	if s.must(s.Check()); strings.Contains(blame, "{") {
		t.Errorf("somebody was judged: %s", blame)
	}
}
