package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/local"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// The shell gives way to the command, so that signals reach that.
	execInto = "exec twinstep exec --jail-only --out "
	// With these flags a job has a step at which two owners can tell the same lie.
	inDays = " --function day --every 1 --env DAYS=4000 "
)

func (d *desk) awaitBatch(count int) *pb.Batch {
	d.t.Helper()
	d.until("a batch is submitted", func() bool { return len(d.batches()) >= count })
	return d.lastBatch()
}

func (d *desk) lastBatch() *pb.Batch {
	return slices.MaxFunc(d.batches(), func(a, b *pb.Batch) int { return int(a.Id) - int(b.Id) })
}

// rigged returns a desk at which two colluders have run a command, and which has only honest workers now.
// A lie may be caught by a sample, or miss the soil. Unless every output that the command saves in runs is wrong, it starts over.
func rigged(t *testing.T, setUp, command string) *desk {
	for range 10 {
		d := newDesk(t)
		d.replays(false)
		d.hire("lie:seed=7,step=2000", "bonnie", "clyde").sh(0, setUp)
		run, caught := d.start(command), false
		d.until("the colluders are done or caught", func() bool {
			caught = strings.Contains(d.sh(0, "twinstep workers --json"), `:"barred"`)
			return caught || run.hasEnded()
		})
		d.sh(0, "mkdir ../right; cd ../right; DAYS=4000 ../lab/model 0")
		if caught {
			t.Log("the colluders were caught")
		} else if run.status() != 0 {
			t.Log("the colluders broke the model:", run.exits(3))
		} else if d.start("for f in runs/*/soil.bin; do test -e $f && ! cmp -s $f ../right/soil.bin || exit 1; done").status() != 0 {
			t.Log("a lie has missed the soil")
		} else {
			d.sh(0, "for o in bonnie clyde; do twinstep workers drain $o && twinstep owner add $o --slots 0; done")
			return d.staffed()
		}
	}
	t.Fatal("the colluders never got their outputs wrong")
	return nil
}

func (d *desk) expose(batch string) {
	d.t.Helper()
	d.sh(0, "twinstep workers reinstate referee/node-1; twinstep audit "+batch+"; twinstep wait "+batch+"; ! twinstep alarms "+batch)
}

func TestExecNoticesEveryChangeToWhatItsJobsWereGiven(t *testing.T) {
	d := newDesk(t).staffed()
	for name, c := range map[string]struct{ setUp, rest, change, input string }{
		"link in a path":        {"mkdir a b; echo old >a/w; echo new >b/w; ln -s a latest", "--file w=latest/w -- ../model '{1..2}' w", "ln -sfn b latest", ""},
		"link in a directory":   {"mkdir in; echo old >a; echo new >b; ln -s ../a in/w", "--file in -- ../model '{1..2}' w", "ln -sfn ../b in/w", ""},
		"glob":                  {"", "-- ../model '{1..2}' '*'", "echo new >obs_b", ""},
		"optional file":         {"", "-- ../model '{1..2}' opt_%s", "echo new >opt_2", ""},
		"same size and time":    {"echo old >w; touch -d 2020-01-01 w", "-- ../model '{1..2}' w", "echo new >w; touch -d 2020-01-01 w", ""},
		"= in a name":           {"mkdir n=1 n=2; echo old | tee n=1/w n=2/w", "--include 'n={1..2}/w' -- ../model '{1..2}' n=%s/w", "echo new >n=2/w", ""},
		"another exec's output": {"", "-- ../model '{1..2}' up%s/job/result.txt", "mkdir -p up2/job; echo {} >up2/.twinstep-exec.json; echo new >up2/job/result.txt", ""},
		"a file in --out":       {"", "--include 'runs/{1..2}/more' -- ../model '{1..2}' runs/%s/more", "echo new >runs/2/more", ""},
		"forgotten input":       {"echo new >w", "-- ../model '{1..2}' -", "", " <w"},
	} {
		in := fmt.Sprintf("mkdir -p %q; cd %[1]q\n", name)
		d.sh(0, in+c.setUp+"\n"+execInto+"runs "+c.rest)
		d.sh(0, in+c.change+"\n"+execInto+"runs "+c.rest+c.input)
		d.has(name+"/runs/2/result.txt", "seed=2\nnew\n")
	}
}

func TestARepeatedExecNoticesThatAFileWhichAJobEmptiesHasBecomeADirectory(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, `echo 'int main(int c, char **v) { puts(creat(v[1], 0644) < 0 ? "refused" : "emptied"); }' | cc -w -include stdio.h -include fcntl.h -o empties -xc -; echo old >wet`)
	const command = execInto + "runs -- ./empties '{dry,wet}'"
	d.sh(0, command)
	d.has("runs/wet/stdout", "emptied\n")
	d.sh(0, "rm wet; mkdir wet; "+command)
	d.has("runs/wet/stdout", "refused\n")
}

func TestARepeatedExecRunsNothingAndLeavesTheUsersFilesInPlace(t *testing.T) {
	d := newDesk(t).staffed()
	const command = execInto + "runs -- ./model '{1..2}'"
	d.sh(0, command+" >log1 2>&1")
	d.sh(0, execInto+"../other -- ./model 3")
	d.sh(0, "echo analysis >runs/1/mine; echo edited >runs/2/result.txt; "+command+" >log2 2>&1")
	d.sh(0, command)
	d.has("runs/1/mine", "analysis\n")
	d.has("runs/2/result.txt", "seed=2\n")
	if len(d.batches()) != 2 {
		t.Errorf("it took %d batches", len(d.batches()))
	}
	d.sh(2, "mkdir runs/ctl; echo setup >runs/ctl/nml; "+execInto+"runs -- ./model '{ctl,warm}'")
	d.keeps("edited", "setup")
}

func TestExecLeavesNoMemberOfAnEarlierCommand(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, execInto+"runs -- ./model '{1..3}'")
	d.sh(0, "echo notes >runs/notes; "+execInto+"runs -- ./model '{1..2}'")
	if names := d.sh(0, "ls runs"); names != "1\n2\nnotes\n" {
		t.Errorf("runs holds %q", names)
	}
	d.keeps("seed=3")
}

func TestExecAsksAboutEachOfItsBatches(t *testing.T) {
	const command = execInto + "runs" + inDays + "-- ./model '{8..9}'"
	d := rigged(t, "", command)
	if len(d.batches()) != 2 {
		t.Fatalf("it took %d batches", len(d.batches()))
	}
	d.sh(0, "rm -r runs/8; "+command)
	d.has("runs/8/result.txt", "seed=8\n")
	d.expose(slices.MinFunc(d.batches(), func(a, b *pb.Batch) int { return int(a.Id) - int(b.Id) }).Name)
	d.sh(3, command)
	d.has("runs/8/result.txt", "")
}

func TestExecNeverMixesTwoVersionsOfAFile(t *testing.T) {
	d := newDesk(t)
	const command = execInto + "runs --file nml -- ./model '{8..9}' nml"
	run := d.start("echo old >nml; " + command)
	d.awaitBatch(1)
	d.sh(0, "echo new >nml")
	d.staffed()
	run.exits(3)
	d.sh(0, command)
	d.has("runs/8/result.txt", "seed=8\nnew\n")
	d.has("runs/9/result.txt", "seed=9\ntable\nnew\n")
}

// A job that is cancelled leaves the folder as an interrupted download does, with one member at each day.
func TestARunThatContinuesInPlaceEndsWithAllMembersAtOneDay(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, execInto+"runs -- ./model '{1..2}'")
	d.sh(0, "cp -a runs ../first; twinstep workers drain ada; twinstep workers drain bob")
	const night = execInto + "runs --file 'restart=runs/{1..2}/result.txt' -- ./model day restart"
	run := d.start(night)
	d.awaitBatch(2)
	d.sh(0, "twinstep cancel "+d.lastBatch().Name+" 2; twinstep workers reinstate ada; twinstep workers reinstate bob")
	run.exits(3)
	d.has("runs/1/result.txt", "seed=day\nseed=1\n")
	d.sh(3, "cp -a ../first/2 runs/; "+night)
	d.has("runs/1/result.txt", "seed=day\nseed=1\n")

	// With every member at one day, the same command is the next night.
	d.sh(0, execInto+"runs -- ./model '{1..2}'")
	d.sh(0, night)
	d.sh(0, night)
	d.has("runs/2/result.txt", "seed=day\nseed=day\nseed=2\n")
}

func TestOnlyOneExecUsesAFolderAtATime(t *testing.T) {
	d := newDesk(t)
	first := d.start(execInto + "runs -- ./model '{1..2}'")
	d.awaitBatch(1)
	second := d.start(execInto + "runs -- ./model '{1..2}' other")
	d.until("the second has ended or submitted", func() bool { return second.hasEnded() || len(d.batches()) > 1 })
	d.staffed()
	second.exits(2)
	first.exits(0)
}

func TestAnAlarmReachesTheExecThatWasBuiltOnTheOutput(t *testing.T) {
	d := rigged(t, "", execInto+"runs"+inDays+"-- ./model '{1..2}'")
	first := d.lastBatch().Name
	var later, commands []string
	for i, rest := range []string{
		"--file 'restart=runs/{1..2}/result.txt' -- ./model 0 restart",
		"--file 'runs/{1..2}' -- ./model 0 result.txt", // of which one has a file of the user's
		"-- ./model 0 'runs/{1..2}/result.txt'",
	} {
		commands = append(commands, fmt.Sprint(execInto, "night", i, " ", rest))
		d.sh(0, "echo analysis >runs/2/mine; "+commands[i])
		d.has(fmt.Sprint("night", i, "/2/result.txt"), "seed=0\nseed=2\n")
		later = append(later, d.lastBatch().Name)
	}
	d.expose(first)
	for i, batch := range later {
		if b, _ := d.Client.Batch(t.Context(), batch); b.GetAlarms() != 2 {
			t.Errorf("%s got %d alarms", commands[i], b.GetAlarms())
		}
		d.sh(3, commands[i])
	}
	d.sh(3, execInto+"fresh --file restart=runs/1/result.txt -- ./model 0 restart")
}

func TestAnAlarmReachesTheExecThatWasBuiltOnADroppedOutput(t *testing.T) {
	d := rigged(t, "", execInto+"runs"+inDays+"-- ./model '{1..2}'")
	first := d.lastBatch().Name
	d.until("it is dropped", func() bool { return d.start("twinstep drop "+first).status() == 0 })
	d.sh(0, execInto+"two --file 'restart=runs/{1..2}/result.txt' -- ./model 0 restart")
	d.has("two/2/result.txt", "seed=0\nseed=2\n")
	second := d.lastBatch().Name
	d.expose(first)
	if alarms := d.lastBatch().Alarms; alarms != 2 {
		t.Fatalf("the second night got %d alarms", alarms)
	}
	d.sh(3, execInto+"three --file 'restart=two/{1..2}/result.txt' -- ./model 0 restart")
	d.sh(0, "twinstep retry "+second+" --wait && twinstep results "+second+"-retry --out again")
	d.has("again/2/result.txt", "seed=0\nseed=2\n")
}

func TestAnAlarmReachesTheExecWhoseProgramHoldsTheOutput(t *testing.T) {
	d := rigged(t, "", execInto+"runs"+inDays+"-- ./model '{1..2}'")
	first := d.lastBatch().Name
	d.sh(0, "mkdir two; cd two; "+execInto+"out -- ../model 0 '../runs/{1..2}/result.txt'")
	d.has("two/out/2/result.txt", "seed=0\nseed=2\n")
	d.expose(first)
	if alarms := d.lastBatch().Alarms; alarms != 2 {
		t.Fatalf("the second night got %d alarms", alarms)
	}
	d.sh(1, "twinstep retry "+d.lastBatch().Name)
}

func TestExecNoticesThatOnlyALaterMemberLooksInTheOutputFolder(t *testing.T) {
	d := newDesk(t).staffed()
	for name, more := range map[string]string{"plain": "", "listed": " '*'"} {
		command := "mkdir -p " + name + "; cd " + name + "; " + execInto + "runs -- ../model 0 '{a,runs/a/more}'" + more
		d.sh(0, command)
		d.sh(0, "echo new >"+name+"/runs/a/more")
		if d.start(command).status() == 0 {
			d.has(name+"/runs/runs_a_more/result.txt", "seed=0\nnew\n")
		}
	}
}

func TestAGivenFolderDoesNotHideTheLabsOwn(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "mkdir -p made/{1,2} case{1,2}; echo given | tee made/{1,2}/params; echo own >case2/more")
	d.sh(0, execInto+"runs --file 'case{1..2}=made/{1..2}' -- ./model '{1..2}' case%s/params case%s/more")
	d.has("runs/2/result.txt", "seed=2\ngiven\nown\n")
}

func TestAnInputFromAPipeReachesTheJobs(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, execInto+"runs --input-file <(echo piped) -- ./model '{1..2}' -")
	d.has("runs/2/result.txt", "seed=2\npiped\n")
}

func TestArgumentsThatCountUpAreNeverTakenForARange(t *testing.T) {
	d := newDesk(t).staffed()
	for _, args := range []string{"0 {1..3}", "{1..3} 4", "{-2..2}", "1 2 3"} {
		d.sh(2, execInto+"runs -- ./model "+args)
	}
	d.sh(0, execInto+"runs --literal -- ./model 1 2 3")
	d.has("runs/job/result.txt", "seed=1\n")
}

func TestAMembersOwnFileNeverOverrulesOneThatTheLabGives(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "echo calm >wind_1; echo bad >wind_2; echo good >fixed; "+execInto+"runs --file wind_2=fixed -- ./model '{1..2}' wind_%s")
	d.has("runs/2/result.txt", "seed=2\ngood\n")
	d.sh(0, execInto+"named --file wind_2=fixed -- ./model 0 'wind_{1..2}'")
	d.has("named/2/result.txt", "seed=0\ngood\n")
}

func TestADifferenceFromTheRunOutsideStopsAllUnlessTheLabAllowsIt(t *testing.T) {
	d := newDesk(t).staffed()
	for _, command := range []string{"twinstep exec --out runs --unconfined ", "twinstep program add named --unconfined "} {
		d.sh(1, command+"-- ./model host")
		d.sh(1, command+"--may-differ stdout -- ./model host")
		if after := d.sh(0, "twinstep program --json"); strings.Contains(after, "named") {
			t.Errorf("it added %s", after)
		}
		d.sh(0, command+"--may-differ '*.txt' -- ./model host")
	}
}

func TestExecRespectsACancel(t *testing.T) {
	d := newDesk(t).staffed()
	// The job 9 lacks a file, and the last job runs until it is cancelled.
	for i, order := range []string{"twinstep cancel $B", "twinstep cancel $B slow"} {
		before := len(d.batches())
		run := d.start(fmt.Sprint(execInto, "runs", i, " -- ./model '{1,9,slow}'"))
		name := d.awaitBatch(before + 1).Name
		d.until("a job has failed", func() bool { return d.lastBatch().Failed+d.lastBatch().Accepted == 2 })
		d.sh(0, "B="+name+"; "+order)
		d.until("it has ended or submitted the job again", func() bool { return run.hasEnded() || len(d.batches()) > before+1 })
		if last := d.lastBatch(); last.Name != name && (i == 0 || last.Jobs > 1) {
			t.Fatalf("after %s it submitted %d jobs again", order, last.Jobs)
		}
		run.exits(3)
	}
}

// Only a batch with a job left to start can be paused. So until the pause the fleet is one slot, and more jobs take hours than
// one slot can have in its queue. The command is held until the batch is paused and has a failed job too.
func TestExecRespectsAPause(t *testing.T) {
	d := newDesk(t)
	_, err := d.AddWorker(t.Context(), local.Worker{Name: "ada", Owner: "ada", Slots: 1})
	d.must(err, d.Enrolled(t.Context()))
	d.sh(0, "{ echo name,seed; echo good,1; echo lacking,9; seq -f slow%g,slow 90; } >../members.csv")
	run := d.start(execInto + "paused --table ../members.csv -- ./model '{seed}' '{name}' 2>../said")
	name := d.awaitBatch(1).Name
	d.until("the job that lacks a file has had a run", func() bool {
		story, _ := d.Client.Job(t.Context(), name, "lacking")
		return slices.ContainsFunc(story.GetJob().GetAttempts(), func(a *pb.Attempt) bool { return a.Root != nil })
	})
	d.must(run.Process.Signal(syscall.SIGSTOP))
	d.sh(0, "twinstep pause "+name)
	d.hire("", "bob").until("that job has failed", func() bool { return d.lastBatch().Failed > 0 })
	d.must(run.Process.Signal(syscall.SIGCONT))
	d.until("it waits, has ended or has submitted again", func() bool {
		return strings.Contains(d.read("../said"), "This waits for `twinstep resume") || run.hasEnded() || len(d.batches()) > 1
	})
	if last := d.lastBatch(); last.Name != name || last.Paused == "" || run.hasEnded() {
		t.Fatalf("after a pause, the last batch is %v, and the command has said:\n%s", last, d.read("../said"))
	}
	d.sh(0, "twinstep cancel "+name)
	if run.exits(3); len(d.batches()) > 1 {
		t.Error("it has submitted again")
	}
}

// The first step of an upgrade is such a pause. No worker is there before it, so it always finds jobs that have not started.
func TestSubmitSavesItsOutputsAfterAPause(t *testing.T) {
	d := newDesk(t)
	d.sh(0, "twinstep sweep ocean 'nx=16 ny=16 seed={1..3} wind=100' --steps 10 >jobs.jsonl")
	run := d.start("twinstep submit jobs.jsonl --batch night --out outputs 2>said")
	d.sh(0, "twinstep pause "+d.awaitBatch(1).Name)
	d.until("it waits or has ended", func() bool { return strings.Contains(d.read("said"), "This waits for") || run.hasEnded() })
	d.sh(3, "twinstep wait night")
	d.staffed().sh(0, "twinstep resume night")
	run.exits(0)
	d.sh(0, "test $(ls outputs | wc -l) = 3")
}

func TestExecGoesOnWorkingAfterADropAndUnderAnyNumberOfUses(t *testing.T) {
	d := newDesk(t).staffed()
	const command = execInto + "runs -- ./model '{1..2}'"
	d.sh(0, command)
	d.sh(0, execInto+"../other -- ./model 3")
	for p, err := range d.Client.Programs(t.Context()) {
		if d.must(err); p.Name == "exec-model" {
			t.Error("each use takes one of the versions that one name can have")
		}
	}
	for _, b := range d.batches() {
		d.until("it is dropped", func() bool { return d.start("twinstep drop "+b.Name).status() == 0 })
	}
	d.sh(0, command)
	d.sh(0, "rm -r runs/2; "+command)
	d.has("runs/2/result.txt", "seed=2\n")
}

// loseBlobs restarts the node with an empty store.
func (d *desk) loseBlobs() {
	node := d.Coordinators[0]
	node.Kill()
	paths, _ := filepath.Glob(filepath.Join(node.Disk(), "blobs", "??", "*"))
	for _, path := range paths {
		d.must(os.Remove(path))
	}
	d.must(node.Start())
}

func (d *desk) awaitParked(batch string) {
	d.until("it is parked", func() bool {
		outlooks, _ := d.Client.Outlooks(d.t.Context())
		return slices.Contains(outlooks.GetParked(), batch)
	})
}

func TestTheSameExecBringsBackWhatTheClusterHasLost(t *testing.T) {
	d := newDesk(t)
	const command = execInto + "runs --file forcing -- ./model '{1..2}'"
	run := d.start("head -c 100000 /dev/zero >forcing; " + command + " 2> >(tee ../said >&2)")
	// The batch is listed a moment before exec has the node's answer. Without that, exec would still be submitting.
	d.until("exec has submitted", func() bool {
		said, _ := os.ReadFile(filepath.Join(d.dir, "../said"))
		return strings.Contains(string(said), "Submitted")
	})
	name := d.awaitBatch(1).Name
	d.loseBlobs()
	d.staffed().awaitParked(name)
	run.exits(3)
	d.sh(0, command)
	d.has("runs/2/result.txt", "seed=2\n")
}

// Each seed plays what a scientist may do to one folder. It begins with wrong outputs, which get their alarm at some point.
func TestAfterAnySequenceOfEventsExitZeroMeansTheRightOutputs(t *testing.T) {
	seeds := 2
	if thorough, _ := condition("thorough"); thorough {
		seeds = 6
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playAtADesk(t, rand.New(rand.NewPCG(uint64(seed), 34))) })
	}
}

func playAtADesk(t *testing.T, random *rand.Rand) {
	const setUp = `mkdir nml a b; for f in nml/7 nml/8 nml/9 a/wind b/wind shared typed; do echo $f >$f; done; ln -s a latest`
	const names = " nml wind shared opt_%s - <typed"
	last, dir := 8, t.TempDir()
	command := func() string {
		named := ""
		if several, _ := filepath.Glob(filepath.Join(dir, "opt_?")); len(several) > 1 && strings.HasSuffix(several[0], "7") {
			named = "--include 'opt_{7..9}' " // as the command then asks
		}
		return fmt.Sprintf(execInto+"runs"+inDays+named+"--file 'nml=nml/{7..%d}' --file wind=latest/wind -- ./model '{7..%[1]d}'%s", last, names)
	}
	d := rigged(t, setUp, command())
	dir = d.dir
	wrong, mine := d.lastBatch().Name, []string{}
	check := func() {
		if got, want := d.sh(0, "ls runs"), d.sh(0, fmt.Sprint("seq 7 ", last)); got != want {
			t.Fatalf("runs holds %q", got)
		}
		for m := 7; m <= last; m++ {
			d.sh(0, fmt.Sprintf("rm -rf ../native; mkdir ../native; cp -a shared typed latest/wind $(ls opt_* 2>&-) ../native; cp nml/%d ../native/nml; cd ../native; DAYS=4000 ../lab/model %[1]d%s", m, names))
			d.has(fmt.Sprintf("runs/%d/result.txt", m), d.read("../native/result.txt"))
			if wrong == "" && d.read(fmt.Sprintf("runs/%d/soil.bin", m)) != d.read("../native/soil.bin") {
				t.Errorf("member %d has a wrong soil.bin", m)
			}
		}
		if d.keeps(mine...); t.Failed() {
			t.FailNow()
		}
	}
	const rounds = 7
	alarmRound := random.IntN(3)
	for round := range rounds {
		if round == alarmRound {
			t.Log("an alarm")
			d.expose(wrong)
			wrong = ""
		}
		for n := random.IntN(3); n > 0; n-- {
			m, text := 7+random.IntN(last-6), fmt.Sprint("text-", 1000+random.IntN(9000))
			edit := func(path string) string { // which keeps the time
				return fmt.Sprintf("touch -r %s ../time; echo %s >%[1]s; touch -r ../time %[1]s", path, text)
			}
			events := []string{
				edit(fmt.Sprint("nml/", m)), edit("shared"), edit("typed"), edit("../table"), edit("latest/wind"),
				"ln -sfn " + []string{"a", "b"}[random.IntN(2)] + " latest",
				fmt.Sprintf("echo %s >opt_%d", text, m), fmt.Sprint("rm -f opt_", m), fmt.Sprintf("rm -f runs/%d/result.txt", m),
				"members", "mine", "spoil",
			}
			event := events[random.IntN(len(events))]
			switch event {
			case "members":
				last, event = 17-last, ": members"
			case "mine", "spoil":
				file := map[string]string{"mine": text, "spoil": "result.txt"}[event]
				if _, err := os.Stat(fmt.Sprint(d.dir, "/runs/", m)); err != nil {
					continue
				}
				event = fmt.Sprintf("echo mine-%s >>runs/%d/%s; cat runs/%[2]d/%[3]s", text, m, file)
				mine = append(mine, strings.TrimSpace(d.sh(0, event)))
				t.Log(event)
				if file == "result.txt" {
					n = 0 // or the user might remove it again
				}
				continue
			}
			t.Log(event)
			d.sh(0, event)
		}

		// Whenever the command is hit, what follows must hold.
		before, run := len(d.batches()), d.start(command())
		if hit, delay := random.IntN(6), time.Duration(random.IntN(400))*time.Millisecond; hit < 3 {
			t.Log([]string{"Ctrl-C", "kill -9", "cancel"}[hit], delay, "after a submission")
			d.until("it has ended or submitted", func() bool { return run.hasEnded() || len(d.batches()) > before })
			if time.Sleep(delay); hit == 2 {
				d.sh(0, "twinstep cancel "+d.lastBatch().Name)
			} else {
				run.Process.Signal([]os.Signal{os.Interrupt, syscall.SIGKILL}[hit])
			}
		}
		for tries := 0; run.status() != 0; tries++ {
			if t.Log("exit", run.status()); tries == 2 {
				run.exits(0)
			}
			run = d.start(command())
		}
		check()
	}
}
