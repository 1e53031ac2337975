package sim

import "time"

// An event is something that is to be done.
type event struct {
	do func()
	// If it is a process's, it waits out a pause, and ends with that life.
	in   *process
	life int
	// If it is an alarm's, it is void once that has been reset.
	alarm  *alarm
	setFor time.Duration
}

func (e event) happen() {
	switch p := e.in; {
	case p == nil:
		e.do()
	case !p.up || p.life != e.life:
	case p.now < p.pausedUntil:
		p.events.push(p.pausedUntil, e)
	case e.alarm == nil:
		e.do()
	case e.alarm.set && e.alarm.at == e.setFor:
		e.alarm.set = false
		e.do()
	}
}

// events is a queue by time, and then by the order of pushing. A large night has hundreds of
// millions of them, and container/heap would allocate twice for each.
type events struct {
	heap   []queued
	bodies []event
	unused []int // places in bodies
	pushed uint64
}

type queued struct {
	at   time.Duration
	seq  uint64
	body int
}

func (a queued) before(b queued) bool { return a.at < b.at || a.at == b.at && a.seq < b.seq }

const childrenInHeap = 4

func (q *events) push(at time.Duration, e event) {
	if len(q.unused) == 0 {
		q.unused, q.bodies = append(q.unused, len(q.bodies)), append(q.bodies, event{})
	}
	q.pushed++
	added, i := queued{at, q.pushed, q.unused[len(q.unused)-1]}, len(q.heap)
	q.bodies[added.body], q.unused, q.heap = e, q.unused[:len(q.unused)-1], append(q.heap, added)
	for i > 0 {
		parent := (i - 1) / childrenInHeap
		if !added.before(q.heap[parent]) {
			break
		}
		q.heap[i], i = q.heap[parent], parent
	}
	q.heap[i] = added
}

func (q *events) pop() (time.Duration, event) {
	h, left := q.heap, len(q.heap)-1
	first, last, i := h[0], h[left], 0
	for from := 1; from < left; from = childrenInHeap*i + 1 {
		least := from
		for child := from + 1; child < min(from+childrenInHeap, left); child++ {
			if h[child].before(h[least]) {
				least = child
			}
		}
		if !h[least].before(last) {
			break
		}
		h[i], i = h[least], least
	}
	h[i], q.heap = last, h[:left]
	e := q.bodies[first.body]
	q.bodies[first.body], q.unused = event{}, append(q.unused, first.body)
	return first.at, e
}
