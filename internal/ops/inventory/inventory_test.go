package inventory

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/md5"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

var snapshotTime = time.Date(2027, 1, 8, 14, 5, 12, 0, time.UTC)

// destination keeps the files in the order of their writes.
type destination struct {
	mutex sync.Mutex
	keys  []string
	files map[string][]byte
	// errs are the results of the first writes. Later ones succeed.
	errs []error
}

func (d *destination) writeObject(_ context.Context, key string, _ []model.Pair, content []byte) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.errs) > 0 {
		err := d.errs[0]
		d.errs = d.errs[1:]
		return err
	}
	d.keys, d.files[key] = append(d.keys, key), content
	return nil
}

func (d *destination) writeReport(objects []model.Object, isParquet bool) (*Report, error) {
	snapshot := Snapshot{
		Time: snapshotTime,
		ScanVersions: func(_ model.BucketID, _ string, _ bool, visit func(*model.Object) error) (err error) {
			for index := 0; index < len(objects) && err == nil; index++ {
				err = visit(&objects[index])
			}
			return err
		},
	}
	inventory := &model.Inventory{
		ID: "daily", IncludesAllVersions: true, OptionalFields: model.InventoryFields,
		Destination: model.InventoryDestination{BucketName: "reports", Prefix: "out", IsParquet: isParquet},
	}
	d.files = map[string][]byte{}
	reporter := newReporter(snapshot, &model.Bucket{Name: "photos"}, inventory, d.writeObject)
	reporter.rowsPerFile = 300
	return reporter.writeReport(context.Background())
}

// readDataFiles checks the manifests, and returns the files that they name.
func readDataFiles(t *testing.T, objects []model.Object, isParquet bool) (files [][]byte) {
	const directory = "out/photos/daily/2027-01-08T14-05Z/"
	d := destination{errs: []error{model.Errorf(model.CodeOutcomeUnknown, "the first write must be repeated")}}
	report, err := d.writeReport(objects, isParquet)
	require.NoError(t, err)
	require.EqualValues(t, len(objects), report.RowCount)
	document := d.files[directory+"manifest.json"]
	require.Equal(t, directory+"manifest.checksum", d.keys[len(d.keys)-1])
	require.Equal(t, fmt.Sprintf("%x\n", md5.Sum(document)), string(d.files[directory+"manifest.checksum"]))
	var parsed manifest
	require.NoError(t, json.Unmarshal(document, &parsed))
	require.NotNil(t, parsed.Files)
	links := ""
	for _, file := range parsed.Files {
		content := d.files[file.Key]
		require.Equal(t, manifestFile{file.Key, len(content), fmt.Sprintf("%x", md5.Sum(content))}, *file)
		files, links = append(files, content), links+"s3://reports/"+file.Key+"\n"
	}
	require.Equal(t, links, string(d.files["out/photos/daily/hive/dt=2027-01-08-14-05/symlink.txt"]))
	return files
}

func readCSV(t *testing.T, objects []model.Object) (rows [][]string) {
	for _, file := range readDataFiles(t, objects, false) {
		content, err := gzip.NewReader(bytes.NewReader(file))
		require.NoError(t, err)
		fileRows, err := csv.NewReader(content).ReadAll()
		require.NoError(t, err)
		rows = append(rows, fileRows...)
	}
	return rows
}

func listSampleVersions() []model.Object {
	modifiedAt := snapshotTime.UnixMilli() + 999
	return []model.Object{
		{Key: "a b", Version: 2, IsDeleteMarker: true, ModifiedAt: modifiedAt},
		{
			Key: "a b", IsNullVersion: true, ModifiedAt: modifiedAt, PartCount: 2, MD5: [16]byte{1},
			Checksum: model.Checksum{Algorithm: model.ChecksumCRC32},
			Lock: model.ObjectLock{
				Retention: model.Retention{Mode: model.RetentionCompliance, RetainUntil: modifiedAt},
				LegalHold: model.LegalHoldOff,
			},
		},
	}
}

func TestCSVHasTheColumnsOfS3(t *testing.T) {
	const date = "2027-01-08T14:05:12"
	rows, marker := readCSV(t, listSampleVersions()), model.NewIDCodec(model.IDKey{}).FormatID(2)
	require.Equal(t, "photos,a%20b,"+marker+",true,true,,"+date+".000Z,,,,,,,,,,,", strings.Join(rows[0], ","))
	require.Equal(t, "photos,a%20b,,false,false,0,"+date+".000Z,01000000000000000000000000000000-2,STANDARD,true,,"+
		"SSE-S3,"+date+".999Z,COMPLIANCE,OFF,,DISABLED,CRC32", strings.Join(rows[1], ","))
	require.Len(t, rows[1], 5+len(model.InventoryFields))
	require.Empty(t, readCSV(t, nil))
}

func TestKeysStayTextInCSV(t *testing.T) {
	var objects []model.Object
	for character := range rune(700) {
		objects = append(objects, model.Object{Key: string(character) + `=1+2","x/` + string(character)})
	}
	rows := readCSV(t, objects)
	require.Len(t, rows, len(objects))
	for index, row := range rows {
		require.Regexp(t, `^[\w%./~][\w%./~-]*$`, row[1])
		for _, decode := range []func(string) (string, error){url.PathUnescape, url.QueryUnescape} {
			key, err := decode(row[1])
			require.NoError(t, err)
			require.Equal(t, objects[index].Key, key)
		}
	}
}

func TestParquetTellsZeroFromNullAcrossFiles(t *testing.T) {
	type row struct {
		Key      string  `parquet:"key"`
		IsLatest *bool   `parquet:"is_latest"`
		Size     *int64  `parquet:"size"`
		Mode     *string `parquet:"object_lock_mode"`
	}
	objects, expected := []model.Object{{Key: "\n"}}, []row{{"\n", new(true), new(int64(0)), nil}}
	for number := range 400 {
		versions, key := listSampleVersions(), fmt.Sprint("ä ", number)
		versions[0].Key, versions[1].Key = key, key
		objects = append(objects, versions...)
		expected = append(expected,
			row{key, new(true), nil, nil}, row{key, new(false), new(int64(0)), new("COMPLIANCE")})
	}
	var actual []row
	for _, file := range readDataFiles(t, objects, true) {
		rows, err := parquet.Read[row](bytes.NewReader(file), int64(len(file)))
		require.NoError(t, err)
		actual = append(actual, rows...)
	}
	require.Equal(t, expected, actual)
}

func TestFailedWriteLeavesNoManifest(t *testing.T) {
	refusal := errors.New("refused")
	d := destination{errs: []error{refusal}}
	_, err := d.writeReport(make([]model.Object, 5000), false)
	require.ErrorIs(t, err, refusal)
	for _, key := range d.keys {
		require.Contains(t, key, "/data/")
	}
}
