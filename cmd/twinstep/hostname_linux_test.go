package main

import (
	"os"
	"testing"
)

func TestALaterMemberThatWritesItsMachinesNameFailsByName(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", `case $1 in
2) echo on $HOSTNAME;;
3) echo made with twinstep;;
4) echo $HOSTNAME >lock; : >lock;;
5) : >log.$HOSTNAME;;
6) printf %s ${HOSTNAME:0:1}; printf %s ${HOSTNAME:1:6}; echo ${HOSTNAME:7};;
7) read line <../table; echo $HOSTNAME # it is tried here too, for that file
esac; echo $1`)
	const command = " -- bash run.sh '{1..7}'"
	d.says(3, "unset HOSTNAME; "+compared+"../runs"+command, "--env HOSTNAME=$(hostname)")
	d.sh(0, "cd ../runs; echo * >../saved")
	d.has("../saved", "1 3 4\n")
	d.has("../runs/3/stdout", "made with twinstep\n3\n")
	d.has("../runs/4/stdout", "4\n")

	d.sh(0, "unset HOSTNAME; "+compared+"../runs --may-differ stdout"+command)
	d.has("../runs/2/stdout", "on twinstep\n2\n")

	host, err := os.Hostname()
	d.must(err)
	d.sh(0, compared+"../named --env HOSTNAME="+host+" -- ./model '{1,host}'")
	d.sh(0, "grep -qF "+host+" ../named/host/*")
}
