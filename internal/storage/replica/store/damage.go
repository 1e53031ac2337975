package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinstep/twinstep/internal/notify"
)

// ErrDamaged means that a file no longer holds what was written to it. Unlike a
// full disk, that does not pass, so the directory is marked and never opens again.
var ErrDamaged = errors.New("damaged")

// ErrMarked is the ErrDamaged of a directory that was marked before this Open. Nothing
// in it has been opened, so it may be set aside. After any other failure, Pebble may
// still be at work in the directory for as long as the process lives.
var ErrMarked = fmt.Errorf("marked as %w", ErrDamaged)

// damageMark is the file that marks a damaged directory. It holds the reason.
const damageMark = "DAMAGED"

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, args...))
}

// markDamaged reports whether it could. If not, the next start must find the damage again.
func (d *Disk) markDamaged(reason error) bool {
	file, err := d.fs.Create(d.fs.PathJoin(d.dir, damageMark), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = io.WriteString(file, reason.Error())
		err = errors.Join(err, file.Sync(), file.Close(), syncDir(d.fs, d.dir))
	}
	if err != nil {
		d.logger.Warn("cannot mark the directory as damaged", "error", err)
	}
	return err == nil
}

// refuseIfMarked repeats what markDamaged wrote, if it did.
func (d *Disk) refuseIfMarked() error {
	file, err := d.fs.Open(d.fs.PathJoin(d.dir, damageMark))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	reason, _ := io.ReadAll(file)
	return fmt.Errorf("%s is %w (%s)", d.dir, ErrMarked, reason)
}

func syncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// readFailure classifies an error from reading files that exist. Pebble marks only
// some damage as corruption: a bad OPTIONS file, for example, is a plain error. So
// everything counts as damage except what the system blames on something else, such
// as a full disk, a permission or a limit on open files.
func readFailure(err error) error {
	errno, fromSystem := errors.AsType[syscall.Errno](err)
	if err == nil || errors.Is(err, ErrDamaged) || fromSystem && errno != syscall.EIO && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return damaged("%w", err)
}

// SetAside renames a damaged directory, so that the node can start on an empty one.
func SetAside(fs vfs.FS, dir string) error {
	if err := fs.Rename(dir, AsideDir(dir)); err != nil {
		return err
	}
	return syncDir(fs, fs.PathDir(dir))
}

// AsideDir is where SetAside puts dir.
func AsideDir(dir string) string { return dir + ".damaged" }

// Scrub reads every table of the log and the state from the disk, past Pebble's
// cache, and checks its checksums. It fails the disk if one is damaged. Old results may
// lie unread for years, and their copies would otherwise rot one by one unnoticed.
func (d *Disk) Scrub(ctx context.Context, bytesPerSecond float64) error {
	for name, db := range map[string]*pebble.DB{logDir: d.Log.db, stateDir: d.State.db} {
		levels, err := db.SSTables()
		if err != nil {
			return err
		}
		for _, level := range levels {
			for _, table := range level {
				path := d.fs.PathJoin(d.dir, name, table.BackingSSTNum.String()+".sst")
				switch err := d.checkTable(ctx, path); {
				case errors.Is(err, ErrDamaged):
					return d.fail(fmt.Errorf("%w, in %s", err, path))
				case err != nil:
					return err
				}
				if !notify.Sleep(ctx, time.Duration(float64(table.Size)/bytesPerSecond*float64(time.Second))) {
					return ctx.Err()
				}
			}
		}
	}
	return nil
}

func (d *Disk) checkTable(ctx context.Context, path string) error {
	file, err := d.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // a compaction has replaced it since it was listed
	} else if err != nil {
		return err
	}
	var readable objstorage.Readable
	if readable, err = sstable.NewSimpleReadable(file); err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.WithoutCancel(ctx), readable, d.State.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(readFailure(err), readable.Close())
	}
	return errors.Join(readFailure(table.ValidateBlockChecksums()), table.Close())
}
