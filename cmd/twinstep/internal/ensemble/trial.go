package ensemble

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/capture"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// prepare makes the program, from a trial of the first member.
func (e *execution) prepare(ctx context.Context) error {
	if e.Limits.Captured != nil {
		return e.checkFiles(e.members)
	}
	first := e.members[0]
	terminal.Note("This makes %s. Trying %s here first, for at most %v at a time.", terminal.Count(len(e.members), "job"), strings.Join(append(e.command[:1:1], first.Args...), " "), e.Patience)
	if err := e.captureMember(ctx, first, e.Patience); err != nil {
		return err
	}
	e.Recorder.DoubtsUser = e.Seen.Exited && e.Recorder.Entries[home.UsersFile] == nil
	if err := e.declare(); err != nil {
		return err
	}
	if !e.Seen.Exited {
		terminal.Note("The trial was stopped before its end. If jobs later need a file that it did not, they will be run again with that. To send one now, give --include.")
	}
	return e.Examine(ctx)
}

// captureMember adds to the program what a member's trial needs.
func (e *execution) captureMember(ctx context.Context, tried Member, patience time.Duration) error {
	e.Arguments, e.Paths = tried.Args, slices.Clone(tried.Files)
	if err := e.Capture(ctx, patience); err != nil {
		return err
	}
	return cmp.Or(e.provideFor(tried, e.Paths[len(tried.Files):], e.sharing(ctx, tried)), ctx.Err())
}

// sharing returns a test of whether a file that one member has read is everybody's. One trial cannot tell grid_1 from wind_1.nc,
// so the last member gets a trial too, when the test is first used. Nothing of that goes into the program. If the test is wrong,
// a job fails by name, and is cured.
func (e *execution) sharing(ctx context.Context, tried Member) func(path string) bool {
	last := e.members[len(e.members)-1] // before any guess is among its files
	asked := sync.OnceValue(func() map[string]*home.Entry {
		c := e.Check
		c.Arguments, c.FromFile = nil, true // so that it leaves our standard input alone
		if _, err := c.Begin(e.command); err != nil {
			return nil
		}
		terminal.Note("Trying the job %s too, to see which files are a member's own.", last.Name)
		c.Arguments, c.Paths = last.Args, last.Files
		c.Recorder.MaxInputBytes = 0
		if _, err := c.CaptureOnce(ctx, e.Patience); err != nil {
			return nil
		}
		return c.Recorder.Entries
	})
	return func(path string) bool {
		if tried.Name != e.members[0].Name || tried.Rename(path, last) == path {
			return false
		}
		entries := asked()
		if entry := entries[path]; entry == nil || !entry.Sent {
			return false
		}
		// Its own may be under any part of the path.
		for at := range path {
			if theirs := path[:at] + tried.Rename(path[at:], last); path[at] == '/' && theirs != path && (entries[theirs] != nil || entries[resolved(theirs)] != nil) {
				return false
			}
		}
		return true
	}
}

// declare checks and lists what all the members will be sent.
func (e *execution) declare() error {
	defer func(args, paths []string) { e.Arguments, e.Paths = args, paths }(e.Arguments, e.Paths)
	e.Arguments, e.Paths = nil, nil
	for _, m := range e.members {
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
	if err := cmp.Or(e.CheckJob(), e.NoteTheRest()); err != nil {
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
	if err := e.extendBasis(); err != nil {
		return err
	}
	if err := e.refuseHalfSaved(); err != nil {
		return err
	}
	return e.RefuseWithheldSettings()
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
	inside, err := os.ReadDir(given)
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
	inside, _ := os.ReadDir(given)
	for _, entry := range inside {
		e.noteGiven(filepath.Join(name, entry.Name()), given+"/"+entry.Name())
	}
}

// provideFor gives each member its own version of the files that one member has asked for: if member 1 reads
// wind_1.nc, member 2 gets wind_2.nc. large are the files that the trial has left out of the program, as values of
// --file.
func (e *execution) provideFor(tried Member, large []string, isShared func(path string) bool) error {
	r := e.Recorder
	// Outside the folder only a file's own name is changed, unless the arguments hold a path. /home/u1 says nothing about /home/u2.
	common, holdsPath := e.commonPaths(tried)
	for _, path := range slices.Sorted(maps.Keys(r.Entries)) {
		entry, isLarge, inFolder := r.Entries[path], slices.Contains(large, e.JobFile(path)), home.Within(r.Folder, path)
		isData := entry.Sent && !entry.Library && path != r.Executable
		fixed, isAwaited := filepath.Dir(path), entry.Kind == home.Missing && e.isOutput(path)
		switch {
		case isAwaited: // no cure could find it later, once outputs have been saved there
			fixed, inFolder = e.realDir, false
		case inFolder && (isData || isLarge):
			fixed = r.Folder
		case inFolder || home.Package(path) != "" || !isData && entry.Kind != home.Missing:
			continue
		case holdsPath: // but the numbers in the way to the command's own folder are no member's
			for !home.Within(fixed, r.Folder) {
				fixed = filepath.Dir(fixed)
			}
		}
		for _, named := range common { // nor are those in a path that all members name
			if !isAwaited && len(named) > len(fixed) && home.Within(named, path) {
				fixed = named
			}
		}
		name := strings.TrimPrefix(path[len(fixed):], "/")
		namedBy := sync.OnceValue(func() []string { return e.filesThatName(name) })
		isEverybodys := sync.OnceValue(func() bool { return isShared(path) })
		for i, m := range e.members {
			theirs := fixed + tried.Rename(path[len(fixed):], m)
			// If a file that both members read spells out this name, and not the other, both probably read this one. If not, a cure finds out.
			if theirs != path && (isData || isLarge) && slices.ContainsFunc(namedBy(), func(file string) bool {
				below := strings.TrimPrefix(file, r.Folder)
				return tried.Rename(below, m) == below && !bytes.Contains(r.Entries[file].Data, []byte(tried.Rename(name, m)))
			}) {
				theirs = path
			}
			if theirs != path && (isData || isLarge) && !r.Hides(theirs) {
				if info, err := os.Stat(theirs); err == nil && info.Mode().IsRegular() && isEverybodys() {
					theirs = path
				}
			}
			if !inFolder {
				if info, err := os.Stat(theirs); err == nil && info.IsDir() && !isAwaited { // nobody has named it, so only a trial may say what is needed of it
					continue
				}
				if err := r.Include(theirs); err != nil {
					return capture.Refused(err)
				}
				if isData && !slices.Contains(e.guessed[m.Name], theirs) {
					e.guessed[m.Name] = append(e.guessed[m.Name], theirs)
				}
				continue
			}
			if theirs != path {
				if info, err := os.Stat(theirs); err != nil || !info.Mode().IsRegular() || r.Hides(theirs) {
					theirs = path
				} else if real := resolved(theirs); real != theirs && home.Within(r.Folder, real) && r.NoteLinks(theirs) == nil {
					theirs = real // the program has the link, and the job what that leads to
				}
			}
			if (theirs != path || isLarge) && !slices.Contains(m.Files, e.JobFile(theirs)) {
				// The later of two files counts, and a guess must not overrule the lab's own --file.
				e.members[i].Files = append([]string{e.JobFile(theirs)}, m.Files...)
			}
		}
	}
	return nil
}

// filesThatName returns the lab's own files in the program that hold a name, unless it is one that they could hold by chance.
func (e *execution) filesThatName(name string) (files []string) {
	const shortest = 5
	if len(name) < shortest || strings.Trim(name, "0123456789./") == "" {
		return nil
	}
	for file, entry := range e.Recorder.Entries {
		if isLabs := file == e.Recorder.Executable || !entry.Library && home.Package(file) == ""; isLabs && bytes.Contains(entry.Data, []byte(name)) {
			files = append(files, file)
		}
	}
	return files
}

// commonPaths returns the paths that all members name: each argument that is the same for all, and the directory with which
// each other one begins. It also reports whether one that varies is a path.
func (e *execution) commonPaths(tried Member) (paths []string, holdsPath bool) {
	for i, arg := range tried.Args {
		common := arg
		for _, m := range e.members {
			for !strings.HasPrefix(m.Args[i], common) {
				common = common[:len(common)-1]
			}
		}
		if slices.ContainsFunc(e.members, func(m Member) bool { return m.Args[i] != arg }) {
			holdsPath = holdsPath || strings.Contains(arg, "/")
			common = common[:strings.LastIndex(common, "/")+1] + "."
		}
		names := []string{common}
		if option, value, ok := strings.Cut(common, "="); ok && !strings.Contains(option, "/") {
			names = append(names, value)
		}
		for _, name := range names {
			if strings.Trim(name, "0123456789") != "" { // --threads=1 does not name the first member's directory
				paths = append(paths, resolved(name))
			}
		}
	}
	return paths, holdsPath
}

// cure finds out which files some jobs lacked, by running them here to their end. It tries at least one, and more
// while that is quick. It ignores what their workers say was missing. Otherwise two colluding workers could have
// any of the lab's files sent to them.
func (e *execution) cure(ctx context.Context, failed map[string]bool) error {
	if err := e.prepare(ctx); err != nil {
		return err
	}
	isGiven := slices.ContainsFunc(slices.Collect(maps.Keys(e.memo.Basis.Files)), func(path string) bool { return home.Within(resolved(path), e.realDir) })
	if e.isNew && !isGiven && !e.Recorder.Hides(e.realDir) { // a run at home would not find it
		e.Recorder.Hidden = append(e.Recorder.Hidden, e.realDir)
	}
	began := time.Now()
	var cured *capture.Check
	var hopeless error
	for i := range slices.Backward(e.members) { // the last is often the largest
		m := e.members[i]
		if !failed[m.Name] {
			continue
		}
		terminal.Note("The job %s needed more than the trial did, so it is tried here to its end.", m.Name)
		known := e.entriesInOutputs()
		if hopeless = e.captureMember(ctx, m, math.MaxInt64); e.entriesInOutputs() > known {
			return fmt.Errorf("it looks in %s, which the outputs have changed since: choose another folder with --out", e.dir)
		} else if hopeless == nil {
			cured = new(e.Check)
		} else if ctx.Err() != nil {
			return hopeless
		}
		if time.Since(began) > e.Patience {
			break
		}
	}
	if cured == nil {
		return hopeless
	}
	// One that fails here too says nothing of the others. The steps are fitted on one that has run.
	e.Arguments, e.Paths, e.Seen = cured.Arguments, cured.Paths, cured.Seen
	if err := e.declare(); err != nil {
		return err
	}
	_, err := e.Fit(ctx)
	return err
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
	return content.Failed(r) && (strings.Contains(r.Reason, home.UnaskedWords) || mayRaise("memory-mib") || mayRaise("disk-mib"))
}
