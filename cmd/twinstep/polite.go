package main

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/pflag"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/internal/machine"
	"github.com/twinstep/twinstep/internal/worker"
)

// defaultNice leaves a worker a tenth of the time that other busy processes get. So the tests of commands set it to 0.
var defaultNice = 10

// A disk that is full now may have room later, and a limit of zero is none at all.
const leastDefaultDiskBytes = 1e9

// leaveRoom bounds a worker to half of the machine's memory and half of its free
// disk, unless the flags set those limits.
func leaveRoom(config *worker.Config, flags *pflag.FlagSet) {
	if !flags.Changed("memory") {
		config.MemoryBytes = machine.MemoryBytes() / 2 // zero if it is unknown
	} else if most := machine.MemoryBytes(); most > 0 && config.MemoryBytes > most {
		config.Log.Warn("--memory is more than this machine or its allocation has, so the worker keeps to that", "memory", cli.Size(most))
		config.MemoryBytes = most
	}
	if !flags.Changed("disk") {
		os.MkdirAll(config.Dir, 0o700)                   // the worker reports a directory that it cannot use
		usage, _ := vfs.Default.GetDiskUsage(config.Dir) // likewise
		config.DiskBytes, config.DiskIsAmple = max((usage.AvailBytes+worker.HeldBytes(config.Dir))/2, leastDefaultDiskBytes), true
	}
}
