package offdisk

import "testing"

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
