package batchfile

import (
	"errors"
	"strconv"
	"time"
)

// A Leg is the length of a batch's legs: a time, or a number of steps. The zero Leg cuts no run. It can be a flag's value.
type Leg struct {
	Time  time.Duration
	Steps uint64
}

// Set reads a length such as "90m" or "5000".
func (l *Leg) Set(text string) error {
	steps, _ := strconv.ParseInt(text, 10, 64)
	length, _ := time.ParseDuration(text)
	if steps < 1 && length < time.Millisecond {
		return errors.New("a leg is a time, such as 90m, or a number of steps")
	}
	*l = Leg{length, uint64(steps)}
	return nil
}

func (l Leg) String() string {
	switch {
	case l.Steps > 0:
		return strconv.FormatUint(l.Steps, 10)
	case l.Time > 0:
		return l.Time.String()
	}
	return ""
}

// Type is what a flag's help calls it.
func (Leg) Type() string { return "LENGTH" }

// MarshalText implements [encoding.TextMarshaler].
func (l Leg) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// LegOf returns the length of leg that a file's jobs ask for, which must be the same for all.
func LegOf(jobs []Job, path string) (Leg, error) {
	for _, job := range jobs {
		if job.Leg != jobs[0].Leg {
			return Leg{}, &Error{path, job.Line, errors.New(`its "leg" differs from the first job's: give all the same, or submit with --leg`)}
		}
	}
	return jobs[0].Leg, nil
}
