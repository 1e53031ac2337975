package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A fate is what becomes of a mutant.
type fate int

const (
	killed fate = iota
	hung        // counted apart, since a busy machine can cause it too
	survived
	invalid // it does not compile
)

// A tester runs the tests of some packages on mutants.
type tester struct {
	dir    string  // has the overlays, and a build cache that would otherwise fill the usual one
	suites []suite // the quickest first
}

// A suite is the tests of one package.
type suite struct {
	importPath, dir string
	linked          []string // the packages that its test binary contains
	takes           time.Duration
}

// newTester runs the suites once as they are, which shows that they pass and how long they take.
func newTester(ctx context.Context, patterns []string) (_ *tester, err error) {
	t := &tester{}
	if t.dir, err = os.MkdirTemp("", "twinstep-mutate-"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			t.close()
		}
	}()
	const format = `{{if eq .Name "main"}}{{.ImportPath}}|{{.Dir}}|{{join .Deps " "}}{{end}}`
	listing, err := t.command(ctx, append([]string{"list", "-test", "-f", format}, patterns...)...).Output()
	if err != nil {
		return nil, fmt.Errorf("listing %v: %w", patterns, err)
	}
	for line := range strings.Lines(string(listing)) {
		fields := strings.Split(line, "|")
		importPath, isTest := strings.CutSuffix(fields[0], ".test")
		if !isTest {
			continue
		}
		s := suite{importPath: importPath, dir: fields[1], linked: strings.Fields(fields[2])}
		if output, err := t.command(ctx, "test", "-vet=off", "-c", "-o", os.DevNull, importPath).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("%w\n%s", err, output)
		}
		began := time.Now()
		if output, err := t.test(ctx, importPath).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("the tests fail with no mutation: %w\n%s", err, output)
		}
		s.takes = time.Since(began)
		t.suites = append(t.suites, s)
	}
	slices.SortFunc(t.suites, func(a, b suite) int { return int(a.takes - b.takes) })
	return t, nil
}

func (t *tester) close() { os.RemoveAll(t.dir) }

func (t *tester) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Env = append(os.Environ(), "GOCACHE="+filepath.Join(t.dir, "cache"), "GOMAXPROCS=1", "GOGC=400")
	return cmd
}

func (t *tester) test(ctx context.Context, args ...string) *exec.Cmd {
	flags := []string{"test", "-vet=off", "-count=1", "-failfast"}
	if _, err := exec.LookPath("prlimit"); err == nil {
		flags = append(flags, "-exec", "prlimit --data=3000000000") // a mutant may allocate without end
	}
	return t.command(ctx, append(flags, args...)...)
}

// try runs the suites that contain the mutated package, its own first, until one fails.
func (t *tester) try(ctx context.Context, m mutation) (fate, error) {
	original, err := filepath.Abs(m.path)
	if err != nil {
		return 0, err
	}
	dir, err := os.MkdirTemp(t.dir, "")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(dir)
	mutant, overlay := filepath.Join(dir, "mutant.go"), filepath.Join(dir, "overlay.json")
	index, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: mutant}})
	if err := errors.Join(os.WriteFile(mutant, m.apply(), 0o600), os.WriteFile(overlay, index, 0o600)); err != nil {
		return 0, err
	}

	var suites []suite
	folder := "/" + filepath.ToSlash(filepath.Dir(m.path))
	for _, s := range t.suites {
		if s.dir == filepath.Dir(original) {
			suites = slices.Insert(suites, 0, s)
		} else if slices.ContainsFunc(s.linked, func(p string) bool { return strings.HasSuffix(p, folder) }) {
			suites = append(suites, s)
		}
	}
	for _, s := range suites {
		// The margin is for a machine that is busy with the others.
		timeout := time.Minute + 6*s.takes
		output, err := t.test(ctx, "-overlay", overlay, "-timeout", timeout.String(), s.importPath).CombinedOutput()
		switch {
		case ctx.Err() != nil:
			return 0, ctx.Err()
		case bytes.Contains(output, []byte("[build failed]")):
			return invalid, nil
		case bytes.Contains(output, []byte("panic: test timed out")):
			return hung, nil
		case err != nil:
			return killed, nil
		}
	}
	return survived, nil
}
