package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

// The first member has the trial, and asks nothing. The second puts its argument's names together as it runs.
const buildAsks = `cat >../asks.c <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int n, char **arg) {
	struct stat s = {0};
	getc(fopen("../far/table", "r")), getc(fopen("near/table", "r"));
	if (*arg[1] != '2') return 0;
	if (*arg[2] == 's') stat(arg[3], &s), printf("%ld", s.st_mtime);
	if (*arg[2] == 'a') printf("%ld", lseek(open(arg[3], O_RDWR | O_CREAT, 0666), 0, SEEK_END)), unlink(arg[3]);
	if (*arg[2] == 'm') for (char name[9]; n < 300; n++) sprintf(name, "x%d", n), access(name, F_OK);
}
END
cc -w -o asks ../asks.c && mkdir near ../far && touch near/table ../far/table`

func TestARepeatedExecRunsAgainOnlyForWhatSomeJobHasAskedAbout(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, buildAsks)
	scratch := filepath.Join("/tmp", "q"+filepath.Base(filepath.Dir(d.root)))
	t.Cleanup(func() { os.Remove(scratch) })
	const unrelated = "touch README$RANDOM near/plot$RANDOM ../far/other$RANDOM"
	for i, c := range []struct{ asks, quiet, change, want string }{
		{"stat a", unrelated, "touch -d @7 a", "7"},
		{"stat near/b", unrelated, "touch -d @7 near/b", "7"},
		{"stat new/c", unrelated, "mkdir new; touch -d @7 new/c", "7"},
		{"append log", unrelated, "echo old >log", "4"},
		{"append " + scratch, unrelated, "echo old >" + scratch, "4"},
		{"stat ../far", "touch near/more", "touch -d @7 ../far", "7"},
		{"stat near", "touch ../far/more", "touch -d @7 near", "7"},
		{"many", "touch ../far/again", "touch x299", ""},
	} {
		command := fmt.Sprint(execInto, "../runs", i, " -- ./asks '{1..2}' ", c.asks)
		d.sh(0, command)
		if said := d.sh(0, c.quiet+"; "+command); !strings.Contains(said, "already has the outputs") {
			t.Errorf("%s: after %s it printed %s", c.asks, c.quiet, said)
		}
		if said := d.sh(0, c.change+"; "+command); !strings.Contains(said, "all jobs run again") {
			t.Errorf("%s: after %s it printed %s", c.asks, c.change, said)
		}
		d.has(fmt.Sprint("../runs", i, "/2/stdout"), c.want)
	}
}

func TestAFileThatAppearsBeforeTheJobsHaveReportedCountsToo(t *testing.T) {
	d := newDesk(t)
	d.sh(0, buildAsks)
	commands := []string{execInto + "../asked -- ./asks '{1..2}' stat a", execInto + "../unasked -- ./asks '{1..2}' stat b"}
	for i, command := range commands {
		run := d.start(command)
		d.awaitBatch(i + 1)
		d.must(run.Process.Signal(os.Interrupt))
		run.exits(1)
	}
	d.staffed().sh(0, "touch -d @7 a; "+commands[1])
	if len(d.batches()) != 2 {
		t.Errorf("a file that no job has asked for took it to %d batches", len(d.batches()))
	}
	d.sh(0, commands[0])
	d.has("../asked/2/stdout", "7")
}

// The memos are as the first two releases wrote them, of another command.
func TestTheFolderOfAnEarlierReleaseOpensAndLosesNothing(t *testing.T) {
	d := newDesk(t).staffed()
	const later = `{"command":"5e","basis":{"paths":{},"names":{"/lab":{"has":{"\"model\"":true}}},"files":{},"times":{"/lab/obs":7},"beside":{"variables":[1],"empty":null,"paths":[2],"sought":null}},
		"batches":{"1":"exec-b","2":"exec-b"},"batch":"exec-b","taken":[{"From":1,"To":9}],"folders":{"1":{"cluster":"c","batch":"exec-b"},"2":{"cluster":"c","batch":"exec-b"}}}`
	lay := func(memo string) {
		d.sh(0, "rm -rf runs; mkdir -p runs/{1,2}; echo first >runs/1/result.txt; echo second >runs/2/result.txt")
		d.must(os.WriteFile(filepath.Join(d.dir, "runs/.twinstep-exec.json"), []byte(memo), 0o666))
	}
	for _, memo := range []string{`{"command":"5e","stamps":{"/lab/model":"1"},"batch":"exec-b","saved":{"1":true,"2":true}}`, later} {
		lay(memo)
		d.sh(0, execInto+"../next --file 'last=runs/{1..2}/result.txt' -- ./model day last")
		d.has("../next/2/result.txt", "seed=day\nsecond\n")
		if said := d.sh(0, execInto+"runs -- ./model '{1..2}'"); !strings.Contains(said, "all jobs run again") {
			t.Error(said)
		}
		d.has("runs/2/result.txt", "seed=2\n")
		d.keeps("first", "second")
	}
	lay(`{"version":99,"command":"5e"}`)
	if said := d.sh(2, execInto+"runs -- ./model '{1..2}'"); !strings.Contains(said, "a later release") {
		t.Error(said)
	}

	// One that was going on in place has saved one member. To begin again would put them a day apart.
	const night = execInto + "runs --file 'last=runs/{1..2}/result.txt' -- ./model day last"
	d.sh(0, "rm -r runs; "+execInto+"runs -- ./model '{1..2}'")
	d.sh(0, "cp -a runs ../first; twinstep workers drain ada; twinstep workers drain bob")
	before, run := len(d.batches()), d.start(night)
	batch := d.awaitBatch(before + 1).Name
	d.sh(0, "cp runs/.twinstep-exec.json ../memo; twinstep workers reinstate ada; twinstep workers reinstate bob")
	run.exits(0)
	d.sh(0, `rm -r runs/2; cp -a ../first/2 runs; sed 's/"version":1,/"saving":true,/' ../memo >runs/.twinstep-exec.json`)
	if said := d.sh(3, night); !strings.Contains(said, "--out runs` for each of "+batch) {
		t.Error(said)
	}
	d.sh(0, "twinstep results "+batch+" --out runs && "+night)
	d.has("runs/1/result.txt", "seed=day\nseed=day\nseed=1\n")
	d.has("runs/2/result.txt", "seed=day\nseed=day\nseed=2\n")
}

func TestARepeatInAnotherSessionLosesNoNight(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, `echo 'int main() { printf("%s %s", getenv("LC_TIME"), getenv("TZ")); }' | cc -w -include stdio.h -include stdlib.h -x c -o shows -`)
	command := func(session, flag string) string {
		return "export LC_TIME=C TZ=UTC0; " + session + "; " + execInto + "runs " + flag + " -- ./shows '{1..2}'"
	}
	d.sh(0, command(":", ""))
	sessions := map[string]string{"LC_TIME=POSIX": "The variable LC_TIME"}
	if runtime.NumCPU() > 1 {
		sessions["taskset -cp $(taskset -cp $$ | grep -oE '[0-9]+$') $$"] = "now 1 of"
	}
	for session, want := range sessions {
		if said := d.sh(2, command(session, "")); !strings.Contains(said, want) || !strings.Contains(said, "--keep-session") {
			t.Error(said)
		}
		if said := d.sh(0, command(session, "--keep-session")); !strings.Contains(said, "already has") {
			t.Error(said)
		}
	}
	d.sh(0, "rm -r runs/2; twinstep drop "+d.lastBatch().Name+"; "+command("LC_TIME=POSIX", "--keep-session"))
	d.has("runs/2/stdout", "C UTC0")
	if said := d.sh(0, command("TZ=CET-1", "")); !strings.Contains(said, "The variable TZ has changed") {
		t.Error(said)
	}
	d.has("runs/2/stdout", "C CET-1")
}
