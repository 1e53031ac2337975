package printed

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// A run may go back to an earlier state, or resume further on. Its tail must always be a true piece of its output.
func TestATailIsTheEndOfWhatWasPrintedAndStaysBounded(t *testing.T) {
	whole, random := make([]byte, 20*MaxBytes), rand.New(rand.NewPCG(1, 2))
	rand.NewChaCha8([32]byte{}).Read(whole)
	var tails Tails
	unbroken, at := 0, 0
	for range 5000 {
		if random.IntN(20) == 0 || at == len(whole) {
			unbroken, at = 0, random.IntN(len(whole))
		}
		data := whole[at:min(len(whole), at+1+random.IntN(1<<random.IntN(16)))]
		tails.Print(Stderr, uint64(at), data)
		at, unbroken = at+len(data), unbroken+len(data)
		p := tails.Read(1)
		if got := p.Stderr; !Plausible(p) || len(p.Stdout.Data) > 0 || len(got.Data) < min(unbroken, MaxBytes) || !bytes.Equal(got.Data, whole[got.Offset:at]) {
			t.Fatalf("after byte %d, it has %d bytes from %d", at, len(got.Data), got.Offset)
		}
	}
}

func BenchmarkPrintingALine(b *testing.B) {
	var tails Tails
	line := make([]byte, 80)
	for offset := uint64(0); b.Loop(); offset += uint64(len(line)) {
		tails.Print(Stdout, offset, line)
	}
}
