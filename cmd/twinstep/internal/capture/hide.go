package capture

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
)

// hide reads --hide and --hide-if-there. They take braces as --include does, globs as --keep does, and a ~ that the shell has left.
func (c *capturing) hide(o *home.Options) error {
	for i, given := range slices.Concat(c.hidden, c.hiddenIfThere) {
		patterns, err := batchfile.ExpandPaths([]string{given})
		namesSomething := false
		for _, pattern := range patterns {
			found, failure := hidePattern(pattern, o)
			namesSomething, err = namesSomething || found, cmp.Or(err, failure)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", given, err)
		} else if !namesSomething && i < len(c.hidden) { // the file that was meant would be sent
			return fmt.Errorf("%s names nothing: check its spelling, or write `--hide-if-there %s`", given, show.ShellWord(given))
		}
	}
	return nil
}

func hidePattern(pattern string, o *home.Options) (found bool, err error) {
	paths, names := []string{pattern}, len(o.HiddenNames)
	if _, err := os.Lstat(pattern); err != nil {
		if paths, err = pathsMeantBy(strings.ReplaceAll(pattern, "[!", "[^"), o); err != nil {
			return false, err
		}
	}
	for _, path := range paths {
		o.Hidden = append(o.Hidden, hiddenBy(path)...)
	}
	inImage := o.Root.Glob(paths[0])
	o.Hidden = append(o.Hidden, inImage...)
	_, err = os.Lstat(paths[len(paths)-1])
	return !errors.Is(err, fs.ErrNotExist) || len(inImage) > 0 || slices.ContainsFunc(o.HiddenNames[names:], isNameBelow), nil
}

// isNameBelow reports whether a glob matches a name in the folder, or in a directory that has a link there.
func isNameBelow(glob string) (found bool) {
	_ = filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.Type().IsRegular() {
			if matches, _ := fs.Glob(os.DirFS(path), glob); len(matches) > 0 {
				found = true
				return fs.SkipAll
			}
		}
		return nil
	})
	return found
}

// pathsMeantBy returns a pattern that is no file's name, with its ~ written out, and then all that it matches.
func pathsMeantBy(pattern string, o *home.Options) ([]string, error) {
	if strings.Contains(pattern, "**") {
		return nil, errors.New("** is not understood: a glob with no slash, such as 'obs_*.csv', holds at any depth")
	}
	if first, rest, _ := strings.Cut(pattern, "/"); first == "~" {
		pattern = filepath.Join(os.Getenv("HOME"), rest)
	} else if u, err := user.Lookup(strings.TrimPrefix(first, "~")); err == nil && strings.HasPrefix(first, "~") {
		pattern = filepath.Join(u.HomeDir, rest)
	} else if rest == "" && strings.ContainsAny(first, "*?[") {
		o.HiddenNames = append(o.HiddenNames, first)
	}
	matches, err := filepath.Glob(pattern)
	return append([]string{pattern}, matches...), err
}

// hiddenBy returns the paths that --hide withholds. A link takes its target with it, unless the command runs in that.
func hiddenBy(path string) []string {
	folder := hostpath.Names(".")
	return append(slices.DeleteFunc(hostpath.Names(path), func(name string) bool { return home.Within(name, folder[len(folder)-1]) }), RealPath(path))
}
