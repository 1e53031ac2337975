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
4) echo $HOSTNAME >lock; : >lock
esac; echo $1`)
	const command = " -- bash run.sh '{1..4}'"
	d.says(3, "unset HOSTNAME; "+compared+"../runs"+command, "--env HOSTNAME=$(hostname)")
	d.sh(0, "[ ! -e ../runs/2 ]")
	d.has("../runs/3/stdout", "made with twinstep\n3\n")
	d.has("../runs/4/stdout", "4\n")

	d.sh(0, "unset HOSTNAME; "+compared+"../runs --may-differ stdout"+command)
	d.has("../runs/2/stdout", "on twinstep\n2\n")

	host, err := os.Hostname()
	d.must(err)
	d.sh(0, compared+"../named --env HOSTNAME="+host+" -- ./model '{1,host}'")
	d.sh(0, "grep -qF "+host+" ../named/host/*")
}
