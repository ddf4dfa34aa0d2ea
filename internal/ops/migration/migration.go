// Package migration compares a bucket with the copy that rclone has made of it.
//
// rclone treats keys as file paths, uses some metadata names for itself, and compares multipart objects by
// their size. Its own check shares those limits, so this one reads both stores through the S3 API.
package migration

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"photostore/internal/base/pebblelog"
	"photostore/internal/ops/remotepolicy"
)

var databaseLogger = pebblelog.Logger{Target: slog.New(slog.DiscardHandler), Database: "migration"}

// Options configure a check.
type Options struct {
	Source, Target *Remote
	// Directory remembers the objects that were equal. They are read again only if a listing shows a change.
	Directory   string
	Concurrency int
	// UnlistedKeys has every key that a listing omits, relative to the prefixes. It is nil if they are unknown.
	UnlistedKeys map[string]bool
	// OnDifference receives a key relative to the prefixes. It and OnProgress are not called concurrently.
	OnDifference func(key, reason string)
	OnProgress   func(Report)
}

// Report counts the keys of both remotes.
type Report struct {
	EqualCount     int64 `json:"equal"`
	DifferentCount int64 `json:"different"`
	// SkippedCount counts the empty objects with a key that ends in a slash, which rclone does not copy.
	SkippedCount int64 `json:"skipped"`
	// MayOmitKeys means that a remote may be MinIO, which does not list p/q while p exists, and UnlistedKeys is nil.
	MayOmitKeys bool `json:"may_omit_keys,omitempty"`
}

type checker struct {
	Options
	// equalObjects maps a key to the digest of the listed entries with which it was found equal.
	equalObjects                       *pebble.DB
	readSourcePolicy, readTargetPolicy func() (remotepolicy.Policy, error)
	mutex                              sync.Mutex
	maySourceHaveLocks                 func() bool
	report                             Report
	// hasDistinctEntries means that the two listings give some key different times or ETags.
	hasDistinctEntries bool
}

// Check fails if it could not compare every key, or had nothing to compare. It can be interrupted and repeated.
func Check(ctx context.Context, options Options) (_ Report, err error) {
	c := &checker{Options: options}
	if c.equalObjects, err = pebble.Open(options.Directory, &pebble.Options{Logger: databaseLogger}); err != nil {
		return Report{}, fmt.Errorf("open %s, which only one check may use: %w", options.Directory, err)
	}
	defer func() { err = errors.Join(err, c.equalObjects.Close()) }()
	if err := c.Source.requireUnambiguousPath(ctx); err != nil {
		return Report{}, err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(options.Concurrency + 1)
	c.readSourcePolicy = sync.OnceValues(func() (remotepolicy.Policy, error) { return c.Source.readPolicy(groupCtx) })
	c.readTargetPolicy = sync.OnceValues(func() (remotepolicy.Policy, error) { return c.Target.readPolicy(groupCtx) })
	c.maySourceHaveLocks = sync.OnceValue(func() bool { return c.Source.mayHaveLocks(groupCtx) })
	listings := [2]*listing{c.Source.openListing(c.Source.prefix), c.Target.openListing(c.Target.prefix)}
	group.Go(func() error {
		for key := range c.UnlistedKeys {
			group.Go(func() error { return c.checkUnlistedKey(groupCtx, key) })
		}
		return joinListings(groupCtx, c.Directory, listings, func(pair [2]*entry) {
			source, target := pair[0], pair[1]
			c.hasDistinctEntries = c.hasDistinctEntries || source != nil && target != nil && *source != *target
			if !c.UnlistedKeys[cmp.Or(source, target).key] {
				group.Go(func() error { return c.checkListedKey(groupCtx, source, target) })
			}
		})
	})
	if err := group.Wait(); err != nil {
		return c.report, err
	}
	c.report.MayOmitKeys = c.UnlistedKeys == nil && (!listings[0].hasEveryKey(ctx) || !listings[1].hasEveryKey(ctx))
	return c.report, c.requireComparison(ctx)
}

// checkListedKey asks a store for a key that only the other one lists, because a listing can omit or repeat a key.
func (c *checker) checkListedKey(ctx context.Context, source, target *entry) (err error) {
	if source == nil && !c.Target.isDirectory(target) {
		source, err = c.Source.readEntry(ctx, target.key)
	} else if target == nil && !c.Source.isDirectory(source) {
		target, err = c.Target.readEntry(ctx, source.key)
	}
	if err != nil {
		return err
	}
	return c.checkKey(ctx, source, target)
}

func (c *checker) checkKey(ctx context.Context, source, target *entry) (err error) {
	var reason string
	count := &c.report.EqualCount
	switch {
	case target == nil && c.Source.isDirectory(source), source == nil && c.Target.isDirectory(target):
		count = &c.report.SkippedCount
	case target == nil:
		reason = "the target lacks it"
	case source == nil:
		reason = "only the target has it"
	case source.size != target.size:
		reason = fmt.Sprintf("it has %d bytes at the target, expected %d", target.size, source.size)
	default:
		if reason, err = c.compareObjects(ctx, source, target); reason == "" && err == nil {
			reason, err = c.compareACLs(ctx, source.key)
		}
		if reason == "" && err == nil {
			reason, err = c.comparePolicies(ctx, source.key)
		}
		if reason == "" && err == nil {
			reason, err = c.compareLocks(ctx, source.key)
		}
		if errors.Is(err, errChanged) {
			reason = err.Error()
		} else if err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if reason != "" {
		count = &c.report.DifferentCount
		c.OnDifference(cmp.Or(source, target).key, reason)
	}
	*count++
	c.OnProgress(c.report)
	return nil
}

// compareObjects returns how the objects differ, or an empty string.
func (c *checker) compareObjects(ctx context.Context, source, target *entry) (reason string, err error) {
	// The order makes the record valid for the way back too.
	sides := []string{fmt.Sprintf("%q %#v", c.Source.path, *source), fmt.Sprintf("%q %#v", c.Target.path, *target)}
	slices.Sort(sides)
	listed := sha256.Sum256([]byte(strings.Join(sides, " ")))
	if stored, closer, err := c.equalObjects.Get([]byte(source.key)); err == nil {
		isUnchanged := slices.Equal(stored, listed[:])
		if err := closer.Close(); err != nil || isUnchanged {
			return "", err
		}
	} else if !errors.Is(err, pebble.ErrNotFound) {
		return "", err
	}
	sourceContent, sourceErr := c.Source.readContent(ctx, source)
	targetContent, targetErr := c.Target.readContent(ctx, target)
	if err := cmp.Or(sourceErr, targetErr); err != nil {
		return "", err
	}
	reason = describeDifference(sourceContent, targetContent)
	if reason != "" || !sourceContent.isSettled || !targetContent.isSettled {
		return reason, nil
	}
	return "", c.equalObjects.Set([]byte(source.key), listed[:], pebble.NoSync)
}
