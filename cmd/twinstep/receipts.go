package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/receipt"
)

func receiptCommand(a *cli.App) *cobra.Command {
	return a.Remote(&cobra.Command{
		Use:   "receipt BATCH [JOB]",
		Short: "Print the proof that the outputs of a batch, or of one job, were accepted",
		Long: `Prints a receipt, with which anyone can check outputs with no cluster and no token.
It has the SHA-256 of the executable and of each input and output file, and the signatures
of the workers that ran each job. It proves that the cluster's append-only log holds those.
Fetch it before you drop the batch, because the cluster must read the files to list them.

It exits 3 if a job was not accepted or has an alarm. The receipt then says so, and vouches
only for the other jobs. It also exits 3 while an output is being checked again. It exits 1 if it
cannot list some files, because they are lost from storage.`,
		Example: `  twinstep receipt mon > mon.receipt
  twinstep verify mon.receipt --ca "$PIN" --output outputs`,
		Args: cli.Arguments("BATCH", "[JOB]"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		r, err := c.Receipt(ctx, args[0], cli.Optional(args[1:]))
		if err != nil {
			return cli.WithHint(err, client.ErrNotFound, "`twinstep status` lists the batches, and `twinstep results BATCH` the jobs that have ended.")
		}
		if _, err := cli.CheckHistory(ctx, c, r.Checkpoint); err != nil {
			return err
		}
		text := string(r.Text)
		if terminal.IsTerminal(os.Stdout) {
			text = terminal.PrintableLines(text) + "\n"
		}
		a.Out.WriteString(text)
		if !r.OneJob { // which scripts fetch by the thousand
			terminal.Note("Tell the reviewer your cluster's pin, for `twinstep verify --ca`: %s", c.Pin())
		}
		if err := r.Objection(); err != nil {
			return cli.Exit(err, cli.ExitNotAccepted, "The receipt has been printed all the same. It says so, and vouches only for accepted outputs.")
		}
		if r.Recalled != nil {
			err := fmt.Errorf("the output of %s is being checked again, and may yet prove wrong", r.Recalled[0])
			return cli.Exit(err, cli.ExitNotAccepted, fmt.Sprintf("Run `twinstep wait %s`, and then this command again.", args[0]))
		}
		if err := r.Lack(); err != nil {
			return cli.Exit(err, cli.ExitFailed, fmt.Sprintf("It has been printed all the same. A lost output is computed again: run `twinstep wait %s`, and then this command again.", args[0]))
		}
		return nil
	})
}

func checkpointCommand(a *cli.App) *cobra.Command {
	var accept bool
	command := &cobra.Command{
		Use:   "checkpoint",
		Short: "Check that the cluster's history has not been rewritten",
		Long: `Every outcome and every alarm enters an append-only log. A checkpoint is the size
and root hash of that log, signed by the cluster. This prints the latest one, and
exits 1 if it does not extend the last one that you saw.

receipt makes the same check. submit, status, wait, report and results warn. They keep
the last checkpoint under $XDG_STATE_HOME/twinstep, or ~/.local/state/twinstep.`,
		Example: `  twinstep checkpoint
  twinstep checkpoint --accept   # after the operator has restored a backup`,
		Args: cli.Arguments(),
	}
	// Lets this user go on after the cluster has lost history that they had seen. It is off because lost alarms would otherwise pass
	// unnoticed. Turn it on once, after a restore that the operator has explained. The gain was not measured. See
	// journal/bugs/known-11-restore-forgets-an-alarm.md.
	command.Flags().BoolVar(&accept, "accept", false, "accept a history that was rewritten, and check from there on")
	return a.Listing(command, func(ctx context.Context, c *client.Client, _ []string) error {
		now, err := cli.Remember(ctx, c, accept)
		if err != nil {
			return err
		}
		return show.Checkpoint(a.Out, now)
	})
}

// unverified words a failure of `verify`. A file of another version may well be sound.
func unverified(name string, err error) error {
	if errors.Is(err, format.ErrOtherVersion) {
		return cli.Exit(fmt.Errorf("cannot check %s: %w", name, err), cli.ExitFailed,
			"That says nothing for or against it. Check it with the version of twinstep that its cluster ran.")
	}
	return fmt.Errorf("%s proves nothing: %w", name, err)
}

// claims are the files that a reviewer holds against a receipt.
type claims struct {
	programs, inputs, outputs []string
	// folder, if set, stands for the one in which the jobs ran.
	folder string
	// allowed are the names of the files and variables that the reviewer takes on trust.
	allowed []string
}

func (c claims) empty() bool { return len(c.programs)+len(c.inputs)+len(c.outputs)+len(c.folder) == 0 }

func (c claims) check(r *receipt.Receipt) ([]receipt.Match, error) {
	matches, err := r.CheckPrograms(c.programs)
	if err != nil {
		return nil, cli.Exit(err, cli.ExitFailed, "--program is for the executable itself, such as python3. Give a script as --file.")
	}
	paths, err := batchfile.ExpandPaths(c.inputs)
	if err != nil {
		return nil, cli.BadInput(fmt.Errorf("--file: %w", err))
	}
	inputs, passedOver, err := r.CheckInputs(paths)
	if err != nil {
		return nil, err
	} else if passedOver != nil {
		terminal.Note("Warning: no job had these, which have the names of twinstep's own hidden files: %.2000s", fmt.Sprintf("%q", passedOver))
	}
	matches = append(matches, inputs...)
	makers, wholeBatch := map[string]bool{}, false
	for _, path := range c.outputs {
		output, err := r.CheckOutput(path)
		if err != nil {
			return nil, err
		}
		matches, wholeBatch = append(matches, output), wholeBatch || output.Jobs == nil
		for _, job := range output.Jobs {
			makers[job] = true
		}
	}
	// Two lines that each begin "Verified" are easily read as "this input made this output".
	stray := slices.IndexFunc(inputs, func(m receipt.Match) bool {
		return !slices.ContainsFunc(m.Jobs, func(job string) bool { return makers[job] })
	})
	if stray >= 0 && len(makers) > 0 && !wholeBatch {
		return nil, cli.Exit(fmt.Errorf("%s did not go into the outputs that you named: it is %s", inputs[stray].Path, inputs[stray].Is),
			cli.ExitFailed, "To check files of different jobs, run verify once for each job, or give --output the folder of all outputs.")
	}
	return matches, nil
}

// verifyReceipt is the half of `verify` that is for receipts.
func verifyReceipt(a *cli.App, file io.Reader, name string, held claims, checkCA func(identity.Pin) (pinned bool, _ error)) error {
	text, err := io.ReadAll(io.LimitReader(file, receipt.MaxBytes))
	if err != nil {
		return err
	}
	r, err := receipt.Verify(text)
	if err != nil {
		return unverified(name, err)
	}
	pinned, err := checkCA(r.Checkpoint.CA)
	if err != nil {
		return err
	}
	objection := r.Objection()
	if objection != nil && r.OneJob {
		return cli.Exit(objection, cli.ExitNotAccepted, "The receipt vouches for no output.")
	}
	matches, err := held.check(r)
	if err != nil && r.Lack() != nil {
		terminal.Note("Warning: %v. Ask the lab for a new one.", r.Lack())
	}
	if err != nil {
		return err
	}
	gaps, err := held.compare(r, name, matches)
	if err != nil {
		return err
	}
	if held.folder != "" && objection == nil && held.leftInFolder(gaps) == nil {
		matches = append(matches, receipt.Match{Path: held.folder, Is: "the folder in which the jobs ran, apart from what --file and --allow name"})
	}
	if err := show.Receipt(a.Out, r, matches, gaps, pinned); err != nil {
		return err
	}
	if objection != nil {
		return cli.Exit(objection, cli.ExitNotAccepted, "So the batch is not whole. The receipt vouches only for the outputs of its other jobs.")
	}
	return held.doubt(r, matches, gaps)
}

// compare finds what the jobs had and the reviewer lacks, and the reverse. It fails if the reviewer's folder has another file under some name.
func (c claims) compare(r *receipt.Receipt, receiptPath string, matches []receipt.Match) (gaps receipt.Gaps, err error) {
	var folder *receipt.Folder
	if c.folder != "" {
		if folder, err = r.CheckFolder(c.folder, append(slices.Clip(c.outputs), receiptPath)...); errors.Is(err, receipt.ErrNoManifest) {
			return gaps, cli.Exit(err, cli.ExitBadInput, "Check its files with --file, or ask the lab for a new receipt.")
		} else if err != nil {
			return gaps, cli.BadInput(fmt.Errorf("--inputs: %w", err))
		}
	}
	if gaps = r.Gaps(matches, folder); len(c.notAllowed(gaps.Differing)) > 0 {
		name := c.notAllowed(gaps.Differing)[0]
		return gaps, cli.Exit(fmt.Errorf("a job had other contents or another mode for %s than %s has", name, c.folder), cli.ExitFailed,
			fmt.Sprintf("If each member had its own, name those, as in --file %s.", show.ShellWord(name+"=members/{1..100}")))
	}
	if c.programs == nil && folder == nil { // the reviewer asks only whether some job had each file
		gaps.Missed = nil
	}
	return gaps, nil
}

func (c claims) notAllowed(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return slices.ContainsFunc(c.allowed, func(allowed string) bool {
			return allowed != "" && strings.HasPrefix(name+"/", strings.TrimSuffix(allowed, "/")+"/")
		})
	})
}

// leftInFolder returns the names in the jobs' folder for which the reviewer has yet to account.
func (c claims) leftInFolder(gaps receipt.Gaps) []string {
	left := c.notAllowed(slices.Concat(slices.DeleteFunc(slices.Clone(gaps.Unchecked), path.IsAbs), gaps.Missed))
	return slices.Sorted(slices.Values(left))
}

// doubt says why files that all match a receipt still do not show what the reviewer has asked.
func (c claims) doubt(r *receipt.Receipt, matches []receipt.Match, gaps receipt.Gaps) error {
	// A job 2026 can write a forged folder for each of 0001 to 0030. Only the reviewer knows whose output a path was meant to be.
	poser := slices.IndexFunc(matches, func(m receipt.Match) bool { return m.Resembles != "" && !slices.Contains(c.allowed, m.Jobs[0]) })
	switch {
	case r.Recalled != nil:
		return cli.Exit(fmt.Errorf("the output of %s was being checked again when the receipt was issued, and may have proved wrong", r.Recalled[0]),
			cli.ExitNotAccepted, "Ask the lab for a new receipt.")
	case c.empty():
		return cli.Exit(errors.New("no file was checked against the receipt"), cli.ExitBadInput, "Name yours with --output, --program, --inputs or --file.")
	case poser >= 0:
		m := matches[poser]
		return cli.Exit(fmt.Errorf("%s was written by the job %s, but could be taken for an output of the job %s", m.Path, m.Jobs[0], m.Resembles), cli.ExitBadInput,
			fmt.Sprintf("If you mean to check the job %s alone, say so with --allow %s. Otherwise ask the lab for the folder of all outputs.", m.Jobs[0], show.ShellWord(m.Jobs[0])))
	case c.programs == nil && c.folder == "":
		return nil
	}
	rest := c.leftInFolder(gaps)
	if c.programs != nil { // one library or one variable can make any executable write any output
		rest = slices.Sorted(slices.Values(c.notAllowed(slices.Concat(gaps.Unchecked, gaps.Missed))))
		rest = append(rest, slices.DeleteFunc(r.Variables(), func(name string) bool { return slices.Contains(c.allowed, name) })...)
	}
	rest = slices.Compact(rest)
	if len(rest) == 0 {
		return nil
	}
	flag := strings.Join(rest, ",")
	if regexp.MustCompile(`[^\w,./+-]`).MatchString(flag) { // the lab chose these names, and the reviewer may paste them into a shell
		flag = "'" + strings.ReplaceAll(flag, "'", `'\''`) + "'"
	}
	problem := "the jobs had other files or variables too, and any of those could have made the outputs"
	if missed := c.notAllowed(gaps.Missed); len(missed) > 0 {
		problem = fmt.Sprintf("a job did not have your %s, and may have looked for it", missed[0])
	}
	return cli.Exit(errors.New("what you have named is right, but "+problem), cli.ExitBadInput,
		fmt.Sprintf("Check the jobs' folder with --inputs, and any other file with --file, as NAME=PATH if the jobs had it under another name. Name what you take on trust, or its directory, with --allow. What is left is: --allow %.8000s", flag))
}
