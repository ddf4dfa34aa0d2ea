package s3

import (
	"sync"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/objects"
)

// speculativeRead opens the version that an unconfirmed lookup names, while ReadIndex runs.
type speculativeRead struct {
	done    sync.WaitGroup
	version model.VersionID
	reader  *objects.Reader
}

func (h *Handler) startSpeculativeRead(r *request) *speculativeRead {
	read, ctx, bucket, key := &speculativeRead{}, r.Context(), r.bucketName, r.key
	read.done.Go(func() {
		if object := h.index.LookUpUnconfirmed(ctx, bucket, key); object != nil && len(object.Blobs) == 1 {
			read.version = object.Version
			read.reader, _ = h.objects.OpenReader(ctx, object, 0, object.Size) // The confirmed read reports errors.
		}
	})
	return read
}

// takeReader returns nil unless the speculation opened version.
func (s *speculativeRead) takeReader(version model.VersionID) (reader *objects.Reader) {
	if s == nil {
		return nil
	}
	s.done.Wait()
	if s.version == version {
		reader, s.reader = s.reader, nil
	}
	return reader
}

func (s *speculativeRead) close() {
	s.done.Wait()
	if s.reader != nil {
		s.reader.Close()
	}
}
