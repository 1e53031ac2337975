package whole

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Gather makes a build of an executable on this machine, with the shared libraries
// that it would get here. Plugins are libraries that it loads itself, with dlopen.
// The function may be named as in the source.
func Gather(executable string, plugins []string, function string, every, memoryBytes uint64) (*Build, error) {
	file, err := os.ReadFile(executable)
	if err != nil {
		return nil, err
	}
	b := &Build{Files: image.Files{Executable: file, Libraries: map[string][]byte{}}, Every: every}
	linker, err := image.LinkerOf(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", executable, err)
	}
	paths := map[string]string{}
	for _, plugin := range plugins {
		paths[filepath.Base(plugin)] = plugin
	}
	if linker != "" {
		for _, user := range append([]string{executable}, plugins...) {
			if err := findLibraries(user, paths); err != nil {
				return nil, err
			}
		}
	}
	for name, path := range paths {
		if b.Libraries[name], err = os.ReadFile(path); err != nil {
			return nil, err
		}
	}
	return b, b.Name(function, memoryBytes)
}

// Name sets the build's function, which may be named as in the source.
func (b *Build) Name(function string, memoryBytes uint64) error {
	img, err := image.Load(b.Files, memoryBytes)
	if err != nil || function == "" {
		return err
	}
	if b.Function, err = symbolOf(img, function); err != nil {
		return err
	}
	_, _, err = b.layOut(memoryBytes, "")
	return err
}

// lddLine matches "libm.so.6 => /lib/libm.so.6 (0x...)", "libm.so.6 => not found"
// and the dynamic linker's "/lib64/ld-linux-x86-64.so.2 (0x...)".
var lddLine = regexp.MustCompile(`(?m)^\s*(?:(.+?) => (.+?)|(.*/.*?))(?: \(0x[0-9a-f]+\))?$`)

// findLibraries adds to paths, by name, all the libraries that a file needs.
func findLibraries(file string, paths map[string]string) error {
	file, err := filepath.Abs(file)
	if err != nil {
		return err
	}
	listing, err := exec.Command("ldd", file).CombinedOutput()
	if err != nil {
		return fmt.Errorf("ldd cannot list the libraries of %s (%w: %s); add it on a machine where it runs, or link it with -static",
			file, err, bytes.TrimSpace(listing))
	}
	for _, match := range lddLine.FindAllStringSubmatch(string(listing), -1) {
		name, found := path.Base(match[1]+match[3]), match[2]+match[3]
		if found == "not found" {
			return fmt.Errorf("%s needs %s, which is not on this machine; set LD_LIBRARY_PATH as you would to run it", file, name)
		}
		paths[name] = found
	}
	return nil
}

// functions yields those of the executable, and then those of its libraries.
func functions(img *image.Image) iter.Seq[image.Symbol] {
	objects := []*image.Object{img.Executable}
	for _, name := range slices.Sorted(maps.Keys(img.Libraries)) {
		if !strings.HasPrefix(path.Base(name), "libc.so") { // which has a "step" and an "advance" of its own
			objects = append(objects, img.Libraries[name])
		}
	}
	return func(yield func(image.Symbol) bool) {
		for _, o := range objects {
			for s := range o.Symbols() {
				if s.Function && !yield(s) {
					return
				}
			}
		}
	}
}

// symbolOf finds the symbol that a compiler has given a function. Fortran's are in
// lower case, with an underscore or their module's name. C++ adds the types of the
// arguments. Internal procedures and optimised copies get suffixes such as ".isra.0".
func symbolOf(img *image.Image, function string) (string, error) {
	name, lower := regexp.QuoteMeta(function), regexp.QuoteMeta(strings.ToLower(function))
	decorated := regexp.MustCompile(fmt.Sprintf(`^(%s|%s_?|\w+_(MOD|mp)_%[2]s_?|_ZL?%d%[1]s\w+)(\.(\d+|isra|constprop|lto_priv))*$`,
		name, lower, len(function)))
	var global, local []string
	for s := range functions(img) {
		if len(global)+len(local) > 0 && !img.Executable.Holds(s.Addr, 1) {
			break // a namesake in a library is no rival to one in the executable
		}
		switch {
		case !decorated.Match(s.Name):
		case s.Local:
			local = append(local, string(s.Name))
		default:
			global = append(global, string(s.Name))
		}
	}
	found := global
	if len(found) == 0 { // a static libgfortran has a local "advance" of its own
		found = local
	}
	if slices.Contains(found, function) {
		return function, nil
	}
	slices.Sort(found)
	found = slices.Compact(found)
	switch len(found) {
	case 0:
		return "", fmt.Errorf("the executable has no function %s: the compiler may have inlined it, or the executable is stripped; `nm` lists those that it has", function)
	case 1:
		return found[0], nil
	}
	return "", fmt.Errorf("%s could be any of %s; name one of those", function, strings.Join(found, ", "))
}
