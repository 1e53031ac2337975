package ensemble

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A lineup tells a command's members from what they have in common, so that a command with other members keeps the outputs of those that stay.
type lineup struct {
	// Common is a digest of all in the memo's Command that is the same for every member.
	Common string `json:"common"`
	// Members has a digest of the rest, by name.
	Members map[string]string `json:"members"`
	// Order has their names as the command gives them. Python's map returns them so.
	Order []string `json:"order"`
}

// takeLineup must come before any trial, since that gives the members more files.
func (e *execution) takeLineup() error {
	flags := e.flagsWithout(append([]string{"file", "env", "input", "input-file", "table"}, checkingFlags...)...)
	if at := slices.Index(flags, any(e.cobra.Flag("include").Value.String())); at >= 0 && e.typedIncludes != nil {
		flags[at] = e.typedIncludes
	}
	common := []any{e.command[0], e.Recorder.Folder, e.Recorder.Executable, e.Recorder.Args, e.sharedVariables(), fmt.Sprint(e.Recorder.StackBytes, e.Given("input")), e.cluster(), flags}
	e.lineup = lineup{Common: digestOf(fmt.Sprintf("%q", common)), Members: map[string]string{}}
	inputs := map[string]string{} // digests, by path
	for _, m := range e.members {
		if e.ownInputs && inputs[m.InputFile] == "" {
			input, err := e.ReadInputFile(m.InputFile)
			if err != nil {
				return err
			}
			inputs[m.InputFile] = digestOf(string(input))
		}
		e.lineup.Order = append(e.lineup.Order, m.Name)
		e.lineup.Members[m.Name] = m.digest(inputs[m.InputFile])
	}
	return nil
}

// digest takes that of the member's own standard input. It leaves out what a start says of the member's files alone.
func (m Member) digest(input string) string {
	const digits = 32
	start := slices.DeleteFunc(slices.Clone(m.start), func(i folder.Item) bool { return (i.Kind == folder.File || i.Kind == folder.Directory) && i.Mode == 0 })
	return digestOf(fmt.Sprintf("%q %s%s", m.Template, input, start.Bytes()))[:digits]
}

// mayRegroup reports whether the memo of another command differs only in its members, and has one that stays.
// Where outputs are inputs too, members depend on each other, and all run again.
func (e *execution) mayRegroup(old *memo) bool {
	stays := func(m Member) bool {
		return old.Batches[m.Name] != "" && old.Lineup.Members[m.Name] == e.lineup.Members[m.Name]
	}
	return old.Lineup.Common == e.lineup.Common && !old.Manifest.SeesOutputs && len(e.inputsInDir(old.Manifest)) == 0 && slices.ContainsFunc(e.members, stays)
}

// regroup makes a memo this command's. The members that have changed or gone leave their batches.
func (e *execution) regroup(command string) {
	m := e.memo
	if m.Command != command {
		maps.DeleteFunc(m.Batches, func(name, _ string) bool { return m.Lineup.Members[name] != e.lineup.Members[name] })
		if m.Batches[m.Agreed.Member] == "" {
			m.Agreed = agreed{}
		}
		terminal.Note("The members have changed. Of %d, %d stay as they were, and do not run again.", len(e.members), len(m.Batches))
	}
	m.Command, m.Lineup, m.Night.Gone, m.Night.Edited = command, e.lineup, e.night.Gone, e.night.Edited
	m.Night.LeftOut, m.Night.CopyOf, m.Night.Missing, m.Night.Renamed = e.night.LeftOut, e.night.CopyOf, e.night.Missing, e.night.Renamed
	m.Night.Listings, m.Night.Added = e.night.Listings, e.night.Added
	m.Night.After, m.Night.Sources, m.Night.Cells, m.Night.Executable = e.night.After, e.night.Sources, e.night.Cells, e.night.Executable
}

// cancelReplaced ends the jobs of the members that have left a batch, since its end is waited for.
func (e *execution) cancelReplaced(ctx context.Context, c *client.Client, b *pb.Batch) error {
	batch := labs.Short(b.Name)
	if len(e.memo.membersOf(batch)) == int(b.Jobs) {
		return nil
	}
	runs, err := c.BestRuns(ctx, batch)
	if err != nil {
		return err
	}
	maps.DeleteFunc(runs, func(member string, r client.Run) bool { return r.Result != nil || e.memo.Batches[member] == batch })
	_, err = forEachRow(ctx, runs, func(ctx context.Context, r client.Run) (*pb.Job, error) { return c.CancelJob(ctx, batch, r.Name) })
	return err
}
