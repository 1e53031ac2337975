package offdisk

import (
	"testing"
	"time"
)

func TestWritingANoteNeitherBreaksASealNorMakesOne(t *testing.T) {
	for _, want := range []bool{true, false} {
		data, folder := t.TempDir(), t.TempDir()
		n := find(data, folder)
		if want {
			n.Seal()
		}
		for _, text := range []string{"note", "note\nwaiver", "later\nwaiver", "later"} {
			if err := n.Write([]byte(text)); err != nil || find(data, folder).Sealed() != want {
				t.Errorf("after %q, sealed is %v: %v", text, !want, err)
			}
		}
	}
}

func TestOnlyANoteThatWasOverwrittenSinceTheBootStandsForASeal(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	for name, f := range map[string]fileTimes{
		"in use":             {at(1), at(20), at(20)},
		"before the boot":    {at(1), at(9), at(9)},
		"cp":                 {at(30), at(30), at(30)},
		"cp -a":              {at(30), at(20), at(30)},
		"cp -a over another": {at(1), at(20), at(30)},
	} {
		if got := f.showUseSince(at(10)); got != (name == "in use") {
			t.Errorf("%s gives %v", name, got)
		}
	}
}
