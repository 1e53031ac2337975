package main

import "testing"

// These tests are of what the lab puts into the folders of older nights.

func nightOf(n, flags string) string {
	if n != "1" {
		flags += " --after n$((" + n + " - 1))"
	}
	return compared + "n" + n + " " + flags + " -- ./run.sh " + n
}

func TestAnAddedFileOfAnOlderNightIsReadAsItIsNow(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "[ $1 != 3 ] || cat empty full")
	d.sh(0, nightOf("1", "")+" && touch -d yesterday n1/job/empty && echo old >n1/job/full && "+nightOf("2", ""))
	d.sh(0, "echo 5 >n1/job/empty; echo newer >n1/job/full; "+nightOf("3", ""))
	d.has("n3/job/stdout", "5\nnewer\n")
	d.sh(0, "echo newest >n1/job/full; "+nightOf("3", ""))
	d.has("n3/job/stdout", "5\nnewest\n")
}

func TestAPlotThatIsDrawnAgainReplacesNoOutputOfAFinishedNight(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "echo $1")
	d.sh(0, nightOf("1", "")+" && echo plot >n1/job/early.png && "+nightOf("2", "")+" && echo plot >n1/job/late.png && "+nightOf("3", ""))
	d.says(0, nightOf("3", ""), "already has")
	d.says(2, "echo again >>n1/job/late.png; "+nightOf("3", ""), "stay as they are")
	d.sh(0, "rm -r n3; "+nightOf("3", ""))
	d.says(2, "echo again >>n1/job/early.png; "+nightOf("3", ""), "stay as they are")
	d.sh(0, nightOf("4", ""))
}

func TestAPlotThatIsRemovedReplacesNoOutputOfAFinishedNight(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "echo $1")
	d.sh(0, nightOf("1", "")+" && "+nightOf("2", "")+" && echo plot >n1/job/plot.png && "+nightOf("3", ""))
	d.says(2, "mv n1/job/plot.png ..; "+nightOf("3", ""), "stay as they are")
	d.says(0, "mv ../plot.png n1/job; "+nightOf("3", ""), "already has")
	d.sh(0, "rm n1/job/plot.png; "+nightOf("4", ""))
}

func TestACopyThatIsFiledWithAnOlderNightHidesNoFileOfTheLab(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat nml")
	d.sh(0, "echo monday | tee nml >../nml; "+nightOf("1", "")+" && echo edited >nml && "+nightOf("2", ""))
	d.sh(0, "cp ../nml n1/job; "+nightOf("3", ""))
	d.has("n3/job/stdout", "edited\n")
}

func TestADirectoryMayBeLinkedIntoAnOlderNight(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "[ $1 -lt 3 ] || cat obs/$1")
	d.sh(0, "mkdir ../obs; echo wed >../obs/3; echo thu >../obs/4; "+nightOf("1", "")+" && "+nightOf("2", ""))
	d.sh(0, "ln -s ../../../obs n1/job; "+nightOf("3", "")+" && "+nightOf("4", ""))
	d.has("n3/job/stdout", "wed\n")
	d.has("n4/job/stdout", "thu\n")
	d.says(0, nightOf("3", ""), "already has")
}

func TestANightThatRunsAgainHasWhatWasAddedToAnOlderOneSince(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat params; true")
	d.sh(0, nightOf("1", "")+" && "+nightOf("2", "")+" && "+nightOf("3", ""))
	d.sh(0, "echo 5 >n1/job/params; echo >>run.sh; "+nightOf("3", ""))
	d.has("n3/job/stdout", "5\n")
	d.says(0, nightOf("3", ""), "already has")
	d.sh(0, nightOf("4", ""))
	d.has("n4/job/stdout", "5\n")
}

func TestAStampThatKeepHasLeftOutStillHasTheTimeOfItsRestart(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "if [ restart -nt stamp -o restart -ot stamp ]; then echo replaced; else echo same; fi; echo $1 >restart; touch -r restart stamp")
	d.sh(0, nightOf("1", "--keep restart")+" && "+nightOf("2", "--keep restart"))
	d.has("n2/job/stdout", "same\n")
}
