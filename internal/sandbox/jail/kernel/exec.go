package kernel

import (
	"bytes"
	"cmp"
	"debug/elf"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// These are as in Linux: the bytes of one argument and of all, those of a #! line, and how often one script may name another.
const maxWordBytes, maxListBytes, scriptLineBytes, maxScripts = 128 << 10, 2 << 20, 256, 4

// maxCommandBytes is how much of its arguments a process finds in /proc.
const maxCommandBytes = 4096

// isAbsent reports whether an exec fails as on a machine that lacks the command. Python's libraries run these only to
// describe the machine or its fonts, and do without them. A script that needs one gets an exception, where a shell would go on.
func (p *Process) isAbsent(command string) bool {
	isPython := strings.HasPrefix(path.Base(p.Executable()), "python")
	return (command == "lscpu" || command == "fc-list") && (isPython || p.job.LacksUname) || command == "uname" && p.job.LacksUname
}

// errNoReturn is the answer to a call that leaves the thread with other registers, or none.
var errNoReturn = errors.New("the call does not return")

func (p *Process) exec(from, fileAddr, argsAddr, variablesAddr uint64) error {
	if p.job.Host == nil {
		return otherProcess()
	}
	name, err := p.text(fileAddr)
	if err != nil || p.isAbsent(path.Base(name)) {
		return cmp.Or[error](err, noSuchFile)
	}
	abs, err := p.paths.resolve(from, fileAddr, followLink)
	if err != nil {
		return err
	}
	file, before, err := p.findExecutable(abs, name, maxScripts)
	if err != nil {
		return err
	}
	executable, err := p.fs.executableOf(file)
	if err != nil {
		return err
	}
	args, err := p.words(argsAddr, false)
	if err != nil {
		return err
	} else if len(args) == 0 {
		args = []string{""}
	}
	if before != nil {
		args = append(before, args[1:]...)
	}
	variables, err := p.words(variablesAddr, true)
	if err != nil {
		return err
	}
	if !p.fs.Home.BindsLazily && !slices.Contains(variables, bindNow) {
		variables = append(variables, bindNow)
	}
	img, err := p.job.Host.Image(executable)
	if err != nil {
		return err
	}
	p.Path = []byte(p.fs.pathOf(string(file.Name)))
	return cmp.Or(tooLate(p.become(img, name, args, variables)), errNoReturn)
}

// tooLate is for an error that comes when the process can no longer be told of one.
func tooLate(err error) error {
	err = answerForHome(err)
	_, isRefusal := errors.AsType[folder.Error](err)
	if _, isNumber := err.(errno); isRefusal || isNumber {
		return failure("one of its processes could not write or close its files: %v", err)
	}
	return err
}

// findExecutable follows #! lines. For a script, it returns the arguments that take the place of the first.
func (p *Process) findExecutable(abs, spelled string, scriptsLeft int) (executable *openFile, args []string, err error) {
	f, err := p.paths.find(abs)
	if err != nil {
		return nil, nil, err
	} else if f.Kind != regular && f.Kind != library || !p.fs.permits(f, toExecute) {
		return nil, nil, denied
	}
	head := make([]byte, scriptLineBytes)
	if _, err := p.readAt(f, head, 0); err != nil {
		return nil, nil, err
	}
	if bytes.HasPrefix(head, []byte(elf.ELFMAG)) {
		return f, nil, nil
	}
	if args = scriptLine(string(head)); args == nil {
		return nil, nil, notExecutable
	} else if scriptsLeft < 0 {
		return nil, nil, tooManyLinks
	}
	interpreter := args[0]
	if !path.IsAbs(interpreter) {
		dir, rest, err := p.paths.startOf(workingDirectory, interpreter)
		if err != nil {
			return nil, nil, err
		} else if isRemoved(dir) {
			return nil, nil, denied
		}
		interpreter = dir + "/" + rest
	}
	if interpreter, err = p.fs.follow(interpreter, followLink); err != nil {
		return nil, nil, err
	}
	executable, before, err := p.findExecutable(interpreter, args[0], scriptsLeft-1)
	if before != nil {
		args = append(before, args[1:]...)
	}
	return executable, append(args, spelled), err
}

// scriptLine returns the interpreter that a file names, and the one argument that it may give to that.
func scriptLine(head string) []string {
	const blanks = " \t"
	line, isScript := strings.CutPrefix(head[:strings.IndexAny(head+"\n", "\n\x00")], "#!")
	if line = strings.Trim(line, blanks); !isScript || line == "" {
		return nil
	} else if end := strings.IndexAny(line, blanks); end >= 0 {
		return []string{line[:end], strings.TrimLeft(line[end:], blanks)}
	}
	return []string{line}
}

// executableOf returns the path at which the program has this file's code. A job cannot bring or make any of its own.
func (fs *fileSystem) executableOf(f *openFile) (string, error) {
	if f.Kind == library {
		return string(f.Name), nil
	}
	contents, err := fs.Files.Contents(string(f.Name))
	if name, ok := fs.Home.ExecutableWith(contents); ok || err != nil {
		return name, err
	}
	return "", failure("it ran %.100q, which it had made or been given, and a job can run only the executables of its program: build that one beforehand, and leave it out of --file", f.Name)
}

// words reads a list of strings, which ends in a null address. A variable that is withheld stays so.
func (p *Process) words(list uint64, areVariables bool) (words []string, err error) {
	for total := 0; list != 0; list += 8 {
		var addr uint64
		if err := p.mm.get(list, &addr); err != nil || addr == 0 {
			return words, err
		}
		word, isWithheld := p.markerAt(addr)
		if !isWithheld || !areVariables {
			word, err = p.textWithin(addr, maxWordBytes)
		}
		if total += 8 + len(word) + 1; err == nameTooLong || total > maxListBytes {
			return nil, listTooLong
		} else if err != nil {
			return nil, err
		}
		words = append(words, word)
	}
	return nil, nil
}

// become gives the process new memory, in which it is about to start a program.
func (p *Process) become(img *image.Image, file string, args, variables []string) error {
	memory, err := p.job.Host.Start(p.lane.id, img)
	if err != nil {
		return err
	}
	mm, old, spent := newAddressSpace(img, memory, p.fs), p.group.running, image.ProcessorTime(p.mm.memory)
	if p.Loan != nil {
		spent = 0
	}
	p.lane.clock.pass(startTime)
	p.lane.clock.start(mm, spent)
	if err := cmp.Or(p.leaveMemory(), p.closeAll(slices.Clone(p.fds.CloseOnExec))); err != nil {
		return err
	}
	p.forgetMemoryInProc()
	first := &thread{ID: p.group.id, Context: image.FirstContextAddr, BlockedSignals: old.BlockedSignals, Pending: old.Pending, Cores: old.Cores}
	first.setName([]byte(path.Base(file)))
	p.mm, p.group = mm, &threadGroup{id: first.ID, lane: p.lane, mm: mm, running: first, Threads: []*thread{first}}
	if p.lane.held.process == first.ID {
		p.lane.held = heldSends{}
	}
	p.resetHandlers()
	p.Timers = slices.DeleteFunc(p.Timers, func(t timer) bool { return t.ID != alarmID })
	command := strings.Join(args, "\x00")
	p.Command, p.InMPI, p.Copying = []byte(command[:min(len(command), maxCommandBytes-1)]+"\x00"), false, 0
	p.lane.charge(startBytes + mm.usedBytes())
	p.job.observed.Processes = max(p.job.observed.Processes, 1)

	random, r := make([]byte, randomBytes), memory.Registers()
	p.lane.random(random)
	*r = jail.Registers{Rip: img.Entry}.Canonical()
	return cmp.Or(p.fs.releaseUnmapped(), p.boot(r, string(random), file, args, variables), memory.SetFloats(jail.InitialFloats))
}
