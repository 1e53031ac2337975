package ensemble

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// aLargeNight returns what each job says that it was built on, if the program holds last night's output of every member.
func aLargeNight() (builtOn [][]string) {
	const size = 1000
	l := &linker{execution: &execution{origins: map[string][]origin{}, named: map[string][]string{}}, usable: map[string]bool{}}
	for i := range size {
		job, local := fmt.Sprint(i), fmt.Sprint("/runs/", i, "/restart")
		l.origins[local], l.named[job], l.usable["mon/"+job] = []origin{{batch: "mon", job: job}}, []string{local}, true
		l.fixed = append(l.fixed, local)
	}
	for i := range size {
		_, sources := l.inputsOf(Member{Name: fmt.Sprint(i)}, size)
		builtOn = append(builtOn, sources)
	}
	return builtOn
}

func TestEachMemberOfALargeNightIsBuiltOnItsOwnOutput(t *testing.T) {
	for i, sources := range aLargeNight() {
		if !slices.Contains(sources, fmt.Sprint("mon/", i)) {
			t.Fatalf("member %d is not built on its own", i)
		}
	}
}

func TestEachMemberOfALargeNightIsBuiltOnEveryOutputThatItMayRead(t *testing.T) {
	night := aLargeNight()
	for i, sources := range night {
		if len(sources) < len(night) && !slices.Contains(sources, "mon/") {
			t.Fatalf("member %d may read %d outputs, and names %d", i, len(night), len(sources))
		}
	}
}

func TestAMemberIsBuiltOnTheTriedMembersOutputThoughItHasItsOwn(t *testing.T) {
	e := &execution{origins: map[string][]origin{"/lab/runs/1/restart": {{batch: "mon", job: "1", name: "."}}}}
	e.Recorder = &home.Recorder{Tree: &home.Tree{Folder: "/lab"}}
	e.members, _, _ = Of(Template{Args: []string{"runs/{1..2}/restart"}}, nil, "")
	e.owners = map[string]string{"/lab/runs/1/restart": e.members[0].Name}
	second := e.members[1]
	second.Files = []string{e.JobFile("/lab/runs/2/restart")}
	l := &linker{execution: e, usable: map[string]bool{"mon/1": true}, inProgram: []string{"/lab/runs/1/restart"}}
	files, builtOn := l.inputsOf(second, 2)
	if !slices.Contains(builtOn, "mon/1") && !slices.ContainsFunc(files, func(f client.File) bool { return f.OutputOf == "mon/1" }) {
		t.Errorf("it can read member 1's output in the program, but has %v, and is built on %q", files, builtOn)
	}
}

// One copy is from before a restore, after which the job ended with another output.
func TestAWrongCopyOfAnOutputDoesNotPassBesideTheRightOne(t *testing.T) {
	e := &execution{memo: &memo{}, origins: map[string][]origin{}}
	for _, text := range []string{"right", "wrong"} {
		e.origins[text] = []origin{{batch: "mon", job: "1", saved: savedOutput{Files: map[string]string{"restart": digestOf(text)}}}}
	}
	ctx := t.Context()
	if _, err := e.checkOrigins(ctx, nil, false); err == nil || !strings.Contains(err.Error(), "but differ") {
		t.Errorf("got %v", err)
	}
}
