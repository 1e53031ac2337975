// Package bridge lends the Go client to the Python one, so that the rules for packs, failover and usable results exist once.
//
// Each call is a process. It reads one line of JSON, and prints lines of JSON, of which the last is an error if it fails. An output's
// bytes follow its line. It stops when its standard input ends. This is no public interface: see journal/python-drives-the-binary.md.
package bridge

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// version changes whenever a Python client of the last release could misread a reply.
const version = 1

type request struct {
	Version          int
	Call, Batch, Job string
	// SubmittedMs says which batch of that name the caller has submitted, if any.
	SubmittedMs int64

	Jobs      []client.Job
	Options   *pb.BatchOptions
	Priority  *int32
	Selection client.Selection
	Directory string
}

// A session is one call.
type session struct {
	request
	cluster *client.Client
	out     *terminal.Output
}

type object = map[string]any

// Command returns the hidden command.
func Command(a *cli.App) *cobra.Command {
	command := a.Remote(&cobra.Command{Use: "bridge", Short: "Make one call for the Python client", Hidden: true, Args: cli.Arguments()},
		func(ctx context.Context, c *client.Client, _ []string) error {
			s := session{cluster: c, out: a.Out}
			if err := json.NewDecoder(os.Stdin).Decode(&s.request); err != nil {
				return cli.BadInput(err)
			} else if s.Version != version || calls[s.Call] == nil {
				return errors.New("the Python package and the twinstep program are of different releases: install both from one")
			}
			ctx, stop := cli.Interruptible(ctx)
			defer stop()
			go func() {
				io.Copy(io.Discard, os.Stdin)
				stop()
			}()
			c.Expect(s.Batch, &pb.Batch{Name: s.Batch, SubmittedMs: s.SubmittedMs})
			c.BeforeSaving = s.checkHistory
			return calls[s.Call](s, ctx)
		})
	run := command.RunE
	command.RunE = func(cmd *cobra.Command, args []string) error {
		if err := run(cmd, args); err != nil {
			return terminal.WriteJSON(a.Out, describeError(err))
		}
		return nil
	}
	return command
}

// describeError names an error's class in Python.
func describeError(err error) object {
	if refused, ok := errors.AsType[*client.JobError](err); ok {
		return object{"error": "Invalid", "text": fmt.Sprintf("job %d: %s", refused.Index+1, refused.Reason)}
	} else if _, ok := errors.AsType[*client.RewrittenError](err); ok {
		return object{"error": "Rewritten", "text": err.Error() + ". " + cli.RewrittenHint}
	} else if missing, ok := errors.AsType[*client.IncompleteError](err); ok {
		return object{"error": "Incomplete", "text": missing.Error()}
	}
	class := "Error"
	for _, kind := range []struct {
		error
		class string
	}{
		{client.ErrInvalid, "Invalid"}, {client.ErrExists, "Exists"}, {client.ErrNotFound, "NotFound"}, {client.ErrDenied, "Denied"},
		{client.ErrUnavailable, "Unavailable"}, {client.ErrDamaged, "Damaged"}, {client.ErrLost, "Lost"}, {client.ErrParked, "Incomplete"},
	} {
		if errors.Is(err, kind.error) {
			class = kind.class
		}
	}
	return object{"error": class, "text": err.Error()}
}

func (s session) send(item any) error { return terminal.WriteJSON(s.out, object{"item": item}) }

func (s session) warn(format string, args ...any) error {
	return cmp.Or(terminal.WriteJSON(s.out, object{"warning": fmt.Sprintf(format, args...)}), s.out.Flush())
}

// checkHistory comes between an answer and its use, so that what is remembered covers the answer.
func (s session) checkHistory(ctx context.Context) error {
	_, err := cli.CheckHistory(ctx, s.cluster)
	return err
}

// WithStatus runs the whole program, and returns its exit status. For the Python client it also prints that as its last words,
// since a process that ignores SIGCHLD, or reaps every child, is told that each has exited 0.
func WithStatus(run func() int) int {
	const variable = "TWINSTEP_SAY_STATUS"
	_, isAsked := os.LookupEnv(variable)
	os.Unsetenv(variable) // it is meant for no child, and no job
	status := run()
	if isAsked {
		fmt.Fprintf(os.Stderr, "twinstep has ended with status %d\n", status)
	}
	return status
}
