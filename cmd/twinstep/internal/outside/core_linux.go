package outside

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// runConfined runs a command that can write only below the writable paths, unless there are none.
//
// Threads that spin can be 25 times slower on one core than in the jail. So a job with [Job.OneCore] gets all our cores
// after a while, when its libraries have chosen their numbers of threads.
func (j Job) runConfined(cmd *exec.Cmd, writable []string) error {
	var all unix.CPUSet
	unix.SchedGetaffinity(0, &all)
	started, ended := make(chan error), make(chan struct{})
	tidy := func() {}
	defer func() {
		close(ended)
		tidy()
	}()
	go func() {
		// A process inherits its cores and its confinement from the thread that starts it. That thread stays locked, and so ends with this goroutine.
		runtime.LockOSThread()
		if j.OneCore {
			keepToThisCore()
		}
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: unix.SIGKILL} // or a run of hours would go on after we are killed
		err := confine(writable)
		if err == nil && len(writable) > 0 {
			tidy, err = startGuard(writable, j.HasMPI, ended)
		}
		if err == nil {
			err = cmd.Start()
		}
		started <- err
		<-ended // that signal is sent when this thread ends
	}()
	if err := <-started; err != nil {
		return err
	}
	const shareOnOneCore = 8
	patience := cmp.Or(j.Timeout/shareOnOneCore, time.Minute)
	widen := time.AfterFunc(patience, func() {
		if threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", cmd.Process.Pid)); len(threads) > 1 {
			for _, thread := range threads {
				id, _ := strconv.Atoi(thread.Name())
				unix.SchedSetaffinity(id, &all)
			}
		}
	})
	defer widen.Stop()
	if !j.OneCore {
		widen.Stop()
	}
	err := cmd.Wait()
	if j.afterFirst != nil {
		j.afterFirst(err != nil)
	}
	return err
}

func keepToThisCore() {
	var one unix.CPUSet
	var current uint32
	unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&current)), 0, 0)
	one.Set(int(current))
	unix.SchedSetaffinity(0, &one)
}

// OnlineCores returns how many cores this machine has, also those that we may not use.
func OnlineCores() int {
	text, _ := os.ReadFile("/proc/stat")
	return strings.Count(string(text), "\ncpu")
}

// CoresOfGroup returns the numbers of those in our control group. A launcher of MPI binds ranks to any of them, whatever taskset has said.
func CoresOfGroup() (cores []int) {
	group, _ := os.ReadFile("/proc/self/cpuset")
	dir, list := strings.TrimSpace(string(group)), []byte(nil)
	for _, file := range []string{"/sys/fs/cgroup" + dir + "/cpuset.cpus.effective", "/sys/fs/cgroup/cpuset" + dir + "/cpuset.effective_cpus", "/sys/devices/system/cpu/online"} {
		if list, _ = os.ReadFile(file); len(list) > 1 {
			break
		}
	}
	for span := range strings.SplitSeq(string(list), ",") {
		var first, last int
		if n, _ := fmt.Sscanf(span, "%d-%d", &first, &last); n > 0 {
			for core := first; core <= max(first, last); core++ {
				cores = append(cores, core)
			}
		}
	}
	return cores
}

// ForbidsPrograms reports whether a directory is on a file system that is mounted noexec.
func ForbidsPrograms(dir string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) == nil && fs.Flags&unix.ST_NOEXEC != 0
}

func holdForks() (release func()) {
	syscall.ForkLock.RLock()
	return syscall.ForkLock.RUnlock
}

// makePipe makes a named pipe. If it cannot, the comparison shows that.
func makePipe(dir *os.Root, name string) {
	if parent, err := dir.Open(path.Dir(name)); err == nil {
		defer parent.Close()
		unix.Mkfifoat(int(parent.Fd()), path.Base(name), 0o666)
	}
}
