package whole

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// More sequences find rarer differences, at about a minute on four cores for each thousand. Raise it after a change to the kernel. See journal/random-calls.md.
var sequences = flag.Int("sequences", 180, "how many random sequences of system calls to compare with Linux")

// refusedCalls matches the failures by name at which a sequence may end early.
var refusedCalls = regexp.MustCompile(`to which it had made a hard link|rename of the directory .*, which is open|` +
	`that it may write and has already mapped|used a writable private mapping|epoll_ctl`)

func TestRandomCallsAreAnsweredAsInLinux(t *testing.T) {
	long.Test(t)
	jailtest.Require(t, jail.Probe())
	executable := jailtest.Compile(t, "testdata/calls.c", "-O0", "-static")
	build := captureFamilyIn(t, folderOfLab(t), executable, "").Build
	build.Home.Session = &home.Session{Cores: 1, UsableCores: 1} // of a user who is not root
	p := must(Load(build, familyMemory, time.Hour))
	var made, compared atomic.Int64
	t.Cleanup(func() {
		if t.Logf("%d of %d answers were compared", compared.Load(), made.Load()); made.Load() > 10_000 && compared.Load() < made.Load()*3/4 {
			t.Error("the jail refuses too many sequences")
		}
	})
	seeds := []int{-116, -96, 196, 804, 997} // each has shown a rare difference
	for seed := -*sequences / 3; seed < *sequences*2/3; seed++ {
		seeds = append(seeds, seed)
	}
	for n := range *sequences / 12 {
		seeds = append(seeds, firstSeedOnItself+n)
	}
	slices.Sort(seeds)
	for _, seed := range slices.Compact(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			want := strings.SplitAfter(playInLinux(t, executable, seed), "\n")
			m := start(t, p, jobOfSeed(seed))
			err := finish(m)
			got, n := strings.SplitAfter(outputsIn(m.Files())["stdout"], "\n"), 0
			for n < min(len(got), len(want))-1 && got[n] == want[n] {
				n++
			}
			made.Add(int64(len(want) - 1))
			compared.Add(int64(n))
			if isRefused := err != nil && got[n] == "" && refusedCalls.MatchString(err.Error()); !isRefused && (err != nil || got[n] != want[n]) {
				t.Errorf("after\n%sLinux has %q, and the jail %q: %v", strings.Join(want[:n], ""), want[n], got[n], err)
			}
		})
	}
}

// From this seed on, a process asks about itself.
const firstSeedOnItself = 1_000_000

// labsTop is where a negative seed plays.
const labsTop = "lab/top-of-calls"

func folderOfLab(t *testing.T) string {
	dir := t.TempDir()
	writeFiles(dir, map[string]string{"c": "forcing", "a/c": strings.Repeat("restart", 700), "a/e": ""})
	must(0, errors.Join(os.Mkdir(filepath.Join(dir, labsTop, "a/b"), 0), os.Chmod(filepath.Join(dir, labsTop, "a/b"), 0o755), os.Symlink("a/c", filepath.Join(dir, labsTop, "d"))))
	return dir
}

// writeFiles gives them the same modes under any umask.
func writeFiles(dir string, files map[string]string) {
	for name, text := range files {
		name = filepath.Join(dir, labsTop, name)
		must(0, errors.Join(os.MkdirAll(filepath.Dir(name), 0o755), os.Chmod(filepath.Dir(name), 0o755), os.WriteFile(name, []byte(text), 0o644), os.Chmod(name, 0o644)))
	}
}

// givenFiles lie over the lab's, for every other negative seed.
func givenFiles(seed int) map[string]string {
	if seed%2 != -1 {
		return nil
	}
	return map[string]string{"c": "this member's forcing", "a/d": "settings", "b/a": strings.Repeat("grid", 1100)}
}

func jobOfSeed(seed int) program.Job {
	store, files := chunk.Map{}, map[string]chunk.Ref{}
	for name, text := range givenFiles(seed) {
		contents := chunk.Open(store, chunk.Ref{})
		must(contents.WriteAt([]byte(text), 0))
		files[labsTop+"/"+name] = must(contents.Save(true))
	}
	mounts := []folder.Mount{{Name: ".", From: ".", Root: must(folder.Build(store, files, nil))}}
	return program.Job{Args: []string{fmt.Sprint(seed)}, Chunks: store, Files: folder.New(store, mounts, corpusDisk)}
}

func playInLinux(t *testing.T, executable string, seed int) string {
	native := exec.Command(executable, fmt.Sprint(seed), "native")
	native.Dir = folderOfLab(t)
	writeFiles(native.Dir, givenFiles(seed))
	printed, err := native.Output()
	filepath.WalkDir(native.Dir, func(name string, e fs.DirEntry, err error) error { // or only root could remove them
		if err == nil && e.IsDir() {
			err = os.Chmod(name, 0o700)
		}
		return err
	})
	if err != nil {
		t.Fatalf("%v, after\n%s", err, printed)
	}
	return string(printed)
}

// When grep prints to /dev/null, it drains its input with splice. The writer must not get SIGPIPE.
func TestUsualCommandsGiveTheNativeAnswers(t *testing.T) {
	long.Test(t)
	command := []string{"bash", "-c", `set -o pipefail
		seq 100 | grep 5 >/dev/null; echo "${PIPESTATUS[@]}"
		seq 100000 | grep 5 >/dev/null; echo "${PIPESTATUS[@]}"
		seq 100000 | grep 5 >>/dev/null; echo "${PIPESTATUS[@]}"
		seq 100000 | grep x >/dev/null; echo "${PIPESTATUS[@]}"
		seq 100000 | { grep 5 >/dev/null; wc -l; }
		seq 100000 >list; { grep 5 >/dev/null; wc -l; } <list
		grep 5 <(cat list) >/dev/null; echo $?
		mkdir dir; ln -s dir link; mv link/ moved; echo $?; rm -r link/; echo $?; echo *; rm -r dir link
		mkfifo fifo; cat list >fifo & grep 5 fifo >/dev/null; wait $!; echo $?; rm fifo`}
	want, f := filesOfNativeRun(t, command...), captureFamily(t, command...)
	m := start(t, must(Load(f.Build, familyMemory, time.Hour)), f.job())
	if err := finish(m); err != nil {
		t.Fatal(err)
	}
	if got := outputsIn(m.Files()); !maps.Equal(got, want) {
		t.Errorf("it left %.300q, and natively %.300q", got, want)
	}
}
