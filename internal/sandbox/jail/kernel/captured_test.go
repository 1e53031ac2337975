package kernel

import (
	"encoding/binary"
	"encoding/json"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

// In labTree, "a" is a file of the lab's folder, "d/a" a link to it, and "b" a file that the trial has only looked at.
const labTree = `{"executable": "/lab/a", "args": ["./a"], "folder": "/lab", "entries": {
	"/": {"kind": 3}, "/tmp": {"kind": 3}, "/lib": {"kind": 5, "target": "lib"},
	"/lab": {"kind": 3, "names": {"a": 4, "b": 4, "d": 3}}, "/lab/a": {"kind": 4, "size": 4, "sent": true}, "/lab/b": {"kind": 4, "size": 9},
	"/lab/d": {"kind": 3}, "/lab/d/a": {"kind": 5, "target": "../a"}}}`

// capturedKernel returns nil if no worker would take the tree.
func capturedKernel(t testing.TB, manifest string) *Process {
	tree := new(home.Tree)
	if json.Unmarshal([]byte(manifest), tree) != nil || tree.Check() != nil {
		return nil
	}
	for _, name := range tree.Sent() {
		tree.Entries[name].Data = []byte("home")
	}
	k := newKernel(t)
	k.fs.Home, k.paths.Directory = tree, []byte(tree.Folder)
	return k
}

const scratchBuffer = jailtest.DataAddr + page

func readBack(k *Process, descriptor uint64) string {
	n, _ := call(k, "pread64", descriptor, scratchBuffer, 100, 0)
	view, _ := k.mm.memory.Memory(scratchBuffer, n)
	return string(view)
}

func TestAChangeToACapturedFileShowsThroughEveryDescriptor(t *testing.T) {
	k := capturedKernel(t, labTree)
	reading, _ := call(k, "open", pathAddr("d/a"))
	writing, _ := call(k, "open", pathAddr("a"), 2)
	if _, err := k.fs.Files.Stat("a"); err == nil {
		t.Error("to open a file has made it an output")
	}
	call(k, "write", writing, pathAddr("d"), 1)
	if got := readBack(k, reading); got != "dome" || string(k.fs.Home.Entries["/lab/a"].Data) != "home" {
		t.Errorf("the job reads %q, and the next job would read %q", got, k.fs.Home.Entries["/lab/a"].Data)
	}
}

func TestACapturedFileThatIsRemovedStaysGoneButCanBeReadWhileOpen(t *testing.T) {
	k := capturedKernel(t, labTree)
	old, _ := call(k, "open", pathAddr("a"))
	call(k, "unlink", pathAddr("a"))
	if got := readBack(k, old); got != "home" {
		t.Errorf("the open file reads as %q", got)
	}
	call(k, "creat", pathAddr("a"))
	call(k, "unlink", pathAddr("a"))
	if result, _ := call(k, "access", pathAddr("a")); errno(-result) != noSuchFile {
		t.Errorf("the lab's file is back: %d", int64(result))
	}
}

func TestACapturedFileAndItsSharedMappingStayTheSame(t *testing.T) {
	const shared = 1
	for mode, want := range map[uint64]string{readOnly: "dome", readAndWrite: "dose"} {
		k := capturedKernel(t, labTree)
		mapped, _ := call(k, "open", pathAddr("a"), mode)
		addr, _ := call(k, "mmap", 0, page, 1, shared, mapped)
		writing, _ := call(k, "open", pathAddr("a"), writeOnly)
		call(k, "write", writing, pathAddr("d"), 1)
		view, _ := k.mm.memory.Memory(addr, 4)
		if mode == readAndWrite {
			view[2] = 's'
		}
		if got := readBack(k, mapped); got != want || string(view) != want {
			t.Errorf("the file reads as %q and its mapping as %q, where both should be %q", got, view, want)
		}
	}
}

func TestWhatTheTrialDidNotLearnIsNeverMadeUp(t *testing.T) {
	for name, ask := range map[string]func(*Process) (uint64, error){
		"/lab/b": func(k *Process) (uint64, error) {
			file, _ := call(k, "open", pathAddr("b"))
			return call(k, "read", file, scratchBuffer, 1)
		},
		"/lab/d/": func(k *Process) (uint64, error) {
			dir, _ := call(k, "open", pathAddr("d"))
			return call(k, "getdents64", dir, scratchBuffer, 100)
		},
		"/lab/d/a": func(k *Process) (uint64, error) { // as Fortran opens an input
			delete(k.fs.Home.Entries, "/lab/d/a")
			k.fs.Home.Entries["/lab/d"].Names = map[string]home.Kind{"a": home.File}
			return call(k, "open", pathAddr("d/a"), create|2)
		},
		"/tmp/a":      func(k *Process) (uint64, error) { return call(k, "open", pathAddr("/tmp/a")) },
		"/unlinked/1": func(k *Process) (uint64, error) { return call(k, "access", pathAddr("/unlinked/1")) },
	} {
		if _, err := ask(capturedKernel(t, labTree)); err == nil || !strings.Contains(err.Error(), `"`+name+`", `+home.UnaskedWords) {
			t.Errorf("for %s it got %v", name, err)
		}
	}
	if result, err := call(capturedKernel(t, labTree), "open", pathAddr("/lib/libx.so")); errno(-result) != tooManyLinks {
		t.Errorf("a link to itself gave %d, %v", int64(result), err)
	}
}

func TestAJobWritesInOneOfTheLabsScratchDirectoriesOnlyIfItsTrialDid(t *testing.T) {
	for _, refused := range [][]string{nil, {"/tmp/d"}} {
		k := capturedKernel(t, labTree)
		k.fs.Home.Entries["/tmp/d"], k.fs.Home.Refused = &home.Entry{Kind: home.Directory}, refused
		k.mm.put(scratchBuffer, []byte("/tmp/d/result\x00"))
		if _, err := call(k, "creat", scratchBuffer); (err == nil) != (refused != nil) {
			t.Errorf("after a warning of %q it got %v", refused, err)
		}
	}
}

func TestOnlyOneDirectoryForTemporaryFilesIsSaidToBeWritable(t *testing.T) {
	const write = 2
	k := capturedKernel(t, labTree)
	k.fs.Home.Entries["/var"], k.fs.Home.Entries["/var/tmp"] = &home.Entry{Kind: home.Directory}, &home.Entry{Kind: home.Directory}
	for dir, want := range map[string]errno{"/tmp": 0, "/var/tmp": denied} {
		k.mm.put(scratchBuffer, []byte(dir+"\x00"))
		if result, err := call(k, "access", scratchBuffer, write); err != nil || errno(-result) != want {
			t.Errorf("for %s it got %d, %v", dir, int64(result), err)
		}
	}
}

// FuzzCapturedFiles is [FuzzCalls] on any tree that a submitter could get past its check.
func FuzzCapturedFiles(f *testing.F) {
	opened := capturedKernel(f, labTree)
	call(opened, "open", pathAddr("a"), 2)
	call(opened, "open", pathAddr("."))
	for _, name := range strings.Fields("open creat stat lstat readlink unlink rmdir rename mkdir truncate chdir") {
		for path := range byte(len(paths)) {
			f.Add(labTree, opened.job.Save(), append(binary.LittleEndian.AppendUint16(nil, uint16(numberOf(name))), 1, path, 1, 1, 0, 9, 0, 0, 0, 0, 0, 0))
		}
	}
	for _, name := range strings.Fields("read write ftruncate fstat getdents64 fchdir") {
		for _, descriptor := range []byte{3, 4} {
			f.Add(labTree, opened.job.Save(), append(binary.LittleEndian.AppendUint16(nil, uint16(numberOf(name))), 0, descriptor, 2, 1, 0, 99, 0, 0, 0, 0, 0, 0))
		}
	}
	f.Fuzz(func(t *testing.T, manifest string, tables, calls []byte) {
		if k := capturedKernel(t, manifest); k != nil {
			makeCalls(t, k, tables, calls)
		}
	})
}
