package kernel

import (
	"testing"
)

// These tests are of files that outlive a name, or that are reached in two ways.

func TestMovedDirectoriesKeepTheirTimes(t *testing.T) {
	k, dirs := capturedKernel(t, labTree), []string{"", "/day9", "/day10", "/day10/empty"}
	for _, dir := range dirs {
		must(call(k, "mkdir", at(k, "work"+dir), 0o755))
	}
	writeFile(k, "work/day9/restart", "nine")
	before := map[string]stat{}
	for _, dir := range dirs {
		before[dir] = statOf(t, k, "stat", at(k, "work"+dir))
	}
	onTwoPaths(t, k, "rename", "work", "archive")
	for dir, want := range before {
		if got := statOf(t, k, "stat", at(k, "archive"+dir)); got.Modified != want.Modified || dir != "" && got.Changed != want.Changed {
			t.Errorf("archive%s is %+v, and was %+v", dir, got, want)
		}
	}
}

func TestARemovedDirectoryIsEmptyAndStillLeadsUp(t *testing.T) {
	k := capturedKernel(t, labTree)
	expect := func(want errno, name string, a ...uint64) {
		t.Helper()
		if result, err := call(k, name, a...); err != nil || errno(max(0, -int64(result))) != want {
			t.Fatalf("%s gave %d, %v", name, int64(result), err)
		}
	}
	expect(0, "mkdir", at(k, "cases"), 0o755)
	expect(0, "mkdir", at(k, "cases/2"), 0o755)
	expect(0, "chdir", at(k, "cases/2"))
	open := must(call(k, "open", at(k, ".")))
	expect(0, "rmdir", at(k, "../2"))
	expect(0, "mkdir", at(k, "../2"), 0o755)
	expect(0, "mkdir", at(k, "../2/new"), 0o755)
	must(0, k.job.Restore(k.job.Save()))
	expect(noSuchFile, "access", at(k, "new"))
	expect(noSuchFile, "openat", open, at(k, "./new"))
	expect(noSuchFile, "creat", at(k, "value"), 0o644)
	expect(noSuchFile, "getcwd", scratchBuffer, 100)
	expect(noSuchFile, "getdents64", open, scratchBuffer, 100)
	if s := statOf(t, k, "lstat", at(k, ".")); s.Links != 0 || s.Mode&directoryMode == 0 {
		t.Errorf("it is %+v", s)
	}
	for _, dir := range []string{"/lab/cases/2/new", "/lab/cases/2", "/lab/cases"} {
		expect(0, "rmdir", at(k, dir))
	}
	expect(0, "access", at(k, "..//../a"))
	expect(0, "chdir", at(k, ".."))
	expect(noSuchFile, "getcwd", scratchBuffer, 100)
	expect(0, "chdir", at(k, ".."))
	expect(0, "access", at(k, "a"))
}

func TestANamedPipeIsOneFileByNameAndByDescriptor(t *testing.T) {
	k := newKernel(t)
	must(call(k, "mknod", pathAddr("a"), pipeMode|0o640))
	end := must(call(k, "open", pathAddr("a"), readAndWrite))
	want, got := statOf(t, k, "stat", pathAddr("a")), statOf(t, k, "fstat", end)
	if want.BlockSize = wholeWriteBytes; got != want {
		t.Errorf("fstat gives %+v, and stat %+v", got, want)
	}
	must(call(k, "unlink", pathAddr("a")))
	if got := statOf(t, k, "fstat", end); got.Device != want.Device || got.Inode != want.Inode || got.Links != 0 {
		t.Errorf("once it is removed, fstat gives %+v", got)
	}
}

func TestAPipeThatIsOpenedThroughADescriptorHasItsOwnFlags(t *testing.T) {
	k := capturedKernel(t, labTree)
	must(call(k, "pipe", scratchBuffer))
	must(call(k, "close", 4))
	both := must(call(k, "open", at(k, "/dev/fd/3"), readAndWrite|noBlocking))
	if n, err := call(k, "read", both, scratchBuffer, 1); errno(-n) != tryAgain {
		t.Errorf("a read gave %d, %v", int64(n), err)
	}
	if n, err := call(k, "write", both, pathAddr("a"), 1); n != 1 || must(call(k, "read", 3, scratchBuffer, 9)) != 1 {
		t.Errorf("a write gave %d, %v", int64(n), err)
	}
}

func TestAFileKeepsItsMappingsAndDescriptorsWhenItLosesOneOfTwoNames(t *testing.T) {
	const readsAndWrites, shared = 3, 1
	for how, lose := range map[string]func(*Process){
		"unlink": func(k *Process) { must(call(k, "unlink", pathAddr("b"))) },
		"rename": func(k *Process) { writeFile(k, "c", "other"); onTwoPaths(t, k, "rename", "c", "b") },
	} {
		k := newKernel(t)
		writeFile(k, "a", "day 10")
		file := must(call(k, "open", pathAddr("a"), readAndWrite|appendOnly))
		mapped := must(call(k, "mmap", 0, 6, readsAndWrites, shared, file, 0))
		onTwoPaths(t, k, "link", "a", "b")
		lose(k)
		must(0, k.mm.put(mapped, []byte("day 30")))
		call(k, "munmap", mapped, 6)
		call(k, "write", file, at(k, "!"), 1)
		if got := readBack(k, must(call(k, "open", pathAddr("a")))); got != "day 30!" {
			t.Errorf("after %s it holds %q", how, got)
		}
	}
}

func TestTwoNamesOfAFileShareItsLockAndOutlastARename(t *testing.T) {
	const excludeAtOnce = 2 | 4
	k := newKernel(t)
	must(call(k, "flock", must(call(k, "creat", pathAddr("a"), 0o644)), excludeAtOnce))
	onTwoPaths(t, k, "link", "a", "b")
	if result, _ := call(k, "flock", must(call(k, "open", pathAddr("a"))), excludeAtOnce); errno(-result) != tryAgain {
		t.Errorf("a second flock gave %d", int64(result))
	}
	if onTwoPaths(t, k, "rename", "a", "b"); must(call(k, "access", pathAddr("a"))) != 0 {
		t.Error("a rename between its names removed one")
	}
}

func TestANamedPipeIsOpenedThroughADescriptorAfterItsWriterHasGone(t *testing.T) {
	for _, size := range []uint64{1, 0} {
		k := capturedKernel(t, labTree)
		must(call(k, "mknod", at(k, "/tmp/p"), pipeMode|0o640))
		must(call(k, "open", at(k, "/tmp/p"), readAndWrite))
		must(call(k, "open", at(k, "/tmp/p"), readOnly))
		must(call(k, "write", 3, scratchBuffer, size))
		must(call(k, "close", 3))
		end := must(call(k, "open", at(k, "/dev/fd/4"), readOnly))
		if n, err := call(k, "read", end, scratchBuffer, 9); end != 3 || n != size || err != nil {
			t.Errorf("a read of %d from descriptor %d gave %d, %v", size, int64(end), int64(n), err)
		}
	}
}
