package ensemble

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/digests"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	"github.com/twinstep/twinstep/internal/storage/spool"
	"github.com/twinstep/twinstep/internal/storage/workspace"
)

// At home all nights run in one folder. Here that is in three parts: the lab's folder, which no job changes, the saved output, and that output's
// record. This file joins them into the record that a member starts from, and settles what the lab has changed in the saved output meanwhile.
// athome.go does that for the lab's own folder, and older.go for those of older nights.

// continueIn gives a member its start, and the files of the output that is saved in dir.
func (e *execution) continueIn(m *Member, dir string) error {
	held := map[string]folder.Held{}
	record, err := spool.RecordIn(dir)
	if info, _ := os.Stat(dir); info != nil && !info.IsDir() { // it is the output of a step function
		err = nil
	}
	if err := cmp.Or(err, addHeld(held, ".", dir)); err != nil {
		return cli.BadInput(fmt.Errorf("--after: %s: %w", dir, err))
	}
	whole, ofMount := slices.Clone(record), spool.DatesIn(dir, slices.Collect(maps.Keys(e.after.last.Folders[m.Name].Files))).OfMount
	if record, err = settleEdits(record, held, dir, e.after.last.Folders[m.Name].Files); err != nil {
		return err
	}
	if slices.ContainsFunc(record, func(i folder.Item) bool { return i.Kind == folder.Earlier }) {
		if owner := e.after.whoseOutput(m.Name, dir); owner != m.Name {
			e.night.CopyOf[m.Name] = owner
		}
	}
	var given []batchfile.File
	for _, flag := range m.Files {
		given = append(given, batchfile.ParseFile(flag))
	}
	m.Files = nil
	for _, f := range batchfile.WithInherited(given, dir, m.taken) {
		var start folder.Record
		if f.OutputOf != "" {
			from, name := path.Clean(f.From), path.Clean(f.Name)
			if err := refuseStaleCopy(record, held, e.after.last.Folders[m.Name].Files, dir, from); err != nil {
				return err
			}
			if start, f.Path = e.withRenamed(record, m.Name, from).Start(held, from, name), dir; f.From != "" {
				f.Path = hostpath.Join(dir, f.From)
			}
			if from != name {
				e.noteRenamed(m.Name, start, name, f.Path)
			}
			if _, isHeld := held[from]; !isHeld && slices.ContainsFunc(start, func(i folder.Item) bool { return i.Kind != folder.Removed || i.Name != name }) {
				m.start = append(m.start, start...) // last night has left it as it was
				continue
			} else if !held[from].Dir && from != name { // under that name, no later night can take it
				start = slices.DeleteFunc(start, func(i folder.Item) bool { return i.Mode == 0 && i.Time == 0 })
			}
			if _, fitsAll := timeOfPart(ofMount, from); !fitsAll && len(ofMount) > 0 { // the cluster's copy has other times
				for at, i := range start {
					if info, err := os.Stat(hostpath.Join(dir, i.Target)); err == nil && i.Kind == folder.File {
						start[at].Time = folder.StoredTime(info.ModTime())
					}
				}
			}
			e.after.paths[f.Path] = true
		} else if err := m.refuseLinkAbove(f); err != nil {
			return err
		}
		m.Files = append(m.Files, batchfile.FileFlag(f.Name, f.Path))
		m.start = append(slices.DeleteFunc(m.start, overruledBy(f)), start...)
	}
	if info, err := os.Stat(hostpath.Join(dir, folder.RecordName)); err == nil { // no file of an output is newer
		m.start.DateDropped(folder.StoredTime(info.ModTime()), func(name string) int64 {
			kept, err := os.Stat(hostpath.Join(dir, name))
			if err != nil {
				return 0
			}
			return folder.StoredTime(kept.ModTime())
		})
	}
	left := slices.Clone(m.start)
	e.meetOlderFolders(m, dir)
	e.findPutBack(m, left, held)
	err = e.meetLabsFolder(m, dir)
	e.noteEdited(*m, left)
	m.startText = m.start.Shortened(whole).Bytes()
	return err
}

// refuseLinkAbove is for a file of the lab's. It would turn a link above its name into a directory that has nothing else.
func (m Member) refuseLinkAbove(f batchfile.File) error {
	for _, i := range m.start {
		if below, isBelow := strings.CutPrefix(path.Clean(f.Name), i.Name+"/"); isBelow && i.IsLink() {
			advice := fmt.Sprintf("Put the file where the link leads, or give all of the directory with `--file %s=DIR`.", show.ShellWord(i.Name))
			if name := path.Join(path.Dir(i.Name), i.Target, below); !path.IsAbs(i.Target) && folder.ValidName(name) {
				advice = fmt.Sprintf("Give it where the link leads, with `--file %s=%s`.", show.ShellWord(name), show.ShellWord(f.Path))
			}
			return cli.Exit(fmt.Errorf("--file: %s is below %s, which %s has left as a link to %q", f.Name, i.Name, m.Name, i.Target), cli.ExitBadInput, advice)
		}
	}
	return nil
}

// isGiven reports whether one of the member's files, other than those that it inherits, overrules an item.
func (m Member) isGiven(i folder.Item, inherited map[string]bool) bool {
	return slices.ContainsFunc(m.Files, func(flag string) bool {
		f := batchfile.ParseFile(flag)
		return !inherited[f.Path] && overruledBy(f)(i)
	})
}

// addHeld follows links, as the packing of inputs does.
func addHeld(held map[string]folder.Held, name, local string) error {
	info, err := os.Stat(local)
	if err != nil {
		return err
	} else if held[name] = (folder.Held{Dir: info.IsDir(), Executable: info.Mode()&0o100 != 0}); !info.IsDir() {
		return nil
	}
	inside, err := workspace.ReadInputs(local)
	for i := 0; i < len(inside) && err == nil; i++ {
		err = addHeld(held, path.Join(name, inside[i].Name()), hostpath.Join(local, inside[i].Name()))
	}
	return err
}

// settleEdits takes out of a record what the lab has made untrue, by changing a file of the saved output, or the copy that stands for a link.
func settleEdits(record folder.Record, held map[string]folder.Held, dir string, saved digests.Files) (folder.Record, error) {
	links, edited := map[string]string{}, map[string]bool{}
	isChanged := func(name string) bool {
		digest, _ := digests.OfFile(hostpath.Join(dir, name))
		return saved != nil && digest != saved[name]
	}
	holdsOriginal, relinked := map[string]bool{}, map[string]bool{}
	for at, i := range record {
		for above := i.Target; i.IsOriginal && above != "."; above = path.Dir(above) {
			holdsOriginal[above] = true
		}
		if i.Kind == folder.File && i.Mode != 0 && isChanged(i.Name) {
			record[at].Mode = 0
		}
		if i.Kind != folder.CopiedLink {
			continue
		} else if target, err := os.Readlink(hostpath.Join(dir, i.Name)); err != nil {
			links[i.Name] = i.Target
		} else if record[at].Target, relinked[i.Name] = target, true; !filepath.IsLocal(path.Join(path.Dir(i.Name), target)) || path.IsAbs(target) {
			edited[i.Name] = true
		}
	}
	for name, h := range held {
		for link := name; link != "." && !h.Dir; link = path.Dir(link) {
			if links[link] == "" || !isChanged(name) {
				continue
			} else if edited[link] = true; link != name && !holdsOriginal[link] {
				return nil, onlyACopy(dir, name, link, links[link])
			}
		}
	}
	for name := range saved {
		if _, isHeld := held[name]; isHeld {
			continue
		}
		for link := path.Dir(name); link != path.Dir(link); link = path.Dir(link) {
			if _, remains := held[behindLinks(links, name)]; remains && links[link] != "" && held[link].Dir {
				return nil, onlyACopy(dir, name, link, links[link])
			}
		}
	}
	return slices.DeleteFunc(record, func(i folder.Item) bool {
		return i.Kind == folder.CopiedLink && edited[i.Name] || i.IsOriginal && folder.IsAtOrBelow(relinked, i.Target)
	}), nil
}

func onlyACopy(dir, changed, link, target string) error {
	return cli.Exit(fmt.Errorf("--after: you have changed %s, but %s is only a copy that stands for a link to %s", hostpath.Join(dir, changed), link, target), cli.ExitBadInput,
		fmt.Sprintf("Make that change where the link leads. Then remove the copy, and run `ln -s -- %s %s`.", show.ShellWord(target), show.ShellWord(hostpath.Join(dir, link))))
}

func behindLinks(links map[string]string, name string) string {
	return folder.BehindLinks(name, func(link string) string { return links[link] })
}

// refuseStaleCopy is for a job that takes the copy which stands for a link, without what that leads to. The lab may have changed or removed only the latter.
func refuseStaleCopy(record folder.Record, held map[string]folder.Held, saved digests.Files, dir, from string) error {
	links, taken := map[string]string{}, map[string]bool{from: true}
	for _, i := range record {
		if i.Kind == folder.CopiedLink {
			links[i.Name] = i.Target
		}
	}
	if from == "." || len(links) == 0 {
		return nil
	}
	for name, h := range held {
		end := behindLinks(links, name)
		if _, isHeld := held[end]; !isHeld && saved[end] == "" || h.Dir || !folder.IsAtOrBelow(taken, name) || folder.IsAtOrBelow(taken, end) {
			continue
		} else if !isHeld || !haveSameContents(hostpath.Join(dir, name), hostpath.Join(dir, end)) {
			for links[name] == "" {
				name = path.Dir(name)
			}
			return onlyACopy(dir, end, name, links[name])
		}
	}
	return nil
}

// overruledBy picks the items under whose names a later file of the job has something.
func overruledBy(f batchfile.File) func(folder.Item) bool {
	if info, err := os.Stat(f.Path); err == nil && !info.IsDir() {
		f.Name = cmp.Or(f.Name, filepath.Base(f.Path))
	}
	name := path.Clean(f.Name)
	overrules := func(i folder.Item) bool {
		below, _ := filepath.Rel(name, i.Name)
		if !filepath.IsLocal(below) {
			return strings.HasPrefix(name, i.Name+"/") && i.Kind != folder.Directory && i.Kind != folder.ModeOnly
		}
		info, err := os.Stat(strings.TrimSuffix(f.Path+"/"+below, "/."))
		return err == nil && !(info.IsDir() && i.Kind == folder.Directory)
	}
	return func(i folder.Item) bool {
		return overrules(i) || i.IsOriginal && overrules(folder.Item{Kind: folder.File, Name: i.Target})
	}
}

// startOf returns nil if a member has nothing that a job would take for an earlier output. What --file gives is only files.
func (e *execution) startOf(m Member) folder.Record {
	if len(m.start) > 0 {
		return m.start
	}
	for _, flag := range m.Files {
		local := batchfile.ParseFile(flag).Path
		if info, err := os.Stat(local); err != nil || !info.IsDir() {
			continue
		}
		record, err := spool.RecordIn(local)
		if _, isOutput := e.originOf(local, nil); isOutput || record != nil || err != nil {
			return folder.Record{}
		}
	}
	return nil
}

// findStarts records the lab's directories in which the members' starts have names, so that no job is told that those hold nothing else.
func (e *execution) findStarts() error {
	seen := map[string]bool{}
	for _, m := range e.members {
		for _, i := range m.start {
			dir := filepath.Join(e.Recorder.Folder, i.Name)
			if i.Kind != folder.Directory {
				dir = filepath.Dir(dir)
			}
			for ; !seen[dir] && dir != e.Recorder.Folder; dir = filepath.Dir(dir) {
				seen[dir] = true
				if _, err := os.Lstat(dir); err != nil {
					continue
				} else if _, err := e.Recorder.Find(dir); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
