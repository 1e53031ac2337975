package kernel

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/testbed/known"
)

var keptTime = timespec{0, timeIsUnchanged}

func year(y int, nanoseconds uint64) timespec {
	return timespec{uint64(time.Date(y, 1, 1, 0, 0, 0, 0, time.UTC).Unix()), nanoseconds}
}

// date calls utimensat, and then restores the folder from its state.
func date(t *testing.T, k *Process, name string, accessed, changed timespec) {
	t.Helper()
	k.mm.put(scratchBuffer, [2]timespec{accessed, changed})
	if result, err := call(k, "utimensat", workingDirectory, at(k, name), scratchBuffer); result != 0 || err != nil {
		t.Fatalf("utimensat gave %d, %v", int64(result), err)
	}
	must(0, k.fs.Files.Restore(must(k.fs.Files.Save(true))))
}

func TestAFileKeepsADateOfAnyYear(t *testing.T) {
	k := capturedKernel(t, labTree)
	var last int64
	for i, y := range []int{-20000, 850, 1677, 1678, 1900, 2050, 2262, 2263, 2300, 9999} {
		want := year(y, 123456789)
		call(k, "creat", at(k, "new"), 0o644)
		date(t, k, "new", want, want)
		call(k, "rename", at(k, "new"), pathAddr("a"))
		if s := statOf(t, k, "stat", pathAddr("a")); s.Modified != want || s.Accessed != want {
			t.Errorf("%d: it has %v and %v, not %v", y, s.Modified, s.Accessed, want)
		}
		// Its output, a download and a later job have only this.
		kept := must(k.fs.Files.Stat("a")).Time
		if i > 0 && kept <= last || folder.Date(kept).Unix() != int64(want.Seconds) || folder.Nanoseconds(time.Unix(0, kept)) != kept {
			t.Errorf("%d is kept as %d, after %d", y, kept, last)
		}
		last = kept
	}
}

func TestATimeOfAccessIsKeptUntilTheFileIsRead(t *testing.T) {
	for _, name := range []string{"own", "a", "linked"} {
		k := capturedKernel(t, labTree)
		own, _ := call(k, "creat", at(k, "own"), 0o644)
		if call(k, "write", own, pathAddr("d"), 1); name == "linked" {
			k.mm.put(scratchBuffer, []byte("linked\x00"))
			call(k, "link", at(k, "own"), scratchBuffer)
		}
		before := statOf(t, k, "stat", at(k, name))
		date(t, k, name, year(1990, 5), keptTime)
		if s := statOf(t, k, "stat", at(k, name)); s.Accessed != year(1990, 5) || s.Modified != before.Modified {
			t.Errorf("%s: it has %v and %v", name, s.Accessed, s.Modified)
		} else if name == "linked" && statOf(t, k, "stat", at(k, "own")).Accessed != s.Accessed {
			t.Error("its other name has another time")
		} else if _, err := k.fs.Files.Stat("a"); err == nil {
			t.Error("the lab's file has become an output")
		}
		read := func() int64 {
			file, _ := call(k, "open", at(k, name), readOnly)
			call(k, "read", file, scratchBuffer, 1)
			return statOf(t, k, "fstat", file).Accessed.ofFile()
		}
		if first := read(); first <= year(1990, 5).ofFile() || read() != first {
			t.Errorf("%s: only the first read should move it, which gave %d", name, first)
		}
	}
}

func TestAChangeToTheContentsLeavesTheTimeOfAccessThatWasGiven(t *testing.T) {
	k := capturedKernel(t, labTree)
	file, _ := call(k, "creat", at(k, "own"), 0o644)
	made := statOf(t, k, "fstat", file).Accessed
	if date(t, k, "own", keptTime, year(2300, 1)); statOf(t, k, "fstat", file).Accessed != made {
		t.Error("it has followed the other time")
	}
	call(k, "write", file, pathAddr("d"), 1)
	if s := statOf(t, k, "fstat", file); s.Accessed != made || s.Modified == year(2300, 1) {
		t.Errorf("after a write it has %v and %v", s.Accessed, s.Modified)
	}
	k.mm.put(scratchBuffer, [2]timespec{{0, uint64(time.Second)}})
	if result, _ := call(k, "utimensat", workingDirectory, at(k, "own"), scratchBuffer); errno(-result) != invalid {
		t.Errorf("a whole second of nanoseconds gave %d", int64(result))
	}
}

func TestKnownBugReadingAFileThatTheJobHasNotDatedLeavesItsTimeOfAccess(t *testing.T) {
	known.Failing(t, "b2-mutes-2", "it is the time of its contents")
	k := capturedKernel(t, labTree)
	file, _ := call(k, "open", pathAddr("a"), readOnly)
	call(k, "read", file, scratchBuffer, 1)
	if s := statOf(t, k, "fstat", file); s.Accessed == s.Modified {
		t.Error("it is the time of its contents")
	}
}
