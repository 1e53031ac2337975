package sandbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/program"
	"github.com/twinstep/twinstep/program/wasm"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Serve is the life of a child, on its standard input and output. It returns when
// the parent has gone. prover is the child's counterpart of [New]'s, and
// what it writes to say reaches [Config.Said].
func Serve(prover func(p program.Program, say io.Writer) trace.Prover) error {
	// The first two often go to a whole group of processes. The parent may want to drain.
	// A broken pipe is noticed where it is written to.
	signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGPIPE)
	residentBytes() // opens its file, which the process cannot do once it is confined
	confine()
	s := &server{wire: newWire(os.Stdin, os.Stdout), prover: prover}
	var fields [][]byte
	for {
		k, size, err := s.next()
		if err != nil {
			return nil
		}
		data, err := s.read(size)
		switch {
		case err != nil:
			return nil
		case k == field:
			fields = append(fields, data)
		case k != heartbeat:
			s.finish(s.do(k, fields))
			fields = nil
		}
	}
}

type server struct {
	*wire
	prover func(program.Program, io.Writer) trace.Prover
	guard  *guard
	local  local
}

func (s *server) finish(results [][]byte, err error) {
	if err != nil {
		f := failureOf(err)
		s.send(f.kind, []byte(f.text))
		return
	}
	for i := range results {
		s.queue(field, results[i])
		// The parent has this state now, and is about to make room for the next.
		if len(results[i]) > maxKeptBytes {
			results[i] = nil
			debug.FreeOSMemory()
		}
	}
	s.send(done, nil)
}

func (s *server) load(limits, code []byte) error {
	s.guard = &guard{wire: s.wire}
	if err := json.Unmarshal(limits, &s.guard.Limits); err != nil {
		return err
	}
	stop := s.guard.watchCompiler(len(code))
	compiled, err := wasm.Compile(code, s.guard.MemoryBytes)
	stop()
	if err != nil {
		return fmt.Errorf("%w to load: %w", trace.ErrProgram, err)
	}
	p := guardedProgram{compiled, s.guard}
	s.local = local{s.prover(p, sayer{s.wire}), p}
	return nil
}

// do is the other end of [module.call].
func (s *server) do(op kind, fields [][]byte) ([][]byte, error) {
	if op == loadOp {
		return nil, s.load(fields[0], fields[1])
	}
	job := trace.Job{Task: new(pb.Task), Input: fields[1]}
	if err := proto.Unmarshal(fields[0], job.Task); err != nil {
		return nil, err
	}
	traceFile, more := &farTraceFile{s.wire, int64(numberIn(fields[2]))}, fields[3:]
	// More than any operation holds. The limit is there to stop a bomb.
	const stateCopies = 8
	defer s.guard.watch(uint64(len(job.Input)) + stateCopies*job.Task.GetSpec().GetStateBytes())()

	ctx := context.Background() // the parent cancels by killing
	switch ask, answer := new(pb.Ask), new(pb.Answer); op {
	case sizeOp:
		size, err := s.local.StateSize(ctx, job.Input)
		return [][]byte{number(uint64(size))}, err
	case runOp:
		root, err := s.local.Run(ctx, job, traceFile, s.reporter())
		return [][]byte{root}, err
	case replyOp:
		if err := proto.Unmarshal(more[0], ask); err != nil {
			return nil, err
		}
		answer, states, err := s.local.Reply(ctx, job, ask, traceFile)
		return append([][]byte{encode(answer)}, states...), err
	case examineOp:
		if err := errors.Join(proto.Unmarshal(more[0], ask), proto.Unmarshal(more[1], answer)); err != nil {
			return nil, err
		}
		f, output, err := s.local.Examine(ctx, referee.Case{Job: job, Ask: ask, Answer: answer, Certificate: more[2], Load: s.loadBlob})
		return [][]byte{encode(f), output}, err
	case walkOp:
		var options walkOptions
		if err := json.Unmarshal(more[0], &options); err != nil {
			return nil, err
		}
		w := Walk{Job: job, From: more[1], FromStep: options.FromStep, MoveAt: options.MoveAt, WithSums: options.WithSums}
		if options.Hashes {
			w.Hashes = traceFile
		}
		last, err := s.local.Walk(ctx, w)
		return [][]byte{last.State}, err
	}
	return nil, errGarbled
}

// reporter passes progress on, and with it the trace file so far. Waking the parent as
// often as a run reports would cost a busy machine too much.
func (s *server) reporter() func(step uint64) {
	const gap = 50 * time.Millisecond
	var last time.Time
	return func(step uint64) {
		if time.Since(last) >= gap {
			s.send(progressed, number(step))
			last = time.Now()
		}
	}
}

func (s *server) loadBlob(c *pb.Content) ([]byte, error) {
	s.send(loadBlob, encode(c))
	_, size, err := s.next()
	if err != nil {
		return nil, err
	}
	return s.read(size)
}

type sayer struct{ *wire }

func (s sayer) Write(p []byte) (int, error) { return len(p), s.send(said, p) }

// A farTraceFile is the parent's trace file. Writes and cuts need no answer: if one fails,
// the parent ends the operation itself.
type farTraceFile struct {
	*wire
	size int64
}

func (t *farTraceFile) Size() int64 { return t.size }

func (t *farTraceFile) Write(p []byte) (int, error) {
	t.queue(writeTraceFile, p)
	t.size += int64(len(p))
	return len(p), nil
}

func (t *farTraceFile) Truncate(size int64) error {
	t.size = min(t.size, size)
	return t.send(truncateTraceFile, number(uint64(size)))
}

func (t *farTraceFile) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		t.send(readTraceFile, append(number(uint64(offset)+uint64(n)), number(uint64(len(p)-n))...))
		_, size, err := t.next()
		if err != nil || size == 0 {
			return n, io.EOF
		}
		if _, err := io.ReadFull(t.in, p[n:][:size]); err != nil {
			return n, err
		}
		n += int(size)
	}
	return n, nil
}
