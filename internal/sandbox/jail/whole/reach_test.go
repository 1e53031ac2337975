package whole

import (
	"bytes"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

func TestAProgramAsksBeforeTheHostHandsOutAnyPage(t *testing.T) {
	t.Parallel()
	const memory, size = 256 << 20, 32 << 20
	f := captureFamily(t, jailtest.Compile(t, "testdata/greedy.c", "-w"))
	f.load(t)
	for how, want := range map[string]uint64{
		"": 0, "brk, then mmap": 2 * size, "stack": size / 2, "read": size, "mremap": 2 * size, "fork": 2 * size, "each of many frees it": size,
	} {
		f.args = []string{how}
		p, job := must(Load(f.Build, memory, time.Hour)), f.job()
		var m *instance
		var allowed uint64
		check := func() {
			var held uint64
			for p := range m.processes {
				held += p.touchedBytes()
			}
			if held > allowed {
				t.Errorf("%s: it holds %d bytes, and has asked for %d", how, held, allowed)
			}
		}
		p.AwaitMemory(func(bytes uint64) {
			if m != nil {
				check()
			}
			allowed = max(allowed, bytes)
		})
		m = start(t, p, job)
		var last []byte
		for !m.Exited && !t.Failed() {
			if last = save(t, m); step(m) != nil {
				t.Fatalf("%s: a step failed", how)
			}
			check()
		}
		asked := allowed
		m.Close()
		allowed = 0
		m = start(t, p, job)
		if err := m.Restore(bytes.NewReader(last)); err != nil {
			t.Fatal(err)
		}
		check()
		if m.Close(); asked < want || asked > max(want+size/2, 4*want) || p.reach.bytes.Load() != 0 {
			t.Errorf("%s: it asked for %d MiB, and %d bytes still count", how, asked>>20, p.reach.bytes.Load())
		}
		t.Log(how, asked>>20)
	}
}
