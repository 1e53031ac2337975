package kernel

import (
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// The first is the process's name. Both are the command and folder of a program that has had no trial.
const programName, usualFolder = "model", "/job"

// bindNow keeps the dynamic linker from writing over the stack. See [home.Tree.BindsLazily].
const bindNow = "LD_BIND_NOW=1"

// Environment is that of every program, except for the variables of its session and those that the lab has named.
var Environment = []string{
	"MALLOC_ARENA_MAX=1",         // or glibc would take 128 MiB of the heap for each thread
	"GFORTRAN_ERROR_BACKTRACE=0", // it would push the error itself out of the last words
	"GODEBUG=asyncpreemptoff=1",  // or Go would interrupt its own threads with signals
	"PYTHONDONTWRITEBYTECODE=1",  // Python's compiled modules would count as outputs
}

// Variables returns the environment of a program with this tree.
func Variables(tree *home.Tree) []string {
	all := slices.Concat(Environment, tree.JobsSession().Variables)
	if !tree.BindsLazily {
		all = append(all, bindNow)
	}
	if labs := tree.JobsSession().Machine; labs != nil && labs.StackSize != "" {
		all = append(all, home.StackVariable+"="+labs.StackSize)
	}
	if runsJulia(tree) {
		all = append(all, oneJuliaThread)
	}
	if tree.Began != 0 {
		all = append(all, "PWD="+tree.Folder)
	}
	all = append(all, tree.Variables...)
	values := map[string]string{}
	for _, variable := range all {
		name, _, _ := strings.Cut(variable, "=")
		values[name] = variable
	}
	return slices.Sorted(maps.Values(values))
}

// command returns all of the process's arguments, its name first.
func (p *Process) command() []string {
	if len(p.Command) > 0 {
		return strings.Split(string(p.Command[:len(p.Command)-1]), "\x00")
	}
	return slices.Concat(p.fs.Home.Args, p.job.Args)
}

// Boot puts on the stack what Linux would: arguments, environment and auxiliary vector.
func (p *Process) Boot(r *jail.Registers) error {
	if p.fs.Home.Script != "" && len(p.job.Args) == 0 {
		return failure(`it has no arguments, but its trial had %.200q among them: a job's "args" replace all of the trial's, so repeat those that it needs`, p.fs.Home.Script)
	}
	p.lane.clock.set()
	image.AddProcessorTime(p.mm.memory, p.lane.clock.startUpTime())
	return p.boot(r, p.job.firstRandomBytes(), p.firstFile(), p.command(), p.firstVariables())
}

// firstFile returns the path that the lab's shell would have given to execve. A script's comes after its interpreters.
func (p *Process) firstFile() string {
	name := p.fs.Home.Args[len(p.fs.Home.Args)-1]
	if p.fs.Home.FoundIn != "" {
		return path.Join(p.fs.Home.FoundIn, name)
	}
	return name
}

// randomBytes is how many Linux leaves on the stack.
const randomBytes = 16

// A startingText has the addresses of what is at the top of a new stack: random bytes, which the arguments follow, then the variables, and the name of the file.
type startingText struct{ Random, Variables, File uint64 }

func (mm *addressSpace) placeText(file string, args, variables []string) (at startingText) {
	sizeOf := func(words ...string) (size uint64) {
		for _, word := range words {
			size += uint64(len(word)) + 1
		}
		return size
	}
	at.File = mm.image.Stack.End() - sizeOf(file)
	at.Variables = at.File - sizeOf(variables...)
	at.Random = at.Variables - sizeOf(args...) - randomBytes
	return at
}

// startingText needs no state until the process has called exec.
func (p *Process) startingText() startingText {
	if len(p.Command) > 0 {
		return p.Text
	}
	variables, _ := p.sortOutWithheld(p.firstVariables())
	return p.mm.placeText(p.firstFile(), p.command(), variables)
}

func (p *Process) boot(r *jail.Registers, random, file string, args, variables []string) error {
	variables, indices := p.sortOutWithheld(variables)
	withheld, err := p.placeWithheld(indices)
	if err != nil {
		return err
	}
	text := random + strings.Join(slices.Concat(args, variables, []string{file}), "\x00") + "\x00"
	at := p.mm.placeText(file, args, variables)
	if len(p.Command) > 0 {
		p.Text = at
	}
	words, next := []uint64{uint64(len(args))}, at.Random+randomBytes
	for i, list := range [][]string{args, variables} {
		for _, s := range list {
			words, next = append(words, next), next+uint64(len(s))+1
		}
		if i == 1 {
			words = append(words, withheld...)
		}
		words = append(words, 0)
	}
	words = append(words, p.auxiliaryVector(at)...)
	r.Rsp = (at.Random - uint64(8*len(words))) &^ 15
	if p.mm.put(at.Random, []byte(text)) != nil || p.mm.put(r.Rsp, words) != nil {
		return &jail.Failure{Reason: "its arguments do not fit on its stack"}
	}
	return nil
}

func (p *Process) auxiliaryVector(at startingText) (words []uint64) {
	const (
		atPhdr, atPhent, atPhnum, atPagesz, atBase, atEntry = 3, 4, 5, 6, 7, 9
		atUID, atEUID, atGID, atEGID                        = 11, 12, 13, 14
		atClktck, atSecure, atRandom, atExecfn              = 17, 23, 25, 31
	)
	user, group := uint64(p.fs.user()), uint64(p.fs.group())
	exe := p.mm.image.Executable
	if p.mm.image.Linker != nil {
		words = append(words, atBase, p.mm.image.Linker.Base)
	}
	return append(words, atPhdr, exe.Headers, atPhent, 56, atPhnum, exe.HeaderCount, atPagesz, image.PageBytes, atEntry, exe.Entry,
		atUID, user, atEUID, user, atGID, group, atEGID, group, atClktck, 100, atSecure, 0, atRandom, at.Random, atExecfn, at.File, 0, 0)
}
