package objects

import (
	"context"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/spool"
)

const (
	// maxBlobsInFlight is the number of blobs that one transfer may hold. Only the first is
	// guaranteed; the others are used while the memory is not under pressure.
	maxBlobsInFlight = 4
	// MinMemoryBytes is the smallest memory limit. It lets a copy read one blob and write another.
	MinMemoryBytes = 2 * maxBlobsInFlight * model.MaxContentSize
	// maxUnmeteredSize is the largest transfer that reserves no memory. It costs about as much as
	// its connection, and connections are bounded.
	maxUnmeteredSize = 32 << 10
	// memoryTargetDelay is the longest wait for memory during an overload.
	memoryTargetDelay = 250 * time.Millisecond
	// resumeTimeout bounds the wait for memory of a download that has used the spool. It then reads its
	// next blob in ranges of maxUnmeteredSize.
	resumeTimeout = 2 * time.Second
	// maxResumeWait bounds the wait for memory of every admitted transfer. An upload then fails, and frees its
	// connection and its bytes in the spool. It exceeds the default read timeouts of common clients and proxies.
	maxResumeWait = 5 * time.Minute

	// pressureUtilization is the share of the memory that slow clients and pipelining may take.
	pressureUtilization = 0.25
	// maxUploadUtilization is the share that uploads and copies may take.
	maxUploadUtilization = 0.75
	// exhaustedUtilization is the share at which stalled clients are evicted if they cannot be spooled.
	exhaustedUtilization = 0.9
	// manifestShareDivisor gives the additional memory for large manifests. They last as long as their slow clients,
	// whose blobs stay near pressureUtilization.
	manifestShareDivisor = 4
)

// Memory bounds the blobs that transfers hold (invariant I9).
//
// A transfer reserves one blob. While less than pressureUtilization is reserved, it keeps that for
// as long as its client needs. Above it, a transfer whose client is slow (see spool.SlowWait) moves
// its bytes to the spool and releases the reservation: an upload until a whole blob has arrived
// (see uploadBuffer), and a download until its client has received the spooled blob. So slow clients
// hold about a quarter of the memory however many they are, and fast clients never touch the disk.
type Memory struct {
	gate *admission.Gate
	// uploadGate bounds the part of gate that uploads and copies hold, so that stalled writes leave room for reads.
	uploadGate *admission.Gate
	spool      *spool.File
	manifests  manifestTable
	// checkTransfer may be nil.
	checkTransfer func(ctx context.Context, size int64) error
}

// NewMemory returns a limit of capacity bytes, at least MinMemoryBytes. spoolFile and
// recordRefusals may be nil.
func NewMemory(capacity int64, spoolFile *spool.File, recordRefusals func(queueName string, count int)) *Memory {
	newGate := func(resource string, capacity int64) *admission.Gate {
		return admission.NewGate(admission.Config{
			Resource: resource, Units: admission.BytesInMemory, Capacity: capacity,
			TargetDelay: memoryTargetDelay, RecordRefusals: recordRefusals,
		})
	}
	return &Memory{
		spool: spoolFile, gate: newGate("bytes in transfer", capacity),
		uploadGate: newGate("bytes of uploads", int64(maxUploadUtilization*float64(capacity))),
		manifests: manifestTable{
			gate:      newGate("bytes of manifests", capacity/manifestShareDivisor),
			manifests: map[model.BlobID]*sharedManifest{},
		},
	}
}

// GetUtilization returns the share of the limit that transfers hold.
func (m *Memory) GetUtilization() float64 { return m.gate.GetUtilization() }

func (m *Memory) isUnderPressure() bool { return m.GetUtilization() >= pressureUtilization }

// ShouldSpool reports whether slow clients should move their bytes to the spool.
func (m *Memory) ShouldSpool() bool { return m.isUnderPressure() && m.spool.HasRoom() }

// IsExhausted reports whether only the eviction of stalled clients can make room for other transfers.
func (m *Memory) IsExhausted() bool {
	return max(m.GetUtilization(), m.uploadGate.GetUtilization()) >= exhaustedUtilization && !m.spool.HasRoom()
}

// SetTransferCheck lets check delay or refuse each new transfer above maxUnmeteredSize. It precedes all transfers.
func (m *Memory) SetTransferCheck(check func(ctx context.Context, size int64) error) {
	m.checkTransfer = check
}

// admitTransfer is called before the first byte of a transfer of at most size bytes, each of which costs byteCost.
func (m *Memory) admitTransfer(ctx context.Context, size, byteCost int64) error {
	if size <= maxUnmeteredSize {
		return nil
	}
	if err := chargeBlob(ctx, size, byteCost); err != nil || m.checkTransfer == nil {
		return err
	}
	return m.checkTransfer(ctx, size)
}

// chargeBlob precedes each blob of a transfer that has remainingSize more bytes.
func chargeBlob(ctx context.Context, remainingSize, byteCost int64) error {
	return admission.ChargeCost(ctx, admission.RequestCost+byteCost*min(remainingSize, model.MaxContentSize))
}

// reservation is the memory of one transfer: blobCount blobs of up to blobSize bytes.
type reservation struct {
	// memory is nil for an unmetered transfer.
	memory    *Memory
	blobSize  int64
	blobCount int
	permits   [maxBlobsInFlight]admission.Permit
	// uploadPermits are empty for a download.
	uploadPermits [maxBlobsInFlight]admission.Permit
	direction     direction
}

// direction tells downloads from uploads, among which copies count.
type direction int

const (
	directionDownload direction = iota
	directionUpload
)

// reserveBlob fails with model.CodeOverloaded. isResumed means that the transfer has been admitted
// before, so that it waits for up to maxResumeWait, and precedes new transfers.
func (m *Memory) reserveBlob(
	ctx context.Context, transferred direction, blobSize int64, isResumed bool,
) (reservation, error) {
	if blobSize <= maxUnmeteredSize {
		return reservation{blobCount: 1}, nil
	}
	reserved := reservation{memory: m, blobSize: blobSize, blobCount: 1, direction: transferred}
	if isResumed {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(admission.WithTransferInProgress(ctx), maxResumeWait)
		defer cancel()
	}
	var err error
	if transferred == directionUpload {
		reserved.uploadPermits[0], err = m.uploadGate.Acquire(ctx, blobSize)
	}
	if err == nil {
		reserved.permits[0], err = m.gate.Acquire(ctx, blobSize)
	}
	if err != nil {
		reserved.releaseMemory()
		return reservation{}, err
	}
	return reserved, nil
}

// tryGrow reports whether it added room for one more blob.
func (r *reservation) tryGrow() bool {
	if r.memory == nil || r.blobCount >= maxBlobsInFlight || r.memory.isUnderPressure() {
		return false
	}
	isAcquired := true
	if r.direction == directionUpload {
		r.uploadPermits[r.blobCount], isAcquired = r.memory.uploadGate.TryAcquire(r.blobSize)
	}
	if isAcquired {
		r.permits[r.blobCount], isAcquired = r.memory.gate.TryAcquire(r.blobSize)
	}
	if r.blobCount++; !isAcquired {
		r.releaseLastBlob()
	}
	return isAcquired
}

func (r *reservation) releaseLastBlob() {
	r.blobCount--
	r.permits[r.blobCount].Release()
	r.uploadPermits[r.blobCount].Release()
}

// releaseExtraBlobs undoes tryGrow.
func (r *reservation) releaseExtraBlobs() {
	for r.blobCount > 1 {
		r.releaseLastBlob()
	}
}

func (r *reservation) releaseMemory() {
	for r.blobCount > 0 {
		r.releaseLastBlob()
	}
	*r = reservation{}
}
