package outputs

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/notify"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// WaitTimeout lets a night's wait outlast a reboot of the coordinators.
	WaitTimeout = 30 * time.Minute
	// A wait does without the leader's outlook if that takes longer than this.
	outlookTimeout = 2 * time.Second
	pausedGap      = time.Second
)

func SitOutOutages(command *cobra.Command, c *client.Client) {
	if !command.Flags().Changed("timeout") {
		c.Timeout = WaitTimeout
	}
}

// Follow shows a batch's progress, and returns it once it is settled.
func Follow(ctx context.Context, c *client.Client, b *pb.Batch) (*pb.Batch, error) {
	defer terminal.EraseProgress()
	return FollowWith(ctx, c, b, new(show.Progress).Update)
}

// FollowToSave is [Follow] for a command that will save the outputs. It waits through a pause that somebody has asked
// for, such as that of an upgrade, since nobody may be there to type the command again.
func FollowToSave(ctx context.Context, c *client.Client, b *pb.Batch) (_ *pb.Batch, err error) {
	defer terminal.EraseProgress()
	progress, held := new(show.Progress), false
	update := func(b *pb.Batch, ask func() *pb.ListWaitsResponse) {
		if b.PausedByHand && !held {
			terminal.Note("%s is paused, since %s. This waits for `twinstep resume %[1]s`.", b.Name, terminal.Printable(b.Paused))
		}
		if held = b.PausedByHand; !held {
			progress.Update(b, ask)
		}
	}
	for {
		if b, err = FollowWith(ctx, c, b, update); err != nil || !b.PausedByHand {
			return b, err
		}
		notify.Sleep(ctx, pausedGap) // once ctx has ended, the next look fails
	}
}

// FollowWith is [Follow] with another way to show it. It notices a batch that cannot end only if that asks now and then.
func FollowWith(ctx context.Context, c *client.Client, b *pb.Batch, update func(b *pb.Batch, ask func() *pb.ListWaitsResponse)) (_ *pb.Batch, err error) {
	var outlooks *pb.ListWaitsResponse
	ask := func() *pb.ListWaitsResponse { // the wait goes on even if no node can say
		ctx, cancel := context.WithTimeout(ctx, outlookTimeout)
		defer cancel()
		outlooks, _ = c.Outlooks(ctx)
		return outlooks
	}
	meant := b
	for b, err = range c.Watch(ctx, b.Name) {
		if err == nil {
			err = client.CheckSame(meant, b)
		}
		if err != nil {
			break
		}
		if update(b, ask); slices.Contains(outlooks.GetParked(), b.Name) {
			err = cli.Exit(fmt.Errorf("%s cannot end, because %s", b.Name, outlooks.Reasons[b.Name]), cli.ExitNotAccepted,
				fmt.Sprintf("It carries on once the file is back. `twinstep cancel %s` gives up its jobs.", b.Name))
			break
		}
	}
	return b, err
}

// Paused is the error that ends the wait for a paused batch.
func Paused(b *pb.Batch) error {
	return cli.Exit(fmt.Errorf("%s is paused, with %s not started: %s", b.Name, terminal.Count(b.Jobs-b.Started, "job"), b.Paused), cli.ExitNotAccepted,
		fmt.Sprintf("`twinstep resume %s` runs the rest, and `twinstep cancel %[1]s` gives them up.", b.Name))
}

// AfterFailures says what to do about jobs whose program failed, such as the one named, and about
// others that have no output. Programs are deterministic, so a retry can help only the others.
func AfterFailures(batch, job string, failed, others int) string {
	var hints []string
	if failed > 0 {
		hints = append(hints, fmt.Sprintf("%s failed, and would fail in the same way again. `twinstep logs %s %s` shows what one printed, "+
			"and `twinstep job %[2]s %[3]s --out DIR` saves its files.", terminal.Count(failed, "job"), batch, show.ShellWord(job)))
	}
	if others > 0 {
		hints = append(hints, fmt.Sprintf("`twinstep retry %s` can still get the %s.", batch, terminal.Count(others, "missing output")))
	}
	return strings.Join(hints, " ")
}
