package home

import (
	"cmp"
	"fmt"
	"os"
	"os/user"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A Session is who ran the command, and on how many cores. A job gets these facts as they are, because a model or
// a library may use any of them without asking for a file.
type Session struct {
	// Variables are those that travel without being named, in order. See [IsOfSession].
	Variables []string `json:"variables,omitzero"`
	UserID    uint32   `json:"user_id,omitzero"`
	GroupID   uint32   `json:"group_id,omitzero"`
	// Cores is how many the machine has, and UsableCores on how many of them the command could run.
	Cores       int   `json:"cores"`
	UsableCores int   `json:"usable_cores"`
	Parts       Parts `json:"parts,omitzero"`
	// Machine is nil in the programs of earlier releases.
	Machine *Machine `json:"machine,omitzero"`
}

// A Machine has the facts of a [Session] that no job needs to run again for. The size of memory can change with each boot.
type Machine struct {
	Umask       uint32 `json:"umask"`
	MemoryBytes uint64 `json:"memory_bytes"`
	// HasGroups says that the user has further groups. Which they are travels only if it is asked for: see [Tree.Groups].
	HasGroups bool `json:"has_groups,omitzero"`
	// StackSize is the value of [StackVariable].
	StackSize string `json:"stack_size,omitzero"`
}

// StackVariable sets the size of the stacks of OpenMP's threads. Labs give far more than those need, so a job has [image.Places] for them.
const StackVariable = "OMP_STACKSIZE"

var sizeAndUnit = regexp.MustCompile(`^ *(\d{1,13}) *([BKMG]?)`)

// places has none for a size that is no larger than the usual one.
func (s Session) places() image.Places {
	const usualBytes, leastStacks = 8 << 20, 64
	if s.Machine == nil {
		return image.Places{}
	}
	parts := sizeAndUnit.FindStringSubmatch(strings.ToUpper(s.Machine.StackSize))
	if parts == nil {
		return image.Places{}
	}
	n, _ := strconv.ParseUint(parts[1], 10, 64)
	size := n << (10 * strings.Index("BKMG", cmp.Or(parts[2], "K")))
	if size <= usualBytes {
		return image.Places{}
	}
	return image.PlacesFor(min(max(2*s.Cores, leastStacks), MaxCores), size)
}

var isStackSize = regexp.MustCompile(`^[\w ]{0,32}$`).MatchString

func (m *Machine) isSound() bool { return m.Umask <= 0o777 && isStackSize(m.StackSize) }

// TrialMemoryBytes is the least that a trial may use.
const TrialMemoryBytes = 16 << 30

// MaxCores is as many as the C library's set of cores can hold.
const MaxCores = 1024

var sessionNames = regexp.MustCompile(`^(USER|USERNAME|LOGNAME|HOME|PATH|XDG_(CONFIG|DATA|CACHE)_HOME|VIRTUAL_ENV|CONDA_PREFIX|PYTHONNOUSERSITE|` +
	`LANG|LANGUAGE|LC_(ALL|ADDRESS|COLLATE|CTYPE|IDENTIFICATION|MEASUREMENT|MESSAGES|MONETARY|NAME|NUMERIC|PAPER|TELEPHONE|TIME)|TZ|TZDIR|` +
	`\w+_(NUM|MAX)_THREADS|GOMAXPROCS|OMP_(CANCELLATION|DYNAMIC|MAX_ACTIVE_LEVELS|NESTED|SCHEDULE|THREAD_LIMIT)|MKL_(CBWR|DYNAMIC))$`)

// IsOfSession reports whether a variable says who the user is, where their home and their programs are, or what their locale, time zone or number of threads is.
func IsOfSession(name string) bool { return sessionNames.MatchString(name) }

// isSound keeps a submitter from hiding a variable such as LD_PRELOAD here, where a reviewer does not look for one.
func (s *Session) isSound() bool {
	if s.Machine != nil && !s.Machine.isSound() {
		return false
	}
	return 1 <= s.UsableCores && s.UsableCores <= s.Cores && s.Cores <= MaxCores && s.Parts.areSound() && !slices.ContainsFunc(s.Variables, func(variable string) bool {
		name, _, hasValue := strings.Cut(variable, "=")
		return !hasValue || !IsOfSession(name)
	})
}

// JobsSession returns the tree's session. A program of an earlier release, or one that has had no trial, gets a made-up one.
func (t *Tree) JobsSession() Session {
	if t.Session != nil {
		return *t.Session
	}
	const firstUser = 1000
	s := Session{Variables: []string{"HOME=" + t.Folder, "TZ=UTC0"}, UserID: firstUser, GroupID: firstUser, Cores: 1, UsableCores: 1}
	if t.Away != nil {
		s.Variables[0] = "HOME=" + MadeUpHome
	}
	if t.UTF8 {
		s.Variables = append(s.Variables, "LC_CTYPE=C.UTF-8")
	}
	return s
}

// variable returns the value that a job gets from its session or from the lab's flags.
func (t *Tree) variable(name string) (string, bool) {
	for _, v := range slices.Backward(slices.Concat(t.JobsSession().Variables, t.Variables)) {
		if value, ok := strings.CutPrefix(v, name+"="); ok {
			return value, true
		}
	}
	return "", false
}

// zoneFiles returns where the C library looks for the job's time zone.
func (t *Tree) zoneFiles() []string {
	zone, isSet := t.variable("TZ")
	dir, _ := t.variable("TZDIR")
	switch zone, dir = strings.TrimPrefix(zone, ":"), cmp.Or(dir, zoneDirectory); {
	case !isSet:
		return []string{localZone}
	case path.IsAbs(zone):
		return []string{zone}
	case strings.Contains(zone, ","): // it spells its rules out
		return []string{path.Join(dir, zone), path.Join(dir, "posixrules")}
	}
	return []string{path.Join(dir, cmp.Or(zone, "Universal"))}
}

// UsersFile has only the lab's own user in a job. The names of its colleagues do not travel.
const UsersFile, groupsFile = "/etc/passwd", "/etc/group"

// ownLineOf returns the text that travels in the place of one of those two files.
func ownLineOf(name string) string {
	u, err := user.Current()
	if err != nil { // as in a container that was started with a bare number
		u = &user.User{Username: cmp.Or(os.Getenv("USER"), "twinstep"), HomeDir: os.Getenv("HOME")}
	}
	field := strings.NewReplacer(":", "", "\n", "").Replace
	if name == UsersFile {
		return fmt.Sprintf("%s:x:%d:%d:%s:%s:%s\n", field(u.Username), os.Getuid(), os.Getgid(), field(u.Name), field(u.HomeDir), field(loginShell(u.Username)))
	}
	group, err := user.LookupGroupId(fmt.Sprint(os.Getgid()))
	if err != nil {
		group = &user.Group{Name: u.Username}
	}
	text := fmt.Sprintf("%s:x:%d:\n", field(group.Name), os.Getgid())
	further, _ := os.Getgroups()
	for _, id := range further {
		name := "#" // which makes a comment of one that has no name, or a line already
		if group, err := user.LookupGroupId(fmt.Sprint(id)); err == nil && id != os.Getgid() {
			name = field(group.Name)
		}
		text += fmt.Sprintf("%s:x:%d:%s\n", name, id, field(u.Username))
	}
	return text
}

// Groups returns the user's further groups, which follow the first line of the list that travels.
func (t *Tree) Groups() (ids []uint32, err error) {
	const mostBytes = 1 << 20
	if labs := t.JobsSession().Machine; labs == nil || !labs.HasGroups {
		return nil, nil
	}
	var e *Entry
	if _, err = Follow(groupsFile, true, t.Find); err == nil {
		e, err = t.Find(groupsFile)
	}
	if _, isHidden := err.(Obstacle); isHidden || err == nil && e.Kind != File {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	text := make([]byte, min(e.Size, mostBytes))
	n, err := t.ReadAt(groupsFile, text, 0)
	_, further, _ := strings.Cut(string(text[:n]), "\n")
	for line := range strings.Lines(further) {
		var id uint32
		_, rest, _ := strings.Cut(line, ":x:")
		fmt.Sscanf(rest, "%d", &id)
		ids = append(ids, id)
	}
	return ids, err
}

// loginShell takes SHELL for a user who is in no file, since a login sets it from the same record.
func loginShell(username string) string {
	users, _ := os.ReadFile(UsersFile)
	for line := range strings.Lines(string(users)) {
		if fields := strings.Split(line, ":"); fields[0] == username {
			return fields[len(fields)-1]
		}
	}
	return cmp.Or(os.Getenv("SHELL"), "/bin/sh")
}

// MadeUpHome is the HOME that earlier releases gave a job. They recorded the lab's own only as an [Away]. What a job writes there is in its folder.
const MadeUpHome = "/twinstep-home"

// Away has checksums, in order: of the names in the lab's home, and of the paths there at which the trial found nothing.
type Away struct {
	Names []uint32 `json:"names,omitzero"`
	Tried []uint32 `json:"tried,omitzero"`
	// Unlisted says that the home could not be listed, so it may have any name.
	Unlisted bool `json:"unlisted,omitzero"`
	// HasGiven says that the trial has looked in its home for something that it was given.
	HasGiven bool `json:"has_given,omitzero"`
}

// InMadeUpHome returns the rest of an absolute path in that home, or "" for any other path. It returns an error
// if the job would be told that the lab's home lacks what it may have had.
func (t *Tree) InMadeUpHome(name string) (below string, err error) {
	if t.Away == nil {
		return "", nil
	}
	below, inHome := strings.CutPrefix(path.Clean(name), MadeUpHome+"/")
	if !inHome {
		return "", nil
	}
	first, _, _ := strings.Cut(below, "/")
	_, isThere := slices.BinarySearch(t.Away.Names, checksum(first))
	if _, wasTried := slices.BinarySearch(t.Away.Tried, checksum(below)); (isThere || t.Away.Unlisted) && !wasTried {
		return "", Unasked("~/" + below)
	}
	return below, nil
}
