package simulation

import (
	"context"
	"fmt"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

const (
	permanentKeyID = "id"
	// temporaryKeyID names the access key that the gateways create and revoke.
	temporaryKeyID = "temporary"
	maxLookupGap   = 200 * time.Millisecond
)

// resolveKey looks key up, and usually refreshes the map if it is out of date.
func (g *gateway) resolveKey(key string) (*model.Object, error) {
	object, err := g.lookUpObject(permanentKeyID, key)
	if err != nil {
		return nil, err
	}
	state := g.GetState()
	cached := g.cachedMap
	isUnusable := cached.Map == nil || cached.Lineage != state.Lineage
	if isUnusable || ((state.Epoch > cached.Map.GetEpoch() || !cached.IsStored()) && !g.drawChance(g.oldMapRate)) {
		err = g.refreshMap()
	}
	return object, err
}

// lookUpObject returns nil if key has no object, or if the access key does not exist.
func (g *gateway) lookUpObject(accessKeyID, key string) (*model.Object, error) {
	startIndex, wasLeaderless := g.oracle.lastIndex, !g.hasRaftLeader()
	resolution, err := g.Resolve(context.Background(), accessKeyID, bucketName, key, model.LatestVersion)
	if err != nil {
		return nil, err
	}
	if wasLeaderless && !g.hasRaftLeader() {
		g.countPath(pathLookupWithoutLeader)
	}
	g.oracle.checkConfig(startIndex, accessKeyID, resolution)
	g.bucket = resolution.Bucket.ID
	if resolution.AccessKey == nil {
		return nil, nil
	}
	object := resolution.Object
	if object != nil && object.IsDeleteMarker {
		object = nil
	}
	// A view may be older than the lookup, but only if the key has not changed since.
	g.oracle.checkLookup(key, resolution.State.Index, object)
	g.oracle.checkLookup(key, max(startIndex, resolution.State.Index), object)
	g.result.ReadCount++
	return object, nil
}

// runLookup makes a GET's lookup, or a PUT's authorization from the cache.
func (g *gateway) runLookup() {
	accessKeyID := drawElement(&g.scheduler, permanentKeyID, permanentKeyID, temporaryKeyID)
	if g.drawChance(0.75) {
		_, _ = g.lookUpObject(accessKeyID, g.drawKey()) // A fault may refuse it.
		return
	}
	startIndex := g.oracle.lastIndex
	cached := g.ResolveFromCache(accessKeyID, bucketName)
	if cached == nil {
		return
	}
	isCurrent, err := cached.Confirm(context.Background())
	if isCurrent {
		g.oracle.checkConfig(startIndex, accessKeyID, cached.Resolution)
	} else if err == nil {
		g.countPath(pathCachedConfigOutdated)
	}
}

// changeConfig changes the bucket's settings, or creates or revokes the temporary access key.
func (g *gateway) changeConfig() {
	value := fmt.Sprintf("value-%x", g.random.Uint64())
	_, _ = g.commitCommand(drawElement(&g.scheduler, // The oracle reads the outcome from the log.
		indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{
			Bucket: g.bucket, DocumentKind: model.DocumentTags, Document: []byte(value),
		}},
		indexcmd.Command{CreateAccessKey: &model.AccessKey{ID: temporaryKeyID, Secret: value}},
		indexcmd.Command{RevokeAccessKey: new(temporaryKeyID)},
	), nil)
}

// expireObject proposes what the leader's lifecycle scan would. Its rules count in days.
func (g *gateway) expireObject(object *model.Object) {
	target := indexcmd.ObjectKey{Bucket: g.bucket, Key: object.Key}
	expiry := &indexcmd.ExpireVersion{Target: target, Version: object.Version, KnownIndex: g.GetState().Index}
	_, _ = g.commitCommand(indexcmd.Command{Maintenance: &indexcmd.Maintenance{ExpireVersion: expiry}}, nil)
}

// hasRaftLeader reports whether any running member believes that it leads.
func (s *simulation) hasRaftLeader() bool {
	for _, node := range s.metaNodes {
		if node.running != nil && node.running.leadership != nil {
			return true
		}
	}
	return false
}
