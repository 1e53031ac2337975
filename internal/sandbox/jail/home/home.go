// Package home holds what a program has found on the lab's own machine, so that it finds the
// same on every worker: files, directories and links at their real paths, and the paths at
// which there was nothing.
//
// A [Recorder] fills a [Tree] while the program has its trial in the jail. The tree holds only facts
// about that machine at that time. A question that it cannot answer from those gets an [Unasked],
// which fails the job. Any other answer would be a guess, and two workers would agree on the wrong result.
package home

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
)

// A Tree is a command, and the part of the lab's machine that it needs.
type Tree struct {
	// Executable and Linker are paths with no link in them. A static executable has no linker.
	Executable string `json:"executable"`
	Linker     string `json:"linker,omitzero"`
	// Programs are by the paths of their executables.
	Programs map[string]*Program `json:"programs,omitzero"`
	// Args come before a job's own. They are the program's name and, for a script, what its #! line adds.
	Args      []string `json:"args"`
	Variables []string `json:"variables,omitzero"`
	// FoundIn is the directory of PATH that has the command, if that is an executable.
	FoundIn string `json:"found_in,omitzero"`
	Keep    Keep   `json:"keep,omitzero"`
	// Folder is where the command was given. A job has its own files there, on top of the entries.
	Folder string `json:"folder"`
	// Began is when the trial did, in nanoseconds since 1970. No job's clock begins before the next whole
	// second, so the lab's files have their true ages, and whatever a job writes is newer than they are.
	Began int64 `json:"began,omitzero"`

	// Entries are by absolute path, with no link before the last element.
	Entries map[string]*Entry `json:"entries"`
	// Roots are the directories that are stored, by path.
	Roots map[string]*Entry `json:"roots,omitzero"`
	// BesideImage has, in order, the checksums of [View.Beside]. A job must not be told that those are missing.
	// It also has, with a slash, each directory whose stored listing lacks one of them.
	BesideImage []uint32 `json:"beside_image,omitzero"`
	// SharedWithImage has those of [View.Shared]. A job reports what it misses there, and that it lists one, since the lab may yet make a file in it.
	SharedWithImage []uint32 `json:"shared_with_image,omitzero"`
	// Unsent has, in order, the checksums of the paths in Folder, and at the top of /tmp and of Homes, that exist but have no entry.
	// Each path ends in a slash, unless it is that of a plain file.
	// Every other path in Folder is taken as missing, because jobs choose names that the trial never used.
	Unsent []uint32 `json:"unsent,omitzero"`
	// Below continues Unsent into those directories. It is nil if each directory that a job is given has an entry. See below.go.
	Below []uint32 `json:"below,omitzero"`
	// Homes are the lab's home directories. Libraries look for their settings there, often late, so a job is told which names those lack.
	Homes []string `json:"homes,omitzero"`
	// Given has, in order, the checksums of the paths that only the trial had, as its job's files. A job must bring its own.
	Given []uint32 `json:"given,omitzero"`
	// Script is an argument of the trial that names a file which it read, or the first that it gave to installed software. A job with no arguments would not read that.
	Script string `json:"script,omitzero"`
	// Refused are, in order, the paths outside Folder and /tmp that the trial has tried to change.
	Refused []string `json:"refused,omitzero"`
	// Losable are, in order, the places that hold no results: caches, and what --may-lose names. A job may try to change any path there.
	Losable []string `json:"losable,omitzero"`
	// InputWithheld says that the command had a standard input, so a job that is given none must not be told that it is empty.
	InputWithheld bool `json:"input_withheld,omitzero"`
	// Input says what the trial's standard input was. It is empty if there was none.
	Input Source `json:"input,omitzero"`
	// Waiting is what fstat says of the command's standard input to a job that has none. A program may ask that before it reads.
	Waiting Waiting `json:"waiting,omitzero"`
	// Inherited are, in order, the descriptors above 2 that the command had. A job does not have them.
	Inherited []uint32 `json:"inherited,omitzero"`
	// StackBytes is the lab's limit on a stack, which is the size of each thread's. It is zero if that is not above the usual one.
	StackBytes uint64 `json:"stack_bytes,omitzero"`
	// Superuser says that the lab ran the command as root, whom no file's mode keeps from reading or writing it.
	Superuser bool `json:"superuser,omitzero"`
	// Withheld are the names of the lab's variables whose values a job must not read. See variables.go.
	Withheld []string `json:"withheld,omitzero"`
	// MayCopyVariables says that a job may go through all its variables, and then finds none of those.
	MayCopyVariables bool `json:"may_copy_variables,omitzero"`
	// Python says that the one program of an earlier release tells the jail which of those it misses. See python.go.
	Python bool `json:"python,omitzero"`
	// PythonReadsAll says that its trial has gone through all of them.
	PythonReadsAll bool `json:"python_reads_all,omitzero"`
	// Session is nil in the programs of earlier releases, and only those have the two fields after it. See [Tree.JobsSession].
	Session *Session `json:"session,omitzero"`
	UTF8    bool     `json:"utf8,omitzero"`
	Away    *Away    `json:"away,omitzero"`
	// Estimates are the results of rcpps and rsqrtps on the lab's processor, for [image.ParseEstimates].
	Estimates  []byte     `json:"estimates,omitzero"`
	HostNaming HostNaming `json:"host_naming,omitzero"`
	// BindsLazily says that the dynamic linker must bind each function at its first call. See binding.go.
	BindsLazily bool `json:"binds_lazily,omitzero"`
	// LeavesScratch says that the trial has ended with data in /tmp or /dev/shm.
	LeavesScratch bool `json:"leaves_scratch,omitzero"`
	// Stamps has, in order, a checksum of the path, size and time of each file in the folder that has no entry. One in a linked folder has a [linkStamp] too.
	Stamps []uint32 `json:"stamps,omitzero"`
	// HasNoRecords is set in a program that was added before jobs left or heeded the record of a folder.
	HasNoRecords bool `json:"-"`

	recorder *Recorder // nil but in a trial
	shelf    *shelf    // nil but in a job
	// inScratch tells which of Unsent are outside the folder. It does not travel.
	inScratch map[uint32]bool
	// unstored are the directories of the root whose names are not stored, such as other disks. It does not travel.
	unstored []string
}

// NameOf returns what a job's report and a receipt call a path: its way from the folder, or all of it if it is outside that.
func (t *Tree) NameOf(name string) string {
	if name == t.Folder {
		return "."
	}
	return strings.TrimPrefix(name, t.Folder+"/")
}

// ForJob returns the tree as one job has it, with its own variables and chunks.
func (t *Tree) ForJob(variables []string, chunks chunk.Store) *Tree {
	if t == nil || t.recorder != nil {
		return t
	}
	own := *t
	own.shelf = &shelf{chunks: chunks}
	own.Variables = slices.Concat(t.Variables, variables)
	own.Withheld = slices.DeleteFunc(slices.Clone(t.Withheld), func(name string) bool {
		return slices.ContainsFunc(variables, func(v string) bool { return strings.HasPrefix(v, name+"=") })
	})
	return &own
}

// A Source is a kind of standard input. A program that opens a file again reads it from its start, and a pipe from where it is.
type Source string

// The sources.
const (
	FromFile Source = "file"
	FromPipe Source = "pipe"
)

// Waiting describes a standard input that has not been read.
type Waiting struct {
	IsPipe   bool   `json:"is_pipe,omitzero"`
	IsDevice bool   `json:"is_device,omitzero"`
	Size     uint64 `json:"size,omitzero"`
}

// InputIsPipe reports whether a job with this standard input is told that it is a pipe.
func (t *Tree) InputIsPipe(input []byte) bool {
	return len(input) > 0 && t.Input == FromPipe || len(input) == 0 && t.Waiting.IsPipe
}

// An Unasked is a path about which a job wants to know more than the trial did.
type Unasked string

// UnaskedWords are in the reason of every job that has failed with an [Unasked].
const UnaskedWords = "which its trial never did"

// standardInput stands for that in an [Unasked].
const standardInput = "/dev/stdin"

func (u Unasked) Error() string {
	if u == standardInput {
		return "it read its standard input without being given one, " + UnaskedWords + `: give the job an "input", or add the program with </dev/null`
	}
	return fmt.Sprintf("it asked for %.200q, %s, so the answer on the lab's machine is unknown: add the program again with --include and that path, or with a trial that asks for it",
		string(u), UnaskedWords)
}

// A job may write in these two besides its folder. The OpenMP libraries of LLVM and Intel make a file in the second when they start.
const scratchDirectory, SharedMemory = "/tmp", "/dev/shm"

// IsScratchTop reports whether a path is one of those.
func IsScratchTop(name string) bool { return name == scratchDirectory || name == SharedMemory }

var missing, top = &Entry{Kind: Missing}, &Entry{Kind: Directory}

// Within reports whether a path is dir or is below it.
func Within(dir, name string) bool {
	return strings.HasPrefix(name+"/", strings.TrimSuffix(dir, "/")+"/")
}

// IsMadeUp reports whether a path is one that the jail answers for by itself, since it describes a machine.
func IsMadeUp(name string) bool {
	return Within("/proc", name) || Within("/sys", name) || Within("/dev", name) && !Within(SharedMemory, name)
}

func checksum(name string) uint32 { return uint32(xxh3.HashString(name)) }

func (t *Tree) hasChecksum(text string) bool {
	_, found := slices.BinarySearch(t.Unsent, checksum(text))
	return found
}

// IsUnsent reports whether a path is among [Tree.Unsent].
func (t *Tree) IsUnsent(name string) bool { return t.hasChecksum(name) || t.hasChecksum(name+"/") }

// IsReplaceable is for a path that [Tree.Find] knows nothing of. It reports whether that is a plain file or nothing, in which
// case a job that puts a new file there need not know which. It would not succeed on a directory, and would write through a link.
func (t *Tree) IsReplaceable(name string) bool {
	if parent := t.Entries[path.Dir(name)]; parent != nil && parent.Names != nil {
		return parent.Names[path.Base(name)] == File
	}
	return !t.hasChecksum(name+"/") && !t.isBelow(name+"/")
}

// Find returns what is at a clean absolute path. It follows no link.
func (t *Tree) Find(name string) (*Entry, error) {
	if _, found := slices.BinarySearch(t.Given, checksum(name)); found && t.recorder == nil {
		return nil, Unasked(name)
	}
	if e := t.At(name); e != nil {
		return e, nil
	} else if siblings, err := t.storedIn(path.Dir(name)); siblings != nil && name != "/" || err != nil {
		if _, found := slices.BinarySearch(t.BesideImage, checksum(name)); found && err == nil {
			return nil, Unasked(name)
		}
		return missing, err
	}
	if t.recorder != nil {
		return t.recorder.find(name)
	}
	if name == "/" || name == MadeUpHome && t.Away != nil {
		return top, nil
	}
	switch parent := t.At(path.Dir(name)); {
	case parent != t.Entries[path.Dir(name)] && parent.Kind == Directory: // a root has it, but not what it holds
	case parent == nil && t.mayBeBelow(name, "", "/"):
	case parent == nil || parent.Kind != Directory: // the job has made that directory itself
		return missing, nil
	case parent.Names != nil && parent.kindOf(path.Base(name)) == 0 && !(Within(t.Folder, name) && t.hasChecksum(name+"/")): // see NoteAwaited
		return missing, nil
	case parent.Names == nil && !parent.Unlisted && (Within(t.Folder, name) || t.isAmongUnsent(name)) && !t.IsUnsent(name):
		return missing, nil
	}
	return nil, Unasked(name)
}

// Lacks reports whether the lab is known to have nothing at a path, though the trial may have been given a file there.
func (t *Tree) Lacks(name string) bool {
	if _, found := slices.BinarySearch(t.Given, checksum(name)); found {
		return true
	}
	e, err := t.Find(name)
	return err == nil && e.Kind == Missing
}

// IsAtKnownTop reports whether a path outside the folder is in a directory of which the tree knows all the lab's names.
func (t *Tree) IsAtKnownTop(name string) bool {
	return t.IsSharedWithImage(path.Dir(name)) || t.isAmongUnsent(name)
}

// IsSharedWithImage reports whether a directory is one of [View.Shared].
func (t *Tree) IsSharedWithImage(dir string) bool {
	_, found := slices.BinarySearch(t.SharedWithImage, checksum(dir))
	return found
}

// isAmongUnsent reports whether such a path is in a directory of which [Tree.Unsent] has all the other names.
func (t *Tree) isAmongUnsent(name string) bool {
	return slices.Contains(t.Homes, path.Dir(name)) || t.Session != nil && IsScratchTop(path.Dir(name))
}

// OtherName returns another path at which the tree has the file at this one, or "".
func (t *Tree) OtherName(name string) (other string) {
	if e := t.Entries[name]; e != nil && e.Inode != 0 {
		for path, same := range t.Entries {
			if same.Inode == e.Inode && same.Sent && path != name {
				other = max(other, path)
			}
		}
	}
	return other
}

// AskForInput is told that the program reads its standard input.
func (t *Tree) AskForInput() error {
	if t.InputWithheld && t.recorder == nil {
		return Unasked(standardInput)
	}
	return nil
}

// Refuse is told that the program may not change a path, and reports whether the trial met that refusal.
// Libraries try their caches and carry on, so the refusal is an ordinary error if the lab has been warned of it.
func (t *Tree) Refuse(name string) bool {
	at, known := slices.BinarySearch(t.Refused, name)
	if !known && t.recorder != nil {
		t.Refused, known = slices.Insert(t.Refused, at, name), true
	}
	return known
}

// MayLose reports whether a path is in one of [Tree.Losable].
func (t *Tree) MayLose(name string) bool { return isAtOrBelow(t.Losable, name) }

// MayLeaveScratch is told that the program ends with data in a file of a scratch directory, and reports whether that is no result.
// The programs of earlier releases have no [Tree.Losable], and allow every file or none.
func (t *Tree) MayLeaveScratch(name string) bool {
	if t.recorder != nil {
		t.LeavesScratch = true
		return true
	}
	return t.MayLose(name) || t.LeavesScratch && (t.Losable == nil || IsCache(name))
}

// IsCache is true of the places in which installed software keeps what it can make again.
func IsCache(name string) bool {
	return Package(name) != "" || strings.Contains(name+"/", "/__pycache__/")
}

// List returns what a directory holds.
func (t *Tree) List(name string) (map[string]Kind, error) {
	if t.recorder != nil {
		for inside := range t.recorder.leftOut[name] {
			t.recorder.putBack(name, inside)
		}
	}
	switch e := t.At(name); {
	case name == MadeUpHome && t.Away != nil:
		return nil, Unasked("~/")
	case e == nil || e.Kind != Directory:
		return nil, nil
	case e.Unreadable:
		return nil, Obstacle(Forbidden)
	case e.Names != nil:
		return e.Listing(), nil
	case t.recorder != nil:
		return t.recorder.list(name)
	}
	entries, err := t.storedIn(name)
	if _, lacksLabs := slices.BinarySearch(t.BesideImage, checksum(name+"/")); entries == nil || lacksLabs {
		return nil, cmp.Or[error](err, Unasked(name+"/"))
	}
	kinds := map[string]Kind{}
	for inside, e := range entries {
		if kinds[inside] = e.Kind; e.Kind == Forbidden {
			kinds[inside] = File
		}
	}
	return kinds, nil
}

// Open is told of each file that the program opens.
func (t *Tree) Open(name string) {
	if t.recorder != nil {
		t.recorder.opened[name] = true
	}
}

// Replace is told that the program has put a file of its own in the place of one that it has not read.
func (t *Tree) Replace(name string) {
	if t.recorder != nil {
		delete(t.recorder.opened, name)
		t.recorder.OldOutputs[name] = true
	}
}

// NoteEmptied is told that the program's first use of a path is to write a file there from its start.
func (t *Tree) NoteEmptied(name string) {
	if t.recorder != nil {
		t.recorder.Emptied = append(t.recorder.Emptied, name)
	}
}

// Sent returns the paths of the files whose contents travel, in order.
func (t *Tree) Sent() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.Entries)), func(name string) bool { return !t.Entries[name].Sent })
}
