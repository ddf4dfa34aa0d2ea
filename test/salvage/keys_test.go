package salvage

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/test/harness"
)

func (c *testCluster) listKeyFiles(name string) []string {
	paths, err := filepath.Glob(filepath.Join(c.Dev.GetNodeDirectory(name), "*-*.key"))
	require.NoError(c.t, err)
	return paths
}

func (c *testCluster) listDataKeys() (keys []map[string]any) {
	require.NoError(c.t, json.Unmarshal([]byte(c.Run("data-key", "list", "--json")), &keys))
	return keys
}

// putUnderTwoKeys writes objects before and after a rotation.
func (c *testCluster) putUnderTwoKeys() map[string][]byte {
	objects := c.photos.PutRandomObjects("first", 5, 70_000)
	c.rotateDataKey()
	maps.Copy(objects, c.photos.PutRandomObjects("second", 5, 70_000))
	return objects
}

func TestSmallPutJustAfterRotationUsesTheNewKey(t *testing.T) {
	c := startCluster(t, 3)
	client := c.ConnectMetadata()
	c.photos.PutRandomObject("photo", 100)
	for range 10 {
		_, err := client.Commit(t.Context(),
			indexcmd.Command{AddDataKey: &indexcmd.AddDataKey{Key: model.GenerateDataKey()}})
		require.NoError(t, err)
		c.photos.PutRandomObject("photo", 100)
		stored, err := client.Resolve(t.Context(), "", c.photos.Name, "photo", model.LatestVersion)
		require.NoError(t, err)
		require.Equal(t, stored.State.SealingKey, stored.Object.Seals.GetSeal(0).Key)
	}
}

func TestDataDisksHoldNoContentAttributesOrKeysInTheClear(t *testing.T) {
	c := startCluster(t, 3)
	content := bytes.Repeat([]byte("a private photo "), 10_000)
	_, err := c.photos.Client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &c.photos.Name, Key: new("photo"), Body: bytes.NewReader(content),
		Metadata: map[string]string{"city": "Rovaniemi"},
	})
	require.NoError(t, err)
	result, _, err := c.ConnectMetadata().Query(t.Context(), indexquery.Query{DataKeys: true})
	require.NoError(t, err)
	for _, name := range c.ListNames(harness.RoleData) {
		require.Len(t, c.FindBytes(name, content[:32]), 1, "the secret and the disk together open the object")
		for _, secret := range [][]byte{content[:16], []byte("Rovaniemi"), result.DataKeys[0].Secret[:]} {
			require.Empty(t, c.FindStoredBytes(name, secret))
		}
	}
}

func TestRestoreImportsTheKeysThatAreNewerThanTheBackup(t *testing.T) {
	c := startCluster(t, 3)
	backup := c.takeBackup()
	objects := c.putUnderTwoKeys()
	expectedKeys := c.listDataKeys()
	require.Len(t, expectedKeys, 2)

	c.restoreBackup(backup)
	harness.WaitUntil(t, func() error {
		if keys := c.listDataKeys(); !slices.EqualFunc(keys, expectedKeys, maps.Equal) {
			return fmt.Errorf("the keys are %v, expected %v", keys, expectedKeys)
		}
		return nil
	})
	c.runSalvage(0)
	c.openBucket("salvaged-photos").RequireObjects(objects)
}

func TestSecretRotationRewrapsEveryDisk(t *testing.T) {
	c := startClusterWithSecretFiles(t)
	objects, oldSecret, newSecret := c.putUnderTwoKeys(), c.readSecret(), rpc.GenerateSecret()
	c.restartWithSecrets([]string{"meta-1", "gateway-1", "data-1", "data-2"}, oldSecret, newSecret)
	require.Contains(t, c.TryRun("data-key", "sync").Stdout, `"data-3": the process does not have secret 2`)
	c.restartWithSecrets([]string{"data-3"}, oldSecret, newSecret)
	c.Run("data-key", "sync")
	require.Len(t, c.listKeyFiles("data-3"), 4)

	// The index is lost before any process has presented the new secret, and the old one is lost too.
	c.KillAll()
	c.writeSecrets(c.listAllNames(), newSecret)
	dataNodes := c.ListNames(harness.RoleData)
	c.Start(append(dataNodes, "gateway-1")...)
	c.adoptDisks(dataNodes...)
	c.runSalvage(0)
	c.openBucket("salvaged-photos").RequireObjects(objects)
	require.Len(t, c.listKeyFiles("data-3"), 2, "the old secret opens nothing any more")
}

// Nothing forces `data-key sync`. One disk that started with both secrets is enough for all others.
func TestSecretRotationWithoutSyncLosesNoKey(t *testing.T) {
	c := startClusterWithSecretFiles(t)
	objects, oldSecret, newSecret := c.putUnderTwoKeys(), c.readSecret(), rpc.GenerateSecret()
	c.restartWithSecrets([]string{"data-1"}, oldSecret, newSecret)

	c.KillAll()
	c.Wipe("meta-1")
	c.writeSecrets(c.listAllNames(), newSecret)
	dataNodes := c.ListNames(harness.RoleData)
	c.Start(append(dataNodes, "gateway-1")...)
	c.adoptDisks(dataNodes...)
	c.runSalvage(0)
	c.openBucket("salvaged-photos").RequireObjects(objects)
	c.Run("data-key", "sync")
}

func TestLostSecretIsReplacedFromTheIndex(t *testing.T) {
	c := startCluster(t, 3)
	objects := c.putUnderTwoKeys()
	c.restartWithSecrets(c.listAllNames(), rpc.GenerateSecret())
	c.photos.RequireObjects(objects)
	c.Run("data-key", "sync")

	c.adoptDisks(c.ListNames(harness.RoleData)...)
	c.runSalvage(0)
	c.openBucket("salvaged-photos").RequireObjects(objects)
}

func TestKeysUnderAMissingSecretStayUntilItReturns(t *testing.T) {
	c := startClusterWithSecretFiles(t)
	backup := c.takeBackup()
	c.rotateDataKey() // The backup holds the first data key.
	objects, oldSecret, newSecret := c.putUnderTwoKeys(), c.readSecret(), rpc.GenerateSecret()
	c.KillAll()
	c.Wipe("meta-1")
	c.writeSecrets(c.listAllNames(), newSecret)
	c.Start(append(c.ListNames(harness.RoleData), "gateway-1")...)
	c.restoreBackup(backup)
	require.Contains(t, c.TryRun("data-key", "sync").Stdout, "only under another secret")
	require.EqualValues(t, len(objects), c.runSalvage(1).UnsalvagedCount)
	require.Contains(t, c.TryRun("collection", "on").Stderr, "would delete 10 uploads")
	c.rotateDataKey() // The fourth key must not take the place of the missing ones.
	later := c.photos.PutRandomObject("later", 100)

	c.restartWithSecrets([]string{"data-2"}, newSecret, oldSecret)
	c.WaitUntilSettled()
	c.runSalvage(0)
	c.openBucket("salvaged-photos").RequireObjects(objects)
	c.photos.RequireObject("later", later)
	c.restartWithSecrets([]string{"data-2"}, newSecret)
	c.Run("data-key", "sync")
	require.Len(t, c.listDataKeys(), 4)
}

func TestKeysSurviveTheReplacementOfEveryDisk(t *testing.T) {
	c := startCluster(t, 3)
	objects, oldNames := c.putUnderTwoKeys(), c.ListNames(harness.RoleData)
	newNames := c.AddNodes(harness.RoleData, 3)
	c.Run(append([]string{"node", "retire", "--wait"}, oldNames...)...)
	for _, name := range oldNames {
		c.Wipe(name)
	}
	c.adoptDisks(newNames...)
	c.runSalvage(0)
	c.openBucket("salvaged-photos").RequireObjects(objects)
}

func TestDamagedKeyFilesAreWrittenAgain(t *testing.T) {
	c := startCluster(t, 3)
	objects := c.putUnderTwoKeys()
	for _, name := range c.ListNames(harness.RoleData) {
		paths := c.listKeyFiles(name)
		require.NoError(t, os.Remove(paths[0]))
		c.OverwriteBytes(harness.Location{Path: paths[1], Offset: 20}, []byte("damage"))
	}
	c.Run("data-key", "sync")
	c.adoptDisks(c.ListNames(harness.RoleData)...)
	c.runSalvage(0)
	c.openBucket("salvaged-photos").RequireObjects(objects)
}
