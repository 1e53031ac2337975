package capture

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	"github.com/twinstep/twinstep/internal/storage/workspace"
)

// Refuse follows a trial. It returns an error if jobs could miss a setting, workers could get a file that the lab has
// not named, or a result could be lost. The error has every such reason, so that the next command can answer them all.
func (c *Check) Refuse() error {
	var reasons, hints []string
	for _, check := range []func() (reason, hint string){c.readVariables, c.copiedVariables, c.unnamedAtHome, c.unnamedBesideImage, c.movedAside, c.lostWrites} {
		if reason, hint := check(); reason != "" {
			reasons, hints = append(reasons, reason), append(hints, hint)
		}
	}
	if len(reasons) == 0 {
		return nil
	}
	return cli.Exit(errors.New(strings.Join(reasons, "; and ")), cli.ExitBadInput, strings.Join(hints, " "))
}

// flagFor spells a flag for each of the first few values, to be pasted.
func flagFor(flag string, values []string) string {
	const most = 20
	var words []string
	for _, value := range values[:min(len(values), most)] {
		words = append(words, flag, show.ShellWord(value))
	}
	return strings.Join(words, " ")
}

func (c *Check) readVariables() (reason, hint string) {
	read := slices.Compact(slices.Sorted(slices.Values(c.Recorder.ReadVariables)))
	if len(read) == 0 {
		return "", ""
	}
	return "it reads these variables, which are set here and would not travel: " + strings.Join(read, ", "),
		fmt.Sprintf("Give `%s` if workers may read that. For one that the model does not need, put `env -u %s` before twinstep.", flagFor("--env", read), read[0])
}

func (c *Check) copiedVariables() (reason, hint string) {
	copied := c.Recorder.CopiedVariables()
	if len(copied) == 0 || c.CleanEnv {
		return "", ""
	}
	return fmt.Sprintf("it copies its whole environment, so twinstep cannot see which variables it uses. These are set here and would not travel: %.2000s", strings.Join(copied, ", ")),
		"Give `--env NAME` for each that the model needs, if it needs any, and add `--clean-env`."
}

func (c *Check) unnamedAtHome() (reason, hint string) {
	unnamed := c.Recorder.UnnamedAtHome(slices.Concat(c.triedArguments, c.Arguments), c.variablesOfEnv(), c.included)
	beside := c.Recorder.UnnamedBesideImage(c.included) // which have their own reason
	if unnamed = slices.DeleteFunc(unnamed, func(name string) bool { return slices.Contains(beside, name) }); len(unnamed) == 0 {
		return "", ""
	}
	hint = "Give `--env HOME` to send all that it reads there."
	if !slices.ContainsFunc(unnamed, func(name string) bool { return c.Recorder.Entries[name].Kind == home.Directory }) { // --include would send all that is in one
		hint = fmt.Sprintf("Give `%s` if workers may read that, or `--env HOME` to send all that it reads there.", flagFor("--include", unnamed))
	}
	return fmt.Sprintf("it reads these in your home directory, whose files travel only if you name them: %.2000s", strings.Join(unnamed, ", ")),
		hint + " With `--hide PATH` the command finds nothing at a path."
}

// movedAside is about outputs that are old, wrong or unfinished. A script that searches a folder finds those too, and no alarm follows them.
func (c *Check) movedAside() (reason, hint string) {
	named, found := strings.Join(slices.Concat(c.included, c.Recorder.Args, c.triedArguments, c.Arguments), " "), map[string]bool{}
	for _, name := range slices.Concat(c.Recorder.Sent(), c.foundLarge) {
		for dir := filepath.Dir(name); !home.Within(dir, c.Recorder.Folder) && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
			if base := filepath.Base(dir); workspace.IsBookkeeping(base) && !strings.Contains(named, base) {
				found[dir] = true
			}
		}
	}
	if len(found) == 0 {
		return "", ""
	}
	dirs := slices.Sorted(maps.Keys(found))
	return fmt.Sprintf("it reads files in these folders, where twinstep keeps outputs that are old, have an alarm or are unfinished: %.2000s", strings.Join(dirs, ", ")),
		fmt.Sprintf("Remove them, or give `%s`. If it is meant to read them, give `%s`.", flagFor("--hide", dirs), flagFor("--include", dirs))
}

// networkSettings returns the files in the lab's home that netCDF reads whenever it starts. A job has no network, and they may hold
// keys, so the command finds nothing there unless the lab names them.
func (c *capturing) networkSettings() (paths []string) {
	for _, dir := range home.Homes() {
		for _, name := range []string{".aws", ".dodsrc", ".daprc"} {
			path := filepath.Join(dir, name)
			if !slices.ContainsFunc(c.included, func(included string) bool { return home.Within(path, RealPath(included)) }) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

// lostWrites is about what a job writes outside its folder. In /tmp that goes when the job ends. Elsewhere it is refused, and a model may carry on.
func (c *Check) lostWrites() (reason, hint string) {
	tree := c.Recorder.Tree
	var lost []string
	for _, name := range tree.Refused {
		isScratch := home.Within("/tmp", name) || home.Within(home.SharedMemory, name)
		e, dir := tree.Entries[name], tree.Entries[filepath.Dir(name)]
		switch {
		case isScratch && (c.Seen.Exited && !tree.LeavesScratch || e != nil && e.Kind == home.Directory): // it has cleared up, or the file is listed too
		case dir != nil && dir.ReadOnly, home.IsCache(name): // at home it fails too, or is made again
		default:
			lost = append(lost, name)
		}
	}
	for _, name := range c.leftInScratch {
		if tree.LeavesScratch && !slices.ContainsFunc(tree.Refused, func(refused string) bool { return home.Within(name, refused) }) {
			lost = append(lost, name)
		}
	}
	if lost = slices.DeleteFunc(lost, tree.MayLose); len(lost) == 0 {
		return "", ""
	}
	var dirs []string
	hint = "Have it write its results in its own folder, and not through a link."
	for _, name := range lost {
		dirs = append(dirs, filepath.Dir(name))
		if slices.ContainsFunc(home.Homes(), func(dir string) bool { return home.Within(dir, name) }) {
			hint = "Have it write its results in its own folder. With `--env HOME=\"$PWD\"` that is its home too."
		}
	}
	return fmt.Sprintf("it writes outside its folder, and that would be lost: %.2000s", strings.Join(lost, ", ")),
		fmt.Sprintf("%s If those files are no results, give `%s`.", hint, flagFor("--may-lose", slices.Compact(slices.Sorted(slices.Values(dirs)))))
}

// losablePlaces returns [home.Tree.Losable].
func (c *capturing) losablePlaces() []string {
	places := []string{"/var/cache"}
	for _, dir := range home.Homes() {
		places = append(places, dir+"/.cache")
	}
	if named := os.Getenv("XDG_CACHE_HOME"); filepath.IsAbs(named) {
		places = append(places, filepath.Clean(named))
	}
	for _, given := range c.losable {
		places = append(places, hostpath.Names(given)...)
	}
	slices.Sort(places)
	return slices.Compact(places)
}
