package kernel

import (
	"bytes"
	"path"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// This file checks, before the first call, that a job has not been given another program than the one that runs.

// checkExecutable fails a job that was given another executable in the place of its program's, which is the one that runs.
func (fs *fileSystem) checkExecutable() error {
	paths := []string{fs.Home.Executable}
	if command := fs.Home.Args[0]; strings.Contains(command, "/") {
		if !path.IsAbs(command) {
			command = fs.Home.Folder + "/" + command
		}
		if abs, err := home.Follow(command, followLink, fs.entry); err == nil {
			paths = append(paths, abs)
		}
	}
	for _, abs := range slices.Compact(paths) {
		name, inFolder := fs.folderName(abs)
		if !inFolder {
			continue
		}
		info, err := fs.Files.Stat(name)
		if _, refused := err.(folder.Error); err != nil && !refused {
			return err
		} else if err == nil && info.Given && !fs.Home.IsExecutable(info) {
			return failure("it was given another %.100q than its program's, and a job cannot bring its own executable: make a program, or an exec, of each build", name)
		}
	}
	return fs.checkScripts()
}

// checkScripts does the same for a script. The job's own runs, but with the interpreter and the options of the lab's #! line.
func (fs *fileSystem) checkScripts() error {
	for _, script := range fs.Home.Args[1:] {
		if !strings.Contains(script, "/") {
			continue
		} else if !path.IsAbs(script) {
			script = fs.Home.Folder + "/" + script
		}
		abs, err := home.Follow(script, followLink, fs.entry)
		name, inFolder := fs.folderName(abs)
		if err != nil || !inFolder {
			continue
		}
		info, err := fs.Files.Stat(name)
		if _, refused := err.(folder.Error); err != nil && !refused {
			return err
		} else if err != nil || info.Dir {
			continue
		}
		line := fs.Home.ScriptLine(script)
		if line == nil {
			continue
		}
		given := make([]byte, len(line))
		if _, err := fs.Files.ReadAt(name, given, 0); err != nil {
			return err
		} else if !bytes.Equal(given, line) {
			return failure("it was given a %.100q with another #! line than its program's: name the interpreter in the command, or make a program of each script", name)
		}
	}
	return nil
}
