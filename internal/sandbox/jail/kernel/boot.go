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

const bindNow = "LD_BIND_NOW=1"

// Environment is that of every program, except for the variables of its session and those that the lab has named.
var Environment = []string{
	// A missing symbol then fails the job at once. Binding a function at its first call would
	// also write over the stack, where old Fortran keeps variables.
	bindNow,
	"MALLOC_ARENA_MAX=1",         // or glibc would take 128 MiB of the heap for each thread
	"GFORTRAN_ERROR_BACKTRACE=0", // it would push the error itself out of the last words
	"GODEBUG=asyncpreemptoff=1",  // or Go would interrupt its own threads with signals
	"PYTHONDONTWRITEBYTECODE=1",  // Python's compiled modules would count as outputs
}

// Variables returns the environment of a program with this tree.
func Variables(tree *home.Tree) []string {
	all := slices.Concat(Environment, tree.JobsSession().Variables)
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

func (p *Process) boot(r *jail.Registers, random, file string, args, variables []string) error {
	variables, withheld, err := p.placeWithheld(variables)
	if err != nil {
		return err
	}
	text := random + strings.Join(slices.Concat(args, variables, []string{file}), "\x00") + "\x00"
	textAddr := p.mm.image.Stack.End() - uint64(len(text))
	words, next := []uint64{uint64(len(args))}, textAddr+randomBytes
	for i, list := range [][]string{args, variables} {
		for _, s := range list {
			words, next = append(words, next), next+uint64(len(s))+1
		}
		if i == 1 {
			words = append(words, withheld...)
		}
		words = append(words, 0)
	}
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
	words = append(words, atPhdr, exe.Headers, atPhent, 56, atPhnum, exe.HeaderCount, atPagesz, image.PageBytes, atEntry, exe.Entry,
		atUID, user, atEUID, user, atGID, group, atEGID, group, atClktck, 100, atSecure, 0, atRandom, textAddr, atExecfn, next, 0, 0)
	r.Rsp = (textAddr - uint64(8*len(words))) &^ 15
	if p.mm.put(textAddr, []byte(text)) != nil || p.mm.put(r.Rsp, words) != nil {
		return &jail.Failure{Reason: "its arguments do not fit on its stack"}
	}
	return nil
}
