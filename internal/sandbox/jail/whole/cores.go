package whole

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
)

// This file runs lanes on the host's cores until none can go on. No state depends on anything in it.

// A crew is the cores of one instance.
type crew struct {
	// cores begins with that of the instance's own goroutine. The others are started when ranks need them.
	cores []*core
	most  int
	spin  time.Duration
	// isAtWork says that each core is using its own processes. At other times, the first hands them what they must do.
	isAtWork bool
	// shuffle is for tests. It picks among the lanes that are due, and may take its time. It is asked again after each private call.
	shuffle func() int

	mu       sync.Mutex // for the rest, for the last fields of each core, and for each lane's isDue
	busy     int
	panicked any
}

// A core is a thread of the host's. Linux lets only the thread that has started a process resume it, or read its registers.
type core struct {
	crew   *crew
	tasks  chan func()
	stay   jail.Stay
	spares []*process

	due []*lane
	// isStirred says that a lane has woken one of those since the core last looked.
	isBusy, isStirred bool
}

func (w *crew) add() *core {
	c := &core{crew: w, tasks: make(chan func(), 2)}
	if w.cores = append(w.cores, c); len(w.cores) > 1 {
		go func() {
			runtime.LockOSThread() // for good, so that the thread ends with it
			for task := c.await(); task != nil; task = c.await() {
				task()
			}
		}()
	}
	return c
}

// usualSpin is how long a core spins before it sleeps, as MPI does. To wake a thread on an idle core takes longer than a whole exchange. See journal/lanes.md.
const usualSpin = 20 * time.Millisecond

func (c *core) await() func() {
	for began := time.Now(); len(c.tasks) == 0 && time.Since(began) < c.crew.spin; {
		jail.Yield()
	}
	return <-c.tasks
}

// do runs a task on the core's thread, and waits for it.
func (c *core) do(task func()) {
	if w := c.crew; w.isAtWork || c == w.cores[0] {
		task()
	} else {
		w.onEach([]*core{c}, func(*core) { task() })
	}
}

// onEach runs a task on several cores at once. It returns when all cores are at rest, also any that the task has woken.
func (w *crew) onEach(cores []*core, task func(*core)) {
	if len(cores) == 0 {
		return
	}
	w.isAtWork, w.busy = true, len(cores)
	for _, c := range cores {
		c.isBusy = true
	}
	for _, c := range cores {
		c.tasks <- func() { c.work(task) }
	}
	for task := w.cores[0].await(); task != nil; task = w.cores[0].await() {
		task()
	}
	if w.isAtWork = false; w.panicked != nil {
		defer func() { w.panicked = nil }()
		panic(w.panicked)
	}
}

// work repeats a task until the core may rest. The last to rest tells the first core.
func (c *core) work(task func(*core)) {
	w := c.crew
	for {
		c.guard(task)
		w.mu.Lock()
		if !c.isStirred || w.panicked != nil {
			break
		}
		w.mu.Unlock()
	}
	defer w.mu.Unlock()
	if c.isBusy, w.busy = false, w.busy-1; w.busy == 0 {
		w.cores[0].tasks <- nil
	}
}

// guard keeps a panic for the instance's goroutine, whose caller makes it the job's failure.
func (c *core) guard(task func(*core)) {
	defer func() {
		if cause := recover(); cause != nil {
			c.crew.mu.Lock()
			defer c.crew.mu.Unlock()
			c.crew.panicked = fmt.Sprint("in a lane: ", cause)
		}
	}()
	task(c)
}

// wake makes a lane due. Between standstills its caller is busy, so the crew cannot come to rest before that lane has run.
func (w *crew) wake(l *lane) {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := l.core
	if !l.isDue {
		l.isDue, c.due = true, append(c.due, l)
	}
	if c.isStirred = w.isAtWork; w.isAtWork && !c.isBusy {
		c.isBusy, w.busy = true, w.busy+1
		c.tasks <- func() { c.work((*core).runDue) }
	}
}

// runToStandstill runs the lanes that are due, and those that they wake.
func (w *crew) runToStandstill() {
	w.onEach(slices.DeleteFunc(slices.Clone(w.cores), func(c *core) bool { return len(c.due) == 0 }), (*core).runDue)
}

func (c *core) runDue() {
	for l := c.nextDue(); l != nil; l = c.nextDue() {
		l.Count(l.advance)
	}
}

func (c *core) nextDue() *lane {
	w, choice := c.crew, 0
	if w.shuffle != nil {
		choice = w.shuffle()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if c.isStirred = false; len(c.due) == 0 {
		return nil
	}
	choice %= len(c.due)
	l := c.due[choice]
	l.isDue, c.due = false, slices.Delete(c.due, choice, choice+1)
	return l
}

// close comes after that of the lanes.
func (w *crew) close() {
	for i, c := range w.cores {
		c.do(func() {
			for _, p := range c.spares {
				p.Close()
			}
		})
		if i > 0 {
			close(c.tasks)
		}
	}
	w.cores = nil
}
