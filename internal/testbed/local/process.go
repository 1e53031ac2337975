package local

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/cheat"
)

const logTailBytes = 1 << 10

// A Process is one coordinator or worker, over all its lives. It is safe for
// concurrent use.
type Process struct {
	Name string
	// Cores, if set, are those of [Cores] that its next lives run on.
	Cores []int

	home, binary, token string
	args                []string

	mu   sync.Mutex
	life *life // nil before Start and after Kill

	searchedBytes int64 // of its log
}

// ID returns the system's number for the process, or zero if it has not been started or has been killed.
func (p *Process) ID() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life == nil {
		return 0
	}
	return p.life.process.Pid
}

type life struct {
	process *os.Process
	ended   chan struct{}
	err     error // valid once ended is closed
}

// Command describes a process of binary that belongs to no [Cluster]. It keeps
// its files in home, and is given token and a --data directory.
func Command(binary, home, token string, args ...string) *Process {
	return &Process{Name: filepath.Base(home), home: home, binary: binary, token: token, args: args}
}

func (p *Process) path(name string) string { return filepath.Join(p.home, name) }

// Disk returns the process's data directory.
func (p *Process) Disk() string { return p.path("data") }

// Start runs the process on whatever its disk holds now, with flags for this life only.
func (p *Process) Start(flags ...string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life != nil {
		return fmt.Errorf("%s is already running", p.Name)
	}
	if err := os.MkdirAll(p.path("data"), 0o700); err != nil {
		return err
	}
	var logs [2]*os.File
	for i, name := range []string{"stdout", "stderr"} {
		file, err := os.OpenFile(p.path(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		defer file.Close()
		logs[i] = file
	}
	cmd := exec.Command(p.binary, p.args...)
	cmd.Args = append(append(cmd.Args, flags...), "--data", p.Disk())
	cmd.Env = append(os.Environ(), "TWINSTEP_TOKEN="+p.token)
	cmd.Stdout, cmd.Stderr = logs[0], logs[1]

	l, started := &life{ended: make(chan struct{})}, make(chan error)
	go func() {
		// Linux ties a child to the thread that started it, not to the process. The child also inherits the thread's cores.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer confineThread(Cores())
		err := confineThread(p.Cores)
		if err == nil {
			err = startTied(cmd)
		}
		if started <- err; err == nil {
			l.err = cmd.Wait()
			close(l.ended)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", p.Name, err)
	}
	l.process, p.life = cmd.Process, l
	return nil
}

// Kill ends the process with no warning, and waits for it to be gone.
func (p *Process) Kill() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life != nil {
		p.life.process.Kill() // fails only if it has ended already
		<-p.life.ended
		p.life = nil
	}
}

// Stop asks the process to end, and waits for that. Where there are no signals, it kills it.
func (p *Process) Stop() error { return p.StopWith(os.Interrupt) }

// StopWith is [Process.Stop] with another signal.
func (p *Process) StopWith(signal os.Signal) error {
	defer p.Kill()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life == nil || p.life.process.Signal(signal) != nil {
		return nil
	}
	select {
	case <-p.life.ended:
		return nil
	case <-time.After(maxWait()):
		return fmt.Errorf("%s did not stop within %v", p.Name, maxWait())
	}
}

// Restart kills the process if it runs, and starts it again.
func (p *Process) Restart() error {
	p.Kill()
	return p.Start()
}

// Pause freezes a running process for a while, with its connections open.
func (p *Process) Pause(d time.Duration) error {
	p.mu.Lock()
	l := p.life
	p.mu.Unlock()
	if err := freeze(l.process, true); err != nil {
		return fmt.Errorf("%s: %w", p.Name, err)
	}
	time.Sleep(d)
	return freeze(l.process, false)
}

// CopyDisk keeps the disk as it is at this instant, for [Process.RollBack]. A
// running process is frozen meanwhile.
func (p *Process) CopyDisk() (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.life; l != nil {
		if err := freeze(l.process, true); err != nil {
			return fmt.Errorf("%s: %w", p.Name, err)
		}
		defer func() { err = errors.Join(err, freeze(l.process, false)) }()
	}
	return replaceDir(p.path("old"), p.path("data"))
}

// RollBack kills the process, and puts back the disk that was last copied.
func (p *Process) RollBack() error {
	p.Kill()
	return replaceDir(p.path("data"), p.path("old"))
}

// Wipe kills the process, and empties its disk.
func (p *Process) Wipe() error {
	p.Kill()
	return os.RemoveAll(p.path("data"))
}

func replaceDir(to, from string) error {
	if _, err := os.Stat(from); err != nil {
		return err
	}
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// Output returns the whole lines that the process has printed, over all its lives.
func (p *Process) Output() ([]byte, error) {
	text, err := os.ReadFile(p.path("stdout"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return text[:bytes.LastIndexByte(text, '\n')+1], nil
}

// Misdeeds returns what a worker itself says that it has done.
func (p *Process) Misdeeds() ([]cheat.Misdeed, error) {
	text, err := p.Output()
	if err != nil {
		return nil, err
	}
	var misdeeds []cheat.Misdeed
	for line := range bytes.Lines(text) {
		var m cheat.Misdeed
		if err := json.Unmarshal(line, &m); err != nil {
			return nil, fmt.Errorf("%s wrote %q, which is no confession: %w", p.Name, line, err)
		}
		misdeeds = append(misdeeds, m)
	}
	return misdeeds, nil
}

// Log returns the end of what the process has logged, over all its lives.
func (p *Process) Log(maxBytes int) string {
	log, _ := os.ReadFile(p.path("stderr"))
	return string(bytes.TrimSpace(log[max(0, len(log)-maxBytes):]))
}

// logged returns the first line that has some text, among those that the process has logged since the last call, or "".
func (p *Process) logged(text string) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	log, err := os.Open(p.path("stderr"))
	if err != nil {
		return "" // it has yet to start
	}
	defer log.Close()
	lines := bufio.NewReader(io.NewSectionReader(log, p.searchedBytes, math.MaxInt64))
	for {
		line, err := lines.ReadString('\n')
		if err != nil {
			return ""
		}
		if strings.Contains(line, text) {
			return line // and again at the next call
		}
		p.searchedBytes += int64(len(line))
	}
}

// Crash returns an error, with its last words, if the process ended by itself.
func (p *Process) Crash() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life == nil {
		return nil
	}
	select {
	case <-p.life.ended:
		return fmt.Errorf("%s exited by itself (%v); its log ends: %s", p.Name, p.life.err, p.Log(logTailBytes))
	default:
		return nil
	}
}
