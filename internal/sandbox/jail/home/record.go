package home

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"debug/elf"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"unicode/utf8"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/storage/secret"
	"github.com/twinstep/twinstep/internal/storage/workspace"
)

// A Recorder answers a trial's questions from this machine, and keeps the answers in its tree.
// It only ever reads, so a trial can neither litter nor damage the lab's files.
type Recorder struct {
	*Tree
	Options

	// Changed is set when a run that began now would be told something else than this one was.
	Changed bool
	// HasSettled, if set, reports whether the files so far are known to be all that a pass with its libraries in place would read.
	HasSettled func() bool
	// OldOutputs are the files that the trial has replaced, and their likes. Their entries travel, and their contents only if they are read.
	OldOutputs map[string]bool
	// Emptied are the paths at which it did not matter to the trial whether there was a file.
	Emptied []string
	// PlainFiles are the paths of those among [Tree.Unsent].
	PlainFiles []string
	// ReplacedMPI says that our MPI, or our mpirun, travels in place of the lab's.
	ReplacedMPI bool

	// ReadVariables are those that the trial has asked for by name, and that a job does not get.
	ReadVariables []string
	// copied are those that it has gone through, all at once.
	copied []string

	touched []string        // the withheld variables that this pass has read
	hooked  map[string]Hook // by executable, what this pass has shown
	isEmpty func(variable string) bool
	// onlyLoaded says that the last pass has changed nothing but the libraries.
	onlyLoaded bool
	// awaitsLayout says that this pass has put a question off to the next.
	awaitsLayout bool
	isAhead      bool // see ahead.go
	// assumesPython is for a recorder that has had no trial.
	assumesPython bool
	opened        map[string]bool
	sentBytes     uint64
	// links says where each link that the trial has met leads in the end.
	links map[string]string
	// byPath says where a PATH that the lab has named leads, for the command and its interpreters.
	byPath map[string]string
	// linkages are by path, and hasNewCode says that the programs may have changed since those were compared. See binding.go.
	linkages   map[string]*linkage
	hasNewCode bool
	// leftOut are names by their directory. See leftout.go.
	leftOut map[string]map[string]Kind
}

// AsSent returns the tree as a job has it. To ask that adds no entry, which after [Recorder.NoteUnsent] would make a directory seem empty.
func (r *Recorder) AsSent() *Tree {
	sent := *r.Tree
	sent.recorder = nil
	return &sent
}

// Snapshot is [Recorder.AsSent] for use while the trial goes on. It shares only the files' contents, which never change.
func (r *Recorder) Snapshot() (*Tree, error) {
	text, err := json.Marshal(r.Tree)
	sent := new(Tree)
	if err := cmp.Or(err, json.Unmarshal(text, sent)); err != nil {
		return nil, err
	}
	for name, e := range r.Entries {
		if copied := sent.Entries[name]; copied != nil {
			copied.Data = e.Data
		}
	}
	return sent, nil
}

// NeedsNoOtherPass is for one that has reached its end, and has changed something.
func (r *Recorder) NeedsNoOtherPass() bool {
	return r.onlyLoaded && r.HasSettled != nil && r.HasSettled()
}

// Options say what may be sent.
type Options struct {
	// Hidden are absolute paths at which the program is to find nothing.
	Hidden []string
	// HiddenNames are globs. The program finds nothing with such a name in its folder, or in a directory that is linked there.
	HiddenNames []string
	Root
	// MaxBytes bounds the files that are not stored. MaxInputBytes, if set, bounds each file of data in the folder.
	MaxBytes, MaxInputBytes uint64
}

// installed matches the top directory of some installed software.
var installed = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(.*/(site|dist)-packages/[^/]+|.*/lib/python[23][^/]*|/usr/(lib|lib64|share)/[^/]+|/(usr/)?lib(64)?)/`)
})

// Package returns the directory of the installed software that a path belongs to, or "" if it is the lab's own.
func Package(name string) string { return installed().FindString(name) }

// A Refusal is a file that the trial has read, and that cannot be sent.
type Refusal struct {
	Path, Why string
	TooLarge  bool
}

func (r *Refusal) Error() string { return fmt.Sprintf("it reads %s, which %s", r.Path, r.Why) }

func (r *Recorder) find(name string) (*Entry, error) {
	if name != "/" {
		if parent, err := r.Find(path.Dir(name)); err != nil || parent.Kind != Directory {
			return missing, err
		}
	}
	if !utf8.ValidString(name) {
		return nil, &Refusal{Path: fmt.Sprintf("%q", name), Why: "has a name that is not UTF-8"}
	}
	e, _, err := r.describe(name)
	if err != nil {
		return nil, err
	}
	r.putBack(path.Dir(name), path.Base(name))
	if r.Entries[name] = e; e.Kind == Link && r.HostPath(name) == name {
		if end, err := filepath.EvalSymlinks(name); err == nil {
			r.links[name] = end
		}
	} else if e.Kind == File {
		if text, ok := r.standIn(name); ok { // its size must be the new one from the start
			e.Sent, e.Data, e.Size = true, text, uint64(len(text))
		}
	}
	return e, nil
}

// describe makes a new entry. It also returns what this machine has said of a file or a directory.
func (r *Recorder) describe(name string) (*Entry, fs.FileInfo, error) {
	e := &Entry{Kind: Missing}
	info, err := r.Root.lstat(name)
	switch {
	case r.Hides(name):
	case errors.Is(err, fs.ErrPermission):
		e.Kind = Forbidden
	case errors.Is(err, syscall.EIO), errors.Is(err, syscall.ESTALE): // it may well be there
		return nil, nil, &Refusal{Path: name, Why: fmt.Sprintf("could not be looked at (%v)", errors.Unwrap(err))}
	case err != nil:
	case info.IsDir():
		e.Kind, e.Time = Directory, folder.Nanoseconds(info.ModTime())
		// A folder that the lab cannot write to at all is only the source of a job's.
		e.ReadOnly = !r.isWritable(name) && (!Within(r.Folder, name) || isWritable(r.Folder))
		e.Foreign = e.ReadOnly && (r.HostPath(name) != name || !isOwn(info))
		e.Unreadable = !r.leadsToBound(name) && isUnreadable(r.HostPath(name))
		if mode := DirectoryMode(info); mode != 0o755 && Within(r.Folder, name) && isWritable(r.Folder) {
			e.Mode = mode
		}
	case info.Mode()&fs.ModeSymlink != 0:
		e.Kind, e.Time = Link, folder.Nanoseconds(info.ModTime())
		if e.Target, err = os.Readlink(r.HostPath(name)); err != nil {
			return nil, nil, err
		}
	default:
		e = &Entry{Kind: File, Size: uint64(info.Size()), Time: folder.Nanoseconds(info.ModTime()), Executable: info.Mode()&0o111 != 0}
		if Within(r.Folder, name) {
			e.Inode, e.Links = sharedInode(info)
			e.ReadOnly = !isOwn(info) && !isWritable(name) && isWritable(r.Folder)
			if mode := uint32(info.Mode().Perm()); mode != 0o644 && mode != 0o755 {
				e.Mode = mode
			}
		} else {
			e.ReadOnly = !r.isWritable(name)
		}
		e.IsPipe = info.Mode()&fs.ModeNamedPipe != 0
		e.Unreadable = info.Mode().IsRegular() && isUnreadable(r.HostPath(name))
	}
	if e.Kind == File {
		dateStandIn(name, e)
	}
	return e, info, nil
}

// DirectoryMode returns a mode as Linux has it, with the bits for setgid and for sticky.
func DirectoryMode(info fs.FileInfo) uint32 {
	mode := uint32(info.Mode().Perm())
	if info.Mode()&fs.ModeSetgid != 0 {
		mode |= 0o2000
	}
	if info.Mode()&fs.ModeSticky != 0 {
		mode |= 0o1000
	}
	return mode
}

// isWritable takes an image to be read-only, as it is in Apptainer. But a directory that the lab has too, such as /root, may be meant for results.
func (r *Recorder) isWritable(name string) bool {
	return (r.HostPath(name) == name || slices.Contains(r.Shared, name)) && isWritable(name)
}

func isUnreadable(name string) bool {
	file, err := os.Open(name)
	file.Close()
	return errors.Is(err, fs.ErrPermission)
}

const largeInRoot = 1 << 20

// send makes a file travel.
func (r *Recorder) send(name string) error {
	e := r.Entries[name]
	if info, err := os.Stat(r.HostPath(name)); err != nil {
		return err
	} else if !info.Mode().IsRegular() {
		return &Refusal{Path: name, Why: "is a pipe or a device"}
	}
	file, err := os.Open(r.HostPath(name))
	if err != nil {
		return err
	}
	defer file.Close()
	room, start := r.MaxBytes, make([]byte, len(elf.ELFMAG))
	if !Within(r.Folder, name) { // the lab's own files come first, since a receipt has the digests only of those in the build
		room /= 2
	}
	if file.ReadAt(start, 0); r.Root.Has(name) && e.Size > largeInRoot && string(start) != elf.ELFMAG { // it is stored in any case
		room = 0
	}
	if r.isAhead && !r.isSoftware(name, start) {
		return Unasked(name)
	}
	why, err := secret.InAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if why = cmp.Or(secret.In(name, nil), why, r.secretByLink(name, maxAliasDepth)); why != "" {
		return &Refusal{Path: name, Why: why}
	}
	switch ours, isReplaced := r.replacementFor(name); {
	case err != nil:
	case r.MaxInputBytes > 0 && e.Size > r.MaxInputBytes && Within(r.Folder, name) && !r.Root.Has(name) && string(start) != elf.ELFMAG:
		return &Refusal{name, "is too large to be part of the program", true}
	case isReplaced:
		e.Data, r.ReplacedMPI = ours, true
	case r.sentBytes+e.Size <= room:
		data := bytes.NewBuffer(make([]byte, 0, e.Size+bytes.MinRead))
		_, err = data.ReadFrom(file)
		e.Data = data.Bytes()
	default:
		whole := sha256.New()
		contents := refOf(io.TeeReader(file, whole))
		e.Sent, e.Size, e.Stored, e.sha256 = true, contents.Size, contents.Root[:], whole.Sum(nil)
		return nil
	}
	if e.Sent = err == nil; e.Sent {
		digest := sha256.Sum256(e.Data)
		e.Size, e.sha256, r.sentBytes = uint64(len(e.Data)), digest[:], r.sentBytes+uint64(len(e.Data))
	}
	return err
}

// The longest of the places for secrets has this many elements, each of which may be a link.
const maxAliasDepth = 3

// secretByLink says why a file must not be sent under one of the names that links give it, or returns "".
func (r *Recorder) secretByLink(name string, depth int) string {
	for link, end := range r.links {
		if depth > 0 && Within(end, name) {
			alias := path.Join(link, strings.TrimPrefix(name, end))
			if why := secret.In(alias, nil); why != "" {
				return fmt.Sprintf("%s, as %s", why, alias)
			} else if why := r.secretByLink(alias, depth-1); why != "" {
				return why
			}
		}
	}
	return ""
}

func (r *Recorder) list(name string) (map[string]Kind, error) {
	if r.isAhead && !r.isSoftware(name, nil) && !(name == r.Folder && isCalledPython(r.Executable)) { // which looks there for modules
		return nil, Unasked(name + "/")
	}
	inside, err := r.readDir(name)
	if errors.Is(err, fs.ErrPermission) {
		return nil, Obstacle(Forbidden)
	} else if err != nil {
		return nil, err
	}
	e := r.Entries[name]
	e.Names = map[string]Kind{}
	for _, entry := range inside {
		full, names, key := path.Join(name, entry.Name()), e.Names, entry.Name()
		if !utf8.ValidString(key) {
			if e.OddNames == nil {
				e.OddNames = map[string]Kind{}
			}
			names, key = e.OddNames, hex.EncodeToString([]byte(key))
		}
		switch known := r.Entries[full]; {
		case known != nil && known.Kind == Missing, r.Hides(full):
		case entry.IsDir():
			names[key] = Directory
		case entry.Type()&fs.ModeSymlink != 0:
			names[key] = Link
		default:
			if names[key] = File; entry.Type()&fs.ModeNamedPipe != 0 {
				r.Note(full) // for its type
			}
		}
	}
	return e.Listing(), nil
}

// locate returns where an absolute path leads, and what is there.
func (r *Recorder) locate(name string) (string, *Entry, error) {
	found, err := Follow(name, true, r.Find)
	if _, blocked := err.(Obstacle); blocked || err == nil && IsMadeUp(found) {
		return name, missing, nil
	} else if err != nil {
		return "", nil, err
	}
	e, err := r.Find(found)
	return found, e, err
}

// NoteLinks records the way to a path.
func (r *Recorder) NoteLinks(name string) error {
	_, _, err := r.locate(name)
	return err
}

// Include records all that a program could ask about a path, and about everything below it but what twinstep keeps beside outputs.
func (r *Recorder) Include(name string) error {
	defer r.chooseBinding()
	return r.include(name, map[string]bool{})
}

func (r *Recorder) include(name string, seen map[string]bool) error {
	name, e, err := r.locate(name)
	if err != nil || seen[name] || e.Unreadable {
		return err
	}
	switch seen[name] = true; e.Kind {
	case File:
		start, err := r.startOf(name)
		if err == nil && name != r.Executable && !e.Library && r.isLibrary(name, start) {
			return r.Load(r.Executable, name)
		}
		return err
	case Directory:
		isUnseen := e.Names == nil && r.Entries[name] == e
		names, err := r.List(name)
		for _, inside := range slices.Sorted(maps.Keys(names)) {
			if workspace.IsBookkeeping(inside) {
				if isUnseen {
					r.leaveOut(name, inside)
				}
			} else if err := r.include(path.Join(name, inside), seen); err != nil {
				return err
			}
		}
		return err
	}
	return nil
}

// Anticipate is for a trial that was cut short. It records what programs commonly need only at
// their end: the files that are open but not yet read, the time zone, and the library with which glibc ends a thread.
func (r *Recorder) Anticipate() error {
	late := slices.Sorted(maps.Keys(r.opened))
	for _, name := range r.zoneFiles() {
		if _, e, err := r.locate(name); err == nil && e.Kind == File {
			late = append(late, name)
		}
	}
	for name, e := range r.Entries {
		if e.Library && path.Base(name) == "libc.so.6" {
			late = append(late, path.Join(path.Dir(name), "libgcc_s.so.1"))
		}
	}
	for _, name := range late {
		if err := r.Include(name); err != nil {
			if _, refused := errors.AsType[*Refusal](err); !refused { // nobody has asked for it yet
				return err
			}
		}
	}
	return nil
}

// IsLabsOwn reports whether a file is no part of any installed software.
func IsLabsOwn(name string) bool {
	return Package(name) == "" && !Within("/usr", name) && !Within("/etc", name)
}

// Note gives a path an entry that no trial has asked for, and reports whether the tree had room for it.
func (r *Recorder) Note(name string) bool {
	if len(r.Entries) >= maxEntries*3/4 {
		return false
	}
	_, err := r.Find(name)
	return err == nil
}
