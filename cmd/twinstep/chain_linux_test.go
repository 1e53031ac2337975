package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// describeFolder is the part of a script that prints all that a model could learn of its folder.
const describeFolder = `
all=$(echo [a-k] [a-k]/* [a-k]/*/* std* .tw*)
for f in $all; do
	if [ -L $f ]; then echo "$f -> $(readlink $f)"
	elif [ -d $f ]; then stat -c '%n/ %a' $f
	elif [ -e $f ]; then
		stat -c '%n %a %s' $f
		for g in $all; do [ -f $g ] && [ $f -nt $g ] && echo "  after $g"; done
	fi
done
`

// randomChanges returns lines of a script. A line that cannot be carried out fails alike everywhere.
func randomChanges(r *rand.Rand, count int) (script string) {
	pick := func(words string) string {
		all := strings.Fields(words)
		return all[r.IntN(len(all))]
	}
	for range count {
		const files, dirs = "a b c f d/a d/b e/a g/c", "d e g d/h"
		file, other, dir := pick(files), pick(files), pick(dirs)
		changes := []string{
			fmt.Sprintf("echo $1 %d >%s", r.IntN(1000), file),
			fmt.Sprintf("echo $1 %d >>%s", r.IntN(1000), file),
			"cat " + file,
			"mv -f " + file + " " + other,
			"cp -p " + file + " " + other,
			"mv -T " + dir + " " + pick(dirs),
			"rm -f " + file,
			"rm -rf " + dir,
			"mkdir -p " + dir,
			"ln -sfn " + pick("a b c f") + " " + file,
			"ln -sfn " + pick("d e") + " g",
			"touch " + file,
			fmt.Sprintf("touch -d @%d %s", 1e9+r.IntN(1e8)+1, file),
			"chmod " + pick("755 644 600 750") + " " + file,
			"chmod " + pick("700 755") + " " + dir,
		}
		// Linux dates files by a clock that moves only every few milliseconds.
		script += fmt.Sprintf("(%s) 2>/dev/null || echo no; sleep 0.02\n", changes[r.IntN(len(changes))])
	}
	return script
}

// otherEdit returns a line with which the lab changes a name before a night, both for twinstep and in the native folders.
func otherEdit(r *rand.Rand, night int) (name, line string) {
	switch name = []string{"a", "b", "k"}[r.IntN(3)]; r.IntN(4) {
	case 0: // in a directory that a job may have removed
		return "d/n", fmt.Sprintf("if [ ! -L ../1/d ]; then for in in . ../[12]; do mkdir -p $in/d; echo %d >$in/d/n; done; fi", night)
	case 1: // staged again, with the time that it had
		return name, fmt.Sprintf("cp -p %s ../staged; for in in . ../[12]; do cp -p --remove-destination ../staged $in/%[1]s; done", name)
	case 2: // prepared long ago
		return name, fmt.Sprintf("for in in . ../[12]; do echo prepared %d >../new; touch -d @9%08[1]d ../new; mv ../new $in/%s; done", night, name)
	}
	// The lab's own folder has no such file, and any night may have written it.
	return "f", `if [ ! -L ../1/f ] && [ -z "$(find ../1 -lname f)" ]; then rm -f n?/[12]/f ../[12]/f; fi`
}

// TWINSTEP_CHAINS tries that many seeds.
func TestNightsThroughTwinstepEqualNightsInOneFolder(t *testing.T) {
	seeds, _ := strconv.Atoi(os.Getenv("TWINSTEP_CHAINS"))
	for seed := range max(seeds, 8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d, r := newDesk(t).staffed(), rand.New(rand.NewPCG(uint64(seed), 0))
			d.sh(0, `mkdir d; n=0; for f in a b d/a k; do echo lab >$f; touch -d "$((++n)) minutes ago" $f; done; cp -a . ../1; cp -a . ../2`)
			const nights = 4
			for night := 1; night <= nights; night++ {
				script := "#!/bin/bash\n" + describeFolder + randomChanges(r, 10) + describeFolder
				if night == nights {
					script += "cat $all 2>/dev/null\n"
				}
				d.must(os.WriteFile(filepath.Join(d.root, "run.sh"), []byte(script+"exit 0\n"), 0o777))
				command := fmt.Sprintf("twinstep exec --clean-env --out n%d ", night)
				if seed%4 == 3 { // the cluster then has no earlier output, and gets the lab's copy
					command = "env -u TWINSTEP_TOKEN " + command
				}
				const rest = " -- ../run.sh '{1..2}'"
				edited := []string{"a", "b", "c", "k"}[r.IntN(4)]
				if night > 1 {
					command += fmt.Sprintf("--after n%d ", night-1)
					places := []string{".", fmt.Sprintf("n%d/[12]", night-1)}[r.IntN(2)]
					edit := fmt.Sprintf("for in in %s ../[12]; do rm -f $in/%s; echo edit %d >$in/%[2]s; done; sleep 0.02", places, edited, night)
					if seed%8 >= 4 {
						edited, edit = otherEdit(r, night)
						edit += "; sleep 0.02"
					}
					t.Log(edit)
					d.sh(0, edit)
				}
				t.Log(strings.ReplaceAll(script, describeFolder, ""))
				if run := d.start(command + rest); run.status() != 0 {
					if strings.Contains(edited, "/") {
						edited += "=" + edited
					}
					if said := run.exits(2); !strings.Contains(said, "`--file "+edited+"`") {
						t.Fatal(said)
					}
					t.Logf("night %d was refused", night)
					d.sh(0, command+"--file "+edited+rest)
				}
				d.sh(0, fmt.Sprintf("for m in 1 2; do (cd ../$m; ../run.sh $m) | diff - n%d/$m/stdout || exit; done", night))
			}
		})
	}
}
