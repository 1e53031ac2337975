package statement

import (
	"encoding/hex"
	"strconv"
)

// Encode returns the statement as the log holds it: one line of JSON, with its line break.
//
// It is spelled out here because encoding/json does not promise the same bytes from one
// version of Go to the next, and because every node does this for every job, in turn.
func (s *Statement) Encode() []byte { return s.EncodeIn(nil) }

// EncodeIn is [Statement.Encode] that overwrites a buffer, to save allocating one.
func (s *Statement) EncodeIn(buffer []byte) []byte {
	subject := s.Subject[0]
	l := line(buffer[:0]).open("", '{').text("_type", s.Type)
	l = l.open("subject", '[').open("", '{').text("name", subject.Name).open("digest", '{')
	l = l.optionalHex("sha256", subject.Digest.SHA256).optionalHex("dirHash", subject.Digest.DirHash).close("}}]")
	l = l.text("predicateType", string(s.Kind)).open("predicate", '{').text("format", s.Format)
	l = l.text("batch", s.Batch).optionalText("job", s.Job)
	if u := s.Unstarted; u != nil {
		l = l.open("unstarted", '{').number("first", uint64(u.First)).number("last", uint64(u.Last)).close("}")
	}
	l = l.text("time", s.Time).optionalText("outcome", s.Outcome).optionalText("reason", s.Reason)
	if s.Spec != nil {
		l = l.spec(s.Spec)
	}
	l = l.optionalHex("root", s.Root).optionalHex("outputPath", s.OutputPath).optionalHex("lastState", s.LastState)
	if l = list(l, "commitments", s.Commitments, line.commitment); s.Jail != 0 {
		l = l.number("jail", uint64(s.Jail))
	}
	l = list(l, "interchangeable", s.Interchangeable, line.item)
	return list(l, "earlierLegs", s.EarlierLegs, line.earlierLeg).close("}}\n")
}

func (l line) spec(s *Spec) line {
	l = l.open("spec", '{').hex("program", s.Program).content("input", s.Input)
	l = list(list(l, "args", s.Args, line.item), "variables", s.Variables, line.item)
	l = list(l, "files", s.Files, line.mount)
	l = l.number("steps", s.Steps).flag("partial", s.Partial).number("stateBytes", s.StateBytes)
	if g := s.Layout; g != nil {
		l = l.open("layout", '{').number("stretchStates", uint64(g.StretchStates)).number("fingerprintBytes", uint64(g.FingerprintBytes)).close("}")
	}
	if b := s.Bundle; b != nil {
		l = list(l.open("bundle", '{').number("size", b.Size), "platforms", b.Platforms, line.item)
		l = l.number("memoryBytes", b.MemoryBytes).number("stepMs", b.StepMs).number("diskBytes", b.DiskBytes)
		if l = l.number("expectedSteps", b.ExpectedSteps); b.Software != nil {
			l = l.content("software", *b.Software)
		}
		if b.Cores != 0 {
			l = l.number("cores", uint64(b.Cores))
		}
		if b.PeakBytes != 0 {
			l = l.number("peakBytes", b.PeakBytes)
		}
		l = l.close("}")
	}
	if s.Seed != 0 {
		l = l.text("seed", strconv.FormatUint(s.Seed, 10)) // many readers of JSON would round so large a number
	}
	if s.Submitted != 0 {
		l = l.number("submitted", uint64(s.Submitted))
	}
	if l = l.leg(s.Leg); s.SpareSumsBytes != 0 {
		l = l.number("spareSumsBytes", uint64(s.SpareSumsBytes))
	}
	return l.close("}")
}

func (l line) content(key string, c Content) line {
	return l.open(key, '{').hex("sha256", c.SHA256).number("size", c.Size).close("}")
}

func (l line) mount(m Mount) line {
	l = l.open("", '{').text("name", m.Name).content("pack", m.Pack).hex("root", m.Root)
	if l = l.text("from", m.From).optionalText("outputOf", m.OutputOf); m.ChangedNs != 0 {
		l = l.text("changedNs", strconv.FormatInt(m.ChangedNs, 10))
	}
	if m.Origin != 0 {
		l = l.number("origin", uint64(m.Origin))
	}
	return l.close("}")
}

func (l line) commitment(c Commitment) line {
	if l = l.open("", '{').signer(c.Signer); c.Finish != nil {
		l = l.open("finish", '{').hex("prefix", c.Finish.Prefix).signer(c.Finish.Signer).close("}")
	}
	return l.close("}")
}

func (l line) signer(c Signer) line {
	l = l.text("owner", c.Owner).text("worker", c.Worker).flag("trusted", c.Trusted).number("attempt", c.Attempt)
	return l.optionalText("platform", c.Platform).hex("key", c.Key).hex("signature", c.Signature)
}

// A line is JSON that is being written. An item of a list has no key.
type line []byte

func (l line) key(key string) line {
	if len(l) > 0 && l[len(l)-1] != '{' && l[len(l)-1] != '[' {
		l = append(l, ',')
	}
	if key == "" {
		return l
	}
	return append(append(append(l, '"'), key...), `":`...)
}

func (l line) open(key string, bracket byte) line { return append(l.key(key), bracket) }
func (l line) close(brackets string) line         { return append(l, brackets...) }
func (l line) number(key string, n uint64) line   { return strconv.AppendUint(l.key(key), n, 10) }
func (l line) hex(key string, h Hex) line         { return append(hex.AppendEncode(l.open(key, '"'), h), '"') }
func (l line) item(s string) line                 { return l.text("", s) }

// text escapes only what JSON requires.
func (l line) text(key, s string) line {
	l = l.open(key, '"')
	for _, c := range []byte(s) {
		switch {
		case c == '"' || c == '\\':
			l = append(l, '\\', c)
		case c < ' ':
			l = hex.AppendEncode(append(l, `\u00`...), []byte{c})
		default:
			l = append(l, c)
		}
	}
	return append(l, '"')
}

// The rest leave out a value that is empty or false.

func (l line) optionalText(key, s string) line {
	if s == "" {
		return l
	}
	return l.text(key, s)
}

func (l line) optionalHex(key string, h Hex) line {
	if len(h) == 0 {
		return l
	}
	return l.hex(key, h)
}

func (l line) flag(key string, set bool) line {
	if !set {
		return l
	}
	return append(l.key(key), "true"...)
}

func list[T any](l line, key string, items []T, add func(line, T) line) line {
	if len(items) == 0 {
		return l
	}
	l = l.open(key, '[')
	for _, item := range items {
		l = add(l, item)
	}
	return l.close("]")
}
