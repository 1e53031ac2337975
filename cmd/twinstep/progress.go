package main

import (
	"fmt"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/term"

	"github.com/twinstep/twinstep/client"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	rateSamples     = 600 // of a night, the last ten minutes
	maxBarColumns   = 30
	minLineInterval = 5 * time.Second
	maxLineInterval = 5 * time.Minute
)

// A progress shows a batch advancing on standard error: as a bar on a terminal,
// and otherwise as lines that grow rarer, so that a night's log stays short.
type progress struct {
	samples  []sample
	began    time.Time
	nextLine time.Time
}

type sample struct {
	at    time.Time
	ended uint32
}

func (p *progress) show(b *pb.Batch) {
	now := time.Now()
	text := p.describe(b, now)
	if escapes[os.Stderr] {
		columns, _, err := term.GetSize(int(os.Stderr.Fd()))
		if err != nil || columns < 2 {
			columns = 80
		}
		// A line that wraps cannot be redrawn.
		text = text[:min(len(text), columns-1)]
		room := min(columns-2-utf8.RuneCountInString(text), maxBarColumns)
		fmt.Fprint(os.Stderr, clearLine, bar(client.Ended(b), b.Jobs, room), text)
		return
	}
	if p.began.IsZero() {
		p.began, p.nextLine = now, now.Add(minLineInterval)
	}
	if now.After(p.nextLine) {
		note("%s: %s", b.Name, text)
		p.nextLine = now.Add(min(max(now.Sub(p.began)/4, minLineInterval), maxLineInterval))
	}
}

// describe takes a sample, and says how far the batch is and how fast it goes.
func (p *progress) describe(b *pb.Batch, now time.Time) string {
	ended := client.Ended(b)
	p.samples = append(p.samples[max(0, len(p.samples)-rateSamples):], sample{now, ended})
	text := fmt.Sprintf("%d%%  %d/%d", percent(b), ended, b.Jobs)
	if first := p.samples[0]; ended > first.ended && now.After(first.at) {
		perSecond := float64(ended-first.ended) / now.Sub(first.at).Seconds()
		left := time.Duration(float64(b.Jobs-ended)/perSecond+1) * time.Second
		text += fmt.Sprintf("  %s  %s left", rate(perSecond), brief(left))
	}
	if lost := ended - b.Accepted; lost > 0 {
		text += fmt.Sprintf("  %d not accepted", lost)
	}
	if b.OpenDisputes > 0 {
		text += "  " + count(b.OpenDisputes, "dispute")
	}
	return text
}

func percent(b *pb.Batch) uint64 { return 100 * uint64(client.Ended(b)) / uint64(max(b.Jobs, 1)) }

func rate(perSecond float64) string {
	switch {
	case perSecond >= 1:
		return fmt.Sprintf("%.1f jobs/s", perSecond)
	case perSecond*60 >= 1:
		return fmt.Sprintf("%.1f jobs/min", perSecond*60)
	}
	return fmt.Sprintf("%.1f jobs/h", perSecond*3600)
}

func bar(done, total uint32, columns int) string {
	if columns < 5 {
		return ""
	}
	full := min(columns*int(done)/int(max(total, 1)), columns)
	return paint(os.Stderr, green, strings.Repeat("█", full)) + paint(os.Stderr, faint, strings.Repeat("░", columns-full)) + " "
}

// eraseProgress makes room for an ordinary line.
func eraseProgress() {
	if escapes[os.Stderr] {
		fmt.Fprint(os.Stderr, clearLine)
	}
}
