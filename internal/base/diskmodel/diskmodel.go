// Package diskmodel computes the order and the service times of a hard disk's requests. It has no clock and
// performs no I/O, so simulations and the emulated disks of test/harddisks share it. No node imports it.
package diskmodel

import (
	"math"
	"slices"
	"time"
)

// Profile describes a drive.
type Profile struct {
	BytesPerSecond float64
	// The seek time grows from MinSeekTime to MaxSeekTime with the square root of the distance.
	MinSeekTime, MaxSeekTime time.Duration
	// RevolutionTime is zero if the seek times include the rotational latency.
	RevolutionTime time.Duration
	// FlushTime is the cost of a flush that follows a write. Any other flush is free.
	FlushTime time.Duration
	// QueueDepth is the number of requests among which the drive selects the nearest.
	QueueDepth int
}

// Simple serves requests in order of arrival, and every seek takes the same time.
var Simple = Profile{
	BytesPerSecond: 150e6, MinSeekTime: 6700 * time.Microsecond, MaxSeekTime: 6700 * time.Microsecond,
	FlushTime: 4 * time.Millisecond, QueueDepth: 1,
}

// Reordering has the mechanics of the Western Digital Ultrastar DC HC310 (OEM specification, section 4.5.1):
// 7,200 RPM, 0.23 ms to the next track, and an average seek of 7.4 ms, from which MaxSeekTime follows.
// BytesPerSecond is an assumed mean of all zones, and FlushTime is half a revolution.
var Reordering = Profile{
	BytesPerSecond: 200e6, MinSeekTime: 230 * time.Microsecond, MaxSeekTime: 13670 * time.Microsecond,
	RevolutionTime: 8333 * time.Microsecond, FlushTime: 4167 * time.Microsecond, QueueDepth: 32,
}

// SolidState has the read latency of a data center NVMe SSD, and a part of its bandwidth, because a host's nodes
// share one. Unlike a real SSD, it serves one request at a time, so reads wait for writes.
var SolidState = Profile{
	BytesPerSecond: 1e9, MinSeekTime: 100 * time.Microsecond, MaxSeekTime: 100 * time.Microsecond,
	FlushTime: 500 * time.Microsecond, QueueDepth: 32,
}

// Operation is the kind of a request.
type Operation uint8

// The operations.
const (
	Read Operation = iota
	Write
	Flush
)

// Request is one command to the drive. A Flush has no Offset or Length.
type Request struct {
	Operation      Operation
	Offset, Length int64
	// OnComplete is for the caller of StartNext. The model never calls it.
	OnComplete func()
}

// Counters are the totals of the requests that have started.
type Counters struct {
	BusyTime     time.Duration `json:"busy_ns"`
	SeekCount    int64         `json:"seeks"`
	FlushCount   int64         `json:"flushes"`
	ReadBytes    int64         `json:"read_bytes"`
	WrittenBytes int64         `json:"written_bytes"`
}

// Disk is the state of one drive. It is not safe for concurrent use.
type Disk struct {
	Profile Profile
	// SizeBytes is the distance of the longest seek, so a small disk is a scale model of a large one.
	SizeBytes int64
	// Slowdown multiplies the service times.
	Slowdown float64
	Counters Counters

	headOffset int64
	isDirty    bool
	queue      []Request
	// bypassCount is the number of requests that have overtaken queue[0] since it became the oldest.
	bypassCount int
}

// NewDisk returns an idle disk with a Slowdown of 1.
func NewDisk(profile Profile, sizeBytes int64) *Disk {
	return &Disk{Profile: profile, SizeBytes: sizeBytes, Slowdown: 1}
}

// SubmitRequest queues a request.
func (d *Disk) SubmitRequest(request Request) { d.queue = append(d.queue, request) }

// StartNext removes the request that the drive serves next. The caller waits for serviceTime before it
// completes that request and calls StartNext again.
func (d *Disk) StartNext() (request Request, serviceTime time.Duration, found bool) {
	if len(d.queue) == 0 {
		return Request{}, 0, false
	}
	index := d.selectRequest()
	request, d.bypassCount = d.queue[index], d.bypassCount+1
	if index == 0 {
		d.bypassCount = 0
	}
	d.queue = slices.Delete(d.queue, index, index+1)
	return request, d.ServeRequest(request), true
}

// selectRequest returns the index of the request with the shortest positioning time. As with SATA, no request
// overtakes a flush, and a flush overtakes none. At most QueueDepth requests overtake the oldest one.
func (d *Disk) selectRequest() int {
	bestIndex, bestTime := 0, time.Duration(math.MaxInt64)
	for index, request := range d.queue[:min(len(d.queue), d.Profile.QueueDepth)] {
		if request.Operation == Flush || d.bypassCount >= d.Profile.QueueDepth {
			break
		}
		if positioningTime, _ := d.computePositioningTime(request.Offset); positioningTime < bestTime {
			bestIndex, bestTime = index, positioningTime
		}
	}
	return bestIndex
}

// ServeRequest bypasses the queue. It moves the head, updates Counters and returns the service time.
func (d *Disk) ServeRequest(request Request) time.Duration {
	var serviceTime time.Duration
	if request.Operation != Flush {
		serviceTime = d.transferRange(request)
	} else if d.isDirty {
		serviceTime, d.isDirty = d.Profile.FlushTime, false
		d.Counters.FlushCount++
	}
	serviceTime = time.Duration(float64(serviceTime) * d.Slowdown)
	d.Counters.BusyTime += serviceTime
	return serviceTime
}

func (d *Disk) transferRange(request Request) time.Duration {
	positioningTime, isSeek := d.computePositioningTime(request.Offset)
	if isSeek {
		d.Counters.SeekCount++
	}
	if request.Operation == Write {
		d.Counters.WrittenBytes += request.Length
		d.isDirty = true
	} else {
		d.Counters.ReadBytes += request.Length
	}
	d.headOffset = request.Offset + request.Length
	return positioningTime + d.computeTransferTime(request.Length)
}

// computePositioningTime lets the head pass over a gap if that is faster than a seek.
func (d *Disk) computePositioningTime(offset int64) (positioningTime time.Duration, isSeek bool) {
	distance := offset - d.headOffset
	stroke := min(math.Abs(float64(distance))/float64(d.SizeBytes), 1)
	seekTime := d.Profile.MinSeekTime +
		time.Duration(float64(d.Profile.MaxSeekTime-d.Profile.MinSeekTime)*math.Sqrt(stroke))
	gapTime := d.computeTransferTime(distance)
	if revolution := d.Profile.RevolutionTime; revolution > 0 {
		// The sectors form a spiral, so offset passes the head at gapTime plus any multiple of revolution.
		seekTime += ((gapTime-seekTime)%revolution + revolution) % revolution
	}
	if distance >= 0 && gapTime <= seekTime {
		return gapTime, false
	}
	return seekTime, true
}

func (d *Disk) computeTransferTime(byteCount int64) time.Duration {
	return time.Duration(float64(byteCount) * float64(time.Second) / d.Profile.BytesPerSecond)
}
