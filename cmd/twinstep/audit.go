package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func init() { register(forOperator, auditCommand, alarmsCommand) }

func auditCommand(a *app) *cobra.Command {
	var (
		request pb.AuditRequest
		share   float64
	)
	command := &cobra.Command{
		Use:   "audit [BATCH [JOB]]",
		Short: "Replay accepted jobs on trusted machines",
		Long: `Replays the accepted jobs that meet all that you specify, and exits 1 if any replay
differs. That raises an alarm, and rewrites nothing. It means that two owners colluded.

An audit is a batch of its own, which uses trusted machines when nothing else needs
them. It carries on if you stop waiting; status, wait, results and cancel all take
its name.`,
		Example: `  twinstep audit mon --share 0.01
  twinstep audit mon m00017
  twinstep audit --machine north-cloud/n17   # all that it ever vouched for`,
		Args: arguments("[BATCH]", "[JOB]"),
	}
	flags := command.Flags()
	flags.StringVar(&request.Worker, "machine", "", "only jobs that this `MACHINE` vouched for")
	flags.StringVar(&request.Owner, "owner", "", "only jobs that a machine of this `OWNER` vouched for")
	flags.Float64Var(&share, "share", 1, "draw this `SHARE` of them at random")
	flags.StringVar(&request.Name, "name", "", "the audit's own `NAME` (default audit-DATE-RANDOM)")
	return a.listing(command, func(ctx context.Context, c *client.Client, args []string) error {
		args = append(args, "", "")
		request.Batch, request.Job, request.Share = args[0], args[1], &share
		audit, err := c.Audit(ctx, &request)
		if err != nil {
			return err
		}
		note("Replaying %s as %s. That carries on if you stop waiting.", count(audit.Jobs, "job"), audit.Name)
		return a.wait(ctx, command, c, audit)
	})
}

func alarmed(n uint32) error {
	return exit{fmt.Errorf("%s: a trusted replay differs from what was accepted", count(n, "alarm")), exitFailed,
		"`twinstep alarms` names the jobs and who vouched for them. `twinstep results AUDIT --out DIR` has the replays' outputs."}
}

func alarmsCommand(a *app) *cobra.Command {
	return a.listing(&cobra.Command{
		Use:     "alarms [BATCH]",
		Short:   "List the accepted jobs that an audit contradicts",
		Long:    "Lists the accepted jobs whose trusted replay differed, and exits 1 if there are any.",
		Example: `  twinstep alarms mon`,
		Args:    arguments("[BATCH]"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		var n uint32
		err := alarmView.print(a, func(yield func(*pb.Alarm, error) bool) {
			for alarm, err := range c.Alarms(ctx, optional(args)) {
				if n++; !yield(alarm, err) {
					return
				}
			}
		})
		if err == nil && n > 0 {
			return alarmed(n)
		}
		return err
	})
}

// differs says what an alarm is about: a trace can go astray and still end right.
func differs(alarm *pb.Alarm) string {
	if bytes.Equal(alarm.Accepted.GetOutput().GetSha256(), alarm.Replayed.GetOutput().GetSha256()) {
		return "trace"
	}
	return "output"
}

var alarmView = view[*pb.Alarm]{
	none:    "No audit has raised an alarm.",
	headers: []string{"BATCH", "JOB", "DIFFERS", "VOUCHED-BY", "RAISED", "AUDIT", "AUDIT-JOB"},
	cells: func(m *pb.Alarm) []any {
		return []any{m.Batch, m.Job, cell{text: differs(m), colour: red}, strings.Join(m.Workers, ", "),
			clock(m.Replayed.GetEndedMs()), m.Audit, m.AuditJob}
	},
	json: func(m *pb.Alarm) any {
		return struct {
			Batch    string   `json:"batch"`
			Job      string   `json:"job"`
			Differs  string   `json:"differs"`
			Workers  []string `json:"workers"`
			Accepted string   `json:"accepted_sha256"`
			Replayed string   `json:"replayed_sha256"`
			Audit    string   `json:"audit"`
			AuditJob string   `json:"audit_job"`
			RaisedMs int64    `json:"raised_ms"`
		}{m.Batch, m.Job, differs(m), m.Workers, hex.EncodeToString(m.Accepted.GetOutput().GetSha256()),
			hex.EncodeToString(m.Replayed.GetOutput().GetSha256()), m.Audit, m.AuditJob, m.Replayed.GetEndedMs()}
	},
}
