package sim

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var allBugs = slices.Concat(plantedBugs, subtleBugs, legBugs, closingBugs, beliefBugs)

// The tests that plant the bugs are slow, so this one notices sooner when the code has moved on.
func TestEveryBugCanStillBePlanted(t *testing.T) { overlay(t, allBugs) }

func TestPlantedBugsAreFoundByTheExhaustiveSearch(t *testing.T) {
	if os.Getenv("TWINSTEP_THOROUGH") != "1" {
		t.Skip("it compiles the search again, and runs it once for each bug; set TWINSTEP_THOROUGH=1")
	}
	planted := buildWith(t, allBugs, "../../protocol/ledger")
	finding := regexp.MustCompile(`(?:broken|panic: ledger): (.*)`)
	planted.passesWithNoBug(t, "Search")
	for _, bug := range allBugs {
		if slices.Contains(beyondTheSearch, bug.name) {
			continue
		}
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			var out []byte
			for _, s := range searchesFor(bug) {
				var found string
				if found, out = planted.firstFinding(t, bug, finding, "-test.run", s.tests, "-search", s.scope); found != "" {
					t.Logf("in scope %s: %s", s.scope, found)
					return
				}
			}
			t.Fatalf("it was not caught:\n%s", out)
		})
	}
}

// searchesFor lists the searches that may find a bug, in the order in which they are tried.
func searchesFor(bug plantedBug) (searches []search) {
	if first, known := lastFoundBy[bug.name]; known {
		searches = append(searches, first)
	}
	switch {
	case slices.Contains(closingBugs, bug):
		return append(searches, search{"closings", "Search"})
	case slices.Contains(legBugs, bug):
		return append(searches, search{"quick", "Search.*Legs"}, search{"legs", "Search.*Legs"})
	case slices.Contains(beliefBugs, bug):
		return append(searches, search{"quick", "Search.*FoundOut"})
	}
	return append(searches, search{"quick", "Search"}, search{"three", "Search"})
}

// A simulator that cannot fail shows nothing. This builds it again with the bugs
// laid over the source, and expects the seeds of a plain `go test` to find each.
func TestPlantedBugsAreCaught(t *testing.T) {
	if os.Getenv("TWINSTEP_THOROUGH") != "1" {
		t.Skip("it compiles the simulator again, and runs it once for each bug; set TWINSTEP_THOROUGH=1")
	}
	planted := buildWith(t, plantedBugs, ".")
	finding := regexp.MustCompile(`: (seed \d+: .*)`)
	planted.passesWithNoBug(t, "NightOfFaults")
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			found, out := planted.firstFinding(t, bug, finding, "-test.run", "NightOfFaults", "-test.failfast")
			if found == "" {
				t.Fatalf("it was not caught:\n%s", out)
			}
			t.Log(found)
		})
	}
}

// A plantedBuild is a package's tests, with bugs of which the environment switches one on.
type plantedBuild struct{ binary, dir string }

func buildWith(t *testing.T, bugs []plantedBug, dir string) plantedBuild {
	binary := filepath.Join(t.TempDir(), "planted.test")
	build := exec.Command("go", "test", "-c", "-o", binary, "-overlay", overlay(t, bugs), "-vet=off", dir)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, out)
	}
	return plantedBuild{binary, dir}
}

// passesWithNoBug shows that a finding comes from its bug, and not from the planting.
func (b plantedBuild) passesWithNoBug(t *testing.T, tests string) {
	t.Run("no bug", func(t *testing.T) {
		t.Parallel()
		control := exec.Command(b.binary, "-test.run", tests)
		control.Dir = b.dir
		if out, err := control.CombinedOutput(); err != nil {
			t.Errorf("%v:\n%s", err, out)
		}
	})
}

// firstFinding runs tests until they print a finding, and returns its first group. Otherwise it returns all that they printed.
// Every search is finite, so it gets no limit of the clock, which would depend on the machine's load.
func (b plantedBuild) firstFinding(t *testing.T, bug plantedBug, finding *regexp.Regexp, flags ...string) (found string, out []byte) {
	tests := exec.Command(b.binary, append(flags, "-test.v")...)
	printed, err := tests.StdoutPipe()
	tests.Dir, tests.Stderr, tests.Env = b.dir, tests.Stdout, append(os.Environ(), "PLANTED_BUG="+bug.name)
	if err = cmp.Or(err, tests.Start()); err != nil {
		t.Fatal(err)
	}
	defer tests.Wait()
	defer tests.Process.Kill()
	var running string
	for lines := bufio.NewReader(printed); ; {
		line, err := lines.ReadBytes('\n')
		if rest, ok := strings.CutPrefix(string(line), "=== "); ok {
			running = strings.Fields(rest)[1]
		}
		if match := finding.FindSubmatch(line); match != nil {
			return fmt.Sprintf("%s: %s", running, match[1]), nil
		}
		if out = append(out, line...); err != nil {
			return "", out
		}
	}
}

// overlay returns a file for the go command's -overlay flag that plants the bugs.
func overlay(t *testing.T, bugs []plantedBug) string {
	inFile := map[string][]plantedBug{}
	for _, bug := range bugs {
		inFile[bug.file] = append(inFile[bug.file], bug)
	}
	write := func(data []byte) string {
		path := filepath.Join(t.TempDir(), "planted")
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	replace := map[string]string{}
	for file, bugs := range inFile {
		original, _ := filepath.Abs(filepath.Join("../../protocol", file))
		dir := filepath.Dir(original)
		replace[original] = write(switched(t, original, bugs))
		replace[filepath.Join(dir, "planted.go")] = write(fmt.Appendf(nil,
			"package %s\nimport \"os\"\nvar plantedBug = os.Getenv(\"PLANTED_BUG\")\n", filepath.Base(dir)))
	}
	index, _ := json.Marshal(map[string]any{"Replace": replace})
	return write(index)
}

// switched returns a file in which each function that has bugs is a switch, with a copy of its body for each of them.
func switched(t *testing.T, path string, bugs []plantedBug) (planted []byte) {
	source, err := os.ReadFile(path)
	files := token.NewFileSet()
	file, parseErr := parser.ParseFile(files, path, source, parser.SkipObjectResolution)
	if err = cmp.Or(err, parseErr); err != nil {
		t.Fatal(err)
	}
	copied, places := 0, map[string]int{}
	for _, declared := range file.Decls {
		f, ok := declared.(*ast.FuncDecl)
		if !ok {
			continue
		}
		from, to := files.Position(f.Body.Lbrace).Offset+1, files.Position(f.Body.Rbrace).Offset
		body, cases := string(source[from:to]), ""
		for _, bug := range bugs {
			if n := strings.Count(body, bug.right); n > 0 {
				places[bug.name] += n
				cases += fmt.Sprintf("case %q:\n%s\n", bug.name, strings.Replace(body, bug.right, bug.wrong, 1))
			}
		}
		if cases != "" {
			planted, copied = fmt.Appendf(planted, "%sswitch plantedBug {\n%sdefault:\n%s\n}", source[copied:from], cases, body), to
		}
	}
	for _, bug := range bugs {
		if places[bug.name] != 1 {
			t.Errorf("%s: the functions of %s no longer have %q just once", bug.name, bug.file, bug.right)
		}
	}
	return append(planted, source[copied:]...)
}
