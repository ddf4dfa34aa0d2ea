package mirror

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"
)

// similarKeys has groups of keys that some store takes for the same. The first of a group is its normal form.
var similarKeys = [][]string{
	{"a/b.jpg", "/a/b.jpg", "a//b.jpg", "a/./b.jpg", "a/c/../b.jpg", `a\b.jpg`, "a/b.jpg/", "a/b.jpg ", "a/b.jpg."},
	{"album/photo", "Album/photo", "album/PHOTO", "album/photo__DIR__", "album/photo\x00x", "album/photo?x"},
	{"kes\u00e4/1", "kesa\u0308/1"},
	{"c d", "c+d", "c%20d"},
	{strings.Repeat("x", 255), strings.Repeat("x", 256)},
	{strings.Repeat("y", 200), strings.Repeat("y", 201)},
}

func cutAt(separator string) func(string) string {
	return func(key string) string {
		before, _, _ := strings.Cut(key, separator)
		return before
	}
}

var keyNormalizations = map[string]func(string) string{
	"none":           func(key string) string { return key },
	"path":           func(key string) string { return path.Clean("/" + key)[1:] },
	"leading slash":  func(key string) string { return strings.TrimLeft(key, "/") },
	"backslash":      strings.NewReplacer(`\`, "/").Replace,
	"form decoding":  strings.NewReplacer("+", " ", "%20", " ").Replace,
	"trailing space": func(key string) string { return strings.TrimRight(key, ". ") },
	"case":           strings.ToLower,
	"Unicode":        norm.NFC.String,
	"length":         func(key string) string { return key[:min(len(key), 255)] },
	"odd length":     func(key string) string { return key[:min(len(key), 200)] },
	"reserved word":  cutAt("__DIR__"),
	"C string":       cutAt("\x00"),
	"query":          cutAt("?"),
}

func TestNoRequestChangesAnotherKeysObject(t *testing.T) {
	t.Parallel()
	for name, normalizeKey := range keyNormalizations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { testKeyNormalization(t, normalizeKey) })
		})
	}
}

func testKeyNormalization(t *testing.T, normalizeKey func(string) string) {
	s := &mockSites{
		source: map[string]string{}, destination: map[string]string{}, changeTimes: map[string]int64{},
		normalizeKey: normalizeKey, logReadInterval: time.Second,
	}
	s.interceptRequest = func(_ http.ResponseWriter, request *http.Request) bool {
		key := strings.TrimPrefix(request.URL.Path, "/photos/")
		isWrite := isUpload(request) || request.Method == http.MethodDelete
		if isWrite && normalizeKey(key) != key && !strings.Contains(normalizeKey(key), "photostore-probe") {
			t.Errorf("%s of %q reaches %q", request.Method, key, normalizeKey(key))
		}
		return false
	}
	_, stop := s.startMirror(t, t.TempDir(), 0)
	defer stop()
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 6 {
		for _, group := range similarKeys {
			for _, key := range group {
				if choice := random.IntN(3); round == 0 || choice == 0 {
					s.changeSource(key, fmt.Sprint(key, round))
				} else if choice == 1 {
					s.changeSource(key, "")
				}
			}
		}
		time.Sleep(30 * time.Second)
		s.runLocked(func() {
			expected := maps.Clone(s.source)
			maps.DeleteFunc(expected, func(key, _ string) bool { return normalizeKey(key) != key })
			require.Equal(t, expected, s.destination)
			require.EqualValues(t, len(s.source)-len(expected), s.report.FailedCount)
		})
	}
}

func TestStoreThatLosesAParentObjectGetsOnlyOneOfTwoNestedKeys(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &mockSites{
			source: map[string]string{}, destination: map[string]string{}, changeTimes: map[string]int64{},
			normalizeKey: keyNormalizations["none"], beforePut: func() { time.Sleep(time.Second) },
		}
		s.interceptRequest = func(_ http.ResponseWriter, request *http.Request) bool {
			if isUpload(request) {
				key := strings.TrimPrefix(request.URL.Path, "/photos/")
				for _, ancestor := range listAncestors(location{key: key}) {
					delete(s.destination, ancestor.key)
				}
			}
			return false
		}
		_, stop := s.startMirror(t, t.TempDir(), 0)
		defer stop()
		for _, key := range []string{"first", "second/a/b", "third", "third/a"} {
			s.changeSource(key, "content")
		}
		s.changeAndWait("other/a", "content")
		s.changeSource("first/a/b", "content")
		s.changeAndWait("second", "content")
		s.runLocked(func() {
			require.Len(t, s.destination, 4)
			require.Subset(t, s.destination, map[string]string{"first": "content", "second/a/b": "content"})
			require.EqualValues(t, 3, s.report.FailedCount)
		})
		s.changeAndWait("first", "")
		s.runLocked(func() { require.Contains(t, s.destination, "first/a/b") })
	})
}

func TestObjectThatTheDestinationDoesNotReturnCountsAsFailed(t *testing.T) {
	t.Parallel()
	for name, storedKey := range map[string]string{"dropped": "", "renamed": "other"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := &mockSites{
					source: map[string]string{}, destination: map[string]string{}, changeTimes: map[string]int64{},
				}
				s.normalizeKey = strings.NewReplacer("reserved", storedKey).Replace
				s.interceptRequest = func(http.ResponseWriter, *http.Request) bool {
					delete(s.destination, "")
					return false
				}
				_, stop := s.startMirror(t, t.TempDir(), 0)
				defer stop()
				s.changeAndWait("reserved", "content")
				synctest.Wait()
				s.runLocked(func() {
					require.Empty(t, s.destination)
					require.EqualValues(t, 1, s.report.FailedCount)
				})
			})
		})
	}
}

func FuzzProbeReachesOnlyItsOwnObjects(f *testing.F) {
	for _, key := range append(slices.Concat(similarKeys...), "../x", "/../../x", "..", "../", "/", `..\x`, "a/../+") {
		f.Add(key)
	}
	f.Add(strings.Repeat("x", 2000))
	f.Fuzz(func(t *testing.T, key string) {
		for _, probe := range listKeyProbes(key) {
			resolved := path.Join("bucket", strings.ReplaceAll(probe.key, `\`, "/"))
			require.True(t, strings.HasPrefix(resolved, "bucket/") && strings.Contains(resolved, probeName),
				"the probe %q reaches %q", probe.key, resolved)
		}
	})
}

// A probe needs space, which only the delete can free.
func TestRestartedMirrorDeletesAtAFullForeignStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &mockSites{
			source: map[string]string{}, destination: map[string]string{}, changeTimes: map[string]int64{},
			normalizeKey: keyNormalizations["none"],
		}
		isFull := false
		s.interceptRequest = func(writer http.ResponseWriter, request *http.Request) bool {
			if isFull && isUpload(request) {
				writer.WriteHeader(http.StatusInsufficientStorage)
				return true
			}
			return false
		}
		directory := t.TempDir()
		_, stop := s.startMirror(t, directory, 0)
		s.changeAndWait("IMG_0001 (2).JPG", "content")
		stop()
		s.runLocked(func() {
			require.Len(t, s.destination, 1)
			isFull = true
		})
		_, stop = s.startMirror(t, directory, 0)
		defer stop()
		s.changeAndWait("IMG_0001 (2).JPG", "")
		s.runLocked(func() { require.Empty(t, s.destination) })
	})
}
