package batchfile_test

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/twinstep/twinstep/internal/storage/batchfile"
)

// spelled returns each job of a sweep as NAME→WORD|WORD, or the complaint.
func spelled(path, text string, words ...string) string {
	var table *batchfile.Table
	var err error
	if path != "" {
		if table, err = batchfile.ReadTable(strings.NewReader(text), path); err != nil {
			return err.Error()
		}
	}
	s, err := batchfile.NewSweep(words, len(words), table)
	if err != nil {
		return err.Error()
	}
	got := ""
	for p := range s.Points() {
		all := make([]string, len(words))
		for i := range words {
			all[i] = p.Word(i)
		}
		got += p.Name + "→" + strings.Join(all, "|") + " "
	}
	return got
}

func TestATableAsSpreadsheetsSaveItHasTheMembersOfACleanOne(t *testing.T) {
	const tabs = "name\tkappa\tsite\r\nm1\t1.5E-05\tTromsø\r\nm2\t007\tWoods Hole, MA\r\n"
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(tabs)
	for path, text := range map[string]string{
		"clean.csv":   "name,kappa,site\nm1,1.5E-05,Tromsø\nm2,007,\"Woods Hole, MA\"",
		"excel.CSV":   "\uFEFF\"Name\",kappa,site\r\nm1,1.5E-05,Tromsø\r\nm2,007,\"Woods Hole, MA\"\r\n",
		"margins.csv": ",,,,\n,name, kappa ,site,\n\n,m1, 1.5E-05 ,Tromsø,\n,,,,\n,m2,007,\"Woods Hole, MA\"\n,,,,\n",
		"notes.csv":   "name,kappa,site,Notes (free)\nm1,1.5E-05,Tromsø\nm2,007,\"Woods Hole, MA\",\"two\nlines\"\n",
		"tabs.tsv":    tabs,
		"tabs.csv":    tabs,
		"german.csv":  ";;\r\n" + strings.ReplaceAll(tabs, "\t", ";"),
		"quoted.csv":  "\"name\";\"kappa\";\"site\"\n\"m1\";1.5E-05;\"Tromsø\"\n\"m2\";007;\"Woods Hole, MA\"\n",
		"unicode.txt": wide,
	} {
		if got := spelled(path, text, "{kappa}", "{site}"); got != "m1→1.5E-05|Tromsø m2→007|Woods Hole, MA " {
			t.Errorf("%s: %s", path, got)
		}
	}
}

func TestATableThatCannotBeReadNamesTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"name;kappa\nm1;1,5\n":               ":2: a number here may have a decimal comma",
		"name;kappa\nm1;1.500\n":             "between its thousands",
		"name\tkappa\nm1\t-0,5E-3\n":         "decimal comma",
		"\"name\";\"kappa\"\n\"m1\";1,5\n":   "not semicolons",
		"Ensemble 4;\nname;kappa\nm1;1\n":    "delete any title",
		"Ensemble 4\nname,kappa\nm1,1\n":     ":2: cell 2 is in a column that the first row does not name: delete any title",
		"Ensemble 4,\n,\nname,kappa\nm1,1\n": "delete any title",
		"Ensemble 4\nkappa\n1\n":             "first row gives, which are {Ensemble_4}",
		"name,kappa\nm1,1,5\n":               "a cell that has a comma in quotes",
		"name,kappa\nTroms\xf8,1\n":          ":2: the file is not text in UTF-8",
		"PK\x03\x04":                         "save it as CSV",
		"name,kappa\rm1,1\r":                 "carriage return",
		"name,kappa\n":                       "no members",
		"name,kappa,kappa\nm1,1,2\n":         "two columns",
		"name,kappa\nm1,1\nm2,\n":            `:3: the cell of the column "kappa" is empty`,
		"name,kappa\nm1,1\nM1,2\n":           ":3: the job name \"M1\" differs only in case",
		"name,kappa\n../up,1\n":              "unsafe",
		"name,kappa\n..,1\n":                 "unsafe",
		"kappa\n1\n#DIV/0!\n":                ":3: the cell",
		"name,kapa\nm1,1\n":                  "{kappa} is none of",
	} {
		if got := spelled("m.csv", text, "{kappa}"); !strings.Contains(got, want) {
			t.Errorf("%q: got %s, want %s", text, got, want)
		}
	}
	if got := spelled("m.csv", "kappa\n1\n", "kappa"); !strings.Contains(got, "nothing takes a value") {
		t.Error(got)
	}
}

func TestACellStaysText(t *testing.T) {
	const table = "a,b\n\"{1,2}\",x=../y\n{b},$HOME\n"
	if got := spelled("m.csv", table, "{a} ${a} {{a}}", "s={1..2}"); got != "1,s=1→{1,2} ${a} {a}|s=1 1,s=2→{1,2} ${a} {a}|s=2 2,s=1→{b} ${a} {a}|s=1 2,s=2→{b} ${a} {a}|s=2 " {
		t.Error(got)
	}
	read, _ := batchfile.ReadTable(strings.NewReader(table), "m.csv")
	s, _ := batchfile.NewSweep([]string{"{b}", "in={b}"}, 0, read)
	for p := range s.Points() {
		if bare, named := batchfile.ParseFile(p.File(0)), batchfile.ParseFile(p.File(1)); bare.Name != "" || named.Name != "in" || bare.Path != p.Word(0) || named.Path != p.Word(0) {
			t.Error(bare, named)
		}
	}
}

func TestACellWithSpacesIsOneArgument(t *testing.T) {
	table, _ := batchfile.ReadTable(strings.NewReader("site,k\nWoods Hole,1\n"), "m.csv")
	s, _ := batchfile.NewSweep([]string{"-s {site} {k}/{site}"}, 0, table)
	for p := range s.Points() {
		if got := fmt.Sprintf("%q", p.Fields(0)); got != `["-s" "Woods Hole" "1/Woods Hole"]` {
			t.Error(got)
		}
	}
}

func TestAPatternWithANameCanBeUsedAgain(t *testing.T) {
	for words, want := range map[string]string{
		"in_{n=1..2}.nc out_{n}.nc": "1→in_1.nc|out_1.nc 2→in_2.nc|out_2.nc ",
		"{n:03} {n=-1,10}":          "-1→-01|-1 10→010|10 ",
		"{ice=on,off} {print}":      "ice=on→ice=on|{print} off→off|{print} ",
		"{n=1..2} {n:03d}":          "the only format for {n} is a width with zeros in front, such as {n:03}",
		"{n=1..1} ${n:-5}":          "1→1|${n:-5} ",
		"{n=1..2} {n=3..4}":         "{n=3..4}: another pattern or a column has that name",
	} {
		if got := spelled("", "", strings.Fields(words)...); got != want {
			t.Errorf("%s: %s", words, got)
		}
	}
}

func TestARangeOfDatesFollowsTheCalendar(t *testing.T) {
	for pattern, want := range map[string]string{
		"{2024-02-28..2024-03-01}":          "[2024-02-28 2024-02-29 2024-03-01]",
		"{2023-12..2024-01}":                "[2023-12 2024-01]",
		"{20231225..20240108..7d}":          "[20231225 20240101 20240108]",
		"{0001-01-15..0003-01-14..1y}":      "[0001-01-15 0002-01-15]",
		"{2024-03-30T18..2024-03-31T06..6}": "[2024-03-30T18 2024-03-31T00 2024-03-31T06]",
		"{20240131..20240133}":              "[20240131 20240132 20240133]",
		"{2023-02-29..2023-03-01}":          "two that exist",
		"{2024-01-31..2024-06-30..1m}":      "not every month",
		"{2024-01..2024-03..1d}":            "finer",
	} {
		if got := fmt.Sprint(batchfile.ExpandPaths([]string{pattern})); !strings.Contains(got, want) {
			t.Errorf("%s: %s", pattern, got)
		}
	}
}

func TestATableOfJobsIsABatchFile(t *testing.T) {
	jobs, err := batchfile.Read(strings.NewReader("name,program,steps,input,input_file\na,ocean,5,nx=8,\nb,ocean,6,,b.in\n"), "night/jobs.csv")
	if err != nil || len(jobs) != 2 || string(jobs[0].Input) != "nx=8" || jobs[1].Steps != 6 || jobs[1].Line != 3 || !strings.HasPrefix(jobs[1].InputFile, "night") {
		t.Error(jobs, err)
	}
	if _, err := batchfile.Read(strings.NewReader("name,kappa\na,1\n"), "m.csv"); err == nil || !strings.Contains(err.Error(), "--table") {
		t.Error(err)
	}
}

func TestEveryHeadingGivesANameThatIsFilledIn(t *testing.T) {
	const table = "10m wind,wind.speed,2020,-x\n1,2,3,4\n"
	for word, want := range map[string]string{
		"{10m_wind} {wind_speed} {2020:02} {-x}": "1→1 2 03 4 ",
		"{10m_wind} [0-9]{3} {{3}} {{2020}} {}":  "1→1 [0-9]{3} {{3}} {2020} {} ",
		"{2020} ${wind.speed} {{wind.speed}}":    "1→3 ${wind.speed} {{wind.speed}} ",
		"{10m_wnd}":                              "{10m_wnd} is none of the names",
		"{2020} {10m wind}":                      "write {10m_wind}",
		"{wind.speed}":                           "write {wind_speed}",
		"x{3}":                                   "nothing takes a value",
	} {
		if got := spelled("m.csv", table, word); !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", word, got, want)
		}
	}
}

func TestANearMissOfAPatternIsNotPassedOnAsText(t *testing.T) {
	for word, want := range map[string]string{
		"{50, 100}":               "write {50,100}",
		"s={1..2} w={0.5, 1e3} x": "write {0.5,1e3}",
		"in_{0..15:5}.nc":         "write {0..15..5}",
		"{1 .. 3}":                "write {1..3}",
		"{1..1} w={{50, 100}}":    "1→1 w={{50, 100}} ",
		"${10,20}":                "10→$10 20→$20 ",
		"{1..1} a[] = {1, 2};":    "1→1 a[] = {1, 2}; ",
		"{1..1} ${1//,/_} ${x,,}": "1→1 ${1//,/_} ${x,,} ",
	} {
		if got := spelled("", "", word); !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", word, got, want)
		}
	}
}

func TestNoMemberGetsTheCellOfAnotherColumnOrRow(t *testing.T) {
	for text, want := range map[string]string{
		"site,kappa,note\nBergen,1,x\nWoods Hole, MA,2,\n": ":3: the row has 4 cells",
		"source,kappa\nMunk,1\n\",2\nGregg,3\n\",4\n":      ":3: a quotation mark",
		"kappa,source\n1,\"\n2,\"\n":                       ":2: a quotation mark",
		"a,b,kappa,note\n\",\",1,x\n":                      ":2: a quotation mark",
		"name,kappa\na,0.1\nb,NA\n":                        ":3: the cell",
		"name,kappa\na,SP\nb,NA\n":                         "a→SP b→NA ",
		"kappa,note\n1,\"two\nlines\"\n":                   "1→1 ",
	} {
		for path, text := range map[string]string{"m.csv": text, "m.tsv": strings.ReplaceAll(text, ",", "\t")} {
			if got := spelled(path, text, "{kappa}"); !strings.Contains(got, want) {
				t.Errorf("%q: got %s, want %s", text, got, want)
			}
		}
	}
}
