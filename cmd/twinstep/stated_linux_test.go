package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/txtar"
)

// These tests are of what a night is told, because last night's outputs cannot show it.

const (
	addM      = "twinstep program add m --jail-only --clean-env "
	sweepBoth = "twinstep sweep m '{1..2}' --as-args "
)

func submitAs(batch string) string {
	return " | twinstep submit - --batch " + batch + " --out ../" + batch
}

func TestASweepHidesNoEditOfAFileThatOnlyALaterMemberHasWritten(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat nml; [ $1 = 1 ] || sed -i s/cold/warm/ nml")
	const add = addM + "-- ./run.sh 2 && "
	d.sh(0, "echo dt=10 cold >nml; "+add+sweepBoth+submitAs("mon"))
	d.says(3, "echo dt=5 warm >nml; "+add+sweepBoth+"--after mon"+submitAs("tue"), `you have changed your "nml"`)
	d.sh(0, sweepBoth+"--after mon --file nml"+submitAs("ours"))
	d.has("../ours/2/stdout", "dt=5 warm\n")
	d.sh(0, "cp ../mon/2/nml .; "+add+sweepBoth+"--after mon"+submitAs("same"))
	d.has("../same/2/stdout", "dt=10 warm\n")
}

func TestASweepThatWasWrittenAheadHidesNoEdit(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat nml wind; sed -i s/cold/warm/ nml; ls -A")
	const add = addM + "-- ./run.sh 1"
	d.sh(0, "echo dt=10 cold >nml; echo calm >wind; "+add+" && env -u TWINSTEP_TOKEN "+sweepBoth+"--after mon >../unseen")
	d.sh(0, sweepBoth+submitAs("mon")+" && "+sweepBoth+"--after mon >../seen")
	d.sh(0, "echo gale >wind; "+add+" && cat ../unseen"+submitAs("tue"))
	d.has("../tue/2/stdout", "dt=10 warm\ngale\nmodel\nnml\nrun.sh\nwind\n")
	d.sh(0, "echo dt=5 warm >nml; "+add)
	for _, file := range []string{"unseen", "seen"} {
		d.says(2, "twinstep submit ../"+file+" --batch "+file, "`--file nml=nml`")
	}
}

func TestASweepHasARemovedFileThatIsBackWithItsTimeAndSize(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "for f in in/back in/gone; do if [ -e $f ]; then cat $f; rm $f; else echo default; fi; done; echo >in/restart")
	const add = "touch -d 2020-01-01 in/*; " + addM + "-- ./run.sh 1 && "
	d.sh(0, "mkdir in; echo mon | tee in/{back,gone}; "+add+sweepBoth+submitAs("mon"))
	d.sh(0, "echo tue >in/back; "+add+sweepBoth+"--after mon"+submitAs("tue")+" && "+sweepBoth+"--after mon --take in"+submitAs("taken"))
	d.sh(0, sweepBoth+"--after tue"+submitAs("wed"))
	d.has("../tue/2/stdout", "tue\ndefault\n")
	d.has("../taken/2/stdout", "tue\ndefault\n")
	d.has("../wed/2/stdout", "default\ndefault\n")
}

func TestASweepIsNotToldThatAFileIsStillRemovedWhichOnlyItsTrialPassesOver(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "[ $1 = 0 ] || if [ -e obs ]; then cat obs; rm obs; else echo default; fi")
	d.sh(0, "echo mon >obs; "+addM+"-- ./run.sh 1 && "+sweepBoth+submitAs("mon"))
	d.sh(0, addM+"-- ./run.sh 0 && "+sweepBoth+"--after mon"+submitAs("same"))
	d.has("../same/2/stdout", "default\n")
	d.says(3, "echo tuesday >obs; "+addM+"-- ./run.sh 0 && "+sweepBoth+"--after mon"+submitAs("tue"), "which its trial never did")
}

func TestASweepHasTheLabsEditOfAFileThatKeepHasLeftOut(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat nml; echo used >nml; echo >restart")
	const add = addM + "--keep restart -- ./run.sh 1 && "
	d.sh(0, "echo mon >nml; "+add+sweepBoth+submitAs("mon"))
	d.sh(0, "echo tuesday >nml; "+add+sweepBoth+"--after mon"+submitAs("tue"))
	d.has("../tue/2/stdout", "tuesday\n")
}

func TestARemovalOutlastsNightsThatHideTheFile(t *testing.T) {
	for name, night := range map[string]string{
		"exec":  `twinstep exec --clean-env --out ../$1 ${2:+--after ../$2} $3 -- ./run.sh '{1..2}'`,
		"sweep": addM + "$3 -- ./run.sh 1 && " + sweepBoth + "${2:+--after $2}" + submitAs("$1"),
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t).staffed()
			run := func(words string) { d.sh(0, "set -- "+words+"; "+night) }
			d.script("run.sh", "for f in cold in/cold remade away; do [ ! -e $f ] || echo $f; done; rm -rf cold in remade away")
			const hide = " '--hide cold --hide in --hide remade'"
			d.sh(0, "mkdir in; touch -d yesterday cold in/cold remade away")
			run("mon")
			d.sh(0, "mv away ..")
			run("tue mon" + hide)
			d.sh(0, "touch remade")
			run("wed tue" + hide)
			d.sh(0, "mv ../away .")
			run("thu wed")
			d.has("../thu/2/stdout", "remade\naway\n")
		})
	}
}

func TestATakenLinkToALinkNeverLeadsToTheLabsFirstFile(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat in/grid || exit; mkdir out; if [ -e in/r ]; then ln -s ../in/grid out/grid; else echo own >out/g0; ln -s g0 out/grid; fi; echo >out/r")
	d.sh(0, "mkdir in; echo first >in/g0; ln -s g0 in/grid; "+addM+"-- ./run.sh && "+sweepBoth+submitAs("mon"))
	d.sh(0, sweepBoth+"--after mon --take in=out"+submitAs("tue"))
	d.says(3, sweepBoth+"--after tue --take in=out"+submitAs("wed"), `it needs "in/grid"`)
	d.sh(0, nightOf("1", "")+" && "+nightOf("2", "--take in=out")+" && "+nightOf("3", "--take in=out"))
	d.has("n3/job/stdout", "own\n")
}

func TestANightWithNoRecordGoesOnOnlyAsTheLabSays(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat COLD grid restart; rm -f COLD; [ $1 != 1 ] || echo fine >grid; echo $1 >restart")
	d.sh(0, "echo cold >COLD; "+nightOf("1", "")+" && "+nightOf("2", "")+" && rm n?/job/.twinstep-folder")
	d.asOfEarlierRelease("n1")
	d.asOfEarlierRelease("n2")
	d.says(2, nightOf("3", ""), "`--take .`")
	d.sh(0, "mv COLD ..; cp n1/job/grid n2/job; "+nightOf("3", "--take .")+" && "+nightOf("4", ""))
	d.has("n3/job/stdout", "fine\n2\n")
	d.has("n4/job/stdout", "fine\n3\n")
}

func TestATableNeedsNamesAfterANightWithNoRecordOfItsRows(t *testing.T) {
	d := newDesk(t)
	night := func(flags, day string) string {
		return "unset TWINSTEP_TOKEN; " + execInto + flags + " --clean-env --table ../t.csv -- sh -c 'cat r; echo $0 >r' '{site}' " + day
	}
	d.sh(0, `printf '%s\n' site oslo rome >../t.csv; `+night("../mon", "mon"))
	d.sh(0, `printf '%s\n' site rome oslo >../t.csv; sleep 0.02`) // while that night still ran
	d.asOfEarlierRelease("../mon")
	d.says(2, night("../tue --after ../mon --take .", "tue"), `a column "name"`)
	d.sh(0, `printf '%s\n' site,name rome,2 oslo,1 >../t.csv; `+night("../tue --after ../mon --take .", "tue"))
	d.has("../tue/2/stdout", "rome\n")
}

func TestAChainThatTheLastReleaseHasSavedGoesOn(t *testing.T) {
	d := newDesk(t).staffed()
	sample, err := txtar.ParseFile("testdata/nights/810e1c4c.txt")
	d.must(err)
	d.sh(0, "touch -d @1700000000 COLD; sleep 0.02")
	began := regexp.MustCompile(`"began":\d+`) // the lab's file is to be from before those nights
	for _, f := range sample.Files {
		text := began.ReplaceAllString(strings.ReplaceAll(string(f.Data), "/ROOT", d.root), fmt.Sprintf(`"began":%d`, time.Now().UnixNano()))
		d.must(os.MkdirAll(filepath.Dir(filepath.Join(d.root, f.Name)), 0o777), os.WriteFile(filepath.Join(d.root, f.Name), []byte(text), 0o644))
	}
	const night = compared + "../wed --after ../tue --table ../t.csv -- ./run.sh '{site}' wed"
	d.says(2, `chmod +x run.sh; mv ../t.csv ../kept; printf 'site\nrome\noslo\n' >../t.csv; `+night, `a column "name"`)
	d.sh(0, "mv ../kept ../t.csv; "+night)
	d.has("../wed/2/stdout", "fine rome\nmon\ntue\nwed\n600\n")
	d.has("../wed/2/grid", "")
}

// asOfEarlierRelease takes from a memo what the releases before jail 11 did not keep.
func (d *desk) asOfEarlierRelease(dir string) {
	var memo map[string]any
	name := dir + "/.twinstep-exec.json"
	d.must(json.Unmarshal([]byte(d.read(name)), &memo))
	delete(memo, "night")
	text, err := json.Marshal(memo)
	d.must(err, os.WriteFile(filepath.Join(d.dir, name), text, 0o666))
}
