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

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// ChildCommand is a child's first argument. A binary that uses a [Sandbox] must
// call [Serve] when it is given that.
const ChildCommand = "sandbox-child"

const (
	// The largest state, and some room for what goes with one.
	maxResultBytes  = 1<<30 + 1<<20
	maxRequestBytes = 1 << 20
)

// A child is the parent's end of one such process.
type child struct {
	*wire
	cmd    *exec.Cmd
	from   io.Closer // the pipe from it
	said   func([]byte)
	output lastWords
	copied []byte // for copying to the trace file
}

func startChild(cfg Config) (*child, error) {
	path := "/proc/self/exe" // which is still this binary after an upgrade has replaced the file
	if _, err := os.Stat(path); err != nil || runtime.GOOS != "linux" {
		if path, err = os.Executable(); err != nil {
			return nil, fmt.Errorf("%w: %w", program.ErrUnfit, err)
		}
	}
	c := &child{said: cfg.Said, copied: make([]byte, bufferBytes)}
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
	out, outErr := c.cmd.StdinPipe()
	in, inErr := c.cmd.StdoutPipe()
	if err := errors.Join(outErr, inErr, c.cmd.Start()); err != nil {
		return nil, fmt.Errorf("%w: starting a process: %w", program.ErrUnfit, err)
	}
	c.wire, c.from = newWire(in, out), in
	return c, nil
}

// end may be called twice.
func (c *child) end() {
	if c.cmd.ProcessState == nil {
		c.from.Close()
		c.cmd.Process.Kill()
		c.cmd.Wait()
	}
}

// services are what a child may ask for during one operation. Each may be nil.
type services struct {
	traceFile trace.File
	progress  func(step uint64)
	load      func(*pb.Content) ([]byte, error)
}

// A broken is an error of the pipe, which means that the child is gone.
type broken struct{ error }

// call does one operation. After an error, the child is of no more use.
func (c *child) call(ctx context.Context, op kind, fields [][]byte, s services) ([][]byte, error) {
	stop := context.AfterFunc(ctx, func() { c.cmd.Process.Kill() })
	for _, f := range fields {
		c.queue(field, f)
	}
	c.send(op, nil) // if the child has gone, its last frames may still say why
	results, err := c.attend(s)
	if !stop() {
		return nil, ctx.Err()
	}
	if _, gone := errors.AsType[broken](err); gone {
		return nil, c.postMortem()
	}
	return results, err
}

// attend grants the child's requests until its operation ends.
func (c *child) attend(s services) (results [][]byte, err error) {
	for {
		k, size, err := c.next()
		switch {
		case err != nil:
			return nil, broken{err}
		case k == writeTraceFile && s.traceFile != nil:
			if err := c.copyTo(s.traceFile, size); err != nil {
				return nil, err
			}
			continue
		case size > maxResultBytes || k != field && size > maxRequestBytes || len(results) > maxFields:
			return nil, errGarbled
		}
		data, err := c.read(size)
		switch {
		case err != nil:
			return nil, broken{err}
		case k == field:
			results = append(results, data)
		case k == done:
			return results, nil
		case k == refused || k == programFailed || k == machineFailed:
			return nil, failure{k, strings.ToValidUTF8(string(data), "?")}
		default:
			if err := c.grant(k, data, s); err != nil {
				return nil, err
			}
		}
	}
}

func (c *child) copyTo(traceFile trace.File, size uint64) error {
	for size > 0 {
		piece := c.copied[:min(size, bufferBytes)]
		if _, err := io.ReadFull(c.in, piece); err != nil {
			return broken{err}
		}
		if _, err := traceFile.Write(piece); err != nil {
			return fmt.Errorf("writing the trace file: %w", err)
		}
		size -= uint64(len(piece))
	}
	return nil
}

func (c *child) grant(k kind, request []byte, s services) error {
	switch {
	case k == heartbeat:
	case k == progressed:
		if s.progress != nil {
			s.progress(numberIn(request))
		}
	case k == said && c.said != nil:
		c.said(request)
	case k == truncateTraceFile && s.traceFile != nil:
		return s.traceFile.Truncate(int64(numberIn(request)))
	case k == readTraceFile && s.traceFile != nil && len(request) == 16:
		piece := c.copied[:min(numberIn(request[8:]), bufferBytes)]
		n, _ := s.traceFile.ReadAt(piece, int64(numberIn(request)))
		c.send(field, piece[:n])
	case k == loadBlob && s.load != nil:
		name := new(pb.Content)
		if proto.Unmarshal(request, name) != nil || len(name.Sha256) != len(trace.Hash{}) {
			return errGarbled
		}
		data, err := s.load(name)
		if err != nil {
			return err
		}
		c.send(field, data)
	default:
		return errGarbled
	}
	return nil
}

// postMortem says why a child went without a word. A module cannot end its process,
// so that is the machine's trouble.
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
