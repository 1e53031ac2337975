package main

import "testing"

// These tests are of rows that can only be told by the jobs that the cluster has.

func sweepingDesk(t *testing.T) *desk {
	d := newDesk(t).staffed()
	d.script("run.sh", `[ "$1" != fail ]`)
	d.sh(0, "twinstep program add m --jail-only --clean-env -- ./run.sh")
	d.script("../edit", "true")
	return d
}

// withAndWithoutCells also runs a test on jobs that carry none, as those of an earlier release.
func withAndWithoutCells(t *testing.T, test func(*desk)) {
	for name, edit := range map[string]string{"with": "true", "without": `sed -i 's/,"cells":"[^"]*"//' $1`} {
		t.Run(name, func(t *testing.T) {
			d := sweepingDesk(t)
			d.script("../edit", edit)
			test(d)
		})
	}
}

func sweepOf(rows, words, batch string) string {
	return `printf '%s\n' ` + rows + " >../t.csv; twinstep sweep m --table ../t.csv " + words + " >../jobs && ../edit ../jobs && twinstep submit ../jobs --batch " + batch + " --out ../" + batch
}

func TestExecChecksTheRowsOfASweepWithNoCluster(t *testing.T) {
	d := sweepingDesk(t)
	const second = " >../t.csv; unset TWINSTEP_TOKEN; " + execInto + "../tue --after ../mon --table ../t.csv -- ./run.sh '{site}'"
	d.sh(0, sweepOf("site,rank oslo,1 rome,2 lima,3", "--as-args '{site}'", "mon"))
	d.says(2, `printf '%s\n' site,rank rome,2 oslo,1 lima,3`+second, `a column "name"`)
	d.sh(0, `printf '%s\n' site,rank oslo,3 rome,1 lima,2 bonn,4`+second) // no job has used the rank
}

func TestExecChecksTheRowsOfASweepThatGaveThemAsFiles(t *testing.T) {
	withAndWithoutCells(t, func(d *desk) {
		const second = " >../t.csv; " + execInto + "../tue --after ../mon --table ../t.csv -- ./run.sh '{site}'"
		d.sh(0, sweepOf("site oslo rome lima", "'{site}' --as-file nml", "mon"))
		d.says(2, `printf '%s\n' site rome lima`+second, `a column "name"`)
		d.says(2, `printf '%s\n' site lima oslo rome`+second, `a column "name"`)
		d.sh(0, `printf '%s\n' site oslo rome`+second)
	})
}

func TestASweepFindsACellThatSharesAWordWithTheDate(t *testing.T) {
	withAndWithoutCells(t, func(d *desk) {
		const rows, sorted = "site,k st_olaf,0.1 rome,0.2 lima,0.3", "site,k lima,0.3 rome,0.2 st_olaf,0.1"
		for batch, words := range map[string][2]string{
			"suffix": {"{site}_mon.nc", "{site}_tue.nc"},
			"number": {"mon/k{k}.nc", "warm {site}"},
			"middle": {"{site}_mon_{k}", "{site}_tue_{k}"},
		} {
			d.sh(0, sweepOf(rows, "--as-args '"+words[0]+"'", batch))
			next := "--as-args '" + words[1] + "' --after " + batch
			d.says(2, sweepOf(sorted, next, batch+"2"), `a column "name"`)
			d.sh(0, sweepOf(rows+" bonn,0.4", next, batch+"2"))
		}
	})
}

func TestATableHasNotGrownBecauseItsLastRowWasLeftOut(t *testing.T) {
	withAndWithoutCells(t, func(d *desk) {
		d.sh(3, "mkdir ../mon; "+sweepOf("x a b fail", "--as-args '{x}'", "mon"))
		d.says(2, sweepOf("x c d e f", "--as-args '{x}' --after mon", "tue"), `a column "name"`)
		d.sh(0, sweepOf("x c d e", "--as-args '{x}' --after mon", "tue"))
		d.sh(0, execInto+"../other --after ../mon --table ../t.csv -- ./run.sh '{x}'")
		d.says(2, sweepOf("x c new d e", "--as-args '{x}' --after tue", "wed"), `a column "name"`)
		d.sh(0, sweepOf("x f g h", "--as-args '{x}' --after tue", "wed"))
	})
}

func TestARowsNumberIsNotTakenForAColumnOfSmallNumbers(t *testing.T) {
	withAndWithoutCells(t, func(d *desk) {
		const rows, next = "co2,wind 280,2 420,3 560,4", "--as-args '{co2} {wind}' --after mon"
		d.sh(0, sweepOf(rows, "--as-args '{name} {co2}'", "mon"))
		d.says(2, sweepOf("co2,wind 420,3 560,4", next, "tue"), `a column "name"`)
		d.sh(0, sweepOf(rows, next, "tue"))
		d.sh(0, sweepOf("seed,x 1,a 2,b 3,c", "--as-args '{seed}'", "seeds"))
		d.says(2, sweepOf("seed,x 2,b 3,c 4,d", "--as-args '{x}' --after seeds", "shifted"), `a column "name"`)
	})
}

func TestACellWithASpaceDoesNotShiftTheOtherWordsOfASweep(t *testing.T) {
	withAndWithoutCells(t, func(d *desk) {
		const rows = "site,n oslo,5 'new york,6' rome,7 'san jose,8'"
		d.sh(0, sweepOf(rows, "--as-args '{site} {n} 1'", "mon"))
		d.sh(0, sweepOf(rows, "--as-args '{site} {n} 6' --after mon", "tue"))
		d.sh(0, sweepOf(rows, "--as-args 'warm {site} {n} 2' --after mon", "warm"))
		d.says(2, sweepOf("site,n oslo,5 'san jose,6' rome,7 'new york,8'", "--as-args '{n}' --after mon", "swapped"), `a column "name"`)
	})
}

func TestATakenLinkDoesNotKeepAFileThatWasRemovedWhereItLeads(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "if [ $1 = 1 ]; then mkdir run; echo 1 | tee run/r run/STOP; ln -s run now; else ls in; fi")
	const taking = compared + "n2 --after n1 --take in=now -- ./run.sh 2"
	d.says(2, compared+"n1 -- ./run.sh 1 && rm n1/job/run/STOP && "+taking, "stands for a link")
	d.sh(0, "rm n1/job/now/STOP; "+taking)
	d.has("n2/job/stdout", "r\n")
}

func TestExecSaysHowToGoOnFromABatchThatIsNotWhole(t *testing.T) {
	d := sweepingDesk(t)
	const second = execInto + "../tue --after ../mon --table ../t.csv -- ./run.sh '{x}'"
	d.says(3, sweepOf("x a fail", "--as-args '{x}'", "mon")+" >&2", "Saved 1 output in ../mon.incomplete-")
	d.says(2, second, "`twinstep results mon --out ../mon`")
	d.says(0, "twinstep results mon --out ../mon; "+second, "left out 1 member")
}

func TestTheRefusalOfAMendedMemberNamesACureThatKeepsIt(t *testing.T) {
	d := sweepingDesk(t)
	const second = execInto + "../tue --after ../mon -- ./run.sh '{1..2}'"
	d.sh(3, "mkdir ../mon; "+sweepOf("x a fail", "--as-args '{x}'", "mon"))
	d.sh(0, sweepOf("name,x 2,b", "--as-args '{x}'", "fix")+" && mv ../fix/2 ../mon")
	d.says(2, second, "`twinstep results BATCH --out ../mon`")
	d.sh(0, "twinstep results fix --out ../mon && "+second)
	d.has("../tue/2/stdout", "")
}

func TestAnOlderNightThatIsFetchedAgainAndTidiedKeepsItsPlaceInTime(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "[ $1 != 3 ] || ls -t r1 r2; echo $1 | tee r$1 >history")
	d.sh(0, compared+"../n1 -- ./run.sh 1 && "+compared+"../n2 --after ../n1 -- ./run.sh 2")
	d.sh(0, "rm ../n1/job/history; sleep 4; "+compared+"../n1 -- ./run.sh 1") // a download's times reach back a second for each file
	d.sh(0, "rm ../n1/job/history; "+compared+"../n3 --after ../n2 -- ./run.sh 3")
	d.has("../n3/job/stdout", "r2\nr1\n")
}

func TestATakenNameMustNotHaveAColumnWithoutATable(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", countDays)
	const rest = " -- ./run.sh '{1..2}.in'"
	d.says(2, compared+"n1"+rest+" && "+compared+"n2 --after n1 --take '{name}.in=out/restart'"+rest, "Repeat the pattern")
	d.sh(0, compared+"n2 --after n1 --take '{1..2}.in=out/restart'"+rest+" && cat n2/*/out/restart >days")
	d.has("days", "2\n2\n")
}

func TestARemovedDirectoryThatTheLabHasInstalledAgainIsNotIgnored(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "rmdir work && echo had; true")
	const second = compared + "n2 --after n1 -- ./run.sh"
	d.says(2, "mkdir work; "+compared+"n1 -- ./run.sh && install -d -m 750 work && "+second, "`touch` it")
	d.sh(0, "touch work; "+second)
	d.has("n2/job/stdout", "had\n")
}
