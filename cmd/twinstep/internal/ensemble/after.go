package ensemble

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	"github.com/twinstep/twinstep/internal/storage/workspace"
)

// A sequel is what --after and --take say: each member goes on in the folder that its namesake has left. start.go works out what is in that.
type sequel struct {
	dir   string
	taken []string
	// leftOut are the members that have no folder there.
	leftOut []string
	// last is the memo in dir. It is an empty one if no command has saved that.
	last *memo
	// paths are those of the files and directories that members inherit.
	paths map[string]bool
	// older has the last night, and those before it that have been looked for.
	older []olderNight
	// withRecord has last night's members by the digests of their records. asSaved is by the folder of an older output.
	withRecord map[string][]string
	asSaved    map[string]bool
	// isTidied says of the same folders whether the lab has removed a file there.
	isTidied map[string]bool
	// tonight is what an earlier command into the same --out has started from.
	tonight night
	// runsAgain are those of its members that are to be submitted anew.
	runsAgain map[string]bool
	// asLeft has, by MEMBER/NAME, what last night's record says of the lab's own files in older folders.
	asLeft map[string]folder.Item
}

// A night is what a memo keeps for the commands that go on from its outputs.
type night struct {
	// After is the way from its folder to that of --after. Sources has, by member, the batch of the output that was there.
	After   string            `json:"after,omitzero"`
	Sources map[string]string `json:"sources,omitzero"`
	// Listings has, by member, the digest of that output. Another batch may give the same again.
	Listings map[string]string `json:"listings,omitempty"`
	// Began is when its first trial did, in nanoseconds since 1970.
	Began int64 `json:"began,omitzero"`
	// Links has digests of the targets of the links that its trials have made. No worker has had a say in those.
	Links map[string]bool `json:"links,omitzero"`
	// Executable has, as MEMBER/NAME, the inherited files whose saved copies were so. That tells the lab's chmod from a job's.
	Executable map[string]bool `json:"executable,omitempty"`
	// Gone has, by member, the names that the lab had removed from the folders of older nights.
	Gone map[string][]string `json:"gone,omitempty"`
	// Edited has, by member, the files of older nights to which the lab had given another mode, size or time.
	Edited map[string]folder.Record `json:"edited,omitempty"`
	// Given has, for each input from an older night and each directory on the way to it, the folder of that output.
	Given map[string]string `json:"given,omitempty"`
	// Inodes has those of the directories in the lab's folder that its program knows of, by path.
	Inodes map[string]uint64 `json:"inodes,omitempty"`
	// Cells has those of the table, if the members are named by their places in it.
	Cells batchfile.Cells `json:"cells,omitzero"`
	// LeftOut has, in order, the members that had no output to go on from. Python's map reads it.
	LeftOut []string `json:"left_out,omitempty"`
	// CopyOf has, by member, the other one whose output the lab had put in its place, or "" if it could be that of several.
	CopyOf map[string]string `json:"copy_of,omitempty"`
	// Renamed has, by member, the single files that it has taken under another name. Its record lacks those, but may have a link to one.
	Renamed map[string]folder.Record `json:"renamed,omitempty"`
	// Missing has, by member, the files of earlier nights that the lab has taken from their folders, and may put back.
	Missing map[string]folder.Record `json:"missing,omitempty"`
	// Added has, by member, the names of the lab's own files in each saved folder that it goes on from, beginning with last night's.
	Added map[string][][]string `json:"added,omitempty"`
}

// ownerOf returns the member of the night before from whose output this one has gone on.
func (n night) ownerOf(member string) string {
	if other, isCopy := n.CopyOf[member]; isCopy {
		return other
	}
	return member
}

// inherit gives each member its earlier output, as if by --file. So alarms follow it, and a changed one runs the jobs again.
func (e *execution) inherit() error {
	s := &e.after
	e.night = night{Began: e.Recorder.Began, Cells: e.cells, Executable: map[string]bool{}, Gone: map[string][]string{}, Edited: map[string]folder.Record{}, Renamed: map[string]folder.Record{}}
	switch {
	case s.dir == "" && (len(s.taken) > 0 || e.Given("after")):
		return cli.BadInput(errors.New("--after needs the folder of an earlier exec, and --take goes with it"))
	case s.dir == "":
		return nil
	case resolved(s.dir) == resolved(e.dir):
		return cli.BadInput(errors.New("--after and --out name one folder: give each night its own"))
	}
	if s.last, s.paths = readSaved(s.dir), map[string]bool{}; s.last == nil {
		s.last = new(memo)
	}
	if earlier := readMemo(e.dir); earlier != nil {
		s.tonight = earlier.Night
		maps.DeleteFunc(s.tonight.Added, func(member string, _ [][]string) bool { return earlier.Batches[member] == "" || s.runsAgain[member] })
	}
	e.night.After, _ = filepath.Rel(resolved(e.dir), resolved(s.dir))
	e.night.Sources, e.night.CopyOf, e.night.Missing, s.asSaved = map[string]string{}, map[string]string{}, map[string]folder.Record{}, map[string]bool{}
	e.night.Listings, e.night.Added, s.isTidied = map[string]string{}, map[string][][]string{}, map[string]bool{}
	s.asLeft = map[string]folder.Item{}
	if err := e.checkLastNight(); err != nil {
		return err
	}
	for i, m := range e.members {
		dir := hostpath.Join(s.dir, m.Name)
		saved, isMember := s.last.Folders[m.Name]
		if _, wasLeftOut := slices.BinarySearch(s.last.Night.LeftOut, m.Name); wasLeftOut && !holdsFiles(hostpath.Join(dir, "stdout")) {
			isMember = true // it counts as one that has failed, unless the lab has put some job's output there
		}
		if batch := s.last.Batches[m.Name]; batch != "" && saved.Batch != batch {
			return halfReplaced(s.dir)
		} else if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) || isMember && saved.Batch == "" && !holdsFiles(dir) {
			s.leftOut, e.members[i].Name = append(s.leftOut, m.Name), ""
			continue
		} else if isMember && saved.Batch == "" && s.last.Version == memoVersion {
			return cli.Exit(fmt.Errorf("--after: the job %s has no output, so %s holds something else, such as the files of a job that failed", m.Name, dir), cli.ExitBadInput,
				"Move that away, and the member is left out. If a later batch has its output, save that there with `twinstep results BATCH --out "+show.ShellWord(s.dir)+"`. To go on from it all the same, give --after a copy of the members' folders alone.")
		}
		if err := e.continueIn(&e.members[i], dir); err != nil {
			return err
		}
		e.night.Sources[m.Name], e.night.Listings[m.Name] = saved.Batch, saved.Files.Listing()
	}
	if e.members = slices.DeleteFunc(e.members, func(m Member) bool { return m.Name == "" }); len(e.members) == 0 {
		return s.noMembers()
	}
	e.night.LeftOut = slices.Sorted(slices.Values(s.leftOut))
	return nil
}

// noMembers says why none has an output to go on from.
func (s sequel) noMembers() error {
	dir := filepath.Clean(s.dir)
	beside, _ := os.ReadDir(filepath.Dir(dir))
	at := slices.IndexFunc(beside, func(e os.DirEntry) bool {
		return strings.HasPrefix(e.Name(), filepath.Base(dir)+workspace.IncompleteMark)
	})
	if _, absent := os.Stat(s.dir); absent == nil || at < 0 {
		return cli.BadInput(fmt.Errorf("--after: %s has a folder for none of the members, such as %s", s.dir, s.leftOut[0]))
	}
	left, batch := filepath.Join(filepath.Dir(dir), beside[at].Name()), "BATCH"
	if m := readSaved(left); m != nil && len(m.batches()) == 1 {
		batch = m.batches()[0]
	}
	return cli.Exit(fmt.Errorf("--after: the batch that was to make %s is not whole, so its outputs are in %s", s.dir, left), cli.ExitBadInput,
		fmt.Sprintf("To go on with the members that have one, first run `twinstep results %s --out %s`.", show.ShellWord(batch), show.ShellWord(s.dir)))
}

func (s sequel) warn() {
	if len(s.leftOut) > 0 {
		terminal.Note("Warning: this has left out %s with no output in %s, such as %s.", terminal.Count(len(s.leftOut), "member"), s.dir, s.leftOut[0])
	}
}
