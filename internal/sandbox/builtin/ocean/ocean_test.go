package ocean

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/program"
)

func start(t testing.TB, input string) program.Instance {
	t.Helper()
	m, err := Program{}.Start(program.Job{Input: []byte(input)})
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// The vectors come from the model's reference in C. To check other processors:
//
//	GOAMD64=v3 go test ./internal/sandbox/builtin/ocean
//	GOARCH=arm64 go test -exec qemu-aarch64 ./internal/sandbox/builtin/ocean
func TestMatchesTheReferenceBitForBit(t *testing.T) {
	vectors, err := os.ReadFile("testdata/vectors.tsv")
	if err != nil {
		t.Fatal(err)
	}
	for _, line := range strings.Split(strings.TrimSpace(string(vectors)), "\n")[1:] {
		field := strings.Split(strings.TrimSpace(line), "\t")
		steps, err := strconv.Atoi(field[1])
		if err != nil {
			t.Fatal(err)
		}
		m := start(t, field[0])
		for range steps {
			m.Step()
		}
		if got := fmt.Sprintf("%x", sha256.Sum256(m.Memory())); got != field[2] {
			t.Errorf("%s, %d steps: got %s, want %s", field[0], steps, got, field[2])
		}
		if size, err := (Program{}).StateSize([]byte(field[0])); err != nil || size != len(m.Memory()) {
			t.Errorf("%s: StateSize is %d, %v, but the state has %d bytes", field[0], size, err, len(m.Memory()))
		}
	}
}

func TestRefusesAnyOtherInput(t *testing.T) {
	for _, input := range []string{
		"", "nx=16 ny=16 seed=7", "ny=16 nx=16 seed=7 wind=100", "nx=16 ny=16 seed=7 wind=100 ", "nx=16 ny=16 seed=7 wind=100\n",
		"nx=16  ny=16 seed=7 wind=100", "nx=1 ny=16 seed=7 wind=100", "nx=16 ny=2049 seed=7 wind=100", "nx=+16 ny=16 seed=7 wind=100",
		"nx=16 ny=16 seed=4294967296 wind=100", "nx=16 ny=16 seed=-1 wind=100", "nx=16 ny=16 seed=7 wind=401", "nx=16 ny=16 seed= wind=1",
	} {
		if _, err := (Program{}).StateSize([]byte(input)); !errors.Is(err, program.ErrRefused) {
			t.Errorf("StateSize(%q): %v", input, err)
		}
		if _, err := (Program{}).Start(program.Job{Input: []byte(input)}); !errors.Is(err, program.ErrRefused) {
			t.Errorf("Start(%q): %v", input, err)
		}
	}
}

func TestAStateHoldsAllThatTheNextStepNeeds(t *testing.T) {
	a, b := start(t, "nx=5 ny=7 seed=1 wind=100"), start(t, "nx=5 ny=7 seed=2 wind=0")
	for range 50 {
		copy(b.Memory(), a.Memory())
		a.Step()
		if plausible, err := b.StepWith(a.Sums()); !plausible || err != nil || string(a.Memory()) != string(b.Memory()) {
			t.Fatalf("a copy went its own way: plausible %v, %v", plausible, err)
		}
	}
}

func TestSurvivesHostileStates(t *testing.T) {
	m, random := start(t, "nx=3 ny=4 seed=1 wind=100"), rand.NewChaCha8([32]byte{})
	for range 1000 {
		random.Read(m.Memory())
		before := string(m.Memory())
		m.Step()
		sums := []byte(string(m.Sums()))
		copy(m.Memory(), before)
		if plausible, err := m.StepWith(sums); !plausible || err != nil {
			t.Fatalf("its own sum %x is not plausible for %x: %v", sums, before, err)
		}
	}
}

func BenchmarkStep(b *testing.B) {
	for _, n := range []int{16, 64, 256, 1024} {
		b.Run(fmt.Sprintf("%dx%d", n, n), func(b *testing.B) {
			m := start(b, fmt.Sprintf("nx=%d ny=%d seed=7 wind=100", n, n))
			for b.Loop() {
				m.Step()
			}
		})
	}
}
