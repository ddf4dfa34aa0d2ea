package migration

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/base/codec"
)

// entry is a listed object. Its key is relative to the prefix of its listing.
type entry struct {
	key, etag        string
	size, modifiedAt int64
}

// listing reads the objects of a remote in whatever order the store has.
type listing struct {
	remote        *Remote
	input         s3.ListObjectsV2Input
	isDone, isAWS bool
}

func (r *Remote) openListing(prefix string) *listing {
	input := s3.ListObjectsV2Input{Bucket: &r.bucket, Prefix: &prefix, EncodingType: types.EncodingTypeUrl}
	return &listing{remote: r, input: input}
}

// readPage fails for any response that leaves open whether the listing is complete.
func (l *listing) readPage(ctx context.Context) (entries []*entry, err error) {
	page, err := l.remote.client.ListObjectsV2(ctx, &l.input)
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", l.remote.path, err)
	}
	token := aws.ToString(page.NextContinuationToken)
	isTruncated := aws.ToBool(page.IsTruncated) || page.IsTruncated == nil && token != ""
	if isTruncated && (token == "" || token == aws.ToString(l.input.ContinuationToken)) {
		return nil, fmt.Errorf("a truncated listing of %s has no new continuation token", l.remote.path)
	} else if page.IsTruncated == nil && page.Name == nil && len(page.Contents) == 0 {
		return nil, fmt.Errorf("a response to ListObjectsV2 of %s is no listing", l.remote.path)
	}
	l.isDone, l.input.ContinuationToken = !isTruncated, &token
	response := awsmiddleware.GetRawResponse(page.ResultMetadata).(*smithyhttp.Response)
	l.isAWS = response.Header.Get("Server") == "AmazonS3"
	for _, object := range page.Contents {
		key := aws.ToString(object.Key)
		if page.EncodingType == types.EncodingTypeUrl {
			if key, err = url.QueryUnescape(key); err != nil {
				return nil, fmt.Errorf("decode a key of %s: %w", l.remote.path, err)
			}
		}
		relativeKey, hasPrefix := strings.CutPrefix(key, *l.input.Prefix)
		if !hasPrefix {
			return nil, fmt.Errorf("%s lists the key %q for the prefix %q", l.remote.path, key, *l.input.Prefix)
		}
		entries = append(entries, &entry{
			key: relativeKey, etag: aws.ToString(object.ETag),
			size: aws.ToInt64(object.Size), modifiedAt: aws.ToTime(object.LastModified).UnixMilli(),
		})
	}
	return entries, nil
}

// unmatchedEntry is an entry that only one listing has had so far.
type unmatchedEntry struct {
	_                struct{} `cbor:",toarray"`
	Side             int
	ETag             []byte
	Size, ModifiedAt int64
}

func decodeUnmatchedEntry(key string, value []byte) (pair [2]*entry, err error) {
	var stored unmatchedEntry
	err = codec.Unmarshal(value, &stored)
	pair[stored.Side] = &entry{key, string(stored.ETag), stored.Size, stored.ModifiedAt}
	return pair, err
}

// joinListings passes the two entries of each key to visit as soon as both are known, and at the end the keys that
// only one listing has, with a nil entry. It assumes no order: an entry waits for its match in a database under
// directory, so the memory is bounded however the orders differ.
func joinListings(ctx context.Context, directory string, listings [2]*listing, visit func([2]*entry)) (err error) {
	directory = filepath.Join(directory, "unmatched")
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	unmatched, err := pebble.Open(directory, &pebble.Options{Logger: databaseLogger, DisableWAL: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, unmatched.Close(), os.RemoveAll(directory)) }()
	for side := 0; !listings[0].isDone || !listings[1].isDone; side = 1 - side {
		if listings[side].isDone {
			continue
		}
		entries, err := listings[side].readPage(ctx)
		for index := 0; index < len(entries) && err == nil; index++ {
			err = matchEntry(unmatched, side, entries[index], visit)
		}
		if err != nil {
			return err
		}
	}
	rows, err := unmatched.NewIter(nil)
	if err != nil {
		return err
	}
	for rows.First(); rows.Valid() && err == nil && ctx.Err() == nil; rows.Next() {
		var pair [2]*entry
		if pair, err = decodeUnmatchedEntry(string(rows.Key()), rows.Value()); err == nil {
			visit(pair)
		}
	}
	return errors.Join(err, rows.Close(), ctx.Err())
}

func matchEntry(unmatched *pebble.DB, side int, listed *entry, visit func([2]*entry)) error {
	var pair [2]*entry
	value, closer, err := unmatched.Get([]byte(listed.key))
	if err == nil {
		pair, err = decodeUnmatchedEntry(listed.key, value)
		err = errors.Join(err, closer.Close())
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	if pair[side] = listed; pair[1-side] == nil {
		stored := unmatchedEntry{
			Side: side, ETag: []byte(listed.etag), Size: listed.size, ModifiedAt: listed.modifiedAt,
		}
		return unmatched.Set([]byte(listed.key), codec.Marshal(stored), pebble.NoSync)
	}
	visit(pair)
	return unmatched.Delete([]byte(listed.key), pebble.NoSync)
}
