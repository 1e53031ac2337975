package drills

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/testbed/drill"
)

// Clusters start this far apart, so that their busiest moments do not coincide.
const stagger = 500 * time.Millisecond

func attackCommand() *cobra.Command {
	var (
		each   drill.Siege
		stage  drill.Stage
		asJSON bool
	)
	command := &cobra.Command{
		Use:   "attack [TEXT...]",
		Short: "Let two hostile owners attack the scheduler, in every way that we know",
		Long: `Runs a batch on 40 honest machines, beside two hostile ones, with every size declared.
They collude, lie, give jobs back, creep, stall, hide, make false claims or stay silent. The
classic attacks are also played with 1,024 slots claimed, and under ever fresh names. Runs are
paced by sleeping, and every attack has a cluster of its own, so many are played side by side.

Colluders in one party, and volunteers, may get no wrong output accepted. Colluders in separate
parties may have a lie accepted with a chance of at most twice their share of the weight, allowing
for luck, and it must be recalled once one of them is convicted. No job may be unresolved. A batch
may take 1.25 times as long as under the attack "none", which may take 1.15 times its ideal. The
coordinators may take 1% of the ideal's steps, besides the replays that are owed in place of
workers that were not heard.`,
		Example: `  twinstep drill attack --json
  twinstep drill attack creeping --run-time 4s   # only the attacks with that in their names`,
	}
	flags := command.Flags()
	flags.IntVar(&stage.Nodes, "coordinators", 3, "run this many nodes in each cluster: 1, 3 or 5")
	flags.IntVar(&each.Jobs, "jobs", 540, "run this many jobs under each attack")
	flags.DurationVar(&each.Run, "run-time", 10*time.Second, "the time of an honest run")
	// With it, other load on the machine cannot fail the drill. It is off because a slow batch is one of the attackers' aims; turn it on
	// where the machine is shared. See journal/the-gate.md.
	flags.BoolVar(&each.Untimed, "untimed", false, "set no limit on how long a batch takes")
	// Gains output that a program can parse. It is off because people read the default; turn it on in scripts. The gain was not measured. No
	// journal entry is about it.
	flags.BoolVar(&asJSON, "json", false, "print one JSON object per attack")
	command.RunE = func(cmd *cobra.Command, only []string) (err error) {
		sieges := slices.DeleteFunc(drill.Sieges(each.Jobs, each.Run), func(s *drill.Siege) bool {
			return s.Plot != nil && len(only) > 0 && !slices.ContainsFunc(only, func(text string) bool { return strings.Contains(s.Name, text) })
		})
		switch {
		case !slices.Contains([]int{1, 3, 5}, stage.Nodes):
			return cli.BadInput(errors.New("--coordinators must be 1, 3 or 5"))
		case each.Jobs < 1 || each.Run <= 0:
			return cli.BadInput(errors.New("it takes at least one job, and runs of some length"))
		case len(sieges) == 1 && !slices.Contains(only, "none"):
			return cli.BadInput(fmt.Errorf("no attack has %q in its name", strings.Join(only, ",")))
		}
		if stage.Binary, err = os.Executable(); err != nil {
			return err
		}
		ctx, stop := untilSignal(cmd.Context())
		defer stop()

		failures := make([]error, len(sieges))
		var playing sync.WaitGroup
		for i, siege := range sieges {
			stage := stage
			siege.Untimed = each.Untimed
			stage.Say = func(format string, args ...any) {
				fmt.Fprintf(os.Stderr, "%v: %s\n", siege.Name, terminal.Printable(fmt.Sprintf(format, args...)))
			}
			playing.Go(func() { failures[i] = stage.Play(ctx, siege) })
			time.Sleep(stagger)
		}
		playing.Wait()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return reportSieges(sieges, failures, asJSON)
	}
	return command
}

// reportSieges prints the damage of each siege that got as far as that. The first
// is the one with no attack.
func reportSieges(sieges []*drill.Siege, failures []error, asJSON bool) error {
	table := terminal.Table{Headers: []string{"ATTACK", "LIES", "WRONG, NO ALARM", "WRONG, ALARM", "UNRESOLVED", "RATIO", "SLOWDOWN", "TRUSTED", "OWED"}}
	failed := 0
	for i, siege := range sieges {
		if d, calm := &siege.Damage, sieges[0].Damage; d.Seconds > 0 && calm.Seconds > 0 {
			d.Slowdown = d.Seconds / calm.Seconds
			failures[i] = errors.Join(siege.Excess(), failures[i])
			table.Add(d.Attack, d.Lies, d.WrongUnflagged, d.WrongFlagged, d.Unresolved,
				fmt.Sprintf("%.2f", d.Ratio), fmt.Sprintf("%.2f", d.Slowdown), fmt.Sprintf("%.2f%%", 100*d.TrustedShare), fmt.Sprintf("%.2f%%", 100*d.OwedShare))
			if asJSON {
				terminal.WriteJSON(os.Stdout, d)
			}
		}
		if failures[i] != nil {
			failed++
			for line := range strings.SplitSeq(failures[i].Error(), "\n") {
				fmt.Fprintf(os.Stderr, "%v: %s\n", siege.Name, terminal.Printable(line))
			}
		}
	}
	if !asJSON {
		table.Write(os.Stdout, "")
	}
	if failed > 0 {
		return fmt.Errorf("%d of %d attacks passed a limit or broke a promise", failed, len(sieges))
	}
	return nil
}
