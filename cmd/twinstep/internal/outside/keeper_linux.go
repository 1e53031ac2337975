package outside

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// A second process of ours, the keeper, starts the job. It adopts the job's orphans, so that all which descend from
// it are the job's. As in the jail, the run ends when they all have, or when the first has failed.

// kept is what a keeper is told.
type kept struct {
	Root home.Root
	// Copy is where the job runs. With an image it goes in the place of Folder, in the new directory View, which becomes "/".
	Copy, Folder, View string
	// AtOwnPath puts it there with no image too.
	AtOwnPath bool

	Path                 string
	Args, Writable       []string
	OneCore, HasMPI      bool
	Timeout              time.Duration
	PauseAfter, PauseFor time.Duration
	Cores                int
	// StandIns are the texts that a job has in place of some files of its image.
	StandIns map[string][]byte
}

func (run kept) hasNamespaces() bool { return run.Root.IsImage || run.AtOwnPath }

// An outcome is what it writes to its fourth descriptor.
type outcome struct {
	Took    time.Duration
	Failure string
	Errno   syscall.Errno
}

const outcomeDescriptor = 3

func (o outcome) Error() string { return o.Failure }
func (o outcome) Unwrap() error { return o.Errno }

// runKept returns how long a command would take on a worker's cores. It keeps what it makes at paths that begin with prefix.
func (j Job) runKept(cmd *exec.Cmd, writable []string, prefix string) (time.Duration, error) {
	run := kept{j.Root, cmd.Dir, j.Home.Folder, prefix + "view", j.AtOwnPath, cmd.Path, nil, writable, j.OneCore, j.HasMPI, j.Timeout, j.PauseAfter, j.PauseFor, max(j.Cores, 1), nil}
	if j.Root.IsImage {
		run.Root.View, run.StandIns = j.view(path.Dir(prefix)), j.Home.UsersAndGroups()
	}
	text, _ := json.Marshal(run)
	if err := os.WriteFile(prefix+"kept", text, 0o600); err != nil { // an argument may have only 128 KiB
		return 0, err
	}
	said, err := os.Create(prefix + "outcome")
	if err != nil {
		return 0, err
	}
	defer said.Close()
	cmd.Path, cmd.Args, cmd.ExtraFiles = "/proc/self/exe", append([]string{os.Args[0], KeeperCommand, prefix + "kept"}, cmd.Args...), []*os.File{said}
	cmd.Cancel = func() error { return cmd.Process.Signal(unix.SIGTERM) }
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: unix.SIGTERM}
	if a := cmd.SysProcAttr; run.hasNamespaces() {
		a.Cloneflags, a.AmbientCaps = unix.CLONE_NEWUSER|unix.CLONE_NEWNS, []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_SYS_CHROOT}
		a.UidMappings = []syscall.SysProcIDMap{{ContainerID: os.Getuid(), HostID: os.Getuid(), Size: 1}}
		a.GidMappings = []syscall.SysProcIDMap{{ContainerID: os.Getgid(), HostID: os.Getgid(), Size: 1}}
	}
	runtime.LockOSThread() // that signal is sent when this thread ends
	defer runtime.UnlockOSThread()
	if err = cmd.Start(); err != nil && run.hasNamespaces() && !errors.Is(err, unix.E2BIG) {
		return 0, fmt.Errorf("it needs a user namespace, which this system does not give: %v", err)
	} else if err != nil {
		return 0, err
	} else if err := cmd.Wait(); err != nil {
		return 0, err
	}
	var o outcome
	text, err = os.ReadFile(said.Name())
	if err = cmp.Or(err, json.Unmarshal(text, &o)); o.Failure != "" {
		err = o
	}
	return o.Took, err
}

// Keep is the life of the process that was started with [KeeperCommand] and these further arguments.
func Keep(args []string) error {
	var run kept
	var text []byte
	if len(args) >= 2 {
		text, _ = os.ReadFile(args[0])
	}
	if json.Unmarshal(text, &run) != nil {
		return errors.New("only twinstep itself gives this command")
	}
	run.Args = args[1:] // which need not be UTF-8
	unix.CloseOnExec(outcomeDescriptor)
	var o outcome
	var err error
	if o.Took, err = run.toItsEnd(); err != nil {
		o.Failure = err.Error()
		errors.As(err, &o.Errno)
	}
	return json.NewEncoder(os.NewFile(outcomeDescriptor, "")).Encode(o)
}

func (run kept) toItsEnd() (time.Duration, error) {
	cmd := &exec.Cmd{Path: run.Path, Args: run.Args, Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr}
	if run.hasNamespaces() {
		if err := run.enterView(); err != nil {
			return 0, fmt.Errorf("mounting its files: %v", err)
		}
		if cmd.Dir = run.Folder; len(run.Writable) > 0 {
			run.Writable = append(run.Writable, run.Folder)
		}
	}
	unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
	told := make(chan os.Signal, 1)
	signal.Notify(told, append(slices.DeleteFunc([]os.Signal{unix.SIGINT, unix.SIGHUP}, signal.Ignored), unix.SIGTERM)...) // as under nohup
	go func() {
		for <-told; ; time.Sleep(10 * time.Millisecond) {
			killChildren()
		}
	}()
	if run.PauseFor > 0 {
		time.AfterFunc(run.PauseAfter, func() { pauseAll(run.PauseFor) })
	}
	began := time.Now()
	err := Job{OneCore: run.OneCore, HasMPI: run.HasMPI, Timeout: run.Timeout, afterFirst: reapOrphans}.runConfined(cmd, run.Writable)
	var used unix.Rusage
	unix.Getrusage(unix.RUSAGE_CHILDREN, &used)
	return max(time.Since(began), time.Duration(used.Utime.Nano()+used.Stime.Nano())/time.Duration(run.Cores)), err
}

// reapOrphans follows the end of the job's first process.
func reapOrphans(hasFailed bool) {
	for {
		if hasFailed {
			killChildren()
		}
		if _, err := unix.Wait4(-1, nil, 0, nil); err != nil && err != unix.EINTR {
			return
		}
	}
}

// killChildren ends those of the keeper, which then adopts theirs.
func killChildren() {
	for _, id := range childrenOf("self") {
		unix.Kill(id, unix.SIGKILL)
	}
}

// pauseAll stops all that descend from the keeper for a time. Each is stopped before its children are listed, so that it starts and reaps none meanwhile.
func pauseAll(length time.Duration) {
	var stopped []*os.Process // each holds a descriptor, so a number that is used again does no harm
	for ids := childrenOf("self"); len(ids) > 0; ids = ids[1:] {
		if p, err := os.FindProcess(ids[0]); err == nil && p.Signal(unix.SIGSTOP) == nil {
			stopped, ids = append(stopped, p), append(ids, childrenOf(strconv.Itoa(p.Pid))...)
		}
	}
	time.Sleep(length)
	for _, p := range slices.Backward(stopped) {
		p.Signal(unix.SIGCONT)
	}
}

func childrenOf(process string) (ids []int) {
	lists, _ := filepath.Glob("/proc/" + process + "/task/*/children")
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		for _, word := range strings.Fields(string(text)) {
			if id, _ := strconv.Atoi(word); id > 0 {
				ids = append(ids, id)
			}
		}
	}
	return ids
}
