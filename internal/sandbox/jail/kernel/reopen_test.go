package kernel

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

func TestADescriptorThatOnlyTheLabHadFailsTheJob(t *testing.T) {
	k := capturedKernel(t, labTree)
	json.Unmarshal([]byte(`{"inherited": [3]}`), k.fs.Home)
	k.job.Args = []string{"/proc/self/fd/11"}
	if own, _ := call(k, "open", pathAddr("a")); own != 4 {
		t.Errorf("its own file has the descriptor %d", own)
	}
	fails := func(name string, a ...uint64) {
		t.Helper()
		if result, err := call(k, name, a...); err == nil || !strings.Contains(err.Error(), "stays on the lab's machine") {
			t.Errorf("%s gave %d, %v", name, int64(result), err)
		}
	}
	for _, path := range []string{"/dev/fd/3", "/proc/self/fd/3", "/dev/fd/63", "/proc/self/fd/11"} {
		fails("open", at(k, path))
		fails("access", at(k, path))
	}
	fails("read", 3, scratchBuffer, 1)
	fails("write", 3, scratchBuffer, 1)

	// A descriptor is often inherited by accident, and programs tidy those away.
	const setCloseOnExec = 2
	for _, name := range []string{"fcntl", "close"} {
		if result, err := call(k, name, 3, setCloseOnExec, 1); result != 0 || err != nil {
			t.Errorf("%s gave %d, %v", name, int64(result), err)
		}
	}
	if result, err := call(k, "open", at(k, "/proc/self/fd/6")); errno(-result) != noSuchFile {
		t.Errorf("one that nobody had gave %d, %v", int64(result), err)
	}
}

func TestAFileThatIsOpenedThroughADescriptorBeginsAgain(t *testing.T) {
	for _, c := range []struct {
		tree, path string
		want       uint64
	}{{`{"input": "file"}`, "/dev/stdin", 5}, {`{"input": "pipe"}`, "/dev/stdin", 0}, {`{}`, "/dev/fd/3", 4}} {
		k := capturedKernel(t, labTree)
		json.Unmarshal([]byte(c.tree), k.fs.Home)
		call(k, "open", pathAddr("a"))
		var n uint64
		for range 2 {
			file, _ := call(k, "open", at(k, c.path))
			n, _ = call(k, "read", file, scratchBuffer, 100)
		}
		if n != c.want {
			t.Errorf("%v: the second read gave %d bytes", c, int64(n))
		}
	}
}

func TestAFileThatIsOpenedThroughADescriptorHasItsOwnFlags(t *testing.T) {
	k := capturedKernel(t, labTree)
	first, _ := call(k, "open", pathAddr("a"))
	second, _ := call(k, "open", at(k, "/proc/self/fd/3"), writeOnly|truncate)
	if call(k, "write", second, pathAddr("b"), 1); readBack(k, first) != "b" {
		t.Errorf("it holds %q", readBack(k, first))
	}
	call(k, "write", 1, pathAddr("a"), 1)
	again, _ := call(k, "open", at(k, "/dev/stdout"), writeOnly|create|truncate)
	if call(k, "write", again, pathAddr("b"), 1); must(k.fs.Files.Stat(stdoutName)).Size != 2 {
		t.Error("some of what it printed is lost")
	}
}

func TestTheLinksInProcAreFoundByEachOfTheirNames(t *testing.T) {
	k := capturedKernel(t, labTree)
	k.group.id = 1980282
	file, _ := call(k, "open", pathAddr("a"))
	for _, dir := range []string{"self", "thread-self", fmt.Sprint(k.group.id), fmt.Sprintf("self/task/%d", k.group.Threads[0].ID)} {
		for link, want := range map[string]string{"exe": "/lab/a", "cwd": "/lab", "root": "/", fmt.Sprint("fd/", file): "/lab/a", "root/lab/d/a": "../a", "cwd/d/a": "../a"} {
			name := "/proc/" + dir + "/" + link
			must(0, k.mm.put(scratchBuffer+200, []byte(name+"\x00")))
			n, err := call(k, "readlink", scratchBuffer+200, scratchBuffer, 100)
			if got, _ := k.mm.memory.Memory(scratchBuffer, n); string(got) != want {
				t.Errorf("%s leads to %q (%d, %v)", name, got, int64(n), err)
			}
		}
	}
}

// Python's realpath reads only those links that lstat has shown it.
func TestTheLinkToAnOpenFileIsOneForLstat(t *testing.T) {
	k := capturedKernel(t, labTree)
	file, _ := call(k, "open", pathAddr("a"))
	must(0, k.mm.put(scratchBuffer+200, fmt.Appendf(nil, "/proc/self/fd/%d\x00", file)))
	for name, want := range map[string]uint32{"lstat": linkMode, "stat": regularMode} {
		var s stat
		must(call(k, name, scratchBuffer+200, scratchBuffer))
		if must(0, k.mm.get(scratchBuffer, &s)); s.Mode&^0o7777 != want {
			t.Errorf("%s gave the mode %o", name, s.Mode)
		}
	}
}

func TestAProgramFindsItsOwnDirectoryInProc(t *testing.T) {
	k := capturedKernel(t, labTree)
	k.group.id = 1980282
	id := fmt.Sprint(k.group.id)
	for name, want := range map[string]bool{"self": true, id: true, "thread-self": true, id + "0": false} {
		must(0, k.mm.put(scratchBuffer+200, []byte("/proc/"+name+"\x00")))
		if result, err := call(k, "stat", scratchBuffer+200, scratchBuffer); err != nil || (result == 0) != want {
			t.Errorf("stat of /proc/%s gave %d, %v", name, int64(result), err)
		}
	}
	must(0, k.mm.put(scratchBuffer+200, []byte("/proc/self\x00")))
	n, err := call(k, "readlink", scratchBuffer+200, scratchBuffer, 100)
	if got, _ := k.mm.memory.Memory(scratchBuffer, n); string(got) != id {
		t.Errorf("/proc/self leads to %q (%d, %v)", got, int64(n), err)
	}
	if mode := statOf(t, k, "lstat", scratchBuffer+200).Mode; mode != linkMode|0o777 {
		t.Errorf("its mode is %o", mode)
	}
}
