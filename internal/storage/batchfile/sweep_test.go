package batchfile_test

import (
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/storage/batchfile"
)

func TestASweepYieldsEveryCombination(t *testing.T) {
	for template, want := range map[string]string{
		"n=4 s={1..2} w={a,b}!":     "s=1,w=a→n=4 s=1 w=a! s=1,w=b→n=4 s=1 w=b! s=2,w=a→n=4 s=2 w=a! s=2,w=b→n=4 s=2 w=b! ",
		"{0.1..0.3..0.1}":           "0.1→0.1 0.2→0.2 0.3→0.3 ",
		"{-1..4..2}":                "-1→-1 1→1 3→3 ",
		"dt={6,12}E2 f={1,2}.nc":    "dt=6E2,f=1→dt=6E2 f=1.nc dt=6E2,f=2→dt=6E2 f=2.nc dt=12E2,f=1→dt=12E2 f=1.nc dt=12E2,f=2→dt=12E2 f=2.nc ",
		"dt={1,2}.{0,5}":            "1,0→dt=1.0 1,5→dt=1.5 2,0→dt=2.0 2,5→dt=2.5 ",
		"{008..010}":                "008→008 009→009 010→010 ",
		`{"a":1,"b": {1,2},"c":{}}`: `b=1→{"a":1,"b": 1,"c":{}} b=2→{"a":1,"b": 2,"c":{}} `,
	} {
		if got := spelled("", "", template); got != want {
			t.Errorf("%s:\n got %s\nwant %s", template, got, want)
		}
	}
}

func TestAMistypedSweepIsRefused(t *testing.T) {
	if s, err := batchfile.NewSweep([]string{"seed=7", "seed={a, b}"}, 2, nil); err != nil || !s.IsPlain() {
		t.Error("there is something to vary:", err)
	}
	for template, want := range map[string]string{
		"seed={1, 2}":                "write {1,2}",
		"{1,2,1}":                    "repeated",
		"{1,}":                       "empty",
		"{a..z}":                     "decimal numbers",
		"{1..3,7}":                   "decimal numbers",
		"{2..1}":                     "upwards",
		"{1..2..0}":                  "upwards",
		"{1..1000} {1..1000} {1..2}": "at most",
	} {
		if _, err := batchfile.NewSweep([]string{template}, 1, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", template, err, want)
		}
	}
}
