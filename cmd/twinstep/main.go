// Twinstep hands deterministic batch jobs to machines that nobody trusts, and
// accepts only correct results. This one binary is the coordinator, the worker,
// and the tool of the lab and the operator. Run `twinstep help` for its commands.
//
// Data goes to standard output; logs and progress go to standard error. The exit
// status is 0 when done, 1 on failure, 2 for bad usage or input, and 3 when a
// batch that was waited for, or downloaded, lacks a job's output.
//
// Each file here holds a few commands: their help, their flags, and the calls that
// they make. Under internal/, package cli has what they share, show and terminal
// what they print, capture the trial of a command, ensemble all of exec, and drills
// the commands that bring a cluster of their own.
package main

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/bridge"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/drills"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/ensemble"
	"github.com/twinstep/twinstep/internal/network/identity"
)

// Only init is sure to run on the first thread. A restart from another would
// lose the signal that a parent has asked to be sent to this process when the parent dies.
func init() {
	if len(os.Args) > 1 && (os.Args[1] == "coordinator" || os.Args[1] == "worker") {
		restartWithSlackTimers()
		leaveProcessOne()
		// Go ends a crash with status 2, which here tells a service manager not to start the process again.
		debug.SetTraceback("crash")
		leaveNoCore()
	}
}

func main() {
	a := cli.NewApp()
	os.Exit(bridge.WithStatus(func() int { return a.Run(rootCommand(a)) }))
}

func rootCommand(a *cli.App) *cobra.Command {
	root := &cobra.Command{
		Use:   "twinstep",
		Short: "Run batch jobs on machines that nobody trusts, and accept only correct results",
		Long: `twinstep runs each job on workers of two different parties. When they disagree,
it finds the first step where they part, re-runs that one step, and names the
worker at fault, with evidence that anyone can check.`,
		Example: `  twinstep demo                                     # see it all happen, on this machine
  twinstep exec --out runs -- ./model '{1..100}'    # run an ensemble of your own
  twinstep submit night.jsonl --batch mon --wait
  twinstep results mon --out outputs`,
		Version: fmt.Sprintf("%s (%s, %s/%s)", identity.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH),
	}
	root.SetVersionTemplate("twinstep {{.Version}}\n")
	heading := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, command := range commands {
			command.GroupID = title
		}
		root.AddCommand(commands...)
	}

	// The help lists commands in the order in which people come to need them.
	cobra.EnableCommandSorting = false
	watch, insist := a.WatchHistory, a.InsistOnHistory
	heading("To run your model:",
		drills.Demo(), insist(ensemble.Command(a)), watch(statusCommand(a)), insist(waitCommand(a)), insist(logsCommand(a)), insist(jobCommand(a)), insist(resultsCommand(a)), timelineCommand(a), dashboardCommand(a))
	heading("To write and steer batches:",
		programCommand(a), watch(sweepCommand(a)), watch(submitCommand(a)), watch(pauseCommand(a)), watch(resumeCommand(a)), watch(cancelCommand(a)),
		watch(retryCommand(a)), insist(runCommand(a)))
	heading("To check results:",
		insist(reportCommand(a)), receiptCommand(a), verifyCommand(a), verdictsCommand(a), evidenceCommand(a), insist(auditCommand(a)), insist(alarmsCommand(a)), checkpointCommand(a))
	heading("To lend a machine:", workerCommand(a), accountsCommand(a))
	heading("To run a cluster:",
		initCommand(a), coordinatorCommand(), clusterCommand(a), tokenCommand(a), ownerCommand(a), labCommand(a), workersCommand(a),
		historyCommand(a), dropCommand(a), backupCommand(a), restoreCommand(a), salvageCommand(a), releaseCommand(a))
	root.AddCommand(&cobra.Command{
		Use: "version", Short: "Print this program's version", Args: cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintln(command.OutOrStdout(), "twinstep", root.Version)
		},
	})
	root.AddCommand(drills.Drill(a), childCommand(), keeperCommand(), bridge.Command(a)) // these are hidden
	return root
}
