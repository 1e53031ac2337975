package whole

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
)

var (
	// Saves writing the expected roots by hand. It is off because the test would then accept any change; turn it on after one that you meant.
	// The gain was not measured. See journal/same-everywhere.md.
	update = flag.Bool("update", false, "rewrite "+rootsFile)
	kept   = flag.String("builds", "", "a folder in which TestCorpus leaves its builds, and from which TestKeptBuilds takes them")
)

// rootsFile has a line for each program: its name, the digest of its build, and its roots with named and with automatic steps.
const rootsFile = "testdata/corpus/roots.txt"

const corpusMemory, corpusDisk = 64 << 20, 16 << 20

// These are how far a number may be from that of a run outside the jail, relative to its size, if
// the jail has replaced an approximate instruction. Otherwise every file must be equal byte for byte.
const single, double, extended = 1e-6, 2e-15, 1e-18

// These are for programs that have no one answer outside the jail to compare with.
const seedsItself, hasRaces = -1, -2

var corpus = map[string]struct {
	compile   string
	tolerance float64
}{
	"battery":         {compile: "g++ -O2 battery.cc"},
	"drag":            {"gfortran -O2 drag.f90", double},
	"drag-static":     {"gfortran -O2 -static drag.f90", double},
	"ens":             {"gfortran -O2 ens.f90", seedsItself},
	"fftw":            {compile: "gcc -O1 fftw.c -l:libfftw3.so.3"},
	"ieee":            {compile: "gfortran -O2 ieee.f90"},
	"library":         {compile: "g++ -O2 library.cc"},
	"library-lazy":    {compile: "g++ -O2 library.cc"},
	"maths-c4-O2":     {compile: "gcc -O2 -DREAL=float maths.c -lm"},
	"maths-c8-O2":     {compile: "gcc -O2 -DREAL=double maths.c -lm"},
	"maths-c8-O3":     {compile: "gcc -O3 -march=x86-64-v3 -static -DREAL=double maths.c -lm"},
	"maths-c10-O2":    {"gcc -O2 -DREAL=__float80 maths.c -lm", extended},
	"maths-f4-O2":     {"gfortran -O2 -cpp -DWIDTH=4 maths.f90", single},
	"maths-f4-O3":     {"gfortran -O3 -march=x86-64-v3 -cpp -DWIDTH=4 maths.f90", single},
	"maths-f8-O2":     {"gfortran -O2 -cpp -DWIDTH=8 maths.f90", double},
	"maths-f8-O3":     {"gfortran -O3 -march=x86-64-v3 -ffpe-trap=zero,invalid,overflow -cpp -DWIDTH=8 maths.f90", double},
	"maths-f10-Ofast": {"gfortran -Ofast -cpp -DWIDTH=10 maths.f90", extended},
	"mapped":          {compile: "gcc -O2 mapped.c"},
	"nbody":           {"gcc -Ofast nbody.c -lm", single},
	"nbody-v3":        {"gcc -Ofast -march=x86-64-v3 -no-pie nbody.c -lm", single},
	"nosave":          {compile: "gfortran -O0 nosave.f nosave-advance.f"},
	"openmp-c":        {compile: "gcc -O2 -fopenmp openmp.c"},
	"openmp-f":        {compile: "gfortran -O2 -fopenmp openmp.f90"},
	"openmp-f-lazy":   {compile: "gfortran -O2 -fopenmp openmp.f90"},
	"pipes":           {compile: "gcc -O2 pipes.c"},
	"racy":            {"gcc -O2 -fopenmp racy.c", hasRaces},
	"rate":            {compile: "gfortran -O2 rate.f90"},
	"records":         {compile: "gfortran -O2 records.f90"},
	"restart":         {compile: "gfortran -O2 restart.f90"},
	"scheme":          {compile: "g++ -O2 scheme.cc"},
	"season":          {"gfortran -O2 season.f90", double},
	"system":          {compile: "gcc -O2 system.c"},
	"system-static":   {compile: "gcc -O2 -static system.c"},
	"table":           {compile: "gcc -O1 table.c"},
	"threads-c":       {compile: "gcc -O2 threads.c -lm -Wl,--no-as-needed -lgcc_s"},
	"threads-static":  {compile: "gcc -O2 -static threads.c -lm"},
	"threads-cc":      {compile: "g++ -O2 -std=c++20 threads.cc"},
	"ties":            {compile: "gcc -O2 ties.c"},
}

const corpusInput = "5\n"

// TestCorpus runs ordinary programs outside the jail, and in it at three lengths of step.
func TestCorpus(t *testing.T) {
	if os.Getenv("TWINSTEP_THOROUGH") == "" {
		t.Skip("it needs gcc, g++, gfortran and FFTW; set TWINSTEP_THOROUGH=1")
	}
	jailtest.Require(t, Probe())
	pinned := pinnedRoots(t)
	var mu sync.Mutex
	t.Cleanup(func() {
		if *update {
			os.WriteFile(rootsFile, []byte(strings.Join(slices.Sorted(maps.Values(pinned)), "")), 0o644)
		}
	})
	for name, c := range corpus {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			executable := compileFromCorpus(t, c.compile)
			b := must(gatherFor(time.Hour, executable, nil, "advance", 1, corpusMemory))
			b.Home.BindsLazily = b.Home.BindsLazily || strings.HasSuffix(name, "-lazy")
			line, outputs, seen := runAtThreeLengths(t, name, b)
			line = strings.TrimSuffix(line, "\n") + " " + runWithAutomaticSteps(t, name, b, outputs) + "\n"
			switch {
			case c.tolerance == seedsItself && seen.AskedForRandomness, c.tolerance == hasRaces:
			case c.tolerance == seedsItself || (c.tolerance > 0) != (seen.Replaced != nil):
				t.Errorf("its trial saw %+v, and %v replaced", seen, seen.Replaced)
			default:
				compare(t, outputs, runOutside(t, executable), c.tolerance)
			}
			if *kept != "" {
				os.WriteFile(filepath.Join(*kept, name), b.Pack(), 0o644)
			}
			mu.Lock()
			defer mu.Unlock()
			if build := strings.Fields(line)[1]; *update {
				pinned[name] = line
			} else if !strings.Contains(pinned[name], build) {
				if t.Log("its root is not compared, because this machine has other compilers or libraries"); *mustCompare {
					t.Fail()
				}
			} else if line != pinned[name] {
				t.Errorf("got %swant %s", line, pinned[name])
			}
		})
	}
}

// It is off so that the tests pass with any compiler. CI turns it on, since there a root that is not compared could change unseen.
var mustCompare = flag.Bool("must-compare", false, "fail if a pinned root is of a build that this machine's compilers do not make")

// TestKeptBuilds compares roots between machines. This one needs no compiler.
func TestKeptBuilds(t *testing.T) {
	if *kept == "" {
		t.Skip("it needs -builds")
	}
	for name, want := range pinnedRoots(t) {
		t.Run(name, func(t *testing.T) {
			b := must(Unpack(must(os.ReadFile(filepath.Join(*kept, name)))))
			got, outputs, _ := runAtThreeLengths(t, name, b)
			if got = strings.TrimSuffix(got, "\n") + " " + runWithAutomaticSteps(t, name, b, outputs) + "\n"; got != want {
				t.Errorf("got %swant %s", got, want)
			}
		})
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func pinnedRoots(t *testing.T) map[string]string {
	t.Helper()
	lines := map[string]string{}
	for line := range strings.Lines(string(must(os.ReadFile(rootsFile)))) {
		lines[strings.Fields(line)[0]] = line
	}
	return lines
}

func compileFromCorpus(t *testing.T, command string) string {
	words, dir := strings.Fields(command), t.TempDir()
	if words[0] == "gfortran" {
		words = append(words, "-fno-inline", "-J", dir)
	}
	compiler := exec.Command(words[0], append(words[1:], "-o", filepath.Join(dir, "model"))...)
	compiler.Dir = "testdata/corpus"
	if said, err := compiler.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	return filepath.Join(dir, "model")
}

// runAtThreeLengths returns the program's line for rootsFile, and its files, which must be the same each time.
func runAtThreeLengths(t *testing.T, name string, b *Build) (line string, outputs map[string]string, seen Observed) {
	store := chunk.Map{}
	newJob := func() program.Job {
		return program.Job{Input: []byte(corpusInput), Chunks: store, Files: folder.New(store, nil, corpusDisk)}
	}
	load := func(every uint64) *Program {
		return must(Load(&Build{Files: b.Files, Home: b.Home, Function: b.Function, Every: every}, corpusMemory, time.Hour))
	}
	trial, err := load(1).Try(func(p program.Program) (program.Instance, error) { return p.Start(newJob()) }, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	root := sha256.New()
	for _, every := range []uint64{1, 3, trial.Calls} {
		digest, files, err := load(every).digestOfRun(newJob, (trial.Calls+every-1)/every/2)
		if err != nil {
			t.Fatalf("with %d calls to a step: %v", every, err)
		}
		root.Write([]byte(digest))
		these := outputsIn(files)
		if outputs != nil && !maps.Equal(these, outputs) {
			t.Errorf("with %d calls to a step, its files are not those of 1", every)
		}
		outputs = these
	}
	_, files, _ := bytes.Cut(b.Pack(), []byte("\n")) // without the version
	return fmt.Sprintf("%s %.8x %.16x\n", name, sha256.Sum256(files), root.Sum(nil)), outputs, trial.Observed
}

func outputsIn(files *folder.Folder) map[string]string {
	outputs := map[string]string{}
	files.EachOutput(func(name string, _ uint64, contents io.Reader) error {
		outputs[name] = string(must(io.ReadAll(contents)))
		return nil
	})
	return outputs
}

// runWithAutomaticSteps returns the program's root with short steps of twinstep's choice. It must give
// the same states in translation, and the same files with no meters and with a great many.
func runWithAutomaticSteps(t *testing.T, name string, named *Build, want map[string]string) string {
	b, store, checking := *named, chunk.Map{}, false
	newJob := func() program.Job {
		return program.Job{Input: []byte(corpusInput), Chunks: store, Files: folder.New(store, nil, corpusDisk), Checking: checking}
	}
	if b.Function, b.Every = "", 0; corpus[name].tolerance == hasRaces {
		want = nil // the calls of a named function move the clock, and so the ends of its sleeps
	}
	unmetered := must(Load(&b, corpusMemory, time.Hour))
	surveyed, err := unmetered.survey(func(p program.Program) (program.Instance, error) { return p.Start(newJob()) }, time.Hour, new(Trial))
	if err != nil {
		t.Fatal(err)
	}
	seen := surveyed.profiles[unmetered.image.Path]
	fitted := fit(seen)
	run := func(how string, meters []image.Meter, translated bool) string {
		const slowly = 20 // so that even a short program has many steps
		b.Pace = Pace{Meters: meters, Speed: slowly}
		m := start(t, must(Load(&b, corpusMemory, time.Hour)), newJob())
		if translated {
			m.translateFor = math.MaxInt
		}
		digest, err := digestOfSteps(m)
		files := m.Files()
		if err != nil {
			t.Fatalf("%s: %v", how, err)
		} else if want == nil {
			want = outputsIn(files)
		} else if !maps.Equal(outputsIn(files), want) {
			t.Errorf("%s, its files are not those of the other runs", how)
		}
		return digest
	}
	root := run("with meters", fitted, false)
	if run("in translation", fitted, true) != root {
		t.Error("its states in translation are not those at full speed")
	}
	checking = true
	if run("in a checking translation", fitted, true) != root {
		t.Error("its states in a checking translation are not those at full speed")
	}
	checking = false
	root += run("with no meters", nil, true) + run("with meters everywhere", metersEverywhere(seen), false)
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(root)))
}

// metersEverywhere returns as many as a build may have, spread over the code that a trial ran, and unrolled where they can be.
func metersEverywhere(seen *profile) (meters []image.Meter) {
	all := slices.DeleteFunc(candidates(seen, seen.windows), func(c candidate) bool { return len(c.hits) == 0 })
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for _, unrolled := range []bool{true, false} {
		for _, c := range all {
			if c.unrolled != unrolled || len(meters) == image.MaxMeters {
				continue
			}
			if m, ok := seen.image.RoomFor(c.block, unrolled, seen.blocks); ok {
				meters = append(meters, image.Meter{Addr: m.Addr, Weight: 10, Unrolled: unrolled})
			}
		}
	}
	return meters
}

func runOutside(t *testing.T, executable string) map[string]string {
	var stdout, stderr strings.Builder
	run := exec.Command(executable)
	run.Dir, run.Env, run.Stdin, run.Stdout, run.Stderr = t.TempDir(), append(kernel.Environment, "TZ=UTC0"), strings.NewReader(corpusInput), &stdout, &stderr
	err := run.Run()
	outputs, dir := map[string]string{"stdout": stdout.String(), "stderr": stderr.String()}, os.DirFS(run.Dir)
	if err = errors.Join(err, fs.WalkDir(dir, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			outputs[name] = string(must(fs.ReadFile(dir, name)))
		}
		return err
	})); err != nil {
		t.Fatal(err, outputs["stderr"])
	}
	return outputs
}

func compare(t *testing.T, jailed, outside map[string]string, tolerance float64) {
	if got, want := slices.Sorted(maps.Keys(jailed)), slices.Sorted(maps.Keys(outside)); !slices.Equal(got, want) {
		t.Fatalf("it left %q, and outside %q", got, want)
	}
	for name, want := range outside {
		got, wanted := strings.Fields(jailed[name]), strings.Fields(want)
		if tolerance == 0 && jailed[name] != want || len(got) != len(wanted) {
			t.Fatalf("%s is\n%.2000s\nand outside\n%.2000s", name, jailed[name], want)
		}
		differing := 0
		for i := range got {
			if got[i] == wanted[i] {
				continue
			}
			if differing++; !isNear(got[i], wanted[i], tolerance) {
				t.Fatalf("word %d of %s is %s, and outside %s", i, name, got[i], wanted[i])
			}
		}
		if differing > 0 {
			t.Logf("in %s, %d of %d numbers differ in their last digits", name, differing, len(got))
		}
	}
}

func isNear(a, b string, tolerance float64) bool {
	const bits = 100
	x, isNumber := new(big.Float).SetPrec(bits).SetString(a)
	y, isNumberToo := new(big.Float).SetPrec(bits).SetString(b)
	if !isNumber || !isNumberToo || x.IsInf() || y.IsInf() || y.Sign() == 0 {
		return false
	}
	off, _ := x.Quo(x.Sub(x, y), y).Float64()
	return max(off, -off) <= tolerance
}
