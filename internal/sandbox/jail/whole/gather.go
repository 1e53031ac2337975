package whole

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"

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
