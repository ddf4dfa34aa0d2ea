//go:build linux

package main

import (
	"fmt"
	"os/exec"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	zoneCount = 3
	// queueCount is the number of queues of a TUN device. The kernel keeps each connection on one of them.
	queueCount = 2
	deviceName = "uplink"
	mtuBytes   = 9000
	// maxDelayedPackets bounds the packets in flight from one queue.
	maxDelayedPackets = 1 << 14
	// zoneOctetOffset is the offset in an IPv4 header of the destination's second octet, which is its zone's number.
	zoneOctetOffset = 17
)

// zone is a network namespace whose only link to the others is a TUN device that this process serves. That needs no
// netem in the kernel.
type zone struct {
	number int
	// tasks run on a thread in the namespace.
	tasks  chan func()
	queues [queueCount]int
	isCut  atomic.Bool
}

type packet struct {
	data  []byte
	dueAt time.Time
}

func (z *zone) getName() string { return fmt.Sprint("zone-", z.number) }

func (z *zone) getAddress(port int) string { return fmt.Sprintf("10.%d.0.1:%d", z.number, port) }

// createZones returns zones between which a packet takes oneWayDelay. They end with the process.
func createZones(oneWayDelay time.Duration) ([]*zone, error) {
	var zones []*zone
	for number := 1; number <= zoneCount; number++ {
		created := &zone{number: number, tasks: make(chan func())}
		go func() {
			runtime.LockOSThread()
			for task := range created.tasks {
				task()
			}
		}()
		if err := created.runInNamespace(created.createNamespace); err != nil {
			return nil, fmt.Errorf("create the network of %s, which requires root: %w", created.getName(), err)
		}
		zones = append(zones, created)
	}
	for _, source := range zones {
		for queueIndex := range queueCount {
			packets := make(chan packet, maxDelayedPackets)
			go receivePackets(source.queues[queueIndex], oneWayDelay, packets)
			go source.deliverPackets(packets, zones, queueIndex)
		}
	}
	return zones, nil
}

func (z *zone) runInNamespace(task func() error) error {
	result := make(chan error)
	z.tasks <- func() { result <- task() }
	return <-result
}

func (z *zone) createNamespace() error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
	for index := range z.queues {
		if z.queues[index], err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0); err != nil {
			return err
		}
		if err = unix.IoctlIfreq(z.queues[index], unix.TUNSETIFF, request); err != nil {
			return err
		}
	}
	script := fmt.Sprintf("ip link set lo up && ip address add 10.%d.0.1/8 dev %s && "+
		"ip link set %[2]s mtu %d txqueuelen %d up", z.number, deviceName, mtuBytes, maxDelayedPackets)
	if output, err := exec.Command("sh", "-c", script).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", script, err, output)
	}
	return nil
}

func receivePackets(queue int, oneWayDelay time.Duration, packets chan<- packet) {
	for data := make([]byte, mtuBytes); ; {
		if size, err := unix.Read(queue, data); err == nil && size > zoneOctetOffset && data[0]>>4 == 4 {
			packets <- packet{append([]byte(nil), data[:size]...), time.Now().Add(oneWayDelay)}
		}
	}
}

func (z *zone) deliverPackets(packets <-chan packet, zones []*zone, queueIndex int) {
	for next := range packets {
		// The runtime's timers would round the delay up to a millisecond.
		for remaining := time.Until(next.dueAt); remaining > 0; remaining = time.Until(next.dueAt) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(remaining))), nil) // The loop repeats it after a signal.
		}
		index := int(next.data[zoneOctetOffset]) - 1
		if index >= 0 && index < len(zones) && !z.isCut.Load() && !zones[index].isCut.Load() {
			_, _ = unix.Write(zones[index].queues[queueIndex], next.data) // TCP repeats a lost packet.
		}
	}
}
