package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/outputs"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func auditCommand(a *cli.App) *cobra.Command {
	var (
		request pb.AuditRequest
		share   float64
	)
	command := &cobra.Command{
		Use:   "audit [BATCH [JOB]]",
		Short: "Replay accepted jobs on trusted workers",
		Long: `Recalls the accepted jobs that meet all that you specify, for a trusted replay each, and
exits 1 if any replay differs. That means that two parties colluded or drifted alike, and
suspends the owners who vouched unless drift may explain it. If the output differs too, the
job gets an alarm. No result is rewritten.
It also exits 1 if it ends before every replay has run.

An audit uses trusted workers when nothing else needs them, and carries on if you stop
waiting. Until it ends, status counts its jobs as recalls of their batches, wait waits for
them, and cancel gives them up. A job that has been replayed before is not replayed again.

A job cannot be replayed once its large input has gone with a dropped batch. The audit
goes on without it, and says how many it left out, and exits 3.`,
		Example: `  twinstep audit mon --share 0.01
  twinstep audit mon m00017
  twinstep audit --worker north-cloud/n17   # what it vouched for, in every batch`,
		Args: cli.Arguments("[BATCH]", "[JOB]"),
	}
	flags := command.Flags()
	flags.StringVar(&request.Worker, "worker", "", "only jobs that this `WORKER` vouched for")
	flags.StringVar(&request.Owner, "owner", "", "only jobs that a worker of this `OWNER` vouched for")
	flags.Float64Var(&share, "share", 1, "draw this `SHARE` of them at random")
	return a.Listing(command, func(ctx context.Context, c *client.Client, args []string) error {
		args = append(args, "", "")
		request.Batch, request.Job, request.Share = args[0], args[1], &share
		var audit *pb.AuditResponse
		for latest, err := range c.Audit(ctx, &request) {
			if err != nil {
				return err
			}
			if audit == nil && latest.Open > 0 {
				terminal.Note("Replaying %s. That carries on if you stop waiting.", terminal.Count(latest.Open, "job"))
				outputs.SitOutOutages(command, c)
			}
			audit = latest
		}
		return cmp.Or(show.Audit(a.Out, audit), auditError(audit))
	})
}

func alarmed(n uint32, status int, remedy string) error {
	return cli.Exit(fmt.Errorf("%s: accepted outputs have been shown to be wrong", terminal.Count(n, "alarm")), status,
		remedy)
}

// auditError returns what is amiss with an audit that has ended, or nil.
func auditError(audit *pb.AuditResponse) error {
	switch {
	case audit.Alarms > 0:
		return alarmed(audit.Alarms, cli.ExitFailed, "`twinstep alarms` names the jobs and who vouched, and `twinstep retry BATCH` runs them again.")
	case audit.WrongTraces > 0:
		return cli.Exit(fmt.Errorf("%s went wrong on the way to the right output", terminal.Count(audit.WrongTraces, "accepted run")), cli.ExitFailed,
			"Those who vouched are suspended or in doubt, and `twinstep owner` names them.")
	case audit.Confirmed < audit.Jobs:
		return cli.Exit(fmt.Errorf("%d of %s not replayed", audit.Jobs-audit.Confirmed, terminal.Count(audit.Jobs, "job")), cli.ExitFailed,
			"Their batch was cancelled, or their recalls are blocked: `twinstep status` says which. To check them, start another audit.")
	case audit.LeftOut > 0:
		return cli.Exit(fmt.Errorf("%s could not be replayed", terminal.Count(audit.LeftOut, "job")), cli.ExitNotAccepted,
			"Their large inputs were dropped. To check them, submit them again under another name.")
	}
	return nil
}

func alarmsCommand(a *cli.App) *cobra.Command {
	return a.Listing(&cobra.Command{
		Use:   "alarms [BATCH]",
		Short: "List the accepted jobs whose output is wrong",
		Long: "Lists the accepted jobs that a recall or an audit has shown to be wrong,\n" +
			"and exits 1 if there are any.",
		Example: `  twinstep alarms mon`,
		Args:    cli.Arguments("[BATCH]"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		var n uint32
		err := show.Alarms.Print(a.Out, func(yield func(*pb.Alarm, error) bool) {
			for alarm, err := range c.Alarms(ctx, cli.Optional(args)) {
				if n++; !yield(alarm, err) {
					return
				}
			}
		})
		if err == nil && n > 0 {
			return alarmed(n, cli.ExitFailed, "`twinstep retry BATCH` runs them again.")
		}
		return err
	})
}
