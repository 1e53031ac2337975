package kernel

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Events of poll.
const mayRead, mayWrite, hasFailed, hasHungUp, notOpen, inputHasEnded, isUrgentData = 0x41, 0x104, 8, 0x10, 0x20, 0x2000, 2

// A watch is Linux's struct pollfd.
type watch struct {
	Descriptor    int32
	Wanted, Found uint16
}

// events finds every file but a pipe or an epoll set ready, as Linux does for files on a disk.
func (ft *fileTable) events(f *openFile) (events uint16) {
	if f.Kind == epollSet && len(ft.readyIn(f)) > 0 {
		return mayRead
	} else if f.Kind == epollSet {
		return 0
	} else if !f.isPipe() {
		return mayRead | mayWrite
	}
	add := func(event uint16, happened bool) {
		if happened {
			events |= event
		}
	}
	switch fifo := ft.Pipes[f.Pipe]; {
	case f.Kind == eventCounter:
		add(mayRead, fifo.Count > 0)
		add(mayWrite, fifo.Count < maxCount)
	case f.Kind == socketEnd:
		add(mayRead, ft.unread(f) > 0)
		add(mayRead|inputHasEnded, !ft.hasOtherEnd(f) || fifo.Ended[f.incoming()])
		add(mayWrite, ft.room(f) >= wholeWriteBytes)
		add(hasHungUp, !ft.hasOtherEnd(f) || fifo.Ended[0] && fifo.Ended[1])
		add(hasFailed, fifo.IsReset)
	case f.Flags&accessModes == readOnly:
		add(mayRead, ft.unread(f) > 0)
		add(hasHungUp, !ft.hasOtherEnd(f) && fifo.Meetings >= f.FirstMeeting)
	default:
		add(mayRead, f.Flags&accessModes == readAndWrite && ft.unread(f) > 0)
		add(mayWrite, ft.room(f) >= wholeWriteBytes)
		add(hasFailed, !ft.hasOtherEnd(f))
	}
	return events
}

// await fills the watches in, or makes the thread wait if they have found nothing and there is time left. It finds the events in always though no watch wants them.
func (p *Process) await(watches []watch, always uint16, until uint64) (found uint64, err error) {
	until = p.group.running.deadline(until)
	var pipes uint64
	var unknown error // for a descriptor that has stayed at home
	for i := range watches {
		w := &watches[i]
		f, err := p.fds.usable(uint64(w.Descriptor))
		switch {
		case w.Descriptor < 0, w.Wanted&^isUrgentData == 0 && err != nil && p.fds.isInherited(uint32(w.Descriptor)): // xargs and find ask only which are open
			w.Found = 0
		case err == badDescriptor:
			w.Found = notOpen
		case err != nil:
			unknown = err
			w.Found = w.Wanted & (mayRead | mayWrite)
		default:
			w.Found = p.fs.opened.events(f) & (w.Wanted | always)
		}
		if f.isPipe() {
			pipes |= f.pipeBit()
		} else if f != nil && f.Kind == epollSet {
			pipes = math.MaxUint64 // another thread may add any pipe to the set
		}
		if w.Found != 0 {
			found++
		}
	}
	// A program that polls closed descriptors too, as xargs does, only wants to know which are open.
	if unknown != nil && !slices.ContainsFunc(watches, func(w watch) bool { return w.Found == notOpen }) {
		return 0, unknown
	}
	if found == 0 && (until > p.lane.clock.now() || until == never) {
		p.group.running.Begun, p.group.running.Wait = &begun{Until: until}, &wait{Until: until, Pipes: pipes}
		return 0, errAgain
	}
	return found, nil
}

func (p *Process) poll(call string, addr, count, timeout uint64) (uint64, error) {
	until, err := uint64(never), error(nil)
	if call == "ppoll" {
		until, err = p.lane.clock.timeAfter(timeout)
	} else if int32(timeout) >= 0 {
		until = p.lane.clock.now() + uint64(int32(timeout))*uint64(time.Millisecond)
	}
	if err != nil || count > maxDescriptors {
		return 0, cmp.Or[error](err, invalid)
	}
	watches := make([]watch, count)
	if err := p.mm.get(addr, watches); err != nil {
		return 0, err
	}
	found, err := p.await(watches, hasFailed|hasHungUp, until)
	return found, cmp.Or(err, p.mm.put(addr, watches))
}

// selectFiles answers select and pselect6, whose three sets are of the files to read, to write, and to watch for urgent data.
func (p *Process) selectFiles(call string, a arguments) (found uint64, err error) {
	if int32(a[0]) < 0 {
		return 0, invalid
	}
	count, timeoutAddr, unit := min(int32(a[0]), maxDescriptors), a[4], uint64(time.Nanosecond)
	if call == "select" {
		unit = uint64(time.Microsecond)
	}
	until, err := p.lane.clock.timeAfterIn(timeoutAddr, unit)
	var sets [3][]uint64
	var watches []watch
	wanted := [3]uint16{mayRead | hasHungUp | hasFailed, mayWrite | hasFailed, isUrgentData}
	for s := range sets {
		if a[1+s] != 0 {
			sets[s] = make([]uint64, (count+63)/64)
			err = cmp.Or(err, p.mm.get(a[1+s], sets[s]))
		}
		for n := range min(count, int32(64*len(sets[s]))) {
			if sets[s][n/64]>>(n%64)&1 != 0 {
				watches = append(watches, watch{Descriptor: n, Wanted: wanted[s]})
			}
		}
	}
	until = p.group.running.deadline(until)
	if err == nil {
		_, err = p.await(watches, 0, until)
	}
	if err != nil {
		return 0, err
	}
	for s, set := range sets {
		clear(set)
		for _, w := range watches {
			if w.Found == notOpen {
				return 0, badDescriptor
			} else if w.Wanted == wanted[s] && w.Found&w.Wanted != 0 {
				set[w.Descriptor/64] |= 1 << (w.Descriptor % 64)
				found++
			}
		}
	}
	for s, set := range sets {
		err = cmp.Or(err, p.mm.putIfAsked(a[1+s], set))
	}
	p.putTimeLeft(timeoutAddr, until, time.Duration(unit))
	return found, err
}
