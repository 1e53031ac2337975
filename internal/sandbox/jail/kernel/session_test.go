package kernel

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// withFields returns labTree with some more.
func withFields(fields string) string { return strings.Replace(labTree, "{", "{"+fields+",", 1) }

func textOf(t *testing.T, k *Process, name string) string {
	t.Helper()
	file, err := call(k, "open", at(k, name))
	if err != nil || int64(file) < 0 {
		t.Fatalf("%s gave %d, %v", name, int64(file), err)
	}
	text := make([]byte, 1<<20)
	return string(text[:must(k.readAt(must(k.fds.file(file)), text, 0))])
}

func TestAJobIsToldOfTheLabsCores(t *testing.T) {
	k := capturedKernel(t, withFields(`"session": {"cores": 96, "usable_cores": 66}`))
	if result, _ := call(k, "sched_getaffinity", 0, 8, scratchBuffer); errno(-result) != invalid {
		t.Errorf("a set for 64 cores gave %d", int64(result))
	}
	var mask [2]uint64
	if size, _ := call(k, "sched_getaffinity", 0, 128, scratchBuffer); size != 16 || k.mm.get(scratchBuffer, &mask) != nil || mask != [2]uint64{1<<64 - 1, 3} {
		t.Errorf("got %d bytes, %x", size, mask)
	}
	for name, want := range map[string]string{
		"/sys/devices/system/cpu/online": "0-95\n", "/sys/devices/system/cpu/cpu33/topology/core_cpus": "2,00000000\n",
		"/proc/self/status": "Cpus_allowed:\t3,ffffffff,ffffffff\n", "/proc/cpuinfo": "siblings\t: 96\ncore id\t\t: 95\ncpu cores\t: 96\n", "/proc/stat": "\ncpu95 ",
	} {
		if text := textOf(t, k, name); !strings.Contains(text, want) {
			t.Errorf("%s lacks %q", name, want)
		}
	}
}

func TestAJobHasTheLabsGroupsOnlyIfItsTrialAsked(t *testing.T) {
	k := capturedKernel(t, withFields(`"session": {"cores": 1, "usable_cores": 1, "machine": {"has_groups": true}}`))
	if _, err := call(k, "getgroups", 0); err == nil || !strings.Contains(err.Error(), "/etc/group") {
		t.Errorf("with no list it got %v", err)
	}
	const list = "ada:x:1000:\nadm:x:4:ada\n#:x:27:ada\n"
	k.fs.Home.Entries["/etc"] = &home.Entry{Kind: home.Directory}
	k.fs.Home.Entries["/etc/group"] = &home.Entry{Kind: home.File, Sent: true, Size: uint64(len(list)), Data: []byte(list)}
	var groups [2]uint32
	for room, want := range []uint64{2, invalid.result(), 2} {
		if count, _ := call(k, "getgroups", uint64(room), scratchBuffer); count != want {
			t.Errorf("with room for %d it gave %d", room, int64(count))
		}
	}
	if k.mm.get(scratchBuffer, &groups); groups != [2]uint32{4, 27} {
		t.Errorf("its groups are %v", groups)
	}
}

func TestASessionCanHideNoOtherVariable(t *testing.T) {
	for session, isTaken := range map[string]bool{
		`"variables": ["TZ=UTC", "OMP_NUM_THREADS=4"], "cores": 1, "usable_cores": 1`:    true,
		`"variables": ["LD_PRELOAD=/lab/a"], "cores": 1, "usable_cores": 1`:              false,
		`"variables": ["TZ=\u0000LD_PRELOAD=/lab/a"], "cores": 1, "usable_cores": 1`:     false,
		`"cores": 1, "usable_cores": 1, "machine": {"stack_size": "\u0000LD_PRELOAD=a"}`: false,
		`"cores": 1, "usable_cores": 65`:                                                 false,
		`"cores": 100000, "usable_cores": 1`:                                             false,
		`"cores": -1, "usable_cores": -1`:                                                false,
	} {
		if k := capturedKernel(t, withFields(`"session": {`+session+`}`)); (k != nil) != isTaken {
			t.Errorf("%s is taken: %v", session, k != nil)
		}
	}
}

func TestAProgramOfAnEarlierReleaseKeepsItsMadeUpHome(t *testing.T) {
	k := capturedKernel(t, withFields(fmt.Sprintf(`"utf8": true, "away": {"names": [%d]}`, uint32(xxh3.HashString("wind")))))
	for _, want := range []string{"HOME=/twinstep-home", "TZ=UTC0", "LC_CTYPE=C.UTF-8"} {
		if !slices.Contains(Variables(k.fs.Home), want) {
			t.Errorf("it lacks %s", want)
		}
	}
	atHome := func(name, below string) (errno, error) {
		k.mm.put(scratchBuffer, []byte("/twinstep-home/"+below+"\x00"))
		result, err := call(k, name, scratchBuffer, 0)
		return errno(max(0, -int64(result))), err
	}
	if number, err := atHome("creat", "result"); number != 0 || err != nil {
		t.Errorf("it cannot write there: %d, %v", number, err)
	} else if _, err := k.fs.Files.Stat("result"); err != nil {
		t.Errorf("what it writes there is no output: %v", err)
	} else if number, err := atHome("access", "result"); number != 0 || err != nil {
		t.Errorf("it does not find that again: %d, %v", number, err)
	}
	if number, err := atHome("access", "a"); number != noSuchFile || err != nil {
		t.Errorf("it finds a file of its folder there: %d, %v", number, err)
	}
	if _, err := atHome("access", "wind/today"); err == nil || !strings.Contains(err.Error(), "~/wind/today") {
		t.Errorf("it is told about a file that the lab had: %v", err)
	}
}

func TestSuchAProgramsHomeAndFolderStayApart(t *testing.T) {
	const home, missing, fails = "/twinstep-home/", "missing", "fails"
	type step struct{ call, path, want string }
	for name, steps := range map[string][]step{
		"it leaves a directory of its home": {{"mkdir", home + "work", ""}, {"chdir", home + "work", ""}, {"creat", "../beside", ""}, {"access", home + "beside", ""}},
		"it leaves an open one":             {{"mkdir", home + "work", ""}, {"open", home + "work", ""}, {"fchdir", "", ""}, {"creat", "../beside", ""}, {"access", home + "beside", ""}},
		"it looks in both":                  {{"access", home + "rc", missing}, {"creat", "rc", ""}, {"access", home + "rc", missing}},
		"it makes a directory in both":      {{"mkdir", home + "out", ""}, {"access", "out", fails}},
		"it writes a file in both":          {{"creat", home + "log", ""}, {"creat", "log", fails}},
	} {
		k, result := capturedKernel(t, withFields(`"away": {}`)), uint64(0)
		for _, s := range steps {
			k.mm.put(scratchBuffer, []byte(s.path+"\x00"))
			args, got := []uint64{scratchBuffer, map[string]uint64{"mkdir": 0o755, "creat": 0o644}[s.call]}, ""
			if s.call == "fchdir" {
				args[0] = result
			}
			var err error
			if result, err = call(k, s.call, args...); err != nil {
				got = fails
			} else if errno(-result) == noSuchFile {
				got = missing
			} else if int64(result) < 0 {
				got = fmt.Sprint(int64(result))
			}
			if got != s.want {
				t.Errorf("%s: %s of %s: got %q, want %q (%v)", name, s.call, s.path, got, s.want, err)
			}
		}
	}
}

func TestAThreadIsToldOfTheCoresThatItHasChosen(t *testing.T) {
	k := capturedKernel(t, labTree)
	k.fs.Home.Session = &home.Session{Cores: 8, UsableCores: 4}
	choose := func(mask uint64) errno {
		k.mm.put(scratchBuffer, mask)
		result, _ := call(k, "sched_setaffinity", 0, 8, scratchBuffer)
		return errno(-result)
	}
	told := func() (mask uint64) {
		call(k, "sched_getaffinity", 0, 8, scratchBuffer)
		k.mm.get(scratchBuffer, &mask)
		return mask
	}
	all, before := told(), k.job.Save()
	if choose(0x122) != 0 || choose(0x100) != invalid || k.job.Restore(k.job.Save()) != nil || told() != 0x22 {
		t.Errorf("it has the cores %#x", told())
	}
	if k.job.Restore(before) != nil || told() != all {
		t.Error("its choice has outlasted a restore")
	}
}

func TestAJobHasTheLabsUmaskAndSizeOfMemory(t *testing.T) {
	k := capturedKernel(t, withFields(`"session": {"cores": 1, "usable_cores": 1, "machine": {"umask": 23, "memory_bytes": 8000000000}}`))
	if got := k.sysinfo().Total; got != 8e9 {
		t.Errorf("it has %d bytes", got)
	}
	if got := k.fs.firstUmask(); got != 0o27 {
		t.Errorf("its umask is %o", got)
	}
}
