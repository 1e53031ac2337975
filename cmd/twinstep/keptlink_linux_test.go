package main

import "testing"

func TestALinkThatIsKeptWithoutItsTargetIsALinkInTheNextNight(t *testing.T) {
	const keep = "--keep-if-there restart"
	d := newDesk(t).staffed()
	d.script("run.sh", "readlink restart; cat restart; stat -Lc %a restart; [ $1 = 3 ] || { echo $1 >restart.$1; chmod 700 restart.$1; ln -sf restart.$1 restart; }")
	d.sh(0, nightOf("1", keep)+" && "+nightOf("2", keep)+" && "+nightOf("3", keep)+" && "+nightOf("4", keep))
	d.sh(0, "test ! -e n1/job/restart.1")
	d.has("n2/job/stdout", "restart.1\n1\n700\n")
	d.has("n4/job/stdout", "restart.2\n2\n700\n")
}

func TestALinkToADirectoryThatIsNotKeptIsALinkInTheNextNight(t *testing.T) {
	const keep = "--keep latest"
	d := newDesk(t).staffed()
	d.script("run.sh", "readlink latest; cat latest/state; mkdir day$1; echo $1 >day$1/state; ln -sfn day$1 latest")
	d.sh(0, nightOf("1", keep)+" && "+nightOf("2", keep))
	d.has("n2/job/stdout", "day1\n1\n")
	d.has("n2/job/latest/state", "2\n")
	d.sh(0, "echo edited >n2/job/latest/state; echo 'cat latest/state; echo >latest/more' >>run.sh; "+nightOf("3", keep))
	d.sh(0, "grep -q edited n3/job/stdout")
}

func TestTheLabMayStillReplaceOrTakeTheOnlyCopyBehindALink(t *testing.T) {
	const keep = "--keep restart"
	d := newDesk(t).staffed()
	d.script("run.sh", "cat restart; wc -c <restart.1; echo $1 >restart.$1; ln -sf restart.$1 restart")
	d.sh(0, nightOf("1", keep)+" && "+nightOf("2", keep+" --take restart"))
	d.has("n2/job/stdout", "1\n")
	d.sh(0, "rm -r n2; echo given >../other; sed -i 's/wc -c </stat -c%s /' run.sh; "+nightOf("2", keep+" --file restart=../other"))
	d.has("n2/job/stdout", "given\n2\n")
	d.sh(0, "rm -r n2; echo edited >n1/job/restart; "+nightOf("2", keep))
	d.has("n2/job/stdout", "edited\n2\n")
}

func TestASweepFindsALinkThatIsKeptWithoutItsTarget(t *testing.T) {
	const sweep = "twinstep sweep m '{1..1}' "
	d := newDesk(t).staffed()
	d.script("run.sh", "readlink restart; cat restart; echo $1 >restart.$1; ln -sf restart.$1 restart")
	d.sh(0, "twinstep program add m --clean-env --keep restart -- ./run.sh 1")
	d.sh(0, sweep+"--arg 1 | twinstep submit - --batch mon --wait")
	d.sh(0, sweep+"--arg 2 --after mon | twinstep submit - --batch tue --out tue")
	d.has("tue/1/stdout", "restart.1\n1\n")
}

func TestAKeptLinkDanglesAsAtHomeOnceTheNextNightClearsItsTarget(t *testing.T) {
	const keep = "--keep restart"
	d := newDesk(t).staffed()
	d.script("run.sh", "rm -rf work; n=$(cat restart 2>/dev/null); readlink restart; echo $((n + 1)); mkdir work; echo $((n + 1)) >work/r; ln -sf work/r restart")
	d.sh(0, "mkdir ../native && cp run.sh ../native && cd ../native && for n in 1 2 3; do ./run.sh $n >../native.$n; done")
	d.sh(0, nightOf("1", keep)+" && "+nightOf("2", keep)+" && "+nightOf("3", keep))
	d.sh(0, "for n in 1 2 3; do cmp n$n/job/stdout ../native.$n || exit; done")
	d.has("n3/job/stdout", "work/r\n1\n")
}
