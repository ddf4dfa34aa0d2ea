package gateway

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/admission"
)

// transferTargetDelay is the longest wait of a large transfer for the CPU during an overload.
const transferTargetDelay = 50 * time.Millisecond

// transferPacer bounds the large transfers that start in one round of Go's scheduler while the CPU is saturated.
//
// A request's slot covers only its lookup, because its size is unknown before that. Hundreds of photos could
// therefore be runnable at once. Their clients would look slow and be spooled, and thumbnails would wait behind them.
//
// A round ends when a byte has passed through a pipe, and so through the same poller as every ready socket. An idle
// core ends it at once, and no slow client or disk prolongs it.
type transferPacer struct {
	gate           *admission.Gate
	isCPUSaturated func() bool
	reader, writer *os.File

	mutex sync.Mutex
	// permits are those of the current round.
	permits []admission.Permit
}

func newTransferPacer(coreCount int, isCPUSaturated func() bool, recordRefusals func(string, int)) *transferPacer {
	return &transferPacer{isCPUSaturated: isCPUSaturated, gate: admission.NewGate(admission.Config{
		Resource: "bytes that wait for the CPU", Units: admission.BytesInFlight,
		Capacity: int64(coreCount) * model.MaxContentSize, TargetDelay: transferTargetDelay,
		IsCPUSaturated: isCPUSaturated, RecordRefusals: recordRefusals,
	})}
}

// openPipe precedes all other calls. runRounds closes the pipe.
func (p *transferPacer) openPipe() (err error) {
	if p.reader, p.writer, err = os.Pipe(); err != nil {
		return fmt.Errorf("create the pipe that paces transfers: %w", err)
	}
	return nil
}

// admitTransfer fails with model.CodeOverloaded.
func (p *transferPacer) admitTransfer(ctx context.Context, size int64) error {
	if !p.isCPUSaturated() && !p.gate.IsFull() {
		return nil
	}
	permit, err := p.gate.Acquire(ctx, min(size, model.MaxContentSize))
	if err != nil {
		return err
	}
	p.mutex.Lock()
	p.permits = append(p.permits, permit)
	beginsRound := len(p.permits) == 1
	p.mutex.Unlock()
	if beginsRound {
		_, _ = p.writer.Write([]byte{0}) // It fails only after the server has stopped.
	}
	return nil
}

// runRounds releases the permits of each round, until ctx ends.
func (p *transferPacer) runRounds(ctx context.Context) {
	defer p.reader.Close()
	context.AfterFunc(ctx, func() { p.writer.Close() })
	for signal := make([]byte, 1); ; {
		if _, err := p.reader.Read(signal); err != nil {
			return
		}
		p.mutex.Lock()
		ended := p.permits
		p.permits = nil
		p.mutex.Unlock()
		for index := range ended {
			ended[index].Release()
		}
	}
}
