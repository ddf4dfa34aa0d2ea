package harness

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/model"
)

const (
	// LibraryBucket has no versioning.
	LibraryBucket = "library"
	// VersionedLibraryBucket has a third of the keys.
	VersionedLibraryBucket = "library-versioned"

	libraryClientCount = 4
	libraryKeyCount    = 24
	libraryPause       = 20 * time.Millisecond
)

// LibraryKey names an object of a Library.
type LibraryKey struct{ Bucket, Key string }

// LibraryObject is the expected content and metadata of an object.
type LibraryObject struct {
	seed    uint64
	size    int
	caption string
}

func (o LibraryObject) generateContent() []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], o.seed)
	content := make([]byte, o.size)
	_, _ = rand.NewChaCha8(seed).Read(content) // It never fails.
	return content
}

// LibraryState has every current object of a Library.
type LibraryState map[LibraryKey]LibraryObject

// Library is load of uploads, copies, moves and deletes, on objects that are large enough for erasure coding. Each key
// has one client, which repeats a request until it succeeds, so each read has exactly one right answer.
type Library struct {
	t       testing.TB
	clients []*libraryClient
	// UsesStorageClasses must be set only while the load is stopped.
	UsesStorageClasses bool
	// OperationCount counts the finished operations.
	OperationCount atomic.Int64
}

type libraryClient struct {
	library  *Library
	gateways []*s3.Client
	random   *rand.Rand
	prefix   string
	keys     []LibraryKey
	objects  LibraryState
}

// CreateLibrary creates the two buckets.
func (c *Cluster) CreateLibrary(seed uint64) *Library {
	c.CreateBucket(LibraryBucket)
	c.CreateVersionedBucket(VersionedLibraryBucket)
	library := &Library{t: c.t}
	for index := range libraryClientCount {
		client := &libraryClient{
			library: library, random: rand.New(rand.NewPCG(seed, uint64(index))), objects: LibraryState{},
			prefix: fmt.Sprint(index, "/"),
		}
		for _, name := range c.ListNames(RoleGateway) {
			client.gateways = append(client.gateways, c.NewS3Client(name))
		}
		for number := range libraryKeyCount {
			bucket := []string{LibraryBucket, LibraryBucket, VersionedLibraryBucket}[number%3]
			client.keys = append(client.keys, LibraryKey{bucket, client.prefix + DrawKey(client.random, 900)})
		}
		library.clients = append(library.clients, client)
	}
	return library
}

// DrawKey returns at most maxSize bytes of digits, digests, UUIDs, timestamps and other text, which the index packs in
// different ways. A key has that size in one of ten calls.
func DrawKey(random *rand.Rand, maxSize int) string {
	drawText := func(alphabet string, count int) (text string) {
		for characters := []rune(alphabet); count > 0; count-- {
			text += string(characters[random.IntN(len(characters))])
		}
		return text
	}
	key, isLong := drawText("ab01", 1), random.IntN(10) == 0
	for count := 1 + random.IntN(4); len(key) < maxSize && (count > 0 || isLong); count-- {
		alphabet := []string{"0123456789abcdef", "0123456789ABCDEF", "0123456789-_:.TZ", "01", "09afAF"}[random.IntN(5)]
		switch random.IntN(6) {
		case 0, 1:
			key += drawText(alphabet, []int{0, 1, 8, 8, 227, 228}[random.IntN(6)])
			for _, size := range []int{4, 4, 4, 11 + random.IntN(3)} {
				key += "-" + drawText(alphabet, size)
			}
		case 2, 3:
			key += drawText(alphabet, []int{11, 12, 13, 32, 64, 254, 255, 256}[random.IntN(8)])
		case 4:
			key += drawText("äÿ写真😀 +%&<x", 1+random.IntN(8))
		default:
			key += "/x"
		}
	}
	if isLong {
		key += strings.Repeat("7", maxSize)
	}
	return strings.ToValidUTF8(key[:min(len(key), maxSize)], "")
}

// Start runs the load. stop waits for the operations in progress, and fails the test after a wrong answer.
func (l *Library) Start() (stop func()) {
	var isStopped atomic.Bool
	var load errgroup.Group
	for _, client := range l.clients {
		load.Go(func() error {
			for ; !isStopped.Load(); time.Sleep(libraryPause) {
				if err := client.runOperation(l.t.Context()); err != nil {
					l.t.Logf("%s a client of the library has failed: %v", time.Now().Format(time.StampMilli), err)
					return err
				}
				l.OperationCount.Add(1)
			}
			return nil
		})
	}
	l.t.Cleanup(func() { _ = load.Wait() }) // stop reports the error.
	return func() {
		l.t.Helper()
		isStopped.Store(true)
		require.NoError(l.t, load.Wait())
	}
}

// RunOperations runs the load for at least count operations.
func (l *Library) RunOperations(count int64) {
	expected, stop := l.OperationCount.Load()+count, l.Start()
	defer stop()
	WaitUntil(l.t, func() error {
		if finished := l.OperationCount.Load(); finished < expected {
			return fmt.Errorf("%d operations have finished, expected %d", finished, expected)
		}
		return nil
	})
}

// GetState requires that the load is stopped.
func (l *Library) GetState() LibraryState {
	state := LibraryState{}
	for _, client := range l.clients {
		maps.Copy(state, client.objects)
	}
	return state
}

// RewindBucket makes the stopped library expect the objects of state in bucket.
func (l *Library) RewindBucket(bucket string, state LibraryState) {
	for _, client := range l.clients {
		for _, key := range client.keys {
			if object, isFound := state[key]; key.Bucket == bucket && isFound {
				client.objects[key] = object
			} else if key.Bucket == bucket {
				delete(client.objects, key)
			}
		}
	}
}

// RequireState reads and lists every key of the stopped library.
func (l *Library) RequireState() {
	l.t.Helper()
	var readers errgroup.Group
	for _, client := range l.clients {
		readers.Go(func() (err error) {
			for index := 0; index < len(client.keys) && err == nil; index++ {
				err = client.checkObject(l.t.Context(), client.keys[index])
			}
			return errors.Join(err, client.checkListing(l.t.Context(), LibraryBucket),
				client.checkListing(l.t.Context(), VersionedLibraryBucket))
		})
	}
	require.NoError(l.t, readers.Wait())
}

// repeatRequest tries one gateway after another. A 4xx status is final, except that of an abandoned or raced write.
func (c *libraryClient) repeatRequest(ctx context.Context, send func(*s3.Client) error) error {
	for deadline := time.Now().Add(Timeout); ; time.Sleep(libraryPause) {
		err := send(c.gateways[c.random.IntN(len(c.gateways))])
		isFinal := slices.Contains([]int{400, 403, 404}, GetHTTPStatus(err)) && GetErrorCode(err) != "RequestTimeout"
		if err == nil || isFinal || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (c *libraryClient) runOperation(ctx context.Context) (err error) {
	key, target := c.keys[c.random.IntN(len(c.keys))], c.keys[c.random.IntN(len(c.keys))]
	var class types.StorageClass
	if c.random.IntN(4) > 0 && c.library.UsesStorageClasses {
		class = types.StorageClassStandardIa
	}
	_, isFound := c.objects[key]
	switch choice := c.random.IntN(20); {
	case choice < 9:
		return c.checkObject(ctx, key)
	case choice < 10:
		return c.checkListing(ctx, key.Bucket)
	case choice < 13 || !isFound:
		return c.putObject(ctx, key, class)
	case choice < 15:
		return c.copyObject(ctx, key, target, class)
	case choice < 16:
		return c.copyObject(ctx, key, key, class)
	case choice < 18:
		err = c.copyObject(ctx, key, target, class)
	}
	delete(c.objects, key)
	return errors.Join(err, c.repeatRequest(ctx, func(gateway *s3.Client) error {
		_, err := gateway.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &key.Bucket, Key: &key.Key})
		return err
	}))
}

func (c *libraryClient) putObject(ctx context.Context, key LibraryKey, class types.StorageClass) error {
	object := LibraryObject{c.random.Uint64(), model.MinCodedSize - 500 + c.random.IntN(8000), DrawKey(c.random, 1)}
	if c.random.IntN(60) == 0 {
		object.size += model.MaxContentSize
	}
	c.objects[key] = object
	content := object.generateContent()
	return c.repeatRequest(ctx, func(gateway *s3.Client) error {
		_, err := gateway.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &key.Bucket, Key: &key.Key, Body: bytes.NewReader(content), StorageClass: class,
			Metadata: map[string]string{"caption": object.caption},
		})
		return err
	})
}

func (c *libraryClient) copyObject(ctx context.Context, source, target LibraryKey, class types.StorageClass) error {
	object, directive := c.objects[source], types.MetadataDirectiveCopy
	if source == target || c.random.IntN(2) == 0 {
		object.caption, directive = fmt.Sprintf("%x", c.random.Uint64()), types.MetadataDirectiveReplace
	}
	c.objects[target] = object
	return c.repeatRequest(ctx, func(gateway *s3.Client) error {
		_, err := gateway.CopyObject(ctx, &s3.CopyObjectInput{
			Bucket: &target.Bucket, Key: &target.Key, StorageClass: class, MetadataDirective: directive,
			CopySource: new(source.Bucket + "/" + strings.ReplaceAll(url.QueryEscape(source.Key), "+", "%20")),
			Metadata:   map[string]string{"caption": object.caption},
		})
		return err
	})
}

func (c *libraryClient) checkObject(ctx context.Context, key LibraryKey) error {
	var content []byte
	var caption string
	err := c.repeatRequest(ctx, func(gateway *s3.Client) error {
		output, err := gateway.GetObject(ctx, &s3.GetObjectInput{Bucket: &key.Bucket, Key: &key.Key})
		if err != nil {
			return err
		}
		defer output.Body.Close()
		caption = output.Metadata["caption"]
		content, err = io.ReadAll(output.Body)
		return err
	})
	expected, isExpected := c.objects[key]
	if !isExpected && GetErrorCode(err) == "NoSuchKey" ||
		isExpected && err == nil && caption == expected.caption && bytes.Equal(content, expected.generateContent()) {
		return nil
	}
	return errors.Join(err,
		fmt.Errorf("a GET of %v gave %d bytes and caption %q, expected %+v", key, len(content), caption, expected))
}

func (c *libraryClient) checkListing(ctx context.Context, bucket string) error {
	expected, listed := map[string]string{}, map[string]string{}
	for key, object := range c.objects {
		if key.Bucket == bucket {
			expected[key.Key] = fmt.Sprintf(`"%x"`, md5.Sum(object.generateContent()))
		}
	}
	err := c.repeatRequest(ctx, func(gateway *s3.Client) (err error) {
		listed, err = ListETags(ctx, gateway, bucket, c.prefix)
		return err
	})
	if err != nil || !maps.Equal(expected, listed) {
		return errors.Join(err, fmt.Errorf("a listing of %s gave %v, expected %v", bucket, listed, expected))
	}
	return nil
}
