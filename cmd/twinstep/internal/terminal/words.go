package terminal

import (
	"fmt"
	"strings"
	"time"
)

// Word turns the name of an enum's value, such as OUTCOME_BOTH_WRONG, into the
// Word that people and scripts see: both-wrong.
func Word(value fmt.Stringer, prefix string) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(value.String(), prefix)), "_", "-")
}

// Count writes "1 job" and "2 jobs".
func Count[N int | uint32 | uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// Brief rounds a duration to what a person cares about.
func Brief(d time.Duration) string {
	switch d = max(d, 0); {
	case d < time.Second:
		return d.Round(time.Millisecond).String()
	case d < 10*time.Second:
		return d.Round(100 * time.Millisecond).String()
	case d < time.Hour:
		return d.Round(time.Second).String()
	}
	return strings.TrimSuffix(d.Round(time.Minute).String(), "0s")
}

// Between is Brief for the time between two others.
func Between(fromMs, toMs int64) string { return Brief(time.Duration(toMs-fromMs) * time.Millisecond) }

// Clock writes a moment in local time.
func Clock(unixMs int64) string { return time.UnixMilli(unixMs).Format(time.DateTime) }
