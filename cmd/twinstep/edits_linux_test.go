package main

import "testing"

// These tests are of what a lab changes between two nights.

func TestANewInputIsFoundInADirectoryThatLastNightHasRemoved(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat in/a/*; rm -r in; exit 0")
	d.sh(0, "mkdir -p in/a; echo monday | tee in/a/obs in/a/old; "+compared+"n1 -- ./run.sh")
	d.sh(0, "echo tuesday >in/a/obs; "+compared+"n2 --after n1 -- ./run.sh")
	d.has("n2/job/stdout", "tuesday\n")
	d.sh(0, "echo wednesday >../late; touch -d yesterday ../late; mv ../late in/a; "+compared+"n3 --after n2 -- ./run.sh")
	d.has("n3/job/stdout", "wednesday\n")
}

func TestARemovedFileThatIsStagedAgainWithItsTimeIsNotHidden(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat tides || echo none; rm -f tides")
	d.sh(0, "echo high >../tides; cp -p ../tides .; "+compared+"n1 -- ./run.sh")
	d.says(2, "cp -p ../tides .; "+compared+"n2 --after n1 -- ./run.sh", "`--file tides`")
	d.sh(0, compared+"n2 --after n1 --file tides -- ./run.sh && rm tides && "+compared+"without --after n1 -- ./run.sh")
	d.has("n2/job/stdout", "high\n")
	d.has("without/job/stdout", "none\n")
}

func TestANamelistThatIsMovedIntoPlaceIsNotIgnoredOnALaterNight(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat nml; echo warm >>nml")
	d.sh(0, "echo 60 >nml; echo 30 >../short; touch -r nml ../short; "+compared+"n1 -- ./run.sh && "+compared+"n2 --after n1 -- ./run.sh")
	d.says(2, "mv ../short nml; "+compared+"n3 --after n2 -- ./run.sh", "`--file nml`")
}

func TestAJobFindsWhatTheLabHasDoneInAnOlderNightsFolder(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", `case $1 in
1) mkdir lock; echo 1 | tee STOP lock/pid ours theirs;;
2) chmod +x theirs;;
*) for f in STOP lock ours theirs; do [ ! -e $f ] || stat -c '%n %a' $f; done
esac`)
	d.sh(0, compared+"n1 -- ./run.sh 1 && "+compared+"n2 --after n1 -- ./run.sh 2")
	d.sh(0, "rm -r n1/job/{STOP,lock}; chmod 755 n1/job/ours; "+compared+"n3 --after n2 -- ./run.sh 3")
	d.has("n3/job/stdout", "ours 755\ntheirs 755\n")
}

func TestARowThatHasMovedAndChangedIsRefused(t *testing.T) {
	d := newDesk(t).staffed()
	night := func(rows, out string) string {
		return `printf '%s\n' kappa,dt ` + rows + " >t.csv; " + execInto + out + " --table t.csv -- echo '{kappa}' '{dt}'"
	}
	d.sh(0, night("1,60 2,60 3,60", "n1"))
	for _, rows := range []string{"1,60 3,30", "1,60 3,30 4,60", "1,60 3,30 2,30", "1,60 2,60 9,60 3,60"} {
		d.says(2, night(rows, "n2 --after n1"), `a column "name"`)
	}
	d.sh(0, night("1,60 2,30 4,60", "n2 --after n1"))
	d.sh(0, night("1,30 2,30 4,60", "n3 --after n2"))
	d.sh(0, night("1,30 2,30", "n4 --after n3"))
}
