package cli

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
)

// Exit statuses.
const (
	ExitFailed      = 1
	ExitBadInput    = 2
	ExitNotAccepted = 3
)

// An exit is an error with its exit status, and perhaps a hint on what to try next.
type exit struct {
	error
	status int
	hint   string
}

func (e exit) Unwrap() error { return e.error }

// Exit gives err an exit status, and a hint on what to try next.
func Exit(err error, status int, hint string) error { return exit{err, status, hint} }

// BadInput marks err as the user's mistake.
func BadInput(err error) error { return exit{error: err, status: ExitBadInput} }

// IsBadInput reports whether err is one that the user must mend.
func IsBadInput(err error) bool { return err != nil && explain(err).status == ExitBadInput }

// WithHint adds the next thing to try to err, if it is of that kind.
func WithHint(err, kind error, format string, args ...any) error {
	if !errors.Is(err, kind) {
		return err
	}
	return exit{err, explain(err).status, fmt.Sprintf(format, args...)}
}

func explain(err error) exit {
	if e, ok := errors.AsType[exit](err); ok {
		return exit{err, e.status, e.hint}
	}
	if _, ok := errors.AsType[*batchfile.Error](err); ok {
		return exit{err, ExitBadInput, "Nothing was submitted."}
	}
	switch {
	case errors.Is(err, client.ErrInvalid), errors.Is(err, client.ErrExists):
		return exit{err, ExitBadInput, ""}
	case errors.Is(err, client.ErrParked):
		return exit{err, ExitNotAccepted, "It carries on once the file is back."}
	case errors.Is(err, client.ErrNotFound):
		return exit{err, ExitFailed, "`twinstep status` lists the batches."}
	case errors.Is(err, client.ErrDenied):
		return exit{err, ExitFailed, "Ask the operator for a token that allows this. A join token runs workers, and reads only what is about them."}
	case errors.Is(err, client.ErrUnavailable):
		return exit{err, ExitFailed, "`twinstep cluster status` shows which nodes are up. It is safe to repeat this command."}
	}
	return exit{err, ExitFailed, ""}
}

// report prints err, and returns the exit status that it calls for.
func report(err error) int {
	e := explain(err)
	fmt.Fprintln(os.Stderr, terminal.Paint(os.Stderr, terminal.Red, "twinstep:"), terminal.Printable(err.Error()))
	if e.hint != "" {
		fmt.Fprintln(os.Stderr, terminal.Printable(e.hint))
	}
	return e.status
}

// ExitNow ends the process as if its command had returned err. It is for a failure that no caller can pass on.
func ExitNow(err error) { exiting.Do(func() { os.Exit(report(err)) }) }

var exiting sync.Once
