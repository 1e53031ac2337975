package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// startLimited starts twinstep under a shell's ulimit, and returns once it has logged the text.
func (s *site) startLimited(limit, text string, args ...string) *exec.Cmd {
	return s.startUntil(text, append([]string{"/bin/sh", "-c", "ulimit " + limit + ` && exec twinstep "$@"`, "sh"}, args...)...)
}

// startUntil starts a command, and returns once it has logged the text.
func (s *site) startUntil(text string, command ...string) *exec.Cmd {
	log, err := os.CreateTemp(s.dir, "log")
	s.must(err)
	defer log.Close()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Dir, cmd.Stderr = s.dir, log
	s.must(cmd.Start())
	s.t.Cleanup(func() {
		cmd.Process.Kill()
		cmd.Wait()
	})
	s.must(s.Until(s.t.Context(), "it to log "+text, func() (bool, error) {
		logged, err := os.ReadFile(log.Name())
		return strings.Contains(string(logged), text), err
	}))
	return cmd
}

func TestACrashDoesNotEndWithTheStatusThatForbidsARestart(t *testing.T) {
	s := newSite(t, 1)
	s.Coordinators[0].Kill()
	for _, cmd := range []*exec.Cmd{
		s.startLimited("-c 0", "coordinator started", "coordinator", "--config", filepath.Join("config", "node-1.conf"), "--data", s.Coordinators[0].Disk()),
		s.startLimited("-c 0", "enrolled", "worker", "--data", "east", "--token", s.joinToken("east")),
	} {
		defer func() {
			s.must(cmd.Process.Signal(syscall.SIGABRT)) // which takes the same way out as a panic
			if cmd.Wait(); !cmd.ProcessState.Sys().(syscall.WaitStatus).Signaled() {
				t.Errorf("the %s ended with %v", cmd.Args[4], cmd.ProcessState)
			}
		}()
	}
}

func TestANodeTurnsCoresOff(t *testing.T) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_CORE, &limit); err != nil || limit.Max < 1024 || os.Getenv("GOTRACEBACK") == "crash" {
		t.Skip("cores cannot be turned on here, or have been asked for")
	}
	s := newSite(t, 1)
	s.Coordinators[0].Kill()
	cmd := s.startLimited("-S -c 1", "coordinator started", "coordinator", "--config", filepath.Join("config", "node-1.conf"), "--data", s.Coordinators[0].Disk())
	if s.must(unix.Prlimit(cmd.Process.Pid, unix.RLIMIT_CORE, nil, &limit)); limit.Cur != 0 {
		t.Error("a crash would leave a core, with the CA's key in it")
	}
}

func TestANodeAndAWorkerThatHadNoJailAtTheirStartTakeExecutablesLater(t *testing.T) {
	long.Test(t)
	jailtest.Require(t, jail.Probe())
	s := newSite(t, 3)
	s.south.Kill()
	token := s.joinToken("east")
	s.Coordinators[2].Kill()

	// The jail's memory is a file, so a limit on the size of files keeps it from being set up.
	const limit, noJail = "-S -f 1024", "cannot use the jail"
	limited := []*exec.Cmd{
		s.startLimited(limit, noJail, "coordinator", "--config", filepath.Join("config", "node-3.conf"), "--data", s.Coordinators[2].Disk()),
		s.startLimited(limit, noJail, "worker", "--data", "east", "--name", "east", "--token", token),
	}
	s.healthy()
	for _, cmd := range limited {
		var size unix.Rlimit
		s.must(unix.Getrlimit(unix.RLIMIT_FSIZE, &size), unix.Prlimit(cmd.Process.Pid, unix.RLIMIT_FSIZE, &size, nil))
	}
	s.twinstep("program", "add", "echo", "--jail-only", "--", "/bin/echo")
	s.must(os.WriteFile(filepath.Join(s.dir, "night.jsonl"), []byte(`{"name":"a","program":"echo","args":["a"]}`), 0o600))
	viaFirst, err := identity.ParseToken(s.Token)
	s.must(err)
	viaFirst.Nodes = viaFirst.Nodes[:1]
	s.must(s.Until(t.Context(), "node 1 to hear that node 3 has a jail", func() (bool, error) {
		submit := exec.Command("twinstep", "submit", "night.jsonl", "--batch", "last", "--token", viaFirst.String())
		submit.Dir, submit.Env = s.dir, append(os.Environ(), "XDG_STATE_HOME="+t.TempDir())
		return submit.Run() == nil, nil
	}))
	s.must(s.Until(t.Context(), "east to have run it", func() (bool, error) {
		job, err := s.Client.Job(t.Context(), "last", "a")
		return strings.Contains(job.String(), "east"), err
	}))
}
