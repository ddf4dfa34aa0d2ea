package mirror

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// Only a photostore is known to keep every key apart from every other. At any other store, the mirror changes no
// other key's object because of these rules:
//
//   - It sends no write for a key unless the store has passed the key's probes.
//   - It changes an existing object only if the store lists it under exactly that key.
//   - It creates no object above or below another one in the path, unless the store has passed nestingProbes.
//   - It changes an object in place only with a request that has passed its buildUpdateProbe.
//   - An upload is done only when the store returns the object and lists it under exactly that key.

var (
	errKeyNotStorable  = errors.New("the destination refuses such a key, or does not keep it apart from others")
	errUnlistedObject  = fmt.Errorf("%w: it returns an object that it does not list under this key", errKeyNotStorable)
	errProbeIncomplete = errors.New("a test of the destination could not finish")
	errNestedKey       = fmt.Errorf("%w: it cannot keep both photo and photo/thumbnail", errKeyNotStorable)
)

// isInvalidKey reports whether the store can have no object with the key of a request. Other errors prove nothing.
func isInvalidKey(err error) bool {
	return slices.Contains([]string{"KeyTooLongError", "XMinioInvalidObjectName", "XMinioInvalidResourceName"},
		getErrorCode(err))
}

// findCopy reports whether a foreign store has an object of exactly this key. It fails with errKeyNotStorable if a
// request for the key would reach something else.
func (d *destination) findCopy(ctx context.Context, target location) (exists bool, err error) {
	if isAbsent, err := d.checkAbsence(ctx, target); isAbsent || err != nil {
		return false, err
	}
	if err := d.requireProbesOnce(ctx, target.bucket, listKeyProbes(target.key)); err != nil {
		return false, err
	}
	return true, d.requireListedKey(ctx, target)
}

// requireListedKey first asks for one key, because only then does MinIO list p/q while p exists. The longer page
// serves a store that does not list in byte order.
func (d *destination) requireListedKey(ctx context.Context, target location) error {
	input := s3.ListObjectsV2Input{Bucket: &target.bucket, Prefix: &target.key, MaxKeys: new(int32(1))}
	page, err := d.listKeys(ctx, &input)
	if err == nil && page.nextKey != "" && !slices.Contains(page.keys, target.key) {
		input.MaxKeys, input.Delimiter = nil, new("/")
		page, err = d.listKeys(ctx, &input)
	}
	if err == nil && !slices.Contains(page.keys, target.key) {
		return errUnlistedObject
	}
	return err
}

// confirmCopy fails with errKeyNotStorable unless the store returns size bytes for target, and lists its key.
func (d *destination) confirmCopy(ctx context.Context, target location, size int64) error {
	header, err := d.headObject(ctx, target)
	if err != nil {
		return err
	}
	if length := header.Get("Content-Length"); header == nil || length != "" && length != strconv.FormatInt(size, 10) {
		return fmt.Errorf("%w: it does not return the %d bytes that it has accepted", errKeyNotStorable, size)
	}
	return d.requireListedKey(ctx, target)
}

// createObject calls upload for a key at which a foreign store has nothing.
func (d *destination) createObject(ctx context.Context, target location, upload func() error) error {
	if err := d.requireProbes(ctx, target.bucket, listKeyProbes(target.key)); err != nil {
		return err
	}
	err := d.requireProbes(ctx, target.bucket, nestingProbes)
	if errors.Is(err, errKeyNotStorable) {
		if !d.creations.addKey(target) {
			return errNestedKey
		}
		defer d.creations.removeKey(target)
		err = d.requireNoNestedObject(ctx, target)
	}
	if err != nil {
		return err
	}
	if err = upload(); errors.Is(err, errKeyNotStorable) {
		// Nothing else was there, and no later delete would find the object.
		if isAbsent, readErr := d.checkAbsence(ctx, target); readErr == nil && !isAbsent {
			_ = d.deleteObject(ctx, target)
		}
	}
	return err
}

// listAncestors returns a/b and a for a/b/c.
func listAncestors(target location) (ancestors []location) {
	for end := strings.LastIndexByte(target.key, '/'); end > 0; end = strings.LastIndexByte(target.key[:end], '/') {
		ancestors = append(ancestors, location{target.bucket, target.key[:end]})
	}
	return ancestors
}

func (d *destination) requireNoNestedObject(ctx context.Context, target location) error {
	for _, ancestor := range listAncestors(target) {
		// Such a store may answer for a directory as for an empty object, but does not list it.
		if exists, err := d.findCopy(ctx, ancestor); exists && err == nil {
			return errNestedKey
		} else if err != nil && !errors.Is(err, errKeyNotStorable) {
			return err
		}
	}
	page, err := d.listKeys(ctx,
		&s3.ListObjectsV2Input{Bucket: &target.bucket, Prefix: new(target.key + "/"), MaxKeys: new(int32(1))})
	if len(page.keys) > 0 {
		return errNestedKey
	}
	return err
}

// creationTable has the keys that are being created at a store that fails nestingProbes. The zero value is empty.
type creationTable struct {
	mutex sync.Mutex
	// counts has -1 for each such key, and the number of its descendants for each of their ancestors.
	counts map[location]int
}

// addKey refuses an ancestor or a descendant of a key in the table.
func (t *creationTable) addKey(target location) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	ancestors := listAncestors(target)
	if t.counts[target] != 0 || slices.ContainsFunc(ancestors, func(a location) bool { return t.counts[a] < 0 }) {
		return false
	}
	if t.counts == nil {
		t.counts = map[location]int{}
	}
	t.counts[target] = -1
	for _, ancestor := range ancestors {
		t.counts[ancestor]++
	}
	return true
}

func (t *creationTable) removeKey(target location) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.counts, target)
	for _, ancestor := range listAncestors(target) {
		if t.counts[ancestor]--; t.counts[ancestor] == 0 {
			delete(t.counts, ancestor)
		}
	}
}

// isForeign reports whether the destination of the key has sent no model.LineageHeader.
func (s *keySync) isForeign() bool {
	stored, _ := s.queue.getState()
	return stored.Buckets[s.name.Bucket].TargetLineage == ""
}

// findDeletedCopy reports whether the destination has a copy of the key, which the source lacks.
func (s *keySync) findDeletedCopy(ctx context.Context) (exists bool, err error) {
	target := s.getTarget()
	if s.isForeign() {
		exists, err = s.destination.findCopy(ctx, target)
	} else {
		isAbsent, readErr := s.destination.checkAbsence(ctx, target)
		exists, err = !isAbsent, readErr
	}
	switch {
	case errors.Is(err, errUnlistedObject):
		// Only the operator can tell whose bytes they are. A directory has none.
		if header, readErr := s.destination.headObject(ctx, target); header.Get("Content-Length") == "0" {
			return false, readErr
		}
	case errors.Is(err, errKeyNotStorable), s.isRefusedAndUnlisted(ctx, err):
		return false, nil
	case isOverload(err) && errors.Is(err, errProbeIncomplete):
		// A probe needs space, so this key must leave its worker to the deletes that free some.
		return false, errors.New(err.Error())
	}
	return exists, err
}

// isRefusedAndUnlisted reports whether the destination or its proxy refuses the key in a path, and has no copy.
func (s *keySync) isRefusedAndUnlisted(ctx context.Context, requestErr error) bool {
	if getStatus(requestErr) != http.StatusBadRequest {
		return false
	}
	var isCopied bool // The listing of MinIO may omit such a key.
	if err := s.queue.readRow(s.name.encodeRowKey(rowCopied), &isCopied); err != nil || isCopied {
		return false
	}
	prefix, _, _ := strings.Cut(s.name.Key, "\x00") // MinIO refuses U+0000 in a prefix too.
	page, err := s.destination.listKeys(ctx,
		&s3.ListObjectsV2Input{Bucket: new(s.Buckets[s.name.Bucket]), Prefix: &prefix})
	return err == nil && !slices.Contains(page.keys, s.name.Key) && (page.nextKey == "" || prefix == s.name.Key)
}
