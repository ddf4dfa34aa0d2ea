package simulation

import (
	"container/heap"
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

// event is one step of the simulation. It runs to completion in zero simulated time.
type event struct {
	at       time.Duration
	sequence uint64
	// process is nil for a step of the simulator itself.
	process *process
	run     func()
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(a, b int) { q[a], q[b] = q[b], q[a] }
func (q eventQueue) Less(a, b int) bool {
	return q[a].at < q[b].at || (q[a].at == q[b].at && q[a].sequence < q[b].sequence)
}
func (q *eventQueue) Push(item any) { *q = append(*q, item.(*event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// scheduler owns the clock and the only source of randomness.
type scheduler struct {
	now       time.Duration
	random    *rand.Rand
	events    eventQueue
	sequence  uint64
	stepCount int
	// task is the coroutine that is running, or ran last.
	task *task
}

func (s *scheduler) scheduleEvent(delay time.Duration, owner *process, run func()) {
	s.sequence++
	heap.Push(&s.events, &event{at: s.now + delay, sequence: s.sequence, process: owner, run: run})
}

// runNextEvent drops an event of a stopped process, and postpones one of a paused process.
func (s *scheduler) runNextEvent() {
	next := heap.Pop(&s.events).(*event)
	s.now = next.at
	switch owner := next.process; {
	case owner != nil && owner.isStopped:
	case owner != nil && owner.pausedUntil > s.now:
		s.scheduleEvent(owner.pausedUntil-s.now, owner, next.run)
	default:
		s.stepCount++
		next.run()
		if owner != nil && owner.afterStep != nil && !owner.isStopped {
			owner.afterStep()
		}
	}
}

func (s *scheduler) drawChance(probability float64) bool { return s.random.Float64() < probability }

func (s *scheduler) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

func (s *scheduler) drawBytes(destination []byte) {
	for index := range destination {
		destination[index] = byte(s.random.Uint32())
	}
}

func drawElement[Element any](s *scheduler, elements ...Element) Element {
	return elements[s.random.IntN(len(elements))]
}

// process is one run of a node, from its start to its crash.
type process struct {
	*simulation
	host        *host
	isStopped   bool
	pausedUntil time.Duration
	// afterStep, unless nil, runs after each event of the process.
	afterStep func()
	stopTasks []func()
}

func (s *simulation) startProcess(owner *host) *process {
	owner.process = &process{simulation: s, host: owner}
	return owner.process
}

// stopProcess drops the pending events and unwinds the tasks. The caller is not a task.
func (p *process) stopProcess() {
	p.isStopped, p.host.process = true, nil
	for _, stop := range p.stopTasks {
		stop()
	}
}

func (p *process) runAfter(delay time.Duration, run func()) { p.scheduleEvent(delay, p, run) }

// repeatEvery skips the runs that a pause has missed.
func (p *process) repeatEvery(interval time.Duration, run func()) {
	var repeat func()
	repeat = func() {
		p.runAfter(interval, repeat)
		run()
	}
	p.runAfter(p.drawDuration(0, interval), repeat)
}

// taskStopped is the panic value that unwinds a task of a stopped process.
type taskStopped struct{}

// startTask runs blocking code as a coroutine, so that only one goroutine runs at a time.
func (p *process) startTask(run func()) {
	var resume func() (struct{}, bool)
	resume, stop := iter.Pull(func(suspend func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (taskStopped{}) {
				panic(convertPanic(cause))
			}
		}()
		p.task = &task{suspend: suspend, resume: resume}
		run()
	})
	p.stopTasks = append(p.stopTasks, stop)
	p.runAfter(0, func() { resume() })
}

type task struct {
	suspend func(struct{}) bool
	resume  func() (struct{}, bool)
}

// await suspends the running task until start's callback is first called, and returns its
// argument. The callback must be called from a later event of this process.
func await[Value any](p *process, start func(complete func(Value))) Value {
	var result Value
	waiting, isComplete := p.task, false
	start(func(value Value) {
		if !isComplete {
			result, isComplete = value, true
			waiting.resume()
		}
	})
	if !waiting.suspend(struct{}{}) {
		panic(taskStopped{})
	}
	p.task = waiting
	return result
}

func (p *process) sleep(duration time.Duration) {
	await(p, func(complete func(struct{})) { p.runAfter(duration, func() { complete(struct{}{}) }) })
}

// violation is the panic value that ends a simulation.
type violation struct{ error }

// convertPanic turns a panic of the production code into a violation with its stack.
func convertPanic(cause any) violation {
	if known, isViolation := cause.(violation); isViolation {
		return known
	}
	return violation{fmt.Errorf("panic: %v\n%s", cause, debug.Stack())}
}

func reportViolation(format string, arguments ...any) {
	panic(violation{fmt.Errorf(format, arguments...)})
}

func requireSuccess(err error, operation string) {
	if err != nil {
		reportViolation("%s: %w", operation, err)
	}
}
