package ensemble

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/usable"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/digests"
	"github.com/twinstep/twinstep/internal/storage/spool"
)

// An origin says that an input is, unchanged, part of an output that a command has saved. A job
// gets that part from the cluster, which then passes on any alarm or recall.
type origin struct {
	batch, job string
	// from is the part's name in the output, and name is that in the input, where "." is all of it.
	from, name string
	// dir is the folder in which the output was saved.
	dir string
	// saved is what was saved there.
	saved savedOutput
}

func (o origin) outputOf() string { return o.batch + "/" + o.job }

// originsOf returns an origin for each output that some of the files at a path have come from.
func (e *execution) originsOf(local string, files digests.Files) []origin {
	if whole, ok := e.originOf(local, files); ok {
		return []origin{whole}
	}
	found := []origin{}
	seen := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if o, ok := e.originOf(local+"/"+name, digests.Files{".": files[name]}); ok && name != "." && !seen[o.outputOf()] {
			o.name, seen[o.outputOf()] = name, true
			found = append(found, o)
		}
	}
	return found
}

func (e *execution) originOf(local string, files digests.Files) (o origin, ok bool) {
	real := resolved(local)
	for below, dir := real, filepath.Dir(real); dir != below; below, dir = dir, filepath.Dir(dir) {
		if _, looked := e.memos[dir]; !looked {
			e.memos[dir] = readOrigins(dir)
			e.mixed[dir] = e.memos[dir].isReplacing()
		}
		if e.memos[dir] == nil {
			continue
		}
		o = origin{job: filepath.Base(below), from: cmp.Or(strings.TrimPrefix(real[len(below):], "/"), "."), name: ".", dir: below}
		if _, isMember := e.memos[dir].Folders[o.job]; isMember && dir != e.realDir && (e.mixed[dir] || e.memos[dir].isUnrecorded(dir, o.job)) {
			e.mixedInput = dir
		}
		saved, part := e.memos[dir].Folders[o.job], digests.Files{}
		for name, digest := range saved.Files {
			if o.from == "." || home.Within(o.from, name) {
				inside, _ := filepath.Rel(o.from, name)
				part[inside] = digest
			}
		}
		if o.batch, o.job, o.saved = saved.Batch, cmp.Or(saved.job, o.job), saved; saved.Lab != nil {
			o.batch = saved.Lab.FullName(saved.Batch) // tonight's token may be one for every lab
		}
		if saved.Cluster != "" && saved.Cluster == e.pin && (files == nil || len(part) > 0 && maps.Equal(part, files)) {
			return o, true
		}
	}
	return o, false
}

// noteProgramOrigins finds the outputs that travel with the program, because a trial has read them.
// It also finds one that is the standard input.
func (e *execution) noteProgramOrigins() {
	for _, m := range e.members {
		if local := e.inputPath(m); local != "" && e.origins[local] == nil {
			input := []byte(e.Input)
			if !e.TookInput {
				input, _ = e.ReadInputFile(local)
			}
			e.origins[local] = e.originsOf(local, digests.Files{".": digestOf(string(input))})
		}
	}
	for local, fact := range e.memo.Manifest.Paths {
		if fact.SHA256 != "" && home.Package(local) == "" && e.origins[local] == nil {
			e.origins[local] = e.originsOf(local, digests.Files{".": fact.SHA256})
		}
	}
	e.noteDescribed()
}

// noteDescribed finds the outputs of which the program holds a listing, a size, or the lack of a name. What
// a job is given with --file has an entry only for its time, so that does not count.
func (e *execution) noteDescribed() {
	given, seen := map[string]bool{}, map[string]bool{}
	for local := range e.memo.Manifest.Files {
		given[resolved(local)] = true
	}
	e.described = nil
	for local, fact := range e.memo.Manifest.Paths {
		counts := fact.SHA256 == "" && fact.Kind != home.Directory && home.Package(local) == ""
		for above := local; counts && above != filepath.Dir(above); above = filepath.Dir(above) {
			counts = !given[above]
		}
		if names := e.memo.Manifest.Names[local]; !counts && (names == nil || !names.Listed) {
			continue
		}
		// With no files to compare, the output is known by its place alone.
		if o, ok := e.originOf(local, nil); ok && !seen[o.outputOf()] {
			seen[o.outputOf()] = true
			e.origins[local+"/"], e.described = []origin{o}, append(e.described, local+"/")
		}
	}
	slices.Sort(e.described)
}

func (e *execution) inputPath(m Member) string {
	if e.TookInput {
		return "/dev/stdin"
	}
	return m.InputFile
}

// checkOrigins refuses inputs that are no accepted output, or have an alarm or, at the end, a recall. It returns the outputs that a job can name,
// and whether the cluster still has each.
func (e *execution) checkOrigins(ctx context.Context, c *client.Client, atEnd bool) (isKept map[string]bool, err error) {
	if e.noteProgramOrigins(); e.mixedInput != "" && !atEnd {
		return nil, halfReplaced(e.mixedInput)
	}
	// A restore can forget an output, with its alarm and all that it was built on, and the job can then end with another.
	const fromACopy = "go on from a copy of the members' folders alone, which no alarm will follow."
	const afterRestore = "That can follow a restore of the cluster. Repeat the exec that saved it, until that exits 0. If it cannot be repeated, " + fromACopy
	type input struct {
		local string
		saved savedOutput
	}
	given, isKept := map[string]map[string]input{}, map[string]bool{} // by batch and job
	for local, origins := range e.origins {
		for _, o := range origins {
			if given[o.batch] == nil {
				given[o.batch] = map[string]input{}
			}
			if other, known := given[o.batch][o.job]; known && !maps.Equal(other.saved.Files, o.saved.Files) {
				return nil, cli.Exit(fmt.Errorf("%s or %s is not the output that the cluster has accepted: both were saved from %s, but differ", other.local, local, o.outputOf()), cli.ExitNotAccepted, afterRestore)
			}
			given[o.batch][o.job] = input{local, o.saved}
		}
	}
	for batch, inputs := range given {
		b, err := c.Batch(ctx, batch)
		if errors.Is(err, client.ErrNotFound) {
			ours, err := c.Lab(ctx)
			if err != nil {
				return nil, err
			}
			for job, in := range inputs {
				switch theirs := in.saved.Lab; {
				case theirs == nil:
				case labs.Lab(ours).Reaches(batch):
					return nil, cli.Exit(fmt.Errorf("%s comes from the output of %s/%s, of which the cluster has no record", in.local, batch, job), cli.ExitNotAccepted, afterRestore)
				case *theirs == labs.All:
					return nil, cli.Exit(fmt.Errorf("%s comes from the output of %s/%s, which belongs to no lab, so this token cannot see whether it has an alarm", in.local, batch, job),
						cli.ExitNotAccepted, "Use a token like the one that saved it. Or "+fromACopy)
				}
			}
			continue // it is another lab's
		} else if err != nil {
			return nil, err
		}
		for r, err := range c.Results(ctx, batch) {
			in := inputs[r.GetName()]
			delete(inputs, r.GetName())
			switch local, answer := in.local, usable.Of(r); {
			case err != nil:
				return nil, err
			case local == "":
			case answer == usable.Alarmed:
				return nil, cli.Exit(fmt.Errorf("%s comes from the output of %s/%s, which has an alarm, and is wrong", local, batch, r.Name),
					cli.ExitNotAccepted, "Repeat the exec that saved it, until that exits 0. If another command saved it, `retry` its batch, and save that with `results --out`. Then repeat this one.")
			case !answer.IsSound() || in.saved.Files.Listing() != hex.EncodeToString(r.Result.Files.GetSha256()):
				return nil, cli.Exit(fmt.Errorf("%s was saved from %s/%s, but is not the output that the cluster has accepted", local, batch, r.Name), cli.ExitNotAccepted, afterRestore)
			case usable.OfCopy(r) != usable.Yes && atEnd:
				return nil, cli.Exit(fmt.Errorf("%s comes from the output of %s/%s, which is recalled, and may yet prove wrong", local, batch, r.Name),
					cli.ExitNotAccepted, fmt.Sprintf("Run `twinstep wait %s`, and then this command again.", batch))
			default:
				isKept[batch+"/"+r.Name] = b.DroppedMs == 0 && !r.Lost
			}
		}
		for job, in := range inputs {
			return nil, cli.Exit(fmt.Errorf("%s was saved from %s/%s, which has not ended", in.local, batch, job), cli.ExitNotAccepted, afterRestore)
		}
	}
	return isKept, nil
}

// A linker gives jobs their files, by way of the usable outputs that those have come from.
type linker struct {
	*execution
	usable map[string]bool
	// plain has it send every file as it is, and only say what that was built on.
	plain bool
	// inProgram are the paths of the program's own files that have an origin. No job's file can take the place of those that are fixed.
	inProgram, fixed, fixedBatches []string
	// builtOn are the outputs that the present job has in plain files. jobs counts those before it.
	builtOn []string
	jobs    int
	// linked counts the files that name an output, and unlinked is the path of one that cannot.
	linked   int
	unlinked string
	// dates are by the folder of a saved output.
	dates map[string]map[string]time.Time
}

func (e *execution) newLinker(usable map[string]bool, plain bool) *linker {
	l := &linker{execution: e, usable: usable, plain: plain, fixed: slices.Clone(e.described), dates: map[string]map[string]time.Time{}}
	for _, local := range e.Recorder.Sent() {
		switch entry := e.Recorder.Entries[local]; {
		case len(e.origins[local]) == 0:
		case !home.Within(e.Recorder.Folder, local) || entry.Executable || entry.Library:
			l.fixed = append(l.fixed, local)
		default:
			l.inProgram = append(l.inProgram, local)
		}
	}
	return l
}

// inputsOf is for each job of a batch of this size in turn. Any of them may read any of the program's files. If
// those pairs are too many, each job names their whole batches. That covers only later alarms, so each output is still named by some job.
func (l *linker) inputsOf(m Member, size int) (files []client.File, builtOn []string) {
	const maxPairs, maxPerJob = 100_000, 512
	l.builtOn = nil
	if files = l.filesOf(m); l.startOf(m) != nil {
		files = append(files, client.File{Name: folder.StartName, Data: m.startText})
	}
	l.notePlain(l.inputPath(m))
	count := min(len(l.fixed), maxPerJob, max(maxPairs/size, len(l.fixed)/size+1))
	if count < len(l.fixed) {
		for _, local := range l.named[m.Name] {
			l.notePlain(resolved(local))
		}
		count = max(min(count, maxPerJob-len(l.builtOn)), 0)
	}
	for i := range count {
		l.notePlain(l.fixed[(l.jobs*count+i)%len(l.fixed)])
	}
	l.jobs++
	builtOn = slices.Compact(slices.Sorted(slices.Values(l.builtOn)))
	var whole []string
	if count < len(l.fixed) {
		whole = l.batchesOfFixed()
	}
	if len(builtOn) > maxPerJob {
		whole, builtOn = batchesOf(slices.Concat(whole, builtOn[maxPerJob:])), builtOn[:maxPerJob]
	}
	builtOn = append(builtOn, whole...)
	return files, builtOn
}

func (l *linker) batchesOfFixed() []string {
	if l.fixedBatches == nil {
		l.builtOn = nil
		for _, local := range l.fixed {
			l.notePlain(local)
		}
		l.fixedBatches = batchesOf(l.builtOn)
	}
	return l.fixedBatches
}

// batchesOf turns each BATCH/JOB into BATCH/. It never returns nil.
func batchesOf(outputs []string) []string {
	batches := []string{}
	for _, output := range outputs {
		batch, _, _ := strings.Cut(output, "/")
		batches = append(batches, batch+"/")
	}
	slices.Sort(batches)
	return slices.Compact(batches)
}

func (l *linker) notePlain(local string) {
	for _, o := range l.origins[local] {
		if _, known := l.usable[o.outputOf()]; known {
			l.builtOn = append(l.builtOn, o.outputOf())
		} else {
			l.unlinked = local
		}
	}
}

func (l *linker) filesOf(m Member) (files []client.File) {
	for _, local := range l.inProgram {
		if owner := l.owners[local]; owner == "" || owner == m.Name {
			files = append(files, l.links(strings.TrimPrefix(local, l.Recorder.Folder+"/"), local)...)
		} else { // it is likely to read its own instead, but may read both
			l.notePlain(local)
		}
	}
	for _, flag := range m.Files {
		f := batchfile.ParseFile(flag)
		name := f.Name
		if _, isFile := l.read[f.Path]["."]; isFile {
			name = cmp.Or(name, filepath.Base(f.Path))
		}
		var links []client.File
		if origins := l.origins[f.Path]; len(origins) > 0 && origins[0].name == "." {
			links = l.links(name, f.Path)
		} else { // a retry could not replace the outputs that are mixed into it
			l.notePlain(f.Path)
		}
		if len(links) == 0 {
			links = []client.File{{Name: f.Name, Path: f.Path, Without: l.Without}}
		}
		files = append(files, links...)
	}
	return files
}

// links returns the parts of an input that a job can take from outputs.
func (l *linker) links(name, local string) (files []client.File) {
	if l.plain {
		l.notePlain(local)
		return nil
	}
	for _, o := range l.origins[local] {
		f := client.File{Name: path.Join(name, o.name), OutputOf: o.outputOf(), From: o.from}
		if isKept, known := l.usable[o.outputOf()]; !known {
			l.unlinked = local
			continue
		} else if f.Time = l.timeOf(o, local); !isKept || f.Time.IsZero() {
			f.Path = strings.TrimSuffix(local+"/"+o.name, "/.")
		}
		l.linked++
		files = append(files, f)
	}
	return files
}

// timeOf returns the time with which the cluster's copy of an output is as the lab's is, whose part is at local.
// It returns zero if no time would do. The job must then get the lab's own copy, as the trial did.
func (l *linker) timeOf(o origin, local string) time.Time {
	if _, known := l.dates[o.dir]; !known {
		l.dates[o.dir] = spool.DatesIn(o.dir, slices.Collect(maps.Keys(o.saved.Files))).OfMount
	}
	ofMount, fitsAll := timeOfPart(l.dates[o.dir], o.from)
	if !fitsAll && !l.after.paths[local] { // a member's start has the times of what it inherits
		return time.Time{}
	}
	return ofMount
}

// timeOfPart returns the latest of the times that a mount needs for the files at or below a name, and whether they all need that one.
func timeOfPart(ofMount map[string]time.Time, from string) (latest time.Time, fitsAll bool) {
	if one, isFile := ofMount[from]; isFile {
		ofMount = map[string]time.Time{from: one}
	}
	times := map[int64]bool{}
	for name, t := range ofMount {
		if from == "." || home.Within(from, name) {
			if times[t.UnixNano()] = true; t.After(latest) {
				latest = t
			}
		}
	}
	return latest, len(times) == 1 && latest.Unix() > folder.MaxEntries
}

func (l *linker) warn() {
	if l.unlinked != "" {
		terminal.Note("Warning: some earlier outputs, such as %s, are sent as plain files, since this token cannot see their batch. No alarm on them will reach these jobs.", l.unlinked)
	}
}
