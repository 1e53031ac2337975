package whole

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

var loggers = flag.Uint64("loggers", 16, "how many random programs that buffer their writes to compare")

func TestAProgramCannotTellThatItsWritesAreBuffered(t *testing.T) {
	t.Parallel()
	jailtest.Require(t, jail.Probe())
	b := tried(t, jailtest.Compile(t, "testdata/logs.c", "-static", "-pthread", "-w"), time.Hour, "5")
	if len(b.Pace.Writers) == 0 {
		t.Fatal("its trial buffers nothing")
	}
	b.Pace.Speed, b.Pace.Step = 200, 5*time.Millisecond
	plain := *b
	plain.Pace.Writers = nil
	buffering, stopping := must(Load(b, memoryBytes, time.Hour)), must(Load(&plain, memoryBytes, time.Hour))
	for seed := range *loggers {
		run := func(p *Program, disturb func(*instance)) (ending, map[string]string) {
			job := newJob(chunk.Map{}, fmt.Sprint(seed))
			e := endingOf(t, p, job, disturb)
			return e, outputsIn(job.Files)
		}
		usual, files := run(buffering, atRandom(seed))
		want, wantFiles := run(stopping, func(*instance) {})
		if !maps.Equal(files, wantFiles) || fmt.Sprint(usual.err) != fmt.Sprint(want.err) {
			t.Errorf("seed %d has other files with a buffer, or ends otherwise: %v, and without %v", seed, usual.err, want.err)
		}
		if checked := checkedEndingOf(t, buffering, fmt.Sprint(seed)); !usual.equals(checked) {
			t.Errorf("seed %d has other states when it is checked: %v, and %v", seed, usual.err, checked.err)
		}
	}
}

// writerOf returns a build whose first instruction may buffer, and in which only calls end a step.
func writerOf(code string) *Program {
	pace := Pace{Meters: []image.Meter{{Addr: 1}}, Step: time.Second, Writers: map[string][]uint64{"": {jailtest.CodeAddr + 20}}}
	return must(Load(&Build{Files: image.Files{Executable: jailtest.Executable(code)}, Pace: pace}, 1<<20, time.Hour))
}

const (
	// mov $times, %ebx; mov $1, %edi; mov $data, %esi; mov $1, %edx; again: mov $write, %eax; syscall; dec %ebx; jnz again
	manyWrites = "\xbb\x20\x4e\x00\x00\xbf\x01\x00\x00\x00\xbe\x00\x00\x60\x00\xba\x01\x00\x00\x00\xb8\x01\x00\x00\x00\x0f\x05\x83\xeb\x01\x75\xf4"
	thenExit   = "\x31\xff\xb8\xe7\x00\x00\x00\x0f\x05"
)

func TestBufferedWritesDoNotStopTheProcess(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	if e := endingOf(t, writerOf(manyWrites+thenExit), newJob(chunk.Map{}), func(*instance) {}); len(e.printed) != 20_000 || len(e.fingerprints) != 1 {
		t.Errorf("it printed %d bytes in %d steps: %v", len(e.printed), len(e.fingerprints), e.err)
	}
}

func TestABufferedWriteDoesNotHeedTheDirectionFlag(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	// It begins with std, and writes its own first two bytes nine times.
	code := "\xfd\x66\xbb\x09\x00" + manyWrites[5:11] + string(binary.LittleEndian.AppendUint32(nil, jailtest.CodeAddr)) + "\xba\x02" + manyWrites[17:]
	if e := endingOf(t, writerOf(code+thenExit), newJob(chunk.Map{}), func(*instance) {}); e.printed != strings.Repeat(code[:2], 9) {
		t.Errorf("it printed %q: %v", e.printed, e.err)
	}
}

func TestTheCheckDoubtsACrashWhileAStringIsStoredInTheBuffer(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	const overrun = "\xbf\x00\xe0\x0f\x00\xb9\x00\x30\x00\x00\xf3\xaa" // mov $buffer, %edi; mov $more, %ecx; rep stosb
	if e := checkedEndingOf(t, writerOf(manyWrites+overrun)); !errors.Is(e.err, program.ErrUnrepeatable) {
		t.Error(e.err)
	}
}

func TestAProgramThatForgesItsBufferFailsByName(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	// mov $buffer, %edi; mov $size, %ecx; mov $-1, %al; rep stosb
	const forge = "\xbf\x00\xe0\x0f\x00\xb9\x00\x20\x00\x00\xb0\xff\xf3\xaa"
	p := writerOf(manyWrites + forge + thenExit)
	if e := endingOf(t, p, newJob(chunk.Map{}), func(*instance) {}); !strings.Contains(fmt.Sprint(e.err), "stray pointer") || !e.equals(checkedEndingOf(t, p)) {
		t.Error(e.err)
	}
}
