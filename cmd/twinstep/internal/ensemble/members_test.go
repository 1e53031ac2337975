package ensemble

import (
	"fmt"
	"strings"
	"testing"
)

func TestARangeThatAShellHasWrittenOutIsFoundAgain(t *testing.T) {
	for given, want := range map[string]string{
		"1 2 3":                        "{1..3}",
		"64 64 8 9 10 11 out":          "64 64 {8..11} out",
		"-n 5 r2-s=08 r2-s=09 r2-s=10": "-n 5 r2-s={08..10}",
		"0 10 20 30 40":                "{0..40..10}",
		// These are more likely a model's own parameters.
		"1 2": "1 2", "10 20 30": "10 20 30", "7 7 7 7 7": "7 7 7 7 7", "3 2 1": "3 2 1", "1 2 3 {a,b}": "1 2 3 {a,b}",
	} {
		folded, _ := Unexpand(strings.Fields(given))
		if got := strings.Join(folded, " "); got != want {
			t.Errorf("%s became %s", given, got)
		}
	}
}

func TestEachMemberKeepsTheBoundsOfItsArguments(t *testing.T) {
	members, _, err := Of(Template{Args: []string{"{a", "b}", "", "two words", "in={x/1,y}", "{1..2}"}}, nil, "")
	if err != nil || len(members) != 4 {
		t.Fatal(members, err)
	}
	if got := fmt.Sprintf("%s %q", members[1].Name, members[1].Args); got != `in=x_1,2 ["{a" "b}" "" "two words" "in=x/1" "2"]` {
		t.Error(got)
	}
}

func TestAFileGoesInStepWithAnEarlierPatternOfTheSameSpelling(t *testing.T) {
	for _, c := range []struct{ args, files, want string }{
		{"", "in=m/{1..2} restart=r/{1..2}", "1[][in=m/1 restart=r/1] 2[][in=m/2 restart=r/2] "},
		{"{1..2}", "r/{1..2}", "1[1][r/1] 2[2][r/2] "},
		{"{9..10}", "r/{009..010}", "9[9][r/009] 10[10][r/010] "},
		{"{1..2}", "r/{1,2}", "1,1[1][r/1] 1,2[1][r/2] 2,1[2][r/1] 2,2[2][r/2] "},
		{"{1..2} {1..2}", "", "1,1[1 1][] 1,2[1 2][] 2,1[2 1][] 2,2[2 2][] "},
	} {
		members, _, err := Of(Template{Args: strings.Fields(c.args), Files: strings.Fields(c.files)}, nil, "")
		got := ""
		for _, m := range members {
			got += fmt.Sprintf("%s%s%s ", m.Name, m.Args, m.Files)
		}
		if got != c.want {
			t.Errorf("%+v: got %s, %v", c, got, err)
		}
	}
}

func TestVariablesAndTheInputHavePatternsToo(t *testing.T) {
	members, _, err := Of(Template{Variables: []string{"ID={1..2}", "FILE=in_{1..2}"}, Input: "wind={5,6}"}, nil, "")
	if err != nil || len(members) != 4 {
		t.Fatal(members, err)
	}
	if got := fmt.Sprint(members[2].Name, members[2].Variables, members[2].Input); got != "2,wind=5[ID=2 FILE=in_2]wind=5" {
		t.Error(got)
	}
}

func TestAFileIsRenamedOnlyWhereItHoldsAMembersValue(t *testing.T) {
	members, _, _ := Of(Template{Args: []string{"{7..12}"}, Files: []string{"data={warm,cold}"}}, nil, "")
	for name, want := range map[string]string{
		"wind_007.nc": "wind_012.nc wind_{007..012}.nc", "7/warm.nml": "12/cold.nml {7..12}/{warm,cold}.nml", "era1977.nc": "era1977.nc era1977.nc",
	} {
		if got := members[0].rename(name, members[len(members)-1]) + " " + members[0].patternFor(name); got != want {
			t.Errorf("%s became %s", name, got)
		}
	}
}
