package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/storage/durable"
)

// Each user remembers the latest checkpoint of each cluster in a file. The next one must
// extend it. If it does not, the file stays as it is until the user accepts the change.

// RewrittenHint says what a rewritten history means, and what to do.
const RewrittenHint = "Results and alarms that you have seen may be gone or different. This is expected only if the operator has restored " +
	"an older backup. If so, run `twinstep checkpoint --accept`, audit again whatever had an alarm, and download the recent results again."

// watchTimeout bounds a check that is made although no node may answer.
const watchTimeout = 2 * time.Second

// WatchHistory makes a command that was built with [App.Remote] check the cluster's history once it
// has shown its results, and warn if that was rewritten. With --wait or --out, it is [App.InsistOnHistory].
func (a *App) WatchHistory(command *cobra.Command) *cobra.Command {
	a.watching[command] = false
	return command
}

// InsistOnHistory is for a command that vouches for outputs. It fails if history was rewritten, since
// an alarm that this user has seen may be among what is gone.
func (a *App) InsistOnHistory(command *cobra.Command) *cobra.Command {
	a.watching[command] = true
	return command
}

func (a *App) watchHistory(command *cobra.Command, c *client.Client, run func() error) error {
	c.BeforeSaving = func(ctx context.Context) error { return BeforeSaving(ctx, c) }
	insists, watches := a.watching[command]
	if !watches {
		return run()
	}
	insists = insists || command.Flags().Changed("wait") || command.Flags().Changed("out")
	check := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		_, err := CheckHistory(ctx, c)
		if rewritten, ok := errors.AsType[*client.RewrittenError](err); ok {
			a.Out.Flush() // so that the warning comes last; Run reports any error
			fmt.Fprintf(os.Stderr, "%s %v.\n%s\n", terminal.Paint(os.Stderr, terminal.Red, "WARNING:"), rewritten, RewrittenHint)
			return errNotAccepted
		}
		return err
	}
	// The first check keeps outputs from being handed over. It is brief, since a mistake
	// in the input must be told at once even if no node answers.
	hasSeen := recall(c).checkpoint != nil
	if insists && hasSeen && check(watchTimeout/2) == errNotAccepted {
		return errNotAccepted
	}
	err := run()
	if !c.HasHeard() {
		return err // it has shown no result
	}
	// Silence is no pass. And a refusal can name an alarm, which must be remembered.
	timeout := watchTimeout
	if !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, context.Canceled) {
		timeout += c.Timeout
	}
	switch failed := check(timeout); {
	case !insists || failed == nil || errors.Is(failed, client.ErrDenied):
	case failed == errNotAccepted:
		return failed
	case err == nil:
		return fmt.Errorf("the cluster's history could not be checked: %w", failed)
	}
	return err
}

// BeforeSaving fails if history was rewritten. The check before a command is too brief for a slow node, and
// too early for a restore during a wait. The one after it is too late, since a file that is there gets used.
func BeforeSaving(ctx context.Context, c *client.Client) error {
	if recall(c).checkpoint == nil {
		return nil
	}
	_, err := CheckHistory(ctx, c)
	return err
}

var errNotAccepted = errors.New("no result can be vouched for until you accept the new history")

// CheckHistory returns the cluster's checkpoint, if that extends the remembered one and
// those given. It then remembers the new one, unless this user has nowhere to write.
func CheckHistory(ctx context.Context, c *client.Client, earlier ...*client.Checkpoint) (*client.Checkpoint, error) {
	m := recall(c)
	if m.checkpoint != nil {
		earlier = append(earlier, m.checkpoint)
	}
	now, err := c.Checkpoint(ctx, earlier...)
	if errors.As(err, new(*client.RewrittenError)) {
		return nil, Exit(err, ExitFailed, RewrittenHint)
	} else if err != nil {
		return nil, err
	}
	_ = m.replace(ctx, now) // `twinstep checkpoint` says why, if it matters
	return now, nil
}

// Remember is CheckHistory for a user who asks for it, and so wants to hear if nothing can
// be remembered. With accept it starts afresh from a history that was rewritten.
func Remember(ctx context.Context, c *client.Client, accept bool) (*client.Checkpoint, error) {
	m := recall(c)
	now, err := CheckHistory(ctx, c)
	if rewritten, ok := errors.AsType[*client.RewrittenError](err); ok && accept {
		// The two signed checkpoints are the only proof of what happened.
		kept := fmt.Sprintf("%s.until-%s", m.path, time.Now().UTC().Format("20060102T150405Z"))
		if err := os.WriteFile(kept, []byte(rewritten.Earlier.Signed), 0o666); err != nil {
			return nil, err
		}
		terminal.Note("Accepting the new history. The last checkpoint of the old one is in %s.", kept)
		return rewritten.Now, m.replace(ctx, rewritten.Now)
	}
	if err == nil {
		if err := m.replace(ctx, now); err != nil {
			terminal.Note("Warning: this checkpoint is not remembered: %v. Set XDG_STATE_HOME to a folder that you can write.", err)
		}
	}
	return now, err
}

// A memory is the file that holds a checkpoint, as it was when a command read it.
type memory struct {
	path       string // empty if the user has no home
	text       string
	checkpoint *client.Checkpoint // or nil
}

// StateFile returns where this user remembers something of a cluster, or "" if there is no home.
func StateFile(cluster identity.Pin, suffix string) string {
	dir := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(dir) {
		home, err := os.UserHomeDir()
		if err != nil {
			return ""
		}
		dir = filepath.Join(home, ".local", "state")
	}
	return filepath.Join(dir, "twinstep", cluster.String()+suffix)
}

func recall(c *client.Client) (m memory) {
	m.path = StateFile(c.Pin(), ".checkpoint")
	text, err := os.ReadFile(m.path)
	if err != nil {
		return m
	}
	m.text = string(text)
	if m.checkpoint, err = client.ParseCheckpoint(m.text); err != nil {
		terminal.Note("Warning: %s is damaged, so the history until now cannot be checked.", m.path)
	}
	return m
}

// replace stores a checkpoint, unless another command has stored one in the meantime. That
// one may be later, and this one has not been checked against it.
func (m memory) replace(ctx context.Context, with *client.Checkpoint) error {
	switch {
	case m.path == "":
		return errors.New("there is no home folder")
	case m.text == with.Signed:
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(m.path), 0o700); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	lock := flock.New(m.path + ".lock")
	defer lock.Close()
	if _, err := lock.TryLockContext(ctx, 10*time.Millisecond); err != nil {
		return err
	}
	if text, err := os.ReadFile(m.path); err != nil && !errors.Is(err, fs.ErrNotExist) || string(text) != m.text {
		return err
	}
	return durable.Replace(m.path, []byte(with.Signed), 0o666)
}
