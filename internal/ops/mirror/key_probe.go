package mirror

import (
	"context"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/singleflight"
	"golang.org/x/text/unicode/norm"

	"photostore/internal/cluster/model"
)

const (
	// probeName stands for the random name of a probe's objects, which has the same length.
	probeName = "photostore-probe-0000000000000000"
	// maxPlainLength, in bytes, is the longest key whose length needs no probe.
	maxPlainLength = 127
	// plainRunPattern matches words that are joined by single common separators.
	plainRunPattern = `[\pL\pM\pN]+(?:[-_./ ][\pL\pM\pN]+)*`
)

var (
	plainRun      = regexp.MustCompile(plainRunPattern)
	leadingRun    = regexp.MustCompile(`((?:^|[/\\])[^\pL\pM\pN/\\]*)` + plainRunPattern)
	reservedWord  = regexp.MustCompile(`^[A-Z]{1,8}$`)
	nestingProbes = []keyProbe{
		{key: probeName, otherKey: probeName + "/x"}, {key: probeName + "/x", otherKey: probeName},
	}
)

// keyProbe is an experiment on a foreign store: it must keep an object under exactly key, also while one under
// otherKey is written, updated and deleted. otherKey may be empty.
type keyProbe struct {
	key, otherKey string
	update        updateKind
}

// buildUpdateProbe has two keys with the same last element. SeaweedFS answers PutObjectAcl for a/b by replacing b.
func buildUpdateProbe(update updateKind) keyProbe {
	return keyProbe{probeName, probeName + "-x/" + probeName, update}
}

// listKeyProbes returns a probe for each way in which key departs from short, lowercase ASCII words with single
// separators. The probes come from the key, and not from a list of what some store is known to change.
func listKeyProbes(key string) (probes []keyProbe) {
	addProbe := func(isNeeded bool, suffix, otherSuffix string) {
		if isNeeded {
			probes = append(probes, keyProbe{key: probeName + suffix, otherKey: probeName + otherSuffix})
		}
	}
	// Each path element gets the random name, so that no normalization turns the probe into another key.
	template := leadingRun.ReplaceAllString(key, "${1}x")
	template = plainRun.ReplaceAllStringFunc(template, func(run string) string {
		if reservedWord.MatchString(run) {
			return run
		}
		return "x"
	})
	if template = leadingRun.ReplaceAllString(template, "${1}"+probeName); !strings.Contains(template, probeName) {
		probes = append(probes, confineProbe(template+probeName), confineProbe(probeName+"/"+template))
	} else if template != probeName {
		probes = append(probes, confineProbe(template))
	}
	addProbe(strings.ToLower(key) != key, "/X/X", "/x/x")
	addProbe(strings.Contains(key, "%"), "%20x", " x")
	addProbe(len([]rune(key)) != len(key), "/\u00e9/\u00e9", "/e/e")
	addProbe(!norm.NFC.IsNormalString(key), "/e\u0301/e\u0301", "/\u00e9/\u00e9")
	addLengthProbe := func(length int, filler string) {
		suffixLength := max(0, length-len(probeName)-1)
		suffix := strings.Repeat(filler, suffixLength)[:suffixLength]
		addProbe(length > maxPlainLength, suffix+"1", suffix+"2")
	}
	if len(key) > maxPlainLength {
		addLengthProbe(len(key), "/"+strings.Repeat("x", 99))
		longestElement := slices.MaxFunc(strings.Split(key, "/"), func(a, b string) int { return len(a) - len(b) })
		addLengthProbe(len(longestElement), "x")
	}
	return probes
}

// confineProbe adds enough directories that no ".." leads a store out of them, or out of the bucket.
func confineProbe(key string) keyProbe {
	rest := strings.TrimLeft(key, `/\`)
	if count := strings.Count(key, ".."); count > 0 {
		key = key[:len(key)-len(rest)] + strings.Repeat(probeName+"/", count+1) + rest
	}
	return keyProbe{key: key}
}

// generateProbePrefix returns the start of the names of one process's probes. Its scans skip those keys, and delete
// what another process has left.
func generateProbePrefix() string {
	return strings.TrimRight(probeName, "0") + strings.ToLower(rand.Text())[:8]
}

type bucketProbe struct {
	bucket string
	probe  keyProbe
}

// probeCache has the definite results of probes. The zero value is empty.
type probeCache struct {
	running singleflight.Group
	mutex   sync.Mutex
	results map[bucketProbe]bool
}

// encodeProbeRowKey keeps the words of a deleted key out of the queue.
func (d *destination) encodeProbeRowKey(tested bucketProbe) []byte {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", d.Endpoint, tested))
	return append([]byte{rowPassedProbe}, digest[:16]...)
}

// requireProbesOnce is requireProbes for an existing object, and accepts the results of an earlier process. A probe
// needs space, so a full store could otherwise receive no delete after a restart.
func (d *destination) requireProbesOnce(ctx context.Context, bucket string, probes []keyProbe) error {
	for _, probe := range probes {
		var hasPassed bool
		err := d.queue.readRow(d.encodeProbeRowKey(bucketProbe{bucket, probe}), &hasPassed)
		if err == nil && !hasPassed {
			err = d.requireProbes(ctx, bucket, []keyProbe{probe})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *destination) recordProbe(tested bucketProbe, hasPassed bool) error {
	return d.queue.updateTasks(func(u *update) {
		if hasPassed {
			u.setRow(d.encodeProbeRowKey(tested), true)
		} else {
			u.deleteRow(d.encodeProbeRowKey(tested))
		}
	})
}

// requireProbes returns errKeyNotStorable unless bucket passes each probe.
func (d *destination) requireProbes(ctx context.Context, bucket string, probes []keyProbe) error {
	for _, probe := range probes {
		cacheKey, cache := bucketProbe{bucket, probe}, &d.probeCache
		hasPassed, err, _ := cache.running.Do(fmt.Sprintf("%q", cacheKey), func() (_ any, err error) {
			cache.mutex.Lock()
			hasPassed, isKnown := cache.results[cacheKey]
			cache.mutex.Unlock()
			if isKnown {
				return hasPassed, nil
			}
			if err = d.runProbe(ctx, bucket, probe); err != nil && !errors.Is(err, errKeyNotStorable) {
				return false, err
			} else if err := d.recordProbe(cacheKey, err == nil); err != nil {
				return false, err
			}
			cache.mutex.Lock()
			defer cache.mutex.Unlock()
			if cache.results == nil || len(cache.results) == maxRememberedKeys {
				cache.results = map[bucketProbe]bool{}
			}
			cache.results[cacheKey] = err == nil
			return err == nil, nil
		})
		if err != nil {
			return fmt.Errorf("%w: %w", errProbeIncomplete, err)
		} else if !hasPassed.(bool) {
			return errKeyNotStorable
		}
	}
	return nil
}

// runProbe returns errKeyNotStorable if the store fails probe.
func (d *destination) runProbe(ctx context.Context, bucket string, probe keyProbe) error {
	ctx, cancel := context.WithTimeout(ctx, 3*requestTimeout)
	defer cancel()
	name := (d.probePrefix + strings.ToLower(rand.Text()))[:len(probeName)]
	target := location{bucket, strings.ReplaceAll(probe.key, probeName, name)}
	if isAbsent, err := d.checkAbsence(ctx, target); err != nil {
		return err
	} else if !isAbsent {
		return errKeyNotStorable
	}
	deleteTarget, err := d.putProbeObject(ctx, target, name)
	if isInvalidKey(err) {
		return errKeyNotStorable
	}
	defer deleteTarget()
	if err == nil {
		err = d.confirmCopy(ctx, target, int64(len(name)))
	}
	if err != nil {
		return err
	}
	// A store may repeat an irregular prefix in the keys that it lists, so this listing has a plain one.
	page, err := d.listKeys(ctx, &s3.ListObjectsV2Input{Bucket: &bucket, Prefix: &name})
	if err != nil {
		return err
	} else if slices.ContainsFunc(page.keys, func(key string) bool { return key != target.key }) {
		return errKeyNotStorable
	} else if probe.otherKey == "" {
		return nil
	}
	// A store may refuse the other object with any status but that of an overload.
	other := location{bucket, strings.ReplaceAll(probe.otherKey, probeName, name)}
	deleteOther, err := d.putProbeObject(ctx, other, "x")
	if probe.update != noUpdate && err == nil {
		err = d.updateObject(ctx, other, &model.Object{}, probe.update)
		if isRefusal(err) && !isOverload(err) {
			err = errKeyNotStorable // The request stays untested.
		}
	}
	if err == nil || probe.update == noUpdate && !isOverload(err) && getStatus(err) != 0 {
		err = d.confirmCopy(ctx, target, int64(len(name)))
	}
	if deleteOther(); err != nil {
		return err
	}
	return d.confirmCopy(ctx, target, int64(len(name)))
}

// putProbeObject returns a function that deletes the object, and leaves no delete marker if the access key allows that.
func (d *destination) putProbeObject(ctx context.Context, target location, body string) (func(), error) {
	object := &model.Object{Size: int64(len(body)), MD5: md5.Sum([]byte(body))}
	response, err := d.sendPut(ctx, target, strings.NewReader(body), object)
	return func() {
		if isRefusal(err) {
			return
		}
		if versionID := response.Get("X-Amz-Version-Id"); versionID != "" {
			input := &s3.DeleteObjectInput{Bucket: &target.bucket, Key: &target.key, VersionId: &versionID}
			if _, err := d.client.DeleteObject(ctx, input); err == nil {
				return
			}
		}
		_ = d.deleteObject(ctx, target) // A scan of a later process repeats it.
	}, err
}
