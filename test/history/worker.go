package history

import (
	"context"
	"math/rand/v2"
	"time"
)

// worker is one client, with one operation in flight.
type worker struct {
	recorder *Recorder
	client   *client
	random   *rand.Rand
}

func (r *Recorder) newWorker(seed uint64) *worker {
	return &worker{r, newClient(&r.config), rand.New(rand.NewPCG(r.config.Seed, seed))}
}

// drawTimeout makes some clients give up within a normal request, and most within a fault (I6).
func (w *worker) drawTimeout() time.Duration {
	switch draw := w.random.IntN(100); {
	case draw < 2:
		return time.Duration(w.random.Int64N(int64(5 * time.Millisecond)))
	case draw < 80:
		return 100*time.Millisecond + time.Duration(w.random.Int64N(int64(400*time.Millisecond)))
	default:
		return requestTimeout
	}
}

func (w *worker) runRandomOperation(group *liveGroup) {
	var operation Operation
	switch isObjectOperation := w.random.IntN(3) == 0; {
	case group.HasAttributes && !isObjectOperation:
		operation = drawAttributeOperation(w.random, group)
	case group.HasOwnBucket && !isObjectOperation:
		operation = drawBucketOperation(w.random, group)
	default:
		operation = w.drawObjectOperation(group)
	}
	timeout := w.drawTimeout()
	w.client.isProxy = w.recorder.config.HasProxy && timeout > minProxyTimeout && timeout < requestTimeout
	// A multipart upload would keep its bucket from being empty, and a self-copy may change its ETag.
	isPiecewise := w.random.IntN(8) == 0 && !group.HasOwnBucket && !group.HasAttributes &&
		(operation.Kind != kindPut || !w.recorder.config.OmitsMultipartUploads)
	w.runOperation(group, operation, timeout, isPiecewise)
}

func (w *worker) drawObjectOperation(group *liveGroup) Operation {
	operation := Operation{Kind: kindGet, Key: w.random.IntN(group.KeyCount)}
	version := group.drawVersion(w.random)
	switch draw := w.random.IntN(100); {
	case draw < 20:
		operation.Kind = kindPut
	case draw < 24:
		operation.Kind, operation.IsConditional = kindPut, true
	case draw < 31:
		operation.Kind, operation.IsConditional, operation.Expected = kindPut,
			true, group.getLastSeenValue(operation.Key)
	case draw < 37:
		operation.Kind = kindDelete
	case draw < 40 && !group.IsVersioned:
		operation.Kind, operation.Expected = kindDelete, group.getLastSeenValue(operation.Key)
		operation.IsConditional = operation.Expected != absent
	case draw < 48 && version != absent:
		operation = Operation{Kind: kindDeleteVersion, Key: group.getContent(version).key, Value: version}
	case draw < 56 && version != absent:
		operation = Operation{Kind: kindGetVersion, Key: group.getContent(version).key, Value: version}
	case draw >= 80 && draw < 86:
		return drawCopy(w.random, group, operation)
	case draw >= 95 && group.IsVersioned:
		operation.Kind = kindListVersions
	case draw >= 86:
		operation.Kind = kindList
	}
	return operation
}

// runOperation performs and records operation. isPiecewise selects a multipart upload for a put, and
// a range for a get.
func (w *worker) runOperation(
	group *liveGroup, operation Operation, timeout time.Duration, isPiecewise bool,
) Operation {
	operation.Endpoint = w.random.IntN(len(w.client.config.Addresses))
	c := call{
		Operation: operation, client: w.client, group: group,
		random: w.random, origin: w.recorder.origin, timeout: timeout,
	}
	var violation error
	switch operation.Kind {
	case kindPut:
		violation = c.putObject(isPiecewise)
	case kindDelete, kindDeleteVersion:
		violation = c.deleteObject()
	case kindGet, kindGetVersion:
		violation = c.getObject(isPiecewise)
	case kindList, kindListVersions:
		violation = c.listKeys()
	case kindCopy:
		violation = c.copyObject()
	case kindPutTags, kindPutACL, kindSelfCopy:
		violation = c.writeAttribute()
	case kindGetTags, kindGetACL, kindGetMetadata:
		violation = c.readAttribute()
	case kindCreateBucket, kindDeleteBucket, kindPutBucketTags, kindGetBucketTags:
		violation = c.sendBucketRequest()
	}
	group.addOperation(c.Operation, violation)
	if c.Outcome.isDefinite() {
		w.recorder.countSuccess(&c.Operation)
	} else if timeout > errorBackoff {
		time.Sleep(errorBackoff)
	}
	return c.Operation
}

// readWithRetries repeats a read until it succeeds or ctx ends.
func (w *worker) readWithRetries(
	ctx context.Context, group *liveGroup, operation Operation,
) (result Operation, isRead bool) {
	for ctx.Err() == nil && len(group.Violations) == 0 {
		result = w.runOperation(group, operation, requestTimeout, false)
		if result.Outcome.isDefinite() {
			return result, true
		}
	}
	return result, false
}

func (w *worker) readBackGroup(ctx context.Context, group *liveGroup) (isRead bool) {
	listKind, getKind := kindList, kindGet
	if group.IsVersioned {
		listKind, getKind = kindListVersions, kindGetVersion
	}
	listed, isRead := w.readWithRetries(ctx, group, Operation{Kind: listKind})
	for key, values := range listed.Listing {
		for _, value := range values {
			if !isRead || value == deleteMarker {
				continue
			}
			operation := Operation{Kind: getKind, Key: key}
			if group.IsVersioned {
				operation.Value = value
			}
			_, isRead = w.readWithRetries(ctx, group, operation)
			for _, kind := range []Kind{kindGetTags, kindGetACL, kindGetMetadata} {
				if isRead && group.HasAttributes {
					_, isRead = w.readWithRetries(ctx, group, Operation{Kind: kind, Key: key})
				}
			}
		}
	}
	return isRead
}
