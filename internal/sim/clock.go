package sim

import (
	"container/heap"
	"time"
)

type event struct {
	at     time.Duration
	number int64 // orders events of one instant
	do     func()
}

type events []*event

func (q events) Len() int      { return len(q) }
func (q events) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *events) Push(e any)   { *q = append(*q, e.(*event)) }

func (q events) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].number < q[j].number
}

func (q *events) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (w *world) after(d time.Duration, do func()) {
	w.posted++
	heap.Push(&w.events, &event{w.now + d, w.posted, do})
}

// runUntil looks at done once a second, and reports whether it came true in time.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	for w.violation == "" && !done() {
		if w.now >= limit {
			return false
		}
		until := w.now + time.Second
		for w.violation == "" && w.events[0].at <= until {
			e := heap.Pop(&w.events).(*event)
			w.now = e.at
			e.do()
		}
		w.now = until
	}
	return true
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
