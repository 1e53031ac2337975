package main

import "testing"

// These tests are of whose output a member goes on from, and of which parts of it.

const countDays = "day=0; [ ! -f $1 ] || read day <$1; mkdir -p out; echo $((day + 1)) >out/restart"

func TestARowThatMayHaveMovedIsRefusedHoweverItIsSpelledOrUsed(t *testing.T) {
	for name, night := range map[string]string{
		"exec":  `twinstep exec --jail-only --out $2 ${3:+--after $3} --table ../t.csv -- echo $1`,
		"args":  `twinstep sweep m $1 --as-args ${3:+--after $3} --table ../t.csv >../jobs && twinstep submit ../jobs --batch $2 --wait`,
		"input": `twinstep sweep m "x=$1," ${3:+--after $3} --table ../t.csv >../jobs && twinstep submit ../jobs --batch $2 --wait`,
		"file":  `twinstep sweep m "x = $1" --as-file nml ${3:+--after $3} --table ../t.csv >../jobs && twinstep submit ../jobs --batch $2 --wait`,
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t).staffed()
			with := func(rows, words string) string {
				return `printf '%s\n' kappa,day,wind ` + rows + " >../t.csv; set -- " + words + "; " + night
			}
			d.script("run.sh", "echo done")
			d.sh(0, "twinstep program add m --jail-only --clean-env -- ./run.sh")
			d.sh(0, with("1e-05,mon,5 2e-05,mon,6 3e-05,mon,7", "{kappa} n1"))
			d.says(2, with("2.00E-05,mon,6 3.00E-05,mon,7", "{kappa} n2 n1"), `a column "name"`)
			d.says(2, with("3.00E-05,mon,8 2.00E-05,mon,9 1.00E-05,mon,4", "{kappa} n2 n1"), `a column "name"`)
			d.says(2, with("2e-05,mon,6 1e-05,mon,5 3e-05,mon,7", "{wind} n2 n1"), `a column "name"`)
			d.says(2, with("0.2,mon,8 0.3,mon,9", "{kappa} n2 n1"), `a column "name"`)
			d.sh(0, with("1.00E-05,tue,8 2.00E-05,tue,9", "{wind} n2 n1"))
			d.sh(0, with("0.1,tue,1 0.2,tue,2 0.3,tue,3", "{kappa} other n1"))
		})
	}
}

func TestATakenNameMayHaveAMembersValue(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", countDays)
	const rest = " --table t.csv -- ./run.sh '{name}.in'"
	d.sh(0, `printf 'name\nwarm\ncold\n' >t.csv; `+compared+"n1"+rest+" && "+compared+"n2 --after n1 --take '{name}.in=out/restart'"+rest)
	d.has("n2/cold/out/restart", "2\n")
}

func TestATakenDirectoryOverrulesAGivenOneOfItsName(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", countDays+"; cat in/grid")
	const rest = " --file in=../in -- ./run.sh in/restart"
	d.sh(0, "mkdir ../in; echo 0 | tee ../in/{grid,restart}; "+compared+"n1"+rest+" && "+compared+"n2 --after n1 --take in=out"+rest)
	d.has("n2/job/out/restart", "2\n")
}

func TestALargeFileMayComeInThePlaceOfOneThatANightHasRemoved(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "read day <obs; echo $day; rm obs")
	d.sh(0, "echo mon >obs; "+compared+"n1 -- ./run.sh; yes tue | head -c 17M >obs")
	d.sh(0, "exec "+compared+"n2 --after n1 -- ./run.sh")
	d.has("n2/job/stdout", "tue\n")
}

func TestAnOlderNightThatIsFetchedAgainKeepsItsPlaceInTime(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "[ $1 != 3 ] || ls -t r1 r2; echo $1 | tee r$1 >history")
	first := compared + "../n1 -- ./run.sh 1"
	d.sh(0, first+" && "+compared+"../n2 --after ../n1 -- ./run.sh 2 && rm ../n1/job/history && "+first)
	d.sh(0, "find ../n1/job -type f -exec touch -r {} -d '+1 minute' {} ';' && "+compared+"../n3 --after ../n2 -- ./run.sh 3") // as if fetched later
	d.has("../n3/job/stdout", "r2\nr1\n")
}

func TestACopyOfAnotherMemberHasThatOnesOlderFiles(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "[ -f params ] || echo $1 >params; cat params >>restart")
	const rest = " -- ./run.sh '{a,bb}'"
	d.sh(0, compared+"n1"+rest+" && "+compared+"n2 --after n1"+rest+" && rm -r n2/bb && cp -a n2/a n2/bb")
	d.sh(0, compared+"n3 --after n2"+rest+" && "+compared+"n4 --after n3"+rest)
	d.has("n4/bb/restart", "a\na\na\na\n")
}

func TestASearchOfTheFolderMustNotFindTheSavedNights(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "echo $2 >sst$1; cat $(find . -name 'sst*' | sort)")
	const rest = " -- ./run.sh 2 '{1..2}'"
	d.says(2, compared+"n1 -- ./run.sh 1 '{1..2}' && "+compared+"n2 --after n1"+rest, "`--include n1`")
	d.sh(0, compared+"../all --after n1 --include n1"+rest)
	d.sh(0, "mv n1 ..; "+compared+"../n2 --after ../n1"+rest)
	d.has("../n2/2/stdout", "2\n2\n")
}

func TestATakenLinkDoesNotDangle(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", `case $1 in
1) echo old >grid;;
2) mkdir out; ln -s ../grid out/older; ln -s ../nml out/labs;;
3) cat a b; true
esac`)
	d.sh(0, "echo ours >nml; "+compared+"n1 -- ./run.sh 1 && "+compared+"n2 --after n1 -- ./run.sh 2")
	d.sh(0, compared+"n3 --after n2 --include nml --take a=out/older --take b=out/labs -- ./run.sh 3")
	d.has("n3/job/stdout", "old\nours\n")
}

func TestATakenLinkMayLeadToWhatItsNightHadTaken(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "mkdir out; if [ $1 = 1 ]; then echo warm >out/r; ln -s r out/latest; else cat in; ln -s ../in out/latest; fi")
	d.sh(0, compared+"n1 -- ./run.sh 1 && for n in 2 3 4; do "+compared+"n$n --after n$((n - 1)) --take in=out/latest -- ./run.sh $n || exit; done")
	d.has("n4/job/stdout", "warm\n")
}

func TestAChangeAtOnlyOneEndOfASavedLinkIsNotIgnored(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "if [ $1 = 1 ]; then mkdir run; echo forecast | tee run/r run/STOP; ln -s run now; else cat $1; fi")
	const taking = compared + "n2 --after n1 --take in=now/r -- ./run.sh in"
	d.says(2, compared+"n1 -- ./run.sh 1 && echo analysis >n1/job/run/r && "+taking, "stands for a link")
	d.says(2, "rm n1/job/now/STOP; "+compared+"whole --after n1 -- ./run.sh now/r", "stands for a link")
	d.sh(0, "rm n1/job/run/STOP; "+compared+"whole --after n1 -- ./run.sh now/r")
	d.sh(0, "rm -r n1/job/now; ln -s run n1/job/now; "+taking)
	d.has("n2/job/stdout", "analysis\n")
}

func TestAFileThatKeepHasLeftOutIsAsOldAsItsNight(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "[ -e stamp ] || : >stamp; echo >kept; ls -t stamp wind")
	const rest = " --keep kept -- ./run.sh"
	d.sh(0, "touch -d yesterday wind; "+compared+"n1"+rest+" && "+compared+"n2 --after n1"+rest+" && touch wind")
	d.sh(0, compared+"n3 --after n2"+rest+" && "+compared+"n4 --after n3"+rest)
	d.has("n2/job/stdout", "stamp\nwind\n")
	d.has("n3/job/stdout", "wind\nstamp\n")
	d.has("n4/job/stdout", "wind\nstamp\n")
}

func TestAJobOfABatchIsGivenAnOlderFileInAnyOrderAndTheNextStillKnowsOfIt(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "case $1 in tune) echo tuned >params;; use) cat params; esac")
	night := func(name, arg, files string) string {
		return `echo '{"name":"m","program":"m","args":["` + arg + `"],"files":[` + files + `]}' | twinstep submit - --batch ` + name + " --out ../" + name
	}
	const older, last = `{"output_of":"mon/m","from":"params"}`, `{"output_of":"tue/m"}`
	d.sh(0, "echo default >params; twinstep program add m --clean-env -- ./run.sh use")
	d.sh(0, night("mon", "tune", "")+" && "+night("tue", "idle", `{"output_of":"mon/m"}`))
	for name, files := range map[string]string{"first": older + "," + last, "last": last + "," + older} {
		d.sh(0, night(name, "use", files))
		d.has("../"+name+"/m/stdout", "tuned\n")
		d.says(3, night("after-"+name, "use", `{"output_of":"`+name+`/m"}`), `it needs "params"`)
	}
}

func TestAJobsClockBeginsAfterThatOfTheJobThatItGoesOnFrom(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "date +%s")
	d.sh(0, execInto+"n1 --clean-env -- ./run.sh '{1..30}'")
	d.sh(0, execInto+"n2 --clean-env --after n1 -- ./run.sh '{29..30}'")
	d.sh(0, "[ $(cat n2/30/stdout) -gt $(cat n1/30/stdout) ]")
}

func TestAGivenFileDoesNotReplaceALinkAboveIt(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "[ -e in ] || ln -s data in; cat in/*")
	d.sh(0, "mkdir data; echo old | tee data/{rivers,wind}; echo new >../wind; "+compared+"n1 -- ./run.sh")
	d.says(2, compared+"n2 --after n1 --file in/wind=../wind -- ./run.sh", "`--file data/wind=../wind`")
	d.sh(0, compared+"n2 --after n1 --file data/wind=../wind -- ./run.sh")
	d.has("n2/job/stdout", "old\nnew\n")
}

func TestAMemberThatWasLeftOutDoesNotComeBackCold(t *testing.T) {
	d := newDesk(t).staffed()
	const rest = " -- echo '{1..2}'"
	d.sh(0, compared+"n1"+rest+" && rm -r n1/2 && "+compared+"n2 --after n1"+rest)
	d.says(0, "mkdir -p n2/2/plots; "+compared+"n3 --after n2"+rest, "left out 1 member")
	d.says(2, "touch n2/2/plots/empty.png; "+compared+"n3 --after n2"+rest, "holds something else")
}

func TestTheLabCanTakeBackWhatItHasAddedOrRemovedInASavedFolder(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "[ $1 != 1 ] || { mkdir h; echo history >h/mon; }; [ ! -e NUDGE ] || echo nudged; cat h/mon; true")
	d.sh(0, compared+"n1 -- ./run.sh 1 && touch n1/job/NUDGE && mv n1/job/h .. && "+compared+"n2 --after n1 -- ./run.sh 2")
	d.sh(0, "rm n1/job/NUDGE; "+compared+"n3 --after n2 -- ./run.sh 3 && mv ../h n1/job && "+compared+"n4 --after n3 -- ./run.sh 4")
	d.has("n2/job/stdout", "nudged\n")
	d.has("n3/job/stdout", "")
	d.has("n4/job/stdout", "history\n")
}

func TestExecChecksTheRowsOfANightThatSubmitHasSaved(t *testing.T) {
	d := newDesk(t).staffed()
	const second = " >../t.csv; " + execInto + "../n2 --after ../n1 --table ../t.csv -- ./model '{seed}'"
	d.sh(0, `printf 'seed\n7\n8\n' >../t.csv; twinstep program add m --jail-only -- ./model 1`)
	d.sh(0, "twinstep sweep m '{seed}' --as-args --table ../t.csv | twinstep submit - --batch mon --out ../n1")
	d.says(2, `printf 'seed\n8\n'`+second, `a column "name"`)
	d.sh(0, `printf 'seed\n7\n'`+second)
}

func TestAnOlderNightStillCountsIfItHasRunAgainWithTheSameOutput(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "case $1 in 1) echo fine >grid;; 3) cat grid; esac")
	d.sh(0, compared+"n1 -- ./run.sh 1 && "+compared+"n2 --after n1 -- ./run.sh 2")
	d.says(0, "echo >>run.sh; "+compared+"n1 -- ./run.sh 1", "all jobs run again")
	d.sh(0, compared+"n3 --after n2 -- ./run.sh 3")
	d.has("n3/job/stdout", "fine\n")
}

func TestANewRowRunsAloneThoughIncludeNamesAColumn(t *testing.T) {
	d := newDesk(t).staffed()
	const night = execInto + "../runs --clean-env --table ../t.csv --include 'wind/{name}' -- sh -c 'cat wind/$0' '{name}'"
	d.sh(0, `mkdir wind; for m in a b c; do echo $m >wind/$m; done; printf 'name\na\nb\n' >../t.csv; `+night)
	d.says(0, "echo c >>../t.csv; "+night, "Submitted 1 job")
	d.has("../runs/c/stdout", "c\n")
}

func TestAFileThatIsAddedToAnOlderNightIsThereUntilAJobRemovesIt(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat notes more/late; rm -f notes")
	d.sh(0, compared+"n1 -- ./run.sh && "+compared+"n2 --after n1 -- ./run.sh && echo added >n1/job/notes && "+compared+"n3 --after n2 -- ./run.sh")
	d.has("n3/job/stdout", "added\n")
	d.sh(0, "mkdir n1/job/more; echo late >n1/job/more/late; "+compared+"n3 --after n2 -- ./run.sh && "+compared+"n4 --after n3 -- ./run.sh")
	d.has("n3/job/stdout", "added\n")
	d.has("n4/job/stdout", "late\n")
	d.sh(0, compared+"n5 --after n4 -- ./run.sh")
	d.has("n5/job/stdout", "late\n")
}

func TestTheRowsOfASweepThatIsWrittenAheadAreCheckedWhenItIsSubmitted(t *testing.T) {
	for name, words := range map[string]string{"args": "'{seed} {day}' --as-args", "input": "'seed={seed} {day}'", "file": "'seed = {seed}, {day}' --as-file nml"} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t).staffed()
			sweep := func(rows string) string {
				return `printf '%s\n' seed,day ` + rows + " >../t.csv; twinstep sweep m --table ../t.csv " + words
			}
			d.script("run.sh", "echo done")
			d.sh(0, sweep("8,tue")+" --after mon >../short; twinstep program add m --jail-only --clean-env -- ./run.sh")
			d.sh(0, sweep("7,mon 8,mon 9,mon")+" | twinstep submit - --batch mon --wait")
			d.sh(0, "unset TWINSTEP_TOKEN; "+sweep("9,tue 8,tue 7,tue")+" --after mon >../sorted; "+sweep("7,tue 8,tue 9,tue")+" --after mon >../same")
			d.says(2, "twinstep submit ../short --batch tue", `a column "name"`)
			d.says(2, "twinstep submit ../sorted --batch tue", `a column "name"`)
			d.sh(0, "twinstep submit ../same --batch tue && sed -n 2p ../same | twinstep submit - --batch one")
		})
	}
}

func TestASweepDoesNotHideAnEditBehindLastNightsFile(t *testing.T) {
	for name, more := range map[string]string{"small": "", "large": "; seq 50000 >history"} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t).staffed()
			d.script("run.sh", "cat nml wind; sed -i s/cold/warm/ nml"+more)
			const add, sweep = "twinstep program add m --jail-only --clean-env ", " -- ./run.sh && twinstep sweep m '{1..1}' "
			d.sh(0, "echo dt=10 cold >nml; echo calm >wind; "+add+sweep+"| twinstep submit - --batch mon --wait")
			d.sh(0, "echo gale >wind; touch nml; "+add+sweep+"--after mon")
			d.says(2, "echo dt=5 warm >nml; "+add+sweep+"--after mon", "`--file nml=nml`")
			d.sh(0, "twinstep sweep m '{1..1}' --after mon --as-file nml && twinstep sweep m '{1..1}' --after mon --take nml")
			d.sh(0, "twinstep sweep m '{1..1}' --after mon --file nml=nml | twinstep submit - --batch ours --out ../ours")
			d.has("../ours/1/stdout", "dt=5 warm\ngale\n")
			d.sh(0, add+"--file nml=nml"+sweep+"--after mon | twinstep submit - --batch own --out ../own")
			d.has("../own/1/stdout", "dt=10 warm\ngale\n")
		})
	}
}

func TestASweepGoesOnWithALogThatAlreadyHasWhatTheLabHasAdded(t *testing.T) {
	for name, more := range map[string]string{"small": "", "large": "; seq 50000 >history"} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t).staffed()
			d.script("run.sh", "echo begun >>log; echo member $1 >>log; cat log"+more)
			const sweep = "twinstep program add m --jail-only --clean-env -- ./run.sh 1 && twinstep sweep m '{1..2}' --as-args "
			d.sh(0, "echo head >log; "+sweep+"| twinstep submit - --batch mon --wait")
			d.sh(0, "echo begun >>log; "+sweep+"--after mon | twinstep submit - --batch tue --out ../tue")
			d.has("../tue/2/log", "head\nbegun\nmember 2\nbegun\nmember 2\n")
			d.says(2, "echo member 1 >>log; "+sweep+"--after mon", "2 has left one of its own")
			d.says(2, `printf 'head\nbegun\nmember 1\nmore\n' >log; `+sweep+"--after mon", "1 has left one of its own")
			d.says(2, "printf he >log; "+sweep+"--after mon", "1 has left one of its own") // each output begins so, but it was cut short
		})
	}
}

func TestASweepKnowsOfAFileThatLastNightHasTaken(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "case $2 in tune) echo tuned >params;; use) cat params; esac")
	const use = "twinstep sweep m '{1..1} use' --as-args --after "
	d.sh(0, "echo default >params; twinstep program add m --clean-env -- ./run.sh 1 use && twinstep sweep m '{1..1} tune' --as-args | twinstep submit - --batch mon --wait")
	d.sh(0, use+"mon --take params | twinstep submit - --batch tue --wait")
	d.sh(3, use+"tue | twinstep submit - --batch wed --wait")
}
