package kernel

import (
	"slices"
	"unsafe"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

const user = 1000

// keepUser answers a call that sets IDs. Only root could set another than its own.
func keepUser(ids []uint64) error {
	const unchanged = 1<<32 - 1
	if slices.ContainsFunc(ids, func(id uint64) bool { return uint32(id) != user && uint32(id) != unchanged }) {
		return notPermitted
	}
	return nil
}

func (k *Kernel) setThreadPointer(r *jail.Registers, operation, addr uint64) error {
	const setFS, firstForShadowStacks = 0x1002, 0x3001
	switch {
	case uint32(operation) >= firstForShadowStacks: // glibc asks, and this processor has none
		return invalid
	case uint32(operation) != setFS || addr > k.image.Stack.End():
		return unanswered("arch_prctl(%#x)", uint32(operation))
	}
	r.Fs_base = addr
	return k.put(k.running.Context+uint64(unsafe.Offsetof(image.Context{}.ThreadPointer)), addr)
}

func (k *Kernel) prctl(operation uint32, argument uint64) (uint64, error) {
	const setName, getName, readCapability, refuseHugePages, nameMemory = 15, 16, 23, 41, 0x5356_4d41
	const forbidExit = 0x7477_4d50 // ours, for package onerank
	switch operation {
	case forbidExit:
		k.InMPI = argument != 0
		return 0, nil
	case setName, nameMemory: // labels for a debugger
		return 0, nil
	case refuseHugePages: // it affects only speed
		return 0, nil
	case getName:
		return 0, k.put(argument, [16]byte(append([]byte(programName), make([]byte, 16)...)))
	case readCapability: // libcap counts them when it is loaded
		return 0, invalid
	}
	return 0, unanswered("prctl(%d)", operation)
}

// Nothing outside the program sends it a signal, and a crash ends it whatever handler it has.
// So its handlers never run, and are kept only to be given back.

const maxSignal = 64

// ignored is the handler SIG_IGN.
const ignored = 1

// An action is Linux's struct sigaction. It begins with the handler.
type action [4]uint64

func (k *Kernel) sigaction(signal uint32, from, oldTo uint64) error {
	if signal == 0 || signal > maxSignal {
		return invalid
	}
	old, next := k.Actions[signal], k.Actions[signal]
	if from != 0 {
		if err := k.get(from, &next); err != nil {
			return err
		}
		k.Actions[signal] = next
	}
	return k.putIfAsked(oldTo, old)
}

func (k *Kernel) sigprocmask(how uint32, from, oldTo uint64) error {
	const block, unblock, set = 0, 1, 2
	old, signals := k.running.BlockedSignals, uint64(0)
	switch {
	case from == 0:
	case k.get(from, &signals) != nil:
		return badAddress
	case how == block:
		k.running.BlockedSignals |= signals
	case how == unblock:
		k.running.BlockedSignals &^= signals
	case how == set:
		k.running.BlockedSignals = signals
	default:
		return invalid
	}
	return k.putIfAsked(oldTo, old)
}

func (k *Kernel) raise(target uint64, signal uint32) error {
	const abort, cancel = 6, 32
	switch {
	case signal == 0 && int32(target) > 1 && uint32(target) != k.processID() && !k.hasThread(uint32(target)):
		return noSuchProcess
	case signal == abort:
		return failure("it aborted")
	case signal == cancel:
		return failure("it called pthread_cancel on a thread that was waiting, and the jail cannot interrupt one: wake the thread and let it return")
	case signal == 0 || k.Actions[signal][0] == ignored:
		return nil
	}
	return failure("it raised signal %d, and the jail runs no handler", signal)
}
