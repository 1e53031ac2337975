package worker

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
	_ "time/tzdata" // a small container has no zone files

	"github.com/dustin/go-humanize"
	"github.com/gofrs/flock"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
)

// A person and a worker talk through two files in its directory. That needs no open port and no
// cluster, works the same on every system, and lets a pause outlast a reboot.
const (
	lockFile, statusFile, pauseFile = "lock", "status.json", "paused"

	// A follower that waits for a release holds a lock on this file.
	waitingFile = "waiting.lock"

	// The file of a pause holds this word if the work in hand is to be handed back.
	handBackWord = "now"

	// ControlPeriod is how often a worker looks for a pause, and writes its status if that has changed.
	ControlPeriod = time.Second
)

// Controls say when a worker asks for work. It finishes what it has been given whatever they say.
type Controls struct {
	Hours Hours
	// DailyUploadBytes ends the day's work once so much has been sent. Zero means no limit.
	DailyUploadBytes uint64
}

// Hours are a part of each day, in local time. The zero value is the whole day.
type Hours struct{ from, to string } // as in clockLayout, so they compare as times do

const clockLayout = "15:04"

// Set reads a flag such as 22:00-07:30, or 9-17.
func (h *Hours) Set(text string) error {
	from, to, _ := strings.Cut(text, "-")
	if h.from, h.to = parseClock(from), parseClock(to); h.from == "" || h.to == "" || h.from == h.to {
		return errors.New("want two different times of day, such as 22:00-07:00")
	}
	return checkZone(os.Getenv("TZ"), time.Local)
}

// A TZ such as UTC0 is UTC, whether or not it can be loaded.
var meansUTC = regexp.MustCompile(`^(:?(UTC)?|[A-Za-z]{3,}[+-]?0[0:]*|:?/etc/localtime)$`)

// checkZone refuses a TZ in whose place Go has silently taken UTC.
func checkZone(tz string, local *time.Location) error {
	if local.String() == "UTC" && !meansUTC.MatchString(tz) {
		return fmt.Errorf("TZ=%s names no known time zone: set it to one such as Europe/Oslo", tz)
	}
	return nil
}

func parseClock(text string) string {
	if !strings.Contains(text, ":") {
		text += ":00"
	}
	t, err := time.Parse(clockLayout, strings.Replace(text, "24:00", "00:00", 1))
	if err != nil {
		return ""
	}
	return t.Format(clockLayout)
}

func (h Hours) String() string { return strings.Trim(h.from+"-"+h.to, "-") }

// Type names the flag's value in the help.
func (Hours) Type() string { return "FROM-TO" }

func (h Hours) include(t time.Time) bool {
	now := t.Format(clockLayout)
	if h.from < h.to {
		return h.from <= now && now < h.to
	}
	return h.from <= now || now < h.to
}

// Status is what a worker tells its owner.
type Status struct {
	Name string `json:"name"`
	// State is waiting, stopped, paused, outside-hours, over-cap, offline, working or idle, whichever comes first in that list.
	State string `json:"state"`
	// Reason says why it gets no work, or less than it could do.
	Reason string `json:"reason,omitempty"`
	// NoJail says why it cannot run a lab's executables.
	NoJail string `json:"no_jail,omitempty"`
	workerside.Activity
	Slots            int    `json:"slots"`
	Hours            string `json:"hours,omitempty"`
	DailyUploadBytes uint64 `json:"daily_upload_bytes,omitempty"`

	// These count on from one start to the next. CoreHours is the time of the finished Runs.
	Runs      int     `json:"runs"`
	CoreHours float64 `json:"core_hours"`
	// SentBytes is what it has sent on that Day.
	Day       string `json:"day"`
	SentBytes uint64 `json:"sent_bytes"`
}

// The states that callers tell apart.
const (
	Waiting = "waiting" // for a release to follow
	Stopped = "stopped"
	Paused  = "paused"
)

// ReadStatus returns what the worker in a directory last said.
func ReadStatus(dir string) (s Status, err error) {
	text, err := os.ReadFile(filepath.Join(dir, statusFile))
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	if err != nil {
		return Status{}, err
	}
	lock := flock.New(filepath.Join(dir, lockFile))
	defer lock.Close()
	if free, _ := lock.TryRLock(); free {
		if s.State != Stopped { // it was killed
			s.State, s.Reason = Stopped, ""
		}
		if s.Activity = (workerside.Activity{}); s.Reason == "" && readPause(dir) != workerside.NotPaused {
			s.Reason = "it will still be paused when it starts"
		}
	}
	waiting := flock.New(filepath.Join(dir, waitingFile), flock.SetFlag(os.O_RDONLY))
	defer waiting.Close()
	if free, err := waiting.TryRLock(); s.State == Stopped && err == nil && !free {
		s.State, s.Reason = Waiting, "the cluster has another version, and it waits for a release that it can accept; its log says more"
	}
	return s, nil
}

// MarkWaiting has [ReadStatus] tell a follower that is between two calls of [Run] from a worker that has stopped.
func MarkWaiting(dir string) (unmark func()) {
	lock := flock.New(filepath.Join(dir, waitingFile))
	ctx, cancel := context.WithTimeout(context.Background(), time.Second) // ReadStatus holds it for a moment
	defer cancel()
	lock.TryLockContext(ctx, time.Millisecond) // if that fails, only the status is wrong
	return func() { lock.Close() }
}

// SetPause tells the worker in a directory to pause or to go on, whether it is running or not.
func SetPause(dir string, kind workerside.Pause) error {
	path := filepath.Join(dir, pauseFile)
	switch kind {
	case workerside.Finishing:
		return os.WriteFile(path, nil, 0o644) // which the worker can read even if root has written it
	case workerside.HandingBack:
		return os.WriteFile(path, []byte(handBackWord), 0o644)
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func readPause(dir string) workerside.Pause {
	switch text, err := os.ReadFile(filepath.Join(dir, pauseFile)); {
	case errors.Is(err, fs.ErrNotExist):
		return workerside.NotPaused
	case string(text) == handBackWord:
		return workerside.HandingBack
	}
	return workerside.Finishing
}

// A controller holds a worker to its owner's wishes, and keeps its status.
type controller struct {
	w *worker
	// earlier is the status at the end of the worker's last life, and saved is the one on disk.
	earlier, status, saved Status
}

func newController(w *worker) *controller {
	c := &controller{w: w}
	c.earlier, _ = ReadStatus(w.cfg.Dir) // if that is lost, the counts start again
	c.status = Status{
		Name: w.cfg.Name, Slots: w.cfg.Slots, Hours: w.cfg.Controls.Hours.String(), DailyUploadBytes: w.cfg.Controls.DailyUploadBytes,
		Day: c.earlier.Day, SentBytes: c.earlier.SentBytes,
	}
	return c
}

func (c *controller) keepUpdating() {
	for notify.Sleep(c.w.ctx, ControlPeriod) {
		c.update(time.Now())
	}
}

// wish returns the pause that the owner wants now and, unless that is none, the state and the reason.
func (c *controller) wish(now time.Time) (kind workerside.Pause, state, reason string) {
	switch controls, kind := c.w.cfg.Controls, readPause(c.w.cfg.Dir); {
	case kind != workerside.NotPaused:
		return kind, Paused, "you have paused it, and `twinstep worker resume` ends that"
	case !controls.Hours.include(now):
		return workerside.Finishing, "outside-hours", "it is outside its --hours until " + controls.Hours.from
	case controls.DailyUploadBytes > 0 && c.status.SentBytes >= controls.DailyUploadBytes:
		return workerside.Finishing, "over-cap", fmt.Sprintf("it has sent the %s that --upload allows in a day, and goes on at midnight", humanize.Bytes(controls.DailyUploadBytes))
	}
	return workerside.NotPaused, "", ""
}

func (c *controller) update(now time.Time) {
	w, s := c.w, &c.status
	if day := now.Format(time.DateOnly); day != s.Day {
		s.Day, s.SentBytes = day, 0
	}
	s.SentBytes += w.sentBytes.Swap(0)
	s.NoJail = ""
	if err := w.cfg.Programs.NoJail(); err != nil {
		s.NoJail = err.Error()
	}
	kind, state, reason := c.wish(now)
	if state != "" && state != s.State {
		w.cfg.Log.Info("the worker takes no more work for now", "reason", reason)
	}
	w.tell(func(now time.Time) { w.planner.SetPause(now, kind) })

	w.mu.Lock()
	s.Activity, s.Runs, s.CoreHours = w.planner.Activity(), c.earlier.Runs+w.tally.runs, c.earlier.CoreHours+w.tally.computed.Hours()
	switch {
	case state != "":
		s.State, s.Reason = state, reason
	case w.heard == nil:
		s.State, s.Reason = "offline", fmt.Sprint("it has no coordinator for now: ", cmp.Or(w.outage, errors.New("it is dialling one")))
	case s.Running+s.Queued+s.SetAside > 0:
		s.State, s.Reason = "working", w.heard.Notice
	case s.Trouble != "":
		s.State, s.Reason = "idle", "it is resting after this trouble: "+s.Trouble
	default:
		s.State, s.Reason = "idle", cmp.Or(w.heard.Notice, w.heard.Idle)
	}
	w.mu.Unlock()
	c.save()
}

// stop saves the last counts, and why the cluster has refused the worker, if it has.
func (c *controller) stop(refusal error) {
	c.update(time.Now())
	if c.status.State, c.status.Reason = Stopped, ""; refusal != nil {
		c.status.Reason = refusal.Error()
	}
	c.save()
}

// save writes the status if it has changed. An idle worker's signs of life alone are not worth a write.
func (c *controller) save() {
	const notableBytes = 64 << 10
	unchanged := c.saved
	if c.status.SentBytes-c.saved.SentBytes < notableBytes {
		unchanged.SentBytes = c.status.SentBytes
	}
	if c.status == unchanged {
		return
	}
	// It is not synced: a worker has better things to do with its disk every second.
	text, _ := json.Marshal(c.status)
	path := filepath.Join(c.w.cfg.Dir, statusFile)
	if os.WriteFile(path+".new", text, 0o600) == nil && os.Rename(path+".new", path) == nil {
		c.saved = c.status
	}
}

// metered counts the bytes that an upload reads.
type metered struct {
	io.ReaderAt
	by *worker
}

func (m metered) ReadAt(p []byte, offset int64) (int, error) {
	n, err := m.ReaderAt.ReadAt(p, offset)
	m.by.sentBytes.Add(uint64(n))
	m.by.uploadedBytes.Add(uint64(n))
	return n, err
}
