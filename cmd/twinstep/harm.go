package main

import (
	"bytes"
	"debug/elf"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// wouldHarm says why the command must not be run outside the jail, or returns "". It would run in a
// temporary folder, but a whole path that it has been told would lead it back to the lab's own files.
func (c *executableCheck) wouldHarm() (why string) {
	switch {
	case c.recorder == nil:
		return ""
	case len(c.seen.Beyond) > 0:
		return "it would write to " + c.seen.Beyond[0]
	case c.seen.UsedDetour || c.seen.UsedWholePath && c.knowsItsFolder():
		return "it would write to " + c.recorder.Folder + " itself"
	}
	if name := c.pathVariable(); name != "" {
		return fmt.Sprintf("it may write where your variable %s points, which the jail does not pass on: name that with --env, or unset it", name)
	}
	return ""
}

// isTold reports whether any text that the command is given matches. Only its files have a path.
func (c *executableCheck) isTold(matches func(path string, text []byte) bool) bool {
	tree := c.recorder.Tree
	told := matches("", []byte(strings.Join(slices.Concat(tree.Args, tree.Variables), " ")))
	for path, e := range tree.Entries {
		told = told || matches(path, e.Data) || matches(path, []byte(e.Target))
	}
	c.eachGiven(func(_ string, _ uint64, text []byte) error {
		told = told || matches("", text)
		return nil
	})
	return told
}

// knowsItsFolder reports whether the command is told the path of its folder, or of a directory above that, such as $HOME.
func (c *executableCheck) knowsItsFolder() bool {
	folder := c.recorder.Folder
	return c.isTold(func(path string, text []byte) bool {
		// Compiled and installed software is full of names such as /home and /tmp, so there it takes two elements.
		way, isSoftware := folder, bytes.HasPrefix(text, []byte(elf.ELFMAG)) || home.Package(path) != ""
		for up := filepath.Dir(way); up != "/" && (!isSoftware || filepath.Dir(up) != "/"); up = filepath.Dir(up) {
			way = up
		}
		return bytes.Contains(text, []byte(way))
	})
}

// pathVariable returns the name of a variable, such as SCRATCH, that holds a path and that the lab's own files mention, or "".
// The trial ran without it, and so says nothing of where the command writes when it has it.
func (c *executableCheck) pathVariable() string {
	tree, usual := c.recorder.Tree, regexp.MustCompile(`^(.?.?|HOME|PWD|SHELL|TE?MP(DIR)?|(.*_|PYTHON)?PATH)$`)
	for _, variable := range os.Environ() {
		name, value, _ := strings.Cut(variable, "=")
		isNamed := slices.ContainsFunc(tree.Variables, func(v string) bool { return strings.HasPrefix(v, name+"=") })
		word, err := regexp.Compile(regexp.QuoteMeta(name) + `([^A-Z_]|$)`)
		if err != nil || !filepath.IsAbs(value) || isNamed || usual.MatchString(name) {
			continue
		}
		if c.isTold(func(path string, text []byte) bool {
			isOwn := path == "" || home.Package(path) == "" && !home.Within("/usr", path) && !home.Within("/etc", path) && !tree.Entries[path].Library
			return isOwn && word.Match(text)
		}) {
			return name
		}
	}
	return ""
}
