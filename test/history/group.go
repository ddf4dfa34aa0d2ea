package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
)

// maxIndeterminateCount ends a group early: each indeterminate mutation can double the search.
const maxIndeterminateCount = 5

// liveGroup is a Group that its clients are still adding to.
type liveGroup struct {
	bucket          string
	hasLargeObjects bool

	mutex sync.Mutex
	Group
	// contents is indexed by Value-1. A content is registered before its first byte is sent.
	contents           []content
	lastSeen           [maxKeyCount]Value
	indeterminateCount int
	lastAttribute      int
}

func (g *liveGroup) getKeyName(key int) string { return fmt.Sprintf("%s%d", g.Prefix, key) }

func (g *liveGroup) getPath(key int) string { return "/" + g.bucket + "/" + g.getKeyName(key) }

func (g *liveGroup) registerContent(written content) Value {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.contents = append(g.contents, written)
	return Value(len(g.contents))
}

// registerCopy returns the value that a copy of source gets under key. It returns absent if key has had
// that content, because a value is identified by its key and its ETag.
func (g *liveGroup) registerCopy(source Value, key int) Value {
	copied := g.getContent(source)
	copied = content{seed: copied.seed, size: copied.size, key: key, etag: computeETag(copied.generateBytes())}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if slices.ContainsFunc(g.contents,
		func(written content) bool { return written.seed == copied.seed && written.key == key }) {
		return absent
	}
	g.contents = append(g.contents, copied)
	return Value(len(g.contents))
}

// assignAttribute returns a tag or metadata value that is new in the group.
func (g *liveGroup) assignAttribute() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.lastAttribute++
	return g.lastAttribute
}

func (g *liveGroup) getContent(value Value) content {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.contents[value-1]
}

// identifyValue returns the value that was written to key with etag, and notes its version ID.
func (g *liveGroup) identifyValue(key int, etag, versionID string) (Value, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index := slices.IndexFunc(g.contents, func(written content) bool {
		return written.etag == etag && written.key == key
	})
	if index < 0 {
		return absent, fmt.Errorf("no content with ETag %s was written to key %d", etag, key)
	}
	if written := &g.contents[index]; g.IsVersioned && versionID != "" {
		if written.versionID != "" && written.versionID != versionID {
			return absent, fmt.Errorf("value %d was written once and has the version IDs %s and %s",
				index+1, written.versionID, versionID)
		}
		written.versionID = versionID
	}
	g.lastSeen[key] = Value(index + 1)
	return Value(index + 1), nil
}

func (g *liveGroup) getLastSeenValue(key int) Value {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.lastSeen[key]
}

// drawVersion returns a value whose version ID is known, or absent.
func (g *liveGroup) drawVersion(random *rand.Rand) Value {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.contents) > 0 {
		if index := random.IntN(len(g.contents)); g.contents[index].versionID != "" {
			return Value(index + 1)
		}
	}
	return absent
}

// addOperation records operation, and violation unless it is nil.
func (g *liveGroup) addOperation(operation Operation, violation error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.Operations = append(g.Operations, operation)
	if operation.Outcome == outcomeIndeterminate {
		g.indeterminateCount++
	}
	if violation != nil {
		g.Violations = append(g.Violations, fmt.Sprintf("%v: %v", operation, violation))
	}
}

func (g *liveGroup) hasRoom(operationLimit int) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.Operations) < operationLimit && g.indeterminateCount < maxIndeterminateCount
}
