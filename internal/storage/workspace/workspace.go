// Package workspace gives a command a hidden folder for what it has not finished. The command removes
// that when it ends. If it is killed or interrupted, the next one takes the folder over, and can go on with what is there.
package workspace

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/gofrs/flock"
)

const (
	// LockName is that of the file by which a folder is locked.
	LockName = ".twinstep-lock"
	// RecordName is that of the file which says where the outputs in a folder have come from.
	RecordName = ".twinstep-outputs"
	// IncompleteMark is in the name of a folder that lacks some of a batch's outputs.
	IncompleteMark = ".incomplete-twinstep-"
	// StalePrefix begins the name of a folder into which older files are moved.
	StalePrefix = ".stale-twinstep-"
)

var bookkeeping = regexp.MustCompile(`^\.(?:(?:stale|partial)-(\d{5,10})|stale-twinstep-\d+|partial-(\w+-)?[A-Z2-7]{26}|twinstep-(lock|outputs|exec\.json)(\.new-\w+)?)$|\.incomplete-twinstep-[0-9a-f]{8}$`)

// IsBookkeeping reports whether a name is one that twinstep makes beside outputs. No job is given those,
// since they hold outputs that are wrong, old or unfinished. A name that only begins alike is the lab's own.
func IsBookkeeping(name string) bool {
	match := bookkeeping.FindStringSubmatch(name)
	if match == nil || match[1] == "" {
		return match != nil
	}
	// Earlier releases used a bare random number, where a lab would write a date.
	_, notADate := time.Parse("2006010215"[:len(match[1])&^1], match[1])
	return notADate != nil || match[1][:2] != "19" && match[1][:2] != "20"
}

// IsRecord reports whether a name is bookkeeping that holds no output.
func IsRecord(name string) bool { return strings.HasPrefix(name, ".twinstep-") && IsBookkeeping(name) }

// ReadInputs lists what a job is given of a directory.
func ReadInputs(dir string) ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(dir)
	return slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return IsBookkeeping(e.Name()) }), err
}

// ErrInUse means that another process has locked a folder.
var ErrInUse = errors.New("another twinstep command is saving its outputs there")

// Open returns a folder in dir that no other process is using. It is one that an earlier command has left under this name, if there is any.
// release removes it, and all abandoned ones of its name. With keep, it leaves a folder that has any file for the next command.
func Open(dir, name string) (path string, release func(keep bool), err error) {
	prefix := ".partial-" + name + "-"
	path, unlock := abandoned(dir, prefix)
	for unlock == nil { // another command may find it before it is locked
		path = filepath.Join(dir, prefix+rand.Text())
		if unlock, err = Lock(path); err != nil && err != ErrInUse {
			return "", nil, err
		}
	}
	return path, func(keep bool) {
		if keep && hasFiles(path) {
			unlock()
			return
		}
		for unlock != nil {
			os.RemoveAll(path)
			unlock()
			os.Remove(filepath.Join(path, LockName)) // Windows removes no file that is open
			if os.Remove(path); exists(path) {
				return
			}
			path, unlock = abandoned(dir, prefix)
		}
	}, nil
}

func hasFiles(dir string) bool {
	return fs.ErrExist == filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && entry.Name() != LockName {
			return fs.ErrExist
		}
		return nil
	})
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// abandoned locks a folder whose command has gone. Where there are no locks, it cannot know of any.
func abandoned(dir, prefix string) (path string, unlock func()) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if path = filepath.Join(dir, entry.Name()); entry.IsDir() && strings.HasPrefix(entry.Name(), prefix) {
			if unlock, err := lock(path); err == nil {
				return path, unlock
			}
		}
	}
	return "", nil
}

// Lock makes a folder, and keeps other commands from locking it until unlock is called or the process ends.
func Lock(dir string) (unlock func(), err error) {
	unlock, err = lock(dir)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.ENOLCK) { // as on Lustre, unless it is mounted with locks
		return func() { os.Remove(filepath.Join(dir, LockName)) }, nil
	}
	return unlock, err
}

func lock(dir string) (unlock func(), err error) {
	path := filepath.Join(dir, LockName)
	for {
		if err := os.MkdirAll(dir, 0o777); err != nil {
			return nil, err
		}
		lock := flock.New(path, flock.SetFlag(os.O_CREATE|os.O_RDWR), flock.SetPermissions(0o666))
		if locked, err := lock.TryLock(); err != nil {
			return nil, err
		} else if !locked {
			return nil, ErrInUse
		}
		// The last holder may have removed the file after we opened it.
		held, err := lock.Stat()
		isHeld := func() bool { named, _ := os.Stat(path); return os.SameFile(held, named) }
		if err != nil || isHeld() {
			return func() {
				if isHeld() {
					os.Remove(path)
				}
				lock.Close()
			}, err
		}
		lock.Close()
	}
}
