package sandbox

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path"
	"runtime"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/printed"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Serve is the life of a child, on its standard input and output. It returns when
// the parent has gone. prover is the child's counterpart of [New]'s, and
// what it writes to say reaches [Config.Said].
func Serve(prover func(p program.Program, say io.Writer) trace.Prover) error {
	// The first two often go to a whole group of processes. The parent may want to drain.
	// A broken pipe is noticed where it is written to.
	signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGPIPE)
	s := &server{wire: newWire(os.Stdin, os.Stdout), prover: prover}
	if os.Getenv(windowVariable) != "" {
		var err error
		if s.window, err = mapWindow(); err != nil {
			return err
		}
	}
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
	*loaded
}

func (s *server) finish(results [][]byte, err error) {
	if err != nil {
		s.fail(err)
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
	s.send(done)
}

// do is the other end of [remote.call].
//
// A panic is a bug of ours, which this job's code or states have brought out. It would
// come again on any machine, so it counts as the job's failure and not as this machine's.
// The parent then ends this process, so nothing relies on what the panic has left.
func (s *server) do(op kind, fields [][]byte) (_ [][]byte, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: it brought out a bug in twinstep, which should be reported: panic in %s: %.200s", trace.ErrProgram, panicSite(), fmt.Sprint(cause))
		}
	}()
	switch op {
	case loadOp:
		return nil, s.load(fields[0], fields[1], image.Experiment(fields[2]))
	case listOp:
		return s.list(fields[0])
	case checkSoftwareOp:
		return nil, s.checkSoftware(fields[0], fields[1])
	}
	job := trace.Job{Task: new(pb.Task), Input: fields[1], Disk: &farDisk{wire: s.wire}}
	if err := proto.Unmarshal(fields[0], job.Task); err != nil {
		return nil, err
	}
	traceFile, more := s.farTrace(fields[2]), fields[5:]
	s.guard.lease.bytes.Store(numberIn(fields[4]))
	job.Cores = min(int(numberIn(fields[3])), runtime.NumCPU())
	runtime.GOMAXPROCS(max(job.Cores, 1) + 1) // one is for the guard
	defer s.guard.watch(job)()

	ctx := context.Background() // the parent cancels by killing
	switch ask, answer := new(pb.Ask), new(pb.Answer); op {
	case sizeOp:
		sizes, err := s.local.StateSizes(ctx, append([][]byte{job.Input}, more...)...)
		encoded, _ := binary.Append(nil, binary.LittleEndian, sizes)
		return [][]byte{encoded}, err
	case runOp:
		tails := new(printed.Tails)
		job.Checkpoints, job.Print, job.NoteResumptions = int(numberIn(more[0])), tails.Print, true
		if job.Own, job.Inherited = snapshotIn(more[2]), snapshotIn(more[3]); numberIn(more[1]) != 0 {
			job.Keeper = &farKeeper{wire: s.wire, askedAt: time.Now()}
		}
		job.Hints, job.Piece = new(pb.Hints), int(numberIn(more[5]))
		if err := proto.Unmarshal(more[4], job.Hints); err != nil {
			return nil, err
		}
		root, err := s.local.Run(ctx, job, traceFile, s.reporter(tails))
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
		c := referee.Case{Job: job, Ask: ask, Answer: answer, Certificate: more[2], Load: s.loadBlob, Rebuilds: numberIn(more[4]) != 0}
		if len(more[3]) > 0 {
			c.Accused = new(pb.Evidence)
			if err := proto.Unmarshal(more[3], c.Accused); err != nil {
				return nil, err
			}
		}
		f, output, err := s.local.Examine(ctx, c)
		return [][]byte{encode(f), output}, err
	case walkOp:
		w := Walk{Job: job, From: more[1], Hashes: traceFile}
		if err := json.Unmarshal(more[0], &w); err != nil {
			return nil, err
		}
		last, err := s.local.Walk(ctx, w)
		return [][]byte{last.State, encode(&pb.Finding{Output: last.Output, Files: last.Files, Failure: last.Failure}), number(last.Step)}, err
	case repeatOp:
		job.Checking = numberIn(more[1]) != 0
		again, recorded, err := trace.Repeat(ctx, s.local.program, job, traceFile, numberIn(more[0]))
		return [][]byte{append(again.Marks[:], again.Last[:]...), append(recorded.Marks[:], recorded.Last[:]...)}, err
	case stepLengthsOp:
		lengths, err := json.Marshal(s.executable.StepLengths())
		return [][]byte{lengths}, err
	case tryOp:
		trial, err := s.try(job, time.Duration(numberIn(more[0])))
		return [][]byte{trial}, err
	}
	return nil, errGarbled
}

// panicSite names the line that has panicked. It must be called by a deferred function.
func panicSite() string {
	const ownFrames, searched = 3, 8 // its own are runtime.Callers, this function and the deferred one
	callers := make([]uintptr, searched)
	for frames := runtime.CallersFrames(callers[:runtime.Callers(ownFrames, callers)]); ; {
		if f, more := frames.Next(); !more || !strings.HasPrefix(f.Function, "runtime.") {
			return fmt.Sprintf("%s (%s:%d)", path.Base(f.Function), path.Base(f.File), f.Line)
		}
	}
}

// reporter passes progress on, and with it the trace file and what the run has printed. Waking the parent as
// often as a run reports would cost a busy machine too much, so the gaps double as the run goes on.
func (s *server) reporter(tails *printed.Tails) func(step uint64) {
	const firstGap, longestGap = 50 * time.Millisecond, time.Second
	var last time.Time
	gap := firstGap / 2
	return func(step uint64) {
		if time.Since(last) >= gap {
			p := tails.Read(0)
			s.queue(wrote, number(printed.Stdout), number(p.Stdout.Offset), p.Stdout.Data)
			s.queue(wrote, number(printed.Stderr), number(p.Stderr.Offset), p.Stderr.Data)
			s.send(progressed, number(step))
			last, gap = time.Now(), min(2*gap, longestGap)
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
