package capture

import (
	"maps"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// Announce lists what will be sent, before it is.
func (c *Check) Announce() {
	tree, files := c.Recorder.Tree, map[string]uint64{}
	for _, path := range tree.Sent() {
		if !c.Recorder.Root.Has(path) {
			files[path] = tree.Entries[path].Size
		}
	}
	c.eachGiven(func(path string, size uint64) { files[path] = size })
	for _, line := range show.Sent(files, tree, c.listAll) {
		c.Say("%s", line)
	}
	c.announceRoot()
	c.announceRanks()
	old := slices.DeleteFunc(slices.Sorted(maps.Keys(c.Recorder.OldOutputs)), func(path string) bool {
		_, isSent := files[path]
		return isSent || tree.Entries[path].Kind != home.File
	})
	if len(old) > 0 {
		c.Say("These stay here, and workers learn only their names, sizes and times: %.500s.", strings.Join(old, ", "))
	}
	session := tree.JobsSession()
	if c.isBrief() {
		c.Say("They will also learn your user's name, your home's path and your PATH. --all says more.")
	}
	c.detail("A job gets your user's name, your %s and this session: %s.", terminal.Count(session.UsableCores, "core"), strings.Join(session.Variables, " "))
	if c.Seen.Threads > 1 {
		c.detail("It starts %d threads, which take turns on one core of a worker. Each has its own stack. For OpenMP, `--env OMP_NUM_THREADS=1` saves that memory.", c.Seen.Threads)
	}
	c.detail("A job may use %d MiB of memory (--memory-mib), and write %d MiB (--disk-mib).", c.Limits.memoryMiB, c.Limits.diskMiB)
	if c.Seen.Doubt != nil {
		c.Say("Warning: %s.", tree.Explain(c.Seen.Doubt, "so a job runs twice, with either as the newer, and fails if its outputs differ"))
	}
}
