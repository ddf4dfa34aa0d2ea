package objects

import (
	"context"
	"slices"
	"sync"
	"unsafe"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/admission"
)

const (
	// maxUnmeteredBlobCount keeps a manifest that is not shared and not charged far below the memory of its connection.
	maxUnmeteredBlobCount = 64
	manifestBytesPerBlob  = int64(unsafe.Sizeof(model.BlobRef{}) + unsafe.Sizeof(model.Seal{}))
)

// manifestTable bounds the memory of the large manifests that readers hold (invariant I9). Every lookup decodes its own
// copy, and a slow client would keep that for hours. The readers of one object share a copy, which is charged once.
type manifestTable struct {
	gate  *admission.Gate
	mutex sync.Mutex
	// manifests is keyed by the first blob.
	manifests map[model.BlobID]*sharedManifest
}

type sharedManifest struct {
	blobs  []model.BlobRef
	seals  model.Seals
	permit admission.Permit
	// readerCount is guarded by manifestTable.mutex.
	readerCount int
}

// acquire returns the shared manifest of object, which has blobs. It fails with model.CodeOverloaded.
func (t *manifestTable) acquire(ctx context.Context, object *model.Object) (*sharedManifest, error) {
	if shared := t.addReader(object, nil); shared != nil {
		return shared, nil
	}
	permit, err := t.gate.Acquire(ctx, int64(len(object.Blobs))*manifestBytesPerBlob)
	if err != nil {
		return nil, err
	}
	created := &sharedManifest{blobs: object.Blobs, seals: object.Seals, permit: permit}
	shared := t.addReader(object, created)
	if shared != created {
		created.permit.Release()
	}
	return shared, nil
}

// addReader returns the table's manifest of object. If there is none, it inserts and returns created, which may be nil.
func (t *manifestTable) addReader(object *model.Object, created *sharedManifest) *sharedManifest {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	shared := t.manifests[object.Blobs[0].ID]
	if shared == nil || !slices.Equal(shared.blobs, object.Blobs) || !slices.Equal(shared.seals, object.Seals) {
		if created == nil {
			return nil
		}
		shared, t.manifests[object.Blobs[0].ID] = created, created
	}
	shared.readerCount++
	return shared
}

func (t *manifestTable) release(shared *sharedManifest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if shared.readerCount--; shared.readerCount > 0 {
		return
	}
	shared.permit.Release()
	if id := shared.blobs[0].ID; t.manifests[id] == shared {
		delete(t.manifests, id)
	}
}

// shareManifest replaces a large r.object by a copy that has the shared blobs and no parts.
func (r *Reader) shareManifest(ctx context.Context) (err error) {
	r.releaseManifest()
	if len(r.object.Blobs) <= maxUnmeteredBlobCount {
		return nil
	}
	if r.manifest, err = r.store.memory.manifests.acquire(ctx, r.object); err == nil {
		r.object = new(*r.object)
		r.object.Blobs, r.object.Seals, r.object.Parts = r.manifest.blobs, r.manifest.seals, nil
	}
	return err
}

func (r *Reader) releaseManifest() {
	if r.manifest != nil {
		r.store.memory.manifests.release(r.manifest)
		r.manifest = nil
	}
}

// GetObject returns the version that is being read, which may lack its parts. A caller that waits for a client keeps
// it instead of its own copy. It returns nil for an empty range.
func (r *Reader) GetObject() *model.Object { return r.object }
