package kernel

import (
	"strconv"

	"github.com/twinstep/twinstep/program/folder"
)

// This file has the numbers of Linux on x86-64, which package syscall has only when
// it is built for that platform.

const (
	sysRead, sysWrite, sysOpen, sysClose, sysStat, sysFstat, sysLstat = 0, 1, 2, 3, 4, 5, 6

	sysLseek, sysMmap, sysMprotect, sysMunmap, sysBrk    = 8, 9, 10, 11, 12
	sysSigaction, sysSigprocmask, sysIoctl               = 13, 14, 16
	sysPread, sysPwrite, sysReadv, sysWritev, sysAccess  = 17, 18, 19, 20, 21
	sysSchedYield, sysMadvise, sysDup, sysDup2, sysPause = 24, 28, 32, 33, 34
	sysNanosleep, sysAlarm, sysSetitimer, sysGetpid      = 35, 37, 38, 39
	sysClone, sysFork, sysVfork, sysExecve, sysExit      = 56, 57, 58, 59, 60
	sysKill, sysUname, sysFcntl, sysFlock                = 62, 63, 72, 73
	sysFsync, sysFdatasync, sysTruncate, sysFtruncate    = 74, 75, 76, 77
	sysGetcwd, sysChdir, sysRename, sysMkdir, sysRmdir   = 79, 80, 82, 83, 84
	sysCreat, sysUnlink, sysReadlink                     = 85, 87, 89
	sysChmod, sysFchmod, sysUmask, sysGetrlimit          = 90, 91, 95, 97
	sysGetuid, sysGetgid, sysGeteuid, sysGetegid         = 102, 104, 107, 108
	sysGetppid, sysSigsuspend, sysSigaltstack            = 110, 130, 131
	sysArchPrctl, sysSetrlimit, sysGettid, sysTkill      = 158, 160, 186, 200
	sysFutex, sysSchedGetaffinity, sysGetdents           = 202, 204, 217
	sysSetTidAddress, sysFadvise, sysClockGetres         = 218, 221, 229
	sysClockNanosleep, sysExitGroup, sysTgkill           = 230, 231, 234
	sysOpenat, sysMkdirat, sysFstatat, sysUnlinkat       = 257, 258, 262, 263
	sysRenameat, sysFaccessat, sysSetRobustList          = 264, 269, 273
	sysDup3, sysPrlimit, sysGetrandom                    = 292, 302, 318
	sysExecveat, sysClone3, sysFaccessat2                = 322, 435, 439
)

// Flags of open.
const (
	readOnly, writeOnly, accessModes = 0, 1, 3

	create, exclusive, truncate, appendOnly = 0x40, 0x80, 0x200, 0x400
	onlyDirectory, unnamed                  = 0x1_0000, 0x40_0000
)

// An errno is a refusal that the program is told of.
type errno uint64

const (
	noSuchFile     errno = 2
	badDescriptor  errno = 9
	tryAgain       errno = 11
	noMemory       errno = 12
	denied         errno = 13
	badAddress     errno = 14
	exists         errno = 17
	noDevice       errno = 19
	notDirectory   errno = 20
	isDirectory    errno = 21
	invalid        errno = 22
	tooManyFiles   errno = 24
	notTerminal    errno = 25
	outOfRange     errno = 34
	nameTooLong    errno = 36
	notImplemented errno = 38
	notEmpty       errno = 39
	notSupported   errno = 95
	timedOut       errno = 110
)

func (e errno) Error() string { return "errno " + strconv.Itoa(int(e)) }

func errnoOf(refusal folder.Error) errno {
	switch refusal {
	case folder.ErrNotExist:
		return noSuchFile
	case folder.ErrExist:
		return exists
	case folder.ErrIsDir:
		return isDirectory
	case folder.ErrNotDir:
		return notDirectory
	case folder.ErrNotEmpty:
		return notEmpty
	}
	return invalid
}

// A stat is Linux's struct stat. All its times are zero.
type stat struct {
	Device, Inode, Links       uint64
	Mode, User, Group, _       uint32
	_, Size, BlockSize, Blocks uint64
	_                          [9]uint64
}

// Types of file, as in a stat's mode.
const characterMode, directoryMode, regularMode = 0o20000, 0o40000, 0o100000
