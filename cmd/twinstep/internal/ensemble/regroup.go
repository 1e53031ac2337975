package ensemble

import (
	"fmt"
	"maps"
	"slices"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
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
		const digits = 32
		e.lineup.Members[m.Name] = digestOf(fmt.Sprintf("%q %s", m.Template, inputs[m.InputFile]))[:digits]
	}
	return nil
}

// mayRegroup reports whether the memo of another command differs only in its members, and has one that stays.
// Where outputs are inputs too, members depend on each other, and all run again.
func (e *execution) mayRegroup(old *memo) bool {
	stays := func(m Member) bool {
		return old.Batches[m.Name] != "" && old.Lineup.Members[m.Name] == e.lineup.Members[m.Name]
	}
	return old.Lineup.Common == e.lineup.Common && !old.Earlier && !old.Manifest.SeesOutputs && len(e.inputsInDir(old.Manifest)) == 0 && slices.ContainsFunc(e.members, stays)
}

// regroup makes a memo this command's. The members that have changed or gone leave their batches.
func (e *execution) regroup(command string) {
	m := e.memo
	if m.Command != command {
		maps.DeleteFunc(m.Batches, func(name, _ string) bool { return m.Lineup.Members[name] != e.lineup.Members[name] })
		terminal.Note("The members have changed. Of %d, %d stay as they were, and do not run again.", len(e.members), len(m.Batches))
	}
	m.Command, m.Lineup = command, e.lineup
}
