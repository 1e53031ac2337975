package capture

import (
	"fmt"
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

// hide reads --hide. That takes braces as --include does, globs as --keep does, and a ~ that the shell has left.
func (c *capturing) hide(o *home.Options) error {
	patterns, err := batchfile.ExpandPaths(c.hidden)
	if err != nil {
		return err
	}
	for _, pattern := range patterns {
		paths := []string{pattern}
		if _, err := os.Lstat(pattern); err != nil {
			if paths, err = pathsMeantBy(pattern, o); err != nil {
				return fmt.Errorf("%s: %w", pattern, err)
			}
		}
		for _, path := range paths {
			o.Hidden = append(o.Hidden, hiddenBy(path)...)
		}
		inImage := o.Root.Glob(paths[0])
		o.Hidden = append(o.Hidden, inImage...)
		if _, err := os.Lstat(paths[len(paths)-1]); err != nil && len(inImage) == 0 {
			c.idleHides = append(c.idleHides, pattern)
		}
	}
	return nil
}

// pathsMeantBy returns a pattern that is no file's name, with its ~ written out, and then all that it matches.
func pathsMeantBy(pattern string, o *home.Options) ([]string, error) {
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

// missedByHide gives a reason if a --hide that names nothing was probably meant for a path that would be sent.
// Such a flag is otherwise harmless: a script may hide a file that only some nights have.
func (c *capturing) missedByHide(path string) (reason string) {
	for _, pattern := range c.idleHides {
		for at := path; at != filepath.Dir(at) && !home.Within(at, c.Recorder.Folder); at = filepath.Dir(at) {
			if alike, _ := filepath.Match(strings.ToLower(filepath.Base(pattern)), strings.ToLower(filepath.Base(at))); alike {
				return fmt.Sprintf("--hide %s names nothing, and %s would be sent: write `--hide %s`, or leave the flag out", pattern, path, show.ShellWord(at))
			}
		}
	}
	return ""
}

func (c *Check) idleHide() (reason, hint string) {
	for _, path := range c.Recorder.Sent() {
		if reason := c.missedByHide(path); reason != "" && home.Package(path) == "" {
			return reason, "Nothing was sent."
		}
	}
	return "", ""
}
