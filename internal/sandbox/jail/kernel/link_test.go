package kernel

import (
	"io"
	"maps"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
)

// onTwoPaths makes a call such as link or rename.
func onTwoPaths(t *testing.T, k *Process, name, first, second string) {
	t.Helper()
	addr := at(k, first+"\x00"+second)
	if result, err := call(k, name, addr, addr+uint64(len(first))+1); result != 0 || err != nil {
		t.Fatalf("%s of %s gave %d, %v", name, first, int64(result), err)
	}
}

func writeFile(k *Process, name, text string) error {
	file, err := call(k, "creat", at(k, name), 0o644)
	if err == nil {
		_, err = call(k, "write", file, at(k, text), uint64(len(text)))
	}
	call(k, "close", file)
	return err
}

func TestNoOutputIsALink(t *testing.T) {
	k := capturedKernel(t, labTree)
	call(k, "mkdir", at(k, "day9"), 0o755)
	writeFile(k, "day9/restart", "nine")
	for name, target := range map[string]string{"latest": "day9", "restart": "/lab/latest/restart", "input": "a", "self": ".", "loop": "loop", "out": "../../etc/passwd", "odd": "a\nb"} {
		onTwoPaths(t, k, "symlink", target, name)
	}
	k.fs.Files.Restore(must(k.fs.Files.Save(true)))
	if s := statOf(t, k, "lstat", at(k, "latest")); s.Mode != linkMode|0o777 || s.Size != 4 {
		t.Errorf("a restored link is %+v", s)
	}
	if file, _ := call(k, "open", at(k, "restart")); readBack(k, file) != "nine" {
		t.Error("it cannot read through its links")
	}
	if _, err := k.job.Conclude(); err != nil {
		t.Fatal(err)
	}
	got := map[string]string{}
	k.fs.Files.EachOutput(func(name string, _ uint64, contents io.Reader) error {
		got[name] = string(must(io.ReadAll(contents)))
		return nil
	})
	want := map[string]string{"stdout": "", "stderr": "", "day9/restart": "nine", "latest/restart": "nine", "restart": "nine", folder.RecordName: `link "input" "a" 0 0 0 0 0
copied-link "latest" "day9" 0 0 0 0 0
link "loop" "loop" 0 0 0 0 0
link "odd" "a\nb" 0 0 0 0 0
link "out" "../../etc/passwd" 0 0 0 0 0
copied-link "restart" "/lab/latest/restart" 0 0 0 0 0
link "self" "." 0 0 0 0 0
`}
	if !maps.Equal(got, want) {
		t.Errorf("its outputs are %q", got)
	}
}

func TestAFileWithTwoNamesCannotBeChanged(t *testing.T) {
	for name, change := range map[string]func(k *Process, open uint64) (uint64, error){
		"write":    func(k *Process, open uint64) (uint64, error) { return call(k, "write", open, pathAddr("a"), 1) },
		"creat":    func(k *Process, _ uint64) (uint64, error) { return call(k, "creat", pathAddr("a")) },
		"truncate": func(k *Process, _ uint64) (uint64, error) { return call(k, "truncate", pathAddr("b"), 9) },
	} {
		k := newKernel(t)
		open, _ := call(k, "creat", pathAddr("a"), 0o644)
		onTwoPaths(t, k, "link", "a", "b")
		k.fs.Files.Restore(must(k.fs.Files.Save(true)))
		if a, b := statOf(t, k, "stat", pathAddr("a")), statOf(t, k, "stat", pathAddr("b")); a != b || a.Links != 2 {
			t.Errorf("its two names give %+v and %+v", a, b)
		}
		if _, err := change(k, open); err == nil || !strings.Contains(err.Error(), "hard link") {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestANewModeOrTimeShowsUnderBothNamesOfAFile(t *testing.T) {
	for name, args := range map[string][]uint64{"chmod": {pathAddr("a"), 0o600}, "utime": {pathAddr("a")}} {
		k := newKernel(t)
		call(k, "creat", pathAddr("a"), 0o644)
		onTwoPaths(t, k, "link", "a", "b")
		k.fs.Files.Restore(must(k.fs.Files.Save(true)))
		before := must(k.fs.Files.Stat("b"))
		if result, err := call(k, name, args...); result != 0 || err != nil {
			t.Fatalf("%s gave %d, %v", name, int64(result), err)
		}
		k.fs.Files.Restore(must(k.fs.Files.Save(true)))
		a, b, after := statOf(t, k, "stat", pathAddr("a")), statOf(t, k, "stat", pathAddr("b")), must(k.fs.Files.Stat("b"))
		if a != b || a.Links != 2 || (b.Mode&permissions == 0o600) != (name == "chmod") || (after.Time > before.Time) != (name == "utime") {
			t.Errorf("after %s, its two names give %+v and %+v", name, a, b)
		}
		if _, err := call(k, "truncate", pathAddr("b"), 9); err == nil {
			t.Errorf("after %s, its contents could be changed", name)
		}
	}
}

func TestAFileCanBeChangedOnceItHasOneNameAgain(t *testing.T) {
	k := newKernel(t)
	writeFile(k, "a", "old")
	onTwoPaths(t, k, "link", "a", "b")
	writeFile(k, "c", "new")
	onTwoPaths(t, k, "rename", "c", "a")
	if file, _ := call(k, "open", pathAddr("b")); readBack(k, file) != "old" {
		t.Error("the second name has lost the file")
	}
	if err := writeFile(k, "b", "newer"); err != nil {
		t.Error(err)
	}
}

func TestTheDevicesAreInADirectory(t *testing.T) {
	if k := capturedKernel(t, labTree); statOf(t, k, "stat", at(k, "/dev")).Mode&directoryMode == 0 {
		t.Error("/dev is no directory")
	}
}
