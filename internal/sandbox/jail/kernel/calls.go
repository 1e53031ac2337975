package kernel

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

const (
	process, user = 2, 1000

	// workingDirectory is AT_FDCWD, where a call takes a directory's descriptor.
	workingDirectory = 1<<32 - 100
)

type arguments [6]uint64

func failure(format string, args ...any) error {
	return &jail.Failure{Reason: fmt.Sprintf(format, args...)}
}

// answer is the list of all the calls that there are.
func (k *Kernel) answer(r *jail.Registers, a arguments) (uint64, error) {
	switch r.Orig_rax {
	// Memory.
	case sysBrk:
		return k.brk(a[0]), nil
	case sysMmap:
		return k.mmap(a[0], a[1], a[2], a[3], a[4], a[5])
	case sysMunmap:
		return 0, k.munmap(a[0], a[1])
	case sysMadvise:
		k.madvise(a[0], a[1], a[2])
		return 0, nil

	// Open files.
	case sysRead, sysWrite, sysPread, sysPwrite, sysReadv, sysWritev, sysLseek, sysFtruncate, sysFstat, sysGetdents,
		sysClose, sysDup, sysDup2, sysDup3, sysFcntl, sysIoctl, sysFsync, sysFdatasync, sysFlock, sysFchmod, sysFadvise:
		return k.onDescriptor(r.Orig_rax, a)

	// Names.
	case sysOpen:
		return k.open(workingDirectory, a[0], a[1])
	case sysCreat:
		return k.open(workingDirectory, a[0], create|writeOnly|truncate)
	case sysOpenat:
		return k.open(a[0], a[1], a[2])
	case sysStat, sysLstat:
		return 0, k.stat(workingDirectory, a[0], a[1])
	case sysFstatat:
		return 0, k.stat(a[0], a[1], a[2])
	case sysAccess, sysChmod:
		return 0, k.access(workingDirectory, a[0])
	case sysFaccessat, sysFaccessat2:
		return 0, k.access(a[0], a[1])
	case sysReadlink:
		if err := k.access(workingDirectory, a[0]); err != nil {
			return 0, err
		}
		return 0, invalid // there are no links
	case sysMkdir:
		return 0, k.mkdir(workingDirectory, a[0])
	case sysMkdirat:
		return 0, k.mkdir(a[0], a[1])
	case sysUnlink, sysRmdir:
		return 0, k.remove(workingDirectory, a[0], r.Orig_rax == sysRmdir)
	case sysUnlinkat:
		return 0, k.remove(a[0], a[1], uint32(a[2]) != 0)
	case sysRename:
		return 0, k.rename(workingDirectory, a[0], workingDirectory, a[1])
	case sysRenameat:
		return 0, k.rename(a[0], a[1], a[2], a[3])
	case sysTruncate:
		return 0, k.truncate(a[0], a[1])
	case sysChdir:
		return 0, k.chdir(a[0])
	case sysGetcwd:
		if uint64(len(k.Directory)) >= a[1] {
			return 0, outOfRange
		}
		return uint64(len(k.Directory)) + 1, k.put(a[0], []byte(string(k.Directory)+"\x00"))

	// The one process.
	case sysExit, sysExitGroup:
		return 0, &Exit{uint8(a[0])}
	case sysClone, sysClone3, sysFork, sysVfork, sysExecve, sysExecveat:
		return 0, k.secondProcess(r.Orig_rax, a[0])
	case sysKill, sysTkill:
		return 0, signalled(a[1])
	case sysTgkill:
		return 0, signalled(a[2])
	case sysFutex:
		return 0, k.futex(a[0], a[1], uint32(a[2]), a[3])
	case sysPause, sysSigsuspend:
		return 0, failure("it waits for a signal, which would never come")
	case sysArchPrctl:
		const setFS = 0x1002
		if a[0] != setFS || a[1] > k.image.Stack.End() {
			return 0, invalid
		}
		r.Fs_base = a[1]
		return 0, nil
	case sysGetpid, sysGettid, sysSetTidAddress:
		return process, nil
	case sysGetppid:
		return 1, nil
	case sysGetuid, sysGetgid, sysGeteuid, sysGetegid:
		return user, nil
	case sysUmask:
		return 0o22, nil
	case sysGetrlimit:
		return 0, k.limit(a[0], a[1])
	case sysPrlimit:
		return 0, k.limit(a[1], a[3])

	// The machine.
	case sysUname:
		var name [6][65]byte
		for i, s := range []string{"Linux", "twinstep", "6.1.0", "1", "x86_64"} {
			copy(name[i][:], s)
		}
		return 0, k.put(a[0], name)
	case sysSchedGetaffinity:
		return 8, k.put(a[2], uint64(1))
	case sysGetrandom:
		view, err := k.writable(a[0], a[1])
		return k.random(view), err
	case sysClockGetres:
		if a[1] == 0 {
			return 0, nil
		}
		return 0, k.put(a[1], [2]uint64{0, 1})

	// No signal is ever delivered, so no handler or mask is kept.
	case sysSigaction:
		return 0, k.putZeros(a[2], 32)
	case sysSigprocmask:
		return 0, k.putZeros(a[2], 8)
	case sysSigaltstack:
		return 0, k.putZeros(a[1], 24)
	case sysMprotect, sysSetRobustList, sysSetrlimit, sysSchedYield, sysNanosleep, sysClockNanosleep, sysAlarm, sysSetitimer:
		return 0, nil
	}
	if clock, ok := image.ClockCalls[r.Orig_rax]; ok {
		return 0, k.putZeros(a[clock.Argument], uint64(clock.Bytes))
	}
	return 0, notImplemented
}

// secondProcess ends the program. An error number would often be ignored, or end in
// a message that hides the cause.
func (k *Kernel) secondProcess(number, flags uint64) error {
	const thread = 0x1_0000
	if view, err := k.readable(flags, 8); err == nil && number == sysClone3 {
		flags = binary.LittleEndian.Uint64(view)
	}
	if (number == sysClone || number == sysClone3) && flags&thread != 0 {
		return failure("it started a thread, and a program may have only one: build it without threads or MPI")
	}
	return failure("it started another process, which a program may not: it may call no system(), fork() or MPI launcher")
}

func signalled(signal uint64) error {
	const abort = 6
	switch uint32(signal) {
	case 0:
		return nil
	case abort:
		return failure("it aborted")
	}
	return failure("it raised signal %d", uint32(signal))
}

func (k *Kernel) futex(addr, operation uint64, expected uint32, timeout uint64) error {
	const operations, wait, waitForBits = 0x7f, 0, 9
	if operation &= operations; operation != wait && operation != waitForBits {
		return nil // there is nobody to wake
	}
	word, err := k.readable(addr, 4)
	switch {
	case err != nil:
		return err
	case binary.LittleEndian.Uint32(word) != expected:
		return tryAgain
	case timeout != 0:
		return timedOut
	}
	return failure("it waits for a lock that nothing can release")
}

func (k *Kernel) limit(resource, to uint64) error {
	const stack, descriptors = 3, 7
	limit := ^uint64(0)
	switch uint32(resource) {
	case stack:
		limit = k.image.Stack.Size
	case descriptors:
		limit = maxDescriptors
	}
	if to == 0 {
		return nil
	}
	return k.put(to, [2]uint64{limit, limit})
}

// random gives bytes that look random, and are the same in every run.
func (k *Kernel) random(to []byte) uint64 {
	const maxBytes = 1 << 20 // a caller must expect a short read
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], k.RandomCalls)
	k.RandomCalls++
	n, _ := rand.NewChaCha8(seed).Read(to[:min(len(to), maxBytes)])
	return uint64(n)
}
