package folder

import (
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
)

func TestADirectoryThatIsListedBeforeAnOutputHasTheModeThatItsJobGaveIt(t *testing.T) {
	store := chunk.Map{}
	labs := Mount{Name: "in", From: ".", Root: inputs(store, map[string]string{"data": "tonight"}), Origin: 1}
	record := Record{{Kind: ModeOnly, Name: "in", Mode: HasMode | 0o700}}
	last := Mount{Name: ".", From: ".", Root: inputs(store, map[string]string{RecordName: string(record.Bytes())})}
	if start := must(New(store, []Mount{labs, last}, 1<<20).Start()); !slices.Contains(start, record[0]) {
		t.Errorf("it starts from %v", start)
	}
}

func TestARecordGivesWayToWhatTheJobListsBeforeIt(t *testing.T) {
	store := chunk.Map{}
	text := Mount{Name: "in/data", From: "file", Root: inputs(store, map[string]string{"file": "tonight"})}
	labs := Mount{Name: ".", From: ".", Root: inputs(store, map[string]string{"in/data": "tonight"}), Origin: 1}
	other := Mount{Name: ".", From: ".", Root: labs.Root}
	for _, c := range []struct {
		what   string
		kind   ItemKind
		before Mount
		from   string
		stands bool
	}{
		{"a text", Removed, text, ".", false},
		{"a text in what is taken", Removed, text, "in", false},
		{"a directory", Removed, labs, ".", false},
		{"a directory that has what is taken", Removed, labs, "in", true},
		{"another output", Removed, other, ".", false},
		{"another output that has what is taken", Removed, other, "in", false},
		{"the first restart file", Link, text, ".", true},
		{"the first restart file", Dropped, text, ".", true},
		{"the first restart file", Earlier, text, ".", true},
		{"a text", ModeOnly, text, ".", false},
		{"a directory with the first restart file", Dropped, labs, ".", true},
		{"a directory with the first restart file", Earlier, labs, ".", true},
	} {
		record := Record{{Kind: c.kind, Name: "in/data", Target: "else"}}
		last := Mount{Name: c.from, From: c.from, Root: inputs(store, map[string]string{RecordName: string(record.Bytes()), "in/restart": ""})}
		start := must(New(store, []Mount{c.before, last}, 1<<20).Start())
		if stands := slices.ContainsFunc(start, func(i Item) bool { return i.Name == "in/data" && i.Kind == c.kind }); stands != c.stands {
			t.Errorf("after %s, whether the item %q stands is %v", c.what, c.kind, stands)
		}
	}
}
