package sandbox

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
)

func init() { bugs["takeover"] = tryToGetOut }

// tryToGetOut does what a program would that had taken its child over.
func tryToGetOut() error {
	parent := os.Getppid()
	call := func(number uintptr, a, b, c int) error {
		_, _, errno := unix.Syscall6(number, uintptr(a), uintptr(b), uintptr(c), 0, 0, 0)
		return errno
	}
	_, openErr := os.Open(fmt.Sprintf("/proc/%d/mem", parent))
	var allowed []string
	for deed, err := range map[string]error{
		"open":             openErr,
		"socket":           call(unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_STREAM, 0),
		"kill":             call(unix.SYS_KILL, parent, 0, 0),
		"tgkill":           call(unix.SYS_TGKILL, parent, parent, 0),
		"pidfd_open":       call(unix.SYS_PIDFD_OPEN, parent, 0, 0),
		"process_vm_readv": call(unix.SYS_PROCESS_VM_READV, parent, 0, 0),
		"ptrace":           call(unix.SYS_PTRACE, unix.PTRACE_SEIZE, parent, 0),
		"fcntl":            call(unix.SYS_FCNTL, 0, unix.F_SETOWN, parent),
		"prlimit":          call(unix.SYS_PRLIMIT64, parent, 0, 0),
	} {
		if !errors.Is(err, unix.EPERM) {
			allowed = append(allowed, deed)
		}
	}
	return fmt.Errorf("%w: it may do %v, and its environment is %v", program.ErrUnrepeatable, allowed, os.Environ())
}

func TestAChildThatRunsTheJailCannotReachItsParent(t *testing.T) {
	t.Setenv("TWINSTEP_TOKEN", "secret")
	l := newLab(t, map[string][]byte{bundle.Native: executableOf(t, oceanSource)})
	machine := l.machine("bug:takeover")
	_, err := machine.Run(t.Context(), l.job(machine, buggySea, 9), new(trace.MemoryFile), nil)
	if said := fmt.Sprint(err); !strings.Contains(said, "it may do [],") || strings.Contains(said, "secret") {
		t.Error(said)
	}
}
