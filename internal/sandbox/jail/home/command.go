package home

import (
	"bytes"
	"cmp"
	"debug/elf"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// NewRecorder finds a command's executable as a shell and Linux would, through PATH and #! lines.
// The command runs in the current directory, with these variables as NAME=VALUE on top of its session's.
func NewRecorder(command string, session *Session, variables []string, options Options) (*Recorder, error) {
	folder, err := workingFolder()
	if err != nil {
		return nil, err
	}
	if folder == "/" || IsMadeUp(folder) {
		return nil, fmt.Errorf("a job cannot run in %s: go to another directory", folder)
	}
	r := &Recorder{Options: options, OldOutputs: map[string]bool{}, opened: map[string]bool{}, links: map[string]string{}, byPath: map[string]string{}, hooked: map[string]Hook{}, linkages: map[string]*linkage{}}
	r.Tree = &Tree{Folder: folder, Began: time.Now().UnixNano(), Session: session, Variables: variables, StackBytes: raisedStackBytes(), Entries: map[string]*Entry{}, Programs: map[string]*Program{}}
	r.recorder = r
	for _, dir := range []string{folder, scratchDirectory, SharedMemory} { // those that a job can write to
		if _, err := r.Find(dir); err != nil {
			return nil, err
		}
	}
	return r, r.findCommand(command)
}

// findCommand sets the tree's executable, linker and arguments.
func (r *Recorder) findCommand(command string) error {
	found, err := r.onPath(command)
	if err != nil {
		return err
	}
	r.Args = []string{found}
	const maxScripts = 4 // as in Linux
	for scripts := range maxScripts + 1 {
		name, data, err := r.contents(r.Args[0])
		if err != nil {
			return err
		}
		line, isScript := bytes.CutPrefix(data, []byte("#!"))
		if !isScript {
			if r.Executable = name; scripts == 0 && found != command && path.IsAbs(found) {
				r.Args[0], r.FoundIn = command, path.Dir(found) // programs print the name that was typed
			}
			return r.findLinker()
		}
		line, _, _ = bytes.Cut(line, []byte("\n"))
		interpreter, err := r.interpreter(string(line))
		if err != nil {
			return fmt.Errorf("the #! line of %s: %w", name, err)
		}
		r.Args = append(interpreter, r.Args...)
	}
	return fmt.Errorf("the #! line of %s leads through too many scripts", command)
}

func workingFolder() (string, error) {
	folder, err := os.Getwd()
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(folder)
}

// fromFolder makes a path absolute, and leaves its links and dots alone.
func (t *Tree) fromFolder(name string) string {
	if path.IsAbs(name) {
		return name
	}
	return t.Folder + "/" + name
}

// onJobsPath returns where a job's shell would find a command, or "".
func (r *Recorder) onJobsPath(command string) string {
	dirs, _ := r.variable("PATH")
	return r.lookInTree(dirs, command)
}

func (r *Recorder) lookInTree(dirs, command string) string {
	for _, dir := range filepath.SplitList(dirs) {
		found := strings.TrimSuffix(cmp.Or(dir, "."), "/") + "/" + command
		if _, e, err := r.locate(r.fromFolder(found)); err == nil && e.Executable {
			return found
		}
	}
	return ""
}

// onPath gives a command its whole path.
func (r *Recorder) onPath(command string) (found string, err error) {
	if strings.Contains(command, "/") {
		return command, nil
	} else if r.Root.Dir != "" {
		if found := r.onJobsPath(command); found != "" {
			r.byPath[command] = found
			return found, nil
		}
		return "", fmt.Errorf("%s is not in the PATH that a job has with %s", command, r.Root.Dir)
	}
	if dirs, _ := r.variable("PATH"); slices.Contains(r.Variables, "PATH="+dirs) {
		if r.byPath[command] = lookIn(dirs, command); r.byPath[command] == "" {
			return "", fmt.Errorf("%s is not in the PATH that the job is given. %s", command, aboutOtherBuilds)
		}
		return r.byPath[command], nil
	}
	found, err = exec.LookPath(command)
	switch _, here := os.Stat(command); {
	case errors.Is(err, exec.ErrDot):
		return "./" + path.Clean(found), nil
	case err != nil && here == nil:
		return "", fmt.Errorf("%s is not in your PATH: write ./%[1]s", command)
	case err != nil:
		return "", fmt.Errorf("%s is not in your PATH", command)
	}
	return found, nil
}

const aboutOtherBuilds = "If PATH is to give each member its own, put `env` before the command, and --include them all"

// lookIn returns where a shell with this PATH would find a command, or "".
func lookIn(dirs, command string) string {
	for dir := range strings.SplitSeq(dirs, ":") {
		if found, err := exec.LookPath(strings.TrimSuffix(cmp.Or(dir, "."), "/") + "/" + command); err == nil {
			return found
		}
	}
	return ""
}

// CheckPath refuses a job with these variables of its own, if their PATH leads to another command or interpreter than the program's.
func (r *Recorder) CheckPath(variables []string) error {
	for _, variable := range variables {
		dirs, isPath := strings.CutPrefix(variable, "PATH=")
		for command, found := range r.byPath {
			if isPath && r.lookUp(dirs, command) != found {
				return fmt.Errorf("with PATH=%.200s, %s is not %s, which all members would run. %s", dirs, command, found, aboutOtherBuilds)
			}
		}
	}
	return nil
}

func (r *Recorder) lookUp(dirs, command string) string {
	if r.Root.Dir != "" {
		return r.lookInTree(dirs, command)
	}
	return lookIn(dirs, command)
}

// startOf returns enough of a file to tell what it is.
func (r *Recorder) startOf(name string) ([]byte, error) {
	start := make([]byte, MaxPathBytes)
	n, err := r.ReadAt(name, start, 0)
	return start[:n], err
}

// contents returns the real path of a file, and its start.
func (r *Recorder) contents(given string) (name string, data []byte, err error) {
	name, e, err := r.locate(r.fromFolder(given))
	if err != nil {
		return "", nil, err
	}
	if e.Kind != File || e.Unreadable {
		return "", nil, fmt.Errorf("there is no file %s that you can read", given)
	}
	data, err = r.startOf(name)
	return name, data, err
}

// interpreter reads a #! line. It does the plain work of env itself, so that the interpreter is the program's executable.
func (r *Recorder) interpreter(line string) ([]string, error) {
	words := strings.Fields(line)
	if len(words) == 0 {
		return nil, errors.New("it is empty")
	}
	isOption := func(word string) bool { return strings.HasPrefix(word, "-") && word != "-S" }
	if path.Base(words[0]) != "env" || strings.ContainsAny(line, `"'\$`) || slices.ContainsFunc(words[:min(len(words), 3)], isOption) {
		if rest := strings.TrimSpace(strings.TrimSpace(line)[len(words[0]):]); rest != "" {
			return []string{words[0], rest}, nil // Linux makes one argument of it
		}
		return words, nil
	}
	if words = words[1:]; len(words) > 0 && words[0] == "-S" {
		words = words[1:]
	}
	for len(words) > 0 && strings.Index(words[0], "=") > 0 {
		r.Variables, words = append(r.Variables, words[0]), words[1:]
	}
	if len(words) == 0 {
		return nil, errors.New("twinstep cannot follow it, so give the interpreter as the command, and the script as its argument")
	}
	var err error
	words[0], err = r.onPath(words[0])
	return words, err
}

func (r *Recorder) findLinker() error {
	files, err := r.CodeOf(r.Executable, math.MaxUint64)
	if r.Linker = files.Linker; err == Obstacle(Missing) {
		linker, _ := image.LinkerOf(files.Executable)
		return fmt.Errorf("there is no file %s that you can read", linker)
	} else if err != nil {
		return fmt.Errorf("%s: %w", r.Args[0], err)
	}
	return nil
}

// isLibrary reports whether a file with this start is code that a program could load.
func (t *Tree) isLibrary(name string, start []byte) bool {
	const typeOffset = 16
	if len(start) <= typeOffset || !bytes.HasPrefix(start, []byte(elf.ELFMAG)) || elf.Type(start[typeOffset]) != elf.ET_DYN {
		return false
	}
	data, _ := t.code(name, new(uint64(math.MaxUint64)))
	_, err := image.LinkerOf(data)
	return err == nil
}
