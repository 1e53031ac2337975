package outside

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

func TestCompareShowsWhereEachFileDiffers(t *testing.T) {
	dirs := [2]string{t.TempDir(), t.TempDir()}
	for name, sides := range map[string][2]string{
		"binary":  {"\x00\x01\x02\x03", "\x00\x01\x07\x07"},
		"input":   {"", "given"},
		"longer":  {"a\n", "a\nb\n"},
		"only":    {"here", ""},
		"same":    {"same", "same"},
		"written": {"day 1\nheat 13.60 K\nend\n", "day 1\nheat 10.06 K\nend\n"},
	} {
		for i, contents := range sides {
			if contents != "" {
				os.WriteFile(filepath.Join(dirs[i], name), []byte(contents), 0o600)
			}
		}
	}
	os.Chtimes(filepath.Join(dirs[1], "input"), untouched, untouched)
	files, differences, err := Compare(dirs, home.Keep{})
	var lines []string
	for _, d := range differences {
		lines = append(lines, d.Describe([2]string{"in", "out"})...)
	}
	want := strings.Join([]string{
		"binary differs from offset 2 on, in 2 of its 4 bytes.",
		"longer differs from line 2 on, and has 2 bytes in but 4 out:", "   in: ", "  out: b",
		"only was written only in.",
		"written differs from line 2 on, in 3 of its 23 bytes:", "   in: heat 13.60 K", "  out: heat 10.06 K",
	}, "\n")
	if got := strings.Join(lines, "\n"); files != 5 || err != nil || got != want {
		t.Errorf("of %d files, with the error %v:\n%s", files, err, got)
	}
}

func TestAnExperimentAccountsOnlyForWhatItChanges(t *testing.T) {
	block := strings.Repeat("\x00", 16)
	for _, c := range []struct {
		jail, otherClock, outside string
		remains                   bool
	}{
		{"at 0 heat 5\n", "at 11 heat 5\n", "at 27 heat 5\n", false},
		{"at 0 heat 5\n", "at 11 heat 5\n", "at 27 heat 6\n", true},
		{"at 0\nheat 5\n", "at 11\nheat 5\n", "at 27\nheat 5\nwarning\n", true},
		{"at 0\nheat 5\n", "at 11\nheat 5\n", "at 27\nheat  5\n", true},
		{"2000" + block + "5", "2011" + block + "5", "2027" + block + "5", false},
		{"2000" + block + "5", "2011" + block + "5", "2027" + block + "6", true},
	} {
		dirs := [2]string{holding(t, c.jail), holding(t, c.outside)}
		_, differences, _ := Compare(dirs, home.Keep{})
		left, err := Remaining(dirs, differences, Between(dirs[0], holding(t, c.otherClock)))
		if err != nil || (len(left) > 0) != c.remains {
			t.Errorf("of %q against %q, there remains %v, %v", c.jail, c.outside, left, err)
		}
	}
}

func TestAFigureOfMemoryAccountsForNoOtherWord(t *testing.T) {
	for _, c := range []struct {
		jail, more, yetMore, outside string
		remains                      bool
	}{
		{"0 kB heat 5\n", "11 kB heat 5\n", "23 kB heat 5\n", "7 kB heat 5\n", false},
		{"0 kB heat 5\n", "11 kB heat 5\n", "23 kB heat 5\n", "7 kB heat 6\n", true},
		{"0 kB heat 5\n", "11 kB heat 5\n", "23 kB heat 5\n", "7 kB heat-5\n", true},
		{"0 kB heat 5\n", "11 kB heat 6\n", "23 kB heat 6\n", "7 kB heat 6\n", true},
		{"5 K\n", "11 kB used\n", "23 kB used\n", "6 K\n", true},
		{"0\x005", "1\x005", "2\x005", "7\x006", true},
	} {
		dirs := [2]string{holding(t, c.jail), holding(t, c.outside)}
		_, differences, _ := Compare(dirs, home.Keep{})
		left, err := Remaining(dirs, differences, OfWords(holding(t, c.more), holding(t, c.yetMore)))
		if err != nil || (len(left) > 0) != c.remains {
			t.Errorf("of %q against %q, there remains %v, %v", c.jail, c.outside, left, err)
		}
	}
}

func TestAPathIsFoundWhereverItLiesInAFile(t *testing.T) {
	const path = "/tmp/outside.root"
	for before := 1<<20 - len(path) - 1; before <= 1<<20+1; before++ {
		text := strings.Repeat("\x00", before) + path
		if !holds(strings.NewReader(text), []byte(path)) || holds(strings.NewReader(text[:len(text)-1]), []byte(path)) {
			t.Errorf("wrong after %d bytes", before)
		}
	}
}

// holding returns a folder with one file.
func holding(t *testing.T, contents string) string {
	dir := t.TempDir()
	os.WriteFile(filepath.Join(dir, "file"), []byte(contents), 0o600)
	return dir
}

func TestTheOrderOfLinesAccountsForNothingWithinThem(t *testing.T) {
	const jail, otherClock = "rank 0 at 0 heat 5\nrank 1 at 0 heat 6\n", "rank 0 at 11 heat 5\nrank 1 at 11 heat 6\n"
	for outside, want := range map[string]bool{
		"rank 1 at 27 heat 6\nrank 0 at 28 heat 5\n": true,
		"rank 1 at 27 heat 5\nrank 0 at 28 heat 6\n": false,
		"rank 1 at 27 heat 6\n":                      false,
		"rank 1 at 0 heat 6\n" + jail:                false,
	} {
		dirs := [2]string{holding(t, jail), holding(t, outside)}
		_, differences, _ := Compare(dirs, home.Keep{})
		if got, err := IsOrderOfLines(dirs, differences[0], Between(dirs[0], holding(t, otherClock))); got != want || err != nil {
			t.Errorf("%q: %v, %v", outside, got, err)
		}
	}
}

func TestAFileIsRenumberedOnlyIfItsNameTellsWhichItIs(t *testing.T) {
	dirs := [2]string{t.TempDir(), t.TempDir()}
	for i, names := range [2]string{"out_1/tile1 out_2/tile2 day1/map day2/map east/wind", "out_2/tile1 out_1/tile2 day3/map day4/map west/wind"} {
		for name := range strings.FieldsSeq(names) {
			os.MkdirAll(filepath.Join(dirs[i], filepath.Dir(name)), 0o700)
			os.WriteFile(filepath.Join(dirs[i], name), []byte(filepath.Base(name)), 0o600)
		}
	}
	moved, _, err := Tidy(dirs)
	if _, left, _ := Compare(dirs, home.Keep{}); moved != 2 || err != nil || len(left) != 6 {
		t.Errorf("it moved %d, with the error %v, and left %v", moved, err, left)
	}
}

func TestOnlyTheWarningsOfTheRealMPIAreDropped(t *testing.T) {
	box := func(text string) string {
		return strings.Repeat("-", 74) + "\n" + text + "\n" + strings.Repeat("-", 74) + "\n"
	}
	for _, c := range []struct {
		jail, outside string
		remains       bool
	}{
		{"heat 5\n", box("No port\nwas found.") + "heat 5\n" + box("Again.") + "[node-1:04711] 3 more\n[WARNING] yaksa: 2 leaked handle pool objects\n", false},
		{"heat 5\n", "heat 5\n[WARNING] it melts\n", true},
		{box("heat 5"), box("heat 6"), true},
	} {
		dirs := [2]string{holding(t, c.jail), holding(t, c.outside)}
		_, _, err := Tidy(dirs)
		if _, left, _ := Compare(dirs, home.Keep{}); err != nil || (len(left) > 0) != c.remains {
			t.Errorf("of %q against %q, there remains %v, %v", c.jail, c.outside, left, err)
		}
	}
}
