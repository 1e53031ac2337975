package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestPatternsInVariablesAndInTheInputMakeMembers(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, `echo x >late; printf '#include <stdio.h>\n#include <stdlib.h>\nint main(void) { char *id = getenv("ID"); if (*id == 51) getc(fopen("late", "r")); return printf("%%s %%c", id, getchar()) < 0; }' | cc -o shows -x c -`)
	const command = "twinstep exec --out ../runs --env 'ID={1..3}' --input '{a,b}' -- ./shows"
	if said := d.sh(0, "ID=9 "+command); !strings.Contains(said, "needed more") {
		t.Error(said)
	}
	for _, member := range []string{"1,a", "2,b", "3,a", "3,b"} {
		d.has("../runs/"+member+"/stdout", strings.Replace(member, ",", " ", 1))
	}
	if said := d.sh(0, command); !strings.Contains(said, "already has the outputs of all 6") {
		t.Error(said)
	}
	d.sh(0, "twinstep exec --out ../one --literal --env 'ID={1..3}' --input '{a,b}' -- ./shows")
	d.has("../one/job/stdout", "{1..3} {")
}

// The model writes its parameters back, so last night's output has a file of that name.
func TestLastNightsOutputNeverOverrulesAFileOfTonight(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, `printf '#include <stdio.h>\nint main(void) { FILE *f = fopen("in/params", "r+"); int c = getc(f); rewind(f); putc(c, f); return putchar(c) < 0; }' | cc -o m -x c -`)
	d.sh(0, "mkdir -p ../{1,2}/in; echo 1 >../1/in/params; echo 2 >../2/in/params; twinstep program add m --jail-only --file ../1 -- ./m")
	d.sh(0, "twinstep sweep m '{1..2}' --file ../1 | twinstep submit - --batch mon --wait")
	for i, c := range []struct{ flags, want string }{
		{"--file in/params=../2/in/params", "2"}, {"--file ../2", "2"}, {"--file in/params=../2/in/params --take in", "2"}, {"--file ../2 --take in/params", "1"},
	} {
		d.sh(0, fmt.Sprintf("twinstep sweep m '{1..2}' --after mon %s | twinstep submit - --batch b%d --out b%[2]d", c.flags, i))
		d.has(fmt.Sprint("b", i, "/1/stdout"), c.want)
	}
}
