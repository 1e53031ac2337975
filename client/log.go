package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// maxLogBytes is how much a [Log] has of each stream of a job that has ended.
const maxLogBytes = 4 << 20

// A Log is the end of what a job has printed.
type Log struct {
	// Origin is a sentence that says where the text is from, or why there is none.
	Origin string
	// Verified text is from the job's output, and that is not recalled. Any other may be made up.
	Verified bool
	// Final says that there is no use in asking again.
	Final bool
	// InLegs says that the job runs in legs and has not ended. Each worker's text then goes on from the last one's.
	InLegs bool
	// The streams are as they came. Show them only through [Printable]. They are nil if there is nothing to show.
	Stdout, Stderr *pb.Tail
}

// Log returns what a job has printed: from its output if it has ended, and otherwise from the worker that is running it.
func (c *Client) Log(ctx context.Context, batch, name string) (*Log, error) {
	story, err := c.Job(ctx, batch, name)
	if err != nil {
		return nil, err
	}
	switch job := story.Job; {
	case program.KindOf(job.Spec) == program.StepFunction:
		return &Log{Origin: "Its program is a step function, which prints nothing.", Final: true}, nil
	case job.Alarm:
		return &Log{Origin: "Its output has an alarm, so it is not shown.", Final: true}, nil
	case job.Result.GetFiles() != nil:
		return c.verifiedLog(ctx, batch, name, 0)
	case job.Result != nil:
		return &Log{Origin: fmt.Sprintf("It has ended with no output: %s.", job.Result.Reason), Final: true}, nil
	}
	r, err := read(ctx, c, (*node).GetPrinted, &pb.GetPrintedRequest{Batch: batch, Job: name})
	switch {
	case err != nil:
		return nil, err
	case r.Worker == "":
		return &Log{Origin: "No worker is running it just now. It may be waiting for its first run, or for its second."}, nil
	case r.Printed == nil:
		return &Log{Origin: r.Worker + " is running it, but has not replied."}, nil
	}
	log := &Log{Origin: "This is the word of " + r.Worker + ", which is running it. Nobody has checked it.", Stdout: r.Printed.Stdout, Stderr: r.Printed.Stderr}
	if log.InLegs = story.Job.Leg != nil; len(log.Stdout.GetData())+len(log.Stderr.GetData()) == 0 {
		log.Origin = r.Worker + " is running it, and says that it has printed nothing yet. Most programs hold back what they print to a file. " +
			"Next time give --env GFORTRAN_UNBUFFERED_PRECONNECTED=y for Fortran, call fflush in C, or use python3 -u."
	}
	return log, nil
}

// Printed returns what the worker that is running a job says that it has printed, or nil. Nobody has checked that.
func (c *Client) Printed(ctx context.Context, batch, name string) (*pb.Printed, error) {
	r, err := read(ctx, c, (*node).GetPrinted, &pb.GetPrintedRequest{Batch: batch, Job: name})
	return r.GetPrinted(), err
}

func (c *Client) verifiedLog(ctx context.Context, batch, name string, leg uint32) (*Log, error) {
	log := &Log{Verified: true, Final: true, Stdout: new(pb.Tail), Stderr: new(pb.Tail)}
	err := c.readOutput(ctx, batch, name, leg, func(r *pb.Result, output io.Reader) error {
		log.Origin = fmt.Sprintf("This is from its output, on which %s agree.", strings.Join(r.Owners, " and "))
		if content.Failed(r) {
			log.Origin += " It has no result: " + r.Reason + "."
		}
		return pack.Unpack(output, r.Files, func(name string, contents io.Reader) error {
			keep := io.Discard
			if tail := map[string]*pb.Tail{"stdout": log.Stdout, "stderr": log.Stderr}[name]; tail != nil {
				keep = tailWriter{tail}
			}
			_, err := io.Copy(keep, contents)
			return err
		})
	})
	if err == nil {
		err = c.CheckUsable(ctx, batch, name)
	}
	if doubt, ok := errors.AsType[*IncompleteError](err); ok && doubt.Alarmed == 0 {
		log.Verified, log.Origin, err = false, log.Origin+" It is recalled, and may yet prove wrong.", nil
	}
	return log, err
}

type tailWriter struct{ *pb.Tail }

func (t tailWriter) Write(p []byte) (int, error) {
	t.Data = append(t.Data, p...)
	excess := max(0, len(t.Data)-maxLogBytes)
	t.Data, t.Offset = t.Data[excess:], t.Offset+uint64(excess)
	return len(p), nil
}

// colourCodes are removed whole. Of any other escape sequence only the control characters are, which makes it harmless.
var colourCodes = regexp.MustCompile(`\x1b\[[0-9;?]*[A-Za-z]`)

// Printable returns what a job has printed, with no control codes but tabs and line feeds.
func Printable(data []byte) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == '\r': // a progress bar
			return '\n'
		case r == '\n' || r == '\t' || unicode.IsPrint(r):
			return r
		}
		return -1
	}, strings.ReplaceAll(string(colourCodes.ReplaceAll(data, nil)), "\r\n", "\n"))
}
