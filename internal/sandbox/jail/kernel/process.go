package kernel

import (
	"cmp"
	"encoding/binary"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
)

const process, user = 2, 1000

// secondProcess ends the program. An error number would often be ignored, or end in
// a message that hides the cause.
func (k *Kernel) secondProcess(call string, flags uint64) error {
	const thread = 0x1_0000
	if view, err := k.readable(flags, 8); err == nil && call == "clone3" {
		flags = binary.LittleEndian.Uint64(view)
	}
	if (call == "clone" || call == "clone3") && flags&thread != 0 {
		return failure("it started a thread, and a program may have only one: build it without threads or MPI")
	}
	return failure("it started another process, which a program may not: it may call no system(), fork() or MPI launcher")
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
	return nil
}

func (k *Kernel) prctl(operation uint32, argument uint64) (uint64, error) {
	const setName, getName, readCapability, nameMemory = 15, 16, 23, 0x5356_4d41
	switch operation {
	case setName, nameMemory: // labels for a debugger
		return 0, nil
	case getName:
		return 0, k.put(argument, [16]byte(append([]byte(ProgramName), make([]byte, 16)...)))
	case readCapability: // libcap counts them when it is loaded
		return 0, invalid
	}
	return 0, unanswered("prctl(%d)", operation)
}

func (k *Kernel) futex(addr, operation uint64, expected uint32, timeout uint64) error {
	const operations, wait, wake, waitForBits, wakeForBits, byRealTime = 0x7f, 0, 1, 9, 10, 0x100
	switch operation & operations {
	case wake, wakeForBits:
		return nil // there is nobody to wake
	case wait, waitForBits:
	default:
		return unanswered("futex(%d)", operation&operations)
	}
	var word uint32
	switch err := k.get(addr, &word); {
	case err != nil:
		return err
	case word != expected:
		return tryAgain
	case timeout == 0:
		return failure("it waits for a lock that nothing can release")
	case operation&operations == wait:
		return cmp.Or[error](k.sleep(timeout), timedOut)
	case operation&byRealTime != 0:
		return cmp.Or[error](k.sleepUntil(realTimeClock, timeout), timedOut)
	}
	return cmp.Or[error](k.sleepUntil(steadyClock, timeout), timedOut)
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
	return k.putIfAsked(to, [2]uint64{limit, limit})
}

// Nothing outside the program sends it a signal, and a crash ends it whatever handler it has.
// So its handlers never run, and are kept only to be given back.

const maxSignal = 64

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
	old, signals := k.Blocked, uint64(0)
	switch {
	case from == 0:
	case k.get(from, &signals) != nil:
		return badAddress
	case how == block:
		k.Blocked |= signals
	case how == unblock:
		k.Blocked &^= signals
	case how == set:
		k.Blocked = signals
	default:
		return invalid
	}
	return k.putIfAsked(oldTo, old)
}

func (k *Kernel) raise(target uint64, signal uint32) error {
	const abort, ignore = 6, 1
	switch {
	case signal == 0 && int32(target) > process:
		return noSuchProcess
	case signal == abort:
		return failure("it aborted")
	case signal == 0 || k.Actions[signal][0] == ignore:
		return nil
	}
	return failure("it raised signal %d, and the jail runs no handler", signal)
}
