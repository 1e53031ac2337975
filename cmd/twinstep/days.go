package main

import (
	"errors"
	"strconv"
	"strings"
	"time"
)

// A days is a flag's duration that also takes a whole number of days, as in 90d.
type days time.Duration

func (d *days) Type() string { return "duration" }

func (d *days) String() string {
	if *d == 0 {
		return "" // so that the help shows no default
	}
	return time.Duration(*d).String()
}

func (d *days) Set(text string) error {
	span, err := time.ParseDuration(text)
	if digits, ok := strings.CutSuffix(text, "d"); ok {
		var n uint64
		n, err = strconv.ParseUint(digits, 10, 16)
		span = time.Duration(n) * 24 * time.Hour
	}
	if err != nil {
		return errors.New("write it like 90d, 8h or 1h30m")
	}
	*d = days(span)
	return nil
}
