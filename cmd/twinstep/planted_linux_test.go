package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/testbed/local"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A plant is a bug, as code that goes at the start of a function.
type plant struct{ file, function, code string }

var plants = []plant{
	{"kernel/calls.go", "answer", `switch r.Orig_rax {
		case 9999: return a[a[0]], nil
		case 9998: for kept := []string{}; ; { kept = append(kept, fmt.Sprintf("%100000d", len(kept))) }
		case 9996: return 0, nil
	}`},
	{"whole/state.go", "Restore", `if len(m.job.Args) > 0 && m.job.Args[0] == "9996" { panic("in the decoder") }`},
	{"image/image.go", "Load", `if memoryBytes == 17<<20 { panic("in the reader") }`},
	// This one is no bug. A delivery decodes a state only if it has a sample, and the sample is not
	// the first stretch, which begins from the job's input. So every delivery samples the second.
	{"../../protocol/referee/delivery.go", "Delivery", `if program.KindOf(spec) == program.Executable { sample, draw = true, 1 }`},
}

// buildWithPlants builds twinstep from changed copies of some of the jail's files.
func buildWithPlants(s *site) (binary string) {
	replace := map[string]string{}
	for i, p := range plants {
		path, err := filepath.Abs("../../internal/sandbox/jail/" + p.file)
		source, readErr := os.ReadFile(path)
		s.must(err, readErr)
		head := regexp.MustCompile(`(?m)^func (\(.*?\) )?` + p.function + `\(.*{$`).Find(source)
		if head == nil {
			s.t.Fatalf("%s has no function %s", p.file, p.function)
		}
		replace[path] = filepath.Join(s.dir, fmt.Sprint("plant", i))
		s.must(os.WriteFile(replace[path], []byte(strings.Replace(string(source), string(head), string(head)+p.code, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	s.must(err, os.WriteFile(filepath.Join(s.dir, "overlay"), overlay, 0o600))
	binary = filepath.Join(s.dir, "planted")
	if said, err := exec.Command("go", "build", "-overlay", filepath.Join(s.dir, "overlay"), "-o", binary).CombinedOutput(); err != nil {
		s.t.Fatalf("%v: %s", err, said)
	}
	return binary
}

func TestABugInTheJailsCodeEndsOneJobAndNoProcess(t *testing.T) {
	if thorough, _ := condition("thorough"); !thorough {
		t.Skip("it builds twinstep again; set TWINSTEP_THOROUGH=1")
	}
	jailtest.Require(t, jail.Probe())
	poke := jailtest.Compile(t, "testdata/poke.c", "-static")
	s := &site{t: t, dir: t.TempDir()}
	var err error
	s.Cluster, err = local.Start(t.Context(), buildWithPlants(s), s.dir, 3)
	s.must(err)
	t.Cleanup(s.Stop)
	for _, name := range []string{"north", "south", "east"} {
		s.hire(name, "")
	}
	lab, err := client.New(s.Token)
	s.must(err)
	defer lab.Close()

	add := []string{"program", "add", "poke", poke, "--function", "advance", "--disk-mib", "1", "--token", s.Token, "--memory-mib"}
	if said, err := exec.Command("twinstep", append(add, "17")...).CombinedOutput(); err == nil || !strings.Contains(string(said), "in the reader") {
		t.Errorf("adding a program that makes the reader panic gave %v: %s", err, said)
	}
	s.twinstep(append(add, "16")...)

	// By the call that each job makes. The last is getpid, which finds no bug.
	reasons := map[string]string{"9999": "index out of range", "9998": "of memory", "9996": "in the decoder", "39": ""}
	var jobs []client.Job
	for call := range reasons {
		jobs = append(jobs, client.Job{Name: call, Program: "poke", Steps: 200, Args: []string{call}})
	}
	_, err = lab.Submit(t.Context(), "night", jobs, nil)
	s.must(err)
	ctx, cancel := context.WithTimeout(t.Context(), local.Patience(2*time.Minute))
	defer cancel()
	if _, err = lab.Wait(ctx, "night"); err != nil {
		t.Fatalf("%v: %s", err, s.twinstep("status", "night"))
	}
	for call, reason := range reasons {
		found, err := lab.Job(t.Context(), "night", call)
		s.must(err)
		result := found.Job.Result
		if unresolved := result.Outcome == pb.Outcome_OUTCOME_UNRESOLVED; unresolved != (reason != "") || !regexp.MustCompile(reason).MatchString(result.Reason) {
			t.Errorf("the job with call %s ended as %v", call, result)
		}
	}
	if verdicts := s.twinstep("verdicts", "--json"); verdicts != "" {
		t.Errorf("there are verdicts: %s", verdicts)
	}
	for w, err := range lab.Workers(t.Context()) {
		if s.must(err); w.Worker.SuspicionMilli > 0 {
			t.Errorf("%s has a suspicion of %v", w.Worker.Name, w.Worker.SuspicionMilli)
		}
	}
	_, err = s.Healthy(t.Context())
	s.must(err, s.Check())
}
