package coding_test

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFinishRestoreEndsWithUndecodableStripes(t *testing.T) {
	c := startCodedCluster(t)
	for number := range photoCount {
		c.objects[formatPhotoKey(number)] = c.photos.PutRandomObject(formatPhotoKey(number), getPhotoSize(number))
	}
	c.transitionObjects("photo-")
	c.waitForCollection()
	backup := filepath.Join(t.TempDir(), "backup")
	c.Run("backup", backup)
	var names []string
	for _, stored := range c.locateObject(formatPhotoKey(0)).Blobs[0].Copies[:6] {
		names = append(names, stored.Node)
	}
	c.Kill(names...)
	for _, name := range names {
		c.Wipe(name)
	}
	c.Start(names...)
	c.WaitForReadiness(names...)
	c.WipeMetadata()
	c.Run("restore", "--accept-loss", "--open", backup)

	report := filepath.Join(t.TempDir(), "report")
	require.Contains(t, c.Run("finish-restore", "--report", report), "Garbage collection is on.")
	dropped, err := os.ReadFile(report)
	require.NoError(t, err)
	require.Contains(t, string(dropped), formatPhotoKey(0))
	maps.DeleteFunc(c.objects, func(key string, _ []byte) bool { return strings.Contains(string(dropped), key) })
	require.NotEmpty(t, c.objects)
	c.waitForFragments()
	c.WaitForReadiness("gateway-1")
	c.requireObjects()
}
