package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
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
		Long: `Replays the accepted jobs that meet all that you specify, and exits 1 if any replay
differs. That means that two owners colluded, and suspends both. If the output differs
too, the job gets an alarm. No result is rewritten.
It also exits 1 if it ends before every replay has run, as when it is cancelled.

A job whose large input has been dropped cannot be replayed. An audit of its batch is
refused; one of a worker or an owner goes on, and says how many it left out.

An audit is a batch of its own, which uses trusted workers when nothing else needs
them. It carries on if you stop waiting; status, wait, results and cancel all take
its name.`,
		Example: `  twinstep audit mon --share 0.01
  twinstep audit mon m00017
  twinstep audit --worker north-cloud/n17   # what it vouched for, in every batch`,
		Args: cli.Arguments("[BATCH]", "[JOB]"),
	}
	flags := command.Flags()
	flags.StringVar(&request.Worker, "worker", "", "only jobs that this `WORKER` vouched for")
	flags.StringVar(&request.Owner, "owner", "", "only jobs that a worker of this `OWNER` vouched for")
	flags.Float64Var(&share, "share", 1, "draw this `SHARE` of them at random")
	flags.StringVar(&request.Name, "name", "", "the audit's own `NAME` (default audit-DATE-RANDOM)")
	return a.Listing(command, func(ctx context.Context, c *client.Client, args []string) error {
		args = append(args, "", "")
		request.Batch, request.Job, request.Share = args[0], args[1], &share
		audit, err := c.Audit(ctx, &request)
		if err != nil {
			return cli.WithHint(err, client.ErrExists, "Choose another --name, or leave it out.")
		}
		terminal.Note("Replaying %s as %s. That carries on if you stop waiting.", terminal.Count(audit.Jobs, "job"), audit.Name)
		return await(ctx, a, command, c, audit)
	})
}

func alarmed(n uint32, status int, remedy string) error {
	return cli.Exit(fmt.Errorf("%s: accepted outputs have been shown to be wrong", terminal.Count(n, "alarm")), status,
		remedy)
}

// auditError returns what is amiss with an audit that has ended, or nil.
func auditError(command *cobra.Command, audit *pb.Batch) error {
	status := cli.ExitFailed
	if command.Name() == "wait" { // which has one status for every batch that falls short
		status = cli.ExitNotAccepted
	}
	switch {
	case audit.Alarms > 0:
		return alarmed(audit.Alarms, status, fmt.Sprintf("`twinstep alarms` names the jobs and who vouched. `twinstep results %s --out DIR` has the true outputs.", audit.Name))
	case audit.WrongTraces > 0:
		return cli.Exit(fmt.Errorf("%s went wrong on the way to the right output", terminal.Count(audit.WrongTraces, "accepted run")), status,
			"Those who vouched are suspended, and `twinstep owners` names them.")
	case audit.Accepted < audit.Jobs:
		return cli.Exit(fmt.Errorf("%d of %s not replayed", audit.Jobs-audit.Accepted, terminal.Count(audit.Jobs, "job")), status,
			fmt.Sprintf("`twinstep results %s` gives the reason for each. To check them, start another audit, under a new name.", audit.Name))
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
