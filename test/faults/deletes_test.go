package faults_test

import (
	"context"
	"crypto/md5"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"photostore/test/harness"
)

const (
	undoBucket   = "albums"
	undoKeyCount = 120
	retryDelay   = 50 * time.Millisecond
)

// repeatUntilSuccess outlasts the faults of an episode, which may exceed the bounds of P6.
func repeatUntilSuccess(ctx context.Context, action func() error) error {
	deadline, err := time.Now().Add(harness.Timeout), action()
	for ; err != nil && ctx.Err() == nil && time.Now().Before(deadline); err = action() {
		time.Sleep(retryDelay)
	}
	return err
}

// albumState is the ETag of each object under one prefix at one time.
type albumState struct {
	time  time.Time
	etags map[string]string
}

// changeAlbum writes, deletes and keeps a third of the keys each.
func (r *recoveryRun) changeAlbum(bucket *harness.Bucket, prefix string, previous albumState) albumState {
	ctx, etags := r.t.Context(), map[string]string{}
	maps.Copy(etags, previous.etags)
	var requests errgroup.Group
	requests.SetLimit(16)
	for number := range undoKeyCount {
		key, content := fmt.Sprint(prefix, number), []byte(rand.Text())
		sendRequest := func() error { return nil }
		switch r.toolRandom.IntN(3) {
		case 0:
			etags[key] = fmt.Sprintf(`"%x"`, md5.Sum(content))
			sendRequest = func() error { return bucket.PutObject(ctx, key, content) }
		case 1:
			delete(etags, key)
			sendRequest = func() error { return bucket.DeleteObject(ctx, key) }
		}
		requests.Go(func() error { return repeatUntilSuccess(ctx, sendRequest) })
	}
	require.NoError(r.t, requests.Wait())
	defer time.Sleep(2 * time.Millisecond) // The next version gets a later millisecond.
	return albumState{time.Now(), etags}
}

// startUndos returns a prefix to two of its states in turn, and compares it with each, until check is called.
// An undo that destroyed a version would make the next one fail.
func (r *recoveryRun) startUndos(episode int) (check func()) {
	ctx, bucket, prefix := r.t.Context(), r.cluster.OpenBucket(undoBucket, "gateway-3"), fmt.Sprint(episode, "/")
	states := []albumState{r.changeAlbum(bucket, prefix, albumState{})}
	states = append(states, r.changeAlbum(bucket, prefix, states[0]))
	var isStopped atomic.Bool
	var undos errgroup.Group
	undos.Go(func() error {
		for round := 0; round < len(states) || !isStopped.Load(); round++ {
			expected := states[round%len(states)]
			var etags map[string]string
			err := repeatUntilSuccess(ctx, func() error {
				output, err := r.cluster.NewCommand(r.cluster.Dev.Executable, "undo", undoBucket+"/"+prefix,
					"--to", expected.time.Format(time.RFC3339Nano)).CombinedOutput()
				if err != nil {
					return fmt.Errorf("%w: %s", err, output)
				}
				return nil
			})
			err = errors.Join(err, repeatUntilSuccess(ctx, func() (err error) {
				etags, err = harness.ListETags(ctx, bucket.Client, undoBucket, prefix)
				return err
			}))
			if err != nil || !maps.Equal(etags, expected.etags) {
				return errors.Join(err, fmt.Errorf("undo %d left %v, expected %v", round, etags, expected.etags))
			}
			r.undoCount++
			time.Sleep(retryDelay)
		}
		return nil
	})
	r.t.Cleanup(func() { _ = undos.Wait() }) // check reports the error.
	return func() {
		isStopped.Store(true)
		require.NoError(r.t, undos.Wait())
	}
}

// deletedSecret is a random key, which a search of the files can find.
type deletedSecret struct {
	key       string
	deletedAt time.Time
}

func (r *recoveryRun) deleteSecret() {
	ctx, bucket, key := r.t.Context(), r.cluster.OpenBucket(oldObjectBucket, "gateway-1"), rand.Text()
	require.NoError(r.t, repeatUntilSuccess(ctx, func() error { return bucket.PutObject(ctx, key, []byte(key)) }))
	require.NoError(r.t, repeatUntilSuccess(ctx, func() error { return bucket.DeleteObject(ctx, key) }))
	r.deletedSecrets = append(r.deletedSecrets, deletedSecret{key, time.Now()})
}

// checkErasure asks check-erased about the newest secret whose grace period may have passed. It requires that the
// secret is in no file of a node or a mirror that the answer omits, and returns the other holders.
func (r *recoveryRun) checkErasure(arguments ...string) []string {
	secret := r.deletedSecrets[0]
	for _, later := range r.deletedSecrets {
		if time.Since(later.deletedAt) > gcGrace {
			secret = later
		}
	}
	holders, err := r.cluster.CheckErased(secret.deletedAt, append(arguments,
		"--checked-destinations", "--wiped-replaced-disks", "--backups", r.archiveDirectory, oldObjectBucket)...)
	if err != nil {
		return []string{err.Error()}
	}
	directories := map[string]string{"mirror:mirror": r.mirrorDirectory}
	for _, name := range r.cluster.ListNames(harness.RoleMeta) {
		directories["metadata_node:"+name] = r.cluster.Dev.GetNodeDirectory(name)
	}
	coversAllDisks := func(holder string) bool { return holder == "grace_period:" || holder == "copy:" }
	for _, name := range r.cluster.ListNames(harness.RoleData) {
		if !slices.ContainsFunc(holders, coversAllDisks) {
			directories["data_node:"+name] = r.cluster.Dev.GetNodeDirectory(name)
		}
	}
	delete(directories, "metadata_node:"+r.removedMember)
	for holder, directory := range directories {
		if !slices.Contains(holders, holder) {
			require.Empty(r.t, harness.ListFilesContaining(r.t, secret.key, directory),
				"%s was deleted at %v, and its holders are %q", secret.key, secret.deletedAt, holders)
			r.erasureCount++
		}
	}
	return holders
}

// waitForErasure leaves out the mirror, which compares a key for 20 minutes after a write without an answer.
func (r *recoveryRun) waitForErasure() {
	harness.WaitUntil(r.t, func() error {
		holders := slices.DeleteFunc(r.checkErasure(), func(name string) bool { return name == "mirror:mirror" })
		if len(holders) > 0 {
			return fmt.Errorf("the holders are %q", holders)
		}
		return nil
	})
}
