package migration

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// mockStore is the bucket "photos". Each object's content is its name.
type mockStore struct {
	// listedKeys is in the order of the listing, which has 7 keys in a page.
	listedKeys, unlistedKeys []string
	// day is the day of the month on which the bucket and its objects were created.
	day int
	// secondPage, unless empty, replaces that response.
	secondPage string
}

func (s *mockStore) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	const pageSize = 7
	query, date := request.URL.Query(), fmt.Sprintf("2020-01-%02dT00:00:00Z", s.day+1)
	key, isObject := strings.CutPrefix(request.URL.Path, "/photos/")
	start, _ := strconv.Atoi(query.Get("continuation-token"))
	switch {
	case request.URL.Path == "/":
		fmt.Fprintf(writer, "<ListAllMyBucketsResult><Buckets><Bucket><Name>photos</Name>"+
			"<CreationDate>%s</CreationDate></Bucket></Buckets></ListAllMyBucketsResult>", date)
	case query.Has("acl"):
		writer.WriteHeader(http.StatusNotImplemented)
	case isObject && !slices.Contains(slices.Concat(s.listedKeys, s.unlistedKeys), key):
		writer.WriteHeader(http.StatusNotFound)
	case isObject:
		writer.Header().Set("ETag", "1")
		fmt.Fprint(writer, key)
	case start > 0 && s.secondPage != "":
		fmt.Fprint(writer, s.secondPage)
	default:
		end := min(start+pageSize, len(s.listedKeys))
		fmt.Fprintf(writer, "<ListBucketResult><IsTruncated>%t</IsTruncated>"+
			"<NextContinuationToken>%d</NextContinuationToken>", end < len(s.listedKeys), end)
		for _, key := range s.listedKeys[start:end] {
			name, hasPrefix := strings.CutPrefix(key, query.Get("prefix"))
			if hasPrefix && (!query.Has("delimiter") || !strings.Contains(name, "/")) {
				fmt.Fprintf(writer, "<Contents><Key>%s</Key><ETag>1</ETag><Size>%d</Size>"+
					"<LastModified>%s</LastModified></Contents>", key, len(key), date)
			}
		}
		fmt.Fprint(writer, "</ListBucketResult>")
	}
}

func checkStores(t *testing.T, source, target *mockStore, directory string) (Report, []string, error) {
	openRemote := func(store *mockStore) *Remote {
		server := httptest.NewServer(store)
		t.Cleanup(server.Close)
		remote, err := OpenRemote(t.Context(), RcloneConfig{
			"store": {"type": "s3", "endpoint": server.URL, "access_key_id": "a", "secret_access_key": "b"},
		}, "store:photos/"+directory)
		require.NoError(t, err)
		return remote
	}
	var differentKeys []string
	report, err := Check(t.Context(), Options{
		Source: openRemote(source), Target: openRemote(target), Directory: t.TempDir(), Concurrency: 4,
		OnDifference: func(key, _ string) { differentKeys = append(differentKeys, key) }, OnProgress: func(Report) {},
	})
	return report, differentKeys, err
}

func generateKeys(count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(index/2, []string{".jpg", "/small.jpg"}[index%2]))
	}
	return keys
}

func TestResultDoesNotDependOnTheOrderOfTheListings(t *testing.T) {
	for seed := range uint64(8) {
		random, keys := rand.New(rand.NewPCG(seed, 0)), generateKeys(40)
		buildStore := func(day int, keys []string) *mockStore {
			keys = slices.Clone(keys)
			random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
			return &mockStore{listedKeys: keys, day: day}
		}
		missingCount := int(seed % 3)
		report, differentKeys, err := checkStores(t,
			buildStore(0, keys[missingCount:]), buildStore(1, keys[:len(keys)-missingCount]), "")
		require.NoError(t, err)
		require.ElementsMatch(t, slices.Concat(keys[:missingCount], keys[len(keys)-missingCount:]), differentKeys)
		require.EqualValues(t, len(keys)-2*missingCount, report.EqualCount)
	}
}

func TestKeyThatOneListingOmitsOrRepeatsIsCompared(t *testing.T) {
	_, differentKeys, err := checkStores(t, &mockStore{listedKeys: []string{"a", "a/b", "a"}},
		&mockStore{listedKeys: []string{"a"}, unlistedKeys: []string{"a/b"}, day: 1}, "")
	require.NoError(t, err)
	require.Empty(t, differentKeys)
}

func TestCheckFailsIfItsComparisonIsIncomplete(t *testing.T) {
	keys := generateKeys(20)
	for name, test := range map[string]struct {
		source                   mockStore
		directory, expectedError string
	}{
		"empty directory":   {mockStore{listedKeys: keys}, "x", "nothing was compared"},
		"part of a name":    {mockStore{listedKeys: keys}, "1.j", `does not include the key "1.jpg"`},
		"ambiguous path":    {mockStore{listedKeys: keys}, "1", `does not include the key "1.jpg"`},
		"explicit slash":    {mockStore{listedKeys: keys}, "1/", ""},
		"same bucket":       {mockStore{listedKeys: keys, day: 1}, "", "seem to be the same bucket"},
		"maintenance page":  {mockStore{listedKeys: keys, secondPage: "<html/>"}, "", "is no listing"},
		"version 1 listing": {mockStore{listedKeys: keys, secondPage: "<R><IsTruncated>true</IsTruncated></R>"}, "", "continuation token"},
	} {
		t.Run(name, func(t *testing.T) {
			_, differentKeys, err := checkStores(t, &test.source, &mockStore{listedKeys: keys, day: 1}, test.directory)
			require.Empty(t, differentKeys)
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}
