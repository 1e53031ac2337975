// Package growth_test finds work that grows with the product of two of workers, owners, batches, open jobs and recalls.
// A node does such work under the ledger's lock, so at full size it stops the cluster.
//
// Each scene is played at one size, and with ten times as much of everything. The compiler's coverage counters say how often
// each statement has run, so the product has no code for this, and the speed of the machine does not matter. Ten times
// as many statements is fine, and a product comes to a hundred. See journal/counting-work.md.
package growth_test

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/cover"

	"github.com/twinstep/twinstep/internal/testbed/long"
)

const (
	module = "github.com/twinstep/twinstep/"
	scale  = 10
	// A part of a scene fails if it runs this many times as many statements. A sort comes to 15, and a product to 100.
	mostGrowth = 20
	// Unless it is too little to matter. A search that stops after some dozens of items grows like a product until then.
	leastStatements = 1_000_000

	// A function is named if one of its statements runs this many times as often, and so often in all.
	growthToName, runsToName = 40, 20_000
)

// With -v it also names the products that are still a small share of the work.
func TestNoWorkGrowsWithAProduct(t *testing.T) {
	long.Test(t)
	program := build(t)
	for _, scene := range strings.Fields(output(t, exec.Command(program))) {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			small, large := play(t, program, scene, 1), play(t, program, scene, scale)
			for _, part := range slices.Sorted(maps.Keys(large)) {
				before, after := small[part].total(), large[part].total()
				t.Logf("%s: %d statements, and then %.1f times as many", part, before, float64(after)/float64(before))
				for _, p := range products(t, small[part], large[part]) {
					t.Logf("    %s, line %d: ran %d times, and then %d", p.function, p.line, p.small, p.large)
				}
				if before == 0 {
					t.Errorf("%s has done nothing that is counted", part)
				} else if after > mostGrowth*before && after >= leastStatements {
					t.Errorf("%s grows with a product", part)
				}
			}
		})
	}
}

// build returns the program in the folder scenes, with counters in all that a node runs under the ledger's lock.
func build(t *testing.T) string {
	// What workers run, and the programs themselves.
	notCounted := []string{"/chunk", "/program", "/trace", "/referee", "/workerside"}
	counted := strings.Fields(output(t, exec.Command("go", "list", module+"internal/protocol/...", module+"internal/coordinator/api", module+"internal/coordinator/report")))
	counted = slices.DeleteFunc(counted, func(path string) bool {
		return slices.ContainsFunc(notCounted, func(name string) bool { return strings.Contains(path, name) })
	})
	program := filepath.Join(t.TempDir(), "scenes.exe")
	output(t, exec.Command("go", "build", "-o", program, "-covermode=atomic", "-coverpkg=./scenes,"+strings.Join(counted, ","), "./scenes"))
	return program
}

// A block is some statements that run together.
type block struct {
	file                     string
	line, column, statements int
}

// counts says how often each block has run.
type counts map[block]int

func (c counts) total() (sum int) {
	for b, runs := range c {
		sum += runs * b.statements
	}
	return sum
}

// play returns the counts of each part of a scene.
func play(t *testing.T, program, scene string, scale int) map[string]counts {
	folder := t.TempDir()
	run := exec.Command(program, scene, fmt.Sprint(scale), folder)
	run.Env = append(os.Environ(), "GOCOVERDIR="+t.TempDir(), "GOGC=400")
	output(t, run)
	entries, err := os.ReadDir(folder)
	if err != nil || len(entries) == 0 {
		t.Fatalf("the scene has counted nothing: %v", err)
	}
	parts := map[string]counts{}
	for _, part := range entries {
		text := filepath.Join(folder, "counts.txt")
		output(t, exec.Command("go", "tool", "covdata", "textfmt", "-i", filepath.Join(folder, part.Name()), "-o", text))
		files, err := cover.ParseProfiles(text)
		if err != nil {
			t.Fatal(err)
		}
		parts[part.Name()] = counts{}
		for _, file := range files {
			for _, b := range file.Blocks {
				parts[part.Name()][block{file.FileName, b.StartLine, b.StartCol, b.NumStmt}] = b.Count
			}
		}
	}
	return parts
}

// A product is the statement of a function that has run most, of those that have grown too much.
type product struct {
	function           string
	line, small, large int
}

// products returns the functions in which a product arises, largest first. It leaves out those that are only called too often.
func products(t *testing.T, small, large counts) (found []product) {
	grown := func(b block) bool { return large[b] > growthToName*small[b] && large[b] >= runsToName }
	byFile := map[string][]block{}
	for b := range large {
		byFile[b.file] = append(byFile[b.file], b)
	}
	for file, blocks := range byFile {
		if !slices.ContainsFunc(blocks, grown) {
			continue
		}
		slices.SortFunc(blocks, func(a, b block) int { return cmp.Or(a.line-b.line, a.column-b.column) })
		names, functions := functionsByLine(t, file), map[string][]block{}
		for _, b := range blocks {
			functions[names[b.line]] = append(functions[names[b.line]], b)
		}
		for name, blocks := range functions {
			entry := blocks[0]
			if blocks = slices.DeleteFunc(blocks, func(b block) bool { return !grown(b) }); len(blocks) == 0 {
				continue
			}
			// Each call must do more than before, and not only be made more often.
			most := slices.MaxFunc(blocks, func(a, b block) int { return large[a] - large[b] })
			if large[most]*max(small[entry], 1) > 3*small[most]*large[entry] && large[most] > 2*large[entry] {
				found = append(found, product{name, most.line, small[most], large[most]})
			}
		}
	}
	slices.SortFunc(found, func(a, b product) int { return b.large - a.large })
	return found
}

func functionsByLine(t *testing.T, path string) []string {
	set := token.NewFileSet()
	file, err := parser.ParseFile(set, filepath.Join("../../..", strings.TrimPrefix(path, module)), nil, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	names := slices.Repeat([]string{file.Name.Name}, set.Position(file.End()).Line+1)
	for _, decl := range file.Decls {
		if function, ok := decl.(*ast.FuncDecl); ok {
			for line := set.Position(decl.Pos()).Line; line <= set.Position(decl.End()).Line; line++ {
				names[line] += "." + function.Name.Name
			}
		}
	}
	return names
}

func output(t *testing.T, c *exec.Cmd) string {
	var complaint strings.Builder
	c.Stderr = &complaint
	printed, err := c.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s", c, err, &complaint)
	}
	return string(printed)
}
