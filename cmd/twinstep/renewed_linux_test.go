package main

import (
	"strings"
	"testing"
)

const (
	addAndSweep = " && twinstep program add m --clean-env --include clim -- ./run.sh && twinstep sweep m '{1..1}'"
	intoMonday  = " | twinstep submit - --batch mon --wait"
	intoTuesday = " | twinstep submit - --batch tue --out ../tue"
)

func TestASweepHasANewFileWhereLastNightHasLeftALink(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "for f in file dir/f stays; do [ -e $f ] || ln -s $PWD/clim$([ $f = dir/f ] || echo /f) ${f%/f}; cat $f; done")
	d.sh(0, "mkdir clim && echo clim >clim/f"+addAndSweep+intoMonday)
	d.sh(0, "mkdir dir && echo real | tee file dir/f && ln -s file stays"+addAndSweep+" --after mon"+intoTuesday)
	d.has("../tue/1/stdout", "real\nreal\nclim\n")
}

func TestASweepFailsIfALinkWouldHideAnEdit(t *testing.T) {
	for _, top := range []string{"in/nml", "in"} {
		d := newDesk(t).staffed()
		d.script("run.sh", "cat in/nml; [ -L "+top+" ] || { rm -r "+top+"; ln -s $PWD/clim"+top[2:]+" "+top+"; }")
		d.sh(0, "mkdir clim in && echo clim >clim/nml && echo mon >in/nml && touch -d '1 day ago' in/nml"+addAndSweep+intoMonday)
		d.sh(0, "echo >unrelated"+addAndSweep+" --after mon"+intoTuesday)
		d.has("../tue/1/stdout", "clim\n")
		said := d.sh(0, "echo wed >in/nml"+addAndSweep+" --after tue >../jobs && ! twinstep submit ../jobs --batch wed --out ../wed")
		if !strings.Contains(said, "has left a link") {
			t.Errorf("with a link at %s, it said: %s", top, said)
		}
		d.sh(0, "twinstep sweep m '{1..1}' --after tue --file "+top+"="+top+" | twinstep submit - --batch given --out ../given")
		d.has("../given/1/stdout", "wed\n")
		d.sh(0, "twinstep program add m --clean-env --include clim --file "+top+"="+top+" -- ./run.sh && twinstep sweep m '{1..1}' --after tue | twinstep submit - --batch own --out ../own")
		d.has("../own/1/stdout", "clim\n")
	}
}

func TestASweepHasARemovedFileThatIsBackWithItsTimeAndAnotherSize(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "for f in back gone; do if [ -e $f ]; then cat $f; rm $f; else echo default; fi; done")
	d.sh(0, "echo mon | tee clim back gone && touch -d 2020-01-01 back gone"+addAndSweep+intoMonday)
	d.sh(0, "echo tuesday >back && touch -d 2020-01-01 back"+addAndSweep+" --after mon"+intoTuesday)
	d.has("../tue/1/stdout", "tuesday\ndefault\n")
	d.sh(0, "twinstep sweep m '{1..1}' --after tue | twinstep submit - --batch wed --out ../wed")
	d.has("../wed/1/stdout", "default\ndefault\n")
}

func TestADirectoryThatIsTakenUnderAnotherNameHidesNoneOfTheLabsFiles(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "for f in grid mask r; do if [ -e in/$f ]; then cat in/$f; else echo default; fi; done; rm -f out/mask; ln -s ../in/grid out/grid; echo next >out/r")
	d.sh(0, "mkdir in out && echo grid >in/grid && echo mask | tee clim {in,out}/mask && echo first >in/r && touch -d 2020-01-01 */mask"+addAndSweep+intoMonday)
	d.sh(0, "twinstep sweep m '{1..1}' --after mon --take in=out"+intoTuesday)
	d.has("../tue/1/stdout", "grid\nmask\nnext\n")
	d.sh(0, compared+"../n1 -- ./run.sh && "+compared+"../n2 --after ../n1 --take in=out -- ./run.sh")
	d.has("../n2/job/stdout", "grid\nmask\nnext\n")
}

func TestATakenLinkToItsOwnNewNameNeverStandsForAnotherFile(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", `mkdir out; if [ -e in/grid ]; then cat in/grid || exit; fi; if [ -e first ]; then echo $(cat first) >out/grid; elif [ -e whole ]; then ln -s $PWD/in/grid out; else ln -s ../in/grid out; fi; echo >out/r`)
	d.sh(0, "mkdir in && echo labs | tee clim in/grid ../first ../whole"+addAndSweep+" --file ../whole"+intoMonday)
	d.sh(0, "echo own >../first; twinstep sweep m '{1..1}' --file ../first | twinstep submit - --batch own --wait")
	d.sh(0, "twinstep sweep m '{1..1}' --after own --take in=out | twinstep submit - --batch linked --wait")
	for _, after := range []string{"mon", "linked"} {
		said := d.sh(0, "twinstep sweep m '{1..1}' --after "+after+" --take in=out >../jobs && ! twinstep submit ../jobs --batch after-"+after+" --out ../after-"+after)
		if !strings.Contains(said, `it needs "in/grid"`) {
			t.Errorf("after %s, it said: %s", after, said)
		}
	}
}

func TestTheTimeOfACopyThatIsNotKeptIsNoResult(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "if [ -d run ]; then date -r run/nml +%F; exit; fi; mkdir run; cp -a nml forcing run; cd run; cat nml forcing >../result")
	d.sh(0, "echo 1 >../own; echo 0 >nml; echo f >forcing; touch -d '2020-01-01 12:00' ../own; touch -d '2020-02-01 12:00' forcing; touch -d '2020-03-01 12:00' nml")
	d.sh(0, compared+"../mon --file nml=../own --keep result -- ./run.sh")
	d.has("../mon/job/result", "1\nf\n")
	d.sh(0, compared+"../tue --after ../mon -- ./run.sh")
	d.has("../tue/job/stdout", "2020-01-01\n")
}

func TestALinkOutlastsANightThatHidesWhatItHasReplaced(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "n=$(($(cat restart) + 1)); echo $n >restart.$n; ln -sf restart.$n restart; echo day $n")
	night := func(flags string) string {
		return "twinstep program add m --clean-env --keep 'restart.*' " + flags + " -- ./run.sh && twinstep sweep m '{1..1}'"
	}
	d.sh(0, "echo 0 >restart && "+night("")+intoMonday)
	d.sh(0, night("--hide restart")+" --after mon"+intoTuesday)
	d.sh(0, night("")+" --after tue | twinstep submit - --batch wed --out ../wed")
	d.has("../wed/1/stdout", "day 3\n")
}
