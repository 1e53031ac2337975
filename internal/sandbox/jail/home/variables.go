package home

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// No variable's value travels unless the lab has named it or it is part of the [Session], and a program reads one with no system call. So a job gets the
// names of the lab's other variables, and in place of each value a page that it may not touch. To read one fails the job.
//
// The trial may read them, and finds them empty. Those that it reads are then taken out, and it runs again. Some programs
// copy all of their environment when they start. Nothing can be seen of what they do with the copy, except in Python (python.go) and bash,
// so the lab must say which variables they need. See [Recorder.CopiedVariables].

const (
	maxWithheld = 1024
	// decoy is a variable that no program asks for by name.
	decoy = "TWINSTEP_NO_SUCH_VARIABLE"
)

// MarkerPrefix begins the value of a [Marker], and its name follows.
const MarkerPrefix = "withheld-by-twinstep:"

// Marker returns the NAME=VALUE that stands for a withheld variable as it passes from one process to the next. That of a function asks the jail, as Python does.
func Marker(name string) string {
	if IsFunction(name) {
		return name + "=() { builtin test -r '" + PythonAsks + name + "'\n}"
	}
	return name + "=" + MarkerPrefix + name
}

// IsFunction reports whether a variable is a function that bash has exported.
func IsFunction(name string) bool { return strings.HasPrefix(name, "BASH_FUNC_") }

// Withhold is told, before the trial, the names of the variables that are set here and do not travel.
// One that is empty has no value to keep, so it travels if the trial reads it.
func (r *Recorder) Withhold(names []string, isEmpty func(name string) bool) error {
	r.isEmpty = isEmpty
	if len(names) > maxWithheld && r.MayCopyVariables {
		names = nil
	} else if len(names) > maxWithheld {
		return fmt.Errorf("%d variables are set here, and a job can be kept from missing only %d: name those that the model needs with --env, and add --clean-env", len(names), maxWithheld)
	}
	if r.Withheld = nil; len(names) > 0 {
		r.Withheld = slices.Concat([]string{decoy}, names)
	}
	return nil
}

// ReadWithheld is told that the program reads the value of one of those.
func (t *Tree) ReadWithheld(name string) error {
	switch {
	case t.recorder != nil:
		t.recorder.touched, t.recorder.Changed = append(t.recorder.touched, name), true
		return nil
	case name == decoy:
		return errors.New("it read all of its variables, and its trial did not: name those that it needs with --env, and add --clean-env")
	}
	return fmt.Errorf("it read the variable %s, which is set on the lab's machine and does not travel: give --env %[1]s, or put `env -u %[1]s` before twinstep", name)
}

// AwaitLayout is for a question that depends on the names of a library's functions, which are known only once that has its place.
// It reports whether this is a trial, which then has another pass.
func (t *Tree) AwaitLayout() bool {
	if t.recorder == nil || !t.recorder.Changed {
		return false
	}
	t.recorder.awaitsLayout = true
	return true
}

// HidesWithheld reports whether a job that begins to go through its variables is to find none of the withheld ones.
func (t *Tree) HidesWithheld() bool { return t.MayCopyVariables && t.recorder == nil }

// EndPass follows each run of the trial.
func (r *Recorder) EndPass() {
	if r.awaitsLayout && !slices.Contains(r.touched, decoy) { // the next pass may show that the program had copied them all before it read these
		r.touched = nil
	}
	r.onlyLoaded, r.awaitsLayout = len(r.touched) == 0 && !r.awaitsLayout, false
	r.endPassOfPython()
	if r.chooseBinding() {
		r.Changed, r.onlyLoaded = true, false
	}
	readsAll := slices.Contains(r.touched, decoy)
	r.Withheld = slices.DeleteFunc(r.Withheld, func(name string) bool {
		travels := r.isEmpty(name) && (readsAll || r.PythonReadsAll || slices.Contains(r.touched, name))
		if travels {
			r.Variables, r.Changed, r.onlyLoaded = append(r.Variables, name+"="), true, false
			r.touched = slices.DeleteFunc(r.touched, func(read string) bool { return read == name })
		}
		return travels
	})
	if readsAll || r.PythonReadsAll {
		r.copied = append(r.copied, r.Withheld...)
	}
	if readsAll {
		r.Withheld, r.touched = nil, nil
	}
	r.Withheld = slices.DeleteFunc(r.Withheld, func(name string) bool { return slices.Contains(r.touched, name) })
	r.ReadVariables, r.touched = append(r.ReadVariables, r.touched...), nil
}

// CopiedVariables returns, in order, the withheld variables that the trial has gone through all at once. A job may miss any of them unseen.
func (r *Recorder) CopiedVariables() []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(r.copied))), func(name string) bool { return name == decoy || IsFunction(name) })
}
