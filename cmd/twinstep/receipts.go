package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/storage/receipt"
)

func receiptCommand(a *cli.App) *cobra.Command {
	return a.Remote(&cobra.Command{
		Use:   "receipt BATCH JOB",
		Short: "Print the proof that a job's output was accepted",
		Long: `Prints a receipt, with which anyone can check an output with no cluster and no
token. It names the program, the inputs and the output, has the signatures of the
workers that ran the job, and proves that the cluster's append-only log holds it.

It exits 3 if the job was not accepted or has an alarm. The receipt then says that
instead, and vouches for no output. It also exits 3 while the output is being
checked again.`,
		Example: `  twinstep receipt mon m00417 > m00417.receipt
  twinstep verify m00417.receipt --output outputs/m00417`,
		Args: cli.Arguments("BATCH", "JOB"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		r, err := c.Receipt(ctx, args[0], args[1])
		if err != nil {
			return cli.WithHint(err, client.ErrNotFound, "`twinstep status` lists the batches, and `twinstep results BATCH` the jobs that have ended.")
		}
		if _, err := cli.CheckHistory(ctx, c, r.Checkpoint); err != nil {
			return err
		}
		text := string(r.Text)
		if terminal.IsTerminal(os.Stdout) {
			text = terminal.PrintableLines(text) + "\n"
		}
		a.Out.WriteString(text)
		if err := r.Objection(); err != nil {
			return cli.Exit(err, cli.ExitNotAccepted, "The receipt proves that, and vouches for no output.")
		}
		if r.Recalled {
			err := fmt.Errorf("the output of %s is being checked again, and may yet prove wrong", args[1])
			return cli.Exit(err, cli.ExitNotAccepted, fmt.Sprintf("Run `twinstep wait %s`, and then this command again.", args[0]))
		}
		return nil
	})
}

func checkpointCommand(a *cli.App) *cobra.Command {
	var accept bool
	command := &cobra.Command{
		Use:   "checkpoint",
		Short: "Check that the cluster's history has not been rewritten",
		Long: `Every outcome and every alarm enters an append-only log. A checkpoint is the size
and root hash of that log, signed by the cluster. This prints the latest one, and
exits 1 if it does not extend the last one that you saw.

receipt makes the same check. submit, status, wait, report and results warn. They keep
the last checkpoint under $XDG_STATE_HOME/twinstep, or ~/.local/state/twinstep.`,
		Example: `  twinstep checkpoint
  twinstep checkpoint --accept   # after the operator has restored a backup`,
		Args: cli.Arguments(),
	}
	command.Flags().BoolVar(&accept, "accept", false, "accept a history that was rewritten, and check from there on")
	return a.Listing(command, func(ctx context.Context, c *client.Client, _ []string) error {
		now, err := cli.Remember(ctx, c, accept)
		if err != nil {
			return err
		}
		return show.Checkpoint(a.Out, now)
	})
}

// unverified words a failure of `verify`. A file of another version may well be sound.
func unverified(name string, err error) error {
	if errors.Is(err, format.ErrOtherVersion) {
		return cli.Exit(fmt.Errorf("cannot check %s: %w", name, err), cli.ExitFailed,
			"That says nothing for or against it. Check it with the version of twinstep that its cluster ran.")
	}
	return fmt.Errorf("%s proves nothing: %w", name, err)
}

// verifyReceipt is the half of `verify` that is for receipts.
func verifyReceipt(a *cli.App, file io.Reader, name, output string, checkCA func(identity.Pin) error) error {
	text, err := io.ReadAll(io.LimitReader(file, receipt.MaxBytes))
	if err != nil {
		return err
	}
	r, err := receipt.Verify(text)
	if err != nil {
		return unverified(name, err)
	}
	if err := checkCA(r.Checkpoint.CA); err != nil {
		return err
	}
	if err := r.Objection(); err != nil {
		return cli.Exit(err, cli.ExitNotAccepted, "The receipt is genuine, but it vouches for no output.")
	}
	if output == "" {
		return cli.Exit(errors.New("a receipt is checked against an output"), cli.ExitBadInput, "Pass the file or folder as --output.")
	}
	if err := r.CheckOutput(output); err != nil {
		return err
	}
	return show.Receipt(a.Out, output, r)
}
