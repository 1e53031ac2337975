package drills

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/testbed/drill"
)

// The drills in this file put an ordinary but large load on the nodes. They print what it cost, and no figure makes one fail.

var errTooManyJobs = fmt.Errorf("that would be more than the %d jobs which a batch may have", batchfile.MaxJobs)

func misfitsCommand() *cobra.Command {
	var misfits drill.Misfits
	command := &cobra.Command{
		Use:   "misfits",
		Short: "Add machines that are too small for any job to a fleet that is full",
		Long: `Fills every slot of a fleet with a long run, and then adds machines that have too little
memory for any job. It prints what the coordinators use and how long "status" takes,
before and after. Then it lets the runs end, and checks every answer.`,
	}
	flags := command.Flags()
	flags.IntVar(&misfits.Workers, "workers", 1000, "run this many workers that fit the jobs")
	flags.IntVar(&misfits.Slots, "slots", 32, "give each this many slots, and as many open jobs")
	flags.IntVar(&misfits.Misfits, "misfits", 500, "add this many that are too small")
	flags.DurationVar(&misfits.Watch, "watch", 15*time.Second, "measure for this long, each time")
	return staged(command, func(*drill.Stage) (drill.Scenario, error) {
		switch {
		case misfits.Workers < 8 || misfits.Slots < 1 || misfits.Misfits < 1 || misfits.Watch <= 0:
			return nil, errors.New("it takes at least 8 workers, a slot, a misfit and some time to watch")
		case misfits.Slots > batchfile.MaxJobs/misfits.Workers:
			return nil, errTooManyJobs
		}
		return misfits, nil
	})
}

func batchesCommand() *cobra.Command {
	var batches drill.Batches
	command := &cobra.Command{
		Use:   "batches",
		Short: "Compare thousands of live batches with one",
		Long: `Keeps a fleet busy with one batch, and then with thousands of very uneven size. Each time,
20 callers wait for a batch, and it prints the rate of runs and how long "status" takes.
Then it lets all runs end at once. Every job must be accepted, and it checks the
answers of 200 batches.`,
	}
	flags := command.Flags()
	flags.IntVar(&batches.Batches, "batches", 10_000, "submit this many batches")
	flags.IntVar(&batches.Workers, "workers", 1000, "run this many workers")
	flags.DurationVar(&batches.Run, "run-time", 5*time.Second, "the time of a run")
	flags.DurationVar(&batches.Watch, "watch", 30*time.Second, "measure for this long, each time")
	return staged(command, func(*drill.Stage) (drill.Scenario, error) {
		switch {
		case batches.Workers < 8 || batches.Batches < 1 || batches.Run <= 0 || batches.Watch < batches.Run:
			return nil, errors.New("it takes at least 8 workers and a batch, and --watch must be as long as a run")
		case batches.JobsOfOne() > batchfile.MaxJobs:
			return nil, errTooManyJobs
		}
		return batches, nil
	})
}

func recallsCommand() *cobra.Command {
	var recalls drill.Recalls
	command := &cobra.Command{
		Use:   "recalls",
		Short: "Convict many machines late in a batch, and check all their results again",
		Long: `One owner's machines work honestly until four fifths of a batch have been accepted, and
then all begin to lie. Each conviction recalls that machine's results. It prints how long
the batch then takes to be settled, beside the least that it could. Then it checks
every answer and every verdict.`,
	}
	flags := command.Flags()
	flags.IntVar(&recalls.Workers, "workers", 6000, "run this many workers, of which a fifth lie")
	flags.IntVar(&recalls.Jobs, "jobs", 0, "run this many jobs (default 20 a worker)")
	flags.DurationVar(&recalls.Run, "run-time", time.Second, "the time of a run")
	return staged(command, func(*drill.Stage) (drill.Scenario, error) {
		if recalls.Liars = recalls.Workers / 5; !flags.Changed("jobs") {
			recalls.Jobs = 20 * min(recalls.Workers, batchfile.MaxJobs)
		}
		switch {
		case recalls.Workers < 10 || recalls.Jobs < recalls.Workers || recalls.Run <= 0:
			return nil, errors.New("it takes at least 10 workers, as many jobs, and runs that take some time")
		case recalls.Jobs > batchfile.MaxJobs:
			return nil, errTooManyJobs
		}
		return recalls, nil
	})
}
