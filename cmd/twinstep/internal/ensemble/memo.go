package ensemble

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/outputs"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/asked"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/usable"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/digests"
	"github.com/twinstep/twinstep/internal/storage/durable"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const memoName = ".twinstep-exec.json"

// memoVersion is raised when a memo of the last release no longer shows that its outputs are right. Those of the first two releases have no number.
const memoVersion = 1

// A memo is what `twinstep exec` keeps beside its outputs, so that the same command can carry on. It vouches for
// no output. Before exit 0, each member's batch is asked what its output is, and the member's files are read.
type memo struct {
	Version int `json:"version"`
	// Saved is what the first release has in place of Folders.
	Saved map[string]bool `json:"saved,omitzero"`
	// Command is a digest of the command, its flags, its folder and the cluster.
	Command string `json:"command"`
	Lineup  lineup `json:"lineup,omitzero"`
	Night   night  `json:"night,omitzero"`
	// Manifest is what the jobs of all the Batches were given.
	Manifest manifest `json:"basis"`
	// Asked joins the reports of the members that have ended.
	Asked asked.Report `json:"asked"`
	// Batches has, by member, the batch that runs it or has run it. Batch is the last that was submitted.
	Batches map[string]string `json:"batches"`
	Batch   string            `json:"batch"`
	// LastSecond is the last in which one of their jobs begins. The jobs of a later batch begin after it.
	LastSecond uint32 `json:"last_second,omitzero"`
	// Uncompared is set until a member has given the same files in the jail and outside. See compared.go.
	Uncompared bool   `json:"uncompared,omitzero"`
	Agreed     agreed `json:"agreed,omitzero"`
	// Earlier says that one of the first two releases has submitted the jobs, and a later one has taken them up.
	Earlier bool `json:"earlier,omitzero"`
	// Uncopied is a digest of the variables that were withheld then, if the command copies its environment. Others need a new comparison.
	Uncopied string `json:"uncopied,omitzero"`
	// Saving is set from the first download until every member is saved.
	Saving bool `json:"saving,omitzero"`
	// Folders has the names that exec may have written, also for earlier commands, and what it last saved there.
	Folders map[string]savedOutput `json:"folders"`
}

type savedOutput struct {
	Cluster string        `json:"cluster,omitzero"`
	Batch   string        `json:"batch,omitzero"`
	Files   digests.Files `json:"files,omitzero"`
	// job is set if the folder has another name than its job.
	job string
	// cells are those that its job carried, if another command has saved it.
	cells string
	// Lab is that of the batch. It is nil in an older memo.
	Lab *labs.Lab `json:"lab,omitzero"`
}

func (e *execution) newMemo(command string, folders map[string]savedOutput) *memo {
	return &memo{Version: memoVersion, Command: command, Lineup: e.lineup, Night: e.night, Uncompared: true, Manifest: newManifest(), Asked: asked.Nothing(), Batches: map[string]string{}, Folders: folders}
}

// readMemo returns nil if a folder has none that can be used.
func readMemo(dir string) *memo {
	m := new(memo)
	m.Manifest, m.Batches, m.Folders = newManifest(), map[string]string{}, map[string]savedOutput{}
	text, err := os.ReadFile(filepath.Join(dir, memoName))
	if err != nil || json.Unmarshal(text, m) != nil || m.Command == "" || m.Batches == nil || m.Folders == nil {
		return nil
	}
	b := m.Manifest
	if b.Paths == nil || b.Names == nil || b.Files == nil || b.Times == nil || b.GivenTimes == nil || slices.ContainsFunc(slices.Collect(maps.Values(b.Names)), func(n *knownNames) bool { return n == nil || n.Has == nil }) {
		return nil
	}
	for name := range m.Saved {
		m.Folders[name] = savedOutput{}
	}
	// These names are moved about, and the folder may have come from anybody.
	maps.DeleteFunc(m.Folders, func(name string, _ savedOutput) bool {
		return !filepath.IsLocal(name) || name != filepath.Base(name) || name == "."
	})
	return m
}

// recall takes up the memo of an earlier run. It keeps the batches only if nothing has changed that their jobs were given.
func (e *execution) recall() error {
	e.memo = e.newMemo(e.digest(), map[string]savedOutput{})
	if _, err := os.Stat(e.dir); err != nil {
		e.isNew, e.Without = true, e.realDir // a later batch must be given what the first was
		return nil                           // the trial is not to find a folder that a run at home would not
	}
	if err := e.lock(); err != nil {
		return err
	}
	old := readMemo(e.dir)
	if old != nil && old.Version > memoVersion {
		return cli.BadInput(fmt.Errorf("--out: a later release of twinstep has used %s: run that one, or choose another folder", e.dir))
	} else if old != nil {
		e.memo.Folders = old.Folders
	}
	for _, m := range e.members {
		_, isOurs := e.memo.Folders[m.Name]
		if !isOurs && holdsFiles(filepath.Join(e.dir, m.Name)) {
			return cli.BadInput(fmt.Errorf("--out: a job's outputs would replace %s, so choose another folder", filepath.Join(e.dir, m.Name)))
		}
	}
	if old == nil {
		return nil
	} else if err := cmp.Or(e.refuseTidied(old), e.refuseRedrawn(old)); err != nil {
		return err
	}
	change, command := "The command or the cluster", e.memo.Command
	if e.keepSession && old.Manifest.Session != nil { // some facts depend on it, such as the user's line in /etc/passwd
		e.resumeSession(*old.Manifest.Session)
	}
	if e.memo = old; old.lacksReports() {
		e.startOver(command, "The earlier release of twinstep did not record what its jobs asked for")
		return nil
	}
	if old.Command == command || e.mayRegroup(old) {
		// A run that continues in place replaces its own inputs. To begin again from half of them would put members a day apart.
		change, e.doubts = e.changeSince(old.Manifest, func(path string) bool {
			isOutput := old.Saving && e.isOutput(resolved(path))
			// If the jobs were given the whole folder, something else in it may have changed too.
			e.spentInputs = e.spentInputs || isOutput || old.Saving && resolved(path) == e.realDir && old.Manifest.Files[path] != ""
			return isOutput || old.Night.isPutAway(path)
		})
		change = cmp.Or(change, e.askedOf(e.doubts...))
		if old.Manifest.SeesOutputs && !old.Saving && !slices.ContainsFunc(e.members, func(m Member) bool { return old.Folders[m.Name].Batch != old.Batches[m.Name] }) {
			change = cmp.Or(change, e.dir+", in which the command looks,")
		}
	}
	if change == "" || e.spentInputs {
		other, err := e.checkSession()
		if change = cmp.Or(change, other); err != nil {
			return err
		}
	}
	if change == "" || e.spentInputs {
		e.overtaken = change
		e.regroup(command)
		return e.refuseNewSettings()
	}
	e.startOver(command, change+" has changed")
	return nil
}

// holdsFiles is false for directories with nothing else in them, as Snakemake makes for a rule's outputs.
func holdsFiles(path string) bool {
	err := filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			return fs.ErrExist
		}
		return err
	})
	return err != nil && !errors.Is(err, fs.ErrNotExist)
}

// startOver gives up the batches of the memo, for a reason that begins a sentence.
func (e *execution) startOver(command, reason string) {
	old := e.memo
	if e.isHalfSaved(old) {
		e.halfSaved = old
	}
	e.memo, e.doubts, e.reports = e.newMemo(command, old.Folders), nil, nil
	terminal.Note("%s, so all jobs run again, and their outputs in %s will be replaced.", reason, e.dir)
	if e.app.HasToken() && slices.ContainsFunc(old.membersOf(old.Batch), func(name string) bool { return old.Folders[name].Batch != old.Batch }) {
		terminal.Note("The earlier batch may still be running. `twinstep cancel %s` ends it.", old.Batch)
	}
}

// isHalfSaved reports whether a run has put its outputs in the place of some of its inputs, and has yet to replace others.
func (e *execution) isHalfSaved(m *memo) bool {
	if !m.Saving {
		return false
	}
	defer clear(e.origins) // they are not this command's
	defer clear(e.read)
	defer func() { e.mixedInput = "" }()
	replaced, left := false, false
	for _, path := range e.inputsInDir(m.Manifest) {
		name, holds := e.nameInDir(resolved(path)), false
		if _, err := os.Stat(path); err != nil {
			continue
		} else if given, isGiven := m.Manifest.Files[path]; isGiven {
			now, _ := e.givenAt(path)
			holds = now == given
		} else {
			holds = e.Recorder.Holds(path, m.Manifest.Paths[path])
		}
		isAwaited := func(name string) bool { return m.Batches[name] != "" && m.Folders[name].Batch != m.Batches[name] }
		if name == "" { // it is the whole folder
			return !holds && slices.ContainsFunc(slices.Collect(maps.Keys(m.Batches)), isAwaited)
		}
		_, isOutput := m.Folders[name]
		replaced, left = replaced || isOutput && !holds, left || holds && isAwaited(name)
	}
	return replaced && left
}

// inputsInDir returns the paths in --out, or of it, whose contents the jobs are given.
func (e *execution) inputsInDir(b manifest) (paths []string) {
	for path := range b.Files {
		if home.Within(e.realDir, resolved(path)) {
			paths = append(paths, path)
		}
	}
	for path, fact := range b.Paths {
		if fact.SHA256 != "" && home.Within(e.realDir, path) {
			paths = append(paths, path)
		}
	}
	return paths
}

// refuseHalfSaved keeps a changed command from going on from members that are a day apart.
func (e *execution) refuseHalfSaved() error {
	if e.halfSaved == nil || !slices.ContainsFunc(e.inputsInDir(e.memo.Manifest), func(path string) bool {
		name := e.nameInDir(resolved(path))
		_, isOutput := e.memo.Folders[name]
		return isOutput || name == ""
	}) {
		return nil
	} else if e.halfSaved.lacksReports() {
		return cli.Exit(fmt.Errorf("it goes on from %s, where an earlier release of twinstep has saved only some of the members", e.dir), cli.ExitNotAccepted,
			fmt.Sprintf("First save the rest, with `twinstep results BATCH --out %s` for each of %s.", show.ShellWord(e.dir), strings.Join(e.halfSaved.batches(), ", ")))
	}
	return halfReplaced(e.dir)
}

func halfReplaced(dir string) error {
	return cli.Exit(fmt.Errorf("it goes on from %s, where a run that was interrupted has saved only some of the members", dir),
		cli.ExitNotAccepted, "First repeat that command, just as it was given.")
}

// isReplacing reports whether a run has begun to save its outputs, and some member may still have that of an earlier run.
func (m *memo) isReplacing() bool {
	if m == nil || !m.Saving {
		return false
	}
	for name, batch := range m.Batches {
		if saved := m.Folders[name].Batch; saved != "" && saved != batch {
			return true
		}
	}
	return false
}

// isUnrecorded reports whether a member's output is in dir, and its run was interrupted before it could note that. No alarm would follow such a file.
func (m *memo) isUnrecorded(dir, name string) bool {
	if m.Folders[name].Batch != "" || m.Batches[name] == "" {
		return false
	}
	_, err := os.Lstat(filepath.Join(dir, name))
	return err == nil
}

func (e *execution) lock() (err error) {
	if e.unlock, err = outputs.LockFolder(e.dir); err != nil {
		return cli.BadInput(fmt.Errorf("--out: %s: %w", e.dir, err))
	}
	return nil
}

// remember replaces the memo whole. If a crash loses it, jobs only run again.
func (e *execution) remember() error {
	path := filepath.Join(e.dir, memoName)
	if e.unlock == nil {
		if err := e.lock(); err != nil {
			return err
		}
		if _, err := os.Lstat(path); err == nil {
			return cli.BadInput(errors.New("--out: another twinstep exec has used " + e.dir + " since this one began"))
		}
	}
	e.joinReports()
	text, _ := json.Marshal(e.memo)
	if err := durable.Replace(path, text, 0o666); err != nil {
		return err
	}
	return durable.SyncTrees(e.dir)
}

// checkingFlags only say what is checked here, or when the jobs run. They are in no digest, so that adding one costs no night.
var checkingFlags = []string{"keep-session", "clean-env", "jail-only", "unconfined", "may-differ", "may-lose", "trial-time", "deadline", "priority", "run-time"}

func (e *execution) digest() string {
	process := fmt.Sprint(e.Recorder.StackBytes)
	if e.table+e.after.dir != "" || e.ownInputs { // the command's text does not say what the members are
		process += fmt.Sprintf("%q", e.lineup.Members)
	}
	parts := []any{e.command, e.Recorder.Folder, e.Recorder.Executable, e.variablesOfCommand(), process, e.cluster()}
	if !slices.Equal(e.Recorder.Args, e.command[:1]) { // PATH has led to a script or its interpreter, and may lead to others next time
		parts = append(parts, e.Recorder.Args)
	}
	return digestOf(fmt.Sprintf("%q", append(parts, e.flagsWithout(checkingFlags...)...)))
}

// variablesOfCommand adds where PATH has led, spelled as the digests in memos have it.
func (e *execution) variablesOfCommand() []string {
	if dir := e.Recorder.FoundIn; dir != "" {
		return append([]string{"PATH=" + dir + ":/bin:/usr/bin"}, e.Recorder.Variables...)
	}
	return e.Recorder.Variables
}

// flagsWithout returns the names and values of the flags that were given, but for some, and for those that never reach a job.
func (e *execution) flagsWithout(without ...string) (parts []any) {
	e.cobra.Flags().Visit(func(f *pflag.Flag) {
		if !slices.Contains(without, f.Name) && !slices.Contains([]string{"out", "json", "all", "timeout", "token", "token-file"}, f.Name) {
			parts = append(parts, f.Name, f.Value.String())
		}
	})
	return parts
}

// cluster returns the pin of the cluster, or "" if the command brings its own.
func (e *execution) cluster() string {
	text, err := e.app.ReadToken()
	if err != nil {
		return ""
	}
	token, _ := identity.ParseToken(text)
	return hex.EncodeToString(token.Pin[:])
}

func digestOf(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }

// lacksReports is true if nothing can show that the outputs still hold.
func (m *memo) lacksReports() bool { return m.Version < memoVersion || m.Earlier }

func (m *memo) batches() []string { return slices.Compact(slices.Sorted(maps.Values(m.Batches))) }

func (m *memo) membersOf(batch string) (names []string) {
	for name, b := range m.Batches {
		if b == batch {
			names = append(names, name)
		}
	}
	return names
}

// isIntact reports whether a member's folder still has the files that were saved there. The lab may have added others.
func (e *execution) isIntact(name string) bool {
	saved := e.memo.Folders[name]
	info, err := os.Stat(filepath.Join(e.dir, name))
	return err == nil && info.IsDir() && saved.Files != nil && hasFiles(filepath.Join(e.dir, name), saved.Files)
}

// areIntact is [execution.isIntact] for many. It reads no file again that a download has just checked, unless one has changed. That may be nil.
func (e *execution) areIntact(results []*pb.JobResult, download *client.Folder) bool {
	isFresh := download != nil && !download.HasChanged()
	var lacks atomic.Bool
	sideBySide(slices.Values(results), func(r *pb.JobResult) {
		if !lacks.Load() && !(isFresh && download.FilesOf(r.Name) != nil) && !e.isIntact(r.Name) {
			lacks.Store(true)
		}
	})
	return !lacks.Load()
}

// sideBySide is for work on the members' folders, each of which may wait for a disk.
func sideBySide[T any](all iter.Seq[T], work func(T)) {
	const atOnce = 16
	var group errgroup.Group
	group.SetLimit(atOnce)
	for one := range all {
		group.Go(func() error {
			work(one)
			return nil
		})
	}
	group.Wait()
}

// has reports whether a job's output has no alarm, and is in its folder.
func (e *execution) has(r *pb.JobResult) bool { return e.hasNoted(r) && e.isIntact(r.Name) }

// hasNoted reports whether a job's output has no alarm, and is the one that was saved.
func (e *execution) hasNoted(r *pb.JobResult) bool {
	return isSound(r) && e.memo.Folders[r.Name].Files.Listing() == hex.EncodeToString(r.Result.Files.GetSha256())
}

func isSound(r *pb.JobResult) bool {
	return r != nil && usable.Of(r).IsSound()
}

// unassigned returns the members that no batch runs.
func (e *execution) unassigned() []Member {
	return slices.DeleteFunc(slices.Clone(e.members), func(m Member) bool { return e.memo.Batches[m.Name] != "" })
}
