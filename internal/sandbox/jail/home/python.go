package home

import (
	"bytes"
	"cmp"
	"path"
	"strings"
)

// Python copies its whole environment when it starts, and looks in the copy from then on. So the jail keeps the withheld
// variables from it while it copies, and the first module that it loads gets a few more lines. With those, it tells the jail
// when it has finished, and then of each name that the copy lacks. That also works with -I and -S, unlike sitecustomize.

// PythonAsks begins the path that Python gives to access. A variable's name follows, or nothing once it has made its copy,
// or PythonAll if the program goes through that copy, as it does to make one of its own. A prefix follows that if the
// caller is known to heed only the names that have it, as the settings of numba and tqdm do.
const PythonAsks, PythonAll = "/proc/self/twinstep/variable=", "="

const pythonLines = `

def _twinstep():
    import posix, sys
    access, settled = posix.access, set()

    class Variables(dict):
        def __missing__(self, name):
            if name and name not in settled and b"\0" not in name:
                settled.add(name)
                access(b"` + PythonAsks + `" + name, 0)
            raise KeyError(name)

        def __setitem__(self, name, value):
            settled.add(name)
            dict.__setitem__(self, name, value)

        def get(self, name, default=None):
            try:
                return self[name]
            except KeyError:
                return default

        def __iter__(self):
            caller = sys._getframe()
            for _ in range(3):  # past os.environ and its items()
                caller = caller.f_back or caller
            module, prefix = caller.f_globals.get("__name__"), ""
            if module == "numba.core.config" and caller.f_code.co_name == "update":
                prefix = "NUMBA_"
            elif module == "tqdm.utils":
                prefix = str(caller.f_locals.get("prefix", ""))
            access(b"` + PythonAsks + PythonAll + `" + prefix.encode(), 0)
            return dict.__iter__(self)

    posix.environ.pop(b"` + decoy + `", None)
    posix.environ = Variables(posix.environ)
    access(b"` + PythonAsks + `", 0)


_twinstep()
del _twinstep
`

// Python 2 loads os before any package, and that makes a second copy.
const python2Lines = `

def _twinstep():
    import posix
    access, settled = posix.access, set()

    class Variables(dict):
        def __contains__(self, name):
            if not dict.__contains__(self, name) and isinstance(name, basestring) and name and name not in settled and "\0" not in name:
                settled.add(name)
                access("` + PythonAsks + `" + name, 0)
            return dict.__contains__(self, name)

        def __missing__(self, name):
            name in self
            raise KeyError(name)

        def __setitem__(self, name, value):
            settled.add(name)
            dict.__setitem__(self, name, value)

        def get(self, name, default=None):
            return self[name] if name in self else default

    def telling(method):
        return lambda self: (access("` + PythonAsks + PythonAll + `", 0), method(self))[1]

    for method in "__iter__", "keys", "items", "iterkeys", "iteritems":
        setattr(Variables, method, telling(getattr(dict, method)))
    environ.data.pop("` + decoy + `", None)
    environ.data = Variables(environ.data)
    access("` + PythonAsks + `", 0)


_twinstep()
del _twinstep
`

const pythonsFirstPackage = "/encodings/"

func isCalledPython(executable string) bool {
	name := path.Base(executable)
	return name == "python" || strings.HasPrefix(name, "python2") || strings.HasPrefix(name, "python3")
}

// IsInPythonsFirstPackage is true of that module, and of its compiled form, which Python then takes to be stale.
func (t *Tree) IsInPythonsFirstPackage(name string) bool {
	library, _, found := strings.Cut(name, pythonsFirstPackage)
	return found && strings.HasPrefix(path.Base(library), "python3")
}

// IsPythonsNewCache is true of the file in which Python tries to save that module again, if -I or -E makes it overlook
// PYTHONDONTWRITEBYTECODE. Its name ends in an address, so no trial can foresee it.
func (t *Tree) IsPythonsNewCache(name string) bool {
	return strings.Contains(name, pythonsFirstPackage+"__pycache__/__init__.") && strings.Contains(path.Base(name), ".pyc.") && t.IsInPythonsFirstPackage(name)
}

// pythonLinesFor returns those that are added to a file, if any.
func pythonLinesFor(name string) string {
	library, isFirst := strings.CutSuffix(name, pythonsFirstPackage+"__init__.py")
	if isFirst && strings.HasPrefix(path.Base(library), "python3") {
		return pythonLines
	} else if strings.HasSuffix(name, "/python2.7/os.py") {
		return python2Lines
	}
	return ""
}

// runsAnyPython reports whether the trial has loaded an interpreter so far, or a job may find one in the root.
func (r *Recorder) runsAnyPython() bool {
	for other, code := range r.Entries {
		isProgram := r.Programs[other] != nil
		if code.Sent && strings.HasPrefix(path.Base(other), "libpython") || isProgram && (isCalledPython(other) || bytes.Contains(code.Data, []byte("Py_Initialize"))) {
			return true
		}
	}
	return r.assumesPython || r.Root.Dir != ""
}

// ReadAllInPython is told that the program goes through all of Python's copy. It may do so only if the trial did.
func (t *Tree) ReadAllInPython() error {
	if t.recorder != nil {
		t.PythonReadsAll = true
	} else if !t.PythonReadsAll && !t.MayCopyVariables && len(t.Withheld) > 1 {
		return t.ReadWithheld(decoy)
	}
	return nil
}

// A Hook says what trials have shown of an executable and those lines. Until they have, its name decides.
type Hook uint8

const (
	hookRuns  Hook = iota + 1
	hookFails      // it has its modules in an archive, or does not check the compiled ones
)

func (t *Tree) isHooked(executable string) bool {
	if t.Programs == nil && executable == t.Executable {
		return t.Python
	} else if p := t.Programs[executable]; p != nil && p.Hook != 0 {
		return p.Hook == hookRuns
	}
	return isCalledPython(executable)
}

// HidesFromPython is told that an executable begins to go through its variables, and reports whether it is to find no withheld one.
func (t *Tree) HidesFromPython(executable string) bool {
	if t.recorder != nil && t.isHooked(executable) {
		t.recorder.hooked[executable] = cmp.Or(t.recorder.hooked[executable], hookFails)
	}
	return t.isHooked(executable)
}

// PythonHasCopied is told that an executable has run those lines, and reports whether that was expected.
func (t *Tree) PythonHasCopied(executable string) bool {
	if t.recorder != nil {
		t.recorder.hooked[executable] = hookRuns
	}
	return t.isHooked(executable)
}

// endPassOfPython has another pass follow if an executable was misjudged. A pass that has learned something else may have been cut short.
func (r *Recorder) endPassOfPython() {
	isWhole := !r.Changed
	for executable, hook := range r.hooked {
		if hook == hookRuns && !r.isHooked(executable) && r.Programs[executable].Hook == 0 { // it was Python that read them all, unless the next pass does so too
			r.Programs[executable].Hook, r.Changed, r.onlyLoaded, r.touched = hook, true, false, nil
		} else if hook == hookFails && isWhole {
			r.Programs[executable].Hook, r.Changed, r.onlyLoaded = hook, true, false
		}
	}
	clear(r.hooked)
}
