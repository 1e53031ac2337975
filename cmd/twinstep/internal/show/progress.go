package show

import (
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	rateSamples     = 600 // of a night, the last ten minutes
	minLineInterval = 5 * time.Second
	maxLineInterval = 5 * time.Minute
)

// A Progress shows a batch advancing on standard error: as a bar on a terminal,
// and otherwise as lines that grow rarer, so that a night's log stays short.
type Progress struct {
	samples  []sample
	began    time.Time
	nextLine time.Time
	said     map[string]bool // the kinds of wait that have had a line of their own
}

type sample struct {
	at    time.Time
	ended uint32
}

// Update shows how the batch stands now, and what it is waiting for, if anything.
func (p *Progress) Update(b *pb.Batch, waiting string) {
	now := time.Now()
	if waiting != "" && !p.said[withoutDigits(waiting)] {
		terminal.EraseProgress()
		terminal.Note("%s is waiting: %s.", b.Name, waiting)
		if p.said == nil {
			p.said = map[string]bool{}
		}
		p.said[withoutDigits(waiting)] = true
	}
	text := p.describe(b, now)
	if waiting != "" {
		text += "  waiting: " + terminal.Printable(waiting)
	}
	if terminal.Animated() {
		terminal.DrawProgress(client.Ended(b), b.Jobs, text)
		return
	}
	if p.began.IsZero() {
		p.began, p.nextLine = now, now.Add(minLineInterval)
	}
	if now.After(p.nextLine) {
		terminal.Note("%s: %s", b.Name, text)
		p.nextLine = now.Add(min(max(now.Sub(p.began)/4, minLineInterval), maxLineInterval))
	}
}

// withoutDigits makes reasons equal that differ only in a count.
func withoutDigits(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsDigit), "")
}

// describe takes a sample, and says how far the batch is and how fast it goes.
func (p *Progress) describe(b *pb.Batch, now time.Time) string {
	ended := client.Ended(b)
	p.samples = append(p.samples[max(0, len(p.samples)-rateSamples):], sample{now, ended})
	text := fmt.Sprintf("%d%%  %d/%d", percent(b), ended, b.Jobs)
	if first := p.samples[0]; ended > first.ended && now.After(first.at) {
		perSecond := float64(ended-first.ended) / now.Sub(first.at).Seconds()
		left := time.Duration(float64(b.Jobs-ended)/perSecond+1) * time.Second
		text += fmt.Sprintf("  %s  %s left", rate(perSecond), terminal.Brief(left))
	}
	if lost := ended - b.Accepted; lost > 0 {
		text += fmt.Sprintf("  %d not accepted", lost)
	}
	if b.OpenDisputes > 0 {
		text += "  " + terminal.Count(b.OpenDisputes, "dispute")
	}
	if b.OpenRecalls > 0 {
		text += "  " + terminal.Count(b.OpenRecalls, "recall")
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
