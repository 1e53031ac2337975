package folder

import "time"

// A file's time is 64 bits of nanoseconds since 1970, which reach only from 1677 to 2262. But a model may date a file by its own year.
// So near each end of that range, some numbers count whole seconds instead. Dates keep their order, for 34,000 years each way.
const (
	lastPlainSecond = (1<<63 - 1<<50) / int64(time.Second)
	lastPlain       = lastPlainSecond * int64(time.Second)
	farSeconds      = 1 << 40
)

// Nanoseconds returns the time that a file has for a date. A file system may be given that as it is, and gives the same back.
func Nanoseconds(date time.Time) int64 {
	const reach = lastPlainSecond + farSeconds/int64(time.Second) + 1
	switch seconds := date.Unix(); {
	case seconds > reach:
		return lastPlain + min(seconds-lastPlainSecond, farSeconds)
	case seconds < -reach:
		return -lastPlain + max(seconds+lastPlainSecond, -farSeconds)
	}
	return date.UnixNano()
}

// Date is the reverse of [Nanoseconds].
func Date(nanoseconds int64) time.Time {
	switch {
	case nanoseconds > lastPlain:
		return time.Unix(lastPlainSecond+(nanoseconds-lastPlain), 0)
	case nanoseconds < -lastPlain:
		return time.Unix(-lastPlainSecond+(nanoseconds+lastPlain), 0)
	}
	return time.Unix(0, nanoseconds)
}

// A Timespec is a date as Linux has it.
type Timespec struct{ Seconds, Nanoseconds uint64 }

// Dates are those that a job has given one of its files. Only that job sees them.
type Dates struct {
	// IsSet is false until it has.
	IsSet    bool
	Accessed Timespec
	// Changed is the last such date of its contents, with all that [Nanoseconds] drops.
	Changed Timespec
}

// SetDates is like [Folder.SetID]. A change to the contents keeps them.
func (f *Folder) SetDates(name string, d Dates) error {
	return f.relabel(name, d.Accessed.Seconds<<30^d.Accessed.Nanoseconds, false, func(e *entry) { e.dates = d })
}
