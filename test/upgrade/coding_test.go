package upgrade

import (
	"crypto/md5"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"photostore/test/harness"
)

var codingSeedFlag = flag.Uint64("coding-seed", 0, "seed of TestUpgradedClusterCodesAndPacks; 0 skips that long test")

// TestUpgradedClusterCodesAndPacks upgrades under load, and then codes the objects of the previous release. Keys of
// every shape must list and read alike from old rows, packed rows, range deletions, a snapshot and a restore.
func TestUpgradedClusterCodesAndPacks(t *testing.T) {
	if *codingSeedFlag == 0 {
		t.Skip("set -coding-seed to run this test")
	}
	runForEachRelease(t, upgradeAndCode)
}

func upgradeAndCode(t *testing.T, release oldRelease) {
	cluster := startOldClusterOfSize(t, release, 7, 7)
	names := cluster.ListNames(harness.RoleData, harness.RoleMeta, harness.RoleGateway)
	keys := &keySet{
		t: t, bucket: cluster.CreateBucket("keys"), random: rand.New(rand.NewPCG(*codingSeedFlag, 0)),
		isPresent: map[string]bool{},
	}
	library := cluster.CreateLibrary(*codingSeedFlag)
	keys.putKeys(6000)
	library.RunOperations(300)

	stopLibrary := library.Start()
	cluster.SetArguments("meta", "--erasure-interval=10s")
	for _, name := range names {
		cluster.Terminate(name)
		startUpgradedNode(cluster, name)
	}
	waitForNewestFormat(t, cluster)
	stopLibrary()
	keys.requireKeys()
	for _, bucket := range []string{harness.LibraryBucket, harness.VersionedLibraryBucket} {
		_, err := keys.bucket.Client.PutBucketLifecycleConfiguration(t.Context(),
			&s3.PutBucketLifecycleConfigurationInput{
				Bucket: &bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{
					Rules: []types.LifecycleRule{{
						Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("")},
						Transitions: []types.Transition{
							{Days: new(int32(0)), StorageClass: types.TransitionStorageClassStandardIa},
						},
					}},
				},
			})
		require.NoError(t, err)
	}
	cluster.Run("cold", "scan", "--wait")
	require.NotZero(t, cluster.GetStatus().Coding.Stripes)
	library.UsesStorageClasses = true
	stopLibrary = library.Start()

	keys.putKeys(1500)
	keys.deleteRange(1000, 5500)
	keys.putKeys(500)
	keys.requireKeys()
	cluster.Kill(crashedMember)
	cluster.Wipe(crashedMember)
	startUpgradedNode(cluster, crashedMember)
	cluster.Run("member", "verify")
	stopLibrary()

	cluster.KillAll()
	cluster.StartAll()
	keys.requireKeys()
	cluster.WaitUntilRecoverable()
	cluster.WipeMetadata()
	cluster.Run("restore")
	cluster.WaitForReadiness(names...)
	keys.requireKeys()
	cluster.WaitForCleanFsck("--deep", "--collection-timeout=1s")
	cluster.Kill("data-1", "data-2")
	library.RequireState()
	t.Logf("result: keys=%d library_operations=%d", len(keys.isPresent), library.OperationCount.Load())
}

// keySet has objects whose content is their key, and remembers the deleted ones.
type keySet struct {
	t         *testing.T
	bucket    *harness.Bucket
	random    *rand.Rand
	isPresent map[string]bool
}

func (k *keySet) runForKeys(keys []string, run func(key string) error) {
	var requests errgroup.Group
	requests.SetLimit(32)
	for _, key := range keys {
		requests.Go(func() error { return run(key) })
	}
	require.NoError(k.t, requests.Wait())
}

func (k *keySet) listKeys() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(k.isPresent)), func(key string) bool { return !k.isPresent[key] })
}

func (k *keySet) putKeys(count int) {
	var keys []string
	for range count {
		key := harness.DrawKey(k.random, 1024)
		keys, k.isPresent[key] = append(keys, key), true
	}
	k.runForKeys(keys, func(key string) error { return k.bucket.PutObject(k.t.Context(), key, []byte(key)) })
}

func (k *keySet) deleteRange(start, end int) {
	keys := k.listKeys()[start:end]
	harness.DeleteKeys(k.t, k.bucket, keys)
	for _, key := range keys {
		k.isPresent[key] = false
	}
}

// requireKeys compares the whole listing, listings of prefixes that end inside digits, and a GET of each key.
func (k *keySet) requireKeys() {
	keys, prefixes := k.listKeys(), []string{""}
	for range 50 {
		key := keys[k.random.IntN(len(keys))]
		prefixes = append(prefixes, strings.ToValidUTF8(key[:1+k.random.IntN(len(key))], ""))
	}
	for _, prefix := range prefixes {
		expected := map[string]string{}
		for _, key := range keys {
			if strings.HasPrefix(key, prefix) {
				expected[key] = fmt.Sprintf(`"%x"`, md5.Sum([]byte(key)))
			}
		}
		listed, err := harness.ListETags(k.t.Context(), k.bucket.Client, k.bucket.Name, prefix)
		require.NoError(k.t, err)
		require.True(k.t, maps.Equal(expected, listed),
			"%q has %d keys, expected %d", prefix, len(listed), len(expected))
	}
	k.runForKeys(slices.Collect(maps.Keys(k.isPresent)), func(key string) error {
		content, err := k.bucket.GetObject(k.t.Context(), key)
		if k.isPresent[key] && string(content) == key || !k.isPresent[key] && harness.GetHTTPStatus(err) == 404 {
			return nil
		}
		return fmt.Errorf("a GET of %q gave %q and the error %w, and its presence is %v", key, content, err,
			k.isPresent[key])
	})
}
