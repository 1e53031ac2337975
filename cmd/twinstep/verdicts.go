package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/capture"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/storage/evidence"
	"github.com/twinstep/twinstep/internal/storage/receipt"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func verdictsCommand(a *cli.App) *cobra.Command {
	var words []string
	command := &cobra.Command{
		Use:   "verdicts [BATCH]",
		Short: "List who was found wrong, and at which step",
		Long: `Lists the referee's verdicts. A verdict's line never changes. Its kind is one of:

  wrong-step  the worker's state at this step does not follow from its state before
  retake      the worker took this step again, and signed another result than it had committed to
  bad-proof   the worker signed an answer that does not fit its own root
  drift       an honest numerical difference, which blames nobody

The first three are faults. With a join token, it lists those on that owner's workers.`,
		Example: `  twinstep verdicts mon
  twinstep verdicts --kind fault --json | jq -r .owner | sort | uniq -c`,
		Args: cli.Arguments("[BATCH]"),
	}
	command.Flags().StringSliceVar(&words, "kind", nil, "list only this `KIND`: fault, wrong-step, retake, bad-proof or drift")
	return a.Listing(command, func(ctx context.Context, c *client.Client, args []string) error {
		var kinds []pb.VerdictKind
		for _, word := range words {
			meant := client.VerdictKinds(word)
			if meant == nil {
				return cli.BadInput(fmt.Errorf("--kind is fault, wrong-step, retake, bad-proof or drift, not %q", word))
			}
			kinds = append(kinds, meant...)
		}
		return show.Verdicts.Print(a.Out, c.Verdicts(ctx, cli.Optional(args), kinds...))
	})
}

func evidenceCommand(a *cli.App) *cobra.Command {
	var carry string
	command := &cobra.Command{
		Use:   "evidence ID",
		Short: "Print a fault verdict's self-contained evidence",
		Long: `Prints all that is needed to check a fault verdict, for the worker's owner or anyone else.

By default that is the program, and the state before the wrong step, which may take gigabytes.
Once the job has been accepted, --carry can leave the state out. "twinstep verify" then rebuilds
it, which takes as long as the run up to that step.

  state    the program and the state
  inputs   the program and all of the job's inputs
  nothing  a few kB, for an owner whose worker still has the program and its inputs`,
		Example: `  twinstep evidence 17 > 17.evidence
  twinstep verify 17.evidence --ca "$PIN"
  twinstep evidence 17 --carry nothing | twinstep verify - --ca "$PIN" --worker-data /var/lib/twinstep`,
		Args: cli.Arguments("ID"),
	}
	// Leaving the state out took a file from 1.46 GB to 3.2 MB. It is off because cheats can sign a state that no run rebuilds, and
	// the file then does not verify. Turn it on for a file that is too large to send. See journal/small-evidence.md.
	command.Flags().StringVar(&carry, "carry", "state", "put `WHAT` in the file: state, inputs or nothing")
	return a.Remote(command, func(ctx context.Context, c *client.Client, args []string) error {
		carries, known := map[string]pb.Carries{
			"state": pb.Carries_CARRIES_UNSPECIFIED, "inputs": pb.Carries_CARRIES_INPUTS, "nothing": pb.Carries_CARRIES_NOTHING,
		}[carry]
		if !known {
			return cli.BadInput(fmt.Errorf("--carry is state, inputs or nothing, not %q", carry))
		}
		const hint = "`twinstep verdicts` lists the ids. Drift is no fault, and has no evidence."
		id, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil {
			return cli.Exit(fmt.Errorf("%q is not the id of a verdict", args[0]), cli.ExitBadInput, hint)
		}
		var size byteCount
		if terminal.IsTerminal(os.Stdout) {
			var text strings.Builder
			if err = c.WriteEvidenceCarrying(ctx, io.MultiWriter(&text, &size), id, carries); err == nil {
				fmt.Fprintln(a.Out, terminal.PrintableLines(text.String()))
			}
		} else {
			err = c.WriteEvidenceCarrying(ctx, io.MultiWriter(a.Out, &size), id, carries)
		}
		if err == nil && size > mailableBytes && carries == pb.Carries_CARRIES_UNSPECIFIED {
			terminal.Note("It has %d MB. Once its job is accepted, `--carry inputs` or `--carry nothing` leaves the state out.", size/1e6)
		}
		if err == nil {
			terminal.Note("This cluster's pin, for `twinstep verify --ca`: %s", c.Pin())
		}
		return cli.WithHint(err, client.ErrNotFound, hint)
	})
}

const mailableBytes = 10e6

// A byteCount counts what is written to it.
type byteCount int64

func (n *byteCount) Write(p []byte) (int, error) {
	*n += byteCount(len(p))
	return len(p), nil
}

func verifyCommand(a *cli.App) *cobra.Command {
	var ca, workerData string
	var held claims
	var programs sandbox.Config
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a receipt or evidence, with no cluster and no token",
		Long: `Checks a receipt or a file of evidence ("-" for standard input).

For a receipt, it exits 0 only if every job in it was accepted, and every file that you name is
the one in the receipt, by its SHA-256. It exits 3 if a job has an alarm, was not accepted,
or was being checked again.

--inputs compares your folder with each job's, by name, contents and executable bit. It exits 2 if a
job had a file there that you lack, or may have looked for one of yours that it lacked. With --program,
the same goes for the files outside that folder, and for variables. --allow takes any of those on trust.
--file accounts for a file under the name that you write, so give NAME=PATH if the jobs had another.

For evidence, it re-runs the step, and exits 0 only if that proves the fault. If the file leaves out
the state before that step, it first rebuilds that by a run from the start.

Anyone can make a CA and certify any name with it. So ask the lab for its cluster's pin, and
pass it as --ca. Without that, nothing checks who signed, and it exits 2 at best.

Evidence carries its program. WebAssembly is run in its sandbox, and native code in
the jail, where it can make no system call. --wasm-only refuses native code.`,
		Example: `  twinstep verify mon.receipt --ca "$PIN" --program input/model --inputs input --allow /usr/lib --output outputs
  twinstep verify mon.receipt --ca "$PIN" --output outputs/m00417/sst.nc
  twinstep evidence 17 | twinstep verify - --ca "$PIN"`,
		Args: cli.Arguments("FILE"),
	}
	command.Flags().StringVar(&ca, "ca", "", "require the CA with this `PIN` to vouch for the names")
	command.Flags().StringArrayVar(&held.outputs, "output", nil, "check this `PATH`: the folder of all outputs, one job's output, or one file of it (repeatable)")
	command.Flags().StringArrayVar(&held.programs, "program", nil, "check that the jobs ran the executable in this `FILE` (repeatable)")
	command.Flags().StringArrayVar(&held.inputs, "file", nil, "check that jobs were given the file, or all the files in the folder, at `[NAME=]PATH`, which may have patterns (repeatable)")
	command.Flags().StringVar(&held.folder, "inputs", "", "compare the folder `DIR` with the one in which each job ran, in both directions")
	// Lets a receipt pass with a file or variable that the reviewer cannot check. It is off because either can forge an output, as LD_PRELOAD
	// did. Turn it on for one that you know to be harmless. The gain was not measured. See
	// journal/bugs/security-4-verify-passed-forgeries.md.
	command.Flags().StringSliceVar(&held.allowed, "allow", nil, "with --program or --inputs, take the jobs' variable, file or directory of this `NAME` on trust; or check the job NAME alone, though it holds the name of another (repeatable)")
	// Gains output that a program can parse. It is off because people read the default; turn it on in scripts. The gain was not measured. No
	// journal entry is about it.
	command.Flags().BoolVar(&a.Out.JSON, "json", false, "print one JSON object")
	command.Flags().StringVar(&workerData, "worker-data", "", "take the program and the inputs that evidence leaves out from the worker's directory `DIR`")
	cli.AddSandboxFlags(command, &programs)
	command.RunE = func(cmd *cobra.Command, args []string) error {
		pinned := cmd.Flags().Changed("ca") // an unset variable must not waive the check
		pin, err := identity.ParsePin(ca)
		if pinned && err != nil {
			return cli.BadInput(fmt.Errorf("--ca: %w", err))
		}
		file, err := cli.OpenInput(args[0])
		if err != nil {
			return err
		}
		defer file.Close()
		var unpinned error
		checkCA := func(found identity.Pin) (bool, error) {
			if !pinned {
				unpinned = cli.Exit(errors.New("who signed this has NOT been checked, and anyone can start a cluster and sign what they like"), cli.ExitBadInput,
					fmt.Sprintf("Ask the lab for its cluster's pin, and pass it as --ca. This one has the pin %s.", found))
			} else if found != pin {
				return false, fmt.Errorf("%s is from another cluster: its CA is %s, not %s", args[0], found, pin)
			}
			return pinned, nil
		}
		if slices.Contains(slices.Concat(held.programs, held.inputs, held.outputs), "") || cmd.Flags().Changed("inputs") && held.folder == "" {
			return cli.BadInput(errors.New("a path is empty"))
		}
		in := bufio.NewReader(file)
		// Evidence says nothing of an output, so it must not pass where a receipt is expected.
		if start, _ := in.Peek(len(receipt.Prefix)); string(start) == receipt.Prefix || !held.empty() {
			err := verifyReceipt(a, in, args[0], held, checkCA)
			return cmp.Or(err, unpinned)
		}
		proof, err := verifyEvidence(cmd.Context(), in, args[0], workerData, programs, checkCA)
		if err != nil {
			return err
		}
		return cmp.Or(show.Proof(a.Out, proof), unpinned)
	}
	return command
}

func verifyEvidence(ctx context.Context, in io.Reader, name, workerData string, programs sandbox.Config, checkCA func(identity.Pin) (bool, error)) (*evidence.Proof, error) {
	file, err := evidence.Open(in, func(c *pb.Content) (*os.File, error) {
		if workerData == "" {
			return nil, errors.New("no --worker-data was given")
		}
		return worker.OpenCached(workerData, c)
	})
	if err != nil {
		return nil, unverified(name, err)
	}
	defer file.Close()
	if _, err := checkCA(file.CA); err != nil {
		return nil, err
	}
	steps := file.StepsToRebuild()
	if steps > 0 {
		terminal.Note("Rebuilding the state after step %d, which takes as long as the run did.", steps)
	}
	h := sandbox.New(programs, trace.Honest)
	defer h.Close()
	proof, err := file.Verify(ctx, referee.Examiner(h.Retry))
	switch cannot := fmt.Errorf("cannot check %s: %w", name, err); {
	case err == nil:
		return proof, nil
	case errors.Is(err, sandbox.ErrNoBuild):
		return nil, cli.Exit(cannot, cli.ExitFailed, capture.NativeHint)
	case errors.Is(err, evidence.ErrLacksBlob):
		return nil, cli.Exit(cannot, cli.ExitFailed, "Give the worker's directory as --worker-data, or ask the lab for `twinstep evidence ID --carry inputs`.")
	case steps > 0 && ctx.Err() == nil && !errors.Is(err, format.ErrOtherVersion):
		return nil, cli.Exit(unverified(name, err), cli.ExitFailed, "Ask the lab for `twinstep evidence ID --carry state`, which needs no run.")
	}
	return nil, unverified(name, err)
}
