package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/host"
	"github.com/twinstep/twinstep/internal/identity"
	"github.com/twinstep/twinstep/internal/referee"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func init() {
	register(forLab, verdictsCommand, evidenceCommand)
	register(forAnyone, verifyCommand)
}

func verdictsCommand(a *app) *cobra.Command {
	return a.listing(&cobra.Command{
		Use:   "verdicts [BATCH]",
		Short: "List who was found wrong, and at which step",
		Long: `Lists the referee's verdicts. A verdict's line never changes. Its kind is one of:

  wrong-step  the worker's state at this step does not follow from its state before
  bad-proof   the worker signed an answer that does not fit its own root
  drift       an honest numerical difference, which blames nobody`,
		Example: `  twinstep verdicts mon
  twinstep verdicts --json | jq -r 'select(.kind != "drift") | .owner' | sort | uniq -c`,
		Args: arguments("[BATCH]"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		return verdictView.print(a, c.Verdicts(ctx, optional(args)))
	})
}

func verdictKind(k pb.VerdictKind) string { return word(k, "VERDICT_KIND_") }

var verdictView = view[*pb.Verdict]{
	none:    "There are no verdicts.",
	headers: []string{"ID", "BATCH", "JOB", "WORKER", "OWNER", "KIND", "STEP", "ROUNDS", "ISSUED"},
	cells: func(v *pb.Verdict) []any {
		return []any{v.Id, v.Batch, v.Job, v.Worker, v.Owner, coloured(verdictKind(v.Ruling.GetKind())), v.Ruling.GetStep(), v.Rounds, clock(v.IssuedMs)}
	},
	json: func(v *pb.Verdict) any {
		return struct {
			ID       uint64 `json:"id,string"`
			Batch    string `json:"batch"`
			Job      string `json:"job"`
			Attempt  uint64 `json:"attempt,string"`
			Worker   string `json:"worker"`
			Owner    string `json:"owner"`
			Kind     string `json:"kind"`
			Step     uint64 `json:"step"`
			Rounds   uint32 `json:"rounds"`
			IssuedMs int64  `json:"issued_ms"`
		}{v.Id, v.Batch, v.Job, v.Attempt, v.Worker, v.Owner, verdictKind(v.Ruling.GetKind()), v.Ruling.GetStep(), v.Rounds, v.IssuedMs}
	},
}

func evidenceCommand(a *app) *cobra.Command {
	return a.remote(&cobra.Command{
		Use:   "evidence ID",
		Short: "Print a fault verdict's self-contained evidence",
		Long:  "Prints all that is needed to check a fault verdict, for the machine's owner or anyone else.",
		Example: `  twinstep evidence 17 > 17.evidence
  twinstep verify 17.evidence`,
		Args: arguments("ID"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		const hint = "`twinstep verdicts` lists the ids. Drift is no fault, and has no evidence."
		id, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil {
			return exit{fmt.Errorf("%q is not the id of a verdict", args[0]), exitBadInput, hint}
		}
		if !isTerminal(os.Stdout) {
			return withHint(c.WriteEvidence(ctx, a.out, id), client.ErrNotFound, hint)
		}
		var text strings.Builder
		if err := c.WriteEvidence(ctx, &text, id); err != nil {
			return withHint(err, client.ErrNotFound, hint)
		}
		fmt.Fprintln(a.out, printableLines(text.String()))
		return nil
	})
}

func verifyCommand(a *app) *cobra.Command {
	var ca string
	var programs host.Config
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check evidence, with no cluster and no token",
		Long: `Re-runs the step in a file of evidence ("-" for standard input), and exits 0 only
if that proves the fault.

Anyone can make a CA and certify any name with it. So compare the pin that this
prints with that of the cluster you mean, or pass it as --ca.

Evidence carries its program. WebAssembly is run in a sandbox. Native code is run
only with --allow-native, and can then do all that you can.`,
		Example: `  twinstep verify 17.evidence
  twinstep evidence 17 | twinstep verify - --ca "$PIN"`,
		Args: arguments("FILE"),
	}
	command.Flags().StringVar(&ca, "ca", "", "require the CA with this `PIN` to vouch for the worker's name")
	command.Flags().BoolVar(&a.json, "json", false, "print one JSON object")
	addNativeFlags(command, &programs)
	command.RunE = func(cmd *cobra.Command, args []string) error {
		pinned := cmd.Flags().Changed("ca") // an unset variable must not waive the check
		pin, err := identity.ParsePin(ca)
		if pinned && err != nil {
			return badInput(fmt.Errorf("--ca: %w", err))
		}
		file := os.Stdin
		if args[0] != "-" {
			if file, err = os.Open(args[0]); err != nil {
				return badInput(err)
			}
			defer file.Close()
		}
		h, err := newHost(programs)
		if err != nil {
			return err
		}
		defer h.Close()
		proof, err := referee.VerifyEvidence(cmd.Context(), file, h.Retry)
		if errors.Is(err, host.ErrNoBuild) {
			return exit{fmt.Errorf("cannot check %s: %w", args[0], err), exitFailed, nativeHint}
		}
		if err != nil {
			return fmt.Errorf("%s proves nothing: %w", args[0], err)
		}
		if pinned && proof.CA != pin {
			return fmt.Errorf("%s is from another cluster: its CA is %s, not %s", args[0], proof.CA, pin)
		}
		return a.showProof(proof)
	}
	return command
}

func (a *app) showProof(p *referee.Proof) error {
	spec, r := p.Task.Spec, p.Ruling
	if a.json {
		return writeJSON(a.out, struct {
			Attempt uint64 `json:"attempt,string"`
			Worker  string `json:"worker"`
			Owner   string `json:"owner"`
			Kind    string `json:"kind"`
			Step    uint64 `json:"step"`
			CA      string `json:"ca"`
		}{p.Task.Attempt, p.Worker, p.Owner, verdictKind(r.Kind), r.Step, p.CA.String()})
	}
	a.line("Proved: %s", sentence(p.Worker, p.Owner, r))
	a.line("  attempt  %d: %s for %s, on the input %s", p.Task.Attempt, programName(spec.Program), count(spec.Steps, "step"), shortHex(spec.Input.GetSha256()))
	for _, hash := range []struct {
		label string
		value []byte
	}{{"before", r.Before}, {"claimed", r.Claimed}, {"correct", r.Correct}} {
		if len(hash.value) > 0 {
			a.line("  %-7s  %x", hash.label, hash.value)
		}
	}
	a.line("  CA       %s", p.CA)
	return nil
}
