package image

import (
	"bytes"
	"compress/flate"
	"io"
	"math"
	"testing"
)

// rounded is a processor that gives the nearest entry.
func rounded(bits uint32, ofRoot bool) uint32 {
	x := float64(math.Float32frombits(bits&^(1<<unusedBits-1) | 1<<(unusedBits-1)))
	if ofRoot {
		x = math.Sqrt(x)
	}
	return (math.Float32bits(float32(1/x)) + 1<<(unusedBits-1)) &^ (1<<unusedBits - 1)
}

func TestEstimatesThatNoProcessorMayGiveAreRefused(t *testing.T) {
	packed := RecordEstimates(rounded)
	if e, err := ParseEstimates(packed); e == nil || len(packed) > 4<<10 {
		t.Fatalf("a sound table of %d bytes: %v", len(packed), err)
	}
	steps, _ := io.ReadAll(flate.NewReader(bytes.NewReader(packed)))
	repack := func(steps []byte) []byte {
		var again bytes.Buffer
		w, _ := flate.NewWriter(&again, flate.BestSpeed)
		w.Write(steps)
		w.Close()
		return again.Bytes()
	}
	lastIsLow := append(bytes.Clone(steps[:len(steps)-1]), 9)
	for name, bad := range map[string][]byte{"cut": packed[:len(packed)/2], "short": repack(steps[:len(steps)-1]), "low": repack(lastIsLow), "long": repack(make([]byte, 1<<24))} {
		if _, err := ParseEstimates(bad); err == nil {
			t.Errorf("it took a table that is %s", name)
		}
	}
	exact := func(bits uint32, _ bool) uint32 { return math.Float32bits(1 / math.Float32frombits(bits)) }
	if RecordEstimates(exact) != nil {
		t.Error("it made tables of an emulator")
	}
}
