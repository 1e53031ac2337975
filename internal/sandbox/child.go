package sandbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// ChildCommand is a child's first argument. A binary that uses a [Sandbox] must
// call [Serve] when it is given that.
const ChildCommand = "sandbox-child"

// maxMessageBytes bounds all that a child sends but states.
const maxMessageBytes = 16 << 20

// A child is the parent's end of one such process.
type child struct {
	*wire
	cmd    *exec.Cmd
	from   io.Closer // what it writes to
	said   func([]byte)
	output lastWords
	buffer []byte // for its requests, and for what it reads

	freeWindow func() // nil if it has none
}

// windowVariable is set for a child that has a window.
const windowVariable = "TWINSTEP_WINDOW"

func startChild(cfg Config) (*child, error) {
	path := "/proc/self/exe" // which is still this binary after an upgrade has replaced the file
	if _, err := os.Stat(path); err != nil || runtime.GOOS != "linux" {
		if path, err = os.Executable(); err != nil {
			return nil, fmt.Errorf("%w: %w", program.ErrUnfit, err)
		}
	}
	c := &child{said: cfg.Said, buffer: make([]byte, numberBytes+bufferBytes)}
	c.cmd = &exec.Cmd{
		Path: path, Args: append([]string{os.Args[0], ChildCommand}, cfg.ChildArgs...),
		// One processor for the program and one for its guard. No token.
		Env:    []string{"GOMAXPROCS=2", "GOTRACEBACK=none"},
		Stderr: &c.output, WaitDelay: time.Second,
	}
	for _, name := range []string{"TMPDIR", "SystemRoot"} {
		if value, set := os.LookupEnv(name); set {
			c.cmd.Env = append(c.cmd.Env, name+"="+value)
		}
	}
	file, window, free := newWindow()
	if file != nil {
		defer file.Close()
		c.cmd.ExtraFiles, c.cmd.Env, c.freeWindow = []*os.File{file}, append(c.cmd.Env, windowVariable+"=1"), free
	}
	in, out, err := startConnected(c.cmd)
	if err != nil {
		c.closeWindow()
		return nil, fmt.Errorf("%w: starting a process: %w", program.ErrUnfit, err)
	}
	c.wire, c.from = newWire(in, out), in
	c.window = window
	return c, nil
}

func (c *child) closeWindow() {
	if c.freeWindow != nil {
		c.freeWindow()
		c.freeWindow = nil
	}
}

// end may be called twice.
func (c *child) end() {
	defer c.closeWindow()
	if c.cmd.ProcessState == nil {
		c.from.Close()
		c.cmd.Process.Kill()
		c.cmd.Wait()
	}
}

// services are what a child may ask for during one operation. Each may be nil.
type services struct {
	files
	progress func(step uint64)
	print    func(stream int, offset uint64, data []byte)
	load     func(*pb.Content) ([]byte, error)
	keeper   trace.Keeper
	lease    *Lease
	// stateBytes is the size of the states that it may send.
	stateBytes uint64
}

// A broken is an error of the wire, which means that the child is gone.
type broken struct{ error }

// call does one operation. After an error, the child is of no more use.
func (c *child) call(ctx context.Context, op kind, fields [][]byte, s *services) ([][]byte, error) {
	stop := context.AfterFunc(ctx, func() { c.cmd.Process.Kill() })
	for _, f := range fields {
		c.queue(field, f)
	}
	c.send(op) // if the child has gone, its last frames may still say why
	results, err := c.attend(s)
	if !stop() {
		return nil, ctx.Err()
	}
	if _, gone := errors.AsType[broken](err); gone {
		return nil, c.postMortem()
	}
	return results, err
}

// attend grants the child's requests until its operation ends. A bug may have let the
// program take the child over, so nothing that it sends is trusted to be well formed.
func (c *child) attend(s *services) (results [][]byte, err error) {
	for {
		k, size, err := c.next()
		if err != nil {
			return nil, broken{err}
		}
		var data []byte
		switch {
		case size > s.stateBytes+maxMessageBytes || len(results) > maxFields:
			return nil, errGarbled
		case k == field || size > uint64(len(c.buffer)):
			data = make([]byte, size)
		default:
			data = c.buffer[:size]
		}
		if _, err := io.ReadFull(c.in, data); err != nil {
			return nil, broken{err}
		}
		switch k {
		case field:
			results = append(results, data)
		case done:
			return results, nil
		case failed:
			return nil, failureIn(data)
		default:
			if err := c.grant(k, data, s); err != nil {
				return nil, err
			}
		}
	}
}

func (c *child) grant(k kind, request []byte, s *services) error {
	switch {
	case k == heartbeat:
	case k == progressed:
		if s.progress != nil {
			s.progress(numberIn(request))
		}
	case k == wrote:
		if rest := afterNumber(request); s.print != nil {
			s.print(int(numberIn(request)), numberIn(rest), afterNumber(rest))
		}
	case k == said && c.said != nil:
		c.said(request)
	case k == loadBlob && s.load != nil:
		name, err := contentIn(request)
		if err != nil {
			return err
		}
		data, err := s.load(name)
		if err != nil {
			return err
		}
		c.send(field, data)
	case (k == reached || k == askWish || k == saved || k == hinted || k == askPiece) && s.keeper != nil:
		return c.serveKeeper(k, request, s.keeper)
	case k == readFile && c.window != nil:
		c.send(field, number(uint64(len(s.read(request, c.window)))))
	case k == askMemory && s.lease != nil:
		return c.serveLease(request, s.lease)
	case k == readFile:
		c.send(field, s.read(request, c.buffer))
	default:
		if err := s.change(k, request); err != nil {
			return fmt.Errorf("%w: %w", program.ErrUnfit, err)
		}
	}
	return nil
}

// postMortem says why a child went without a word. A program cannot end it, and
// it reports its own panics and limits, so that is the machine's trouble.
func (c *child) postMortem() error {
	c.cmd.Process.Kill()
	c.cmd.Wait()
	return fmt.Errorf("%w: its process ended (%v) %s", program.ErrUnfit, c.cmd.ProcessState, &c.output)
}

// lastWords keeps the end of what a child prints.
type lastWords struct{ text []byte }

func (w *lastWords) Write(p []byte) (int, error) {
	const maxBytes = 16 << 10
	w.text = append(w.text, p[max(0, len(p)-maxBytes):]...)
	w.text = slices.Delete(w.text, 0, max(0, len(w.text)-maxBytes))
	return len(p), nil
}

// String returns the last few lines as one, without Go's dump of the registers.
func (w *lastWords) String() string {
	const maxBytes = 200
	text, _, _ := bytes.Cut(w.text, []byte("\nPC="))
	text = bytes.TrimSpace(text[max(0, len(text)-maxBytes):])
	return strings.ReplaceAll(strings.ToValidUTF8(string(text), "?"), "\n", "; ")
}
