package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/internal/drill"
)

func rehearsalCommand() *cobra.Command {
	var night drill.RealTime
	command := &cobra.Command{
		Use:   "rehearsal",
		Short: "Play a night of long runs in real time, with restarts and an outage",
		Long: `Gives each worker two runs that take minutes, paced by sleeping. A tenth of the workers
are killed with SIGKILL and started again, and so is every coordinator. No run that began
may be thrown away, each interrupted one must resume from a checkpoint, and the
coordinators must use under one core in all. It takes about three times --run.`,
	}
	command.Flags().IntVar(&night.Workers, "workers", 3000, "run this many workers, and as many jobs")
	command.Flags().DurationVar(&night.Run, "run", 5*time.Minute, "the time of the shortest run")
	command.Flags().DurationVar(&night.Outage, "outage", 2*time.Minute, "keep the coordinators down for this long")
	return staged(command, func(*drill.Stage) (drill.Scenario, error) {
		if night.Workers < 30 || night.Run < time.Minute || night.Outage < 0 {
			return nil, errors.New("it takes at least 30 workers, and runs of a minute")
		}
		return night, nil
	})
}
