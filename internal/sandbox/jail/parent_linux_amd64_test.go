package jail

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

// elsewhere runs part of a test in a process of its own, and returns what that printed.
func elsewhere(t *testing.T, part func()) string {
	const variable = "TWINSTEP_JAIL_TEST"
	if os.Getenv(variable) != "" {
		part()
		os.Exit(0)
	}
	jailtest.Require(t, Probe())
	command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"=1")
	printed, _ := command.Output()
	return string(printed)
}

func TestAProcessDiesWithItsParent(t *testing.T) {
	pid := elsewhere(t, func() {
		p := start(t, spin)
		fmt.Print(p.pid)
		p.storeRegisters()
		unix.PtraceCont(p.pid, 0)
		unix.Kill(os.Getpid(), unix.SIGKILL)
	})
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		status, err := os.ReadFile("/proc/" + pid + "/status")
		if pid != "" && (err != nil || strings.Contains(string(status), "zombie")) {
			return
		}
		if time.Since(began) > 10*time.Second {
			t.Fatalf("process %q lives on: %s", pid, status)
		}
	}
}

func TestAMachineThatForbidsPtraceSaysSo(t *testing.T) {
	said := elsewhere(t, func() {
		filter := []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
			{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_PTRACE, Jf: 1},
			{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
			{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		}
		runtime.LockOSThread()
		unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
		unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&unix.SockFprog{Len: 4, Filter: &filter[0]})))
		fmt.Print(Probe())
	})
	if !strings.Contains(said, "ptrace") || !strings.Contains(said, "operation not permitted") {
		t.Errorf("the probe said %q", said)
	}
}
