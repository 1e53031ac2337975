// Package slurm tests the scripts' decisions against stand-ins for Slurm's commands. deploy/test/slurm.sh uses a real Slurm.
package slurm

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// run returns what a script prints. Its last argument is a token's file, and it finds these commands on its PATH.
func run(t *testing.T, commands map[string]string, line ...string) string {
	dir := t.TempDir()
	commands["token"] = ""
	for name, text := range commands {
		if err := os.WriteFile(filepath.Join(dir, name), []byte("#!/bin/sh\n"+text), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	script := exec.Command("env", append(line, filepath.Join(dir, "token"))...)
	script.Env = append(os.Environ(), "PATH="+dir+":"+os.Getenv("PATH"))
	printed, _ := script.CombinedOutput() // trusted.sh ends only when it is killed
	return string(printed)
}

func TestTheJobThatHasItsArraysIDKnowsItsOwnEnd(t *testing.T) {
	printed := run(t, map[string]string{
		"squeue": `case "$*" in *"--job 7_2 "*) echo 2000 ;; *) printf '1000\n2000\n3000\n' ;; esac`,
		"srun":   `echo "$@"`,
	}, "SLURM_JOB_ID=7", "SLURM_ARRAY_JOB_ID=7", "SLURM_ARRAY_TASK_ID=2", "bash", "workers.sbatch")
	if !strings.Contains(printed, " work 2000 /") {
		t.Error("it ran srun", printed)
	}
}

func TestNodesAreRentedOnlyWhileAllAreFullAndTheLimitAllows(t *testing.T) {
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip(err)
	}
	for worker, want := range map[string]int{
		`"running":1,"running_slots":4`:                    2,
		`"running":1,"running_slots":3`:                    2,
		`"running":4,"running_slots":4`:                    2,
		`"running":1,"running_slots":2`:                    0,
		`"running":3,"running_slots":3`:                    0,
		`"running":0,"running_slots":0`:                    0,
		`"running":1,"running_slots":1,"reason":"drained"`: 2,
	} {
		wantRented(t, worker, 0, want)
	}
	// A worker with free slots, beside jobs that nobody takes, lacks the memory or the disk. One with no run at all may fit none.
	wantRented(t, `"running":1,"running_slots":1`, 5, 2)
	wantRented(t, `"running":0,"running_slots":0`, 5, 0)
}

func wantRented(t *testing.T, worker string, waiting, want int) {
	printed := run(t, map[string]string{
		"twinstep": `case $1 in
				owner) echo '{"name":"replayers"}' ;;
				status) echo '{"trusted_hours_owed":100,"trusted_jobs_waiting":` + strconv.Itoa(waiting) + `}' ;;
				workers) echo '{"owner":"replayers","name":"w","trusted":true,"slots":4,` + worker + `}' ;;
			esac`,
		"squeue": "echo 1 RUNNING w", "sbatch": "echo rented", "sleep": "echo slept; kill $PPID",
	}, "TRUSTED_MAX_NODES=3", "bash", "trusted.sh", "replayers")
	if strings.Count(printed, "rented") != want || !strings.Contains(printed, "slept") || strings.Contains(printed, "failed") {
		t.Errorf("beside a worker with %s it should rent %d, and printed:\n%s", worker, want, printed)
	}
}

func TestAWorkerThatHasLostItsTrustIsDrainedAtTheFirstLook(t *testing.T) {
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip(err)
	}
	for lost, want := range map[string]string{"false": "asked to trust replayers/w\n", "true": "asked to drain replayers/w\n"} {
		printed := run(t, map[string]string{
			"twinstep": `case "$*" in
				owner*) echo '{"name":"replayers"}' ;;
				status*) echo '{"trusted_hours_owed":100}' ;;
				"workers --json") echo '{"owner":"replayers","name":"w","slots":4,"running":0,"running_slots":0,"lost_trust":` + lost + `}' ;;
				workers*) echo "asked to $2 $3" ;;
			esac`,
			"squeue": "echo 1 RUNNING w", "sbatch": "", "sleep": "kill $PPID",
		}, "bash", "trusted.sh", "replayers")
		if printed != want {
			t.Errorf("want %q, and it printed %q", want, printed)
		}
	}
}
