package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
	"photostore/internal/data/reconcile"
	"photostore/internal/meta/controller"
	"photostore/internal/meta/stripeplan"
)

// RunStripes is Run on enough data nodes for an erasure code, with an operator who keeps queueing the large blobs.
func RunStripes(seed uint64, trace io.Writer) (Result, error) {
	return runScenario(seed, trace, func(s *simulation) {
		s.hasStripes, s.racks, s.dataNodeCount = true, nil, drawElement(&s.scheduler, 7, 7, 8)
		s.keyCount = max(s.keyCount, 8)
		s.runRandomFaults()
	})
}

// drawLargeBlob mostly returns sizes that fill a stripe without much padding.
func (s *simulation) drawLargeBlob() []byte {
	data := make([]byte, model.MinCodedSize+s.random.IntN(drawElement(&s.scheduler, 1, 1<<10, 1<<12, 1<<17)))
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], s.random.Uint64())
	_, _ = rand.NewChaCha8(seed).Read(data) // It never fails.
	return data
}

// startTransitions queues the blobs that have replicas, and now and then one that has a stripe.
func (s *simulation) startTransitions() {
	flushRate := drawElement(&s.scheduler, 0, 0.2, 1)
	s.operator.startTask(func() {
		for ; s.now < s.faultsEndAt; s.operator.sleep(s.drawDuration(0, time.Second)) {
			var blobs []model.BlobRef
			for _, record := range slices.Concat(s.oracle.indexed, s.oracle.coded) {
				content := s.oracle.contents[record.id]
				isSelected := record.stripe == nil || s.drawChance(0.02)
				if isSelected && len(content) >= model.MinCodedSize && record.owner == nil && !record.id.IsFragment() {
					blobs = append(blobs,
						model.BlobRef{ID: record.id, Size: uint32(len(content)), CRC: model.ComputeCRC(content)})
				}
			}
			if len(blobs) > 0 {
				s.operator.ObserveState(s.oracle.reference.GetState())
				command := indexcmd.Command{Maintenance: &indexcmd.Maintenance{QueueBlobs: blobs}}
				_, _ = s.operator.Commit(context.Background(), command) // The next round repeats it.
			}
			if s.drawChance(flushRate) {
				_, _ = callController(s.operator.metaClient, (*controller.Controller).FlushCoding)
			}
		}
	})
}

// callController makes one attempt to call a method of the leader's controller.
func callController[Response any](
	c *metaClient, serve func(*controller.Controller, time.Time, controller.View) (*Response, error),
) (*Response, error) {
	return callLeader(c, func(m *metaProcess, respond func(*Response, error)) {
		if m.getController() == nil {
			respond(nil, model.Errorf(model.CodeNotLeader, "%s is not the leader", m.host.name))
			return
		}
		respond(serve(m.getController(), m.readMonotonicClock(), m.getView()))
	})
}

func (m *metaProcess) readCodingQueue(query *indexquery.CodingQuery) (*indexquery.CodingPage, error) {
	results, _, err := m.index.Read([]indexquery.Query{{Coding: query}})
	requireSuccess(err, "read the coding queue of "+m.host.name)
	return results[0].Coding, nil
}

func (m *metaProcess) runCoding(current *leadership) {
	for ; m.leadership == current; m.sleep(stripeplan.StepInterval / 4) {
		command, err := current.controller.StepCoding(m.readMonotonicClock(), m.getView())
		requireSuccess(err, "plan stripes")
		if command != nil {
			_, _ = current.client.Commit(context.Background(), *command) // A command that fails is planned again.
		}
	}
}

// ClaimStripes implements reconcile.EncoderServices.
func (d *dataProcess) ClaimStripes(_ context.Context, request *wire.ClaimStripesRequest) (*wire.StripeClaim, error) {
	return callController(d.metaClient,
		func(leader *controller.Controller, now time.Time, view controller.View) (*wire.StripeClaim, error) {
			return leader.ClaimStripes(now, view, request)
		})
}

// PutFragments implements reconcile.EncoderServices. During the faults it sometimes skips the first write without an
// error, so that the encoder proposes a stripe that the index must refuse.
func (d *dataProcess) PutFragments(_ context.Context, writes []*reconcile.FragmentWrite) {
	if len(writes) == 0 {
		return
	}
	if d.now < d.faultsEndAt && d.drawChance(0.1) {
		writes = writes[1:]
	}
	remainingCount := len(writes)
	await(d.process, func(complete func(struct{})) {
		for _, write := range writes {
			request, target := write.Request, d.findDataNode(write.Address)
			blob := blobstore.Blob{
				Ref:    model.BlobRef{ID: request.ID, Size: uint32(write.Payload.Len()), CRC: request.CRC},
				Bucket: request.Bucket, Key: request.Key, Descriptor: request.Descriptor,
				Data: bytes.Clone(write.Payload.Bytes),
			}
			d.oracle.contents[request.ID] = blob.Data
			startCall(d.process, target.host, fetchTimeout,
				func(respond func(model.Ack, error)) { target.running.handlePut(request.DiskID, blob, respond) },
				func(received reply[model.Ack]) {
					write.Ack, write.Err = received.response, received.err
					if remainingCount--; remainingCount == 0 {
						complete(struct{}{})
					}
				})
		}
	})
}

// CommitAll implements reconcile.EncoderServices. A stall lets deletes, moves and other encoders overtake the commit.
func (d *dataProcess) CommitAll(_ context.Context, commands []indexcmd.Command) ([]indexcmd.CommandResult, error) {
	if d.now < d.faultsEndAt && d.drawChance(0.4) {
		d.sleep(d.drawDuration(0, d.settings.GCGrace*5/4))
	}
	return d.commitCommands(commands, nil)
}

// locateContent returns the blob, or the fragment that has its bytes.
func (g *gateway) locateContent(blob model.BlobRef) (model.BlobRef, error) {
	if blob.Size < model.MinCodedSize {
		return blob, nil
	}
	results, _, err := g.QueryAll(context.Background(), []indexquery.Query{{Stripes: []model.BlobID{blob.ID}}})
	if err != nil || results[0].Stripes[0] == nil {
		return blob, err
	}
	g.countPath(pathCodedRead)
	stripe := results[0].Stripes[0]
	return stripe.GetFragment(stripe.FindMember(blob.ID)), g.refreshMap()
}
