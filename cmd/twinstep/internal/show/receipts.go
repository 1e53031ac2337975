package show

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/statement"
	"github.com/twinstep/twinstep/internal/storage/receipt"
)

// Receipt shows what a receipt has proved about the reader's files. pinned says that its CA is the one that the reader named.
func Receipt(out *terminal.Output, r *receipt.Receipt, matches []receipt.Match, gaps receipt.Gaps, pinned bool) error {
	var only receipt.Entry
	if r.OneJob {
		only = r.Entries[0]
	}
	unchecked := slices.Clone(gaps.Unchecked)
	inLegs, legs := legsIn(r)
	if out.JSON {
		return terminal.WriteJSON(out, struct {
			Statement       *statement.Statement `json:"statement,omitempty"`
			Index           int64                `json:"index"`
			Batch           string               `json:"batch"`
			Jobs            uint32               `json:"jobs"`
			Accepted        int                  `json:"accepted"`
			Recalled        []string             `json:"recalled,omitempty"`
			Issued          string               `json:"issued"`
			Matches         []receipt.Match      `json:"matches"`
			Commands        map[string][]string  `json:"commands,omitempty"`
			Sessions        map[string][]string  `json:"sessions,omitempty"`
			Unchecked       []string             `json:"unchecked,omitempty"`
			Missed          []string             `json:"missed,omitempty"`
			Variables       []string             `json:"variables,omitempty"`
			Interchangeable []string             `json:"interchangeable,omitempty"`
			Legs            int                  `json:"legs,omitempty"`
			CAChecked       bool                 `json:"ca_checked"`
			checkpoint
		}{only.Statement, only.Index, r.Batch, r.Jobs, len(acceptedIn(r)), r.Recalled, r.Issued, matches, r.Commands, r.Sessions, unchecked, gaps.Missed, r.Variables(), interchangeableIn(r), legs, pinned, checkpointOf(r.Checkpoint)})
	}
	for _, m := range matches {
		out.Line("Verified: %s is %s.", m.Path, m.Is)
	}
	if r.OneJob {
		out.Line("The receipt is for the job %s alone. Its batch %s has %s.", only.Job, r.Batch, terminal.Count(r.Jobs, "job"))
		jobOfReceipt(out, only)
	} else {
		out.Line("The receipt is for the whole batch %s: %d of its %d jobs were accepted.", r.Batch, len(acceptedIn(r)), r.Jobs)
		if first := r.Entries[0]; first.Spec != nil && first.Spec.Args != nil {
			out.Line("  arguments  %q for the job %s; the receipt has those of each", first.Spec.Args, first.Job)
		}
		if first := r.Entries[0]; first.Spec != nil && first.Spec.Variables != nil {
			out.Line("  variables  %q for the job %s; the receipt has those of each", first.Spec.Variables, first.Job)
		}
		owners := map[string]bool{}
		for _, e := range acceptedIn(r) {
			for _, c := range e.Commitments {
				owners[c.Owner] = true
			}
			for _, leg := range e.EarlierLegs {
				for _, c := range leg.Commitments {
					owners[c.Owner] = true
				}
			}
		}
		out.Line("  signed by  workers of %s: %.200s", terminal.Count(len(owners), "owner"), strings.Join(slices.Sorted(maps.Keys(owners)), ", "))
	}
	if inLegs > 0 {
		out.Line("  legs       %s ran in %d legs, each signed by a pair of its own: the output is right if every pair had an honest worker", terminal.Count(inLegs, "job"), legs)
	}
	if owners := interchangeableIn(r); owners != nil {
		out.Line("  heirs      machines of %.200s took over each other's lost runs, since the operator calls them interchangeable", strings.Join(owners, " and of "))
	}
	for _, program := range slices.Sorted(maps.Keys(r.Executables)) {
		for _, line := range r.Executables[program] {
			out.Line("  executable %s", line)
		}
		if command := r.Commands[program]; command != nil {
			out.Line("  starts as  %q, before a job's arguments", command)
		}
		if session := r.Sessions[program]; session != nil {
			out.Line("  session    %q", session)
		}
	}
	out.Line("  CA         %s%s", r.Checkpoint.CA, map[bool]string{false: " (NOT checked)"}[pinned])
	if unchecked != nil {
		slices.Reverse(unchecked) // the lab's own files then come before the system's
		out.Line("Jobs were also given %s, which you have NOT checked and which could change any output: %.200s",
			terminal.Count(len(unchecked), "file"), strings.Join(unchecked, ", "))
	}
	if gaps.Missed != nil {
		out.Line("Some job did NOT have these of yours, and may have looked for them: %.200s", strings.Join(gaps.Missed, ", "))
	}
	if r.Recalled != nil {
		out.Line("When it was issued, the output of %.200s was being checked again.", strings.Join(r.Recalled, ", "))
	}
	out.Line("It was issued at %s, and cannot show an alarm that came after it. `twinstep receipt %s` would.", r.Issued, r.Batch)
	return nil
}

func acceptedIn(r *receipt.Receipt) []receipt.Entry {
	return slices.DeleteFunc(slices.Clone(r.Entries), func(e receipt.Entry) bool { return e.Kind != statement.Accepted })
}

func jobOfReceipt(out *terminal.Output, e receipt.Entry) {
	out.Line("  program    %s, for %s", programName(e.Spec.Program), terminal.Count(e.Steps(), "step"))
	out.Line("  input      %x", e.Spec.Input.SHA256)
	if len(e.Spec.Args) > 0 {
		out.Line("  arguments  %q", e.Spec.Args)
	}
	if len(e.Spec.Variables) > 0 {
		out.Line("  variables  %q", e.Spec.Variables)
	}
	for _, m := range e.Spec.Files {
		out.Line("  files      %s", strings.TrimSpace(m.Name+" from the pack "+shortHex(m.Pack.SHA256)+" "+m.OutputOf))
	}
	for _, c := range e.Commitments {
		how := map[bool]string{true: ", in a trusted replay"}[c.Trusted]
		if f := c.Finish; f != nil {
			how = fmt.Sprintf(", for the first part of the run, and by the trusted worker %s/%s for the rest", f.Owner, f.Worker)
		}
		if len(e.EarlierLegs) > 0 {
			how += " (the last leg; --json has the others)"
		}
		out.Line("  signed by  %s/%s%s", c.Owner, c.Worker, how)
	}
}

func interchangeableIn(r *receipt.Receipt) (owners []string) {
	for _, e := range r.Entries {
		owners = append(owners, e.Interchangeable...)
		for _, leg := range e.EarlierLegs {
			owners = append(owners, leg.Interchangeable...)
		}
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

// Checkpoint shows a checkpoint of the receipt log, as it was signed.
func Checkpoint(out *terminal.Output, c *receipt.Checkpoint) error {
	if out.JSON {
		return terminal.WriteJSON(out, checkpointOf(c))
	}
	_, err := out.WriteString(c.Signed)
	return err
}

type checkpoint struct {
	Size   int64  `json:"log_size"`
	Root   string `json:"log_root"`
	LogKey string `json:"log_key"`
	CA     string `json:"ca"`
}

func checkpointOf(c *receipt.Checkpoint) checkpoint {
	return checkpoint{c.N, hex.EncodeToString(c.Hash[:]), c.LogKey, c.CA.String()}
}
