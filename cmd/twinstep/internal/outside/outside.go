// Package outside runs a lab's executable with no jail, and finds where its files differ
// from those of another run. Two owners who agree prove only what the jail computes. This
// is how a lab learns that it is also what the program computes.
package outside

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	"github.com/twinstep/twinstep/internal/storage/spool"
	"github.com/twinstep/twinstep/internal/storage/workspace"
)

// A Job is one run of an executable.
type Job struct {
	// Home has the command, and what the job finds in its folder besides its inputs.
	Home *home.Tree
	// Root is the software that the lab has named, if any.
	Root home.Root
	// Typed, if set, is the command as the lab gave it. Linux then finds what it stands for, whatever Home has made of it.
	Typed []string
	// Args follow those of the command.
	Args, Env []string
	Stdin     []byte
	Inputs    []Input
	// Start is the record of the folder in which it goes on. It has last night's "stdout" and "stderr" only if it UsesStreams.
	Start       folder.Record
	UsesStreams bool
	// Timeout is zero for a job that may take any time.
	Timeout time.Duration
	// If PauseFor is set, all its processes stand still for that long, once it has run for PauseAfter.
	PauseAfter, PauseFor time.Duration
	// Cores is how many a worker would give it. That only changes the time that [Job.Run] reports.
	Cores int
	// OneCore shows the job one core, in place of all that we have.
	OneCore bool
	// HasMPI lets the job reach this machine's own ports, as the lab's MPI library does when it starts.
	HasMPI bool
	// Unconfined lets the job write wherever the lab may.
	Unconfined bool
	// AtOwnPath shows the job its copy at the path of the lab's folder, as an image always does. That needs a user namespace.
	AtOwnPath bool

	// afterFirst, if set, waits for the job's other processes.
	afterFirst func(hasFailed bool)
}

// An Input is the file or directory at Path, which the job has under Name.
type Input struct{ Name, Path string }

// KeeperCommand is the first argument with which a binary that uses this package must call [Keep].
const KeeperCommand = "outside-child"

// sharedMemory is where libraries make their semaphores.
const sharedMemory = "/dev/shm"

// rootSuffix makes, from the name of a run's folder, that of the directory below which it runs.
const rootSuffix = ".root"

// untouched is the modification time that an input's copy is given after the run, to tell it from the outputs.
var untouched = time.Unix(1e9, 0)

// Run runs the job in dir, which it creates with some files beside it, and returns how long that would take on a worker's cores. The job gets
// copies of its inputs, so it cannot change them. As in the jail, what it prints becomes
// the files "stdout" and "stderr".
func (j Job) Run(ctx context.Context, dir string) (time.Duration, error) {
	root, scratch := dir+rootSuffix, dir+".tmp"
	folder := root + j.Home.Folder
	err := errors.Join(os.MkdirAll(folder, 0o777), os.Mkdir(scratch, 0o777))
	for _, in := range j.Inputs {
		err = errors.Join(err, copyAll(filepath.Join(folder, in.Name), in.Path))
	}
	if err != nil {
		return 0, err
	}
	if command := j.Home.Args[0]; filepath.IsLocal(command) && j.sourceOf(filepath.Join("/", command)) != "" {
		os.Chmod(filepath.Join(folder, command), 0o777) // the jail has found it to be a copy of the lab's
	}
	top, err := os.OpenRoot(folder)
	if err != nil {
		return 0, err
	}
	defer top.Close()
	hidden, replaced, err := j.resume(top)
	if err != nil {
		return 0, err
	}
	inheritedLinks := linksIn(folder)
	// This comes last, because an input that was copied through one of its links would change the lab's files.
	if err := mirror(root, j.Home, j.Root, hidden, replaced); err != nil {
		return 0, err
	}
	inputs, err := j.setTimes(folder)
	if err != nil {
		return 0, err
	}
	j.giveLabsModes(folder, inputs)
	j.relabel(top, inputs)
	spool.GiveFarDates(inputs)
	seen := folder
	if j.AtOwnPath {
		seen = j.Home.Folder
	}
	if slices.Contains(j.Env, "HOME="+j.Home.Folder) {
		j.Env = append(slices.Clip(j.Env), "HOME="+seen)
	}
	j.Env = append(slices.Clip(j.Env), "PWD="+seen, "TMPDIR="+scratch)
	writable := []string{root, scratch, "/tmp", dir + ".stdout", dir + ".stderr"} // a script opens those two again, as /dev/stdout
	if !home.Within(sharedMemory, j.Home.Folder) {
		writable = append(writable, sharedMemory)
	}
	j.setDirectoryModes(folder, inputs, j.modeAtHome)
	labs, links := j.labsFiles(), linksIn(folder)
	maps.DeleteFunc(links, func(path string, _ fs.FileInfo) bool { return inheritedLinks[path] != nil })
	took, err := j.runIn(ctx, folder, dir+".", writable)
	for path, before := range labs {
		if after, missing := os.Lstat(path); missing != nil || !after.ModTime().Equal(before.ModTime()) {
			err = fmt.Errorf("it has changed your own %s, and not its copy of that", path) // and must not be run again
		}
	}
	j.setDirectoryModes(folder, inputs, func(string) fs.FileMode { return 0o755 }) // or they could not be removed
	for path, before := range inputs {
		if after, err := os.Lstat(path); err == nil && os.SameFile(before, after) && after.ModTime().Equal(before.ModTime()) {
			os.Chtimes(path, untouched, untouched)
		}
	}
	return took, cmp.Or(err, redirectLinks(folder, seen, links), settleLinks(folder, links), addStreams(folder, dir+"."), os.Rename(folder, dir))
}

// labsFiles describes, by path, the files of the lab's real folder that the job uses, unless it is kept from changing them.
func (j Job) labsFiles() map[string]fs.FileInfo {
	files := map[string]fs.FileInfo{}
	for path, e := range j.Home.Entries {
		if j.Unconfined && e.Kind == home.File && home.Within(j.Home.Folder, path) {
			if info, err := os.Lstat(path); err == nil {
				files[path] = info
			}
		}
	}
	return files
}

// setTimes gives the copies in a folder the times that they have in the jail, and returns them by path.
func (j Job) setTimes(folder string) (map[string]fs.FileInfo, error) {
	tree, copies := j.Home, map[string]fs.FileInfo{}
	return copies, filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Type() == fs.ModeSymlink {
			return err
		}
		name := tree.Folder + path[len(folder):]
		changed := time.Unix(0, tree.Began)
		if input := j.sourceOf(path[len(folder):]); input != "" {
			nanoseconds, _ := tree.TimeOf(name, home.DescribeFile(input))
			changed = time.Unix(0, nanoseconds)
		} else if e := tree.Entries[name]; e != nil {
			changed = time.Unix(0, e.Time)
		}
		if err := os.Chtimes(path, changed, changed); err != nil {
			return err
		}
		copies[path], err = os.Lstat(path)
		return err
	})
}

// giveLabsModes is for the copies of directories, which were made under the umask.
func (j Job) giveLabsModes(folder string, copies map[string]fs.FileInfo) {
	for path, info := range copies {
		if e := j.Home.Entries[j.Home.Folder+path[len(folder):]]; !info.IsDir() {
			continue
		} else if e == nil || e.Kind != home.Directory || e.Mode == 0 {
			os.Chmod(path, 0o755)
		} else if e.ReadOnly || e.Unreadable {
			os.Chmod(path, fileMode(e.Mode|0o700)) // setDirectoryModes takes away what the lab may not do
		} else {
			os.Chmod(path, fileMode(e.Mode))
		}
	}
}

// fileMode takes a mode as Linux has it.
func fileMode(mode uint32) fs.FileMode {
	return (&tar.Header{Mode: int64(mode & 0o3777)}).FileInfo().Mode()
}

// modeAtHome returns the mode with which the owner of a directory's copy may do what the lab may do with the real one.
func (j Job) modeAtHome(dir string) fs.FileMode {
	e := j.Home.Entries[dir]
	mode := fileMode(cmp.Or(e.Mode, 0o755))
	if e.ReadOnly {
		mode &^= 0o222
	}
	if e.Unreadable {
		mode &^= 0o444
	}
	if _, err := os.Lstat(dir + "/."); errors.Is(err, fs.ErrPermission) {
		mode &^= 0o111
	}
	return mode
}

// setDirectoryModes is for the copies of the directories that a job may not write to or list. One in which it is given a file is not among them.
func (j Job) setDirectoryModes(folder string, copies map[string]fs.FileInfo, modeOf func(dir string) fs.FileMode) {
	for path, before := range copies {
		name := path[len(folder):]
		hasInput := func(in Input) bool { return home.Within(name, filepath.Join("/", in.Name)) }
		if e := j.Home.Entries[j.Home.Folder+name]; e == nil || !e.ReadOnly && !e.Unreadable || !before.IsDir() || j.sourceOf(name) != "" || slices.ContainsFunc(j.Inputs, hasInput) {
			continue
		}
		if now, err := os.Lstat(path); err == nil && now.IsDir() && os.SameFile(before, now) {
			os.Chmod(path, modeOf(j.Home.Folder+name))
		}
	}
}

// sourceOf returns the path of the input that the job has under a name, which begins with a slash, or "".
func (j Job) sourceOf(name string) string {
	for _, in := range slices.Backward(j.Inputs) {
		if top := filepath.Join("/", in.Name); name != "" && home.Within(top, name) {
			path := in.Path + name[len(strings.TrimSuffix(top, "/")):]
			if _, err := os.Stat(path); err == nil {
				return path
			}
		}
	}
	return ""
}

// addStreams moves what the job has printed into its folder. An empty stream gives way to a file that the job has written.
func addStreams(folder, prefix string) (err error) {
	for _, name := range []string{"stdout", "stderr"} {
		printed, statErr := os.Stat(prefix + name)
		own, ownErr := os.Lstat(filepath.Join(folder, name))
		if statErr == nil && (printed.Size() > 0 || ownErr != nil || own.Mode().Type() == fs.ModeSymlink || own.ModTime().Equal(untouched)) {
			err = cmp.Or(err, os.Rename(prefix+name, filepath.Join(folder, name)))
		}
	}
	return err
}

// runIn keeps the job's three streams outside its folder, in files whose paths begin with prefix.
func (j Job) runIn(ctx context.Context, dir, prefix string, writable []string) (time.Duration, error) {
	stdout, err := os.Create(prefix + "stdout")
	if err != nil {
		return 0, err
	}
	defer stdout.Close()
	stderr, err := os.Create(prefix + "stderr")
	if err != nil {
		return 0, err
	}
	defer stderr.Close()
	// Standard input is a file, as it is in the jail, unless the lab's was a pipe. Fortran models rewind it, which a pipe does not allow.
	if err := os.WriteFile(prefix+"stdin", j.Stdin, 0o666); err != nil {
		return 0, err
	}
	stdin, err := os.Open(prefix + "stdin")
	if err != nil {
		return 0, err
	}
	defer stdin.Close()
	if j.Timeout > 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, j.Timeout)
		defer cancel()
	}
	cmd := exec.CommandContext(ctx, j.Home.Executable) // which the job's PATH has led to
	if cmd.Args, cmd.Env, cmd.Dir = slices.Concat(j.Home.Args, j.Args), j.Env, dir; strings.Contains(cmd.Args[0], "/") {
		cmd.Path = cmd.Args[0]
	}
	if j.runsAsTyped(dir) {
		cmd.Path, cmd.Args = starter, slices.Concat([]string{starter, "--"}, j.Typed, j.Args)
	}
	cmd.Stdin, cmd.Stdout, cmd.Stderr = stdin, stdout, stderr
	if j.Home.InputIsPipe(j.Stdin) {
		cmd.Stdin = bytes.NewReader(j.Stdin)
	} else if len(j.Stdin) == 0 && j.Home.Waiting.IsDevice {
		cmd.Stdin = nil // which is /dev/null
	}
	if j.Unconfined {
		writable = nil
	}
	took, err := j.runKept(cmd, writable, prefix)
	if err != nil {
		return 0, fmt.Errorf("%w%s", err, lastWords(stderr))
	}
	return took, nil
}

// starter looks for a command in the job's own PATH.
const starter = "/usr/bin/env"

// runsAsTyped is false in an image, which may have no starter, and for a script that only its interpreter could run.
func (j Job) runsAsTyped(dir string) bool {
	if _, err := os.Stat(starter); err != nil || len(j.Typed) == 0 || j.Root.HostPath(starter) != starter || strings.Contains(j.Typed[0], "=") {
		return false
	}
	command := j.Typed[len(j.Typed)-1]
	if !strings.Contains(command, "/") {
		return true
	} else if !filepath.IsAbs(command) {
		command = hostpath.Join(dir, command)
	}
	_, err := exec.LookPath(command)
	return err == nil
}

func lastWords(stderr *os.File) string {
	const maxBytes = 240
	end := make([]byte, maxBytes)
	size, _ := stderr.Seek(0, io.SeekEnd)
	n, _ := stderr.ReadAt(end, max(0, size-maxBytes))
	if words := strings.Fields(string(end[:n])); len(words) > 0 {
		return "; its last words were: " + strings.Join(words, " ")
	}
	return ""
}

// copyAll follows links, as the packing of inputs does. To copy one would let the job write through it.
func copyAll(to, from string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	if inside, err := source.ReadDir(0); err == nil {
		err = os.MkdirAll(to, 0o777)
		for _, entry := range inside {
			if !workspace.IsBookkeeping(entry.Name()) {
				err = errors.Join(err, copyAll(filepath.Join(to, entry.Name()), hostpath.Join(from, entry.Name())))
			}
		}
		return err
	}
	if err := os.MkdirAll(filepath.Dir(to), 0o777); err != nil {
		return err
	}
	info, err := source.Stat()
	isProgram := err == nil && info.Mode()&0o111 != 0
	if isProgram { // a process that another goroutine started now would have the copy open, and Linux then refuses to run that
		defer holdForks()()
	}
	copied, err := os.Create(to)
	if err != nil {
		return err
	}
	if copied.Chmod(0o644); isProgram && info.Mode()&0o100 != 0 { // it may replace an earlier input
		copied.Chmod(0o755)
	}
	_, err = io.Copy(copied, source)
	return errors.Join(err, copied.Close())
}
