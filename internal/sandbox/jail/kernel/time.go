package kernel

import (
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// The program's clock is a word of its memory (see [image.Tick]). A sleep moves it on, and takes no real time.

const realTimeClock, steadyClock = 0, 1

type timespec struct{ Seconds, Nanoseconds uint64 }

func (t timespec) total() uint64 { return t.Seconds*uint64(time.Second) + t.Nanoseconds }

func (k *Kernel) readClock(c image.ClockCall, a arguments) (result uint64, err error) {
	words := make([]uint64, max(c.Bytes/8, 2))
	if words[0], words[1] = k.image.Clock.Answer(c, a[0], k.image.Clock.Read(k.memory, true)); c.Fraction == 0 {
		result = words[0]
	}
	return result, k.putIfAsked(a[c.Argument], words[:c.Bytes/8])
}

func (k *Kernel) sleep(lengthAddr uint64) error {
	var length timespec
	if err := k.get(lengthAddr, &length); err != nil {
		return err
	}
	if int64(length.Seconds) < 0 || length.Nanoseconds >= uint64(time.Second) {
		return invalid
	}
	image.PassTime(k.memory, length.total())
	return nil
}

func (k *Kernel) sleepUntil(clock, endAddr uint64) error {
	const clockGettime = 228
	var now, end timespec
	err := k.get(endAddr, &end)
	now.Seconds, now.Nanoseconds = k.image.Clock.Answer(image.ClockCalls[clockGettime], clock, image.PassTime(k.memory, 0))
	if end.total() > now.total() {
		image.PassTime(k.memory, end.total()-now.total())
	}
	return err
}

// poll finds every open file ready, as Linux does for files on a disk.
func (k *Kernel) poll(addr, count uint64, milliseconds int32) (ready uint64, err error) {
	const readOrWrite, notOpen = 0x145, 0x20
	if count > maxDescriptors {
		return 0, invalid
	}
	files := make([]struct {
		Descriptor    int32
		Wanted, Found uint16
	}, count)
	if err := k.get(addr, files); err != nil {
		return 0, err
	}
	for i, f := range files {
		if _, err := k.file(uint64(f.Descriptor)); f.Descriptor < 0 {
			f.Found = 0
		} else if f.Found = f.Wanted & readOrWrite; err != nil {
			f.Found = notOpen
		}
		if files[i] = f; f.Found != 0 {
			ready++
		}
	}
	if ready == 0 && milliseconds < 0 {
		return 0, failure("it waits for an event that would never come")
	} else if ready == 0 {
		image.PassTime(k.memory, uint64(milliseconds)*uint64(time.Millisecond))
	}
	return ready, k.put(addr, files)
}
