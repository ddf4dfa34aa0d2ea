package simulation

import (
	"time"

	"photostore/internal/base/diskmodel"
	"photostore/internal/data/diskqueue"
)

const deviceBytes = 1 << 40

var solidStateProfile = diskmodel.Profile{
	BytesPerSecond: 1e9, MinSeekTime: 100 * time.Microsecond, MaxSeekTime: 100 * time.Microsecond,
	FlushTime: 500 * time.Microsecond, QueueDepth: 1,
}

// device runs the production scheduler of a data node on the model of a disk.
type device struct {
	process   *process
	scheduler *diskqueue.Scheduler
	model     *diskmodel.Disk
	isBusy    bool
}

func newDevice(owner *process) *device {
	profile := drawElement(&owner.scheduler, solidStateProfile, solidStateProfile, diskmodel.Simple,
		diskmodel.Reordering)
	return &device{process: owner, scheduler: diskqueue.NewScheduler(), model: diskmodel.NewDisk(profile, deviceBytes)}
}

// runOperation calls finish when the disk has served operation, or with the error of the scheduler.
func (d *device) runOperation(operation diskqueue.Operation, finish func(error)) {
	operation.OnDispatch = func(err error) {
		if err != nil {
			d.process.runAfter(0, func() { finish(err) })
			return
		}
		request := diskmodel.Request{Offset: d.process.random.Int64N(deviceBytes), Length: operation.Bytes}
		if operation.Kind != diskqueue.Read {
			request.Operation = diskmodel.Write
		}
		request.OnComplete = func() {
			d.scheduler.CompleteOperation(d.process.now, &operation)
			finish(nil)
		}
		d.model.SubmitRequest(request)
		d.startNextRequest()
	}
	d.scheduler.SubmitOperation(d.process.now, &operation)
}

func (d *device) startNextRequest() {
	if d.isBusy {
		return
	}
	request, serviceTime, isFound := d.model.StartNext()
	if d.isBusy = isFound; !isFound {
		return
	}
	if request.Operation == diskmodel.Write {
		serviceTime += d.model.ServeRequest(diskmodel.Request{Operation: diskmodel.Flush})
	}
	d.process.runAfter(serviceTime, func() {
		d.isBusy = false
		request.OnComplete()
		d.startNextRequest()
	})
}
