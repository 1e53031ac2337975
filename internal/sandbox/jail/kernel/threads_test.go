package kernel

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

const (
	futexWait, futexWake, futexRequeue, futexWaitForBits, futexWakeForBits = 0, 1, 4, 9, 10

	word, otherWord, scratch = jailtest.DataAddr + page, jailtest.DataAddr + page + 4, jailtest.DataAddr + 2*page
)

// followRing does what the routine in the process would, if the kernel has sent the process there.
func followRing(k *Process, r *jail.Registers) {
	var context uint64
	if r.Rip == image.SwitchAddr {
		k.mm.get(image.RunningAddr, &context)
		k.mm.get(context, &context)
		k.mm.put(image.RunningAddr, context)
	}
}

// whoRuns returns the running thread's number, counted from 0.
func whoRuns(k *Process) uint64 {
	id, _ := call(k, "gettid")
	return id - firstID
}

func withThreads(t testing.TB, n int) *Process {
	k := newKernel(t)
	for range n - 1 {
		if id, err := call(k, "clone", asThread); err != nil || int64(id) < 0 {
			t.Fatal(id, err)
		}
	}
	return k
}

// busyKernel has threads that wait at a futex and for a pipe.
func busyKernel(t testing.TB) *Process {
	k := withThreads(t, 4)
	call(k, "pipe", scratch)
	call(k, "eventfd2", 1)
	call(k, "futex", word, futexWait)
	call(k, "read", 3, scratch, 1)
	return k
}

func TestAFutexWakesThoseThatWaitedLongest(t *testing.T) {
	k := withThreads(t, 4)
	call(k, "sched_yield")
	call(k, "sched_yield")
	call(k, "futex", word, futexWaitForBits, 0, 0, 0, 1) // thread 2
	call(k, "futex", word, futexWaitForBits, 0, 0, 0, 2) // thread 3
	call(k, "futex", word, futexWait)                    // thread 0
	for _, c := range []struct {
		arguments       []uint64
		woken, nextTurn uint64
	}{
		{[]uint64{otherWord, futexWake, 1}, 0, 1},
		{[]uint64{word, futexWakeForBits, 1, 0, 0, 2}, 1, 3},
		{[]uint64{word, futexRequeue, 0, 1, otherWord}, 1, 3},
		{[]uint64{word, futexWake, 9}, 1, 0},
		{[]uint64{otherWord, futexWake, 9}, 1, 1},
	} {
		if woken, err := call(k, "futex", c.arguments...); woken != c.woken || whoRuns(k) != c.nextTurn {
			t.Fatalf("futex%x woke %d, and then thread %d ran: %v", c.arguments, int64(woken), whoRuns(k), err)
		}
	}
}

func TestSleepersWakeInTheOrderOfTheirTimes(t *testing.T) {
	k := withThreads(t, 3)
	var began []uint64
	for i, seconds := range []uint64{3, 1, 2} {
		began = append(began, k.lane.clock.now()+callTime/uint64(3-i))
		k.mm.put(scratch, timespec{Seconds: seconds})
		call(k, "nanosleep", scratch)
	}
	for i, want := range []uint64{1, 2, 0} {
		if got := whoRuns(k); got != want || k.lane.clock.now() != began[want]+uint64(i+1)*uint64(time.Second)+callTime { // whoRuns makes a call
			t.Fatalf("thread %d woke at %d ns", got, k.lane.clock.now())
		}
		call(k, "exit")
	}
}

func TestAThreadThatPollsLetsTheOthersRun(t *testing.T) {
	k := withThreads(t, 2)
	for range callsInTurn {
		call(k, "access", pathAddr("a"))
	}
	if whoRuns(k) != 1 {
		t.Error("the first thread still runs")
	}
}

func TestHostileThreadsAndPipesAreRefused(t *testing.T) {
	honest := busyKernel(t).job.Save()
	if err := newKernel(t).job.Restore(honest); err != nil {
		t.Fatal(err)
	}
	for lie, tell := range map[string]func(*Process){
		"no thread":               func(k *Process) { k.group.Threads = nil },
		"a null thread":           func(k *Process) { k.group.Threads[1] = nil },
		"an ID twice":             func(k *Process) { k.group.Threads[1].ID = k.group.Threads[0].ID },
		"an ID that is to come":   func(k *Process) { k.job.LastThread-- },
		"an ID too large":         func(k *Process) { k.job.LastThread = maxThreadID + 1 },
		"registers in the code":   func(k *Process) { k.group.Threads[1].Context = jailtest.CodeAddr },
		"registers across a page": func(k *Process) { k.group.Threads[1].Context += 8 },
		"an endless turn":         func(k *Process) { k.lane.CallsLeft = never },
		"a pipe that is not":      func(k *Process) { k.fs.opened.Pipes[0] = nil },
		"a pipe beyond the table": func(k *Process) { k.fs.opened.Pipes = k.fs.opened.Pipes[:1] },
		"a pipe too full":         func(k *Process) { k.fs.opened.Pipes[0].Data[0] = make([]byte, socketBytes+1) },
		"a count too large":       func(k *Process) { k.fs.opened.Pipes[1].Count = maxCount + 1 },
		"too many pipes":          func(k *Process) { k.fs.opened.Pipes = append(k.fs.opened.Pipes, make([]*pipe, maxPipes)...) },
		"too many threads": func(k *Process) {
			for range maxThreads {
				k.job.LastThread++
				k.group.Threads = append(k.group.Threads, &thread{ID: k.job.LastThread, Context: image.FirstContextAddr})
			}
		},
	} {
		hostile := busyKernel(t)
		if tell(hostile); newKernel(t).job.Restore(hostile.job.Save()) == nil {
			t.Errorf("it took a state with %s", lie)
		}
	}
}

func TestMemoryThatNamesTheWrongThreadFailsOnlyTheProgram(t *testing.T) {
	k := busyKernel(t)
	running, _ := k.mm.memory.Memory(image.RunningAddr, 8)
	for _, context := range []uint64{0, never, k.group.Threads[0].Context} { // the first thread is waiting
		binary.LittleEndian.PutUint64(running, context)
		if _, err := call(k, "sched_yield"); err == nil {
			t.Errorf("a thread ran at %#x", context)
		}
	}
}
