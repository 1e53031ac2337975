package home

import (
	"os"
	"path"
	"strings"
)

// Python copies its whole environment when it starts, and looks in the copy from then on. So the jail keeps the withheld
// variables from it while it copies, and the first module that it loads gets a few more lines. With those, it tells the jail
// when it has finished, and then of each name that the copy lacks. That also works with -I and -S, unlike sitecustomize.

// PythonAsks begins the path that Python gives to access. A variable's name follows, or nothing once it has made its copy.
const PythonAsks = "/proc/self/twinstep/variable="

const pythonLines = `

def _twinstep():
    import posix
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

    posix.environ.pop(b"` + decoy + `", None)
    posix.environ = Variables(posix.environ)
    access(b"` + PythonAsks + `", 0)


_twinstep()
del _twinstep
`

const pythonsFirstPackage = "/encodings/"

func (t *Tree) runsPython() bool {
	name := path.Base(t.Executable)
	return name == "python" || strings.HasPrefix(name, "python3")
}

// IsWatchedPython is true of the interpreter and its library, wherever they are installed, if the trial has run those lines.
func (t *Tree) IsWatchedPython(name string) bool {
	return t.Python && (name == t.Executable || strings.HasPrefix(path.Base(name), "libpython3"))
}

// IsInPythonsFirstPackage is true of that module, and of its compiled form, which Python then takes to be stale.
func (t *Tree) IsInPythonsFirstPackage(name string) bool {
	library, _, found := strings.Cut(name, pythonsFirstPackage)
	return found && t.runsPython() && strings.HasPrefix(path.Base(library), "python3")
}

// IsPythonsNewCache is true of the file in which Python tries to save that module again, if -I or -E makes it overlook
// PYTHONDONTWRITEBYTECODE. Its name ends in an address, so no trial can foresee it.
func (t *Tree) IsPythonsNewCache(name string) bool {
	return strings.Contains(name, pythonsFirstPackage+"__pycache__/__init__.") && strings.Contains(path.Base(name), ".pyc.") && t.IsInPythonsFirstPackage(name)
}

// addPythonLines is for a file that has just been found. Its size must be the new one from the start.
func (r *Recorder) addPythonLines(name string, e *Entry) {
	if e.Kind != File || !r.IsInPythonsFirstPackage(name) || !strings.HasSuffix(name, pythonsFirstPackage+"__init__.py") {
		return
	}
	if data, err := os.ReadFile(name); err == nil {
		e.Sent, e.Data = true, append(data, pythonLines...)
		e.Size = uint64(len(e.Data))
	}
}

// PythonHasCopied is told that those lines have run.
func (t *Tree) PythonHasCopied() {
	if t.recorder != nil {
		t.recorder.pythonHasCopied = true
	}
}
