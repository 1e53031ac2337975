// Package terminal writes for people and for scripts, and knows nothing of jobs.
//
// Workers choose some of the text that a cluster reports, so control characters are made harmless before anything
// is written. Colour and redrawing are used only where they will be understood.
package terminal

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"
	"unicode"

	"golang.org/x/term"
)

// A Colour is the parameter of a terminal's escape sequence.
type Colour string

// The colours in use.
const (
	plain  Colour = ""
	Bold   Colour = "1"
	Faint  Colour = "2"
	Red    Colour = "31"
	Green  Colour = "32"
	Yellow Colour = "33"
)

const clearLine = "\r\x1b[K"

var escapes = map[*os.File]bool{os.Stdout: takesEscapes(os.Stdout), os.Stderr: takesEscapes(os.Stderr)}

// IsTerminal reports whether a person is likely to be watching f.
func IsTerminal(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }

func takesEscapes(f *os.File) bool {
	oldConsole := runtime.GOOS == "windows" && os.Getenv("WT_SESSION") == ""
	return IsTerminal(f) && os.Getenv("TERM") != "dumb" && !oldConsole
}

// Paint colours text that is bound for f, if that is a terminal.
func Paint(f *os.File, c Colour, text string) string {
	if c == plain || !escapes[f] || os.Getenv("NO_COLOR") != "" {
		return text
	}
	return "\x1b[" + string(c) + "m" + text + "\x1b[0m"
}

// Printable spells out whatever could steer a terminal.
func Printable(s string) string {
	if !strings.ContainsFunc(s, unprintable) {
		return s
	}
	var b strings.Builder
	for _, r := range s {
		if unprintable(r) {
			b.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		} else {
			b.WriteRune(r)
		}
	}
	return b.String()
}

func unprintable(r rune) bool { return !unicode.IsPrint(r) || r == unicode.ReplacementChar }

// PrintableLines is printable for our own messages of several lines.
func PrintableLines(s string) string {
	lines := strings.Split(strings.TrimSpace(s), "\n")
	for i, line := range lines {
		lines[i] = Printable(strings.ReplaceAll(line, "\t", "  "))
	}
	return strings.Join(lines, "\n")
}

// Note tells the person at the terminal something that is not data.
func Note(format string, args ...any) {
	lastShown.Store(time.Now().UnixNano())
	EraseProgress()
	fmt.Fprintln(os.Stderr, Printable(fmt.Sprintf(format, args...)))
}

// EraseProgress makes room for an ordinary line.
func EraseProgress() {
	if escapes[os.Stderr] {
		fmt.Fprint(os.Stderr, clearLine)
	}
}

// Animated reports whether standard error can redraw a line.
func Animated() bool { return escapes[os.Stderr] }

// DrawProgress redraws the last line of standard error, as a bar and text in ASCII.
func DrawProgress(done, total uint32, text string) {
	const maxBarColumns = 30
	columns, _, err := term.GetSize(int(os.Stderr.Fd()))
	if err != nil || columns < 2 {
		columns = 80
	}
	// A line that wraps cannot be redrawn.
	text = text[:min(len(text), columns-1)]
	drawLine(bar(done, total, min(columns-2-len(text), maxBarColumns)), text)
}

func drawLine(bar, text string) {
	lastShown.Store(time.Now().UnixNano())
	fmt.Fprint(os.Stderr, clearLine, bar, text)
}

func bar(done, total uint32, columns int) string {
	if columns < 5 {
		return ""
	}
	full := min(columns*int(done)/int(max(total, 1)), columns)
	return Paint(os.Stderr, Green, strings.Repeat("█", full)) + Paint(os.Stderr, Faint, strings.Repeat("░", columns-full)) + " "
}
