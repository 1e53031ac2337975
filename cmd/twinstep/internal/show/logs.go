package show

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"strings"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// unverifiedMark begins every line that a worker sends, so that none can pass for a verified one, or for ours.
const unverifiedMark = "[unverified] "

// Logs shows one job's log, again and again if it is being followed.
type Logs struct {
	Out       *terminal.Output
	Following bool

	said, origin string            // the latest origin, and the latest that came with text
	shown        map[string]uint64 // the bytes of each stream, from that origin
	verified     map[string]uint64 // where the verified text that has been shown ends
}

// Print shows what is new in a log.
func (l *Logs) Print(log *client.Log) error {
	if log.Origin != l.said {
		l.said = log.Origin
		terminal.Note("%s", log.Origin)
	}
	if log.Origin != l.origin && (!log.InLegs || l.shown == nil) && len(log.Stdout.GetData())+len(log.Stderr.GetData()) > 0 {
		if l.verified == nil {
			l.verified = map[string]uint64{}
		}
		l.origin, l.shown = log.Origin, maps.Clone(l.verified)
	}
	l.stream(l.Out, "stdout", log.Stdout, log.Verified)
	l.Out.Flush()
	l.stream(os.Stderr, "stderr", log.Stderr, log.Verified)
	return l.Out.Flush()
}

func (l *Logs) stream(w io.Writer, name string, tail *pb.Tail, verified bool) {
	data, from := tail.GetData(), max(l.shown[name], tail.GetOffset())
	data = data[min(from-tail.GetOffset(), uint64(len(data))):]
	if l.Following && !verified { // the rest of its last line is still to come
		data = data[:bytes.LastIndexAny(data, "\n\r")+1]
	}
	if len(data) == 0 {
		return
	}
	if skipped := from - l.shown[name]; skipped > 0 {
		terminal.Note("(%s of %s left out)", terminal.Count(skipped, "byte"), name)
	}
	if verified && l.shown[name] == l.verified[name] {
		l.verified[name] = from + uint64(len(data))
	}
	l.shown[name] = from + uint64(len(data))
	text, mark := client.Printable(data), unverifiedMark
	if l.Out.JSON {
		terminal.WriteJSON(l.Out, map[string]any{"stream": name, "offset": from, "text": text, "verified": verified})
		return
	}
	if verified {
		mark = ""
	}
	for line := range strings.Lines(text) {
		fmt.Fprintln(w, mark+strings.TrimSuffix(line, "\n"))
	}
}

var plainWord = regexp.MustCompile(`^[\w=,.+:/@-]+$`)

// ShellWord returns a job's name as a shell needs it.
func ShellWord(name string) string {
	if plainWord.MatchString(name) {
		return name
	}
	return "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
}
