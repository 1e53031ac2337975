package main

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

func TestOutputsGoWhereALinkAndDotDotLead(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, submitMonday+" && mkdir -p ../far/run saved submitted ran && ln -s ../far/run run")
	d.sh(0, "twinstep results mon --out run/../saved && twinstep job mon 1 --out run/../one && twinstep run mon 1 --out run/../replayed")
	d.sh(0, "mkdir ../far/submitted; twinstep sweep echoes '{1..2}' --as-args | twinstep submit - --batch mon --out run/../submitted")
	d.sh(0, execInto+"run/../ran -- ./model '{1..2}'")
	for _, dir := range []string{"saved/1", "one", "replayed", "submitted/1", "ran/1"} {
		d.has("../far/"+dir+"/result.txt", "seed=1\n")
	}
}

// The folder is put as a kill in the download leaves it: the memo of the wait, and one member of each day.
func TestNoCommandGoesOnFromHalfOfAnInterruptedRun(t *testing.T) {
	d := newDesk(t).staffed()
	const halve = `rm -r runs/2; cp -a ../first/2 runs; sed 's/"folders":/"saving":true,&/' ../memo >runs/.twinstep-exec.json`
	for i, rest := range []string{"--file 'last=runs/{1..2}/result.txt' -- ./model day last", "--file last=runs -- ./model '{1..2}' last/1/result.txt last/2/result.txt"} {
		d.sh(0, "rm -rf runs ../first; "+execInto+"runs -- ./model '{1..2}'")
		d.sh(0, "cp -a runs ../first; twinstep workers drain ada; twinstep workers drain bob")
		before, run := len(d.batches()), d.start(execInto+"runs "+rest)
		d.awaitBatch(before + 1)
		d.sh(0, "cp runs/.twinstep-exec.json ../memo; twinstep workers reinstate ada; twinstep workers reinstate bob")
		run.exits(0)
		want := d.read("runs/2/result.txt")
		d.sh(0, halve)
		if said := d.sh(3, execInto+"runs --memory-mib 128 "+rest); !strings.Contains(said, "only some") {
			t.Errorf("case %d printed %s", i, said)
		}
		for _, other := range []string{execInto + "../next " + rest, execInto + "../next -- ./model day 'runs/{1..2}/result.txt'"} {
			if said := d.sh(3, other); !strings.Contains(said, "only some") {
				t.Errorf("%s printed %s", other, said)
			}
		}
		d.sh([]int{0, 3}[i], execInto+"runs "+rest) // it cannot tell what has changed in a whole folder
		d.has("runs/2/result.txt", want)
		d.sh(0, execInto+"../next "+rest+" && rm -r ../next")
	}
}

func TestNoCommandGoesOnFromAnOutputThatAnInterruptedRunDidNotRecord(t *testing.T) {
	d := newDesk(t).staffed()
	const first, next = execInto + "runs -- ./model '{1..2}'", execInto + "../next --file 'last=runs/{1..2}/result.txt' -- ./model day last"
	d.sh(0, "twinstep workers drain ada; twinstep workers drain bob")
	run := d.start(first)
	d.awaitBatch(1)
	d.sh(0, "cp runs/.twinstep-exec.json ../memo; twinstep workers reinstate ada; twinstep workers reinstate bob")
	run.exits(0)
	d.sh(0, `sed 's/"folders":/"saving":true,&/' ../memo >runs/.twinstep-exec.json`)
	for _, interrupt := range []string{`sed -i '/"files":{/d'`, "rm"} { // this release, and an earlier one
		if said := d.sh(3, interrupt+" runs/.twinstep-outputs; "+next); !strings.Contains(said, "interrupted") {
			t.Error(said)
		}
	}
	d.sh(0, first+" && "+next)
}

func TestAnAlarmReachesTheExecThatHadTheOutputAsItsStandardInput(t *testing.T) {
	d := rigged(t, "", execInto+"runs"+inDays+"-- ./model '{1..2}'")
	first, commands := d.lastBatch().Name, map[string]string{}
	for _, rest := range []string{"../named --input-file runs/1/result.txt -- ./model 0 -", "../redirected -- ./model 0 - <runs/1/result.txt"} {
		d.sh(0, execInto+rest)
		commands[d.lastBatch().Name] = execInto + rest
	}
	d.expose(first)
	for batch, command := range commands {
		if b, _ := d.Client.Batch(t.Context(), batch); b.GetAlarms() != 1 {
			t.Errorf("%s got %d alarms", command, b.GetAlarms())
		}
		d.sh(3, command)
	}
}

func TestARepeatedExecNoticesASettingThatHasBeenExported(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "echo PACIFIC_DRAG >nml; echo ARCTIC_ALBEDO >given")
	const command = execInto + "runs --file in=given -- ./model '{1..2}' nml"
	d.sh(0, command)
	d.sh(0, "export NEVER_MENTIONED=1; "+strings.Replace(command, "--file", "--clean-env --file", 1))
	for _, name := range []string{"NEVER_MENTIONED", "DAYS", "PACIFIC_DRAG", "ARCTIC_ALBEDO"} {
		if said := d.sh(2, "export "+name+"=2; "+command); !strings.Contains(said, "--env "+name) {
			t.Errorf("it printed %s", said)
		}
	}
	if len(d.batches()) != 1 {
		t.Errorf("it took %d batches", len(d.batches()))
	}
}

func TestAnAlarmReachesEveryJobThatIsBuiltOnAWholeBatch(t *testing.T) {
	d := rigged(t, "", execInto+"runs"+inDays+"-- ./model '{1..2}'")
	first := d.lastBatch().Name
	d.sh(0, "twinstep program add gyre --jail-only -- ./model 1")
	submit := func(batch string, source string, files ...client.File) error {
		job := client.Job{Name: "a", Program: "gyre", Args: []string{"1"}, BuiltOn: []string{source}, Files: files}
		_, err := d.Client.Submit(t.Context(), batch, []client.Job{job}, nil)
		return err
	}
	if submit("none", "absent/") == nil || submit("mounted", first+"/", client.File{OutputOf: first + "/"}) == nil {
		t.Error("a job may name a batch that is not there, or mount a whole one")
	}
	d.must(submit("tue", first+"/"), submit("wed", "tue/"))
	d.sh(0, "twinstep wait tue && twinstep wait wed && twinstep report wed")
	d.expose(first)
	for _, batch := range []string{"tue", "wed"} {
		if b, _ := d.Client.Batch(t.Context(), batch); b.GetAlarms() != 1 {
			t.Errorf("%s got %d alarms", batch, b.GetAlarms())
		}
		if said := d.sh(1, "twinstep retry "+batch); !strings.Contains(said, "its own copy") {
			t.Errorf("a retry printed %s", said)
		}
	}
}

func TestAFolderInABatchFileDoesNotHideTheLabsOwn(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "mkdir -p made/deep case2/deep ../far; echo given >made/params; echo own | tee case2/more case2/deep/more ../far/more; ln -s ../far linked")
	d.sh(0, `printf '#include <dirent.h>\nint main(int n, char **arg) { return !readdir(opendir(arg[1])); }' | cc -o list -x c -`)
	d.sh(0, "twinstep program add gyre --jail-only -- ./model 1 && twinstep program add list --jail-only -- ./list ../far")
	for i, c := range []struct{ program, args, file, want string }{
		{"gyre", "--arg 2 --arg case2/more", "case2=made", ""},
		{"gyre", "--arg 2 --arg case2/deep/more", "case2=made", ""},
		{"gyre", "--arg 2 --arg case2/more", "case2/params=made/params", ""},
		{"gyre", "--arg 2 --arg linked/more", "linked=made", ""},
		{"list", "--arg case2", "case2=made", ""},
		{"gyre", "--arg 2 --arg case2/params --arg case2/absent --arg case2/deep/absent", "case2=made", "result.txt"},
		{"list", "--arg case2", "case2=case2", "stdout"},
		{"list", "--arg new", "new=made", "stdout"},
	} {
		line := fmt.Sprintf("twinstep sweep %s '{2..2}' --as-file nml %s --file %s | twinstep submit - --batch b%d --out ../runs%[4]d", c.program, c.args, c.file, i)
		if c.want != "" {
			d.sh(0, fmt.Sprintf("%s && test -e ../runs%d/2/%s", line, i, c.want))
		} else if said := d.sh(3, line); !strings.Contains(said, "which its trial never did") {
			t.Errorf("%v: it printed %s", c, said)
		}
	}
}

func TestOutputsInsideAGivenFolderDoNotPreventACure(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "mkdir case; echo a >case/nml; "+execInto+"case/runs --file case -- ./model '{8..9}' nml runs/8/result.txt")
	d.has("case/runs/9/result.txt", "seed=9\ntable\na\n")
}

func TestLastNightsOutputDoesNotCountAsReplacingItsCopyInTheFolder(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, `printf '#include <sys/stat.h>\n#include <stdio.h>\nint main(int n, char **arg) { struct stat s; return stat(arg[1], &s) || stat("nml", &s) || getc(fopen(arg[1], "r")) < 0; }' | cc -o asks -x c -`)
	d.sh(0, execInto+"runs -- ./model '{1..2}'")
	d.sh(0, "touch -d '1 hour' runs/*/result.txt nml; "+execInto+"../next -- ./asks 'runs/{1..2}/result.txt'")
	if len(d.batches()) != 2 {
		t.Errorf("two nights took %d batches", len(d.batches()))
	}
}

func TestASavedOutputHasTheTimeOfTheLabsCopy(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, `printf '#include <sys/stat.h>\n#include <stdio.h>\nint main(void) { struct stat s; return stat("restart", &s) || printf("%%ld", s.st_mtime) < 0; }' | cc -o dates -x c -`)
	d.sh(0, execInto+"runs -- ./model '{1..2}'")
	d.sh(0, "touch -d '1 hour' runs/1/result.txt; for f in runs/2/*; do touch -r $f -d '1 hour' $f; done")
	d.sh(0, execInto+"../next --file 'restart=runs/{1..2}/result.txt' -- ./dates")
	d.sh(0, "for i in 1 2; do test $(cat ../next/$i/stdout) = $(stat -c %Y runs/$i/result.txt) || exit 1; done")
}

func TestAJobThatWasGivenAFolderWithAWrongOutputIsNotRetriedOnIt(t *testing.T) {
	d := rigged(t, "", execInto+"runs"+inDays+"-- ./model '{1..2}'")
	first := d.lastBatch().Name
	d.sh(0, execInto+"../sums --file last=runs -- ./model 0 last/1/soil.bin")
	d.expose(first)
	if said := d.sh(1, "twinstep retry "+d.lastBatch().Name); !strings.Contains(said, "its own copy") {
		t.Errorf("a retry printed %s", said)
	}
}

func TestAJobThatHasSeenTheNamesOfAWrongOutputGetsItsAlarmAndIsNotRetried(t *testing.T) {
	d := rigged(t, "", execInto+"runs"+inDays+"-- ./model '{1..2}'")
	first := d.lastBatch().Name
	d.sh(0, `printf '#include <dirent.h>\n#include <unistd.h>\nint main(int n, char **arg) { return n > 1 ? access(arg[1], 0) : !readdir(opendir("runs/1")); }' | cc -o looks -x c -`)
	var later []string
	for i, args := range []string{"", " runs/1/soil.bin"} {
		d.sh(0, fmt.Sprint(execInto, "../next", i, " -- ./looks", args))
		later = append(later, d.lastBatch().Name)
	}
	d.expose(first)
	for _, batch := range later {
		if b, _ := d.Client.Batch(t.Context(), batch); b.GetAlarms() != 1 {
			t.Errorf("%s got %d alarms", batch, b.GetAlarms())
		} else if said := d.sh(1, "twinstep retry "+batch); !strings.Contains(said, "its own copy") {
			t.Errorf("a retry printed %s", said)
		}
	}
}

const buildDates = `printf '#include <sys/stat.h>\n#include <stdio.h>\nint main(int n, char **arg) { struct stat s; for (int i = 2; i < n; i++) if (*arg[1] == 50 || *arg[i] == 46) lstat(arg[i], &s), printf("%%ld ", s.st_mtime); }' | cc -o dates -x c -`

// The first member, which has the trial, asks only about what lies outside the folder.
func TestARepeatedExecNoticesTheTimeOfADirectoryOrALink(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, buildDates+" && mkdir -p obs ../far ../case/deep && touch obs/a ../case/deep/a && ln -s obs/a link && ln -s table ../link")
	const command = execInto + "../runs --include obs --include link --file in=../case -- ./dates '{1..2}' obs link ../far ../link in/deep"
	d.sh(0, command)
	for i, path := range []string{"obs", "link", "../far", "../link", "../case/deep"} {
		changed := fmt.Sprint(1_000_000_000 + i)
		if d.sh(0, "touch -h -d @"+changed+" "+path+" && "+command); !strings.Contains(d.read("../runs/2/stdout"), changed) {
			t.Errorf("member 2 has the earlier time of %s", path)
		}
	}
}

func TestARepeatedExecKeepsItsOutputsThoughLogsAndOtherCommandsHaveChangedDirectories(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "mkdir case ../common; echo a | tee case/nml ../common/nml")
	const first, next = execInto + "mon -- ./model '{1..2}'", execInto + "nights/tue --file all=case -- ./model '{1..2}' case/nml ../common/nml mon/1/result.txt"
	d.sh(0, "mkdir nights; "+first+" && "+next+" 2>case/first.log")
	before := len(d.batches())
	d.sh(0, "rm case/first.log; touch ../common/unrelated; "+first+" && "+next+" 2>case/second.log && rm case/second.log && "+next)
	if more := len(d.batches()) - before; more > 0 {
		t.Errorf("it took %d more batches", more)
	}
}

// To begin again here would put the members a day apart.
func TestAnInterruptedRunInPlaceIsFinishedThoughALinkIsNewer(t *testing.T) {
	d := newDesk(t).staffed()
	const command = execInto + "runs --file 'last=runs/{1..2}/result.txt' -- ./model day last link"
	d.sh(0, "ln -s ../table link; "+execInto+"runs -- ./model '{1..2}'")
	d.sh(0, "cp -a runs ../first; twinstep workers drain ada; twinstep workers drain bob")
	run := d.start(command)
	d.awaitBatch(2)
	d.sh(0, "cp runs/.twinstep-exec.json ../memo; twinstep workers reinstate ada; twinstep workers reinstate bob")
	run.exits(0)
	first, second := d.read("runs/1/result.txt"), d.read("runs/2/result.txt")
	d.sh(0, `rm -r runs/2; cp -a ../first/2 runs; sed 's/"folders":/"saving":true,&/' ../memo >runs/.twinstep-exec.json`)
	d.sh(0, "touch -h -d @1000000000 link; "+command)
	d.has("runs/1/result.txt", first)
	d.has("runs/2/result.txt", second)
}

// The model passes over a file that is missing.
func TestAJobIsNotToldThatAFileIsMissingWhichItsTrialOrTheLabHadInASubfolder(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "mkdir -p data store ../case/deep ../other; ln -s store linked; echo own | tee data/obs store/obs; echo given | tee ../case/params ../case/deep/more ../other/seed")
	d.sh(0, `printf '#include <stdio.h>\nint main(int n, char **arg) { FILE *f = fopen(arg[1], "r"); return putchar(f ? getc(f) : 45) < 0; }' | cc -o reads -x c -`)
	for i, c := range []struct{ trials, jobs, reads, want string }{
		{"data/restart=../case/params", "", "data/obs", ""},
		{"data=../case", "data=../other", "data/obs", ""},
		{"input/params=../case/params", "", "input/params", ""},
		{"input=../case", "input=../other", "input/params", ""},
		{"../case", "deep=../other", "deep/more", ""},
		{"linked/params=../case/params", "", "linked/params", ""},
		{"input=../case", "input=../case", "input/deep/more", "g"},
		{"data=../case", "data=../case", "data/deep/more", "g"},
		{"linked=../case", "linked=../case", "linked/params", "g"},
		{"input=../case", "input=../other", "input/absent", "-"},
		{"data/restart=../case/params", "", "data/absent", "-"},
	} {
		d.sh(0, fmt.Sprintf("twinstep program add p%d --jail-only --file %s -- ./reads nothing", i, c.trials))
		if c.jobs != "" {
			c.jobs = "--file " + c.jobs
		}
		line := fmt.Sprintf("twinstep sweep p%d '{2..2}' --as-file nml --arg %s %s | twinstep submit - --batch b%[1]d --out ../runs%[1]d", i, c.reads, c.jobs)
		run := d.start(line)
		if run.status(); d.read(fmt.Sprint("../runs", i, "/2/stdout")) != c.want || c.want == "" && !strings.Contains(run.printed.String(), home.UnaskedWords) {
			t.Errorf("%v: it printed %s", c, &run.printed)
		}
	}
}

// The trial does not ask for the time of its restart file, and the run outside the jail does.
func TestTheRunOutsideTheJailMakesNoDirectoryOfTheLabsSeemEmpty(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "mkdir spinup; echo own | tee spinup/restart spinup/anomaly ../restart; ln -s spinup/restart restart")
	d.sh(0, `printf '#include <stdio.h>\nint main(int n, char **arg) { FILE *f = *arg[1] == 50 ? fopen("spinup/anomaly", "r") : 0; return putchar(f ? getc(f) : 45) < 0; }' | cc -o reads -x c -`)
	d.sh(0, "twinstep exec --out ../runs --file restart=../restart -- ./reads '{1..2}'")
	d.has("../runs/2/stdout", "o")
}

func TestARepeatedExecNoticesThatPathLeadsToAnotherScript(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, `printf '#include <stdio.h>\nint main(int n, char **arg) { return puts(arg[1]) < 0; }' | cc -o says -x c -`)
	for _, version := range []string{"old", "new"} {
		d.sh(0, fmt.Sprintf(`mkdir ../%s; cd ../%[1]s; echo "#!$OLDPWD/says" >gyre; chmod +x gyre`, version))
		if d.sh(0, fmt.Sprintf(`PATH=%s/%s:$PATH %s../runs -- gyre`, d.root, version, execInto)); !strings.Contains(d.read("../runs/job/stdout"), version+"/gyre") {
			t.Errorf("the %s script printed %s", version, d.read("../runs/job/stdout"))
		}
	}
}

// The folder is put as a restore leaves it: it has outputs that the cluster has forgotten, or has since accepted others for.
func TestNoExecGoesOnFromAnOutputThatTheClusterDoesNotVouchFor(t *testing.T) {
	d := newDesk(t).staffed()
	const first, next = execInto + "runs -- ./model '{1..2}'", execInto + "../next --file 'last=runs/{1..2}/result.txt' -- ./model day last"
	for _, restore := range []string{
		`sed -i 's/exec-model-/exec-forgotten-/g' runs/.twinstep-{exec.json,outputs}`,
		`sed -i "s/$(sha256sum <runs/2/result.txt | cut -c-64)/$(echo wrong | sha256sum | cut -c-64)/" runs/.twinstep-{exec.json,outputs}; echo wrong >runs/2/result.txt`,
	} {
		d.sh(0, first)
		if run := d.start(restore + "; " + next); run.status() != 3 || !strings.Contains(run.printed.String(), "restore") {
			t.Errorf("after %s it printed %s", restore, &run.printed)
		}
		d.sh(0, first+" && "+next)
	}
}

func TestAChainOfExecsIsNotCutByAnotherToken(t *testing.T) {
	d := newDesk(t).staffed()
	const first, next = execInto + "runs -- ./model '{1..2}'", execInto + "../next --file 'last=runs/{1..2}/result.txt' -- ./model day last"
	const ocean, ice = "export TWINSTEP_TOKEN=$(cat ../ocean); ", "export TWINSTEP_TOKEN=$(cat ../ice); "
	d.sh(0, "for lab in ocean ice; do twinstep token create --role submitter --lab $lab --name $lab >../$lab; done")
	d.sh(0, ocean+first)
	for _, token := range []string{"", ocean, ice} {
		if said := d.sh(0, "rm -rf ../next; "+token+next); strings.Contains(said, "sent as plain files") != (token == ice) {
			t.Errorf("%sprinted %s", token, said)
		}
	}
	d.sh(3, ocean+`rm -r ../next; sed -i 's/exec-model-/exec-forgotten-/g' runs/.twinstep-{exec.json,outputs}; `+next)
	d.sh(0, first)
	if said := d.sh(3, ocean+next); !strings.Contains(said, "token") {
		t.Error(said)
	}
}

func TestAMemberCanUpdateAGivenFileBehindALinkThoughTheFirstDoesNot(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "echo a | tee wind_1 wind_3; echo b >../archived; ln -s ../archived wind_2")
	d.sh(0, `printf '#include <stdio.h>\nint main(int n, char **arg) { FILE *f = fopen(arg[1], "r+"); return getc(f) == 98 && (fseek(f, 0, 0) || putc(66, f) < 0); }' | cc -o updates -x c -`)
	d.sh(0, execInto+"../runs --file 'wind_{1..3}' -- ./updates 'wind_{1..3}' && grep -qx B ../runs/*2/wind_2")
}

func TestEveryMemberCanUpdateItsFileThoughAGivenOneIsBehindALink(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "echo a >wind_1; echo d >../small; ln -s ../small wind_2")
	d.sh(0, `printf '#include <stdio.h>\nint main(int n, char **arg) { FILE *f = fopen(arg[1], "r+"); int c = getc(f); fseek(f, 0, 0); return putc(c - 32, f) < 0; }' | cc -o updates -x c -`)
	d.sh(0, execInto+"../updated --file 'wind_{1..2}' -- ./updates 'wind_{1..2}' && grep -qx D ../updated/*2/wind_2")
}

func TestANamedLinkOutOfTheFolderIsALinkInTheJob(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "echo a >wind_1; echo b >../small; echo c >../large; truncate -s 20M ../large; ln -s ../small wind_2; ln -s ../large wind_3")
	d.sh(0, `printf '#include <stdio.h>\n#include <unistd.h>\nint main(int n, char **arg) { char to[99] = ""; readlink(arg[1], to, 98); return printf("%%c%%s", getc(fopen(arg[1], "r")), to) < 0; }' | cc -o reads -x c -`)
	d.sh(0, execInto+"../runs -- ./reads 'wind_{1..3}'")
	d.sh(0, "test $(cat ../runs/*2/stdout) = b../small && grep -q ^c ../runs/*3/stdout")
	if len(d.batches()) != 1 {
		t.Errorf("it took %d batches", len(d.batches()))
	}
	d.sh(0, "echo d >../small; "+execInto+"../runs -- ./reads 'wind_{1..3}'")
	d.sh(0, "test $(cat ../runs/*2/stdout) = d../small")
	d.sh(0, `printf '#include <stdio.h>\nint main(int n, char **arg) { FILE *f = fopen(arg[1], "r+"); int c = getc(f); fseek(f, 0, 0); return putc(c - 32, f) < 0; }' | cc -o updates -x c -`)
	d.sh(0, execInto+"../updated --file 'wind_{1..2}' -- ./updates 'wind_{1..2}' && grep -qx D ../updated/*2/wind_2")
}

func TestACureIsRefusedForWhatAnyOfItsTrialsLeavesInTmp(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, `echo x >volcano; printf '#include <stdio.h>\nint main(int n, char **arg) { if (*arg[1] == 50) getc(fopen("volcano", "r")); if (*arg[1] == 51) fputs("x", fopen("/tmp/twinstep-lost-result", "w")); }' | cc -o leaves -x c -`)
	if said := d.sh(2, execInto+"../runs -- ./leaves '{1..3}'"); !strings.Contains(said, "would be lost: /tmp/twinstep-lost-result") {
		t.Error(said)
	}
	d.sh(0, execInto+"../runs --may-lose /tmp -- ./leaves '{1..3}'")
}

// The model puts both names together as it runs.
func TestAFileThatEveryMemberReadsIsNotTakenForTheFirstMembersOwn(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "for i in 1 2 3; do echo $i | tee g$i w$i ../g$i; done")
	d.sh(0, `printf '#include <stdio.h>\nvoid show(char *kind, int n) { char name[9]; sprintf(name, "%%s%%c", kind, n); putchar(getc(fopen(name, "r"))); }\nint main(int n, char **arg) { show("g", 49), show("../g", 49), show("w", *arg[1]); }' | cc -o reads -x c -`)
	if said := d.sh(2, execInto+"../runs -- ./reads '{1..3}'"); !strings.Contains(said, "--file 'w{1..3}'") || !strings.Contains(said, "--include ../g1 --include g1") {
		t.Error(said)
	}
	said := d.sh(0, execInto+"../runs --include ../g1 --include g1 --file 'w{1..3}' -- ./reads '{1..3}'")
	if sent := regexp.MustCompile(`[/{,]g[23]\b`).FindString(said); sent != "" || len(d.batches()) != 1 {
		t.Errorf("it sent %q, and took %d batches: %s", sent, len(d.batches()), said)
	}
	d.has("../runs/2/stdout", "112")
	d.has("../runs/3/stdout", "113")
}
