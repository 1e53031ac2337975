//go:build linux

package main

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// demoIn returns a demo that keeps its files in dir.
func demoIn(t *testing.T, dir string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), "twinstep", append([]string{"demo"}, args...)...)
	cmd.Env = append(os.Environ(), "TMPDIR="+dir)
	return cmd
}

// processesIn returns the command lines that mention dir.
func processesIn(dir string) []string {
	var found []string
	files, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, file := range files {
		if line, _ := os.ReadFile(file); bytes.Contains(line, []byte(dir)) {
			found = append(found, strings.ReplaceAll(string(line), "\x00", " "))
		}
	}
	return found
}

func requireNothingLeft(t *testing.T, dir string) {
	t.Helper()
	if files, _ := os.ReadDir(dir); len(files) > 0 || len(processesIn(dir)) > 0 {
		t.Errorf("it left the files %v and the processes %q", files, processesIn(dir))
	}
}

func TestTheDemoNamesBothCheatsAndSurvivesItsLeader(t *testing.T) {
	dir := t.TempDir()
	output, err := demoIn(t, dir, "--steps", "20000").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for _, misdeed := range []string{"lie", "flip"} {
		steps := regexp.MustCompile(`wrong at step (\d+) +` + misdeed + ` at step (\d+)`).FindSubmatch(output)
		if steps == nil || !bytes.Equal(steps[1], steps[2]) {
			t.Errorf("the %s was not named at its step:\n%s", misdeed, output)
		}
	}
	if !bytes.Contains(output, []byte("took over")) || !bytes.Contains(output, []byte("bit for bit")) {
		t.Errorf("a scene is missing:\n%s", output)
	}
	requireNothingLeft(t, dir)
}

// signalDemo signals a demo in the middle of its night, and waits for it to end.
func signalDemo(t *testing.T, dir string, signal syscall.Signal) error {
	cmd := demoIn(t, dir, "--steps", "100000000")
	story, err := cmd.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(story); lines.Scan() && !strings.Contains(lines.Text(), "Submitted"); {
	}
	if running := processesIn(dir); len(running) != 9 {
		t.Errorf("want 3 coordinators and 6 workers, got %q", running)
	}
	cmd.Process.Signal(signal)
	return cmd.Wait()
}

func TestAnInterruptedDemoFailsAndLeavesNothing(t *testing.T) {
	long.Test(t)
	dir := t.TempDir()
	if signalDemo(t, dir, syscall.SIGINT) == nil {
		t.Error("it claimed success")
	}
	requireNothingLeft(t, dir)
}

func TestAKilledDemoTakesItsProcessesWithIt(t *testing.T) {
	long.Test(t)
	dir := t.TempDir()
	signalDemo(t, dir, syscall.SIGKILL)
	for began := time.Now(); len(processesIn(dir)) > 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > local.Patience(time.Minute) {
			t.Fatalf("still running: %q", processesIn(dir))
		}
	}
}

func TestADemoThatStaysShowsItsNightUntilItIsInterrupted(t *testing.T) {
	long.Test(t)
	dir := t.TempDir()
	cmd := demoIn(t, dir, "--steps", "20000", "--stay")
	story, err := cmd.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	var link string
	for lines := bufio.NewScanner(story); link == "" && lines.Scan(); {
		_, link, _ = strings.Cut(lines.Text(), "The dashboard is at ")
	}
	root, key, _ := strings.Cut(link, "#key=")
	request, _ := http.NewRequest("GET", root+"api/verdicts", nil)
	request.Header.Set("Authorization", "Bearer "+key)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if verdicts, _ := io.ReadAll(response.Body); !bytes.Contains(verdicts, []byte("bargain")) {
		t.Errorf("the liar is not among the verdicts: %s", verdicts)
	}
	cmd.Process.Signal(syscall.SIGINT)
	if err := cmd.Wait(); err != nil {
		t.Error(err)
	}
	requireNothingLeft(t, dir)
}
