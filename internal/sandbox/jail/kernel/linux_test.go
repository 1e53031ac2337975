package kernel

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/testbed/known"
)

// These tests hold the kernel to answers that Linux gives, and on which a model's result has been seen to depend.

func statOf(t *testing.T, k *Process, name string, argument uint64) (s stat) {
	t.Helper()
	if result, err := call(k, name, argument, scratchBuffer); result != 0 || err != nil {
		t.Fatalf("%s gave %d, %v", name, int64(result), err)
	}
	view, _ := k.mm.memory.Memory(scratchBuffer, uint64(binary.Size(s)))
	binary.Decode(view, binary.LittleEndian, &s)
	return s
}

func identity(s stat) [2]uint64 { return [2]uint64{s.Device, s.Inode} }

// at puts a path in the program's memory.
func at(k *Process, path string) uint64 {
	const addr = scratchBuffer + page/2
	k.mm.put(addr, []byte(path+"\x00"))
	return addr
}

func listing(t *testing.T, k *Process, dir string) []string {
	t.Helper()
	call(k, "getpid") // the first call makes the streams
	names, _, err := k.fs.contentsOf(dir)
	if err != nil {
		t.Fatal(err)
	}
	return names
}

func TestAFileKeepsItsIdentityAndANewOneHasAnother(t *testing.T) {
	k := capturedKernel(t, labTree)
	file, _ := call(k, "open", pathAddr("a"), readAndWrite)
	first := identity(statOf(t, k, "fstat", file))
	call(k, "write", file, pathAddr("d"), 1)
	if identity(statOf(t, k, "stat", pathAddr("a"))) != first {
		t.Error("its first write has changed it")
	}
	call(k, "rename", pathAddr("a"), at(k, "c"))
	k.fs.Files.Restore(must(k.fs.Files.Save(true)))
	if identity(statOf(t, k, "stat", at(k, "c"))) != first {
		t.Error("a new name has changed it")
	}
	call(k, "creat", pathAddr("a"))
	if identity(statOf(t, k, "stat", pathAddr("a"))) == first {
		t.Error("a new file under its old name is taken for it")
	}
	call(k, "unlink", at(k, "c"))
	if identity(statOf(t, k, "fstat", file)) != first {
		t.Error("its removal has changed it")
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestTheStreamsAreNotAmongAProgramsFiles(t *testing.T) {
	k := capturedKernel(t, labTree)
	if names := listing(t, k, "/lab"); !slices.Equal(names, []string{"a", "b", "d"}) {
		t.Errorf("its folder has %q", names)
	}
	own, _ := call(k, "open", pathAddr("stdout"), create|readAndWrite)
	if call(k, "write", own, pathAddr("a"), 1); readBack(k, own) != "a" {
		t.Error("it cannot have a file of that name, though it prints nothing")
	}
	if _, err := call(k, "write", 1, pathAddr("b"), 1); err == nil {
		t.Error("what it prints is mixed with its file")
	}
	k = capturedKernel(t, labTree)
	call(k, "write", 1, pathAddr("b"), 1)
	if _, err := call(k, "creat", pathAddr("stdout")); err == nil {
		t.Error("its file has replaced what it printed")
	}
}

const scratchTree = `{"executable": "/lab/a", "args": ["./a"], "folder": "/lab", "began": 1800000000000000000, "entries": {
	"/": {"kind": 3}, "/lab": {"kind": 3, "names": {"a": 4}, "odd_names": {"ff": 4}}, "/lab/a": {"kind": 4, "size": 4, "sent": true, "time": 1700000000000000000},
	"/tmp": {"kind": 3, "names": {"rain": 4}}, "/dev": {"kind": 3}, "/dev/shm": {"kind": 3}, "/dev/shm/wind": {"kind": 4}}}`

func TestNoneOfTheLabsFilesIsSaidNotToExist(t *testing.T) {
	k := capturedKernel(t, scratchTree)
	if result, err := call(k, "access", at(k, "/dev/shm/wind")); result != 0 || err != nil {
		t.Errorf("for a file in /dev/shm it got %d, %v", int64(result), err)
	}
	if names := listing(t, k, "/tmp"); !slices.Equal(names, []string{"rain"}) {
		t.Errorf("/tmp has %q", names)
	}
	if names := listing(t, k, "/lab"); !slices.Contains(names, "\xff") {
		t.Errorf("its folder has %q", names)
	}
	if result, err := call(k, "access", pathAddr("\xff")); err == nil {
		t.Errorf("for a name that is not UTF-8 it got %d", int64(result))
	}
}

func TestAJobLeavesDataInScratchOnlyIfItsTrialDid(t *testing.T) {
	for _, path := range []string{"/tmp/result", "/dev/shm/result"} {
		for _, warned := range []bool{false, true} {
			k := capturedKernel(t, scratchTree)
			if warned {
				json.Unmarshal([]byte(`{"leaves_scratch": true}`), k.fs.Home)
			}
			file, _ := call(k, "creat", at(k, path))
			call(k, "write", file, pathAddr("a"), 1)
			if _, err := call(k, "exit_group", 0); strings.Contains(err.Error(), home.UnaskedWords) == warned {
				t.Errorf("%s, warned %v: %v", path, warned, err)
			}
		}
	}
}

func TestLeaveToLoseOnePathInScratchCoversNoOther(t *testing.T) {
	for path, allowed := range map[string]bool{"/tmp/lock": true, "/tmp/locked": false, "/dev/shm/lock": false} {
		k := capturedKernel(t, scratchTree)
		json.Unmarshal([]byte(`{"leaves_scratch": true, "losable": ["/tmp/lock"]}`), k.fs.Home)
		file, _ := call(k, "creat", at(k, path))
		call(k, "write", file, pathAddr("a"), 1)
		if _, err := call(k, "exit_group", 0); strings.Contains(err.Error(), home.UnaskedWords) == allowed {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestFlockKeepsAnotherThreadWaiting(t *testing.T) {
	const exclude, doNotWait = 2, 4
	k := withThreads(t, 2)
	first, _ := call(k, "open", pathAddr("a"), create|readAndWrite, 0o644)
	second, _ := call(k, "open", pathAddr("a"))
	call(k, "flock", first, exclude)
	if result, _ := call(k, "flock", second, exclude|doNotWait); errno(-result) != tryAgain {
		t.Errorf("the second lock gave %d", int64(result))
	}
	if call(k, "flock", second, exclude); k.group.Threads[0].Wait == nil {
		t.Fatal("the thread does not wait")
	}
	if call(k, "close", first); k.group.Threads[0].Wait != nil {
		t.Error("it still waits")
	}
	if result, err := call(k, "flock", second, exclude|doNotWait); result != 0 || err != nil {
		t.Errorf("the lock that is free gave %d, %v", int64(result), err)
	}
}

func TestLocksOnRangesThatConflictAreRefused(t *testing.T) {
	const ownLock, write = 37, 1
	k := newKernel(t)
	first, _ := call(k, "open", pathAddr("a"), create|readAndWrite, 0o644)
	second, _ := call(k, "open", pathAddr("a"), readAndWrite)
	k.mm.put(scratchBuffer, [4]uint64{write})
	call(k, "fcntl", first, ownLock, scratchBuffer)
	if got, err := call(k, "fcntl", second, ownLock, scratchBuffer); err != nil || got != tryAgain.result() {
		t.Error("both hold the lock")
	}
}

func TestADirectorysTimeChangesWithItsNames(t *testing.T) {
	for _, dir := range []string{".", "d"} {
		k := newKernel(t)
		call(k, "mkdir", pathAddr("d"))
		for _, change := range []string{"creat", "unlink", "mkdir", "rmdir"} {
			before := statOf(t, k, "stat", pathAddr(dir)).Modified
			if call(k, change, at(k, dir+"/new")); statOf(t, k, "stat", pathAddr(dir)).Modified == before {
				t.Errorf("%s has left the time of %s as it was", change, dir)
			}
		}
	}
}

// give makes a file the job's only input.
func give(k *Process, name, contents string, changed int64) {
	store := chunk.Map{}
	ref := chunk.Ref{Size: uint64(len(contents)), Root: chunk.Sum([]byte(contents))}
	store[ref.Root] = []byte(contents)
	root := must(folder.BuildWithTimes(store, map[string]chunk.Ref{name: ref}, nil, map[string]int64{name: changed}))
	k.fs.Files = folder.New(store, []folder.Mount{{Name: ".", Root: root, From: "."}}, 1<<20)
	k.fs.Files.Clock = k.fs.timeOfChange
}

// withOtherExecutable lets a job replace the lab's "a".
var withOtherExecutable = strings.NewReplacer(`"/lab/a", "args": ["./a"]`, `"/model", "args": ["model"]`, `"entries": {`, `"entries": {"/model": {"kind": 4, "sent": true},`).Replace(scratchTree)

func TestAGivenFileIsNotTakenForTheLabsOwn(t *testing.T) {
	const labs = 1_700_000_000
	for _, c := range []struct {
		contents      string
		changed, want uint64
	}{{"home", labs, labs}, {"away", labs - 60, labs - 60}, {"away", labs, labs + 1}, {"away", 0, 1_800_000_000}} {
		k := capturedKernel(t, withOtherExecutable)
		give(k, "a", c.contents, int64(c.changed)*int64(time.Second))
		if got := statOf(t, k, "stat", pathAddr("a")).Modified.Seconds; got != c.want {
			t.Errorf("%v has the time %d", c, got)
		}
	}
}

// submitAt is for a job whose newest input is of this second, which the coordinator then gives its batch.
func submitAt(k *Process, second uint32) {
	k.job.Submitted = second
	k.lane.clock.set()
}

func TestWhatAJobWritesIsNewerThanAnInputThatWasMadeAfterTheTrial(t *testing.T) {
	k := capturedKernel(t, scratchTree)
	give(k, "restart", "day 1", 1_900_000_000*int64(time.Second))
	submitAt(k, 1_900_000_000)
	call(k, "creat", at(k, "next"))
	if given, next := statOf(t, k, "stat", at(k, "restart")).Modified, statOf(t, k, "stat", at(k, "next")).Modified; given.Seconds != 1_900_000_000 || next.Seconds <= given.Seconds {
		t.Errorf("the input has the time %v, and the new file %v", given, next)
	}
}

func TestAThreadHasTheStackThatItHasAtHome(t *testing.T) {
	const stack = 3
	k := capturedKernel(t, strings.Replace(labTree, "{", `{"stack_bytes": 67108864, `, 1))
	call(k, "getrlimit", stack, scratchBuffer)
	if view, _ := k.mm.memory.Memory(scratchBuffer, 8); !bytes.Equal(view, binary.LittleEndian.AppendUint64(nil, 64<<20)) {
		t.Errorf("the limit is %d", binary.LittleEndian.Uint64(view))
	}
}

func TestADirectoryThatHasBeenReadToItsEndGivesNoNewNames(t *testing.T) {
	k := newKernel(t)
	dir, _ := call(k, "open", pathAddr("."))
	call(k, "getdents64", dir, scratchBuffer, page/2)
	call(k, "creat", at(k, "smoothed"))
	if n, err := call(k, "getdents64", dir, scratchBuffer, page/2); n != 0 || err != nil {
		t.Errorf("it gave %d more bytes: %v", n, err)
	}
	call(k, "lseek", dir, 0, 0)
	if n, _ := call(k, "getdents64", dir, scratchBuffer, page/2); n == 0 {
		t.Error("it cannot be rewound")
	}
}

func TestAFileIsNoFolder(t *testing.T) {
	k := capturedKernel(t, labTree)
	if result, _ := call(k, "access", at(k, "a/")); errno(-result) != notDirectory {
		t.Errorf("it got %d", int64(result))
	}
}

func TestPagesBeyondTheEndOfAMappedFileFault(t *testing.T) {
	const read, private = 1, 2
	k := capturedKernel(t, labTree)
	file, _ := call(k, "open", pathAddr("a"))
	addr, _ := call(k, "mmap", 0, 2*page, read, private, file)
	if overlaps(k.mm.forbiddenPages(), image.Span{Addr: addr, Size: page}) || !overlaps(k.mm.forbiddenPages(), image.Span{Addr: addr + page, Size: page}) {
		t.Errorf("for the mapping at %#x, these are forbidden: %#x", addr, k.mm.forbiddenPages())
	}
}

func TestAChangeThatAHardLinkWouldShowFailsTheJob(t *testing.T) {
	k := capturedKernel(t, labTree)
	k.fs.Home.Entries["/lab/a"].Inode, k.fs.Home.Entries["/lab/b"].Inode = 7, 7
	if _, err := call(k, "creat", pathAddr("b")); err == nil || !strings.Contains(err.Error(), "hard link") {
		t.Error(err)
	}
}

func TestARenameChangesAFilesCtime(t *testing.T) {
	k := newKernel(t)
	call(k, "creat", pathAddr("a"))
	before := statOf(t, k, "stat", pathAddr("a")).Changed
	if call(k, "rename", pathAddr("a"), at(k, "c")); statOf(t, k, "stat", at(k, "c")).Changed == before {
		t.Error("it is as it was")
	}
}

func TestChmodChangesTheCtimeOfALabsFile(t *testing.T) {
	k := capturedKernel(t, labTree)
	before := statOf(t, k, "stat", pathAddr("a")).Changed
	if call(k, "chmod", pathAddr("a"), 0o400); statOf(t, k, "stat", pathAddr("a")).Changed == before {
		t.Error("it is as it was")
	}
}

func TestADirectoryCannotTakeThePlaceOfAFileThatStayedAtHome(t *testing.T) {
	k := capturedKernel(t, labTree)
	delete(k.fs.Home.Entries, "/lab/b")
	call(k, "mkdir", at(k, "own"), 0o755)
	if result, err := call(k, "rename", at(k, "own"), pathAddr("b")); result == 0 && err == nil {
		t.Error("it was renamed")
	}
}

func TestAClockThatDoesNotExistIsRefused(t *testing.T) {
	if result, _ := call(newKernel(t), "clock_gettime", 99, scratchBuffer); errno(-result) != invalid {
		t.Errorf("it gave %d", int64(result))
	}
}

func TestKnownBugALabsFileHasNoCtimeOfItsOwn(t *testing.T) {
	known.Failing(t, "known-18", "it is the time of its contents")
	t.Chdir(t.TempDir())
	must(0, errors.Join(os.WriteFile("a", nil, 0o644), os.Chtimes("a", time.Time{}, time.Unix(1e9, 0))))
	k := newKernel(t)
	k.fs.Home = must(home.NewRecorder("/bin/sh", nil, nil, home.Options{MaxBytes: 1 << 30})).Tree
	k.paths.Directory = []byte(k.fs.Home.Folder)
	if s := statOf(t, k, "stat", pathAddr("a")); s.Changed == s.Modified {
		t.Error("it is the time of its contents")
	}
}

func TestALabsFileHasItsModeAndKeepsANewOne(t *testing.T) {
	k := capturedKernel(t, labTree)
	k.fs.Home.Entries["/lab/a"].Mode = 0o440
	if result, _ := call(k, "open", pathAddr("a"), writeOnly); errno(-result) != denied || statOf(t, k, "stat", pathAddr("a")).Mode&0o777 != 0o440 {
		t.Errorf("it is not read-only: open gave %d", int64(result))
	}
	call(k, "chmod", pathAddr("a"), 0o600)
	must(0, k.job.Restore(k.job.Save()))
	if _, err := k.fs.Files.Stat("a"); err == nil {
		t.Error("chmod has made it an output")
	}
	if call(k, "rename", pathAddr("a"), at(k, "c")); statOf(t, k, "stat", at(k, "c")).Mode&0o777 != 0o600 {
		t.Error("it has lost its mode")
	}
}

func TestAFileThatIsReadOnlyCannotBeOpenedToBeWritten(t *testing.T) {
	k := newKernel(t)
	call(k, "creat", pathAddr("a"), 0o444)
	k.fs.Files.Restore(must(k.fs.Files.Save(true)))
	if result, _ := call(k, "open", pathAddr("a"), readAndWrite); errno(-result) != denied {
		t.Errorf("it got %d", int64(result))
	}
}

func TestPollAndSelectDoNotSayThatALabsDescriptorIsClosed(t *testing.T) {
	k := capturedKernel(t, labTree)
	k.fs.Home.Inherited = []uint32{3}
	k.mm.put(scratchBuffer, watch{Descriptor: 3, Wanted: mayRead})
	k.mm.put(scratchBuffer+8, uint64(1<<3))
	for name, a := range map[string][]uint64{"poll": {scratchBuffer, 1}, "select": {4, scratchBuffer + 8}} {
		if _, err := call(k, name, a...); err == nil || !strings.Contains(err.Error(), "descriptor 3") {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestAFileOfTheJobsKeepsItsMode(t *testing.T) {
	k := newKernel(t)
	call(k, "creat", pathAddr("a"))
	if call(k, "chmod", pathAddr("a"), 0o400); statOf(t, k, "stat", pathAddr("a")).Mode&0o777 != 0o400 {
		t.Error("chmod has changed nothing, and has not failed the job")
	}
}

func TestAPathThatStandsForADescriptorIsOpenedAsAtHomeOrFailsTheJob(t *testing.T) {
	k := capturedKernel(t, labTree)
	for _, name := range []string{"open", "access"} {
		if result, err := call(k, name, at(k, "/dev/fd/63")); err == nil {
			t.Errorf("for a descriptor that only the lab had, %s gave %d", name, int64(result))
		}
	}
	file, _ := call(k, "open", pathAddr("a"))
	call(k, "read", file, scratchBuffer, 4)
	again, _ := call(k, "open", at(k, "/dev/fd/3"))
	if n, err := call(k, "read", again, scratchBuffer, 4); n != 4 || err != nil {
		t.Errorf("the second opening gave %d bytes: %v", n, err)
	}
	k.job.Stdin = []byte("wind")
	input, _ := call(k, "open", at(k, "/dev/stdin"))
	call(k, "read", input, scratchBuffer, 4)
	if _, err := call(k, "open", at(k, "/dev/stdin")); err == nil {
		t.Error("it has opened its input again, at the end")
	}
}

func TestRareFlagsAreHeededOrFailTheJob(t *testing.T) {
	const noFollow, readWrite, privateAnonymous, low, remove = 0x2_0000, 3, 0x22, 0x40, 9
	k := capturedKernel(t, labTree)
	k.fs.Home.Entries["/lab/link"] = &home.Entry{Kind: home.Link, Target: "a"}
	if result, _ := call(k, "open", at(k, "link"), noFollow); errno(-result) != tooManyLinks {
		t.Errorf("O_NOFOLLOW on a link gave %d", int64(result))
	}
	addr, _ := call(k, "mmap", 0, page, readWrite, privateAnonymous)
	for name, a := range map[string][]uint64{"open": {pathAddr("a"), truncate}, "mmap": {0, page, readWrite, privateAnonymous | low}, "madvise": {addr, page, remove}} {
		if _, err := call(k, name, a...); err == nil {
			t.Errorf("%s has ignored its flag", name)
		}
	}
}

func TestFilesThatReplaceTheLabsKeepTheirOrderBeforeWhatAJobWrites(t *testing.T) {
	k, store := capturedKernel(t, withOtherExecutable), chunk.Map{}
	names, files, times := []string{"a", "b", "c"}, map[string]chunk.Ref{}, map[string]int64{}
	for i, name := range names { // the lab has only the first
		files[name], times[name] = chunk.Ref{}, int64(1_600_000_000+60*i)*int64(time.Second)
	}
	k.fs.Files = folder.New(store, []folder.Mount{{Name: ".", Root: must(folder.BuildWithTimes(store, files, nil, times)), From: "."}}, 1<<20)
	k.fs.Files.Clock = k.fs.timeOfChange
	submitAt(k, 1_600_000_120)
	call(k, "creat", at(k, "next"))
	last := uint64(1_600_000_000 - 1)
	for _, name := range append(names, "next") {
		changed := statOf(t, k, "stat", at(k, name)).Modified.Seconds
		if changed <= last {
			t.Errorf("%s has the time %d, which is not after %d", name, changed, last)
		}
		last = changed
	}
}

func TestAPollThatLooksForOpenDescriptorsFindsTheLabs(t *testing.T) {
	k := newKernel(t)
	k.fs.Home.Inherited = []uint32{10}
	watches := []watch{{Descriptor: 9, Wanted: mayRead}, {Descriptor: 10, Wanted: mayRead}}
	k.mm.put(scratchBuffer, watches)
	_, err := call(k, "poll", scratchBuffer, 2)
	if k.mm.get(scratchBuffer, watches); err != nil || watches[0].Found != notOpen || watches[1].Found == notOpen {
		t.Error(watches, err)
	}
}

func TestALinkInProcIsNotFollowedAgainstTheFlag(t *testing.T) {
	k := capturedKernel(t, labTree)
	for _, link := range []string{ownDirectory, ownRoot, ownExecutable, ownProcess, ownDescriptors + "/1", "/dev/fd/1", "/dev/stdout"} {
		if result, err := call(k, "open", at(k, link), noFollow); err != nil || errno(-result) != tooManyLinks {
			t.Errorf("%s gave %d, %v", link, int64(result), err)
		}
	}
	if result, err := call(k, "open", at(k, ownDirectory+"/"), noFollow); err != nil || int64(result) < 0 {
		t.Errorf("with a slash it gave %d, %v", int64(result), err)
	}
}
