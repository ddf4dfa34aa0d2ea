package simulation

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/logchain"
)

// The production logchain.Reader calls the data nodes from goroutines. It changes nothing, and its result does not
// depend on the order of the answers. So it reads a copy of the reachable disks from loopback servers, within one
// step of the simulation.

// maxImageCount is at least the number of data nodes in any scenario.
const maxImageCount = 12

// diskImage is the part of a data disk that belongs to the recovery log.
type diskImage struct {
	frames []recoverylog.Frame
	blobs  map[model.BlobID][]byte
}

// imageServers serves one image at each address. All simulations of a process share it.
type imageServers struct {
	mutex     sync.Mutex
	client    *rpc.Client
	addresses [maxImageCount]string
	images    [maxImageCount]atomic.Pointer[diskImage]
}

var getImageServers = sync.OnceValue(func() *imageServers {
	credentials, err := rpc.NewCredentials(rpc.GenerateSecret())
	requireSuccess(err, "create credentials")
	servers := &imageServers{client: rpc.NewClient(credentials)}
	for position := range servers.addresses {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireSuccess(err, "listen on the loopback interface")
		server := rpc.NewServer(credentials, slog.New(slog.DiscardHandler))
		registerImageHandlers(server, &servers.images[position])
		go func() { requireSuccess(server.Serve(listener), "serve a disk image") }()
		servers.addresses[position] = listener.Addr().String()
	}
	return servers
})

func registerImageHandlers(server *rpc.Server, image *atomic.Pointer[diskImage]) {
	wire.MethodReadTail.Handle(server, func(_ context.Context, request *wire.ReadTailRequest) (*wire.TailPage, error) {
		isRead := func(frame recoverylog.Frame) bool { return frame.Header.Last.Index <= request.AfterIndex }
		return &wire.TailPage{Frames: slices.DeleteFunc(slices.Clone(image.Load().frames), isRead)}, nil
	})
	wire.MethodCheckCopies.Handle(server,
		func(_ context.Context, request *wire.CheckCopiesRequest) (*wire.CheckCopiesResponse, error) {
			states := slices.Repeat([]wire.CopyState{wire.CopyMissing}, len(request.Blobs))
			for position, blob := range request.Blobs {
				if image.Load().blobs[blob.ID] != nil {
					states[position] = wire.CopyPresent
				}
			}
			return &wire.CheckCopiesResponse{States: states}, nil
		})
	wire.MethodGetBlob.HandleInline(server,
		func(request *wire.GetBlobRequest, _ *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
			if data := image.Load().blobs[request.ID]; data != nil {
				content := buffer.Wrap(slices.Clone(data[request.Offset:][:request.Length]))
				responder.Respond(nil, &rpc.Payload{Buffer: content}, nil)
			} else {
				responder.Respond(nil, nil, model.Errorf(model.CodeNotFound, "the disk lacks blob %s", request.ID))
			}
		})
}

func (d *dataProcess) copyDiskImage() *diskImage {
	image := &diskImage{frames: d.listFrames(), blobs: map[model.BlobID][]byte{}}
	for _, record := range d.oracle.recoveryBlobs {
		if d.node.disk.blobs[record.id] {
			if data := make([]byte, len(d.oracle.contents[record.id])); d.store.Get(record.id, 0, data) == nil {
				image.blobs[record.id] = data
			}
		}
	}
	return image
}

// readRecoveryLog passes use a reader of the data nodes that p can reach now.
func (p *process) readRecoveryLog(use func(context.Context, *logchain.Reader) error) error {
	var images []*diskImage
	for _, node := range p.dataNodes {
		if d := node.running; d != nil && max(d.pausedUntil, d.diskStalledUntil,
			p.host.blockedUntil[node.host], node.blockedUntil[p.host]) <= p.now {
			images = append(images, d.copyDiskImage())
		}
	}
	servers := getImageServers()
	servers.mutex.Lock()
	defer servers.mutex.Unlock()
	reader := &logchain.Reader{Transport: servers.client, Keys: []model.DataKey{dataKey}}
	for position, image := range images {
		servers.images[position].Store(image)
		reader.Disks = append(reader.Disks, logchain.Disk{Address: servers.addresses[position]})
	}
	return use(context.Background(), reader)
}
