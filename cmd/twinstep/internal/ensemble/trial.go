package ensemble

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/capture"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/workspace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// prepare makes the program, from a trial of the first member.
func (e *execution) prepare(ctx context.Context) error {
	if e.Limits.Captured != nil {
		return e.checkFiles(e.members)
	}
	defer e.EndEarlyFitting()
	first := e.members[0]
	terminal.Note("This makes %s. Trying %s here first, for at most %v at a time.", terminal.Count(len(e.members), "job"), strings.Join(append(e.command[:1:1], first.Args...), " "), e.Patience)
	if err := e.captureMember(ctx, first, e.Patience); err != nil {
		return err
	}
	if err := e.declare(); err != nil {
		return err
	}
	if !e.Seen.Exited {
		terminal.Note("The trial was stopped before its end. If jobs later need a file that it did not, they will be run again with that. To send one now, give --include.")
	}
	err := e.Examine(ctx)
	e.noteTrial()
	return err
}

// captureMember adds to the program what a member's trial needs.
func (e *execution) captureMember(ctx context.Context, tried Member, patience time.Duration) error {
	if e.become(tried); !slices.Contains(e.tried, tried.Name) {
		e.tried = append(e.tried, tried.Name)
	}
	sent := slices.Sorted(slices.Values(e.Recorder.Sent()))
	err := e.Capture(ctx, patience)
	if name, lacks := errors.AsType[folder.Lacking](err); lacks {
		if tried, err = e.giveEarlier(tried, string(name)); err == nil {
			return e.captureMember(ctx, tried, patience)
		}
	}
	if e.Seen != nil { // even a trial that fails adds to the program
		err = cmp.Or(e.checkLinks(tried), e.refuseSearch(), err)
	}
	if err != nil {
		return err
	}
	for _, path := range e.Recorder.Sent() {
		if _, known := slices.BinarySearch(sent, path); !known && len(e.tried) > 1 {
			e.curedBy = append(e.curedBy, path)
		}
	}
	return e.provideFor(tried, e.Paths[len(tried.Files):])
}

// become makes a member's job the one that is tried.
func (e *execution) become(m Member) {
	e.Arguments, e.Paths, e.InputFile = m.Args, slices.Clone(m.Files), m.InputFile
	e.current, e.Start = m.Name, e.startOf(m)
	e.Recorder.Variables = append(e.sharedVariables(), m.Variables...)
	if e.Given("input") {
		e.Input = m.Input
	}
}

// sharedVariables returns those of the program that are the same for all members.
func (e *execution) sharedVariables() []string {
	return slices.DeleteFunc(slices.Clone(e.Recorder.Variables), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return slices.ContainsFunc(e.members[0].Variables, func(own string) bool { return strings.HasPrefix(own, name+"=") })
	})
}

// declare checks and lists what all the members will be sent.
func (e *execution) declare() error {
	defer terminal.Waiting("reading the members' files")()
	defer func(args, paths []string) { e.Arguments, e.Paths = args, paths }(e.Arguments, e.Paths)
	e.Arguments, e.Paths = nil, nil
	for _, m := range e.members {
		if e.ownInputs {
			if err := e.CheckNames("--input-file", m.InputFile); err != nil {
				return cli.BadInput(err)
			}
		}
		e.Arguments, e.Paths = append(e.Arguments, m.Args...), append(e.Paths, m.Files...)
	}
	e.Paths = slices.Compact(slices.Sorted(slices.Values(e.Paths)))
	// A member that is given run2/params must not be told that the lab's run2 holds nothing else.
	for _, flag := range e.Paths {
		f := batchfile.ParseFile(flag)
		name := filepath.Join(e.Recorder.Folder, f.Name)
		_, err := e.Recorder.Find(filepath.Dir(name))
		if err = cmp.Or(err, e.findDirectories(name, f.Path)); err != nil {
			return capture.Refused(err)
		}
	}
	if err := cmp.Or(capture.Refused(e.findStarts()), e.CheckJob(), e.Refuse(), e.NoteTheRest()); err != nil {
		return err
	}
	for _, flag := range e.Paths {
		f := batchfile.ParseFile(flag)
		if info, err := os.Stat(f.Path); err == nil && !info.IsDir() {
			f.Name = cmp.Or(f.Name, filepath.Base(f.Path))
		}
		e.noteGiven(filepath.Join(e.Recorder.Folder, f.Name), f.Path)
	}
	if e.Announce(); e.Input+e.InputFile != "" {
		terminal.Note("Its standard input is sent too.")
	}
	e.noteOutputs()
	if err := e.extendManifest(); err != nil {
		return err
	}
	return e.refuseHalfSaved()
}

// noteOutputs makes a job fail by name if it is the first to look where the outputs will be. If it
// were told that nothing is there, the next run would not know that this answer has changed.
func (e *execution) noteOutputs() {
	places := []string{e.realDir}
	for _, m := range e.members {
		places = append(places, filepath.Join(e.realDir, m.Name))
	}
	e.Recorder.NoteAwaited(places)
}

// findDirectories records what the lab has at each name under which a job is given a directory.
func (e *execution) findDirectories(name, given string) error {
	if info, err := os.Stat(given); err != nil || !info.IsDir() {
		return nil
	}
	entry, err := e.Recorder.Find(name)
	if err != nil || entry.Kind != home.Directory {
		return err
	}
	inside, err := workspace.ReadInputs(given)
	for i := 0; i < len(inside) && err == nil; i++ {
		err = e.findDirectories(filepath.Join(name, inside[i].Name()), given+"/"+inside[i].Name())
	}
	return err
}

// noteGiven follows the last new entry, since any of those may be a file that some member replaces.
func (e *execution) noteGiven(name, given string) {
	if info, err := os.Stat(given); err == nil && !info.IsDir() {
		e.Recorder.NoteGiven(name, info)
		return
	}
	inside, _ := workspace.ReadInputs(given)
	for _, entry := range inside {
		e.noteGiven(filepath.Join(name, entry.Name()), given+"/"+entry.Name())
	}
}

// cure finds out which files some jobs lacked, by running them here to their end. It tries at least one, and more
// while that is quick. It ignores what their workers say was missing. Otherwise two colluding workers could have
// any of the lab's files sent to them.
func (e *execution) cure(ctx context.Context, failed map[string]bool) error {
	if err := e.prepare(ctx); err != nil {
		return err
	}
	isGiven := slices.ContainsFunc(slices.Collect(maps.Keys(e.memo.Manifest.Files)), func(path string) bool { return home.Within(resolved(path), e.realDir) })
	if e.isNew && !isGiven && !e.Recorder.Hides(e.realDir) { // a run at home would not find it
		e.Recorder.Hidden = append(e.Recorder.Hidden, e.realDir)
	}
	began := time.Now()
	var cured *capture.Check
	var curedMember Member
	var hopeless error
	for i := range slices.Backward(e.members) { // the last is often the largest
		m := e.members[i]
		if !failed[m.Name] || len(e.tried) == maxTried && !slices.Contains(e.tried, m.Name) {
			continue
		}
		terminal.Note("The job %s needed more than the trial did, so it is tried here to its end.", m.Name)
		known := e.entriesInOutputs()
		if hopeless = e.captureMember(ctx, m, math.MaxInt64); e.entriesInOutputs() > known {
			return fmt.Errorf("it looks in %s, which the outputs have changed since: choose another folder with --out", e.dir)
		} else if hopeless == nil {
			cured = new(e.Check)
			curedMember = m
		} else if ctx.Err() != nil || errors.Is(hopeless, errLooksOwn) || errors.Is(hopeless, errWorkersLink) {
			return hopeless
		}
		if time.Since(began) > e.Patience {
			break
		}
	}
	if cured == nil {
		return cmp.Or(hopeless, e.tooManyToCure(len(failed)))
	}
	// One that fails here too says nothing of the others. The steps are fitted on one that has run.
	e.become(curedMember)
	e.Paths, e.Seen = cured.Paths, cured.Seen
	if err := e.declare(); err != nil {
		return err
	}
	_, err := e.Fit(ctx)
	return err
}

// tooManyToCure advises from what the trials have needed, and never from what workers say.
func (e *execution) tooManyToCure(failed int) error {
	hint := "Send what they lack with --include, or raise --memory-mib or --disk-mib, as their reasons above say."
	if len(e.curedBy) > 0 {
		path := e.curedBy[len(e.curedBy)-1]
		hint = fmt.Sprintf("One needed %s. To send all of that directory to every job, add `--include %s`. For a file each, give --file a pattern or a table's column.", path, show.ShellWord(filepath.Dir(path)))
	}
	return cli.Exit(fmt.Errorf("%s still needed more than the %d members that have run here", terminal.Count(failed, "job"), maxTried), cli.ExitBadInput, hint)
}

func (e *execution) entriesInOutputs() (count int) {
	for path := range e.Recorder.Entries {
		if e.isOutput(path) {
			count++
		}
	}
	return count
}

// isCurable reports whether a longer trial would give a job what it has failed for want of.
func (e *execution) isCurable(r *pb.Result) bool {
	mayRaise := func(flag string) bool { return strings.Contains(r.Reason, "--"+flag) && !e.Given(flag) }
	return content.Failed(r) && (strings.Contains(r.Reason, home.UnaskedWords) || strings.Contains(r.Reason, folder.LackingWords) || mayRaise("memory-mib") || mayRaise("disk-mib"))
}
